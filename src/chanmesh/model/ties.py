"""The channels that a shown channel implies for other cells, through the operator's own rules."""

from collections.abc import Iterable, Iterator
from itertools import islice

from chanmesh.model.channel_sets import has_channel
from chanmesh.model.document import Document
from chanmesh.model.rules import Allowed, MaxSeparation, Offset, Rule

MAX_SUPPORT_COUNT = 2
"""An offset in either direction leaves the other cell two channels."""


class TieIndex:
    """A *tie* is a rule over two cells under which a channel of one leaves few channels to the other."""

    def __init__(self, document: Document) -> None:
        self._cells = document.cells
        self._ties: dict[str, list[tuple[Rule, int]]] = {}
        """For each cell, its ties with the index of their other cell."""
        self._implied: dict[tuple[str, int], list[tuple[str, int]]] = {}
        for rule in document.rules.values():
            if isinstance(rule, Offset | Allowed | MaxSeparation) and len(rule.cells) == 2:
                for index, cell in enumerate(rule.cells):
                    self._ties.setdefault(cell, []).append((rule, 1 - index))

    def add_implied_channels(self, shown: Iterable[tuple[str, int]]) -> set[tuple[str, int]]:
        """Return the (cell, channel) pairs of `shown`, with those that they imply for tied cells."""
        pairs = set(shown)
        for pair in [pair for pair in pairs if pair[0] in self._ties]:
            if pair not in self._implied:
                self._implied[pair] = list(self._follow_ties(*pair))
            pairs.update(self._implied[pair])
        return pairs

    def _follow_ties(self, start_cell: str, start_channel: int) -> Iterator[tuple[str, int]]:
        visited, pending = {start_cell}, [(start_cell, start_channel)]
        while pending:
            cell, channel = pending.pop()
            for rule, index in self._ties[cell]:
                if (other := rule.cells[index]) in visited:
                    continue
                conflicts = rule.get_conflicts(index, (channel, channel))
                candidates = (
                    each for each in self._cells[other].channels if not has_channel(conflicts, each)
                )
                if 0 < len(supports := list(islice(candidates, MAX_SUPPORT_COUNT + 1))) <= MAX_SUPPORT_COUNT:
                    visited.add(other)
                    pending.append((other, min(supports)))
                    yield pending[-1]
