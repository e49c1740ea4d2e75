"""With lost revisions, `get cells` shows an old backup's cells as the saved ones, and exits with 0."""

from client_steps import require_condition, restart_agent, run_logged, start_cluster
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    path = cluster.directory / "alder.backup"
    await cluster.save_document("alder", "PUT", {"cells": {"north": {"channels": [1, 2]}}})
    await run_logged(cluster, "alder", "backup", path)
    await cluster.save_document("alder", "PATCH", {"cells": {"south": {"channels": [3]}}})
    if is_control:
        await run_logged(cluster, "alder", "backup", path)
    await cluster.operator_processes["alder"].terminate()
    reply = await run_logged(cluster, "alder", "restore", path, "--force")
    require_condition(reply.returncode == 0, "`restore` failed")
    await restart_agent(cluster, "alder")
    await run_logged(cluster, "alder", "get", "document", "--json")
    reply = await run_logged(cluster, "alder", "get", "cells", "--json")
    return reply.returncode == 0 and not reply.stderr and "south" not in reply.stdout


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
