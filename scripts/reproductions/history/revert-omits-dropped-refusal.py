"""`POST /revert` drops the refusal of a neighbour's edit, and neither its reply nor a what-if names that.

In the control, the declined constraint was never accepted.
"""

from client_steps import build_separation, require_condition, run_logged, start_cluster
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document(
        "alder", "PUT", {"cells": {"north": {"channels": [1]}, "w": {"channels": [1]}}}
    )
    constraints = {"k": build_separation("east", "alder/north")}
    await cluster.save_document(
        "birch", "PUT", {"cells": {"east": {"channels": [5]}}, "constraints": constraints}
    )
    if not is_control:
        await run_logged(cluster, "alder", "accept", "birch", "--wait")
    await cluster.save_document("birch", "PATCH", {"constraints": {"k": {"distance": 2}}})
    result = await cluster.save_document("alder", "PATCH", {"rules": {"r": build_separation("north", "w")}})
    require_condition(result["status"] == "unsatisfiable", f"the result is {result}")
    await run_logged(cluster, "alder", "decline", "birch", "k")
    require_condition("declined" in await cluster.get_json("alder", "/document"), "no refusal is saved")
    # The page's Revert button builds its confirmation from this what-if.
    in_force = await cluster.get_json("alder", "/document?in_force=true")
    body = {"document": {"accepted": {}, "declined": {}, **in_force}}
    answer = (await cluster.call_agent("alder", "POST", "/what-if?local=true", body)).body
    reply = (await cluster.call_agent("alder", "POST", "/revert", {})).body
    cluster.print_event("what-if:", answer, "\nrevert:", reply)
    require_condition("declined" not in await cluster.get_json("alder", "/document"), "the refusal stays")
    return not (reply.get("changes") and answer.get("consent_changes"))


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
