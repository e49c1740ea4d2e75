"""C11: a title's unit above the notes is dropped, so `solved` channels are too close."""

from client_steps import publish_plan, run_logged, start_cluster, write_file
from history_harness import run_reproduction

TITLES = [",,,,所有间隔的单位均为MHz", ",,,,Distances: MHz"]
CONTROL_TITLES = ["所有间隔的单位均为MHz", "Distances: MHz"]


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    bands = [{"first": "450 MHz", "last": "470 MHz"}]
    await publish_plan(cluster, {"unit_hz": 25_000, "origin_hz": 450_000_000, "bands": bands})
    cells, has_violation = {name: {"channels": list(range(1, 101))} for name in "ab"}, False
    for title in CONTROL_TITLES if is_control else TITLES:
        await cluster.save_document("alder", "PUT", {"cells": cells})
        text = f"{title}\nrule,type,cells,distance,notes\nr,separation,a;b,2,\n"
        result = await run_logged(cluster, "alder", "apply", write_file(cluster, "rules.csv", text), "--wait")
        channels = (await cluster.get_json("alder"))["assignment"]
        distance_khz = abs(channels["a"] - channels["b"]) * 25
        cluster.print_event(f"{title!r}: exit {result.returncode}, {distance_khz} kHz apart")
        has_violation |= result.returncode == 0 and distance_khz < 2000
    return has_violation


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
