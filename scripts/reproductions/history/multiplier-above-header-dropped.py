"""A multiplier or an unconverted unit directly above `distance` is dropped, and the result is `solved`."""

from client_steps import publish_plan, run_logged, start_cluster, write_file
from history_harness import run_reproduction

UNIT_HZ, MIN_DISTANCE_HZ = 12_500, 400_000
TITLES = ("x 200 kHz", "100 kHz steps", "\u041c\u0413\u0446")


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    await publish_plan(cluster, {"unit_hz": UNIT_HZ, "bands": [{"first": "400 MHz", "last": "470 MHz"}]})
    cells = {"a": {"channels": [32000]}, "b": {"channels": [32004, 32400], "current": 32004}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    misread = []
    for title in ("MHz",) if is_control else TITLES:
        path = write_file(
            cluster, "rules.csv", f";;;{title}\nrule;type;cells;distance\nr;separation;a, b;4\n"
        )
        reply = await run_logged(cluster, "alder", "apply", path, "--wait")
        channels = (await cluster.get_json("alder"))["assignment"]
        if reply.returncode == 0 and abs(channels["a"] - channels["b"]) * UNIT_HZ < MIN_DISTANCE_HZ:
            misread.append(title)
    cluster.print_event("solved with 50 kHz between the cells:", misread)
    return misread


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
