"""A distance of 2 MHz under the header `间隔(兆Hz)` is saved as 2 Hz, and the result is `solved`."""

from client_steps import publish_plan, run_logged, start_cluster, write_file
from history_harness import run_reproduction

UNIT_HZ, DISTANCE_HZ = 12_500, 2_000_000
HEADERS = ("间隔(兆Hz)", "Spacing (\N{CYRILLIC CAPITAL LETTER EM}Hz)", "Spacing (M\N{NO-BREAK SPACE}Hz)")
DROPPED_UNIT_HEADERS = ("MHzSpacing", "SpacingMHzMin", "Spacing (MHz, not kHz)")


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    await publish_plan(cluster, {"unit_hz": UNIT_HZ, "bands": [{"first": "400 MHz", "last": "470 MHz"}]})
    cells = {name: {"channels": [32000, 32002, 32160]} for name in "ab"}
    misread = []
    for header in ("间隔(MHz)", "间隔(兆赫)") if is_control else HEADERS + DROPPED_UNIT_HEADERS:
        locked = {"a": {**cells["a"], "locked": 32000}, "b": {**cells["b"], "locked": 32002}}
        await cluster.save_document("alder", "PUT", {"cells": locked})
        await cluster.save_document("alder", "PUT", {"cells": cells})
        path = write_file(cluster, "rules.csv", f"rule;type;cells;{header}\nr;separation;a, b;2\n")
        reply = await run_logged(cluster, "alder", "apply", path, "--column", f"{header}=distance", "--wait")
        channels = (await cluster.get_json("alder"))["assignment"]
        if reply.returncode == 0 and abs(channels["a"] - channels["b"]) * UNIT_HZ < DISTANCE_HZ:
            misread.append(header)
    cluster.print_event("solved with less than 2 MHz between the cells:", misread)
    return misread


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
