"""O7: a new cooperative takes over the members of another one whose registry is still in etcd.

In the control, the first cooperative restarts.
"""

import asyncio
import shutil

from admin_steps import run_admin_command
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    await cluster.start_coordinators(2)
    await cluster.start_agent("alder")
    await asyncio.gather(*(each.terminate() for each in (*cluster.agents, *cluster.coordinators)))
    coordinator = cluster.coordinators[0]
    if not is_control:
        shutil.rmtree(coordinator.directory)
        await run_admin_command(cluster, "init", "--address", cluster.addresses[0])
        cluster.coordinator_token = (coordinator.directory / "api-token").read_text().strip()
    coordinator.start()

    async def has_outcome():
        return coordinator.child.poll() is not None or await cluster.get_status()

    await wait_until(has_outcome, "a leader or an exit")
    members = (await cluster.call_coordinator("GET", "/v1/members")).body
    cluster.print_event("members:", members, coordinator.log_path.read_text().splitlines()[-1])
    return not is_control and "alder" in str(members)


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
