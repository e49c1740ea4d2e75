"""Steps that the reproductions of a withdrawal beside an offline neighbour share."""

import asyncio

from history_harness import HarnessError, wait_until
from recovery_steps import (
    build_separation,
    delete_store,
    run_checked,
    start_agents,
    start_cluster,
    stop_agents,
)


async def block_replacement(cluster, loss):
    """Return the cells of a blocked document of birch. `loss` is "empty", "backup" or None."""
    await start_cluster(cluster, "alder", "birch", "cedar")
    cells = {
        "b": {"channels": [1], "shared_with": ["alder"]},
        "c": {"channels": [5], "shared_with": ["cedar"]},
    }
    await cluster.save_document("birch", "PUT", {"cells": cells})
    for operator, channels, cell in (("alder", [1, 2], "birch/b"), ("cedar", [5, 6], "birch/c")):
        document = {"cells": {"x": {"channels": channels}}, "constraints": {"k": build_separation("x", cell)}}
        await cluster.save_document(operator, "PUT", document)
    await run_checked(cluster, "birch", "backup", path := cluster.directory / "birch.backup")
    await cluster.save_document("birch", "PATCH", {"cells": {"p": {"channels": [9]}}})
    await stop_agents(cluster, "alder", "cedar")
    if loss:
        await stop_agents(cluster, "birch")
        delete_store(cluster, "birch")
        if loss == "backup":
            await run_checked(cluster, "birch", "restore", path)
        await start_agents(cluster, "birch")

        async def has_loss():
            return (await cluster.get_json("birch", "/status"))["lost_revisions"]

        await wait_until(has_loss, "the detection of the loss")
    cells["c"]["channels"] = [6]
    if (result := await cluster.save_document("birch", "PUT", {"cells": cells}, 3))["status"] != "pending":
        raise HarnessError(f"the document is not blocked: {result}")
    return cells


async def is_still_bound(cluster):
    await start_agents(cluster, "alder")
    await asyncio.sleep(6)
    cluster.print_event(listing := await cluster.get_json("birch", "/neighbour-constraints"))
    return any(each["operator"] == "alder" and each["bound"] for each in listing)
