"""Times an operator's daily jobs at a hub, on real processes over loopback.

    python -m benchmarks.daily_jobs [--repeats N] [--scale N]

The hub is that of `client_paths`. By default it has 50 cells, 5,000 constraints and 3,000 neighbours.
Prints one JSON object, with the median and the maximum of each job in milliseconds.
"""

import argparse
import asyncio
import json
import statistics
import tempfile
from pathlib import Path

import aiohttp

from benchmarks.client_paths import HUB, TIMEOUT_S, Stopwatch, create_documents
from chanmesh.cli.operator.connection import find_endpoint
from chanmesh.client import AgentClient
from chanmesh.model.document import Document
from chanmesh.model.tables import format_csv
from chanmesh.model.upload import TableFile, Upload
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster


def create_upload(hub: Document, type_name: str, distance: int) -> Upload:
    rows = [(name, type_name, *constraint.cells, distance) for name, constraint in hub.constraints.items()]
    text = format_csv(("constraint", "type", "cell", "neighbour_cell", "distance"), rows)
    return Upload((TableFile("constraints.csv", text.encode()),))


async def save_patch(client: AgentClient, patch: dict[str, object], expected_status: str) -> None:
    revision = await client.patch_document(patch, force=True)
    assert (
        await client.wait_for_assignment(revision=revision, timeout_s=TIMEOUT_S)
    ).status == expected_status


async def measure_site_rules(stopwatch: Stopwatch, client: AgentClient) -> None:
    """Each rule is saved with a new cell of 5,521 channels, which has to move no other cell."""
    rules = {
        "max_separation": {"type": "max_separation", "cells": ["new", "c0"], "distance": 3},
        "ranges": {"type": "forbidden", "cells": ["new"], "ranges": [[[0, 5_000]]]},
        "receivers": {
            "type": "intermodulation",
            "cells": ["new", "c0", "c1"],
            "receivers": ["new"],
            "distance": 40,
        },
    }
    for name, rule in rules.items():
        with stopwatch.measure(f"save_{name}_until_epoch"):
            await save_patch(
                client, {"cells": {"new": {"channels": "0-5520"}}, "rules": {"r": rule}}, "solved"
            )
        await save_patch(client, {"cells": {"new": None}, "rules": {"r": None}}, "solved")


async def measure_spreadsheets(stopwatch: Stopwatch, client: AgentClient, hub: Document) -> None:
    unchanged, edited, invalid = (
        create_upload(hub, *fields)
        for fields in (("separation", 1), ("max_separation", 30), ("seperation", 1))
    )
    with stopwatch.measure("upload_unchanged"):
        assert (await client.convert_tables(unchanged)).patch == {}
    with stopwatch.measure("upload_invalid"):
        assert len((await client.convert_tables(invalid)).errors) > 1
    with stopwatch.measure("upload_and_preview_every_row_edited"):
        patch = (await client.convert_tables(edited)).patch
        assert (await client.run_what_if(patch=patch, local=True)).status == "fits"


async def measure_jobs(scale: int, repeat_count: int) -> Stopwatch:
    documents, stopwatch = create_documents(scale), Stopwatch()
    with tempfile.TemporaryDirectory() as directory:
        options = ClusterOptions(process_count=4)
        async with LocalCluster(documents, Path(directory), options, dedicated_groups=[[HUB]]) as cluster:
            await cluster.supervise(asyncio.wait_for(cluster.driver.solve("cold"), TIMEOUT_S))
            client = cluster.driver.get_agent_client(HUB)
            endpoint = find_endpoint(
                next(Path(directory).glob(f"**/{HUB}/api-token")).parent, None, None, None
            )
            for _ in range(repeat_count):
                with stopwatch.measure("availability"):
                    assert (await client.find_availability("c0")).free
                await measure_spreadsheets(stopwatch, client, documents[0])
                await measure_site_rules(stopwatch, client)
                url, headers = (
                    f"{client.url}/v1/operators/{HUB}/export",
                    {"Authorization": f"Bearer {endpoint.token}"},
                )
                with stopwatch.measure("export"):
                    async with aiohttp.request(
                        "GET", url, headers=headers, raise_for_status=True
                    ) as response:
                        assert len((await response.text()).splitlines()) == len(documents[0].cells) + 1
    return stopwatch


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--scale", type=int, default=10)
    arguments = parser.parse_args()
    samples_ms = asyncio.run(measure_jobs(arguments.scale, arguments.repeats)).samples_ms
    print(
        json.dumps(
            {job: [round(f(each)) for f in (statistics.median, max)] for job, each in samples_ms.items()}
        )
    )


if __name__ == "__main__":
    main()
