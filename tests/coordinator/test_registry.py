"""The registries, against a real SQLite file and a real three-member etcd."""

import asyncio
import contextlib
import random
import signal
import sqlite3
import ssl

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from chanmesh.coordinator.registry import etcd as etcd_module
from chanmesh.coordinator.registry import etcd_gateway, etcd_log
from chanmesh.coordinator.registry.etcd import EtcdRegistry
from chanmesh.coordinator.registry.etcd_certificates import CLIENT_FILE
from chanmesh.coordinator.registry.etcd_gateway import EtcdGateway, EtcdRefusalError
from chanmesh.coordinator.registry.interface import RegistryError
from chanmesh.coordinator.registry.sqlite import SqliteRegistry
from chanmesh.errors import ChanmeshError, InputError
from chanmesh.net import pki
from tests.support.control_plane import wait_until
from tests.support.registry import acquire_lease, create_rows, open_etcd
from tests.support.transport import run_async


def intercept_transactions(registry, monkeypatch, intercept):
    """Pass each transaction through `intercept(index, send)`, where `send()` makes the real call."""
    call, indexes = registry.gateway.call, iter(range(10**6))

    async def call_intercepted(method, request, timeout_s):
        if method != "kv/txn":
            return await call(method, request, timeout_s)
        return await intercept(next(indexes), lambda: call(method, request, 30))

    monkeypatch.setattr(registry.gateway, "call", call_intercepted)
    monkeypatch.setattr(etcd_gateway, "MIN_HEDGE_DELAY_S", 60)  # A hedge would shift the indexes.


@pytest.mark.parametrize("kind", ["sqlite", "etcd"])
@run_async
async def test_each_leader_reads_what_earlier_ones_committed(kind, etcd, tmp_path, monkeypatch):
    monkeypatch.setattr(etcd_module, "_MAX_LOG_ENTRY_COUNT", 13)
    monkeypatch.setattr(etcd_log, "_PAGE_KEY_COUNT", 5)
    generator, expected = random.Random(1), {}
    for term in range(6):
        registry = (
            SqliteRegistry(tmp_path / "registry")
            if kind == "sqlite"
            else EtcdRegistry(etcd.urls, etcd.tls_directory, f"{tmp_path}/", 120)
        )
        lease, rows = await acquire_lease(registry)
        assert rows == expected
        commits = [
            {f"k{generator.randrange(20)}": generator.choice([None, b"", generator.randbytes(9)])}
            for _ in range(10)
        ]
        if term in (1, 3):
            commits.insert(3, create_rows(1, row_bytes=250) if term == 1 else dict.fromkeys(create_rows(1)))
        for writes in commits:
            await lease.commit(writes)
            expected = {key: value for key, value in (expected | writes).items() if value is not None}
        await lease.confirm()
        assert await lease.read_rows() == expected
        await lease.release()
        await registry.close()


@run_async
async def test_sqlite_admits_one_coordinator_and_one_format(tmp_path):
    path = tmp_path / "registry"
    for _ in range(2):
        registry = SqliteRegistry(path)
        with pytest.raises(ChanmeshError, match="a running coordinator holds it"):
            SqliteRegistry(path)
        assert {child.stat().st_mode & 0o777 for child in tmp_path.iterdir()} == {0o600}
        await registry.close()
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA user_version = 2")
    with pytest.raises(ChanmeshError, match="format version is 2"):
        SqliteRegistry(path)


@run_async
async def test_one_of_many_candidates_is_elected(etcd, tmp_path):
    async with open_etcd(etcd, tmp_path) as registry:
        await registry.gateway.call_until(asyncio.get_running_loop().time() + 30, "kv/range", {"key": b"a"})
        outcomes = await asyncio.gather(*(registry.elect_leader(f"host{index}:1") for index in range(6)))
        (winner,) = [index for index, outcome in enumerate(outcomes) if not isinstance(outcome, str)]
        assert {outcome for outcome in outcomes if isinstance(outcome, str)} == {f"host{winner}:1"}


@run_async
async def test_expired_leader_can_neither_commit_nor_confirm(etcd, tmp_path):
    async with open_etcd(etcd, tmp_path, lease_ttl_s=2) as expiring, open_etcd(etcd, tmp_path) as registry:
        deposed, _ = await acquire_lease(expiring)
        await deposed.commit({"epoch": b"1"})

        async def try_election():
            outcome = await registry.elect_leader("b:1")
            return None if isinstance(outcome, str) else outcome

        successor = await wait_until(try_election)
        for call in (deposed.confirm, deposed.keep_alive, lambda: deposed.commit({"epoch": b"2"})):
            with pytest.raises(RegistryError, match="lease"):
                await call()
        await deposed.release()
        await successor.confirm()
        assert await successor.read_rows() == {"epoch": b"1"}


@run_async
async def test_interrupted_chunked_commit_has_no_effect(etcd, tmp_path, monkeypatch):
    async with open_etcd(etcd, tmp_path) as failing, open_etcd(etcd, tmp_path) as registry:
        lease, _ = await acquire_lease(failing)
        await lease.commit({"epoch": b"1"})

        async def depose_after_three_chunks(index, send):
            if index == 3:
                await lease.release()
            return await send()

        intercept_transactions(failing, monkeypatch, depose_after_three_chunks)
        with pytest.raises(RegistryError):
            await lease.commit(create_rows(2))
        successor, rows = await acquire_lease(registry)
        assert rows == {"epoch": b"1"}
        # This commit reuses the sequence number, with fewer chunks than were left behind.
        await successor.commit({"epoch": b"2"})
        await successor.release()
        assert (await acquire_lease(registry))[1] == {"epoch": b"2"}


@run_async
async def test_lost_replies_and_late_duplicates_are_harmless(etcd, tmp_path, monkeypatch):
    async with open_etcd(etcd, tmp_path) as registry:
        lease, _ = await acquire_lease(registry)
        duplicates = []

        async def lose_every_first_reply(index, send):
            reply = await send()
            if index % 2 == 0:
                duplicates.append(send)
                raise RegistryError("no reply")
            return reply

        intercept_transactions(registry, monkeypatch, lose_every_first_reply)
        rows = create_rows(3, 8_000)
        await lease.commit(rows | {"epoch": b"1"})
        await lease.commit({"epoch": b"2"})
        assert [(await send()).get("succeeded") for send in duplicates] == [None] * 3
        monkeypatch.undo()
        await lease.release()
        assert (await acquire_lease(registry))[1] == rows | {"epoch": b"2"}


@run_async
async def test_unknown_outcome_is_an_error(etcd, tmp_path, monkeypatch):
    async with open_etcd(etcd, tmp_path) as registry:
        lease, _ = await acquire_lease(registry)

        async def lose_every_reply(index, send):
            await send()
            raise RegistryError("no reply")

        intercept_transactions(registry, monkeypatch, lose_every_reply)
        monkeypatch.setattr(etcd_module, "_REQUEST_DEADLINE_S", 0.2)
        with pytest.raises(RegistryError, match="no reply"):
            await lease.commit({"epoch": b"1"})
        monkeypatch.undo()
        await lease.release()
        assert (await acquire_lease(registry))[1] == {"epoch": b"1"}


@run_async
async def test_log_and_history_stay_bounded_while_members_die(private_etcd, tmp_path, monkeypatch):
    monkeypatch.setattr(etcd_module, "_MAX_LOG_ENTRY_COUNT", 20)
    async with open_etcd(private_etcd, tmp_path) as registry:
        lease, _ = await acquire_lease(registry)
        for epoch in range(150):
            if epoch == 30:
                # The member that this client uses.
                private_etcd.kill_member(registry.gateway._index)
            await lease.commit({"epoch": b"%d" % epoch})
        await lease.confirm()
        everything = {"key": b"\0", "range_end": b"\0", "count_only": True}
        assert int((await registry.gateway.call("kv/range", everything, 30))["count"]) <= 22
        with pytest.raises(EtcdRefusalError, match="compacted"):
            await registry.gateway.call("kv/range", everything | {"revision": 100}, 30)
        private_etcd.kill_member(next(iter(private_etcd.processes)))
        monkeypatch.setattr(etcd_module, "_REQUEST_DEADLINE_S", 0.5)
        with pytest.raises(RegistryError):
            await lease.confirm()


@run_async
async def test_etcd_refuses_the_cooperatives_certificates(etcd, tmp_path):
    (tmp_path / "ca.pem").write_bytes((etcd.tls_directory / "ca.pem").read_bytes())
    pki.Authority.create().issue_identity_file(tmp_path / "client.pem", pki.Role.OPERATOR, "alder")
    gateway = EtcdGateway(etcd.urls, tmp_path)
    with pytest.raises(RegistryError):
        await gateway.call("kv/range", {"key": b"a"}, 30)
    await gateway.close()
    with pytest.raises(InputError, match="https"):
        EtcdGateway(["http://127.0.0.1:1"], etcd.tls_directory)


@run_async
async def test_late_duplicate_of_the_cleanup_deletes_no_chunk(etcd, tmp_path, monkeypatch):
    async with open_etcd(etcd, tmp_path) as registry:
        transactions = []

        async def repeat_cleanup_after_each_transaction(index, send):
            transactions.append(send)
            reply = await send()
            if index > 0:
                await transactions[0]()
            return reply

        lease = await registry.elect_leader("a:1")
        intercept_transactions(registry, monkeypatch, repeat_cleanup_after_each_transaction)
        await lease.read_rows()
        rows = create_rows(4, 8_000)
        await lease.commit(rows)
        monkeypatch.undo()
        await lease.release()
        assert (await acquire_lease(registry))[1] == rows


@run_async
async def test_equal_fence_under_another_lease_is_not_confirmed(etcd, tmp_path):
    """A rebuilt etcd cluster repeats revision numbers, and therefore fences."""
    async with open_etcd(etcd, tmp_path) as registry:
        lease, _ = await acquire_lease(registry)
        grant = await registry.gateway.call("lease/grant", {"TTL": 120}, 30)
        request = {"key": f"{tmp_path}/leader".encode(), "value": b"b:1", "lease": grant["ID"]}
        await registry.gateway.call("kv/put", request, 30)
        with pytest.raises(RegistryError, match="lease was lost"):
            await lease.confirm()


@run_async
async def test_missing_gateway_route_names_the_etcd_option(etcd, tmp_path):
    async with open_etcd(etcd, tmp_path) as registry:
        with pytest.raises(RegistryError, match=r"HTTP 404.*enable-grpc-gateway"):
            await registry.gateway.call("kv/missing", {}, 30)


@run_async
async def test_overloaded_member_is_retried_and_a_full_quota_is_not(tmp_path):
    """etcd gives both errors gRPC code 8."""
    errors = ["etcdserver: too many requests"] * 2 + [None, "etcdserver: mvcc: database space exceeded"]

    async def send_next_reply(request):
        if not errors:
            return web.Response(text="CommonName of client sending a request will be ignored", status=400)
        if error := errors.pop(0):
            return web.json_response({"error": error, "message": error, "code": 8}, status=429)
        return web.json_response({"succeeded": True})

    authority = pki.Authority.create()
    authority.save(tmp_path)
    authority.issue_identity_file(tmp_path / CLIENT_FILE, pki.Role.ETCD, "member", ["127.0.0.1"])
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cadata=authority.certificate_pem.decode())
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_cert_chain(tmp_path / CLIENT_FILE)
    server = RawTestServer(send_next_reply)
    await server.start_server(ssl=context)
    gateway = EtcdGateway([str(server.make_url(""))], tmp_path)
    try:
        deadline = asyncio.get_running_loop().time() + 30
        assert await gateway.call_until(deadline, "kv/txn", {}, 30) == {"succeeded": True}
        with pytest.raises(EtcdRefusalError, match="space exceeded"):
            await gateway.call_until(deadline, "kv/txn", {}, 30)
        with pytest.raises(RegistryError, match="HTTP 400: CommonName of client"):
            await gateway.call("kv/txn", {}, 30)
    finally:
        await gateway.close()
        await server.close()


@run_async
async def test_stale_reads_do_not_confirm_a_lost_lease(etcd, tmp_path, monkeypatch):
    """After a pause, etcd before 3.4.42, 3.5.28 and 3.6.9 can answer a read from an earlier revision."""
    async with open_etcd(etcd, tmp_path) as stale, open_etcd(etcd, tmp_path) as registry:
        deposed, _ = await acquire_lease(stale)
        call, cached_replies = stale.gateway.call, {}

        async def call_with_stale_reads(method, request, timeout_s):
            reply = await call(method, request, timeout_s)
            operations = [*request.get("success", ()), *request.get("failure", ())]
            is_read = all("request_range" in operation for operation in operations)
            return cached_replies.setdefault(repr(request), reply) if is_read else reply

        monkeypatch.setattr(stale.gateway, "call", call_with_stale_reads)
        await deposed.confirm()
        await deposed.release()
        await acquire_lease(registry, "b:1")
        with pytest.raises(RegistryError, match="lease was lost"):
            await deposed.confirm()


@run_async
async def test_only_the_named_leader_is_deposed(etcd, tmp_path):
    async with open_etcd(etcd, tmp_path) as registry:
        lease, _ = await acquire_lease(registry, "a:1")
        await registry.depose_leader("b:1")
        await lease.confirm()
        await asyncio.gather(registry.depose_leader("a:1"), registry.depose_leader("a:1"))
        with pytest.raises(RegistryError, match="lease was lost"):
            await lease.commit({"epoch": b"1"})
        assert (await acquire_lease(registry, "b:1"))[1] == {}


@pytest.mark.parametrize("written_count", [1, 500])
@run_async
async def test_log_is_cleaned_without_a_large_commit(etcd, tmp_path, monkeypatch, written_count):
    monkeypatch.setattr(etcd_module, "_MAX_LOG_ENTRY_COUNT", 20)
    monkeypatch.setattr(etcd_module, "_MAX_QUOTA_ROW_COUNT", 2_000)
    log_range = {"key": f"{tmp_path}/log/".encode(), "range_end": f"{tmp_path}/log0".encode()}
    async with open_etcd(etcd, tmp_path) as registry:

        async def read_entry_sizes():
            reply = await registry.gateway.call("kv/range", log_range, 30)
            return [len(pair["value"]) for pair in reply["kvs"]]

        lease, _ = await acquire_lease(registry)
        await lease.commit(create_rows(0, 2_000))
        (state_bytes,) = await read_entry_sizes()
        for seed in range(1, 31):
            await lease.commit(create_rows(seed, written_count))
        sizes = await read_entry_sizes()
        assert len(sizes) <= 21 and sum(sizes) < 3 * state_bytes and max(sizes) < state_bytes / 2
        await lease.release()
        assert (await acquire_lease(registry))[1] == create_rows(0, 2_000) | create_rows(30, written_count)


@run_async
async def test_small_commit_does_not_grow_with_the_state(etcd, tmp_path):
    async with open_etcd(etcd, tmp_path) as registry:
        lease, _ = await acquire_lease(registry)
        renewal = asyncio.create_task(lease.keep_alive())
        await lease.commit(create_rows(0, 100_000, row_bytes=1))
        await lease.commit({"epoch": b"1"})
        last_entry = {"key": f"{tmp_path}/log/{2:020}/000000".encode()}
        (pair,) = (await registry.gateway.call("kv/range", last_entry, 30))["kvs"]
        renewal.cancel()
        assert len(pair["value"]) < 1_000


@run_async
async def test_log_loads_through_a_gateway_that_relays_at_most_4_mib(etcd, tmp_path, monkeypatch):
    """etcd 3.4.16 has that limit."""
    async with open_etcd(etcd, tmp_path) as registry:
        lease, _ = await acquire_lease(registry)
        rows = create_rows(5, row_bytes=500)
        await lease.commit(rows)
        await lease.release()
        call = registry.gateway.call

        async def call_with_size_limit(method, request, timeout_s):
            reply = await call(method, request, 30)
            if sum(len(pair["value"]) * 3 // 4 + 100 for pair in reply.get("kvs", ())) > 4 * 2**20:
                raise EtcdRefusalError("grpc: received message larger than max")
            return reply

        monkeypatch.setattr(registry.gateway, "call", call_with_size_limit)
        assert (await acquire_lease(registry))[1] == rows


@pytest.mark.parametrize("is_etcd_leader", [False, True])
@run_async
async def test_commit_does_not_wait_for_the_timeout_at_a_hung_member(
    private_etcd, tmp_path, monkeypatch, is_etcd_leader
):
    async with open_etcd(private_etcd, tmp_path) as registry:
        gateway = registry.gateway
        lease, _ = await acquire_lease(registry)
        for index in range(3):
            gateway._index = index
            status = await gateway.call("maintenance/status", {}, 30)
            if (status["leader"] == status["header"]["member_id"]) == is_etcd_leader:
                break
        call_until = gateway.call_until
        monkeypatch.setattr(gateway, "call_until", lambda *arguments: call_until(*arguments[:3], 3600))
        private_etcd.processes[index].send_signal(signal.SIGSTOP)
        async with asyncio.timeout(60):
            await lease.commit({"epoch": b"1"})
            await lease.commit({"epoch": b"2"})
        private_etcd.processes[index].send_signal(signal.SIGCONT)
        await lease.release()
        assert (await acquire_lease(registry))[1] == {"epoch": b"2"}


@run_async
async def test_candidate_recognizes_its_lease_in_the_reply_to_a_duplicate(etcd, tmp_path, monkeypatch):
    async with open_etcd(etcd, tmp_path) as registry:

        async def send_twice(index, send):
            await send()
            return await send()

        intercept_transactions(registry, monkeypatch, send_twice)
        lease, _ = await acquire_lease(registry)
        await lease.confirm()


@run_async
async def test_standby_reads_only_the_entries_that_its_copy_lacks(etcd, tmp_path, monkeypatch):
    monkeypatch.setattr(etcd_module, "_MAX_LOG_ENTRY_COUNT", 10)
    async with open_etcd(etcd, tmp_path) as registry, open_etcd(etcd, tmp_path) as standby:
        lease, _ = await acquire_lease(registry)
        generator = random.Random(1)
        await lease.commit(create_rows(0, 500))
        for commit_count in (0, 1, 3, 40, 2):  # After 40 commits, the log has none of the copy's entries.
            for _ in range(commit_count):
                await lease.commit({f"member/op{generator.randrange(500)}": generator.choice([None, b"x"])})
            await standby.preload_rows()
        await lease.commit({"epoch": b"1"})
        expected, read_counts, read_changes = await lease.read_rows(), [], etcd_log.LogCopy._read_changes
        await lease.release()

        async def count_entries(*arguments):
            changes = await read_changes(*arguments)
            read_counts.append(len(changes.entries))
            return changes

        monkeypatch.setattr(etcd_log.LogCopy, "_read_changes", count_entries)
        successor, rows = await acquire_lease(standby)
        assert (rows, read_counts) == (expected, [1])
        for _ in range(20):
            await successor.commit({"epoch": b"1"})
        await successor.release()
        assert (await acquire_lease(registry))[1] == expected


@pytest.mark.parametrize("commit_count", [0, 1, 2, 3])
@run_async
async def test_standby_discards_its_copy_of_a_lost_history(etcd, tmp_path, commit_count):
    async with open_etcd(etcd, tmp_path) as registry, open_etcd(etcd, tmp_path) as standby:
        lease, _ = await acquire_lease(registry)
        for name in ("lost", "also-lost"):
            await lease.commit(create_rows(0, 100) | {name: b""})
        await standby.preload_rows()
        everything = {"key": f"{tmp_path}/".encode(), "range_end": f"{tmp_path}0".encode()}
        await registry.gateway.call("kv/deleterange", everything, 30)
        lease, _ = await acquire_lease(registry)
        for index in range(commit_count):
            await lease.commit({f"k{index}": b"new" * 100 if index == 0 else b""})
        expected = await lease.read_rows()
        await lease.release()
        assert (await acquire_lease(standby))[1] == expected
