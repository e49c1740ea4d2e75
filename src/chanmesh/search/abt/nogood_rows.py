"""The durable copies of the nogoods that an agent holds.

The nogoods of one step share a row, under a key that grows. A row for each, under its random id, would
cost a hub more in its store's index than everything that the search does with the nogood.
"""

from collections.abc import Iterator, Mapping

import msgspec

from chanmesh.search.abt.messages import Backtrack
from chanmesh.search.options import MAX_ROW_NOGOOD_COUNT
from chanmesh.search.outbox import Outbox

NOGOOD_PREFIX = "nogood/"
_encode = msgspec.msgpack.Encoder().encode
decode_nogood_row = msgspec.msgpack.Decoder(list[Backtrack]).decode


class NogoodRows:
    def __init__(self, outbox: Outbox) -> None:
        self._outbox = outbox
        self._ids: dict[str, list[bytes]] = {}
        """The nogoods of each row."""
        self._keys: dict[bytes, str] = {}
        self._last_number = 0
        self._last_key = ""
        self._last_batch: list[msgspec.Raw] = []

    def load_nogoods(self, rows: Mapping[str, bytes]) -> Iterator[Backtrack]:
        for key, row in sorted(rows.items()):
            if key.startswith(NOGOOD_PREFIX):
                items = decode_nogood_row(row)
                self._ids[key] = [item.nogood.id for item in items]
                self._keys.update(dict.fromkeys(self._ids[key], key))
                self._last_number = int(key.removeprefix(NOGOOD_PREFIX))
                yield from items

    def add_nogood(self, item: Backtrack) -> None:
        writes = self._outbox.output.writes
        if writes.get(self._last_key) is None or len(self._last_batch) >= MAX_ROW_NOGOOD_COUNT:
            self._last_number += 1
            self._last_key, self._last_batch = f"{NOGOOD_PREFIX}{self._last_number:010d}", []
            self._ids[self._last_key] = []
        self._ids[self._last_key].append(item.nogood.id)
        self._keys[item.nogood.id] = self._last_key
        self._last_batch.append(msgspec.Raw(_encode(item)))
        writes[self._last_key] = _encode(self._last_batch)

    def remove_nogoods(self, nogood_ids: list[bytes]) -> list[bytes]:
        """Delete the rows that have any of `nogood_ids`. Return their other nogoods, which need new rows."""
        keys = dict.fromkeys(key for nogood_id in nogood_ids if (key := self._keys.pop(nogood_id, None)))
        others = []
        for key in keys:
            self._outbox.output.writes[key] = None
            for nogood_id in self._ids.pop(key):
                if self._keys.get(nogood_id) == key:
                    del self._keys[nogood_id]
                    others.append(nogood_id)
        return others
