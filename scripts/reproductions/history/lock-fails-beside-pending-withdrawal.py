"""O14, P12: during an outage, `lock` fails with 4 on every repeat if an unrelated withdrawal is pending.

In the control, no consent is withdrawn.
"""

from admin_steps import start_neighbours
from client_steps import require_condition, run_logged
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_neighbours(cluster)
    await cluster.save_document("alder", "PATCH", {"cells": {"south": {"channels": [3, 4]}}})
    cluster.coordinators[0].kill()
    if not is_control:
        await run_logged(cluster, "alder", "unshare", "north", "birch")
    results = [await run_logged(cluster, "alder", "lock", "south") for _ in range(2)]
    document = await cluster.get_json("alder", "/document")
    require_condition(document["cells"]["south"].get("locked"), "the lock is not saved")
    return any(result.returncode for result in results)


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
