"""Commit latency and growth of both registries: `python -m benchmarks.registry`.

The state is 20,000 rows of 100 bytes. Each epoch is two commits, of 2 and of 12 rows, as for a small change.
"""

import asyncio
import json
import random
import statistics
import tempfile
import time
from collections.abc import Awaitable, Sequence
from pathlib import Path

import click
import uvloop

from chanmesh.coordinator.registry.etcd import EtcdRegistry
from chanmesh.coordinator.registry.interface import Lease, Registry
from chanmesh.coordinator.registry.sqlite import SqliteRegistry
from chanmesh.testing.launcher.etcd import LocalEtcdCluster

ROW_COUNT = 20_000
SIZE_SAMPLE_COUNT = 5


async def measure_ms(operation: Awaitable[object]) -> float:
    started_at = time.perf_counter()
    await operation
    return round(1000 * (time.perf_counter() - started_at), 2)


async def acquire_lease(registry: Registry) -> Lease:
    lease = await registry.elect_leader("benchmark:1")
    assert not isinstance(lease, str)
    return lease


async def measure_registry(name: str, registry: Registry, paths: Sequence[Path], epoch_count: int) -> None:
    generator = random.Random(1)

    def create_rows(row_count: int) -> dict[str, bytes]:
        indexes = generator.sample(range(ROW_COUNT), row_count)
        return {f"core/member/op{index}": generator.randbytes(100) for index in indexes}

    lease = await acquire_lease(registry)
    renewal = asyncio.create_task(lease.keep_alive())
    await lease.read_rows()
    full_commit_ms = [await measure_ms(lease.commit(create_rows(ROW_COUNT))) for _ in range(3)]
    commit_ms, size_mib = [], []
    for epoch in range(1, epoch_count + 1):
        commit_ms += [await measure_ms(lease.commit(create_rows(row_count))) for row_count in (2, 12)]
        if epoch % max(epoch_count // SIZE_SAMPLE_COUNT, 1) == 0:
            size_mib.append(round(sum(path.stat().st_size for path in paths) / 2**20, 1))
    fence_ms = [await measure_ms(lease.confirm()) for _ in range(200)]
    renewal.cancel()
    await lease.release()
    load_ms = await measure_ms((await acquire_lease(registry)).read_rows())
    await registry.close()
    percentiles = statistics.quantiles(commit_ms, n=100)
    report = {
        "registry": name,
        "full_commit_ms": full_commit_ms,
        "commit_ms": {
            "p50": round(percentiles[49], 2),
            "p99": round(percentiles[98], 2),
            "max": max(commit_ms),
        },
        "fence_p50_ms": round(statistics.median(fence_ms), 2),
        "load_ms": load_ms,
        "size_mib": size_mib,
    }
    print(json.dumps(report), flush=True)


async def measure_registries(directory: Path, epoch_count: int) -> None:
    paths = [directory / "registry.sqlite", directory / "registry.sqlite-wal"]
    await measure_registry("sqlite", SqliteRegistry(paths[0]), paths, epoch_count)
    cluster = LocalEtcdCluster(directory)
    try:
        cluster.start()
        await cluster.wait_until_ready()
        registry = EtcdRegistry(cluster.urls, cluster.tls_directory)
        await measure_registry("etcd", registry, [directory / "etcd0/member/snap/db"], epoch_count)
    finally:
        cluster.stop()


@click.command()
@click.option("--epochs", "epoch_count", type=click.IntRange(1), default=10_000, show_default=True)
def main(epoch_count: int) -> None:
    with tempfile.TemporaryDirectory(prefix="chanmesh-benchmark-") as directory:
        uvloop.run(measure_registries(Path(directory), epoch_count))


if __name__ == "__main__":
    main()
