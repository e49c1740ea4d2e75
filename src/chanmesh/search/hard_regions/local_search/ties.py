"""Moves of cells that can only move together, such as a tenant's transmitter and its copy at a mast's owner.

A *tie* is a rule or constraint that leaves its other cell at most two channels. A cell that moves breaks its
ties, and the other cells follow in their next tick. So it needs to know where they can follow. Each end says,
for each lane and each value that it has shown on the link, whether its side of the tie has a conflict there.
The figures are in journal/decisions/ties.md.
"""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import lru_cache

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import Costs, Flags, Indices
from chanmesh.search.hard_regions.local_search.edges import CellId, LaneEdge
from chanmesh.search.hard_regions.local_search.member_edges import MemberEdges
from chanmesh.search.hard_regions.local_search.pairs import is_tie
from chanmesh.search.hard_regions.local_search.shown_channels import ShownChannels
from chanmesh.search.options import LaneOptions
from chanmesh.search.problem import Cell

_CHANNEL_COUNTS = range(3, 65)
"""With fewer channels, a cell finds the move by itself. With more, the answers would cost more than it."""
_MAX_TIE_COUNT = 8


def list_ties(cell: Cell, edges: Sequence[LaneEdge]) -> list[int]:
    """Return the indices of those of `edges` that are ties of `cell`."""
    return [
        index
        for index, edge in enumerate(edges if len(cell.channels) in _CHANNEL_COUNTS else ())
        if len(edge.neighbours) == 1 and is_tie(cell, edge.rule, edge.position)
    ][:_MAX_TIE_COUNT]


@lru_cache(maxsize=16)
def _get_padding(lane_count: int) -> Flags:
    """Return the answers for a channel that is blocked in all lanes, and for one that is free."""
    return np.repeat([[True], [False]], lane_count, axis=1)


class Ties:
    """The ties of one member with other members. Flags are by channel index or code, and by lane."""

    def __init__(
        self,
        partners: Mapping[int, CellId],
        member_edges: MemberEdges,
        shown: ShownChannels,
        own_ties: Mapping[CellId, "Ties"],
        find_conflicts: Callable[[Collection[int]], Flags],
        options: LaneOptions,
    ) -> None:
        """`partners` has each tie's other cell by edge index, and `own_ties` the ties of all own members.

        `find_conflicts` returns where the member would violate an edge other than those at the given indices.
        """
        self.partners = partners
        self.conflicts: Flags | None = None
        """The result of `find_conflicts` without the ties, or None if it is outdated."""
        self._member_edges = member_edges
        self._shown = shown
        self._own_ties = own_ties
        self._find_conflicts = find_conflicts
        self._options = options
        self._supports: dict[int, tuple[object, Indices]] = {}
        """By edge index: the result of `_get_supports`, with what it was computed from."""

    def _list_indices(self) -> list[int]:
        """Return the edge indices of the ties with a member of this region."""
        entries = self._member_edges.entries
        return [index for index in self.partners if index in entries and not entries[index].slot.is_foreign]

    def _list_breakable_indices(self) -> list[int]:
        """Return those of `_list_indices` whose other cell does not move in the same step."""
        return [index for index in self._list_indices() if index not in self._member_edges.ignored_indices]

    def find_broken_lanes(self, values: Indices) -> Flags | None:
        """Return the lanes in which the member's `values` violate a tie, or None if it can break none."""
        indices = self._list_breakable_indices()
        return self._member_edges.find_violated_lanes(indices, values) if indices else None

    def adjust_costs(self, costs: Costs, lanes: Indices, values: Indices) -> None:
        """Make it cheap to break a tie where the partner can follow, and dear where it cannot.

        `costs` are those that the member's edges have just computed for `lanes`, in which it has `values`.
        """
        options, positions = self._options, np.arange(len(lanes))
        for index in self._list_breakable_indices():
            if (is_blocked := self._find_blocked_channels(index, {self})) is not None:
                weights = self._member_edges.compute_edge_costs(index)
                factors = is_blocked.take(lanes, axis=1) * np.float32(options.blocked_tie_factor)
                factors += (weights[values, positions] == 0) * np.float32(options.free_tie_factor - 1)
                factors *= weights
                costs += factors

    def build_answers(self, operator: str, is_forwarded: bool) -> Flags:
        """Return, by code, where this side of the ties with `operator` has a conflict.

        Unless `is_forwarded`, that omits the other ties' answers, which ends those that circle among ties.
        """
        others = [index for index in self._list_indices() if self.partners[index][0] != operator]
        return self._collect_answers(others if is_forwarded else (), {self})

    def _collect_answers(self, indices: Iterable[int], visited: set["Ties"]) -> Flags:
        """Return, by code, where the member or the partner of a tie at `indices` has a conflict."""
        if self.conflicts is None:
            self.conflicts = self._find_conflicts(self._list_indices())
        is_blocked = self.conflicts
        for index in indices:
            if (further := self._find_blocked_channels(index, visited)) is not None:
                is_blocked = is_blocked | further
        return is_blocked.take(self._shown.indices, axis=0)

    def _find_blocked_channels(self, index: int, visited: set["Ties"]) -> Flags | None:
        """Return where the partner of the tie at `index` cannot follow, or None if that is unknown."""
        answers = self._member_edges.entries[index].slot.answers
        if (partner := self._own_ties.get(self.partners[index])) is not None and partner not in visited:
            visited.add(partner)
            answers = partner._collect_answers(partner._list_indices(), visited)
        if answers is None:
            return None
        padding = _get_padding(answers.shape[1])
        rows = np.concatenate((answers, padding)).take(self._get_supports(index, len(answers)), axis=0)
        is_blocked: Flags = rows[0] & rows[1]
        return is_blocked

    def _get_supports(self, index: int, code_count: int) -> Indices:
        """Return, by channel index, the first and the last of the partner's `code_count` codes that fit it.

        Without one, they are `code_count` if the member has shown the channel, which the partner has then not
        taken. Otherwise they are `code_count` + 1, and the channel counts as free, so that it gets a try.
        """
        entry = self._member_edges.entries[index]
        key = entry.channels, code_count, len(self._shown.indices)
        if index not in self._supports or self._supports[index][0] != key:
            supports = np.full((2, entry.weights.shape[1]), code_count + 1, np.intp)
            supports[:, self._shown.indices] = code_count
            codes = [code for code, each in enumerate(entry.channels[:code_count]) if each is not None]
            positions, indices = (entry.weights[codes] == 0).nonzero()
            for position, channel_index in zip(positions.tolist(), indices.tolist(), strict=True):
                is_first = supports[0, channel_index] >= code_count
                supports[int(not is_first) :, channel_index] = codes[position]
            self._supports[index] = key, supports
        return self._supports[index][1]
