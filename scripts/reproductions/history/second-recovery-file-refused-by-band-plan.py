"""After a lost disk and a refuted replacement, the document in force is refused for a withdrawn channel."""

from client_steps import (
    build_separation,
    publish_plan,
    replace_disk,
    require_condition,
    run_logged,
    start_cluster,
    write_file,
)
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    cell = {"channels": [1, 2, 9], "shared_with": ["birch"]}
    await cluster.save_document("alder", "PUT", {"cells": {"a": cell}})
    constraints = {"k": build_separation("b", "alder/a")}
    await cluster.save_document(
        "birch", "PUT", {"cells": {"b": {"channels": [1]}}, "constraints": constraints}
    )
    await publish_plan(cluster, {"unit_hz": 12_500, "bands": [{"first": 1, "last": 5}]})
    latest = write_file(
        cluster, "latest.json", (await run_logged(cluster, "alder", "get", "document")).stdout
    )
    await replace_disk(cluster, "alder")
    if not is_control:
        old = write_file(
            cluster, "old.json", {"operator": "alder", "cells": {"a": {**cell, "channels": [1]}}}
        )
        reply = await run_logged(cluster, "alder", "apply", old, "--wait", "--timeout", 30)
        require_condition(reply.returncode == 3, "the older file was not refuted")
    reply = await run_logged(cluster, "alder", "apply", latest, "--force", "--wait", "--timeout", 30)
    require_condition(
        reply.returncode == 0 or "band plan" in reply.stderr, "`apply` failed for another cause"
    )
    return reply.returncode


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
