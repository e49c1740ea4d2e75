"""P9: a change that is undone in a silent outage retunes two operators, if the undo also adds a cell.

In the control, it adds none.
"""

import asyncio
import signal

from history_harness import run_reproduction
from recovery_steps import build_separation, start_cluster


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    cells = {"a": {"channels": [1, 3], "shared_with": ["birch"]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    document = {"cells": {"b": {"channels": [1, 2]}}, "constraints": {"k": build_separation("b", "alder/a")}}
    await cluster.save_document("birch", "PUT", document)
    before = (await cluster.get_json("alder"))["assignment"]
    cluster.coordinators[0].send_signal(signal.SIGSTOP)
    added = {} if is_control else {"z": {"channels": [9]}}
    for cells in ({"b": {"channels": [1]}}, {"b": {"channels": [1, 2]}, **added}):
        await cluster.save_document("birch", "PATCH", {"cells": cells}, timeout_s=0)
        await asyncio.sleep(12)
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    for operator in ("alder", "birch"):
        await cluster.wait_for_session(operator)
    cluster.print_event(await cluster.get_json("birch", "/assignment?revision=3&timeout=15"))
    cluster.print_event(before, after := (await cluster.get_json("alder"))["assignment"])
    return before != after


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
