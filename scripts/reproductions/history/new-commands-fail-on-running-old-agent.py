"""O10: `unshare` and `revert` exit with 2 while the agent still runs 0.5.0.

In the control, the agent has been restarted on the new release.
"""

import os

from admin_steps import start_neighbours
from history_harness import run_reproduction
from recovery_steps import start_agents


async def run_scenario(cluster, is_control):
    executable = cluster.executable
    cluster.executable = os.environ["CHANMESH_0_5_0"]
    alder, _ = await start_neighbours(cluster)
    cluster.executable = executable
    if is_control:
        await alder.terminate()
        alder.command[0] = executable
        await start_agents(cluster, "alder")

    async def run_new_command(*arguments):
        directory = cluster.get_directory("alder")
        result = await cluster.run_command(*arguments, "--data-dir", directory, check=False)
        cluster.print_event(*arguments, f"-> {result.returncode}\n{result.stdout}{result.stderr}")
        return result.returncode

    exit_codes = [await run_new_command("unshare", "north", "birch")]
    contradiction = {
        "cells": {"p": {"channels": [1]}, "q": {"channels": [1]}},
        "rules": {"r": {"type": "separation", "cells": ["p", "q"], "distance": 1}},
    }
    await cluster.save_document("alder", "PATCH", contradiction)
    exit_codes.append(await run_new_command("revert"))
    return 2 in exit_codes


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
