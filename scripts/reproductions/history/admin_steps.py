"""Steps that the reproductions of the administrator's tools share."""

import asyncio

from history_harness import wait_until


async def run_admin_command(cluster, *arguments, check=True):
    directory = cluster.coordinators[0].directory
    return await cluster.run_command("cooperative", *arguments, "--data-dir", directory, check=check)


async def start_neighbours(cluster):
    """Start a coordinator and two linked operators. Return the processes of alder and birch."""
    await cluster.start_coordinators()
    processes = await asyncio.gather(*map(cluster.start_agent, ("alder", "birch")))
    cells = {"north": {"channels": [1, 2], "shared_with": ["birch"]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    constraints = {"k": {"type": "separation", "cells": ["east", "alder/north"], "distance": 1}}
    cells = {"east": {"channels": [2, 3]}}
    await cluster.save_document("birch", "PUT", {"cells": cells, "constraints": constraints})
    return processes


async def start_rotation(cluster):
    """Return once the connected members have had time to renew."""

    async def is_renewing():
        return (await cluster.get_status()).get("authority", {}).get("phase") == "renewing"

    await run_admin_command(cluster, "rotate-ca", "start")
    await wait_until(is_renewing, "the renewing phase")
    await asyncio.sleep(2)


async def start_old_coordinator(cluster, executable):
    """Start a coordinator of an earlier release, with only the options that 0.2.0 has."""
    cluster.executable, coordinator = executable, cluster.add_process("coordinator-0")
    address = await cluster.add_proxy(coordinator, coordinator.port)
    cluster.coordinators, cluster.addresses = [coordinator], [address]
    await run_admin_command(cluster, "init", "--address", address)
    cluster.coordinator_token = (coordinator.directory / "api-token").read_text().strip()
    coordinator.command = [*cluster.build_command("coordinator", coordinator), "--no-nightly"]
    coordinator.start()
    await wait_until(cluster.get_status, "a leader")


async def upgrade_processes(cluster, executable):
    cluster.executable = executable
    for process in cluster.processes.values():
        await process.terminate()
        process.command[0] = executable
        process.start()
    await asyncio.gather(*map(cluster.wait_for_session, cluster.operator_processes))
    await run_admin_command(cluster, "feature-level", 6)
    await run_admin_command(cluster, "solve", "--wait")
    await asyncio.sleep(5)
