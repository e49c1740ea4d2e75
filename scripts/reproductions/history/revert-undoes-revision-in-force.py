#!/usr/bin/env python3
"""An unforced `POST /revert?revision=1` is saved after the agent has reported revision 2 as in force."""

import asyncio
import sys

sys.dont_write_bytecode = True

from history_harness import HarnessError, run_reproduction  # noqa: E402


async def run_scenario(cluster, is_control):
    await cluster.start_coordinators()
    await cluster.start_agent("alder", options=["--rtt-ms=1000"])
    birch = await cluster.start_agent("birch")
    cells = {"w": {"channels": [9], "shared_with": ["birch"]}, "x": {"channels": [1]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    constraint = {"type": "separation", "cells": ["y", "alder/x"], "distance": 1}
    document = {"cells": {"y": {"channels": [1, 2], "current": 1}}, "constraints": {"k": constraint}}
    await cluster.save_document("birch", "PUT", document)
    await asyncio.sleep(1)
    partition = cluster.proxies.add_partition({(birch.name, cluster.coordinators[0].name)})  # Holds its vote.
    await cluster.save_document("alder", "PATCH", {"cells": {"x": {"shared_with": ["birch"]}}}, 0)
    await asyncio.sleep(2)
    if is_control:
        cluster.proxies.remove_partition(partition)
        await asyncio.sleep(3)
    revert = asyncio.create_task(cluster.call_agent("alder", "POST", "/revert?revision=1"))
    await asyncio.sleep(0.75)
    if not is_control:
        cluster.proxies.remove_partition(partition)
    states = []
    while not revert.done():
        status = await cluster.get_json("alder", "/status")
        if (state := (status["saved_revision"], status["solved_revision"])) not in states:
            states.append(state)
            print("alder's (saved, in force):", state)
        if (state := (await cluster.get_json("birch"))["status"]) not in states:
            states.append(state)
            print("birch:", state)
    print("revert:", response := await revert)
    await asyncio.sleep(2)
    print(await cluster.get_json("birch"))
    if "solved" not in states:
        raise HarnessError("revision 2 did not commit before the revert was answered")
    return response.status == 200


run_reproduction(run_scenario, __doc__)
