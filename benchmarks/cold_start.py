"""The cost of a new leader's start with shared records: `python -m benchmarks.cold_start`.

The members form a scale-free graph. Each has a sealed head and pages of random bytes, and reports by a
script, so the figures are those of the registry and the leader alone.
"""

import asyncio
import json
import tempfile
import time
from collections import Counter
from pathlib import Path
from random import Random

import click
import uvloop
from msgspec.msgpack import encode
from msgspec.structs import replace

from benchmarks.registry import acquire_lease
from chanmesh.coordinator.registry.etcd import EtcdRegistry
from chanmesh.coordinator.registry.interface import Registry
from chanmesh.coordinator.registry.sqlite import SqliteRegistry
from chanmesh.core.leader import Leader, StartKind, TermStart
from chanmesh.core.leader.rows import FORMAT_VERSION, HEADER_KEY, MemberRecord, RegistryHeader
from chanmesh.testing.launcher.etcd import LocalEtcdCluster
from chanmesh.wire.control import LinkReport, RecoveryState, Report, ReportKind, Revision, StateSummary, Sync

LINKS_PER_MEMBER = 4
PAGE_PEER_COUNT = 64
STEP_MEMBER_COUNT = 2_000
REVISION = Revision(1, b"revision")
STAMP = bytes(16)
COLD_EPOCH = 1_000


def create_graph(member_count: int, random: Random) -> dict[str, list[str]]:
    graph: dict[str, list[str]] = {}
    ends = ["op0"]
    for name in (f"op{index}" for index in range(member_count)):
        graph[name] = sorted(set(random.choices(ends, k=LINKS_PER_MEMBER)) - {name})
        for peer in graph[name]:
            graph[peer].append(name)
            ends += (name, peer)
    return graph


def create_rows(graph: dict[str, list[str]], random: Random) -> dict[str, bytes]:
    rows: dict[str, object] = {HEADER_KEY: RegistryHeader(FORMAT_VERSION, 1, epoch=1)}
    for name, peers in graph.items():
        starts = range(0, len(peers), PAGE_PEER_COUNT)
        rows[f"member/{name}"] = MemberRecord(1, REVISION, stamp=STAMP, stamp_epoch=1)
        rows[f"neighbours/{name}"], rows[f"head/{name}"] = peers, (random.randbytes(272), len(starts))
        for index, start in enumerate(starts):
            peer_count = len(peers[start : start + PAGE_PEER_COUNT])
            rows[f"page/{name}/{index}"] = random.randbytes(272 + 256 * (peer_count // 6))
    return {key: encode(row) for key, row in rows.items()}


async def measure_read_s(registry: Registry, rows: dict[str, bytes]) -> float:
    """Commit `rows`, and return how long the next leader takes to read them."""
    duration_s = 0.0
    for writes in (rows, {}):
        lease, started_at = await acquire_lease(registry), time.perf_counter()
        renewal = asyncio.create_task(lease.keep_alive())
        await lease.read_rows()
        duration_s = time.perf_counter() - started_at
        await lease.commit(writes)
        renewal.cancel()
        await lease.release()
    await registry.close()
    return round(duration_s, 2)


def measure_cold_start(graph: dict[str, list[str]], rows: dict[str, bytes], online: list[str]) -> object:
    start = TermStart(
        kind=StartKind.COLD,
        minimum_epoch=COLD_EPOCH,
        seen_epoch=1,
        removals={},
        saved_revisions={},
        list_member_names=tuple,
    )
    started_at = time.process_time()
    leader = Leader(rows, 0.0, start)
    load_s, step_times_s, counts = time.process_time() - started_at, [], Counter[str]()
    session_ids, listed = {}, {}

    def run_steps(now: float) -> None:
        wake_at: float | None = now
        while wake_at is not None and wake_at <= now:
            step_started_at = time.process_time()
            output = leader.step(now)
            step_times_s.append(time.process_time() - step_started_at)
            counts["written_bytes"] += sum(len(key) + len(row or b"") for key, row in output.writes.items())
            wake_at = output.wake_at
            for name, update in output.messages:
                session_ids[name] = update.session_id
                for entry in update.entries:
                    if entry.unreported is not None:
                        listed[name] = entry.unreported

    report = Report(b"gap", ReportKind.HELD, 1, StateSummary(REVISION, STAMP, None, None), 1)
    for index, first in enumerate(range(0, len(online), STEP_MEMBER_COUNT)):
        names, now = online[first : first + STEP_MEMBER_COUNT], index * 0.25
        for name in names:
            leader.receive(name, Sync(1, 1, 1, 1, 1, 1, REVISION))
        run_steps(now)
        for name in names:
            links = LinkReport(leader.epoch, dict.fromkeys(graph[name], STAMP))
            sync = Sync(1, 2, 1, leader.epoch, 1, 1, REVISION, session_id=session_ids[name], report=report)
            fields = {"link_report": links, "recovery_state": RecoveryState.UNREPORTED}
            leader.receive(name, replace(sync, **fields))
        run_steps(now)
    for now in (1_000.0, 1_001.0):
        run_steps(now)
    assert len(listed) == len(online) and not leader.counters["differing_link_count"]
    return {
        "load_cpu_s": round(load_s, 2),
        "report_cpu_s": round(sum(step_times_s), 2),
        "max_step_cpu_s": round(max(step_times_s), 2),
        "written_mb": round(counts["written_bytes"] / 1e6, 1),
        "incomplete_percent": round(100 * sum(map(bool, listed.values())) / len(online), 1),
    }


async def measure_registries(rows: dict[str, bytes]) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as name:
        sqlite_s = await measure_read_s(SqliteRegistry(Path(name) / "registry.sqlite"), rows)
        cluster = LocalEtcdCluster(Path(name))
        try:
            cluster.start()
            await cluster.wait_until_ready()
            etcd = EtcdRegistry(cluster.urls, cluster.tls_directory, lease_ttl_s=60)
            return {"sqlite_read_s": sqlite_s, "etcd_read_s": await measure_read_s(etcd, rows)}
        finally:
            cluster.stop()


@click.command()
@click.option("--members", "member_count", default=20_000, show_default=True)
@click.option("--offline-percent", default=1.0, show_default=True)
@click.option("--seed", default=1, show_default=True)
def main(member_count: int, offline_percent: float, seed: int) -> None:
    random = Random(seed)
    graph = create_graph(member_count, random)
    rows = create_rows(graph, random)
    online = random.sample(list(graph), round(member_count * (1 - offline_percent / 100)))
    report = {
        "registry_mb": round(sum(len(key) + len(row) for key, row in rows.items()) / 1e6, 1),
        **uvloop.run(measure_registries(rows)),
        "cold_start": measure_cold_start(graph, rows, online),
    }
    click.echo(json.dumps(report))


if __name__ == "__main__":
    main()
