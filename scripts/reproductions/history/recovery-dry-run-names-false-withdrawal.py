"""After a lost disk, `apply --dry-run` says that a file withdraws an acceptance, which `apply` keeps."""

from client_steps import (
    build_separation,
    replace_disk,
    require_condition,
    run_logged,
    start_cluster,
    write_file,
)
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    document = {"operator": "alder", "cells": {"a": {"channels": [1, 2, 3]}}}
    await cluster.save_document("alder", "PUT", document)
    constraints = {"k": build_separation("b", "alder/a")}
    await cluster.save_document(
        "birch", "PUT", {"cells": {"b": {"channels": [1]}}, "constraints": constraints}
    )
    await run_logged(cluster, "alder", "accept", "birch", "--wait")
    if not is_control:
        await replace_disk(cluster, "alder")
    await wait_until(lambda: cluster.get_json("alder", "/neighbour-constraints"), "the copy of birch")
    path = write_file(cluster, "alder.json", document)
    preview = await run_logged(cluster, "alder", "apply", path, "--dry-run")
    await run_logged(cluster, "alder", "apply", path, "--wait")
    require_condition(
        "accepted" in await cluster.get_json("alder", "/document"), "the save lost the acceptance"
    )
    return "withdraws consent" in preview.stdout


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
