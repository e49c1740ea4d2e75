"""The CPU time of a frame outside the search, beside its roofline: `python -m benchmarks.frames`.

Real agent processes run a solve whose search does no work: at each tick it sends one item to each of its
neighbours, in a datagram or a reliable frame. The roofline is the encoding, encryption, decryption and
decoding of a datagram in a loop.
"""

import asyncio
import json
import signal
import sys
import tempfile
import time
from pathlib import Path
from timeit import timeit

import click
import msgspec
import uvloop
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from benchmarks.cases import REFERENCE_WAN
from chanmesh.cli.main import main as run_chanmesh
from chanmesh.core.agent.attempt import search_pool
from chanmesh.model.document import Document
from chanmesh.model.parsing import parse_document
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import SearchOutput
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.report import sum_counters
from chanmesh.wire.peer import Datagram
from chanmesh.wire.search.abt import LiteralValues
from chanmesh.wire.search.local_search import LaneValues

ITEM_BYTES = 1024
WARM_UP_S = 5.0


def create_lane_values() -> LaneValues:
    return LaneValues(1, "cell", (1, 2, 3, 4), bytes(ITEM_BYTES))


class TickingSearch(SearchEngine):
    """It is the real search until SIGUSR1, so that the first night ends."""

    tick_s, is_reliable, is_enabled = 0.0, False, False

    @property
    def is_consistent(self):
        return not self.is_enabled and super().is_consistent

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._peers, self._tick_at = {}, 0.0

    def set_link(self, peer, constraints, key):
        super().set_link(peer, constraints, key)
        self._peers[peer] = None

    def receive(self, peer, priority, items):
        if not self.is_enabled:
            super().receive(peer, priority, items)

    def receive_datagram(self, peer, item):
        self._peers[peer] = item

    def step(self, now):
        if not self.is_enabled:
            return super().step(now)
        if self.values is None:
            output = super().step(now)
            return SearchOutput(wake_at=now if self.values else output.wake_at)
        return self._build_output(now)

    def run_tick(self, now):
        return None if self.is_reliable else self._build_output(now)

    def _build_output(self, now):
        output = SearchOutput(is_batching=True)
        if now >= self._tick_at:
            self._tick_at = (now // self.tick_s + 1.001) * self.tick_s
            if self.is_reliable:
                item = LiteralValues(0, 0, bytes(ITEM_BYTES))
                output.items = [(peer, "tick", item) for peer in self._peers]
            else:
                output.datagrams = [(tuple(self._peers), (create_lane_values(),))]
        output.tick_at = self._tick_at
        return output


class TickingCluster(LocalCluster):
    tick_s, is_reliable = 0.0, False

    def build_command(self, name: str) -> list[str]:
        command = super().build_command(name)
        if self.processes[name].role != "agent":
            return command
        return [
            sys.executable,
            "-m",
            "benchmarks.frames",
            *command[3:],
            json.dumps([self.tick_s, self.is_reliable]),
        ]


def measure_roofline_us() -> float:
    frame = Datagram(2**55, 1, 1, (create_lane_values(),))
    encode, decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(Datagram).decode
    cipher, nonce, count = AESGCM(bytes(16)), bytes(12), 100_000

    def transfer_frame() -> None:
        decode(cipher.decrypt(nonce, cipher.encrypt(nonce, encode(frame), None), None))

    return 1e6 * timeit(transfer_frame, number=count) / count


async def read_totals(cluster: LocalCluster) -> tuple[float, int, int]:
    counters = sum_counters(await cluster.driver.read_metrics())
    usage = cluster.table.measure_usage(cluster.list_names("agent"))
    cpu_s = sum(each.cpu_s for each in usage.values())
    return cpu_s, counters["received_message_count"], counters["step_count"]


def create_ring(operator_count: int, neighbour_count: int) -> list[Document]:
    """Each operator has one cell, which differs from those of the nearest `neighbour_count` operators."""
    documents, offsets = [], range(1, neighbour_count // 2 + 1)
    for index in range(operator_count):
        earlier = [f"op{(index - offset) % operator_count}" for offset in offsets]
        later = [f"op{(index + offset) % operator_count}" for offset in offsets]
        constraints = {
            peer: {"type": "separation", "cells": ["cell", f"{peer}/cell"], "distance": 1} for peer in later
        }
        cells = {"cell": {"channels": [index], "shared_with": earlier}}
        documents.append(
            parse_document({"operator": f"op{index}", "cells": cells, "constraints": constraints})
        )
    return documents


async def measure_frames(
    operator_count: int,
    neighbour_count: int,
    process_count: int,
    tick_s: float,
    is_reliable: bool,
    duration_s: float,
) -> dict:
    documents = create_ring(operator_count, neighbour_count)
    options = ClusterOptions(process_count, conditions=REFERENCE_WAN)
    with tempfile.TemporaryDirectory(prefix="chanmesh-frames-") as directory:
        cluster = TickingCluster(documents, Path(directory), options)
        cluster.tick_s, cluster.is_reliable = tick_s, is_reliable
        async with cluster:
            await cluster.driver.solve("cold")
            for name in cluster.list_names("agent"):
                cluster.table.send_signal(name, signal.SIGUSR1)
            await asyncio.sleep(1)
            await cluster.driver.get_cooperative_client().request_solve("cold")
            await asyncio.sleep(WARM_UP_S)
            before, started_at = await read_totals(cluster), time.monotonic()
            await asyncio.sleep(duration_s)
            after, elapsed_s = await read_totals(cluster), time.monotonic() - started_at
    cpu_s, frame_count, step_count = (end - start for start, end in zip(before, after, strict=True))
    return {
        "busy_fraction": round(cpu_s / elapsed_s / process_count, 2),
        "frames_per_s": round(frame_count / elapsed_s),
        "steps_per_frame": round(step_count / frame_count, 2),
        "roofline_us": round(measure_roofline_us(), 1),
        "frame_us": round(1e6 * cpu_s / frame_count, 1),
    }


@click.command(help=__doc__)
@click.option("--operators", "operator_count", default=200, show_default=True)
@click.option("--neighbours", "neighbour_count", default=22, show_default=True)
@click.option("--reliable", "is_reliable", is_flag=True, help="Send frames of the stream, and no datagrams.")
@click.option("--processes", "process_count", default=3, show_default=True)
@click.option("--tick", "tick_s", default=0.2, show_default=True, help="Seconds between an agent's items.")
@click.option("--duration", "duration_s", default=10.0, show_default=True, help="Seconds to measure.")
def main(**arguments) -> None:
    click.echo(json.dumps(uvloop.run(measure_frames(**arguments))))


if __name__ == "__main__":
    if sys.argv[1:2] == ["agent"]:
        TickingSearch.tick_s, TickingSearch.is_reliable = json.loads(sys.argv.pop())
        search_pool.SearchEngine = TickingSearch
        signal.signal(signal.SIGUSR1, lambda *_: setattr(TickingSearch, "is_enabled", True))
        run_chanmesh(prog_name="chanmesh")
    main()
