"""Times each client path at a small hub and at one ten times as large, on real processes over loopback.

    python -m benchmarks.client_paths [--repeats N]

The large hub has the reference shape: 50 cells, 5,000 constraints and 3,000 neighbours. It runs in a process
of its own. No delay is injected, so the times are processing and fsync. Prints one JSON object.
"""

import argparse
import asyncio
import contextlib
import json
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec

from chanmesh.client import AgentClient
from chanmesh.model.document import Cell, Document
from chanmesh.model.parsing import apply_patch, decode_json, parse_document
from chanmesh.model.rules import Separation
from chanmesh.model.tables import format_csv, merge_tables, parse_table
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster

HUB = "hub"
CHANNELS = tuple(range(30))
TIMEOUT_S = 300


class Stopwatch:
    def __init__(self) -> None:
        self.samples_ms: dict[str, list[float]] = defaultdict(list)

    @contextlib.contextmanager
    def measure(self, path: str) -> Iterator[None]:
        started_at = time.perf_counter()
        yield
        self.samples_ms[path].append((time.perf_counter() - started_at) * 1000)


def create_documents(scale: int) -> list[Document]:
    cell_count, neighbour_count, constraint_count = 5 * scale, 300 * scale, 500 * scale
    constraints = {}
    for index in range(constraint_count):
        reference = f"op{index % neighbour_count}/c{index // neighbour_count}"
        constraints[f"k{index}"] = Separation((f"c{index % cell_count}", reference), 1)
    hub = Document(HUB, {f"c{index}": Cell(CHANNELS) for index in range(cell_count)}, {}, dict(constraints))
    cells = dict.fromkeys(("c0", "c1"), Cell(CHANNELS, (HUB,)))
    return [hub, *(Document(f"op{index}", cells) for index in range(neighbour_count))]


def measure_parsers(stopwatch: Stopwatch, hub: Document) -> None:
    content = msgspec.json.encode(hub)
    rows = [(name, "separation", *constraint.cells, 1) for name, constraint in hub.constraints.items()]
    text = format_csv(("constraint", "type", "cell", "neighbour_cell", "distance"), rows)
    with stopwatch.measure("parse_json"):
        from_json = parse_document(decode_json(content))
    with stopwatch.measure("parse_csv"):
        from_csv = merge_tables(Document(HUB, hub.cells), [parse_table(text, "constraints.csv")])
    assert from_json == from_csv == hub


async def measure_requests(stopwatch: Stopwatch, client: AgentClient, hub: Document, index: int) -> None:
    """Each write changes one entry, and waits for its epoch, so that the next request finds an idle agent."""
    patch = {"constraints": {f"k{index}": {"distance": 2}}}
    with stopwatch.measure("patch_until_epoch"):
        with stopwatch.measure("patch"):
            revision = await client.patch_document(patch)
        with stopwatch.measure("long_poll"):
            result = await client.wait_for_assignment(revision=revision, timeout_s=TIMEOUT_S)
    assert (result.status, result.revision) == ("solved", revision)
    with stopwatch.measure("assignment_read"):
        latest = await client.get_assignment()
    with stopwatch.measure("assignment_read_by_epoch"):
        assert latest == await client.get_assignment(epoch=latest.epoch)
    with stopwatch.measure("status_read"):
        assert (await client.get_status()).saved_revision == revision
    with stopwatch.measure("document_read"):
        _, document = await client.get_document()
    assert document == apply_patch(hub, patch)
    with stopwatch.measure("document_write_until_epoch"):
        with stopwatch.measure("document_write"):
            revision = await client.replace_document(hub)
        result = await client.wait_for_assignment(revision=revision, timeout_s=TIMEOUT_S)
    assert result.status == "solved"


async def measure_scale(scale: int, repeat_count: int) -> dict[str, list[float]]:
    documents, stopwatch = create_documents(scale), Stopwatch()
    with tempfile.TemporaryDirectory() as directory:
        options = ClusterOptions(process_count=4)
        async with LocalCluster(documents, Path(directory), options, dedicated_groups=[[HUB]]) as cluster:
            await cluster.supervise(asyncio.wait_for(cluster.driver.solve("cold"), TIMEOUT_S))
            for index in range(repeat_count):
                await measure_requests(stopwatch, cluster.driver.get_agent_client(HUB), documents[0], index)
    for _ in range(repeat_count):
        measure_parsers(stopwatch, documents[0])
    return stopwatch.samples_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--repeats", type=int, default=30)
    repeat_count = parser.parse_args().repeats
    small, tenfold = (asyncio.run(measure_scale(scale, repeat_count)) for scale in (1, 10))
    report = {
        path: {
            "small_ms": round(statistics.median(small[path]), 2),
            "tenfold_ms": round(statistics.median(tenfold[path]), 2),
            "tenfold_max_ms": round(max(tenfold[path]), 2),
            "ratio": round(statistics.median(tenfold[path]) / statistics.median(small[path]), 1),
        }
        for path in small
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
