"""B3: an agent that starts while the target of a symlinked store is absent replaces the link for good.

The intact store then counts as lost. In the control, the target is present at each start.
"""

import asyncio

from admin_steps import start_neighbours
from client_steps import require_condition, restart_agent
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    alder, _ = await start_neighbours(cluster)
    await alder.terminate()
    store_path, mount_path = cluster.get_directory("alder") / "store.sqlite", cluster.directory / "mount"
    mount_path.mkdir()
    store_path.symlink_to(store_path.rename(mount_path / "store.sqlite"))
    await restart_agent(cluster, "alder")
    result = await cluster.save_document("alder", "PATCH", {"cells": {"south": {"channels": [7]}}})
    require_condition(result["status"] == "solved", "revision 2 is not solved")
    await alder.terminate()
    if not is_control:
        unmounted_path = mount_path.rename(cluster.directory / "unmounted")
        alder.start()
        await asyncio.sleep(4)
        await alder.terminate()
        unmounted_path.rename(mount_path)
    await restart_agent(cluster, "alder")
    cluster.print_event("is a link:", store_path.is_symlink(), await cluster.get_json("alder"))
    return "south" not in (await cluster.get_json("alder", "/document")).get("cells", ())


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
