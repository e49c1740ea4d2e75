"""After a deferred constraint is refuted, `status` wrongly says that the neighbour has not consented.

In the control, birch stays online, so the constraint is refuted without a deferral.
"""

from client_steps import build_separation, restart_agent, run_logged, start_cluster
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    async def is_refuted():
        return (await cluster.get_json("alder")).get("status") == "unsatisfiable"

    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("alder", "PUT", {"cells": {"north": {"channels": [1]}}})
    await cluster.operator_processes["alder"].terminate()
    await cluster.save_document(
        "birch", "PUT", {"cells": {"east": {"channels": [1], "shared_with": ["alder"]}}}
    )
    if not is_control:
        await cluster.operator_processes["birch"].terminate()
    await restart_agent(cluster, "alder")
    await cluster.save_document(
        "alder", "PATCH", {"constraints": {"k": build_separation("north", "birch/east")}}
    )
    if not is_control:
        await restart_agent(cluster, "birch")
    await wait_until(is_refuted, "the refutation of k")
    await run_logged(cluster, "alder", "get")
    await run_logged(cluster, "birch", "get")
    return "k" in (await cluster.get_json("alder", "/status"))["unbound_causes"].get("waiting", ())


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
