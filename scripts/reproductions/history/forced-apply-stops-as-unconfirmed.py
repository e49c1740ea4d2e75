"""`apply --force` after a lost disk is saved as unconfirmed, and stops when an offline neighbour returns."""

from client_steps import replace_disk, require_condition, restart_agent, run_logged, start_cluster, write_file
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    cell = {"channels": [1, 2], "shared_with": ["birch"]}
    await cluster.save_document("alder", "PUT", {"cells": {"a": cell, "z": cell}})
    await cluster.save_document("birch", "PUT", {"cells": {"b": {"channels": [1], "shared_with": ["alder"]}}})
    await cluster.operator_processes["birch"].terminate()
    await replace_disk(cluster, "alder")
    document = {"operator": "alder", "cells": {"a": cell}}
    if is_control:
        await cluster.save_document("alder", "PUT", document, timeout_s=0)
    else:
        reply = await run_logged(
            cluster, "alder", "apply", write_file(cluster, "alder.json", document), "--force"
        )
        require_condition(reply.returncode == 0, "`apply --force` failed")
    await restart_agent(cluster, "birch")

    async def get_final_status():
        status = await cluster.get_json("alder", "/status")
        return (status["lost_revisions"] or status["solved_revision"] == status["saved_revision"]) and status

    status = await wait_until(get_final_status, "a verdict or a reported loss")
    await run_logged(cluster, "alder", "status")
    return status["lost_revisions"]


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
