"""The replicated registry: a log of commits in etcd, under a leader lease.

Keys, below the prefix:

    leader                  the leader's address, attached to its lease
    leaderless/ADDRESS      the operator count of a replica that reaches no leader, under a lease of its own
    head                    the range of log entries that make up the state
    log/SEQUENCE/CHUNK      one commit, as a msgpack map split into chunks

etcd limits a transaction to 128 operations and a request to 1.5 MiB, so a commit is one value instead of
one key per row. All its chunks but the last are written first. They take effect only when one transaction
writes the last chunk and moves `head`. Every write compares the creation revision of `leader` (the fence)
and the value of `head`, so it is idempotent: a late duplicate fails, and a retry can tell that the
original succeeded.

Each commit also rewrites the rows that were written longest ago, and deletes the entries that then hold no
current row. The log therefore stays within a multiple of the state, and no commit waits for a snapshot.

A follower keeps a copy of the log (`etcd_log`), so that it reads only the last entries when it takes over.

Safety depends on no read: before 3.4.42, 3.5.28 and 3.6.9, etcd's reads can be stale after a pause.
"""

import asyncio
import contextlib
import logging
import math
from base64 import b64decode
from collections.abc import Callable, Mapping, Sequence, Set
from pathlib import Path
from typing import Any

import msgspec

from chanmesh.coordinator.registry.etcd_gateway import EtcdGateway, EtcdRefusalError
from chanmesh.coordinator.registry.etcd_log import Head, LogCopy, extend_digest
from chanmesh.coordinator.registry.interface import FORMAT_VERSION, WATCH_INTERVAL_S, Lease, RegistryError

logger = logging.getLogger(__name__)

DEFAULT_LEASE_TTL_S = 3

_CHUNK_BYTES = 512 * 2**10
_CONCURRENT_CHUNK_COUNT = 4
_MAX_LOG_ENTRY_COUNT = 1_000
_MAX_QUOTA_ROW_COUNT = 20
"""A larger state has more entries instead, so that a small commit stays small."""
_REWRITE_RATIO = 0.5
"""Old bytes rewritten for each outdated one. The log then holds at most about three times the state."""
_COMPACTION_INTERVAL_BYTES = 16 * 2**20
_RENEWAL_INTERVAL_S = 0.2
_MAX_HEDGED_BYTES = 256 * 2**10
"""A larger write is not hedged, because its duplicates would slow down the upload."""
_WATCH_RETRY_INTERVAL_S = 0.1
_REQUEST_DEADLINE_S = 6.0
"""Outlasts an election in etcd, and ends the term of a leader that is cut off from it."""
_MIN_UPLOAD_BYTES_PER_S = 8 * 2**10
"""A write's deadline grows with its size. The renewal of the lease still detects a partition."""


class EtcdRegistry:
    def __init__(
        self,
        urls: Sequence[str],
        tls_directory: Path,
        prefix: str = "/chanmesh/",
        lease_ttl_s: int = DEFAULT_LEASE_TTL_S,
    ) -> None:
        self.gateway = EtcdGateway(urls, tls_directory)
        self._prefix = prefix.encode()
        self._leaderless_key = self._prefix + b"leaderless/"
        self._lease_ttl_s = lease_ttl_s
        self._log = LogCopy(self.gateway, self._prefix)
        """The next lease takes it over."""

    async def elect_leader(self, address: str) -> Lease | str:
        if (pair := await self._read_leader()) is None:
            # A lease that is granted but not used, or whose outcome is unknown, expires by itself.
            lease_id = (await self._call("lease/grant", {"TTL": self._lease_ttl_s}, 2.0))["ID"]
            key = self._prefix + b"leader"
            read = {"request_range": {"key": key}}
            transaction = {
                "compare": [{"key": key, "target": "CREATE", "create_revision": 0}],
                "success": [
                    {"request_put": {"key": key, "value": address.encode(), "lease": lease_id}},
                    read,
                ],
                "failure": [read],
            }
            reply = await self._call("kv/txn", transaction, 2.0)
            pair = reply["responses"][-1]["response_range"]["kvs"][0]
            if pair.get("lease") == lease_id:  # The reply may be that of a duplicate.
                log, self._log = self._log, LogCopy(self.gateway, self._prefix)
                return EtcdLease(self.gateway, self._prefix, lease_id, int(pair["create_revision"]), log)
        return b64decode(pair.get("value", "")).decode()

    async def find_leader(self) -> str | None:
        pair = await self._read_leader()
        return None if pair is None else b64decode(pair.get("value", "")).decode()

    async def preload_rows(self) -> None:
        log = self._log
        changes = await log.fetch_changes(_REQUEST_DEADLINE_S)
        async with log.lock:
            if log is self._log:
                await log.apply_changes(changes)

    async def is_lease_stale(self, address: str) -> bool:
        if (lease_id := await self._find_lease(address)) is None:
            return False
        # etcd truncates the remaining time to whole seconds, and extends every lease after its own elections.
        reply = await self._call("lease/timetolive", {"ID": lease_id})
        return int(reply.get("TTL", 0)) < int(reply.get("grantedTTL", 0)) - 1

    async def depose_leader(self, address: str) -> None:
        if (lease_id := await self._find_lease(address)) is not None:
            # etcd refuses the request if another replica has revoked the lease meanwhile.
            with contextlib.suppress(EtcdRefusalError):
                await self._call("lease/revoke", {"ID": lease_id})

    async def _find_lease(self, address: str) -> str | None:
        pair = await self._read_leader() or {}
        return pair.get("lease") if b64decode(pair.get("value", "")) == address.encode() else None

    async def _read_leader(self) -> dict[str, Any] | None:
        reply = await self._call("kv/range", {"key": self._prefix + b"leader"})
        return next(iter(reply.get("kvs", ())), None)

    async def _call(self, method: str, request: dict[str, Any], timeout_s: float = 1.0) -> dict[str, Any]:
        """The callers poll, so the request fails after one timeout or error at the first member."""
        return await self.gateway.call_hedged(-math.inf, method, request, timeout_s)

    async def watch_reachability(self, on_reached: Callable[[], None]) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.gateway.connections.keep_open())
            tasks.create_task(self._poll_leader(on_reached))

    async def _poll_leader(self, on_reached: Callable[[], None]) -> None:
        while True:
            with contextlib.suppress(RegistryError):
                await self._read_leader()
                on_reached()
                await asyncio.sleep(WATCH_INTERVAL_S - _WATCH_RETRY_INTERVAL_S)
            await asyncio.sleep(_WATCH_RETRY_INTERVAL_S)

    def list_connections(self) -> frozenset[int]:
        return self.gateway.connections.list_open()

    def is_sufficient(self, connections: Set[int]) -> bool:
        return self.gateway.connections.is_sufficient(connections)

    async def probe_connections(self, connections: Set[int] | None) -> bool:
        return await self.gateway.connections.probe_members(connections)

    async def report_leaderless(self, address: str, operator_count: int) -> None:
        grant = await self.gateway.call("lease/grant", {"TTL": DEFAULT_LEASE_TTL_S}, 1.0)
        pair = {"key": self._leaderless_key + address.encode(), "value": b"%d" % operator_count}
        await self.gateway.call("kv/put", {**pair, "lease": grant["ID"]}, 1.0)

    async def list_leaderless(self) -> dict[str, int]:
        key = self._leaderless_key
        reply = await self.gateway.call("kv/range", {"key": key, "range_end": key + b"\xff"}, 1.0)
        return {
            b64decode(pair["key"]).removeprefix(key).decode(): int(b64decode(pair["value"]))
            for pair in reply.get("kvs", ())
        }

    async def close(self) -> None:
        await self.gateway.close()


class EtcdLease:
    def __init__(self, gateway: EtcdGateway, prefix: bytes, lease_id: str, fence: int, log: LogCopy) -> None:
        self._gateway = gateway
        self._lease_id = lease_id
        self._fence = fence
        self._leader_key = prefix + b"leader"
        self._log = log
        self._is_loaded = False
        self._uncompacted_bytes = 0
        self._committed_revision = 0
        # A rebuilt cluster repeats revision numbers, so the lease id must match too.
        self._fence_comparisons: list[dict[str, Any]] = [
            {"key": self._leader_key, "target": "CREATE", "create_revision": fence},
            {"key": self._leader_key, "target": "LEASE", "lease": lease_id},
        ]
        self._compaction: asyncio.Task[None] | None = None

    async def read_rows(self) -> dict[str, bytes]:
        if not self._is_loaded:
            await self._load_log()
            self._is_loaded = True
        return dict(self._log.rows)

    async def commit(self, writes: Mapping[str, bytes | None]) -> None:
        assert self._is_loaded
        log = self._log
        sequence = log.head.last_sequence + 1
        replaced_bytes = await log.apply_writes(writes, sequence)
        deleted_bytes = sum(len(key) for key, value in writes.items() if value is None)
        rewrites = self._select_oldest_rows(_REWRITE_RATIO * (replaced_bytes + deleted_bytes), sequence)
        await log.apply_writes(rewrites, sequence)
        entry = msgspec.msgpack.encode({**writes, **rewrites})
        first_sequence = next(iter(log.sequences.values()), sequence)
        entry_key = log.get_entry_key(sequence)
        puts = [
            {
                "request_put": {
                    "key": b"%s%06d" % (entry_key, index),
                    "value": entry[start : start + _CHUNK_BYTES],
                }
            }
            for index, start in enumerate(range(0, len(entry), _CHUNK_BYTES))
        ]
        last_put = puts.pop()
        for start in range(0, len(puts), _CONCURRENT_CHUNK_COUNT):
            await asyncio.gather(
                *(self._write([put]) for put in puts[start : start + _CONCURRENT_CHUNK_COUNT])
            )
        operations: list[Mapping[str, Any]] = [last_put]
        if first_sequence > log.head.first_sequence:
            start_key, end_key = map(log.get_entry_key, (log.head.first_sequence, first_sequence))
            operations.append({"request_delete_range": {"key": start_key, "range_end": end_key}})
        head = Head(
            FORMAT_VERSION, first_sequence, sequence, self._fence, extend_digest(log.head.digest, entry)
        )
        self._committed_revision = revision = await self._write_head(head, operations)
        self._uncompacted_bytes += len(entry)
        if self._uncompacted_bytes > _COMPACTION_INTERVAL_BYTES or sequence % _MAX_LOG_ENTRY_COUNT == 0:
            self._uncompacted_bytes = 0
            self._compaction = asyncio.create_task(self._compact_history(revision))

    async def confirm(self) -> None:
        # etcd serves a read-only transaction as a read. Deleting a missing key puts it in the Raft log.
        deletion = {"request_delete_range": {"key": self._log.log_key}}
        comparisons = [*self._fence_comparisons, *([self._compare_head()] if self._is_loaded else [])]
        reply = await self._call("kv/txn", {"compare": comparisons, "success": [deletion]})
        if not reply.get("succeeded"):
            raise RegistryError("the leader lease was lost")

    async def keep_alive(self) -> None:
        while True:
            reply = await self._call("lease/keepalive", {"ID": self._lease_id})
            if int(reply.get("result", {}).get("TTL", 0)) <= 0:
                raise RegistryError("the leader lease expired")
            await asyncio.sleep(_RENEWAL_INTERVAL_S)

    async def release(self) -> None:
        with contextlib.suppress(RegistryError):
            deadline = asyncio.get_running_loop().time() + 1
            await self._gateway.call_until(deadline, "lease/revoke", {"ID": self._lease_id})
            # The next holder counts its bytes from 0, so restores and short terms would never be compacted.
            if self._uncompacted_bytes > _CHUNK_BYTES:
                await self._compact_history(self._committed_revision)
            elif self._compaction is not None:
                await asyncio.wait([self._compaction])
        if self._compaction is not None:
            self._compaction.cancel()

    async def _load_log(self) -> None:
        """Only this leader can write from now on. If it is deposed meanwhile, the final write fails."""
        log = self._log
        async with log.lock:
            await log.apply_changes(await log.fetch_changes(_REQUEST_DEADLINE_S))
        # An earlier leader may have left the first chunks of a commit that never took effect. The deletion
        # also rewrites `head`, or a late duplicate would delete the first chunks of this leader's commit.
        end_key = log.get_entry_key(log.head.last_sequence + 1)
        deletion = {"request_delete_range": {"key": end_key, "range_end": log.log_key + b"\xff"}}
        await self._write_head(msgspec.structs.replace(log.head, fence=self._fence), [deletion])

    def _select_oldest_rows(self, min_bytes: float, sequence: int) -> dict[str, bytes]:
        """Return rows of entries before `sequence`: at least `min_bytes`, and one entry's quota."""
        selected: dict[str, bytes] = {}
        min_count = min(len(self._log.rows) / _MAX_LOG_ENTRY_COUNT, _MAX_QUOTA_ROW_COUNT)
        for key, written_in in self._log.sequences.items():
            if written_in == sequence or (min_bytes <= 0 and len(selected) >= min_count):
                break
            selected[key] = value = self._log.rows[key]
            min_bytes -= len(key) + len(value)
        return selected

    async def _write_head(self, head: Head, operations: Sequence[Mapping[str, Any]]) -> int:
        """Run `operations` and replace `head` in one transaction, which therefore applies at most once."""
        head_value = msgspec.json.encode(head)
        head_put = {"request_put": {"key": self._log.head_key, "value": head_value}}
        revision = await self._write([*operations, head_put], head_value)
        self._log.head, self._log.head_value = head, head_value
        return revision

    def _compare_head(self) -> dict[str, Any]:
        """A comparison of values fails for a missing key, whose creation revision compares as 0."""
        if self._log.head_value is None:
            return {"key": self._log.head_key, "target": "CREATE", "create_revision": 0}
        return {"key": self._log.head_key, "target": "VALUE", "value": self._log.head_value}

    async def _write(
        self, operations: Sequence[Mapping[str, Any]], new_head_value: bytes | None = None
    ) -> int:
        """Run a fenced transaction, and return a revision at which it had been applied."""
        transaction = {
            "compare": [*self._fence_comparisons, self._compare_head()],
            "success": operations,
            "failure": [{"request_range": {"key": self._log.head_key}}],
        }
        value_bytes = sum(len(each["request_put"]["value"]) for each in operations if "request_put" in each)
        reply = await self._call("kv/txn", transaction, value_bytes)
        if not reply.get("succeeded"):
            pairs = reply["responses"][0]["response_range"].get("kvs")
            if not pairs or b64decode(pairs[0]["value"]) != new_head_value:
                raise RegistryError("the leader lease was lost")
        return int(reply["header"]["revision"])

    async def _compact_history(self, revision: int) -> None:
        """etcd keeps every overwritten and deleted value until its history is compacted."""
        try:
            deadline = asyncio.get_running_loop().time() + _REQUEST_DEADLINE_S
            await self._gateway.call_until(deadline, "kv/compaction", {"revision": revision})
        except RegistryError as error:
            logger.warning("etcd compaction failed", extra={"error": str(error)})

    async def _call(self, method: str, request: dict[str, Any], value_bytes: int = 0) -> dict[str, Any]:
        upload_s = value_bytes / _MIN_UPLOAD_BYTES_PER_S
        call = self._gateway.call_until if value_bytes > _MAX_HEDGED_BYTES else self._gateway.call_hedged
        return await call(asyncio.get_running_loop().time() + _REQUEST_DEADLINE_S + upload_s, method, request)
