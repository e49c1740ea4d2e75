#!/usr/bin/env python3
"""V6, V8: an old disk that lacks epochs but no revision gives exact, too low counts, and a new budget.

In the control, the old disk also lacks a revision.
"""

import asyncio
import sys

sys.dont_write_bytecode = True

from client_steps import require_condition, run_logged, start_cluster  # noqa: E402
from history_harness import run_reproduction  # noqa: E402
from recovery_steps import create_snapshot, restore_snapshot, start_agents, stop_agents  # noqa: E402

CHANNELS = list(range(100, 160, 2))
MAX_CHANNEL_COUNT = 8
"""A quarter of `CHANNELS`, rounded up."""


async def count_confirmed(cluster, channels):
    """Return how many of alder's `channels` birch can confirm by what-ifs."""
    confirmed_count = 0
    for channel in channels:
        body = {"patch": {"cells": {"east": {"channels": [channel]}}}}
        answer = (await cluster.call_agent("birch", "POST", "/what-if?timeout=5", body)).body
        confirmed_count += answer["status"] == "retunes_neighbours"
    return confirmed_count


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    cells = {"north": {"channels": CHANNELS, "current": 100, "shared_with": ["birch"]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    constraints = {"k": {"type": "offset", "cells": ["east", "alder/north"], "distance": 0}}
    await cluster.save_document(
        "birch", "PUT", {"cells": {"east": {"channels": [100]}}, "constraints": constraints}
    )
    await create_snapshot(cluster, "alder")
    if is_control:
        cells["spare"] = {"channels": [1]}
        await cluster.save_document("alder", "PUT", {"cells": cells})
    confirmed_count = await count_confirmed(cluster, CHANNELS[1:13])
    require_condition(confirmed_count, "birch confirmed no channel")
    for channel in CHANNELS[-3:]:
        await cluster.save_document("birch", "PATCH", {"cells": {"east": {"channels": [channel]}}})
        await cluster.get_json("alder")
    await cluster.get_json("alder")
    await run_logged(cluster, "alder", "get", "disclosure")
    await stop_agents(cluster, "alder")
    restore_snapshot(cluster, "alder")
    await start_agents(cluster, "alder")
    await asyncio.sleep(3)
    if is_control:
        await cluster.save_document("alder", "PUT", {"cells": cells})
    await asyncio.sleep(3)
    after = await run_logged(cluster, "alder", "get", "disclosure")
    metrics = await cluster.call_agent("alder", "GET", "/status")
    cluster.print_event("status:", metrics.body)
    confirmed_count += await count_confirmed(cluster, CHANNELS[13:25])
    cluster.print_event(f"birch has confirmed {confirmed_count} channels; the limit is {MAX_CHANNEL_COUNT}")
    return confirmed_count > MAX_CHANNEL_COUNT or "at least" not in after.stdout


run_reproduction(run_scenario, __doc__)
