"""A unit or multiplier in a title is dropped in four layouts, so `solved` channels are too close."""

from client_steps import publish_plan, run_logged, start_cluster, write_file
from history_harness import run_reproduction

HEADER, ROW = "rule,type,cells,distance", "r,separation,a;b,2"
LONG_TITLE = (
    "Separation rules for the northern district as agreed at the meeting of the technical committee "
    "on 12 March 2026 (revision 4). All distances in MHz"
)
TABLES = {
    "multiplier": (f"Distances in steps of 200 kHz\n{HEADER}\n{ROW}\n", 400),
    "ignored-column": (f"All distances in MHz\n{HEADER},Centre (MHz)\n{ROW},450\n", 2000),
    "long-title": (f"{LONG_TITLE}\n{HEADER}\n{ROW}\n", 2000),
    "first-column": ("MHz,,,,\ndistance,rule,type,cells,Centre (MHz)\n2,r,separation,a;b,450\n", 2000),
}
CONTROL_TABLES = {"control": (f"All distances in MHz\n{HEADER}\n{ROW}\n", 2000)}


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    bands = [{"first": "450 MHz", "last": "470 MHz"}]
    await publish_plan(cluster, {"unit_hz": 25_000, "origin_hz": 450_000_000, "bands": bands})
    cells, has_violation = {name: {"channels": list(range(1, 101))} for name in "ab"}, False
    for name, (text, expected_khz) in (CONTROL_TABLES if is_control else TABLES).items():
        await cluster.save_document("alder", "PUT", {"cells": cells})
        path = write_file(cluster, f"{name}.csv", text)
        result = await run_logged(cluster, "alder", "apply", path, "--ignore-other-columns", "--wait")
        channels = (await cluster.get_json("alder"))["assignment"]
        has_violation |= result.returncode == 0 and abs(channels["a"] - channels["b"]) * 25 < expected_khz
    return has_violation


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
