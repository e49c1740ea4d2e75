#!/usr/bin/env python3
"""Restoring a backup of 0.2.0 with the latest revision accepts a request that nobody accepted."""

import asyncio
import os
import shutil
import sys

sys.dont_write_bytecode = True

from admin_steps import start_old_coordinator, upgrade_processes  # noqa: E402
from history_harness import HarnessError, run_reproduction  # noqa: E402


def build_separation(*cells, distance=1):
    return {"type": "separation", "cells": cells, "distance": distance}


async def put_document(cluster, operator, body):
    """Save the first revision without `force`, which 0.2.0 refuses."""
    response = await cluster.call_agent(operator, "PUT", "/document", {"operator": operator, **body})
    if response.status != 200:
        raise HarnessError(f"PUT of {operator} returned {response}")
    await cluster.get_json(operator, "/assignment?revision=1&timeout=15")


async def run_scenario(cluster, is_control):
    await start_old_coordinator(cluster, os.environ["CHANMESH_0_2_0"])
    alder = await cluster.start_agent("alder")
    constraints = {"k": build_separation("north", "birch/east")}
    cells = {"north": {"channels": [1, 9]}}
    await put_document(cluster, "alder", {"cells": cells, "constraints": constraints})
    arguments = (cluster.directory / "alder.backup", "--data-dir", cluster.get_directory("alder"))
    await cluster.start_agent("birch")
    cells = {"east": {"channels": [5], "shared_with": ["alder"]}, "west": {"channels": [4]}}
    constraints = {"request": build_separation("west", "alder/north")}
    await put_document(cluster, "birch", {"cells": cells, "constraints": constraints})
    await cluster.get_json("alder")
    await asyncio.sleep(9)
    await cluster.run_command("backup", *arguments)
    await cluster.call_agent("birch", "PATCH", "/document", {"constraints": {"request": None}})
    await cluster.get_json("birch", "/assignment?revision=2&timeout=15")
    before = await cluster.get_json("alder")
    await asyncio.sleep(9)
    if is_control:
        await cluster.run_command("backup", *arguments)
    await upgrade_processes(cluster, os.environ["CHANMESH"])
    patch = {
        "cells": {"west": {"channels": [before["assignment"]["north"]]}},
        "constraints": {"request": build_separation("west", "alder/north")},
    }
    if (result := await cluster.save_document("birch", "PATCH", patch)).get("unbound") != ["request"]:
        raise HarnessError(f"expected an unbound request, but birch has {result}")
    cluster.print_event("before:", await cluster.get_json("alder"), result)
    cluster.print_event("document:", await cluster.call_agent("alder", "GET", "/document"))
    await alder.terminate()
    shutil.rmtree(cluster.get_directory("alder"))
    await cluster.run_command("restore", *arguments)
    alder.start()
    await cluster.wait_for_session("alder")
    await asyncio.sleep(10)
    result = await cluster.get_json("birch")
    cluster.print_event("after:", await cluster.get_json("alder"), result)
    cluster.print_event("document:", await cluster.call_agent("alder", "GET", "/document"))
    return "request" not in result.get("unbound", ())


run_reproduction(run_scenario, __doc__)
