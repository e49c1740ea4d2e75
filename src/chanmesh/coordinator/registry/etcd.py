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

Safety depends on no read: before 3.4.42, 3.5.28 and 3.6.9, etcd's reads can be stale after a pause.
"""

import asyncio
import contextlib
import logging
from base64 import b64decode
from collections import OrderedDict
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from chanmesh.coordinator.registry.etcd_gateway import EtcdGateway, EtcdRefusalError
from chanmesh.coordinator.registry.interface import FORMAT_VERSION, WATCH_INTERVAL_S, Lease, RegistryError

logger = logging.getLogger(__name__)

DEFAULT_LEASE_TTL_S = 3

_CHUNK_BYTES = 512 * 2**10
_CONCURRENT_CHUNK_COUNT = 4
_MAX_LOG_ENTRY_COUNT = 1_000
_REWRITE_RATIO = 0.5
"""Old bytes rewritten for each new byte. The log then holds at most about three times the state."""
_COMPACTION_INTERVAL_BYTES = 16 * 2**20
_PAGE_KEY_COUNT = 64
"""etcd builds a whole page in memory before it replies, and so many chunks are 32 MiB."""
_MIN_PAGE_KEY_COUNT = 7
"""So many chunks fit in 4 MiB, the largest reply that the gateway of some etcd 3.4 releases relays."""
_RENEWAL_INTERVAL_S = 0.5
_WATCH_RETRY_INTERVAL_S = 0.1
_REQUEST_DEADLINE_S = 6.0
"""Outlasts an election in etcd, and ends the term of a leader that is cut off from it."""
_MIN_UPLOAD_BYTES_PER_S = 8 * 2**10
"""A write's deadline grows with its size. The renewal of the lease still detects a partition."""

_entry_decoder = msgspec.msgpack.Decoder(dict[str, bytes | None])


class _Head(msgspec.Struct, frozen=True):
    format_version: int = FORMAT_VERSION
    first_sequence: int = 1
    last_sequence: int = 0
    fence: int = 0
    """The writer's fence, which makes the value unique to one commit of one leader."""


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

    async def elect_leader(self, address: str) -> Lease | str:
        key = self._prefix + b"leader"
        reply = await self.gateway.call("kv/range", {"key": key}, 1.0)
        if "kvs" not in reply:
            # A lease that is granted but not used, or whose outcome is unknown, expires by itself.
            grant = await self.gateway.call("lease/grant", {"TTL": self._lease_ttl_s}, 2.0)
            transaction = {
                "compare": [{"key": key, "target": "CREATE", "create_revision": 0}],
                "success": [{"request_put": {"key": key, "value": address.encode(), "lease": grant["ID"]}}],
                "failure": [{"request_range": {"key": key}}],
            }
            reply = await self.gateway.call("kv/txn", transaction, 2.0)
            if reply.get("succeeded"):
                return EtcdLease(self.gateway, self._prefix, grant["ID"], int(reply["header"]["revision"]))
            reply = reply["responses"][0]["response_range"]
        return b64decode(reply["kvs"][0].get("value", "")).decode()

    async def depose_leader(self, address: str) -> None:
        reply = await self.gateway.call("kv/range", {"key": self._prefix + b"leader"}, 1.0)
        for pair in reply.get("kvs", ()):
            if b64decode(pair.get("value", "")) == address.encode():
                # etcd refuses the request if another replica has revoked the lease meanwhile.
                with contextlib.suppress(EtcdRefusalError):
                    await self.gateway.call("lease/revoke", {"ID": pair["lease"]}, 1.0)

    async def watch_reachability(self, on_reached: Callable[[], None]) -> None:
        while True:
            with contextlib.suppress(RegistryError):
                await self.gateway.call("kv/range", {"key": self._prefix + b"leader"}, 1.0)
                on_reached()
                await asyncio.sleep(WATCH_INTERVAL_S - _WATCH_RETRY_INTERVAL_S)
            await asyncio.sleep(_WATCH_RETRY_INTERVAL_S)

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
    def __init__(self, gateway: EtcdGateway, prefix: bytes, lease_id: str, fence: int) -> None:
        self._gateway = gateway
        self._lease_id = lease_id
        self._fence = fence
        self._leader_key, self._head_key, self._log_key = (
            prefix + b"leader",
            prefix + b"head",
            prefix + b"log/",
        )
        self._head = _Head()
        self._head_value: bytes | None = None
        self._rows: dict[str, bytes] = {}
        self._is_loaded = False
        self._sequences: OrderedDict[str, int] = OrderedDict()
        """The log entry that last wrote each row, oldest first."""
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
        return dict(self._rows)

    async def commit(self, writes: Mapping[str, bytes | None]) -> None:
        assert self._is_loaded
        sequence = self._head.last_sequence + 1
        self._apply_writes(writes, sequence)
        rewrites = self._select_oldest_rows(_REWRITE_RATIO * len(msgspec.msgpack.encode(writes)), sequence)
        self._apply_writes(rewrites, sequence)
        entry = msgspec.msgpack.encode({**writes, **rewrites})
        first_sequence = next(iter(self._sequences.values()), sequence)
        entry_key = self._get_entry_key(sequence)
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
        if first_sequence > self._head.first_sequence:
            start_key, end_key = map(self._get_entry_key, (self._head.first_sequence, first_sequence))
            operations.append({"request_delete_range": {"key": start_key, "range_end": end_key}})
        self._committed_revision = revision = await self._write_head(first_sequence, sequence, operations)
        self._uncompacted_bytes += len(entry)
        if self._uncompacted_bytes > _COMPACTION_INTERVAL_BYTES or sequence % _MAX_LOG_ENTRY_COUNT == 0:
            self._uncompacted_bytes = 0
            self._compaction = asyncio.create_task(self._compact_history(revision))

    async def confirm(self) -> None:
        # etcd serves a read-only transaction as a read. Deleting a missing key puts it in the Raft log.
        deletion = {"request_delete_range": {"key": self._log_key}}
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

    def _get_entry_key(self, sequence: int) -> bytes:
        return b"%s%020d/" % (self._log_key, sequence)

    async def _load_log(self) -> None:
        """Only this leader can write from now on. If it is deposed meanwhile, the final write fails."""
        reply = await self._call("kv/range", {"key": self._head_key})
        if "kvs" in reply:
            self._head_value = b64decode(reply["kvs"][0]["value"])
            self._head = msgspec.json.decode(self._head_value, type=_Head)
        head, revision = self._head, reply["header"]["revision"]
        if head.format_version != FORMAT_VERSION:
            raise RegistryError(f"the registry's format is {head.format_version}, expected {FORMAT_VERSION}")
        chunks: dict[bytes, list[bytes]] = {}
        key, end_key = self._get_entry_key(head.first_sequence), self._get_entry_key(head.last_sequence + 1)
        key_count = _PAGE_KEY_COUNT
        while key < end_key:
            request = {"key": key, "range_end": end_key, "limit": key_count, "revision": revision}
            try:
                reply = await self._call("kv/range", request, timeout_s=3.0)
            except RegistryError:
                if key_count <= _MIN_PAGE_KEY_COUNT:
                    raise
                key_count = max(key_count // 4, _MIN_PAGE_KEY_COUNT)
                continue
            for pair in reply.get("kvs", ()):
                key = b64decode(pair["key"])
                chunks.setdefault(key.rpartition(b"/")[0], []).append(b64decode(pair["value"]))
            key = key + b"\0" if reply.get("more") else end_key
        # An earlier leader may have left the first chunks of a commit that never took effect. The deletion
        # also rewrites `head`, or a late duplicate would delete the first chunks of this leader's commit.
        deletion = {"request_delete_range": {"key": end_key, "range_end": self._log_key + b"\xff"}}
        await self._write_head(head.first_sequence, head.last_sequence, [deletion])
        expected_count = head.last_sequence - head.first_sequence + 1
        if len(chunks) != expected_count:
            raise RegistryError(f"the registry's log has {len(chunks)} entries, expected {expected_count}")
        for sequence, entry_chunks in enumerate(chunks.values(), head.first_sequence):
            self._apply_writes(_entry_decoder.decode(b"".join(entry_chunks)), sequence)

    def _apply_writes(self, writes: Mapping[str, bytes | None], sequence: int) -> None:
        rows, sequences = self._rows, self._sequences
        for key, value in writes.items():
            sequences.pop(key, None)
            if value is None:
                rows.pop(key, None)
            else:
                rows[key], sequences[key] = value, sequence

    def _select_oldest_rows(self, min_bytes: float, sequence: int) -> dict[str, bytes]:
        """Return rows of entries before `sequence`: at least `min_bytes`, and one entry's quota."""
        selected: dict[str, bytes] = {}
        min_count = len(self._rows) / _MAX_LOG_ENTRY_COUNT
        for key, written_in in self._sequences.items():
            if written_in == sequence or (min_bytes <= 0 and len(selected) >= min_count):
                break
            selected[key] = value = self._rows[key]
            min_bytes -= len(key) + len(value)
        return selected

    async def _write_head(
        self, first_sequence: int, last_sequence: int, operations: Sequence[Mapping[str, Any]]
    ) -> int:
        """Run `operations` and replace `head` in one transaction, which therefore applies at most once."""
        head = _Head(FORMAT_VERSION, first_sequence, last_sequence, self._fence)
        head_value = msgspec.json.encode(head)
        head_put = {"request_put": {"key": self._head_key, "value": head_value}}
        revision = await self._write([*operations, head_put], head_value)
        self._head, self._head_value = head, head_value
        return revision

    def _compare_head(self) -> dict[str, Any]:
        """A comparison of values fails for a missing key, whose creation revision compares as 0."""
        if self._head_value is None:
            return {"key": self._head_key, "target": "CREATE", "create_revision": 0}
        return {"key": self._head_key, "target": "VALUE", "value": self._head_value}

    async def _write(
        self, operations: Sequence[Mapping[str, Any]], new_head_value: bytes | None = None
    ) -> int:
        """Run a fenced transaction, and return a revision at which it had been applied."""
        transaction = {
            "compare": [*self._fence_comparisons, self._compare_head()],
            "success": operations,
            "failure": [{"request_range": {"key": self._head_key}}],
        }
        value_bytes = sum(len(each["request_put"]["value"]) for each in operations if "request_put" in each)
        reply = await self._call("kv/txn", transaction, upload_s=value_bytes / _MIN_UPLOAD_BYTES_PER_S)
        if not reply.get("succeeded"):
            pairs = reply["responses"][0]["response_range"].get("kvs")
            if not pairs or b64decode(pairs[0]["value"]) != new_head_value:
                raise RegistryError("the leader lease was lost")
        return int(reply["header"]["revision"])

    async def _compact_history(self, revision: int) -> None:
        """etcd keeps every overwritten and deleted value until its history is compacted."""
        try:
            await self._call("kv/compaction", {"revision": revision})
        except RegistryError as error:
            logger.warning("etcd compaction failed", extra={"error": str(error)})

    async def _call(
        self, method: str, request: dict[str, Any], timeout_s: float = 1.0, upload_s: float = 0.0
    ) -> dict[str, Any]:
        deadline = asyncio.get_running_loop().time() + _REQUEST_DEADLINE_S + upload_s
        return await self._gateway.call_until(deadline, method, request, timeout_s)
