"""A running agent acknowledges writes after its WAL file is deleted, or its directory is replaced."""

from client_steps import restart_agent, run_logged, start_cluster
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    lost_count = 0
    for operator in ("alder", "birch"):
        await cluster.save_document(operator, "PUT", {"cells": {"a": {"channels": [1]}}})
        directory, backup_path = cluster.get_directory(operator), cluster.directory / f"{operator}.backup"
        await run_logged(cluster, operator, "backup", backup_path)
        if not is_control and operator == "alder":
            (directory / "store.sqlite-wal").unlink()
        elif not is_control:
            directory.rename(cluster.directory / "birch.old")
            await run_logged(cluster, operator, "restore", backup_path)
        reply = await cluster.call_agent(operator, "PATCH", "/document", {"cells": {"b": {"channels": [2]}}})
        process = cluster.operator_processes[operator]
        if operator == "alder":
            process.kill()
        else:
            await process.terminate()
        await restart_agent(cluster, operator)
        document = await cluster.get_json(operator, "/document")
        cluster.print_event(operator, reply, "after a restart:", document)
        lost_count += reply.status == 200 and "b" not in document.get("cells", {})
    return lost_count


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
