"""The leader's time and memory: `python -m benchmarks.leader --members N`.

A leader, two standbys and three etcd members are real processes. The members are scripted, and no delay is
injected. Ten more members are in force from the start, behind a replica of their own. They save 20 changes a
second during every phase, and `probe_s` is the latency of those unrelated changes.
"""

import asyncio
import contextlib
import json
import multiprocessing
import signal
import tempfile
import time
from collections.abc import Awaitable, Sequence
from multiprocessing.connection import Connection
from pathlib import Path

import click
import psutil
import uvloop

from benchmarks.control_plane import ControlPlane
from benchmarks.leader.worker import run_worker
from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.testing.launcher.report import Report, summarize_distribution

PHASES = ("night", "reads", "stream", "nightly", "status", "kill", "pause")
REPLICA_COUNT = 3
PROBE_MEMBER_COUNT = 10
PROBE_RATE = 20.0
FAULT_RATE = 100.0
FAULT_DURATION_S = 15.0
STATUS_REQUEST_COUNT = 10

Latencies = list[tuple[str, float, float]]


async def run_phase(pipes: Sequence[Connection], *phase: object) -> Latencies:
    for pipe in pipes:
        pipe.send(phase)
    return [each for pipe in pipes for each in await asyncio.to_thread(pipe.recv)]


class LeaderBenchmark:
    def __init__(self, plane: ControlPlane, directory: Path, stack: contextlib.ExitStack) -> None:
        self._plane, self._directory, self._stack = plane, directory, stack
        self._pipes: list[Connection] = []
        self._probe: list[Connection] = []
        self._leader = ""

    async def start_workers(self, member_count: int, worker_count: int, seed: int) -> None:
        plane, names = self._plane, [f"op{index}" for index in range(member_count)]
        self._leader = (
            await plane.wait_for_status(lambda status: len(status.replicas) == REPLICA_COUNT)
        ).leader
        groups = [(names[index::worker_count], member_count) for index in range(worker_count)]
        groups.append(([f"probe{index}" for index in range(PROBE_MEMBER_COUNT)], 0))
        first, etcd = CooperativeDirectory(self._directory / "replica0"), plane.etcd
        for index, (group, graph_size) in enumerate(groups):
            pipe, worker_pipe = multiprocessing.Pipe()
            path = first.copy_to(self._directory / f"worker{index}").path
            arguments = (worker_pipe, path, (etcd.urls, etcd.tls_directory), group, graph_size, seed)
            worker = multiprocessing.get_context("spawn").Process(target=run_worker, args=arguments)
            worker.start()
            worker_pipe.close()
            self._stack.callback(worker.join)
            self._stack.callback(worker.kill)
            self._pipes.append(pipe)
        for pipe in self._pipes:
            await asyncio.to_thread(pipe.recv)
        self._probe = [self._pipes.pop()]
        await run_phase(self._probe, "connect_members")
        await run_phase(self._probe, "save_all")
        await self._measure("connect", run_phase(self._pipes, "connect_members"))

    async def _measure(self, name: str, operation: Awaitable[Latencies], **fields: object) -> None:
        cpu_times, started_at = self._plane.read_cpu_times(), time.monotonic()
        task, probes = asyncio.ensure_future(operation), []
        task.add_done_callback(lambda _: fields.update(duration_s=round(time.monotonic() - started_at, 2)))
        while not task.done():
            probes += await run_phase(self._probe, "apply_stream", PROBE_RATE, 0.5)
        report: Report = {"phase": name, **fields}
        if latencies := task.result():
            report["latency_s"] = summarize_distribution(each[2] for each in latencies)
        report["probe_s"] = summarize_distribution(each[2] for each in probes)
        report["leader_cpu_s"] = round(
            self._plane.read_cpu_times()[self._leader] - cpu_times[self._leader], 2
        )
        report["leader_mib"] = psutil.Process(self._plane.replicas[self._leader].pid).memory_info().rss >> 20
        click.echo(json.dumps(report, separators=(",", ":")))

    async def _run_nightly(self) -> Latencies:
        await self._plane.run_solve(is_cold=False)
        return []

    async def _read_statuses(self) -> Latencies:
        latencies = []
        async with self._plane.create_client() as client:
            for _ in range(STATUS_REQUEST_COUNT):
                started_at = time.monotonic()
                await client.get_status()
                latencies.append(("status", started_at, time.monotonic() - started_at))
        return latencies

    def _apply_stream(self, rate: float, duration_s: float) -> Awaitable[Latencies]:
        return run_phase(self._pipes, "apply_stream", rate / len(self._pipes), duration_s)

    async def _fail_leader(self, name: str, signal_number: int) -> None:
        """The phase lasts until every member has a session with the new leader."""
        plane, address = self._plane, self._leader
        failed = plane.replicas.pop(address)
        self._leader = ""

        async def run_failover() -> Latencies:
            asyncio.get_running_loop().call_later(1, failed.send_signal, signal_number)
            latencies = await self._apply_stream(FAULT_RATE, FAULT_DURATION_S)
            latencies += await run_phase(self._pipes, "wait_for_sessions")
            self._leader = (await plane.wait_for_status(lambda status: status.leader != address)).leader
            return latencies

        await self._measure(name, run_failover())

    async def measure_phase(self, phase: str, rates: Sequence[float], duration_s: float) -> None:
        match phase:
            case "night":
                await self._measure(phase, run_phase(self._pipes, "save_all"))
            case "reads":
                await self._measure(phase, run_phase(self._pipes, "read_all"))
            case "stream":
                for rate in rates:
                    await self._measure(phase, self._apply_stream(rate, duration_s), rate=rate)
            case "nightly":
                await self._measure(phase, self._run_nightly())
            case "status":
                await self._measure(phase, self._read_statuses())
            case _:
                await self._fail_leader(phase, signal.SIGKILL if phase == "kill" else signal.SIGSTOP)


@click.command(context_settings={"show_default": True})
@click.argument("phases", nargs=-1, type=click.Choice(PHASES))
@click.option("--members", "member_count", default=100_000)
@click.option("--workers", "worker_count", default=4, help="Replicas with scripted members.")
@click.option("--rate", "rates", multiple=True, default=(100.0, 2000.0), help="Changes a second.")
@click.option("--duration", "duration_s", default=15.0, help="Seconds of each stream.")
@click.option("--seed", default=1)
def main(
    phases: Sequence[str],
    member_count: int,
    worker_count: int,
    rates: Sequence[float],
    duration_s: float,
    seed: int,
) -> None:
    """Run `night` and then the other PHASES, by default all."""

    async def run_phases(benchmark: LeaderBenchmark) -> None:
        await benchmark.start_workers(member_count, worker_count, seed)
        for phase in dict.fromkeys(("night", *(phases or PHASES))):
            await benchmark.measure_phase(phase, rates, duration_s)

    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="chanmesh-benchmark-")))
        uvloop.run(
            run_phases(LeaderBenchmark(ControlPlane(directory, REPLICA_COUNT, stack), directory, stack))
        )


if __name__ == "__main__":
    main()
