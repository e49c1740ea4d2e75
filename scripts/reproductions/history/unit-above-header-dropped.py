"""A unit in the row above the header is ignored, so that 2 MHz is saved as 2 channels and `solved`."""

from client_steps import publish_plan, run_logged, start_cluster, write_file
from history_harness import run_reproduction

UNIT_HZ, DISTANCE_HZ = 12_500, 2_000_000


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    await publish_plan(cluster, {"unit_hz": UNIT_HZ, "bands": [{"first": "400 MHz", "last": "470 MHz"}]})
    cells = {"a": {"channels": [32000]}, "b": {"channels": [32002, 32160], "current": 32002}}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    rows = ["rule,type,cells,distance", "unit,,,MHz"][:: 1 if is_control else -1]
    path = write_file(cluster, "rules.csv", "\n".join([*rows, "r,separation,a; b,2\n"]))
    reply = await run_logged(cluster, "alder", "apply", path, "--wait")
    channels = (await cluster.get_json("alder"))["assignment"]
    return reply.returncode == 0 and (channels["b"] - channels["a"]) * UNIT_HZ < DISTANCE_HZ


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
