"""The second row of a merged header, which numbers the channel columns, is saved as a cell."""

import openpyxl
from client_steps import run_logged, start_cluster
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    workbook, path = openpyxl.Workbook(), cluster.directory / "cells.xlsx"
    subheader = [None] * 4 if is_control else [None, 1, 2, 3]
    for row in (["cell", "channels"], subheader, ["north", 40, 44, 48], ["south", 36, 52]):
        workbook.active.append(row)
    workbook.active.merge_cells("A1:A2")
    workbook.active.merge_cells("B1:D1")
    workbook.save(path)
    if (await run_logged(cluster, "alder", "apply", path, "--wait")).returncode:
        return False
    return (await cluster.get_json("alder"))["assignment"].keys() != {"north", "south"}


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
