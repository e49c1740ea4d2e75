"""The move rule: min-conflicts with constraint weighting, for several groups of one agent in all lanes.

In each lane where a group is in conflict, it takes a random one of the states of least cost (see `terms`),
and raises the `weights` of what it violates. Every array over the lanes is a plane of one bit for each lane,
and one step has the same NumPy calls for any number of groups.
"""

from collections.abc import Sequence
from random import Random
from typing import NamedTuple

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import (
    ALL_LANES_ROW,
    Costs,
    Flags,
    Indices,
    Planes,
    accumulate_planes,
    count_lanes,
    draw_gumbel,
    draw_planes,
    resample_planes,
    sum_planes,
    unite_planes,
)
from chanmesh.search.hard_regions.local_search.cell_lanes import CellLanes
from chanmesh.search.hard_regions.local_search.code_table import CodeReader, CodeTable
from chanmesh.search.hard_regions.local_search.edges import CellId
from chanmesh.search.hard_regions.local_search.groups import Group
from chanmesh.search.hard_regions.local_search.joint_edges import JointEdges
from chanmesh.search.hard_regions.local_search.states import States
from chanmesh.search.hard_regions.local_search.terms import MIN_DEPTH, TermList, Terms
from chanmesh.search.hard_regions.local_search.ties import Answers, Ties
from chanmesh.search.hard_regions.local_search.weights import Weights
from chanmesh.search.options import LaneOptions

_MOVE_PROBABILITY = 0.75
"""Below 1, so that two cells that moved at once do not keep doing so."""
_MAX_BLOCKER_COUNT = 2
"""A state that more edges block is no reason to invite their cells. A hub's cell would invite hundreds."""
_GROWTH_STEP_COUNT = 16
"""For this many steps, a new batch looks for blocking cells in each step, and then with the weights."""
_TIE_WAIT_COUNT = 2
"""The other end of a tie follows a tick later, and one of the two datagrams may be a tick late."""
_FREE_WAIT_COUNT = 3
"""After a move to a free state, so that a conflict that arrives meanwhile does not undo the move."""
_MAX_SAMPLE_SIZE = 128
"""The bytes of each plane in which the violations are counted for the weights."""
_MAX_UNPACKED_SIZE = 2**20


class Step(NamedTuple):
    changed_members: list[CellLanes]
    """The members that have moved or earned a channel."""
    blocking_cells: list[CellId]
    answers: dict[CellLanes, Answers]


class _View(NamedTuple):
    """The lanes at the start of a step."""

    planes: Planes
    """The planes that the terms refer to."""
    states: Planes
    """By state, numbered through all groups."""
    tie_violations: Planes | None


class Batch:
    def __init__(
        self, groups: Sequence[Group], table: CodeTable, options: LaneOptions, random: Random
    ) -> None:
        """`update_violations` must follow."""
        self.groups = groups
        self.has_work = True
        """False if the next step would find no conflict and make no move."""
        self._table = table
        self._options = options
        self._random = random
        self._states = States(groups, table)
        self._shape = self._states.shape
        self._weights = weights = Weights(groups, self._shape[1], options)
        self._entries = [entry for group in groups for entry in group.member_edges.values()]
        self._joint = self._ties = None
        if any(group.joint_edges for group in groups):
            self._joint = JointEdges(groups, weights.first_rows, self._shape[1])
        if any(entry.is_tie for entry in self._entries):
            self._ties = Ties(groups, weights.first_rows, self._shape[1], table, options)
        wait_count = _FREE_WAIT_COUNT if self._ties is None else _TIE_WAIT_COUNT + 1
        self._waits: Planes = np.zeros((wait_count, len(groups), table.plane_size), np.uint8)
        """By coming tick and group: the lanes in which it leaves a conflict to the neighbour."""
        self._step_count, self._depth = 0, MIN_DEPTH
        self.has_new_weights = True
        for group in groups:
            group.has_new_layout, group.has_new_violations = False, True

    # Changes between the steps

    def update_violations(self) -> None:
        """Read what `Group.refresh_edges` has changed, and the members' codes."""
        slots = [*self._states.slots, *[entry.slot for entry in self._entries]]
        reader = CodeReader(
            self._table, slots if self._joint is None else [*slots, *self._joint.iterate_slots()]
        )
        first_planes = [0 if entry.is_tie else reader.first_rows[entry.slot] for entry in self._entries]
        columns = self._weights.list_tuples(first_planes)
        lists, plane_count = [TermList(*columns, np.ones(len(columns[0]), np.float32))], reader.row_count
        if self._joint is not None:
            joint_terms, count = self._joint.list_terms(reader, plane_count)
            lists, plane_count = [*lists, joint_terms], plane_count + count
        self._tuple_count = sum([len(each.states) for each in lists])
        """The terms that precede those of the ties."""
        if self._ties is not None:
            lists.append(self._ties.list_terms(reader, plane_count))
        terms = lists[0] if len(lists) == 1 else TermList(*map(np.concatenate, zip(*lists, strict=True)))
        self._fixed_states = self._weights.blocker_counts.ravel().nonzero()[0]
        """Each has one further term, for the sum of its fixed edges."""
        states = np.concatenate((terms.states, self._fixed_states))
        planes = np.concatenate((terms.planes, np.full(len(self._fixed_states), ALL_LANES_ROW)))
        self._reader, self._term_list = reader, terms
        self._terms = Terms(states, planes, self._shape, self._options, self._random)
        if self._ties is not None:
            numbers = np.arange(len(states))
            is_tie = (numbers >= self._tuple_count) & (numbers < len(terms.states))
            self._own_side_index = self._terms.index_subset(~is_tie)
        self._states.update_codes(reader)
        if self._ties is not None:
            self._states.set_support_counts(self._ties.count_supports())
        self.has_work = self.has_new_weights = True
        for group in self.groups:
            group.has_new_violations = False

    def _update_levels(self, is_restoring: bool) -> None:
        """Round the weights, and draw the order in which states of equal cost are taken."""
        weights, terms, states = self._weights, self._term_list, self._states
        term_weights = weights.tuple_weights.take(terms.weight_indices)
        term_weights *= weights.edge_weights.take(terms.edge_rows)
        if self._joint is not None or self._ties is not None:
            term_weights *= terms.factors
        if weights.has_fixed_edges:
            fixed_weights = weights.compute_fixed_costs().take(self._fixed_states)
            term_weights = np.concatenate((term_weights, fixed_weights))
        keys = draw_gumbel(self._shape, self._random) * self._options.temperature
        keys += states.order_costs
        if is_restoring:  # In a hard town, the bias takes a tenth more ticks.
            keys += states.state_costs
        order = keys.argsort(axis=1)
        self._ordered_states = (order + states.first_states).T
        """The ordered states, indexed by position and group."""
        positions = order.argsort(axis=1) * self._shape[0] + np.arange(self._shape[0])[:, None]
        self._positions = np.add.outer((0, order.size), positions.ravel())
        """By state: its two rows among the candidates of `_choose_states`."""
        self._terms.set_weights(term_weights, states.min_costs, self._ordered_states, self._depth)
        self.has_new_weights = False

    def resample(self, sources: Indices) -> None:
        """Replace the lanes by copies of the lanes at `sources`, as the table has."""
        waits = self._waits
        self._waits = resample_planes(waits.reshape(-1, waits.shape[2]), sources).reshape(
            *waits.shape[:2], -1
        )
        self.has_work |= self._ties is not None

    def scale_weights(self, factor: float) -> None:
        """Multiply the excess of the weights by `factor`."""
        self._weights.scale_excess(factor)
        self.has_new_weights |= not factor

    def delay_group(self, group: Group, is_delayed: Flags | None = None) -> None:
        """Make `group` skip the next step in the lanes that `is_delayed`, by default in all."""
        self._waits[0, self.groups.index(group)] |= 255 if is_delayed is None else np.packbits(is_delayed)

    # Totals

    def count_conflicts(self, is_exact: bool) -> Costs:
        """Return, by lane, the groups with a conflict, or if `is_exact` the ends of the violated edges.

        A fixed edge counts twice, as its other end counts none.
        """
        view, terms = self._read_lanes(), self._term_list
        if not is_exact:
            is_blocked = unite_planes(view.planes.take(self._terms.get_index(), axis=0))
            return sum_planes(
                np.ones(self._shape[0], np.float32), ~self._unite_states(view.states & ~is_blocked)
            )
        counts = sum_planes(np.ones(self._shape[0], np.float32), ~self._unite_states(view.states))
        counts += sum_planes(2 * self._weights.blocker_counts.ravel().astype(np.float32), view.states)
        chunk_size = _MAX_UNPACKED_SIZE // len(counts) + 1
        for start in range(0, len(terms.states), chunk_size):
            planes = view.planes.take(terms.planes[start : start + chunk_size], axis=0)
            planes &= view.states.take(terms.states[start : start + chunk_size], axis=0)
            counts += np.add.reduce(np.unpackbits(planes, axis=1), dtype=np.uint32)
        return counts

    def count_retunings(self) -> Costs:
        return self._states.count_retunings(self._reader.read_planes()[0])

    # Steps

    def _read_lanes(self) -> _View:
        codes, bits = self._reader.read_planes()
        states = self._states.find_lanes(codes)
        if self._joint is None and self._ties is None:
            return _View(codes, states, None)
        blocks, tie_violations = [codes], None
        if self._joint is not None:
            blocks.append(self._joint.read_planes(bits))
        if self._ties is not None:
            tie_planes, tie_violations = self._ties.read_planes(codes, states)
            blocks.append(tie_planes)
        return _View(np.concatenate(blocks), states, tie_violations)

    def _unite_states(self, planes: Planes) -> Planes:
        """Return, by group, the union of `planes`, which are by state."""
        lanes: Planes = np.bitwise_or.reduce(planes.reshape(*self._shape, -1), axis=1)
        return lanes

    def _select_lanes(self, planes: Planes, lanes: Planes) -> Planes:
        """Return `planes`, which are by state, within the `lanes` of each group."""
        selected: Planes = planes.reshape(*self._shape, -1) & lanes[:, None]
        return selected.reshape(planes.shape)

    def step(self, lane_costs: Costs, is_restoring: bool, min_violation_rate: float) -> Step:
        """Move in the lanes with a conflict, and add to `lane_costs` in those with any reason to move."""
        if self.has_new_weights:
            self._update_levels(is_restoring)
        view, states, ties = self._read_lanes(), self._states, self._ties
        is_blocked, levels = self._terms.evaluate_planes(view.planes)
        is_free = ~is_blocked
        is_active = ~self._unite_states(view.states & is_free)
        is_drawn = draw_planes(is_active.shape, _MOVE_PROBABILITY, self._random)
        is_following = None
        if ties is not None and view.tie_violations is not None:
            is_following = ties.find_broken_lanes(view.tie_violations, view.states)
            is_drawn = is_drawn | is_following
        is_idle = ~self._waits[0]
        is_drawn = is_drawn & is_idle
        is_restorable = states.find_restorable_lanes(view.states, is_free) if is_restoring else None
        if is_restorable is not None:
            is_active = is_active | is_restorable
        is_unsettled = is_active
        if states.is_avoidable is not None:
            is_unsettled = is_active | self._unite_states(view.states & states.is_avoidable)
        self._waits[:-1] = self._waits[1:]
        self._waits[-1] = 0
        step = Step([], [], {})
        self.has_work = bool(np.count_nonzero(is_unsettled))
        if self.has_work:
            # At a greater depth, a level is a whole violation.
            if self._depth == MIN_DEPTH:
                self._penalize_states(levels, view.states)
            chosen, least_levels = self._choose_states(levels, is_unsettled & is_drawn)
            if is_restorable is not None:
                chosen = states.choose_initial(chosen, is_restorable, is_drawn)
            violations = chosen & is_blocked
            least_levels &= self._unite_states(violations)
            lane_costs += self._terms.sum_costs(least_levels, is_active)
            moves = states.remove_hidden(chosen & ~view.states, step.changed_members)
            self._apply_moves(view, moves, is_free, step.changed_members)
            if is_following is not None:
                self._extend_waits(is_following & self._unite_states(moves))
            self._step_count += 1
            is_counting = self._step_count % self._options.weight_interval == 0
            if (is_counting or self._step_count <= _GROWTH_STEP_COUNT) and states.has_frozen_edges():
                step.blocking_cells.extend(self._take_blocking_cells(view, violations, min_violation_rate))
            if is_counting:
                self._depth = self._terms.adapt_depth(chosen)
                self._raise_weights(view, self._select_lanes(view.states, is_idle) | moves, chosen)
        if ties is not None:
            step.answers.update(
                ties.build_answers(unite_planes(view.planes.take(self._own_side_index, axis=0)))
            )
        return step

    def _penalize_states(self, levels: Planes, present: Planes) -> None:
        """Add a level to the violations of the `present` states, so that a conflict moves on.

        With ties, the states that are not earned get it too, so that the partner's channels are earned first.
        Elsewhere that would delay the values that counting needs.
        """
        is_shown = self._states.is_shown
        penalized = present if is_shown is None or self._ties is None else present | ~is_shown
        levels[1:-1] |= levels[:-2] & penalized.take(self._ordered_states, axis=0)

    def _choose_states(self, levels: Planes, is_due: Planes) -> tuple[Planes, Planes]:
        """Return, by state, the lanes of `is_due` that choose it, and by level and group the least cost."""
        least_levels = np.bitwise_and.reduce(levels, axis=1)
        levels &= ~least_levels[:, None]
        count = self._shape[1]
        # A lane takes its first candidate among a random half of them, or else its first one.
        candidates = np.empty((2 * count + 1, *is_due.shape), np.uint8)
        candidates[0] = 0
        np.bitwise_and(~unite_planes(levels), is_due, candidates[count + 1 :])
        is_offered = draw_planes((count, *is_due.shape), 0.5, self._random)
        if self._states.is_shown is not None:  # A cell with an earned channel that is free earns no other.
            is_shown = self._states.is_shown.take(self._ordered_states, axis=0)
            is_offered = is_offered & (is_shown | least_levels[0])
        np.bitwise_and(candidates[count + 1 :], is_offered, candidates[1 : count + 1])
        unions = accumulate_planes(candidates)
        firsts = (unions[1:] ^ unions[:-1]).reshape(-1, is_due.shape[1])
        return unite_planes(firsts.take(self._positions, axis=0)), least_levels

    def _apply_moves(
        self, view: _View, moves: Planes, is_free: Planes, changed_members: list[CellLanes]
    ) -> None:
        """`moves` has, by state, the lanes that change to it."""
        is_moved = self._unite_states(moves)
        self._states.store_moves(moves, is_moved, changed_members)
        self._waits[0] |= is_moved
        if self._ties is not None and view.tie_violations is not None:
            self._waits[:_TIE_WAIT_COUNT] |= self._ties.find_broken_lanes(view.tie_violations, moves)
        else:  # A cell with a tie must be ready to follow its partner.
            self._waits |= self._unite_states(moves & is_free)

    def _extend_waits(self, is_followed: Planes) -> None:
        """Add a tick to the waits of a random half of `is_followed`, the lanes that left a broken tie.

        Two ends that follow each other at once exchange their channels, and would repeat that forever.
        """
        is_extended = is_followed & draw_planes(is_followed.shape, 0.5, self._random)
        self._waits[1:] |= self._waits[:-1] & is_extended

    def _count_violations(self, view: _View, states: Planes) -> tuple[Costs, Costs | None]:
        """Return the share of a sample of the lanes in `states` that violate each term of no tie.

        With fixed edges, also return the share that has each state.
        """
        terms, size = self._term_list, min(states.shape[1], _MAX_SAMPLE_SIZE)
        start = self._random.randrange(states.shape[1] // size) * size
        states = np.ascontiguousarray(states[:, start : start + size])
        planes = view.planes[:, start : start + size].take(terms.planes[: self._tuple_count], axis=0)
        planes &= states.take(terms.states[: self._tuple_count], axis=0)
        scale = np.float32(1 / (8 * size))
        if not self._weights.has_fixed_edges:
            return count_lanes(planes) * scale, None
        return count_lanes(planes) * scale, count_lanes(states).reshape(self._shape) * scale

    def _sum_by_edge(self, rates: Costs) -> Costs:
        edge_rows = self._term_list.edge_rows[: self._tuple_count]
        return np.bincount(edge_rows, rates, len(self._weights.edge_weights)).astype(np.float32)

    def _raise_weights(self, view: _View, states: Planes, chosen: Planes) -> None:
        """`states` has each group's new state, and its previous one where it does not wait."""
        weights, options = self._weights, self._options
        rates, state_rates = self._count_violations(view, states)
        edge_rates, indices = self._sum_by_edge(rates), self._term_list.weight_indices[: self._tuple_count]
        if self._joint is not None:  # The grades of a penalty share a weight.
            sums = np.bincount(indices, rates)
            indices = (sums > 0).nonzero()[0]
            rates = sums.take(indices).astype(np.float32)
        weights.raise_tuple_weights(indices, rates)
        if self._ties is not None and view.tie_violations is not None:
            rates = self._ties.measure_refusals(view.tie_violations, view.states, chosen)
            edge_rates[self._ties.edge_rows] = options.tie_edge_factor * rates
            rates = self._ties.measure_blocked_choices(view.tie_violations, chosen)
            weights.raise_tuple_weights(self._ties.weight_indices, rates)
        fixed_rates = None if state_rates is None else weights.spread_fixed_rates(state_rates)
        weights.raise_edge_weights(edge_rates, fixed_rates)
        self.has_new_weights = True

    def _take_blocking_cells(self, view: _View, violations: Planes, min_rate: float) -> list[CellId]:
        """Count the edges of the chosen `violations`. Return the cells of the frozen ones at `min_rate`."""
        weights, cells = self._weights, []
        rates, state_rates = self._count_violations(view, violations)
        edge_rates = self._sum_by_edge(rates)
        if state_rates is not None:
            has_limit = [[all(each.has_blocker_limit for each in group.members)] for group in self.groups]
            state_rates[(weights.blocker_counts > _MAX_BLOCKER_COUNT) & has_limit] = 0
            edge_rates = edge_rates + np.add.reduce(weights.spread_fixed_rates(state_rates), axis=1)
        step_count = 1 if self._step_count <= _GROWTH_STEP_COUNT else self._options.weight_interval
        weights.violation_rates += step_count * edge_rates
        rows = (weights.violation_rates >= min_rate).nonzero()[0]
        weights.violation_rates[rows] = 0
        for row, index in zip(rows.tolist(), weights.row_groups.take(rows).tolist(), strict=True):
            cells += self.groups[index].list_blocking_cells(row - weights.first_rows[index])
        return cells
