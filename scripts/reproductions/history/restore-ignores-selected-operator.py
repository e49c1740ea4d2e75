"""With CHANMESH_OPERATOR, `backup` reads the operator's subdirectory, but `restore` writes to its parent."""

import asyncio
import os

from client_steps import require_condition, restart_agent
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await cluster.start_coordinators()
    host = await cluster.start_agent("alder", "birch")
    for operator in host.operators:
        await cluster.save_document(operator, "PUT", {"cells": {"a": {"channels": [1]}}})
    os.environ.update(CHANMESH_DATA_DIR=str(host.directory), CHANMESH_OPERATOR="birch")
    path = cluster.directory / "birch.backup"
    reply = await cluster.run_command("backup", path)
    require_condition("Backed up birch" in reply.stdout, reply.stdout)
    await cluster.save_document("birch", "PATCH", {"cells": {"b": {"channels": [2]}}})
    await host.terminate()
    flags = ("--data-dir", cluster.get_directory("birch")) if is_control else ()
    reply = await cluster.run_command("restore", path, *flags, check=False)
    cluster.print_event("restore without --force: exit", reply.returncode, reply.stdout, reply.stderr)
    await restart_agent(cluster, "birch")
    await asyncio.sleep(2)
    documents = {name: await cluster.call_agent(name, "GET", "/document") for name in host.operators}
    cluster.print_event(documents)
    return documents["alder"].status != 200 or "b" not in documents["birch"].body["cells"]


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
