"""Moves of cells that can only move together, such as a tenant's transmitter and its copy at a mast's owner.

A *tie* is a constraint that leaves its other cell at most two channels. A cell that moves breaks its ties,
and the other cells follow in their next tick. So it needs to know where they can follow. Each end *answers*,
for each lane and each value that it has shown on the link, whether its side of the tie has a conflict there.
The figures are in journal/decisions/ties.md.
"""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from chanmesh.search.hard_regions.local_search.arrays import (
    ALL_LANES_ROW,
    NO_LANE_ROW,
    Costs,
    Indices,
    Planes,
    count_lanes,
    unite_planes,
)
from chanmesh.search.hard_regions.local_search.cell_lanes import CellLanes
from chanmesh.search.hard_regions.local_search.code_table import CodeReader, CodeTable
from chanmesh.search.hard_regions.local_search.groups import Group, MemberEdge
from chanmesh.search.hard_regions.local_search.terms import TermList
from chanmesh.search.options import LaneOptions
from chanmesh.wire.search.local_search import LaneValues

AddressedItem = tuple[tuple[str, ...], LaneValues]
Answers = dict[str, bytes]
"""By receiver: one plane for each code of a member."""

_FORWARDING_PERIOD = 32
"""One in this many steps forwards no answers, which ends those that circle among ties."""


class Ties:
    """The ties of one batch. The arrays are by tie and state.

    A tie has one edge weight, and each state has a tuple weight where the partner cannot follow.
    """

    def __init__(
        self,
        groups: Sequence[Group],
        first_edge_rows: Sequence[int],
        state_count: int,
        table: CodeTable,
        options: LaneOptions,
    ) -> None:
        """`first_edge_rows` are by group."""
        self._groups = groups
        self._table = table
        ties = [
            (index, first_edge_rows[index] + number, entry)
            for index, group in enumerate(groups)
            for number, entry in group.member_edges.items()
            if entry.is_tie
        ]
        self._entries = [entry for *_, entry in ties]
        self._tie_groups, self.edge_rows = np.array([each[:2] for each in ties]).T
        self._states: Indices = self._tie_groups[:, None] * state_count + np.arange(state_count)
        """Numbered through all groups."""
        edge_rows = np.tile(self.edge_rows.repeat(state_count), 3)
        columns = np.arange(state_count)
        self.weight_indices: Indices = (self.edge_rows[:, None] * state_count + columns).ravel()
        """By tie and state: the index in `Weights.tuple_weights`."""
        empty_rows = [first_edge_rows[index] + groups[index].first_numbers[-1] for index, *_ in ties]
        constant_indices = np.repeat(empty_rows, state_count) * state_count  # An empty edge has weight 1.
        is_padding = columns >= np.array([[groups[index].state_count] for index, *_ in ties])
        blocked_indices = np.where(is_padding.ravel(), constant_indices, self.weight_indices)
        factors = options.free_tie_factor, 1, options.free_tie_factor + options.blocked_tie_factor
        self._terms = TermList(
            np.tile(self._states.ravel(), 3),
            np.arange(len(edge_rows)),
            np.concatenate((constant_indices, constant_indices, blocked_indices)),
            edge_rows,
            np.array(factors, np.float32).repeat(self._states.size),
        )
        self._keys: list[object] = [None] * len(ties)
        self._supports: Indices = np.full((2, *self._states.shape), -1)
        """The partner's first and last code that fit the state, or -1."""
        self._default_rows: Indices = np.full(self._states.shape, NO_LANE_ROW)
        """The answer where no code fits."""
        self._support_rows = self._supports
        self._answer_sizes: list[int] = []
        self._answer_rows = self._supports
        self._answer_blocks = [self._supports] * len(ties)
        self._answer_index = self._supports
        self._is_blocked: Planes = np.zeros(0, np.uint8)
        """The lanes in which the partner cannot follow."""
        self._step_count = 0

    def list_terms(self, reader: CodeReader, first_plane: int) -> TermList:
        """Read the channels of both ends. Return the terms, whose planes start at `first_plane`."""
        for tie, entry in enumerate(self._entries):
            if (key := (entry.channels, entry.member.shown.channels)) != self._keys[tie]:
                self._keys[tie] = key
                self._update_tie(tie, entry)
        first_rows = np.array([reader.first_rows[entry.slot] for entry in self._entries])
        self._support_rows = np.where(self._supports < 0, NO_LANE_ROW, self._supports + first_rows[:, None])
        depth = max(map(len, self._answer_blocks))
        blocks = [
            each if len(each) == depth else np.resize(each, (depth, *each.shape[1:]))
            for each in self._answer_blocks
        ]
        self._answer_index, self._answer_sizes = np.concatenate(blocks, axis=2), []
        return self._terms._replace(planes=self._terms.planes + first_plane)

    def count_supports(self) -> Indices:
        """Return, by group and state, the ties whose partner has shown a channel that fits."""
        shape = len(self._groups), self._states.shape[1]
        states = self._states[self._supports[0] >= 0]
        return np.bincount(states, minlength=shape[0] * shape[1]).reshape(shape)

    def _update_tie(self, tie: int, entry: MemberEdge) -> None:
        index, shown = int(self._tie_groups[tie]), entry.member.shown
        group = self._groups[index]
        values, columns = group.states[group.members.index(entry.member)], slice(group.state_count)
        is_free = entry.weights[: len(entry.channels)] == 0
        is_free[[code for code, each in enumerate(entry.channels) if each is None]] = False
        codes = is_free.argmax(axis=0), len(is_free) - 1 - is_free[::-1].argmax(axis=0)
        is_supported = is_free.any(axis=0)
        self._supports[:, tie, columns] = np.where(is_supported, codes, -1)
        # A channel that neither end has shown counts as free only while their shown channels all match.
        # Otherwise the end with the longer list would spend its budget on channels that the other lacks.
        is_shown = shown.is_shown.take(values)
        is_unmatched = (is_shown != is_supported).any()
        self._default_rows[tie, columns] = ALL_LANES_ROW if is_unmatched else NO_LANE_ROW
        # An answer unites a state's own conflicts with the answers of the ties to other operators.
        state_count = self._states.shape[1]
        first_rows = [index * state_count] + [
            (len(self._groups) + other) * state_count
            for other in (self._tie_groups == index).nonzero()[0].tolist()
            if self._entries[other].neighbour[0] != entry.neighbour[0]
        ]
        states = list(enumerate(values.tolist()))
        ends = {value: state for state, value in reversed(states)}, {value: state for state, value in states}
        shown_states = [[each.get(value, 0) for value in shown.indices] for each in ends]
        self._answer_blocks[tie] = np.array(first_rows)[:, None, None] + shown_states

    def read_planes(self, codes: Planes, states: Planes) -> tuple[Planes, Planes]:
        """Return the planes of the terms, and by tie and state the lanes in which it is violated.

        It is cheap to break a tie where the partner can follow, and dear where it cannot. `codes` are those
        of `CodeReader.read_planes`, and `states` has the lanes of each state.
        """
        answers = [entry.slot.answers for entry in self._entries]
        if (sizes := list(map(len, answers))) != self._answer_sizes:
            counts = np.array(sizes)[:, None] // self._table.plane_size
            rows = np.where(
                self._supports < 0, self._default_rows, self._supports + 2 + counts.cumsum(0) - counts
            )
            self._answer_sizes, self._answer_rows = sizes, np.where(counts, rows, NO_LANE_ROW)
        planes = self._table.get_planes(b"".join([self._table.constant_planes, *answers]))
        first, last = planes.take(self._answer_rows, axis=0)
        self._is_blocked = first & last
        is_violated = ~unite_planes(codes.take(self._support_rows, axis=0))
        is_broken = np.bitwise_or.reduce(is_violated & states.take(self._states, axis=0), axis=1)
        terms = np.empty((3, *is_violated.shape), np.uint8)
        np.bitwise_and(is_violated, self._is_blocked, terms[2])
        np.bitwise_xor(is_violated, terms[2], terms[0])
        np.bitwise_and(terms[0], is_broken[:, None], terms[1])
        terms[0] ^= terms[1]
        return terms.reshape(-1, terms.shape[-1]), is_violated

    def find_broken_lanes(self, is_violated: Planes, states: Planes) -> Planes:
        """Return, by group, the lanes in which `states` violate a tie. `read_planes` gave `is_violated`."""
        planes = np.bitwise_or.reduce(is_violated & states.take(self._states, axis=0), axis=1)
        lanes = np.zeros((len(self._groups), planes.shape[1]), np.uint8)
        for index, plane in zip(self._tie_groups.tolist(), planes, strict=True):
            lanes[index] |= plane
        return lanes

    def measure_refusals(self, is_violated: Planes, states: Planes, chosen: Planes) -> Costs:
        """Return, by tie, the share of the lanes in which `states` violate it and the `chosen` ones still do.

        Only those raise its weights. Every move breaks a tie, so counting that would soon freeze its cells.
        """
        before, after = (
            np.bitwise_or.reduce(is_violated & each.take(self._states, axis=0), axis=1)
            for each in (states, chosen)
        )
        return count_lanes(before & after) / np.float32(8 * before.shape[1])

    def measure_blocked_choices(self, is_violated: Planes, chosen: Planes) -> Costs:
        """Return, by tie and state, the share of the lanes that have `chosen` it although it is blocked."""
        planes = is_violated & self._is_blocked & chosen.take(self._states, axis=0)
        return count_lanes(planes.reshape(-1, planes.shape[2])) / np.float32(8 * planes.shape[2])

    def build_answers(self, is_blocked: Planes) -> dict[CellLanes, Answers]:
        """`is_blocked` has, by state, the lanes in which an edge other than a tie is violated."""
        self._step_count += 1
        index = self._answer_index if self._step_count % _FORWARDING_PERIOD else self._answer_index[:1]
        size = is_blocked.shape[1]
        planes = np.concatenate((is_blocked, self._is_blocked.reshape(-1, size)))
        first, last = unite_planes(planes.take(index, axis=0))
        data, start = (first & last).tobytes(), 0
        answers: dict[CellLanes, Answers] = {}
        for entry, block in zip(self._entries, self._answer_blocks, strict=True):
            end = start + block.shape[2] * size
            answers.setdefault(entry.member, {})[entry.neighbour[0]], start = data[start:end], end
        return answers


def add_answers(
    items: Iterable[AddressedItem], answers: Answers, plane_size: int, has_moved: bool
) -> Iterator[AddressedItem]:
    """Yield a member's `items` with its `answers`. Unless it `has_moved`, omit the other receivers."""
    for names, item in items:
        if has_moved and (others := tuple([name for name in names if name not in answers])):
            yield others, item
        for name in filter(answers.__contains__, names):
            data = answers[name]
            if None in item.channels or len(data) != plane_size * len(item.channels):
                planes = [
                    b"" if each is None else data[code * plane_size : (code + 1) * plane_size]
                    for code, each in enumerate(item.channels)
                ]
                data = b"".join([each.ljust(plane_size, b"\0") for each in planes])
            yield (name,), replace(item, answers=data)
