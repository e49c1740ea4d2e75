"""C12: since 99a26639, a table is refused if a name or a frequency in its title resembles a unit."""

import os

from client_steps import run_logged, start_cluster, write_file
from history_harness import run_reproduction

TITLES = (
    "Станции на улице Герцена",
    "Сеть 400 МГц",
    "400メガヘルツ帯",
    "Sites by C/S",
    "Kansas City (KC) sites",
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    refused_count = 0
    for title in ("Network 400 MHz",) if is_control else TITLES:
        path = write_file(cluster, "cells.csv", f"{title}\ncell,channels\nnorth,1..5\n")
        await cluster.run_command("validate", path, executable=os.environ["CHANMESH_0_5_0"])
        refused_count += (await run_logged(cluster, "alder", "apply", path)).returncode != 0
    return refused_count


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
