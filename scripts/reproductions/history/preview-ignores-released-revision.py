"""`unlock --dry-run` says that no own cell would be retuned, and `unlock` then retunes that cell."""

import asyncio

from client_steps import build_separation, require_condition, run_logged, start_cluster
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder", "birch")
    cell = {"channels": [1, 2], "locked": 1, "shared_with": ["birch"]}
    await cluster.save_document("alder", "PUT", {"cells": {"a": cell}})
    constraints = {"k": build_separation("b", "alder/a")}
    await cluster.save_document(
        "birch", "PUT", {"cells": {"b": {"channels": [3]}}, "constraints": constraints}
    )
    if not is_control:
        result = await cluster.save_document("birch", "PATCH", {"cells": {"b": {"channels": [1]}}})
        require_condition(result["status"] == "unsatisfiable", f"birch is not refuted: {result}")
    preview = await run_logged(cluster, "alder", "unlock", "a", "--dry-run")
    await run_logged(cluster, "alder", "unlock", "a", "--wait")
    await asyncio.sleep(2)
    await run_logged(cluster, "alder", "get")
    is_retuned = (await cluster.get_json("alder"))["assignment"] != {"a": 1}
    is_unqualified = "None of your cells" in preview.stdout and "birch" not in preview.stdout + preview.stderr
    return is_retuned and is_unqualified


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
