"""A hub whose document passed the memory check fails with MemoryError when 24 neighbours change at once."""

import asyncio
import os
import resource
from itertools import combinations

import psutil
from client_steps import build_separation, require_condition, start_cluster
from history_harness import run_reproduction

MARGIN_MIB = int(os.environ.get("MARGIN_MIB", "100"))


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "hub")
    hub, names = cluster.operator_processes["hub"], [f"n{index}" for index in range(24)]
    await cluster.start_agent(*names)
    private = {f"p{index}": {"channels": [index]} for index in range(200)}
    shared = {name: {"channels": [2, 3], "shared_with": [name], "current": 2} for name in names}
    rules = {"-".join(pair): build_separation(*pair) for pair in combinations(private, 2)}
    process = psutil.Process(hub.child.pid)
    base_bytes = process.memory_info().data
    limits = (base_bytes + MARGIN_MIB * 2**20, resource.RLIM_INFINITY)
    resource.prlimit(process.pid, resource.RLIMIT_DATA, limits)
    result = await cluster.save_document("hub", "PUT", {"cells": private | shared, "rules": rules})
    require_condition(result["status"] == "solved", result)
    for name in names:
        constraints = {"k": build_separation("x", f"hub/{name}")}
        document = {"cells": {"x": {"channels": [1]}}, "constraints": constraints}
        await cluster.save_document(name, "PUT", document)
    require_condition("MemoryError" not in hub.log_path.read_text(), "MemoryError before the changes")
    slots = asyncio.Semaphore(1 if is_control else len(names))

    async def move_cell(name, channel):
        async with slots:
            return await cluster.save_document(name, "PATCH", {"cells": {"x": {"channels": [channel]}}}, 25)

    for channel in (2, 3, 2):
        results = await asyncio.gather(*(move_cell(name, channel) for name in names))
        solved_count = sum(each.get("status") == "solved" for each in results)
        failures = [line for line in hub.log_path.read_text().splitlines() if "MemoryError" in line]
        cluster.print_event(f"{solved_count} solved, {len(failures)} failures, exit {hub.child.poll()}")
        if failures or hub.child.poll() is not None:
            cluster.print_event([(line[:190], line[-260:]) for line in failures[:1]])
            return True
    return False


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
