"""`get constraints` omits a neighbour's binding constraint while the agent is cut off, and exits with 0."""

from admin_steps import start_neighbours
from client_steps import build_separation, require_condition, run_logged
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    alder, _ = await start_neighbours(cluster)
    if not is_control:
        cluster.proxies.isolate_process(alder)
    patch = {"constraints": {"added": build_separation("east", "alder/north")}}
    result = await cluster.save_document("birch", "PATCH", patch, 30)
    require_condition(result["status"] == "solved", result)
    reply = await run_logged(cluster, "alder", "get", "constraints")
    return reply.returncode == 0 and not reply.stderr and "added" not in reply.stdout


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
