"""At a recovering agent of 0.5.0 ($CHANMESH_0_5_0), the new `lock` takes an outdated `current`."""

import os

from client_steps import replace_disk, require_condition, restart_agent, run_logged
from history_harness import run_reproduction
from search_steps import start_cooperative


async def run_scenario(cluster, is_control):
    await start_cooperative(cluster, ["birch"], old_names=["alder"])
    executable = cluster.executable
    cluster.executable = executable if is_control else os.environ["CHANMESH_0_5_0"]
    await cluster.start_agent("alder")
    cell = {"channels": [1, 2], "shared_with": ["birch"]}
    await cluster.save_document("alder", "PUT", {"cells": {"a": {**cell, "current": 2}}})
    await cluster.save_document("birch", "PUT", {"cells": {"b": {"channels": [5], "shared_with": ["alder"]}}})
    await cluster.operator_processes["birch"].terminate()
    await replace_disk(cluster, "alder")
    cluster.executable = executable
    await cluster.save_document("alder", "PUT", {"cells": {"a": {**cell, "current": 1}}}, timeout_s=2)
    await cluster.run_command("lock", "a", "--data-dir", cluster.get_directory("alder"), check=False)
    await restart_agent(cluster, "birch")
    reply = await run_logged(cluster, "alder", "get", "--wait", "--timeout", 60)
    require_condition(reply.returncode in (0, 5), "alder did not recover")
    return (await cluster.get_json("alder"))["assignment"] != {"a": 2}


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
