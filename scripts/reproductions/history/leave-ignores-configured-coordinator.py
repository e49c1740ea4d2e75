"""O12: after the coordinator has moved, `leave` fails beside an agent with the setting `coordinator`.

In the control, the agent lacks that setting, and saves the published address.
"""

import asyncio

from admin_steps import run_admin_command
from client_steps import restart_agent, run_logged, start_cluster
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    alder, old_proxy = cluster.agents[0], cluster.proxies.servers[0]
    address = await cluster.add_proxy(cluster.coordinators[0], cluster.coordinators[0].port)
    await alder.terminate()
    alder.command = [each for each in alder.command if not each.startswith("--coordinator")]
    alder.command += [] if is_control else [f"--coordinator={address}"]
    await restart_agent(cluster, "alder")
    await run_admin_command(cluster, "addresses", address)
    await asyncio.sleep(2)
    old_proxy.close()
    return (await run_logged(cluster, "alder", "leave", "--yes", "--timeout", 5)).returncode


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
