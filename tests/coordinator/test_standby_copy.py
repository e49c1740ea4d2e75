"""A standby completes its copy of the registry while the leader commits and compacts."""

import random

import pytest

from chanmesh.coordinator.registry import etcd as etcd_module
from chanmesh.coordinator.registry import etcd_log
from chanmesh.coordinator.registry.etcd_log import LogCopy
from chanmesh.coordinator.registry.interface import RegistryError
from tests.support.registry import acquire_lease, create_rows, open_etcd
from tests.support.transport import run_async


def intercept_pages(monkeypatch, gateway, intercept):
    """Await `intercept(index)` before each request for a page of the log. Return the list of requests."""
    call, requests = gateway.call_until, []

    async def call_intercepted(deadline, method, request, *arguments):
        if "revision" in request:
            requests.append(request)
            await intercept(len(requests) - 1)
        return await call(deadline, method, request, *arguments)

    monkeypatch.setattr(gateway, "call_until", call_intercepted)
    return requests


async def compact_history(gateway):
    reply = await gateway.call("kv/put", {"key": b"unrelated", "value": b""}, 30)
    await gateway.call("kv/compaction", {"revision": reply["header"]["revision"]}, 30)


@pytest.mark.parametrize("has_copy", [False, True])
@pytest.mark.parametrize("commit_count", [1, 6])
@run_async
async def test_read_continues_after_each_compaction(etcd, tmp_path, monkeypatch, has_copy, commit_count):
    """Entries span pages. With 6 commits for each compaction, the leader deletes entries that were read."""
    monkeypatch.setattr(etcd_module, "_CHUNK_BYTES", 400)
    monkeypatch.setattr(etcd_module, "_MAX_LOG_ENTRY_COUNT", 10**6)
    monkeypatch.setattr(etcd_log, "_PAGE_KEY_COUNT", 7)
    async with open_etcd(etcd, tmp_path) as registry, open_etcd(etcd, tmp_path) as standby:
        (lease, _), generator = await acquire_lease(registry), random.Random(1)
        copy = LogCopy(standby.gateway, f"{tmp_path}/".encode())
        for index in range(12):
            await lease.commit({f"{index}/{key}": row for key, row in create_rows(index, 10).items()})
            if has_copy and index == 1:
                await copy.apply_changes(await copy.fetch_changes(30))

        async def commit_and_compact(page_index):
            if page_index % 3 == 2 and page_index < 18:
                for _ in range(commit_count):
                    await lease.commit({f"0/member/op{generator.randrange(10)}": generator.randbytes(300)})
                await compact_history(registry.gateway)

        requests = intercept_pages(monkeypatch, standby.gateway, commit_and_compact)
        await copy.apply_changes(await copy.fetch_changes(30))
        assert copy.rows == await lease.read_rows()
        assert len({request["revision"] for request in requests}) > 2
        assert (keys := [request["key"] for request in requests]) == sorted(keys)


@run_async
async def test_read_does_not_mix_two_histories(etcd, tmp_path, monkeypatch):
    monkeypatch.setattr(etcd_log, "_PAGE_KEY_COUNT", 7)
    async with open_etcd(etcd, tmp_path) as registry, open_etcd(etcd, tmp_path) as standby:

        async def write_history(name, entry_count):
            lease, _ = await acquire_lease(registry)
            await lease.commit(dict.fromkeys([name], b""))
            for index in range(entry_count):
                await lease.commit({f"{name}{index}": b""})

        async def replace_history(page_index):
            if page_index == 1:
                everything = {"key": f"{tmp_path}/".encode(), "range_end": f"{tmp_path}0".encode()}
                await registry.gateway.call("kv/deleterange", everything, 30)
                await write_history("new", 22)
                await compact_history(registry.gateway)

        monkeypatch.setattr(etcd_module, "_MAX_QUOTA_ROW_COUNT", 0)
        await write_history("lost", 20)
        intercept_pages(monkeypatch, standby.gateway, replace_history)
        with pytest.raises(RegistryError, match="history was replaced"):
            await standby.preload_rows()
