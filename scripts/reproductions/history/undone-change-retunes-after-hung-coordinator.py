"""P9: a change that is saved and undone in the first seconds of a silent outage still retunes two operators.

In the control, both saves have the document in force.
"""

import asyncio
import signal

from history_harness import run_reproduction
from recovery_steps import build_separation, start_cluster


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document(
        "alder", "PUT", {"cells": {"a": {"channels": [1, 3], "shared_with": ["birch"]}}}
    )
    document = {"cells": {"b": {"channels": [1, 2]}}, "constraints": {"k": build_separation("b", "alder/a")}}
    await cluster.save_document("birch", "PUT", document)
    before = [(await cluster.get_json(each))["assignment"] for each in ("alder", "birch")]
    cluster.coordinators[0].send_signal(signal.SIGSTOP)
    for channels in ([1, 2] if is_control else [1], [1, 2]):
        await cluster.save_document("birch", "PATCH", {"cells": {"b": {"channels": channels}}}, timeout_s=0)
        await asyncio.sleep(12)
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    for operator in ("alder", "birch"):
        await cluster.wait_for_session(operator)
    cluster.print_event(await cluster.get_json("birch", "/assignment?revision=3&timeout=15"))
    after = [(await cluster.get_json(each))["assignment"] for each in ("alder", "birch")]
    cluster.print_event("before:", before, "after:", after)
    return before != after


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
