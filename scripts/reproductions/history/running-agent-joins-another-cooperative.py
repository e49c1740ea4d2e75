"""After `leave`, a running agent loads another cooperative's key, and takes its old store there."""

import asyncio

from client_steps import build_separation, start_cluster
from history_harness import Cluster, run_reproduction


async def run_scenario(cluster, is_control):
    (directory := cluster.directory / "second").mkdir()
    second = Cluster(directory)
    try:
        await start_cluster(cluster, "alder", "birch")
        await start_cluster(second, "birch")
        process = cluster.operator_processes["alder"]
        await process.terminate()
        process.command = [each for each in process.command if not each.startswith("--coordinator=")]
        process.start()
        await cluster.wait_for_session("alder")
        cells = {"a": {"channels": [7], "shared_with": ["birch"]}}
        await cluster.save_document("alder", "PUT", {"cells": cells})
        await cluster.run_command("leave", "--yes", "--data-dir", cluster.get_directory("alder"))
        cluster.get_directory("alder").rename(cluster.directory / "archive")
        await second.enrol_operators(process, ["alder"])
        if is_control:
            await process.terminate()
            process.start()
        await asyncio.sleep(6)
        document = {
            "cells": {"b": {"channels": [7, 8], "current": 7}},
            "constraints": {"k": build_separation("b", "alder/a")},
        }
        result = await second.save_document("birch", "PUT", document)
        cluster.print_event("birch of the second cooperative:", result)
        cluster.print_event("alder:", await cluster.get_json("alder"))
        cluster.print_event("alder:", await cluster.get_json("alder", "/disclosure"))
        return result["status"] == "solved" and result["assignment"] == {"b": 8}
    finally:
        second.stop()


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
