"""C11: a title's step above 25 MHz is dropped, so cells are `solved` closer than the table asks.

In the control, the step is 20 MHz, and the table is refused.
"""

from client_steps import publish_plan, run_logged, start_cluster, write_file
from history_harness import run_reproduction

UNIT_MHZ = 5


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    await publish_plan(cluster, {"unit_hz": 5_000_000, "bands": [{"first": "5180 MHz", "last": "5320 MHz"}]})
    cells = {name: {"channels": list(range(1036, 1065, 4))} for name in ("a", "b")}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    step_mhz = 20 if is_control else 40
    table = f"Distance unit: {step_mhz} MHz\nrule,type,cells,distance\nr,separation,a;b,2\n"
    path = write_file(cluster, "rules.csv", table)
    if (await run_logged(cluster, "alder", "apply", path, "--wait")).returncode:
        return False
    channels = (await cluster.get_json("alder"))["assignment"]
    return abs(channels["a"] - channels["b"]) * UNIT_MHZ < 2 * step_mhz


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
