"""V10: after a lost disk, `apply --unshare` and `remove cell` exit with 0, while the consent still binds.

The neighbour is offline, and the revision is blocked. In the control, no disk is lost.
"""

import json

from history_harness import run_reproduction
from recovery_steps import run_printed
from withdrawal_steps import block_replacement, is_still_bound


async def run_scenario(cluster, is_control):
    cells = await block_replacement(cluster, None if is_control else "empty")
    del cells["b"]["shared_with"]
    (path := cluster.directory / "birch.json").write_text(json.dumps({"operator": "birch", "cells": cells}))
    result = await run_printed(cluster, "birch", "apply", path, "--unshare", "--force")
    return await is_still_bound(cluster) and result.returncode == 0


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
