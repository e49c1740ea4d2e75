"""V6, V8: `restore --force` over an old disk gives its disclosure counts as exact, and resets the budget.

The agent knows that it lacks a revision. The control starts on the same old disk without `restore`.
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
    await cluster.save_document(
        "birch", "PUT", {"cells": {"east": {"channels": [100]}}, "constraints": constraints}
    )
    backup_path = cluster.directory / "alder.backup"
    await run_checked(cluster, "alder", "backup", backup_path)
    await create_snapshot(cluster, "alder")
    cells["spare"] = {"channels": [1]}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    confirmed_count = await count_confirmed(cluster, CHANNELS[1:13])
    require_condition(confirmed_count, "birch confirmed no channel")
    await run_logged(cluster, "alder", "get", "disclosure")
    await stop_agents(cluster, "alder")
    restore_snapshot(cluster, "alder")
    if not is_control:
        await run_checked(cluster, "alder", "restore", "--force", backup_path)
    await start_agents(cluster, "alder")
    await asyncio.sleep(3)
    require_condition((await cluster.get_json("alder", "/status"))["lost_revisions"], "no revision is lost")
    await cluster.save_document("alder", "PUT", {"cells": cells})
    await asyncio.sleep(3)
    after = await run_logged(cluster, "alder", "get", "disclosure")
    confirmed_count += await count_confirmed(cluster, CHANNELS[13:25])
    cluster.print_event(f"birch has confirmed {confirmed_count} channels; the limit is {MAX_CHANNEL_COUNT}")
    return confirmed_count > MAX_CHANNEL_COUNT or "at least" not in after.stdout


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
