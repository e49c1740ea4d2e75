"""The rules of a batch over three or more cells.

Such a rule is expensive, so its violations are kept for all lanes, and computed again only in the lanes in
which one of its cells has moved.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import Channels, Codes, Flags, Indices, Planes
from chanmesh.search.hard_regions.local_search.code_table import CodeReader, Slot, decode_planes
from chanmesh.search.hard_regions.local_search.groups import Group, JointEdge
from chanmesh.search.hard_regions.local_search.terms import TermList
from chanmesh.wire.search.local_search import MAX_LANE_CHANNEL_COUNT

_GRADES = np.array([0.25, 0.35, 0.5, 1, 2, 3], np.float32)
"""A penalty that is no flag is rounded down to one of these, or up to the first. Each has its own term."""


class _Edge(NamedTuple):
    entry: JointEdge
    other_positions: Indices
    first_row: int
    """The first of this edge's rows. It has one for each grade and channel index."""


@dataclass(slots=True, eq=False)
class _Rule:
    edges: list[_Edge]
    sources: list[Slot | int]
    cell_indices: Indices
    """By position in the rule: the index among the decoded slots, or 0 for a frozen cell."""
    channels: Channels
    """The channels, indexed by position and code."""
    codes: Codes | None = None
    """By position and lane: those for which the violations hold."""


class JointEdges:
    def __init__(self, groups: Sequence[Group], first_edge_rows: Sequence[int], state_count: int) -> None:
        """`first_edge_rows` are by group."""
        edges: dict[int, list[_Edge]] = {}
        blocks, self._row_count = [], 0
        for index, group in enumerate(groups):
            for number, entry in group.joint_edges.items():
                others = np.delete(np.arange(len(entry.sources)), entry.edge.position)
                edges.setdefault(id(entry.edge.rule), []).append(_Edge(entry, others, self._row_count))
                states, edge_row = np.arange(group.state_count), first_edge_rows[index] + number
                for factor in _GRADES if entry.is_graded else (1,):
                    planes = group.states[entry.position] + self._row_count
                    columns = states + index * state_count, planes, states + edge_row * state_count
                    blocks.append(
                        (*columns, np.full_like(states, edge_row), np.full(len(states), factor, "f"))
                    )
                    self._row_count += len(group.members[entry.position].cell.channels)
        self._terms = TermList(*map(np.concatenate, zip(*blocks, strict=True)))
        self._rules = [
            _Rule(each, [], np.zeros(0, np.intp), np.zeros(0, np.int64)) for each in edges.values()
        ]
        self._bit_rows: Indices = np.zeros((0, 0), np.intp)
        self._is_violated: Flags = np.zeros((0, 0), np.bool_)
        """The violations, indexed by row and lane."""

    def iterate_slots(self) -> Iterator[Slot]:
        sources = (each for rule in self._rules for each in rule.edges[0].entry.sources)
        return (each for each in sources if isinstance(each, Slot))

    def list_terms(self, reader: CodeReader, first_plane: int) -> tuple[TermList, int]:
        """Read the channels. Return the terms, and the count of their planes, from `first_plane` on."""
        indices = {slot: index for index, slot in enumerate(dict.fromkeys(self.iterate_slots()))}
        self._bit_rows = reader.index_bits(list(indices))
        for rule in self._rules:
            sources = rule.edges[0].entry.sources
            rule.cell_indices = np.array([indices[each] if isinstance(each, Slot) else 0 for each in sources])
            rule.channels = np.zeros((len(sources), MAX_LANE_CHANNEL_COUNT), np.int64)
            for row, source in zip(rule.channels, sources, strict=True):
                if isinstance(source, Slot):
                    row[: len(source.channels)] = [each or 0 for each in source.channels]
                else:
                    row[:] = source
            if sources != rule.sources:
                rule.sources, rule.codes = sources, None
        return self._terms._replace(planes=self._terms.planes + first_plane), self._row_count

    def read_planes(self, bits: Planes) -> Planes:
        """Return the planes of the terms. `bits` are those of `CodeReader.read_planes`."""
        all_codes = decode_planes(bits.take(self._bit_rows, axis=0))
        if is_resized := self._is_violated.shape[1] != all_codes.shape[1]:
            self._is_violated = np.zeros((self._row_count, all_codes.shape[1]), np.bool_)
        for rule in self._rules:
            previous, codes = rule.codes, all_codes.take(rule.cell_indices, axis=0)
            rule.codes = codes
            if previous is None or is_resized:
                self._evaluate_lanes(rule, codes, np.arange(codes.shape[1]))
            elif len(lanes := np.logical_or.reduce(codes != previous).nonzero()[0]):
                self._evaluate_lanes(rule, codes, lanes)
        return np.packbits(self._is_violated, axis=1)

    def _evaluate_lanes(self, rule: _Rule, codes: Codes, lanes: Indices) -> None:
        offsets = np.arange(0, rule.channels.size, MAX_LANE_CHANNEL_COUNT)[:, None]
        channels = rule.channels.take(codes.take(lanes, axis=1) + offsets)
        for entry, others, first_row in rule.edges:
            penalties = entry.compute_penalties(channels.take(others, axis=0)).T
            if entry.is_graded:
                grades = np.where(penalties > 0, _GRADES[1:].searchsorted(penalties, "right"), -1)
                penalties = (grades == np.arange(len(_GRADES))[:, None, None]).reshape(-1, len(lanes))
            self._is_violated[first_row : first_row + len(penalties), lanes] = penalties
