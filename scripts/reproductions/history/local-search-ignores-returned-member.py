#!/usr/bin/env python3
"""B5, P6: a local solve that an offline neighbour's channel makes hard does not restart after its return.

All cells fit on channel 0, which z can vacate. In the control, z returns before the save.
"""

import asyncio
import itertools
import random
import sys

sys.dont_write_bytecode = True

import search_steps as steps  # noqa: E402
from history_harness import run_reproduction  # noqa: E402

VERDICT_TIMEOUT_S = 170


def build_patch():
    generator, names = random.Random(1), [f"c{index}" for index in range(50)]
    tuples = list(itertools.product(range(1, 17), repeat=2))
    return {
        "cells": {name: steps.build_cell(range(17), current=0) for name in names},
        "rules": {
            "_".join(pair): {"type": "forbidden", "cells": pair, "tuples": generator.sample(tuples, 64)}
            for pair in generator.sample(list(itertools.combinations(names, 2)), 520)
        },
        "constraints": {name: steps.build_separation(name, "z/x") for name in names},
    }


async def run_scenario(cluster, is_control):
    await steps.start_cooperative(cluster, "az")
    await cluster.save_document("z", "PUT", {"cells": {"x": steps.build_cell([0, 50], "a", current=0)}})
    constraints = {"k": steps.build_separation("x", "z/x")}
    await cluster.save_document("a", "PUT", {"cells": {"x": {"channels": [99]}}, "constraints": constraints})
    await steps.stop_agent(cluster, "z")
    if is_control:
        await steps.resume_agent(cluster, "z")
    await asyncio.sleep(3)
    await cluster.save_document("a", "PATCH", build_patch(), 0)
    if not is_control:
        await asyncio.sleep(3)
        await steps.resume_agent(cluster, "z")
    return not await steps.wait_for_status(cluster, "a", "solved", VERDICT_TIMEOUT_S)


run_reproduction(run_scenario, __doc__)
