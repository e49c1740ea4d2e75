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

from chanmesh.coordinator.registry.etcd_gateway import EtcdGateway, EtcdRefusalError
from chanmesh.coordinator.registry.interface import FORMAT_VERSION, RegistryError

_PAGE_KEY_COUNT = 64
"""etcd builds a whole page in memory before it replies, and so many chunks are 32 MiB."""
_MIN_PAGE_KEY_COUNT = 7
"""This many chunks fit in 4 MiB, the largest reply that the gateway of some etcd 3.4 releases relays."""
_COMPACTED_MESSAGE = "required revision has been compacted"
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
        known = self.head if self.head.digest else None
        if known is not None and (changes := await self._read_changes(known, timeout_s)) is not None:
            return changes
        if (changes := await self._read_changes(None, timeout_s)) is None:
            raise RegistryError("the registry's history was replaced during the read of its log")
        return changes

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

    async def _read_head(self, timeout_s: float) -> tuple[Head, bytes | None, str]:
        """Return the head, its encoded value, and the etcd revision of the read."""
        deadline = asyncio.get_running_loop().time() + timeout_s
        reply = await self._gateway.call_hedged(deadline, "kv/range", {"key": self.head_key})
        value = b64decode(reply["kvs"][0]["value"]) if "kvs" in reply else None
        head = Head() if value is None else msgspec.json.decode(value, type=Head)
        if head.format_version != FORMAT_VERSION:
            raise RegistryError(f"the registry's format is {head.format_version}, expected {FORMAT_VERSION}")
        return head, value, reply["header"]["revision"]

    async def _read_changes(self, known: Head | None, timeout_s: float) -> LogChanges | None:
        """Read the entries after `known`, or all. Return None if they belong to another history.

        The leader may compact the revision of the read. A committed chunk never changes, so the read then
        keeps its chunks, and continues at the revision of a newer head.
        """
        head, value, revision = await self._read_head(timeout_s)
        earlier_heads = [] if known is None else [known]
        start = max(head.first_sequence, 0 if known is None else known.last_sequence + 1)
        chunks: dict[int, list[bytes]] = {}
        key, key_count = self.get_entry_key(start), _PAGE_KEY_COUNT
        while key < (end_key := self.get_entry_key(head.last_sequence + 1)):
            request = {"key": key, "range_end": end_key, "limit": key_count, "revision": revision}
            deadline = asyncio.get_running_loop().time() + timeout_s
            try:
                reply = await self._gateway.call_until(deadline, "kv/range", request, 3.0)
            except RegistryError as error:
                if isinstance(error, EtcdRefusalError) and _COMPACTED_MESSAGE in str(error):
                    earlier_heads.append(head)
                    head, value, revision = await self._read_head(timeout_s)
                    start = max(start, head.first_sequence)
                    key = max(key, self.get_entry_key(start))
                elif key_count <= _MIN_PAGE_KEY_COUNT:
                    raise
                else:
                    key_count = max(key_count // 4, _MIN_PAGE_KEY_COUNT)
                continue
            for pair in reply.get("kvs", ()):
                key = b64decode(pair["key"])
                chunks.setdefault(int(key.split(b"/")[-2]), []).append(b64decode(pair["value"]))
            key = key + b"\0" if reply.get("more") else end_key
        entries = [b"".join(parts) for sequence, parts in chunks.items() if sequence >= start]
        if any(each.last_sequence > head.last_sequence for each in earlier_heads):
            return None
        if len(entries) != (expected_count := head.last_sequence + 1 - start):
            raise RegistryError(f"the registry's log has {len(entries)} entries, expected {expected_count}")
        for earlier in earlier_heads:
            index = earlier.last_sequence + 1 - start
            if index >= 0 and reduce(extend_digest, entries[index:], earlier.digest) != head.digest:
                return None
        return LogChanges(head, value, entries, known is None or start > known.last_sequence + 1)
