"""A10: an agent forgets in a restart that its key was replaced, and acknowledges a lock while it is cut off.

The cell then moves. In the control, the agent is not restarted.
"""

import asyncio

from history_harness import run_reproduction, wait_until
from recovery_steps import run_printed, start_agents, start_cluster, stop_agents


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    await cluster.save_document("alder", "PUT", {"cells": {"north": {"channels": [1, 2], "current": 1}}})

    async def is_refused():
        return (await cluster.get_json("alder", "/status"))["connectivity"].get("coordinator") == "revoked"

    await cluster.enrol_operators(machine := cluster.add_process("new-machine"), ["alder"], True)
    await wait_until(is_refused, "the refusal of the old key")
    await cluster.coordinators[0].terminate()
    if not is_control:
        await stop_agents(cluster, "alder")
        cluster.agents[0].start()
        await asyncio.sleep(5)
    lock = await run_printed(cluster, "alder", "set", "north", "--locked", 1)
    cluster.coordinators[0].start()
    machine.command = cluster.build_command("agent", machine)
    cluster.operator_processes["alder"] = machine
    await start_agents(cluster, "alder")
    result = await cluster.save_document("alder", "PUT", {"cells": {"north": {"channels": [2]}}})
    cluster.print_event(result)
    return lock.returncode == 0 and result["assignment"]["north"] != 1


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
