"""Ordinary tables that 0.5.0 reads correctly are refused: a band in the notes, or in a title."""

import os

from client_steps import run_logged, start_cluster, write_file
from history_harness import run_reproduction

TABLES = (
    "cell,channels,notes\nhall,1-11,2.4 GHz\n",
    "cell,channels,notes\nnorth,1..5,900 MHz\n",
    "cell,channels,notes\nnorth,512-520,1800MHz\n",
    "cell,channels,current,notes\nnorth,1-5,2,900 MHz\n",
    "Sub-GHz sites\ncell,channels\nnorth,1..5\n",
    "Gigahertz Networks Ltd\ncell,channels\nnorth,1..5\n",
    "Band,900 MHz\ncell,channels\nnorth,1..5\n",
    "版本,2\n日期,20270109\ncell,channels\nnorth,1..5\n",
)
CONTROL_TABLES = (
    "cell,channels,notes\nnorth,1-5,900 MHz\n",
    "Version,2\nDate,20270109\ncell,channels\nnorth,1..5\n",
)


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    refused_count = 0
    for table in CONTROL_TABLES if is_control else TABLES:
        path = write_file(cluster, "cells.csv", table)
        await cluster.run_command("validate", path, executable=os.environ["CHANMESH_0_5_0"])
        refused_count += (await run_logged(cluster, "alder", "apply", path)).returncode != 0
    return refused_count


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
