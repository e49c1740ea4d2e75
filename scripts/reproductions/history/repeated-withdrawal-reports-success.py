"""While a withdrawal is not in force, a repeated `apply` exits with 0, and `unshare` denies the consent."""

from client_steps import build_separation, require_condition, run_logged, start_cluster, write_file
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    cells = {"x": {"channels": [1, 2], "shared_with": ["birch"]}, "w": {"channels": [1]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    document = {"cells": {"y": {"channels": [2]}}, "constraints": {"k": build_separation("y", "alder/x")}}
    await cluster.save_document("birch", "PUT", document)
    if not is_control:
        await cluster.save_document(
            "birch", "PATCH", {"cells": {"z": {"channels": [1], "shared_with": ["alder"]}}}
        )
        await cluster.save_document(
            "alder", "PATCH", {"constraints": {"m": build_separation("w", "birch/z")}}
        )
    path = write_file(cluster, "cells.csv", "cell,channels,shared_with\nx,1..2,\n")
    first = await run_logged(cluster, "alder", "apply", path, "--force")
    require_condition(first.returncode == (0 if is_control else 4), "unexpected exit code of the first apply")
    second = await run_logged(cluster, "alder", "apply", path, "--force")
    third = await run_logged(cluster, "alder", "unshare", "x", "birch")
    listing = await cluster.get_json("alder", "/neighbour-constraints")
    cluster.print_event(listing)
    is_silent = any("still holds" not in each.stderr for each in (second, third))
    return listing[0]["bound"] is not None and is_silent


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
