"""A workbook's offset that is edited from -0.6 to +0.6 MHz keeps the direction `below`, and is `solved`."""

import openpyxl
from client_steps import publish_plan, require_condition, run_logged, start_cluster
from history_harness import run_reproduction


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    await publish_plan(cluster, {"unit_hz": 12_500, "bands": [{"first": "144 MHz", "last": "148 MHz"}]})
    cells = {"tx": {"channels": [11760]}, "rx": {"channels": [11712, 11808]}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    # A spreadsheet stores the typed +0.6 as the number 0.6.
    for distance in (-0.6, "+0.6" if is_control else 0.6):
        workbook = openpyxl.Workbook()
        workbook.active.append(["rule", "type", "cells", "distance (MHz)"])
        workbook.active.append(["duplex", "offset", "tx, rx", distance])
        workbook.save(path := cluster.directory / "plan.xlsx")
        reply = await run_logged(cluster, "alder", "apply", path, "--wait")
        require_condition(reply.returncode == 0 or distance == 0.6, "a signed offset was refused")
    rule = (await cluster.get_json("alder", "/document"))["rules"]["duplex"]
    cluster.print_event(rule)
    return reply.returncode == 0 and rule.get("direction") == "below"


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
