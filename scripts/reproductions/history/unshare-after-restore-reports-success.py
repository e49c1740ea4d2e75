"""V10: after `restore`, `unshare` from an offline neighbour exits with 0, while its revision is blocked.

In the control, no disk is lost.
"""

from history_harness import run_reproduction
from recovery_steps import run_printed
from withdrawal_steps import block_replacement, is_still_bound


async def run_scenario(cluster, is_control):
    await block_replacement(cluster, None if is_control else "backup")
    result = await run_printed(cluster, "birch", "unshare", "b", "alder", "--force")
    return await is_still_bound(cluster) and result.returncode == 0


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
