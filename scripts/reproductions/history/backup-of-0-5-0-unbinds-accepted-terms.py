#!/usr/bin/env python3
"""Restoring a backup of 0.5.0 with the latest revision unbinds the terms that a neighbour has accepted."""

import asyncio
import os
import shutil
import sys

sys.dont_write_bytecode = True

from admin_steps import start_old_coordinator, upgrade_processes  # noqa: E402
from history_harness import HarnessError, run_reproduction  # noqa: E402


def build_separation(*cells, distance=1):
    return {"type": "separation", "cells": cells, "distance": distance}


async def run_scenario(cluster, is_control):
    await start_old_coordinator(cluster, os.environ["CHANMESH_0_5_0"])
    alder, birch = await asyncio.gather(*map(cluster.start_agent, ("alder", "birch")))
    await cluster.save_document("birch", "PUT", {"cells": {"east": {"channels": [5]}}})
    constraints = {"k": build_separation("north", "birch/east")}
    cells = {"north": {"channels": [1]}}
    await cluster.save_document("alder", "PUT", {"cells": cells, "constraints": constraints})
    partition = cluster.proxies.isolate_process(birch)
    accepted = {"alder/k": build_separation("east", "alder/north")}
    await cluster.save_document("birch", "PATCH", {"accepted": accepted}, timeout_s=0)
    await cluster.save_document("alder", "PATCH", {"constraints": {"k": {"distance": 2}}})
    arguments = (cluster.directory / "alder.backup", "--data-dir", cluster.get_directory("alder"))
    await cluster.run_command("backup", *arguments)
    cluster.proxies.remove_partition(partition)
    await cluster.get_json("birch", "/assignment?revision=2&timeout=15")
    await cluster.get_json("alder")
    if is_control:
        await asyncio.sleep(9)
        await cluster.run_command("backup", *arguments)
    await upgrade_processes(cluster, os.environ["CHANMESH"])
    if "k" not in (await cluster.get_json("alder", "/status"))["earlier_terms"]:
        raise HarnessError("the accepted terms do not bind after the upgrade")
    await alder.terminate()
    shutil.rmtree(cluster.get_directory("alder"))
    await cluster.run_command("restore", *arguments)
    alder.start()
    await cluster.wait_for_session("alder")
    await asyncio.sleep(8)
    result = await cluster.save_document("alder", "PATCH", {"cells": {"north": {"channels": [5]}}})
    cluster.print_event("expected unsatisfiable:", result, await cluster.get_json("birch"))
    return result.get("assignment") == {"north": 5}


run_reproduction(run_scenario, __doc__)
