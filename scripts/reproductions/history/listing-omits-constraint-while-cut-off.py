"""Without a coordinator, `get neighbour-constraints` omits a binding constraint, with no warning."""

from client_steps import build_separation, require_condition, run_logged, start_cluster
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("alder", "PUT", {"cells": {"a": {"channels": [1], "shared_with": ["birch"]}}})
    await cluster.save_document("birch", "PUT", {"cells": {"b": {"channels": [5], "shared_with": ["alder"]}}})
    process = cluster.operator_processes["alder"]
    await cluster.get_json("alder")
    await process.terminate()
    result = await cluster.save_document(
        "birch", "PATCH", {"constraints": {"k": build_separation("b", "alder/a")}}
    )
    require_condition(result["status"] == "solved", f"the constraint does not bind: {result}")
    if not is_control:
        cluster.coordinators[0].kill()
    process.start()

    async def is_serving():
        return (await cluster.call_agent("alder", "GET", "/status")).status == 200

    await wait_until(is_serving, "the API of alder")
    reply = await run_logged(cluster, "alder", "get", "neighbour-constraints")
    return reply.returncode == 0 and not reply.stderr and "birch" not in reply.stdout


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
