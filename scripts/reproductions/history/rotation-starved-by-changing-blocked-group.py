#!/usr/bin/env python3
"""P8, O18: a rotation that fits an offline hub never commits while a neighbour retries a blocked change.

Six neighbours have unrelated changes that need the hub. One of them alternately reverts and saves its change,
every 20 s. In the control, it saves the change once.
"""

import asyncio
import sys

sys.dont_write_bytecode = True

import search_steps as steps  # noqa: E402
from history_harness import run_reproduction  # noqa: E402

RING = ["x", "y", "z"]
NEIGHBOURS = [f"m{index}" for index in range(6)]
HUB_CHANNEL, NEIGHBOUR_CHANNEL = 100, 50
INTERVAL_S, INTERVAL_COUNT = 20, 8


async def save_channels(cluster, operator, channels):
    await cluster.save_document(operator, "PATCH", {"cells": {"c": {"channels": channels}}}, 0)


async def run_scenario(cluster, is_control):
    await cluster.start_coordinators()
    await asyncio.gather(cluster.start_agent("h"), cluster.start_agent(*RING, *NEIGHBOURS))
    cell = steps.build_cell([HUB_CHANNEL, HUB_CHANNEL + 1], RING + NEIGHBOURS, current=HUB_CHANNEL)
    await cluster.save_document("h", "PUT", {"cells": {"c": cell}})
    for index, name in enumerate(RING):
        document = {
            "cells": {"c": steps.build_cell([index + 1], RING[index + 1 :] + NEIGHBOURS * (name == "x"))},
            "constraints": {each: steps.build_separation("c", f"{each}/c") for each in [*RING[:index], "h"]},
        }
        await cluster.save_document(name, "PUT", document)
    document = {
        "cells": {"c": {"channels": [NEIGHBOUR_CHANNEL]}},
        "constraints": {each: steps.build_separation("c", f"{each}/c") for each in "xh"},
    }
    for name in NEIGHBOURS:
        await cluster.save_document(name, "PUT", document)
    await steps.stop_agent(cluster, "h")
    for name in NEIGHBOURS:
        await save_channels(cluster, name, [HUB_CHANNEL])
        await steps.require_status(cluster, name, "blocked")
    for index, name in enumerate(RING):
        await save_channels(cluster, name, [(index + 1) % len(RING) + 1, HUB_CHANNEL])
    for index in range(INTERVAL_COUNT):
        if await steps.wait_for_status(cluster, "y", "solved", INTERVAL_S):
            return False
        if not is_control:
            await save_channels(cluster, NEIGHBOURS[0], [HUB_CHANNEL if index % 2 else NEIGHBOUR_CHANNEL])
    return True


run_reproduction(run_scenario, __doc__)
