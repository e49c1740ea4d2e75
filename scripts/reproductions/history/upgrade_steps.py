"""Steps that the upgrade reproductions share."""

import asyncio
import os

from history_harness import wait_until


async def upgrade_cluster(cluster):
    """Restart the running processes on $CHANMESH. The stopped ones use it from their next start."""
    cluster.executable = os.environ["CHANMESH"]
    operators = [name for name, process in cluster.operator_processes.items() if process.child]
    for process in cluster.processes.values():
        if process.child:
            await process.terminate()
        process.command[0] = cluster.executable
    cluster.coordinators[0].start()
    await wait_until(cluster.get_status, "a leader")
    for operator in operators:
        cluster.operator_processes[operator].start()
    await asyncio.gather(*map(cluster.wait_for_session, operators))


async def get_accepted(cluster, operator):
    response = await cluster.call_agent(operator, "GET", "/document")
    accepted = response.body.get("accepted", {})
    cluster.print_event(f"revision {response.etag} of {operator} accepts", accepted)
    return accepted
