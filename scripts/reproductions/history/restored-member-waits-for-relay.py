"""O7: a store that is restored with the registry stays `incomplete` while a dedicated relay is a member.

In the control, `relay-1` runs `chanmesh agent` without a document instead of `chanmesh relay`.
"""

import asyncio

from admin_steps import run_admin_command, start_neighbours
from client_steps import run_logged
from history_harness import HOST, run_reproduction
from recovery_steps import (
    delete_store,
    print_results,
    replace_registry,
    run_checked,
    start_agents,
    stop_agents,
)


async def start_relay(cluster, name):
    process = cluster.add_process(name)
    process.directory.mkdir(mode=0o700)
    await cluster.enrol_operators(process, [name])
    process.command = [
        cluster.executable,
        "relay",
        f"--data-dir={process.directory / name}",
        f"--listen={HOST}:{process.port}",
    ]
    process.start()


async def run_scenario(cluster, is_control):
    await start_neighbours(cluster)
    await (cluster.start_agent("relay-1") if is_control else start_relay(cluster, "relay-1"))
    await run_admin_command(cluster, "relays", "relay-1")
    await asyncio.sleep(2)
    registry_backup, store_backup = cluster.directory / "registry.backup", cluster.directory / "alder.backup"
    await run_admin_command(cluster, "backup", registry_backup)
    await run_checked(cluster, "alder", "backup", store_backup)
    await stop_agents(cluster, "alder")
    delete_store(cluster, "alder")
    await run_checked(cluster, "alder", "restore", store_backup)
    await replace_registry(cluster, registry_backup)
    await start_agents(cluster, "alder")
    await asyncio.sleep(20)
    cluster.print_event((await run_admin_command(cluster, "solve", "--wait")).stdout)
    cluster.print_event((await run_admin_command(cluster, "members")).stdout)
    await stop_agents(cluster, "alder")
    await start_agents(cluster, "alder")
    await asyncio.sleep(10)
    await run_logged(cluster, "alder", "status")
    alder, _ = await print_results(cluster, "after the restores:", "alder", "birch")
    return alder["status"] != "solved"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
