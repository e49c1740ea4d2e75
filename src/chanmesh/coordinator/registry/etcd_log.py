"""A replica's copy of the log in etcd, which it extends by reading only the entries that it lacks.

`Head.digest` chains all entries. A copy from a history that etcd has lost therefore fails to reach the
present digest, and the whole log is read again.
"""

import asyncio
import hashlib
from base64 import b64decode
from collections import OrderedDict
from collections.abc import Mapping
from functools import reduce
from itertools import islice
from typing import NamedTuple

import msgspec

from chanmesh.coordinator.registry.etcd_gateway import EtcdGateway
from chanmesh.coordinator.registry.interface import FORMAT_VERSION, RegistryError

_PAGE_KEY_COUNT = 64
"""etcd builds a whole page in memory before it replies, and so many chunks are 32 MiB."""
_MIN_PAGE_KEY_COUNT = 7
"""This many chunks fit in 4 MiB, the largest reply that the gateway of some etcd 3.4 releases relays."""
_PART_ROW_COUNT = 1_000
"""After this many rows, the event loop gets a turn, because it also renews the lease."""

_entry_decoder = msgspec.msgpack.Decoder(dict[str, bytes | None])


class Head(msgspec.Struct, frozen=True):
    format_version: int = FORMAT_VERSION
    first_sequence: int = 1
    last_sequence: int = 0
    fence: int = 0
    """The writer's fence, which makes the value unique to one commit of one leader."""
    digest: bytes = b""


class LogChanges(NamedTuple):
    head: Head
    head_value: bytes | None
    entries: list[bytes]
    """The last ones up to `head`."""
    is_complete: bool
    """`entries` replace the copy instead of extending it."""


def extend_digest(digest: bytes, entry: bytes) -> bytes:
    return hashlib.sha256(digest + entry).digest()


class LogCopy:
    def __init__(self, gateway: EtcdGateway, prefix: bytes) -> None:
        self._gateway = gateway
        self.head_key, self.log_key = prefix + b"head", prefix + b"log/"
        self.head = Head()
        self.head_value: bytes | None = None
        self.rows: dict[str, bytes] = {}
        self.sequences: OrderedDict[str, int] = OrderedDict()
        """The log entry that last wrote each row, oldest first."""
        self.lock = asyncio.Lock()
        """Held while `apply_changes` runs."""
        self._unyielded_count = 0

    def get_entry_key(self, sequence: int) -> bytes:
        return b"%s%020d/" % (self.log_key, sequence)

    async def fetch_changes(self, timeout_s: float) -> LogChanges:
        """Read what the copy lacks, without changing it. `timeout_s` is for each request."""
        known, deadline = self.head, asyncio.get_running_loop().time() + timeout_s
        reply = await self._gateway.call_hedged(deadline, "kv/range", {"key": self.head_key})
        value = b64decode(reply["kvs"][0]["value"]) if "kvs" in reply else None
        head = Head() if value is None else msgspec.json.decode(value, type=Head)
        if head.format_version != FORMAT_VERSION:
            raise RegistryError(f"the registry's format is {head.format_version}, expected {FORMAT_VERSION}")
        revision, end = reply["header"]["revision"], head.last_sequence + 1
        if known.digest and head.first_sequence <= known.last_sequence + 1 <= end:
            entries = await self._read_entries(known.last_sequence + 1, end, revision, timeout_s)
            if reduce(extend_digest, entries, known.digest) == head.digest:
                return LogChanges(head, value, entries, is_complete=False)
        entries = await self._read_entries(head.first_sequence, end, revision, timeout_s)
        return LogChanges(head, value, entries, is_complete=True)

    async def apply_changes(self, changes: LogChanges) -> None:
        """If it is cancelled, the copy has no head, and the next changes replace it."""
        if changes.is_complete:
            self.rows, self.sequences = {}, OrderedDict()
        self.head, self.head_value = Head(), None
        for sequence, entry in enumerate(
            changes.entries, changes.head.last_sequence + 1 - len(changes.entries)
        ):
            await self.apply_writes(_entry_decoder.decode(entry), sequence)
        self.head, self.head_value = changes.head, changes.head_value

    async def apply_writes(self, writes: Mapping[str, bytes | None], sequence: int) -> int:
        """Return the size of the rows that `writes` replace or delete."""
        rows, sequences, replaced_bytes, items = self.rows, self.sequences, 0, iter(writes.items())
        while part := list(islice(items, _PART_ROW_COUNT)):
            for key, value in part:
                if sequences.pop(key, None) is not None:
                    replaced_bytes += len(key) + len(rows[key])
                if value is None:
                    rows.pop(key, None)
                else:
                    rows[key], sequences[key] = value, sequence
            self._unyielded_count += len(part)
            if self._unyielded_count >= _PART_ROW_COUNT:
                self._unyielded_count = 0
                await asyncio.sleep(0)
        return replaced_bytes

    async def _read_entries(self, start: int, end: int, revision: str, timeout_s: float) -> list[bytes]:
        chunks: dict[bytes, list[bytes]] = {}
        key, end_key, key_count = self.get_entry_key(start), self.get_entry_key(end), _PAGE_KEY_COUNT
        while key < end_key:
            request = {"key": key, "range_end": end_key, "limit": key_count, "revision": revision}
            deadline = asyncio.get_running_loop().time() + timeout_s
            try:
                reply = await self._gateway.call_until(deadline, "kv/range", request, 3.0)
            except RegistryError:
                if key_count <= _MIN_PAGE_KEY_COUNT:
                    raise
                key_count = max(key_count // 4, _MIN_PAGE_KEY_COUNT)
                continue
            for pair in reply.get("kvs", ()):
                key = b64decode(pair["key"])
                chunks.setdefault(key.rpartition(b"/")[0], []).append(b64decode(pair["value"]))
            key = key + b"\0" if reply.get("more") else end_key
        if len(chunks) != end - start:
            raise RegistryError(f"the registry's log has {len(chunks)} entries, expected {end - start}")
        return [b"".join(entry_chunks) for entry_chunks in chunks.values()]
