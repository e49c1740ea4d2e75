"""P2: the last epoch before a renumbering is still exported with the frequencies of the later band plan.

In the control, the exported epoch is the one before it.
"""

from admin_steps import run_admin_command
from client_steps import publish_plan, run_logged, start_cluster, write_file
from history_harness import run_reproduction


def build_plan(origin_mhz):
    band = {"first": f"{origin_mhz} MHz", "last": f"{origin_mhz}.5 MHz"}
    return {"unit_hz": 12500, "origin_hz": origin_mhz * 1_000_000, "bands": [band]}


async def run_scenario(cluster, is_control):
    async def move_cell(channel):
        return (await cluster.save_document("alder", "PUT", {"cells": {"x": {"channels": [channel]}}}))[
            "epoch"
        ]

    await start_cluster(cluster, "alder")
    await publish_plan(cluster, build_plan(409))
    epoch = [await move_cell(1), await move_cell(2)][0 if is_control else 1]
    await run_logged(cluster, "alder", "export", "--epoch", epoch)
    await run_admin_command(cluster, "band-plan", write_file(cluster, "new.json", build_plan(450)), "--force")
    for channel in (3, 4):
        await move_cell(channel)
    await run_logged(cluster, "alder", "get", "retunings")
    return "450." in (await run_logged(cluster, "alder", "export", "--epoch", epoch)).stdout


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
