"""`restore --force` over an old disk that lacks a vote gives exact disclosure counts and a new budget.

In the control, the agent starts on the same old disk without `restore`.
"""

import asyncio

from client_steps import require_condition, run_logged, start_cluster
from history_harness import run_reproduction
from recovery_steps import create_snapshot, restore_snapshot, run_checked, start_agents, stop_agents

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
    document = {"cells": {"east": {"channels": [100]}}, "constraints": constraints}
    await cluster.save_document("birch", "PUT", document)
    await cluster.get_json("alder")
    await run_checked(cluster, "alder", "backup", path := cluster.directory / "alder.backup")
    await create_snapshot(cluster, "alder")
    confirmed_count = await count_confirmed(cluster, CHANNELS[1:13])
    require_condition(confirmed_count, "birch confirmed no channel")
    await run_logged(cluster, "alder", "get", "disclosure")
    await cluster.save_document("birch", "PATCH", {"cells": {"east": {"channels": CHANNELS[-1:]}}})
    await stop_agents(cluster, "alder")
    restore_snapshot(cluster, "alder")
    if not is_control:
        await run_checked(cluster, "alder", "restore", path, "--force")
    await start_agents(cluster, "alder")
    await asyncio.sleep(4)
    after = await run_logged(cluster, "alder", "get", "disclosure")
    cluster.print_event("alder:", await cluster.get_json("alder"))
    confirmed_count += await count_confirmed(cluster, CHANNELS[13:25])
    cluster.print_event(f"birch has confirmed {confirmed_count} channels; the limit is {MAX_CHANNEL_COUNT}")
    return confirmed_count > MAX_CHANNEL_COUNT or "at least" not in after.stdout


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
