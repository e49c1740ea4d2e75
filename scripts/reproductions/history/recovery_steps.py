"""Steps that the recovery reproductions share."""

import asyncio
import shutil

from history_harness import HarnessError, wait_until


def build_separation(own_cell, other_cell, distance=1):
    return {"type": "separation", "cells": [own_cell, other_cell], "distance": distance}


async def start_cluster(cluster, *operators):
    await cluster.start_coordinators()
    await asyncio.gather(*map(cluster.start_agent, operators))


async def run_checked(cluster, operator, *arguments, exit_codes=(0, 5)):
    result = await cluster.run_operator_command(operator, *arguments)
    if result.returncode not in exit_codes:
        raise HarnessError(f"{operator}: {result}")
    return result


async def run_printed(cluster, operator, *arguments):
    result = await cluster.run_operator_command(operator, *arguments)
    cluster.print_event(operator, *arguments, f"-> {result.returncode}\n{result.stdout}{result.stderr}")
    return result


async def stop_agents(cluster, *operators):
    await asyncio.gather(*(cluster.operator_processes[each].terminate() for each in operators))


async def start_agents(cluster, *operators):
    for operator in operators:
        cluster.operator_processes[operator].start()
    await asyncio.gather(*map(cluster.wait_for_session, operators))


def delete_store(cluster, operator):
    for path in cluster.get_directory(operator).glob("store.sqlite*"):
        path.unlink()


async def create_snapshot(cluster, operator):
    """Copy the data directory of `operator` while its agent is stopped."""
    await stop_agents(cluster, operator)
    shutil.copytree(cluster.get_directory(operator), cluster.directory / f"{operator}.snapshot")
    await start_agents(cluster, operator)


def restore_snapshot(cluster, operator):
    shutil.rmtree(cluster.get_directory(operator))
    shutil.copytree(cluster.directory / f"{operator}.snapshot", cluster.get_directory(operator))


async def run_administration(cluster, *arguments):
    directory = cluster.coordinators[0].directory
    return await cluster.run_command("cooperative", *arguments, "--data-dir", directory)


async def replace_registry(cluster, backup_path=None):
    """Restart the coordinator on `backup_path`, or on an empty registry."""
    process = cluster.coordinators[0]
    process.kill()
    for path in process.directory.glob("registry.sqlite*"):
        path.unlink()
    if backup_path:
        await run_administration(cluster, "restore", backup_path)
    process.start()
    await wait_until(cluster.get_status, "a leader")


async def print_results(cluster, label, *operators):
    results = []
    for operator in operators:
        response = await cluster.call_agent(operator, "GET", "/assignment?timeout=2")
        cluster.print_event(label, operator, response.status, response.body)
        results.append(response.body or {})
    return results
