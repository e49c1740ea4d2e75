"""Steps that the reproductions in this directory share."""

import asyncio
import os
import shutil
import time

from history_harness import HarnessError, wait_until


def build_separation(*cells, distance=1):
    return {"type": "separation", "cells": list(cells), "distance": distance}


def build_cell(channels, shared_with=(), **fields):
    return {"channels": list(channels), "shared_with": list(shared_with), **fields}


async def start_cooperative(cluster, operators, old_names=()):
    """`old_names` lists the operators that run 0.5.0, and "leader" for the coordinator."""
    cluster.executable = os.environ["CHANMESH_0_5_0" if old_names else "CHANMESH"]
    await cluster.start_coordinators()
    if old_names and "leader" not in old_names:
        await restart_leader(cluster, os.environ["CHANMESH"])
    await asyncio.gather(*(cluster.start_agent(name) for name in operators if name in old_names))
    cluster.executable = os.environ["CHANMESH"]
    await asyncio.gather(*(cluster.start_agent(name) for name in operators if name not in old_names))


async def restart_leader(cluster, executable=None):
    leader = cluster.coordinators[0]
    await leader.terminate()
    leader.command[0] = executable or leader.command[0]
    leader.start()
    await wait_until(cluster.get_status, "a leader")


async def stop_agent(cluster, operator):
    await cluster.operator_processes[operator].terminate()


async def resume_agent(cluster, operator, executable=None):
    process = cluster.operator_processes[operator]
    process.command[0] = executable or process.command[0]
    process.start()
    await cluster.wait_for_session(operator)


async def create_backup(cluster, operator):
    result = await cluster.run_operator_command(operator, "backup", cluster.directory / f"{operator}.backup")
    if result.returncode:
        raise HarnessError(f"backup of {operator} failed: {result.stderr}")


async def restore_backup(cluster, operator):
    await stop_agent(cluster, operator)
    shutil.rmtree(cluster.get_directory(operator))
    result = await cluster.run_operator_command(operator, "restore", cluster.directory / f"{operator}.backup")
    if result.returncode:
        raise HarnessError(f"restore of {operator} failed: {result.stderr}")
    await resume_agent(cluster, operator)


async def publish_plan(cluster, channels):
    plan = {"unit_hz": 12500, "bands": [{"first": each, "last": each} for each in channels]}
    response = await cluster.call_coordinator("PUT", "/v1/band-plan?confirm=1", plan)
    if response.status != 200:
        raise HarnessError(f"the band plan was refused: {response}")
    await asyncio.sleep(2)


async def wait_for_status(cluster, operator, expected, timeout_s=20):
    """Return whether the result or the change of `operator` reaches a state in `expected`."""
    started_at = time.monotonic()
    while True:
        result, status = (
            await cluster.get_json(operator) or {},
            await cluster.get_json(operator, "/status") or {},
        )
        is_reached = result.get("status") in expected.split() or status.get("state") in expected.split()
        if is_reached or time.monotonic() > started_at + timeout_s:
            label = "reached" if is_reached else "NOT REACHED"
            duration = f"{time.monotonic() - started_at:.0f} s:"
            cluster.print_event(
                operator, label, expected, duration, result, status.get("state"), status.get("waiting_for")
            )
            return is_reached
        await asyncio.sleep(0.3)


async def require_status(cluster, operator, expected, timeout_s=30):
    if not await wait_for_status(cluster, operator, expected, timeout_s):
        raise HarnessError(f"{operator} did not become {expected} in {timeout_s} s")
