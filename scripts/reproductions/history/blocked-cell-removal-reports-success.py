"""`remove cell` exits with 0 behind a blocked revision, although the consent on that cell still binds.

In the control, the same consent is withdrawn by `unshare`.
"""

from client_steps import build_separation, require_condition, run_logged, start_cluster
from history_harness import run_reproduction, wait_until


async def run_scenario(cluster, is_control):
    async def is_blocked():
        return (await cluster.get_json("alder", "/status"))["state"] == "blocked"

    await start_cluster(cluster, "alder", "birch", "cedar")
    cells = {"c": {"channels": [5, 6], "current": 5, "shared_with": ["alder"]}}
    await cluster.save_document("cedar", "PUT", {"cells": cells})
    cells = {"north": {"channels": [1, 2], "current": 1, "shared_with": ["birch"]}, "w": {"channels": [7]}}
    constraints = {"m": build_separation("w", "cedar/c")}
    await cluster.save_document("alder", "PUT", {"cells": cells, "constraints": constraints})
    cells, constraints = {"east": {"channels": [3]}}, {"k": build_separation("east", "alder/north")}
    await cluster.save_document("birch", "PUT", {"cells": cells, "constraints": constraints})
    await cluster.operator_processes["cedar"].terminate()
    await cluster.save_document("alder", "PATCH", {"cells": {"w": {"channels": [5]}}}, timeout_s=0)
    await wait_until(is_blocked, "a blocked change of alder")
    command = ("unshare", "north", "birch") if is_control else ("remove", "cell", "north")
    removal = await run_logged(cluster, "alder", *command, "--force")
    await wait_until(is_blocked, "a blocked removal")
    await run_logged(cluster, "alder", "status")
    await cluster.save_document("birch", "PATCH", {"cells": {"east": {"channels": [1]}}})
    await run_logged(cluster, "alder", "get")
    channels = (await cluster.get_json("alder"))["in_force"]["assignment"]
    require_condition(channels.get("north") == 2, "the constraint of birch did not retune north")
    return removal.returncode == 0


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
