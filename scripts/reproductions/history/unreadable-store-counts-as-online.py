"""An agent whose store becomes unreadable stays online, so a change that first names it is not deferred.

In the control, only the writes of that agent fail.
"""

import asyncio

from history_harness import HarnessError, run_reproduction
from recovery_steps import build_separation, start_cluster


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("alder", "PUT", {"cells": {"a": {"channels": [1, 2]}}})
    await cluster.save_document("birch", "PUT", {"cells": {"b": {"channels": [5]}}})
    cluster.operator_processes["birch"].set_disk_full(is_control)
    for name in () if is_control else ("store.sqlite", "store.sqlite-wal"):
        with (path := cluster.get_directory("birch") / name).open("r+b") as file:
            file.write(bytes(path.stat().st_size))
    response = await cluster.call_agent("birch", "PATCH", "/document", {"cells": {"c": {"channels": [7]}}})
    cluster.print_event(response)
    if response.status == 200:
        raise HarnessError("the write of birch has succeeded")
    await asyncio.sleep(10)
    patch = {"cells": {"a": {"channels": [2]}}, "constraints": {"k": build_separation("a", "birch/b")}}
    cluster.print_event(result := await cluster.save_document("alder", "PATCH", patch, timeout_s=40))
    cluster.print_event((await cluster.get_json("alder", "/status"))["state"])
    status = await cluster.get_status()
    cluster.print_event({key: status[key] for key in ("offline", "unavailable", "conditions", "changes")})
    return result["status"] == "pending"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
