"""The durable copies of the nogoods that an agent holds.

The nogoods of one step share a row, under a key that grows. A row for each, under its random id, would
cost a hub more in its store's index than everything that the search does with the nogood.
"""

from collections.abc import Iterator, Mapping

import msgspec

from chanmesh.search.outbox import Outbox
from chanmesh.wire.search.abt import Backtrack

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
        self._unwritten: list[Backtrack] = []

    def load_nogoods(self, rows: Mapping[str, bytes]) -> Iterator[Backtrack]:
        for key, row in sorted(rows.items()):
            if key.startswith(NOGOOD_PREFIX):
                items = decode_nogood_row(row)
                self._index_row(key, items)
                self._last_number = int(key.removeprefix(NOGOOD_PREFIX))
                yield from items

    def add_nogood(self, item: Backtrack) -> None:
        self._unwritten.append(item)

    def write_row(self) -> None:
        """Write the nogoods that were added since the last call."""
        if items := self._unwritten:
            self._unwritten, self._last_number = [], self._last_number + 1
            key = f"{NOGOOD_PREFIX}{self._last_number:010d}"
            self._index_row(key, items)
            self._outbox.output.writes[key] = _encode(items)

    def _index_row(self, key: str, items: list[Backtrack]) -> None:
        self._ids[key] = [item.nogood.id for item in items]
        self._keys.update(dict.fromkeys(self._ids[key], key))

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
