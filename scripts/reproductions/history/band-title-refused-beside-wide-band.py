"""C12: a title that names the plan's 700 MHz band is refused, because another band is 900 MHz wide.

In the control, the other band is 500 MHz wide.
"""

import os

from client_steps import publish_plan, run_logged, start_cluster, write_file
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    upper_band = {"first": "3300 MHz", "last": "3800 MHz" if is_control else "4200 MHz"}
    bands = [{"first": "700 MHz", "last": "790 MHz"}, upper_band]
    await publish_plan(cluster, {"unit_hz": 5_000_000, "bands": bands})
    await cluster.save_document("alder", "PUT", {"cells": {name: {"channels": [141, 145]} for name in "ab"}})
    table = "Rules for the 700 MHz band\nrule,type,cells,distance\nr,separation,a;b,2\n"
    path = write_file(cluster, "rules.csv", table)
    options = ("--dry-run", "--local", "--data-dir", cluster.get_directory("alder"))
    await cluster.run_command("apply", path, *options, executable=os.environ["CHANMESH_0_5_0"])
    return (await run_logged(cluster, "alder", "apply", path)).returncode != 0


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
