"""`apply` exits with 0 on every repeat, although its removal of a shared cell is refuted and still binds.

In the control, the file keeps the cell and only ends its sharing.
"""

from admin_steps import start_neighbours
from client_steps import build_separation, require_condition, run_logged, write_file
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_neighbours(cluster)
    patch = {"cells": {"z": {"channels": [5], "shared_with": ["alder"]}}}
    await cluster.save_document("birch", "PATCH", patch)
    cells = {"w": {"channels": [5]}} | ({"north": {"channels": [1, 2]}} if is_control else {})
    document = {"operator": "alder", "cells": cells, "constraints": {"m": build_separation("w", "birch/z")}}
    path, exit_codes = write_file(cluster, "alder.json", document), []
    for revision in (2, 3, 4):
        exit_codes.append((await run_logged(cluster, "alder", "apply", path, "--force")).returncode)
        result = await cluster.get_json("alder", f"/assignment?revision={revision}&timeout=15")
        require_condition(result["status"] == "unsatisfiable", "the revision is not refuted")
    status = await run_logged(cluster, "alder", "status")
    require_condition("still holds" in status.stdout, "the withdrawal is in force")
    return 0 in exit_codes[1:]


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
