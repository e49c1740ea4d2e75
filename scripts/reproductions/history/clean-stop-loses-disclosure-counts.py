"""After SIGTERM during a search, `get disclosure` omits channels that the neighbours were shown."""

import asyncio
import signal

from client_steps import build_separation, require_condition, restart_agent, start_cluster
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch", "cedar")
    processes = cluster.operator_processes
    cell = {"channels": [2, 7, 8, 9], "current": 2, "shared_with": ["alder"]}
    for operator in ("birch", "cedar"):
        await cluster.save_document(operator, "PUT", {"cells": {"b": cell}})
    constraints = {name: build_separation("a", f"{name}/b") for name in ("birch", "cedar")}
    document = {"cells": {"a": {"channels": [1, 2]}}, "constraints": constraints}
    await cluster.save_document("alder", "PUT", document)
    await asyncio.sleep(2)

    async def get_shown_count():
        return (await cluster.get_json("birch", "/disclosure"))["b"]["shown"]["alder"]

    async def has_shown_new_channel():
        return await get_shown_count() == 2

    processes["cedar"].send_signal(signal.SIGSTOP)  # Keeps the search open.
    what_if = asyncio.create_task(
        cluster.run_operator_command("alder", "set", "a", "--locked=2", "--dry-run")
    )
    await wait_until(has_shown_new_channel, "a second channel shown to alder", 10)
    await asyncio.sleep(1.5)
    if is_control:
        processes["cedar"].send_signal(signal.SIGCONT)
        await what_if
    require_condition(await processes["birch"].terminate() == 0, "birch did not stop cleanly")
    await processes["alder"].terminate()
    await what_if
    processes["cedar"].send_signal(signal.SIGCONT)
    for operator in ("alder", "birch"):
        await restart_agent(cluster, operator)
    await asyncio.sleep(4)
    cluster.print_event("before the stop: 2; after:", await cluster.get_json("birch", "/disclosure"))
    return await get_shown_count() < 2


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
