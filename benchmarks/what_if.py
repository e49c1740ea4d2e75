"""Times the local what-if and the consent paths at a small hub and at one ten times as large.

    python -m benchmarks.what_if [--repeats N]

The hubs are those of `client_paths`, on real processes over loopback. Prints one JSON object, with the median
and the maximum of each path in milliseconds.
"""

import argparse
import asyncio
import json
import statistics
import tempfile
from pathlib import Path

from benchmarks.client_paths import CHANNELS, HUB, TIMEOUT_S, Stopwatch, create_documents
from chanmesh.client import AgentClient
from chanmesh.model.parsing import apply_patch
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster

SITE_CELL_COUNT = 5


async def measure_requests(stopwatch: Stopwatch, client: AgentClient) -> None:
    _, hub = await client.get_document()
    channels = (await client.wait_for_assignment(timeout_s=TIMEOUT_S)).assignment
    assert channels is not None
    names = list(hub.cells)
    rule = {"type": "separation", "cells": ["new", "c0"], "distance": 1}
    sites = [
        names[start : start + SITE_CELL_COUNT] for start in range(0, len(names) - 1, SITE_CELL_COUNT - 1)
    ]
    patches: dict[str, dict[str, object]] = {
        "add_cell": {"cells": {"new": {"channels": CHANNELS}}, "rules": {"r": rule}},
        "move_cell": {"cells": {"new": {"channels": [channels["c0"]]}}, "rules": {"r": rule}},
        "connect_all_cells": {"rules": {site[0]: {**rule, "cells": site} for site in sites}},
        "contradiction": {"cells": {"new": {"channels": CHANNELS}}, "rules": {"r": {**rule, "distance": 99}}},
    }
    for name, patch in patches.items():
        with stopwatch.measure(f"what_if_{name}"):
            answer = await client.run_what_if(patch=patch, local=True)
        assert answer.status == ("unsatisfiable" if name == "contradiction" else "fits")
    document = apply_patch(hub, patches["move_cell"])
    with stopwatch.measure("what_if_whole_document"):
        answer = await client.run_what_if(document=document, local=True)
    assert list(answer.retuned) == ["c0"]
    with stopwatch.measure("list_neighbour_constraints"):
        incoming = await client.list_neighbour_constraints()
    with stopwatch.measure("status_with_requests"):
        assert (await client.get_status()).consent_requests
    with stopwatch.measure("accept_one"):
        await client.accept_constraints(incoming[:1])
    await client.wait_for_assignment(timeout_s=TIMEOUT_S)
    with stopwatch.measure("decline_one"):
        await client.decline_constraints(incoming[:1])


async def measure_scale(scale: int, repeat_count: int) -> dict[str, tuple[float, float]]:
    (hub, *neighbours), stopwatch = create_documents(scale), Stopwatch()
    request = {"constraints": {"k": {"type": "separation", "cells": ["c0", f"{HUB}/c1"], "distance": 0}}}
    documents = [hub, *(apply_patch(neighbour, request) for neighbour in neighbours)]
    with tempfile.TemporaryDirectory() as directory:
        options = ClusterOptions(process_count=4)
        async with LocalCluster(documents, Path(directory), options, dedicated_groups=[[HUB]]) as cluster:
            await cluster.supervise(asyncio.wait_for(cluster.driver.solve("cold"), TIMEOUT_S))
            for _ in range(repeat_count):
                await measure_requests(stopwatch, cluster.driver.get_agent_client(HUB))
    return {
        path: (round(statistics.median(samples), 1), round(max(samples), 1))
        for path, samples in stopwatch.samples_ms.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--repeats", type=int, default=20)
    repeat_count = parser.parse_args().repeats
    scales = {"small_ms": 1, "tenfold_ms": 10}
    print(
        json.dumps({name: asyncio.run(measure_scale(scale, repeat_count)) for name, scale in scales.items()})
    )


if __name__ == "__main__":
    main()
