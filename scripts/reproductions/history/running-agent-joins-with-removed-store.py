"""A running agent loads the key of a `join` into a new directory, and saves into its deleted store."""

import asyncio
import shutil

from client_steps import restart_agent, start_cluster
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    process = cluster.operator_processes["alder"]
    await cluster.save_document("alder", "PUT", {"cells": {"a": {"channels": [1]}}})
    shutil.rmtree(cluster.get_directory("alder"))
    await cluster.enrol_operators(process, ["alder"], is_replacement=True)
    if is_control:
        await process.terminate()
        await restart_agent(cluster, "alder")
    await asyncio.sleep(5)
    cluster.print_event("healthz", await cluster.call_agent("alder", "GET", "/healthz"))
    document = {"operator": "alder", "cells": {"a": {"channels": [1]}, "b": {"channels": [2]}}}
    reply = await cluster.call_agent("alder", "PUT", "/document", document)
    cluster.print_event("PUT", reply)
    if reply.status != 200:
        return False
    cluster.print_event(await cluster.get_json("alder", "/assignment?revision=2&timeout=10"))
    await process.terminate()
    await restart_agent(cluster, "alder")
    saved = await cluster.get_json("alder", "/document")
    cluster.print_event("after a clean restart:", saved)
    return "b" not in saved.get("cells", {})


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
