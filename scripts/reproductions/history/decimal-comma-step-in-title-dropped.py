"""C11: a title's step of "1,250 MHz" is dropped, even with `--comma decimal`, so a separation is too small.

In the control, the step is spelled "1,25 MHz", and the table is refused.
"""

from client_steps import publish_plan, run_logged, start_cluster, write_file
from history_harness import run_reproduction

UNIT_KHZ, STEP_KHZ = 250, 1250


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    await publish_plan(cluster, {"unit_hz": 250_000, "bands": [{"first": "1880 MHz", "last": "1900 MHz"}]})
    cells = {name: {"channels": list(range(7520, 7561, 5))} for name in "ab"}
    await cluster.save_document("alder", "PUT", {"cells": cells})
    title = f"Distance unit: {'1,25' if is_control else '1,250'} MHz"
    path = write_file(cluster, "rules.csv", f'{title}\nrule;type;cells;distance\nr;separation;"a;b";2\n')
    if (await run_logged(cluster, "alder", "apply", path, "--comma", "decimal", "--wait")).returncode:
        return False
    channels = (await cluster.get_json("alder"))["assignment"]
    return abs(channels["a"] - channels["b"]) * UNIT_KHZ < 2 * STEP_KHZ


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
