"""A10: an agent that knows that its key was replaced acknowledges a lock, and the cell then moves.

In the control, the key is not replaced.
"""

from client_steps import replace_disk, run_logged, start_cluster
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    await cluster.save_document("alder", "PUT", {"cells": {"north": {"channels": [1, 2], "current": 1}}})

    async def is_refused():
        return (await cluster.get_json("alder", "/status"))["connectivity"].get("coordinator") == "revoked"

    if not is_control:
        await cluster.enrol_operators(cluster.add_process("new-machine"), ["alder"], is_replacement=True)
        await wait_until(is_refused, "the refusal of the old key")
    lock = await run_logged(cluster, "alder", "set", "north", "--locked", 1)
    if not is_control:
        await replace_disk(cluster, "alder")
        await cluster.save_document("alder", "PUT", {"cells": {"north": {"channels": [2]}}})
    result = await cluster.get_json("alder")
    cluster.print_event(result)
    return lock.returncode == 0 and result["assignment"]["north"] != 1


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
