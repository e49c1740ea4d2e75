"""A restored agent without a coordinator gives the backup's channels, and confirms a lock that it lacks."""

from client_steps import require_condition, run_logged, start_cluster
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    path, process = cluster.directory / "alder.backup", cluster.operator_processes["alder"]
    await cluster.save_document("alder", "PUT", {"cells": {"a": {"channels": [1, 2], "locked": 1}}})
    await run_logged(cluster, "alder", "backup", path)
    result = await cluster.save_document(
        "alder", "PATCH", {"cells": {"a": {"channels": [2], "locked": None}}}
    )
    require_condition(result["assignment"] == {"a": 2}, f"the cell did not move: {result}")
    await process.terminate()
    reply = await run_logged(cluster, "alder", "restore", path, "--force")
    require_condition(reply.returncode == 0, "`restore` failed")
    if not is_control:
        cluster.coordinators[0].kill()
    process.start()

    async def is_serving():
        return (
            await cluster.call_agent("alder", "GET", "/healthz" if is_control else "/status")
        ).status == 200

    await wait_until(is_serving, "the API of alder")
    document = await run_logged(cluster, "alder", "get", "document", "--json")
    lock = await run_logged(cluster, "alder", "set", "a", "--locked", 1)
    export = await run_logged(cluster, "alder", "export")
    symptoms = {
        "outdated document without a warning": document.returncode == 0 and not document.stderr,
        "lock confirmed": lock.returncode == 0,
        "backup's channel exported": '"a",1,' in export.stdout,
    }
    cluster.print_event(symptoms)
    return any(symptoms.values())


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
