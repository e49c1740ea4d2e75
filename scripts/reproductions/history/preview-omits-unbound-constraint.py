"""Beside an unverified neighbour, `--dry-run` says "Fits" and omits that it left the new constraint out.

The constraint has no consent, and cannot hold on any channels. In the control, the coordinator does not
restart, so the link to the offline neighbour stays verified.
"""

from client_steps import build_separation, require_condition, run_logged, start_cluster
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch", "cedar")
    await cluster.save_document("birch", "PUT", {"cells": {"east": {"channels": [1]}}})
    await cluster.save_document("cedar", "PUT", {"cells": {"c": {"channels": [5], "shared_with": ["alder"]}}})
    cells = {"north": {"channels": [1]}, "w": {"channels": [7], "shared_with": ["cedar"]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    await cluster.operator_processes["cedar"].terminate()
    if not is_control:
        await cluster.coordinators[0].terminate()
        cluster.coordinators[0].start()
        for operator in ("alder", "birch"):
            await cluster.wait_for_session(operator)
    patch = {"constraints": {"m": build_separation("w", "cedar/c")}}
    result = await cluster.save_document("alder", "PATCH", patch, timeout_s=30)
    require_condition(is_control != bool(result.get("unverified")), f"the result is {result}")
    command = ("add", "constraint", "k", "north", "birch/east", "--distance", "1")
    preview = await run_logged(cluster, "alder", *command, "--dry-run", "--disclose")
    require_condition(preview.returncode == 0, "the preview does not fit")
    await run_logged(cluster, "alder", *command, "--wait")
    require_condition((await cluster.get_json("alder")).get("unbound") == ["k"], "k is not unbound")
    return "Left out" not in preview.stdout


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
