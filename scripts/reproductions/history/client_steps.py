"""Steps that the scripts of this directory share."""

import asyncio
import json
import shutil

from history_harness import HarnessError, wait_until


def require_condition(condition, description):
    if not condition:
        raise HarnessError(description)


async def start_cluster(cluster, *operators):
    await cluster.start_coordinators()
    await asyncio.gather(*map(cluster.start_agent, operators))


def write_file(cluster, name, content):
    path = cluster.directory / name
    path.write_text(content if isinstance(content, str) else json.dumps(content), encoding="utf-8")
    return path


async def publish_plan(cluster, plan):
    path, directory = write_file(cluster, "plan.json", plan), cluster.coordinators[0].directory
    reply = await cluster.run_command(
        "cooperative", "band-plan", path, "--yes", "--json", "--data-dir", directory
    )
    expected = json.loads(reply.stdout)

    async def has_plan():
        running = [name for name, process in cluster.operator_processes.items() if process.child]
        plans = await asyncio.gather(*(cluster.get_json(name, "/band-plan") for name in running))
        return all(each == expected for each in plans)

    await wait_until(has_plan, "the band plan at every agent")


async def run_logged(cluster, operator, *arguments):
    result = await cluster.run_operator_command(operator, *arguments)
    command = " ".join(map(str, arguments))
    cluster.print_event(
        f"{operator}$ {command}: exit {result.returncode}\n{result.stdout}{result.stderr}".rstrip()
    )
    return result


def build_separation(cell, reference, distance=1):
    return {"type": "separation", "cells": [cell, reference], "distance": distance}


async def restart_agent(cluster, operator):
    cluster.operator_processes[operator].start()
    await cluster.wait_for_session(operator)


async def replace_disk(cluster, operator):
    """Follow the runbook for a lost disk: `invite --replace`, `join`, and a start."""
    process = cluster.operator_processes[operator]
    process.kill()
    shutil.rmtree(cluster.get_directory(operator))
    await cluster.enrol_operators(process, [operator], is_replacement=True)
    await restart_agent(cluster, operator)
