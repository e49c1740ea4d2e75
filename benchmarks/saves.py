"""Times the acknowledgement of a save, with and without a mirror, for a small operator and for a hub.

    python -m benchmarks.saves [--repeats N] [--directory DIRECTORY] [--mirror-dir DIRECTORY]

The agent runs in this process without a coordinator, so the times are those of the guards and the disks.
Prints one JSON object for each case, in milliseconds.
"""

import argparse
import asyncio
import json
import os
import statistics
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path

from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.host import Host, HostSettings
from chanmesh.agent.store_setup import complete_join
from chanmesh.model.parsing import parse_document
from chanmesh.net import pki
from chanmesh.testing.launcher.keys import provision_operator

CELL_COUNT = 50
NEIGHBOUR_COUNTS = (5, 10_000)


def create_constraint(index: int, distance: int) -> dict[str, object]:
    return {"type": "separation", "cells": [f"c{index % CELL_COUNT}", f"peer{index}/x"], "distance": distance}


async def measure_ms(save: Awaitable[int]) -> float:
    started_at = time.perf_counter()
    await save
    return round((time.perf_counter() - started_at) * 1e3, 1)


async def measure_saves(settings: HostSettings, neighbour_count: int, repeats: int) -> dict[str, float]:
    provision_operator(pki.Authority.create(), "hub", settings.data_directory, ["127.0.0.1:0"])
    complete_join(OperatorDirectory(settings.data_directory), "hub", os.urandom(32), is_first=True)
    cells = {f"c{index}": {"channels": list(range(30))} for index in range(CELL_COUNT)}
    constraints = {f"k{index}": create_constraint(index, 1) for index in range(neighbour_count)}
    document = parse_document({"operator": "hub", "cells": cells, "constraints": constraints})
    async with Host(settings) as host:
        await host.runners["hub"].wait_for_core()
        service = host.services["hub"]
        first_ms = await measure_ms(service.replace_document(document))
        patches = (
            {"constraints": {f"added{index}": create_constraint(index % neighbour_count, 2 + index)}}
            for index in range(repeats)
        )
        times_ms = [await measure_ms(service.patch_document(patch)) for patch in patches]
    return {"first_save": first_ms, "patch_median": statistics.median(times_ms), "patch_max": max(times_ms)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=101)
    parser.add_argument("--directory", type=Path, help="Where the stores are created.")
    parser.add_argument("--mirror-dir", type=Path, help="Where the mirrors are created.")
    arguments = parser.parse_args()
    for neighbour_count in NEIGHBOUR_COUNTS:
        for has_mirror in (False, True):
            with (
                tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
                tempfile.TemporaryDirectory(dir=arguments.mirror_dir) as mirror,
            ):
                settings = HostSettings(
                    Path(directory), mirror_directory=Path(mirror) if has_mirror else None
                )
                times = asyncio.run(measure_saves(settings, neighbour_count, arguments.repeats))
            print(json.dumps({"neighbour_count": neighbour_count, "has_mirror": has_mirror, **times}))


if __name__ == "__main__":
    main()
