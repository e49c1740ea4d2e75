"""After a coordinator's outage, a dry run omits a blocked change that its save releases.

In the control, nothing restarts.
"""

import asyncio

from client_steps import build_separation, run_logged, start_cluster
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch", "cedar")
    cells = {"a": {"channels": [1, 9], "locked": 1, "shared_with": ["birch"]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    await cluster.save_document("cedar", "PUT", {"cells": {"c": {"channels": [2], "shared_with": ["birch"]}}})
    constraints = {"k": build_separation("b", "alder/a"), "l": build_separation("b", "cedar/c")}
    document = {"cells": {"b": {"channels": [3]}}, "constraints": constraints}
    await cluster.save_document("birch", "PUT", document)
    await cluster.operator_processes["cedar"].terminate()
    await cluster.save_document("birch", "PATCH", {"cells": {"b": {"channels": [1, 2]}}}, timeout_s=0)

    async def has_verdict():
        return (await cluster.get_json("birch", "/status"))["state"] in ("blocked", "refuted")

    await wait_until(has_verdict, "a blocked or refuted change of birch")
    await asyncio.sleep(8)
    if not is_control:
        coordinator, agent = cluster.coordinators[0], cluster.operator_processes["alder"]
        await coordinator.terminate()
        await asyncio.sleep(20)
        await agent.terminate()
        coordinator.start()
        await wait_until(cluster.get_status, "a leader")
        agent.start()
        await cluster.wait_for_session("alder")
    preview = await run_logged(cluster, "alder", "unlock", "a", "--dry-run")
    await run_logged(cluster, "alder", "unlock", "a", "--wait")
    for _ in range(45):
        if (result := await cluster.get_json("alder"))["assignment"]["a"] != 1:
            break
        await asyncio.sleep(1)
    cluster.print_event(result, (await cluster.get_json("birch", "/status"))["state"])
    return "None of your cells would be retuned." in preview.stdout and result["assignment"]["a"] != 1


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
