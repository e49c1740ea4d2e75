"""C12: tables are refused whose title has a band with a thousands separator, or the abbreviation HZ."""

import os

from client_steps import publish_plan, run_logged, start_cluster, write_file
from history_harness import run_reproduction

RULES = "rule,type,cells,distance\nr,separation,a;b,2\n"
CELLS = "cell,channels\nc,700..705\n"
TABLES = (('"Rules for the 3,500 MHz band"', RULES), ("杭州HZ基站表", CELLS), ("HZ-01 sites", CELLS))
CONTROL_TABLES = (("Rules for the 3500 MHz band", RULES), ("SH-01 sites", CELLS))


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    await publish_plan(cluster, {"unit_hz": 5_000_000, "bands": [{"first": "3400 MHz", "last": "3600 MHz"}]})
    await cluster.save_document("alder", "PUT", {"cells": {name: {"channels": [700, 705]} for name in "ab"}})
    refused_count = 0
    for title, rows in CONTROL_TABLES if is_control else TABLES:
        path = write_file(cluster, "table.csv", f"{title}\n{rows}")
        options = ("--dry-run", "--local", "--data-dir", cluster.get_directory("alder"))
        await cluster.run_command("apply", path, *options, executable=os.environ["CHANMESH_0_5_0"])
        refused_count += (await run_logged(cluster, "alder", "apply", path)).returncode != 0
    return refused_count


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
