"""With CHANMESH_URL, CHANMESH_OPERATOR and CHANMESH_TOKEN of birch, `leave --yes` revokes the local alder."""

import asyncio
import os

from client_steps import require_condition, start_cluster
from history_harness import HOST, run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    for operator in ("alder", "birch"):
        await cluster.save_document(operator, "PUT", {"cells": {"a": {"channels": [1]}}})
    (data_home := cluster.directory / "data-home").mkdir()
    (data_home / "chanmesh").symlink_to(cluster.get_directory("birch" if is_control else "alder"))
    os.environ.update(
        XDG_DATA_HOME=str(data_home),
        CHANMESH_URL=f"http://{HOST}:{cluster.operator_processes['birch'].api_port}",
        CHANMESH_OPERATOR="birch",
        CHANMESH_TOKEN=cluster.tokens["birch"],
    )
    os.environ.pop("CHANMESH_DATA_DIR", None)
    require_condition(
        '"birch"' in (await cluster.run_command("get", "--json")).stdout, "`get` does not read birch"
    )
    for arguments in (("backup", cluster.directory / "birch.backup"), ("leave", "--yes")):
        reply = await cluster.run_command(*arguments, check=False)
        cluster.print_event(arguments[0], "exit", reply.returncode, reply.stdout, reply.stderr)
    await asyncio.sleep(3)
    states = {name: (await cluster.get_json(name, "/status"))["state"] for name in ("alder", "birch")}
    cluster.print_event(states)
    return states["alder"] == "revoked"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
