"""The CPU time of a frame outside the search, beside its roofline: `python -m benchmarks.frames`.

Real agent processes run a solve whose search does no work: at each tick it sends one item to each of its
neighbours. The roofline is the encoding, encryption, decryption and decoding of the same frame in a loop.
"""

import asyncio
import json
import os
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
from chanmesh.search.engine import SearchEngine
from chanmesh.search.interface import SearchOutput
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.report import sum_counters
from chanmesh.testing.workloads.generate import generate_scenario
from chanmesh.wire.peer import AttemptId, AttemptKind, Frame
from chanmesh.wire.search.abt import LiteralValues

ITEM_BYTES = 256
WARM_UP_S = 5.0


class TickingSearch(SearchEngine):
    tick_s = 0.0
    is_consistent = False

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._peers, self._tick_at = {}, 0.0

    def set_link(self, peer, constraints, key):
        super().set_link(peer, constraints, key)
        self._peers[peer] = None

    def receive(self, peer, priority, items):
        pass

    def step(self, now):
        if self.values is None:
            output = super().step(now)
            return SearchOutput(wake_at=now if self.values else output.wake_at)
        output = SearchOutput(is_batching=True)
        if now >= self._tick_at:
            self._tick_at = (now // self.tick_s + 1.001) * self.tick_s
            item = LiteralValues(0, 0, os.urandom(ITEM_BYTES))
            output.items = [(peer, "tick", item) for peer in self._peers]
        output.wake_at = self._tick_at
        return output


class TickingCluster(LocalCluster):
    tick_s = 0.0

    def build_command(self, name: str) -> list[str]:
        command = super().build_command(name)
        if self.processes[name].role != "agent":
            return command
        return [sys.executable, "-m", "benchmarks.frames", *command[3:], str(self.tick_s)]


def measure_roofline_us() -> float:
    attempt = AttemptId(2**55, 2**55, AttemptKind.COLD)
    frame = Frame(attempt, 1, 1, 1, 2, 1, (1, 1), None, None, [LiteralValues(0, 0, bytes(ITEM_BYTES))])
    encode, decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(Frame).decode
    cipher, nonce, count = AESGCM(bytes(16)), bytes(12), 100_000

    def transfer_frame() -> None:
        decode(cipher.decrypt(nonce, cipher.encrypt(nonce, encode(frame), None), None))

    return 1e6 * timeit(transfer_frame, number=count) / count


async def read_totals(cluster: LocalCluster) -> tuple[float, int, int]:
    counters = sum_counters(await cluster.driver.read_metrics())
    usage = cluster.table.measure_usage(cluster.list_names("agent"))
    cpu_s = sum(each.cpu_s for each in usage.values())
    return cpu_s, counters["received_message_count"], counters["step_count"]


async def measure_frames(operator_count: int, process_count: int, tick_s: float, duration_s: float) -> dict:
    documents = generate_scenario("small-operators", operator_count, 1)
    options = ClusterOptions(process_count, conditions=REFERENCE_WAN)
    with tempfile.TemporaryDirectory(prefix="chanmesh-frames-") as directory:
        cluster = TickingCluster(documents, Path(directory), options)
        cluster.tick_s = tick_s
        async with cluster:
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
@click.option("--processes", "process_count", default=3, show_default=True)
@click.option("--tick", "tick_s", default=0.2, show_default=True, help="Seconds between an agent's items.")
@click.option("--duration", "duration_s", default=10.0, show_default=True, help="Seconds to measure.")
def main(**arguments) -> None:
    click.echo(json.dumps(uvloop.run(measure_frames(**arguments))))


if __name__ == "__main__":
    if sys.argv[1:2] == ["agent"]:
        TickingSearch.tick_s, search_pool.SearchEngine = float(sys.argv.pop()), TickingSearch
        run_chanmesh(prog_name="chanmesh")
    main()
