"""C11: a title that gives the unit of the distances is ignored, so two cells are `solved` too close together.

Each title asks for 100 kHz, which is 8 channels. The control states the unit as "in steps of 25 kHz".
"""

from client_steps import publish_plan, run_logged, start_cluster, write_file
from history_harness import run_reproduction

TITLES = ("Distance unit: 25 kHz", "Distances x 25 kHz", "Distances in 25 kHz", "距离单位 25kHz")
EXPECTED_DISTANCE = 8


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    await publish_plan(cluster, {"unit_hz": 12500, "bands": [{"first": 1, "last": 100}]})
    cells = {"a": {"channels": [1]}, "b": {"channels": list(range(1, 20))}}
    misread_count = 0
    for title in ("Distances in steps of 25 kHz",) if is_control else TITLES:
        await cluster.save_document("alder", "PUT", {"cells": cells})
        path = write_file(cluster, "rules.csv", f'{title}\nrule,type,cells,distance\nr,separation,"a, b",4\n')
        if (await run_logged(cluster, "alder", "apply", path, "--wait")).returncode == 0:
            rules = (await cluster.get_json("alder", "/document"))["rules"]
            cluster.print_event(title, rules, await cluster.get_json("alder"))
            misread_count += rules["r"]["distance"] != EXPECTED_DISTANCE
    return misread_count


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
