"""V10: after a lost disk, `unshare` from an offline neighbour exits with 0, while its revision is blocked.

The consent still binds when that neighbour returns. In the control, no disk is lost.
"""

import asyncio

from history_harness import HarnessError, run_reproduction, wait_until
from recovery_steps import (
    build_separation,
    delete_store,
    run_printed,
    start_agents,
    start_cluster,
    stop_agents,
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch", "cedar")
    cells = {
        "b": {"channels": [1], "shared_with": ["alder"]},
        "c": {"channels": [5], "shared_with": ["cedar"]},
    }
    await cluster.save_document("birch", "PUT", {"cells": cells})
    for operator, channels, cell in (("alder", [1, 2], "birch/b"), ("cedar", [5, 6], "birch/c")):
        document = {"cells": {"x": {"channels": channels}}, "constraints": {"k": build_separation("x", cell)}}
        await cluster.save_document(operator, "PUT", document)
    await stop_agents(cluster, "alder", "cedar")
    if not is_control:
        await stop_agents(cluster, "birch")
        delete_store(cluster, "birch")
        await start_agents(cluster, "birch")

        async def has_loss():
            return (await cluster.get_json("birch", "/status"))["lost_revisions"]

        await wait_until(has_loss, "the detection of the loss")
    cells["c"]["channels"] = [6]
    if (result := await cluster.save_document("birch", "PUT", {"cells": cells}, 3))["status"] != "pending":
        raise HarnessError(f"the document is not blocked: {result}")
    unshare = await run_printed(cluster, "birch", "unshare", "b", "alder", "--force")
    await start_agents(cluster, "alder")
    await asyncio.sleep(8)
    cluster.print_event(listing := await cluster.get_json("birch", "/neighbour-constraints"))
    return unshare.returncode == 0 and any(each["operator"] == "alder" and each["bound"] for each in listing)


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
