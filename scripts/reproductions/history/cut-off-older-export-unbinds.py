"""A cut-off agent saves, without confirmation, an older export that replaces the terms of an acceptance.

In the control, the agent is connected during that write.
"""

import asyncio

from history_harness import HarnessError, run_reproduction, wait_until
from recovery_steps import build_separation, run_checked, run_printed, start_cluster, stop_agents


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    await cluster.save_document("birch", "PUT", {"cells": {"b": {"channels": [1]}, "c": {"channels": [9]}}})
    other = {"l": build_separation("a", "birch/c")}
    old, new = ({"k": build_separation("a", "birch/b", distance)} for distance in (2, 3))
    document = {"cells": {"a": {"channels": [1, 4]}}, "constraints": other | old}
    await cluster.save_document("alder", "PUT", document)
    await run_checked(cluster, "birch", "accept", "alder", "k", "--wait")
    export_path = cluster.directory / "export.json"
    export_path.write_text((await run_checked(cluster, "birch", "get", "document", "--json")).stdout)
    await cluster.save_document("alder", "PATCH", {"constraints": new})
    await run_checked(cluster, "birch", "accept", "alder", "k", "--wait")
    await cluster.save_document("alder", "PATCH", {"constraints": {"k": None}})
    await cluster.get_json("birch")
    await stop_agents(cluster, "birch")
    before = await cluster.save_document("alder", "PATCH", {"constraints": new})
    cluster.print_event(before)
    if "k" in before.get("unbound", ()):
        raise HarnessError(f"the accepted constraint does not bind: {before}")
    process = cluster.operator_processes["birch"]
    partition = None if is_control else cluster.proxies.isolate_process(process)
    process.start()
    await wait_until(lambda: cluster.get_json("birch", "/status"), "the API of birch")
    await asyncio.sleep(2)
    result = await run_printed(cluster, "birch", "apply", export_path)
    if partition:
        cluster.proxies.remove_partition(partition)
    await cluster.wait_for_session("birch")
    await cluster.get_json("birch", "/assignment?revision=0&timeout=10")
    cluster.print_event(after := await cluster.get_json("alder"))
    return result.returncode == 0 and "k" in after.get("unbound", ())


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
