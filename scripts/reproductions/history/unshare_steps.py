"""Steps that the reproductions of an `unshare` behind a blocked revision share."""

import asyncio

from history_harness import HarnessError
from recovery_steps import build_separation, run_printed, start_agents, start_cluster, stop_agents

CELLS = {
    "b": {"channels": [1], "shared_with": ["alder"]},
    "c": {"channels": [7], "shared_with": ["cedar"]},
}


async def create_links(cluster):
    """Link birch with alder and cedar. Then stop alder and birch."""
    await start_cluster(cluster, "alder", "birch", "cedar")
    await cluster.save_document("birch", "PUT", {"cells": CELLS})
    for operator, channels, cell in (("alder", [1, 2], "birch/b"), ("cedar", [5], "birch/c")):
        document = {"cells": {"x": {"channels": channels}}, "constraints": {"k": build_separation("x", cell)}}
        await cluster.save_document(operator, "PUT", document)
    await stop_agents(cluster, "alder", "birch")


async def save_blocked_document(cluster):
    await start_agents(cluster, "birch")
    await asyncio.sleep(6)
    if cluster.operator_processes["cedar"].child:
        await stop_agents(cluster, "cedar")
    cells = CELLS | {"c": CELLS["c"] | {"channels": [5]}}
    if (result := await cluster.save_document("birch", "PUT", {"cells": cells}, 3))["status"] != "pending":
        raise HarnessError(f"the document is not blocked: {result}")


async def is_unshare_falsely_confirmed(cluster):
    unshare = await run_printed(cluster, "birch", "unshare", "b", "alder", "--force")
    await start_agents(cluster, "alder")
    await asyncio.sleep(6)
    cluster.print_event(listing := await cluster.get_json("birch", "/neighbour-constraints"))
    cluster.print_event(await cluster.get_json("alder"))
    return unshare.returncode == 0 and any(each["operator"] == "alder" and each["bound"] for each in listing)
