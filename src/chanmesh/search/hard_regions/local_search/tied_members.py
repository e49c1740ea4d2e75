"""Decides when an agent's members send the answers about their `ties`, and adds those to their items."""

from collections.abc import Iterable, Iterator

import numpy as np
from msgspec.structs import replace

from chanmesh.search.hard_regions.local_search.arrays import Flags
from chanmesh.search.hard_regions.local_search.cell_lanes import CellLanes
from chanmesh.search.hard_regions.local_search.edges import CellId
from chanmesh.search.hard_regions.local_search.ties import Ties
from chanmesh.wire.search.local_search import LaneValues

AddressedItem = tuple[tuple[str, ...], LaneValues]

_FORWARDING_PERIOD = 32
"""One in this many updates forwards no answers."""


class TiedMembers:
    def __init__(self, operator: str) -> None:
        self.by_cell: dict[CellId, Ties] = {}
        self._operator = operator
        self._members: dict[CellLanes, Ties] = {}
        self._active: dict[CellLanes, None] = {}
        """The members whose neighbours may have moved since the last `update_answers`."""
        self._answers: dict[CellLanes, dict[str, list[bytes]]] = {}
        """By receiver and code."""
        self._changed: dict[CellLanes, None] = {}
        self._update_count = 0

    def add_member(self, member: CellLanes) -> None:
        if (ties := member.lanes.ties) is not None:
            self._members[member] = self.by_cell[self._operator, member.cell.name] = ties

    def remove_member(self, member: CellLanes) -> None:
        if self._members.pop(member, None) is not None:
            del self.by_cell[self._operator, member.cell.name]
            for table in (self._active, self._answers, self._changed):
                table.pop(member, None)

    def record_work(self) -> None:
        """Note the members that have work, before their steps clear that."""
        for member in self._members:
            member.refresh_edges()
            if member.lanes.has_work:
                self._active[member] = None

    def reset_answers(self) -> None:
        """The lanes were resampled."""
        for member, ties in self._members.items():
            ties.conflicts, self._active[member] = None, None
        self._answers = {}

    def take_changed_members(self) -> dict[CellLanes, None]:
        """Return the members whose answers have changed since the last call."""
        changed, self._changed = self._changed, {}
        return changed

    def update_answers(self) -> None:
        self.record_work()
        if not self._active:
            return
        for member in self._active:
            self._members[member].conflicts = None
        self._active, self._update_count = {}, self._update_count + 1
        is_forwarded = self._update_count % _FORWARDING_PERIOD > 0
        for member, ties in self._members.items():
            operators = dict.fromkeys(name for name, _ in ties.partners.values() if name != self._operator)
            answers = {name: _pack_rows(ties.build_answers(name, is_forwarded)) for name in operators}
            if answers != self._answers.get(member, {}):
                self._answers[member], self._changed[member] = answers, None

    def add_answers(
        self, member: CellLanes, items: Iterable[AddressedItem], has_moved: bool
    ) -> Iterator[AddressedItem]:
        """Yield `items` of `member` with its answers. Unless it `has_moved`, omit the other receivers."""
        if not (answers := self._answers.get(member)):
            yield from items
            return
        for names, item in items:
            if has_moved and (others := tuple([name for name in names if name not in answers])):
                yield others, item
            for name in filter(answers.__contains__, names):
                yield (name,), replace(item, answers=_join_rows(answers[name], item))


def _pack_rows(answers: Flags) -> list[bytes]:
    rows = np.packbits(answers, axis=1)
    data, size = rows.tobytes(), rows.shape[1]
    return [data[start : start + size] for start in range(0, len(data), size)]


def _join_rows(rows: list[bytes], item: LaneValues) -> bytes:
    """Return the `rows` of the channels of `item`. That of a withheld channel has no bit."""
    empty = bytes(len(rows[0]))
    return b"".join(
        [
            empty if each is None or code >= len(rows) else rows[code]
            for code, each in enumerate(item.channels)
        ]
    )
