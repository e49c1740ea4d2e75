"""A hub on one core, with a real TLS connection to each neighbour: `python -m benchmarks.hub`.

The hub is an unmodified `chanmesh agent`. The benchmark solves the network, and then offers the hub value
and nogood messages at each rate in turn. It prints one JSON object. Linux only.
No network delay is injected, so staleness and API latency are the hub's own.
"""

import asyncio
import json
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

import click
import msgspec
import uvloop
from OpenSSL import SSL

from benchmarks.hub_neighbours import CHANNEL_COUNT, HUB, PLAN_FILE, RESULT_FILE, Plan, Stage, StageResult
from chanmesh.checkers.verify import verify_results
from chanmesh.errors import ChanmeshError
from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Separation
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.report import Report, summarize_distribution

HUB_CELL_COUNT = 50
API_PROBE_INTERVAL_S = 0.025
METRICS_INTERVAL_S = 5.0
JOIN_DELAY_S = 6.0
"""Time for every neighbour to join the attempt before the first stage."""


def create_documents(neighbour_count: int) -> list[Document]:
    channels = tuple(range(CHANNEL_COUNT))
    cells = {f"c{index}": Cell(channels) for index in range(HUB_CELL_COUNT)}
    constraints = {
        f"k{index}": Separation(cells=(f"c{index % HUB_CELL_COUNT}", f"n{index}/c"), distance=1)
        for index in range(neighbour_count)
    }
    neighbours = [Document(f"n{index}", {"c": Cell(channels, (HUB,))}) for index in range(neighbour_count)]
    return [Document(HUB, cells, {}, constraints), *neighbours]


class HubCluster(LocalCluster):
    """The hub has the last core to itself, as far as this benchmark's processes are concerned."""

    def __init__(self, documents: list[Document], directory: Path, process_count: int) -> None:
        super().__init__(documents, directory, ClusterOptions(process_count), dedicated_groups=[[HUB]])
        self.documents = documents
        self.hub = self.get_operator_process(HUB)
        self.neighbour_processes = [name for name in self.list_names("agent") if name != self.hub.name]

    def build_command(self, name: str) -> list[str]:
        command = super().build_command(name)
        if name in self.neighbour_processes:
            arguments = [str(self.directory / name), self.processes[name].api_address]
            command = [sys.executable, "-m", "benchmarks.hub_neighbours", *arguments]
        cores = sorted(os.sched_getaffinity(0))
        cores = cores[-1:] if name == self.hub.name else cores[:-1] or cores
        return ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]

    async def read_hub_metrics(self) -> dict[str, float]:
        samples = (await self.driver.read_metrics([self.hub]))[self.hub.name]
        return {name.removeprefix("chanmesh_host_"): value for name, value in samples.items()}

    async def solve_and_verify(self) -> float:
        """Return the time at which the last agent reported the epoch."""
        outcome = await self.driver.solve("cold")
        verification = verify_results(*msgspec.to_builtins((self.documents, outcome.results)))
        if verification.outcome != "accepted":
            raise ChanmeshError(f"the result is {verification.outcome}: {verification.violations[:5]}")
        return outcome.started_at + outcome.duration_s


async def measure_restart(cluster: HubCluster) -> Report:
    """A cold solve is requested as soon as the hub is back, so its vote needs every one of its links."""
    await cluster.kill_process(cluster.hub.name)
    started_at = time.monotonic()
    cluster.start_process(cluster.hub.name)
    await cluster.driver.wait_until_ready([cluster.hub])
    ready_s = time.monotonic() - started_at
    epoch = (await cluster.driver.get_cooperative_client().request_solve("cold")).after_epoch
    while not (metrics := await cluster.read_hub_metrics()).get("vote_total"):
        if (await cluster.driver.get_leader_status()).epoch > epoch:
            break  # The solve has gone on without the hub.
        await asyncio.sleep(0.5)
    vote_s = time.monotonic() - started_at
    await cluster.driver.get_agent_client(HUB).wait_for_assignment(after=epoch)
    return {
        "ready_s": round(ready_s, 2),
        "vote_s": round(vote_s, 2) if metrics.get("vote_total") else None,
        "epoch_s": round(time.monotonic() - started_at, 2),
        "cpu_until_vote_s": metrics["process_cpu_seconds_total"],
        "handshake_count": metrics["peer_handshake_total"],
        "abandoned_handshake_count": metrics["peer_refused_connection_total"],
        "attempt_count": metrics.get("join_total", 0) + metrics.get("resume_total", 0),
        "peer_timeout_count": metrics.get("peer_timeout_total", 0),
    }


async def observe_stage(cluster: HubCluster, stage: Stage) -> Report:
    """Read open loop, in turn the latest epoch, which needs the registry, and an epoch by number."""
    client = cluster.driver.get_agent_client(HUB)
    solved_epoch = (await client.get_status()).epoch

    async def time_read(due_at: float, epoch: int | None) -> float:
        await client.get_assignment(epoch=epoch)
        return time.monotonic() - due_at

    async def sample_metrics() -> list[tuple[float, dict[str, float]]]:
        samples = []
        while not samples or samples[-1][0] < stage.ends_at:
            await asyncio.sleep(min(METRICS_INTERVAL_S, stage.ends_at - samples[-1][0]) if samples else 0)
            metrics = await cluster.read_hub_metrics()
            samples.append((time.monotonic(), metrics))
        return samples

    await asyncio.sleep(max(stage.starts_at - time.monotonic(), 0))
    sampling, reads, due_at = asyncio.create_task(sample_metrics()), [], time.monotonic()
    while (due_at := due_at + API_PROBE_INTERVAL_S) < stage.ends_at:
        await asyncio.sleep(max(due_at - time.monotonic(), 0))
        reads.append(asyncio.create_task(time_read(due_at, solved_epoch if len(reads) % 2 else None)))
    latencies_s, samples = await asyncio.gather(*reads), await sampling
    (first_at, first), (last_at, last) = samples[0], samples[-1]

    def compute_rate(name: str) -> float:
        return (last.get(name, 0) - first.get(name, 0)) / (last_at - first_at)

    return {
        "received_frame_rate": round(compute_rate("received_message_total")),
        "sent_frame_rate": round(compute_rate("message_total")),
        "move_rate": round(compute_rate("move_total"), 1),
        "cpu_fraction": round(compute_rate("process_cpu_seconds_total"), 2),
        "latest_read_latency_s": summarize_distribution(latencies_s[::2]),
        "numbered_read_latency_s": summarize_distribution(latencies_s[1::2]),
        "max_inbox_messages": max(metrics["inbox_messages"] for _, metrics in samples),
        "max_rss_mib": round(max(metrics["process_resident_memory_bytes"] for _, metrics in samples) / 2**20),
        "connection_count": last["peer_connections"],
        "handshake_count": last["peer_handshake_total"] - first["peer_handshake_total"],
        "refused_message_count": sum(
            last.get(f"{name}_message_total", 0) for name in ("inbox_dropped", "malformed", "bad")
        ),
    }


async def measure_flood(
    cluster: HubCluster, loads: list[tuple[int, float]], nogood_fraction: float
) -> list[Report]:
    names = cluster.neighbour_processes
    stages, starts_at = [], time.monotonic() + JOIN_DELAY_S
    for rate, duration_s in loads:
        stages.append(Stage(rate / len(names), starts_at, starts_at + duration_s))
        starts_at += duration_s + 2
    for name in names:
        (cluster.directory / name / PLAN_FILE).write_bytes(msgspec.json.encode(Plan(stages, nogood_fraction)))
        cluster.table.send_signal(name, signal.SIGUSR1)
    await asyncio.sleep(1)
    await cluster.driver.get_cooperative_client().request_solve("cold")
    join_count = (await cluster.read_hub_metrics())["join_total"]
    observations = await asyncio.gather(*(observe_stage(cluster, stage) for stage in stages))
    if (await cluster.read_hub_metrics()).get("join_total", 0) not in (join_count, join_count + 1):
        raise ChanmeshError("the attempt ended during the measurement, so the hub ignored the messages")
    paths = [cluster.directory / name / RESULT_FILE for name in names]
    while not all(path.exists() for path in paths):
        await asyncio.sleep(0.1)
    results = [msgspec.json.decode(path.read_bytes(), type=list[StageResult]) for path in paths]
    return [
        {
            "target_rate": rate,
            "duration_s": duration_s,
            "offered_rate": round(sum(part.offered_count for part in parts) / duration_s),
            "staleness_s": summarize_distribution(value for part in parts for value in part.staleness_s),
            **observation,
        }
        for (rate, duration_s), observation, *parts in zip(loads, observations, *results, strict=True)
    ]


async def run_benchmark(
    neighbour_count: int,
    process_count: int,
    loads: list[tuple[int, float]],
    nogood_fraction: float,
    has_restart: bool,
) -> Report:
    with tempfile.TemporaryDirectory(prefix="chanmesh-hub-") as directory:
        async with HubCluster(create_documents(neighbour_count), Path(directory), process_count) as cluster:
            await cluster.supervise(cluster.solve_and_verify())
            if restart := await cluster.supervise(measure_restart(cluster)) if has_restart else None:
                await cluster.supervise(cluster.solve_and_verify())
            stages = await cluster.supervise(measure_flood(cluster, loads, nogood_fraction))
    return {
        "neighbour_count": neighbour_count,
        "nogood_fraction": nogood_fraction,
        "openssl": SSL.OpenSSL_version(SSL.OPENSSL_VERSION).decode(),
        "load_average": round(os.getloadavg()[0], 1),
        "restart": restart,
        "stages": stages,
    }


@click.command(help=__doc__)
@click.option("--neighbours", default=3000, show_default=True)
@click.option("--processes", default=6, show_default=True, help="Processes that run the neighbours.")
@click.option(
    "--load",
    "loads",
    type=(int, float),
    multiple=True,
    default=[(5000, 8), (10_000, 8), (20_000, 8), (50_000, 60), (100_000, 8)],
    show_default=True,
    metavar="RATE SECONDS",
    help="A stage of RATE offered messages per second.",
)
@click.option("--nogood-fraction", default=0.1, show_default=True, help="The rest are values.")
@click.option("--restart", is_flag=True, help="Also time the hub's restart during a cold solve.")
def main(
    neighbours: int,
    processes: int,
    loads: tuple[tuple[int, float], ...],
    nogood_fraction: float,
    restart: bool,
) -> None:
    report = uvloop.run(run_benchmark(neighbours, processes, list(loads), nogood_fraction, restart))
    click.echo(json.dumps(report))


if __name__ == "__main__":
    main()
