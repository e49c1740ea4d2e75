"""B3: with a symbolic link as `store.sqlite`, an agent acknowledges saves into a deleted write-ahead log.

In the control, the store is a regular file, and the save gets 503.
"""

from admin_steps import start_neighbours
from client_steps import restart_agent
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    alder, _ = await start_neighbours(cluster)
    await alder.terminate()
    store_path = cluster.get_directory("alder") / "store.sqlite"
    if not is_control:
        target_path = store_path.rename(cluster.directory / "store.sqlite")
        store_path.symlink_to(target_path)
    await restart_agent(cluster, "alder")
    store_path.resolve().with_name("store.sqlite-wal").unlink()
    reply = await cluster.call_agent("alder", "PATCH", "/document", {"cells": {"south": {"channels": [7]}}})
    cluster.print_event("the save got", reply)
    alder.kill()
    await restart_agent(cluster, "alder")
    document = await cluster.get_json("alder", "/document")
    cluster.print_event("after the restart", document)
    return reply.status == 200 and "south" not in document.get("cells", ())


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
