"""Helpers for tests of the registries."""

import contextlib
import random

from chanmesh.coordinator.registry.etcd import EtcdRegistry


@contextlib.asynccontextmanager
async def open_etcd(cluster, tmp_path, lease_ttl_s=120):
    registry = EtcdRegistry(cluster.urls, cluster.tls_directory, f"{tmp_path}/", lease_ttl_s)
    try:
        yield registry
    finally:
        await registry.close()


async def acquire_lease(registry, address="a:1"):
    """Return the lease and its rows."""
    lease = await registry.elect_leader(address)
    assert not isinstance(lease, str)
    return lease, await lease.read_rows()


def create_rows(seed, row_count=20_000, row_bytes=100):
    generator = random.Random(seed)
    return {f"member/op{index}": generator.randbytes(row_bytes) for index in range(row_count)}
