#!/usr/bin/env python3
"""P8, O18: a rotation among three operators that fits an offline hub's channel stays blocked on that hub.

A neighbour has an unrelated change that does need the hub. In the control, it saves nothing.
"""

import asyncio
import sys

sys.dont_write_bytecode = True

import search_steps as steps  # noqa: E402
from history_harness import run_reproduction  # noqa: E402

RING = "abc"
HUB_CHANNEL = 100


async def run_scenario(cluster, is_control):
    await cluster.start_coordinators()
    await asyncio.gather(cluster.start_agent("h"), cluster.start_agent(*RING, "m"))
    cell = steps.build_cell([HUB_CHANNEL, HUB_CHANNEL + 1], RING + "m", current=HUB_CHANNEL)
    await cluster.save_document("h", "PUT", {"cells": {"x": cell}})
    for index, name in enumerate(RING):
        neighbours = [*RING[:index], "h"]
        document = {
            "cells": {"x": steps.build_cell([index + 1], RING[index + 1 :] + "m" * (name == "a"))},
            "constraints": {each: steps.build_separation("x", f"{each}/x") for each in neighbours},
        }
        await cluster.save_document(name, "PUT", document)
    constraints = {each: steps.build_separation("x", f"{each}/x") for each in "ah"}
    await cluster.save_document("m", "PUT", {"cells": {"x": {"channels": [50]}}, "constraints": constraints})
    await steps.stop_agent(cluster, "h")
    if not is_control:
        await cluster.save_document("m", "PATCH", {"cells": {"x": {"channels": [HUB_CHANNEL]}}}, 0)
        await steps.require_status(cluster, "m", "blocked")
    for index, name in enumerate(RING):
        channels = [(index + 1) % len(RING) + 1, HUB_CHANNEL]
        await cluster.save_document(name, "PATCH", {"cells": {"x": {"channels": channels}}}, 0)
    await asyncio.sleep(3)
    await cluster.call_coordinator("POST", "/v1/solve", {"kind": "nightly"})
    return not await steps.wait_for_status(cluster, "b", "solved", 90)


run_reproduction(run_scenario, __doc__)
