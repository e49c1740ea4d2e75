"""O12: `leave` fails beside a connected agent whose setting `coordinator` is the address that it joined at.

The cooperative has since published another address, which this member cannot reach.
The control publishes none.
"""

import asyncio

from history_harness import HOST, run_reproduction
from recovery_steps import run_administration, run_printed, start_cluster


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    if not is_control:
        await run_administration(cluster, "addresses", f"{HOST}:{cluster.reserve_port()}")
    await asyncio.sleep(2)
    await cluster.wait_for_session("alder")
    return (await run_printed(cluster, "alder", "leave", "--yes", "--timeout", 5)).returncode


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
