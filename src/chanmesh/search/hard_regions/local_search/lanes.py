"""One cell's values in all lanes, and the move rule: noisy min-conflicts with constraint weighting.

A lane is one local search. In each lane where the cell is in conflict, it takes the channel whose cost plus
Gumbel noise is least, and raises the `weights` of what it violates. The arrays of a step are by channel and
lane, because NumPy is fast only along a long last axis.
"""

from collections.abc import Callable, Iterable, Sequence
from functools import reduce
from operator import or_
from random import Random
from typing import NamedTuple

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import (
    Costs,
    Flags,
    Indices,
    draw_flags,
    draw_gumbel,
)
from chanmesh.search.hard_regions.local_search.ties import Ties
from chanmesh.search.hard_regions.local_search.weights import EdgeGroup, Moves
from chanmesh.search.options import LaneOptions


class MoveRules(NamedTuple):
    """What a cell's moves depend on besides its edges."""

    channel_costs: Costs
    """By channel index, as one column."""
    initial: int | None
    """The index of a channel that the cell returns to wherever that is free."""
    allow_values: Callable[[Indices], Flags | bool]
    """Returns which of the given values it may take."""


class Partner(NamedTuple):
    """An own cell that follows each move of a cell, in the same lanes."""

    lanes: "Lanes"
    supports: Indices
    """Two rows, by channel index of the leading cell: the partner's channel indices that fit it."""
    is_covered: bool
    """Whether the leading cell also moves for the partner's conflicts, in place of the partner's own step."""


class Choice(NamedTuple):
    moves: Moves
    is_blocked: Flags
    """For each of `moves.lanes`: whether no channel was free."""
    partner_moves: list[Moves]


class Lanes:
    def __init__(self, value: int, rules: MoveRules, options: LaneOptions, random: Random) -> None:
        """Start with one lane, in which the cell has the channel at index `value`."""
        self.rules = rules
        self.groups: list[EdgeGroup] = []
        self.ties: Ties | None = None
        self.values: Indices = np.full(1, value, np.intp)
        self.costs: Costs = np.zeros(1, np.float32)
        """By lane: the sum over the steps. It is positive if any had a conflict or a channel to restore."""
        self.has_work = True
        """False if the next step would find no conflict and make no move."""
        self.waits = np.zeros(1, np.uint8)
        """By lane: a bit for each tick after a move in which the cell leaves a conflict to the neighbour."""
        self._choice_count = 0
        self._options = options
        self._random = random
        channel_count = len(rules.channel_costs)
        self._indices = np.arange(channel_count, dtype=np.min_scalar_type(channel_count))[:, None]

    def resample(self, sources: Indices) -> None:
        """Replace the lanes by copies of the lanes at `sources`."""
        self.values = self.values.take(sources)
        self.waits = self.waits.take(sources)
        self.costs = self.costs.take(sources)

    def step(self, may_restore: Flags | None, partners: Sequence[Partner]) -> Choice | None:
        """Move in the lanes with a conflict, and return to the initial channel in those that `may_restore`.

        Return None if there was nothing to choose. Afterwards `has_work` says whether to step again.
        """
        is_conflicted, options = self._find_conflicts(), self._options
        for partner in partners:
            if partner.is_covered:
                is_conflicted |= partner.lanes._find_conflicts()
        self.has_work = bool(np.count_nonzero(is_conflicted))
        movers = [self, *[partner.lanes for partner in partners]]
        is_broken = _find_broken_lanes(movers) if self.has_work else None
        is_drawn = draw_flags(len(is_conflicted), options.move_probability, self._random)
        if is_broken is not None:
            is_drawn |= is_broken
        is_due = is_conflicted > self.waits
        is_due &= is_drawn
        self.waits >>= 1
        self.costs += is_conflicted
        if not len(lanes := (is_due if may_restore is None else is_due | may_restore).nonzero()[0]):
            return None
        costs, previous = self._compute_costs(lanes), self.values.take(lanes)
        channel_costs, positions = self.rules.channel_costs, np.arange(len(lanes))
        answer_tables = []
        for partner in partners:
            answers, partner_costs = partner.lanes._choose_answers(lanes, partner.supports)
            answer_tables.append((partner.lanes, answers))
            costs += partner_costs
            channel_costs = channel_costs + partner.lanes.rules.channel_costs.take(answers)
        is_blocked = np.minimum.reduce(costs) > 0
        temperature = options.relative_temperature if is_broken is None else options.tie_temperature
        noisy_costs = self._draw_noise(costs, is_blocked, temperature)
        noisy_costs += costs
        noisy_costs += channel_costs
        is_least = (noisy_costs == np.minimum.reduce(noisy_costs)).view(np.uint8)
        chosen = np.maximum.reduce(is_least * self._indices).astype(np.intp)
        if may_restore is not None and (initial := self.rules.initial) is not None:
            is_restored = may_restore.take(lanes) & (costs[initial] == 0)
            for other, answers in answer_tables:
                if (other_initial := other.rules.initial) is not None:
                    is_kept = answers[initial] == other_initial
                    is_restored &= is_kept | (other.values.take(lanes) != other_initial)
            self.costs[lanes] += is_restored
            self.has_work |= bool(np.count_nonzero(is_restored))
            is_restored &= is_drawn.take(lanes)
            chosen = np.where(is_restored, initial, np.where(is_due.take(lanes), chosen, previous))
        self.costs[lanes] += costs.take(chosen * len(lanes) + positions)
        if (is_allowed := self.rules.allow_values(chosen)) is not True:
            chosen = np.where(is_allowed, chosen, previous)
        partner_moves = []
        if partners:
            is_followed = is_due.take(lanes) | (chosen != previous)
            choices = []
            for other, answers in answer_tables:
                held = other.values.take(lanes)
                choices.append((other, held, np.where(is_followed, answers[chosen, positions], held)))
                is_allowed &= other.rules.allow_values(choices[-1][2])
            chosen = np.where(is_allowed, chosen, previous)
            partner_moves = [
                other._apply_moves(lanes, held, np.where(is_allowed, values, held))
                for other, held, values in choices
            ]
        moves = self._apply_moves(lanes, previous, chosen)
        if is_broken is not None and (is_broken := _find_broken_lanes(movers)) is not None:
            moved_lanes = lanes.take(moves.moved)
            for each in movers:  # The other end follows a tick later, and either datagram may be a tick late.
                each.waits[moved_lanes[is_broken.take(moved_lanes)]] = 0b111
        return Choice(moves, is_blocked, partner_moves)

    def _find_conflicts(self) -> Flags:
        if not self.groups:
            return np.zeros(len(self.values), np.bool_)
        is_conflicted = self.groups[0].find_conflicts(self.values)
        for group in self.groups[1:]:
            is_conflicted |= group.find_conflicts(self.values)
        return is_conflicted

    def _compute_costs(self, lanes: Indices) -> Costs:
        """Return the weight of the violations by channel index and lane of `lanes`, in a new array."""
        costs = self.groups[0].compute_costs(lanes) if self.groups else None
        if costs is None or costs.shape[1] == 1:
            column, costs = costs, np.zeros((len(self._indices), len(lanes)), np.float32)
            costs += 0 if column is None else column
        for group in self.groups[1:]:
            costs += group.compute_costs(lanes)
        if self.ties is not None:
            self.ties.adjust_costs(costs, lanes, self.values.take(lanes))
        return costs

    def _choose_answers(self, lanes: Indices, supports: Indices) -> tuple[Indices, Costs]:
        """Return, by channel index of the leading cell and lane, the best of `supports` and its cost."""
        costs, (first, second) = self._compute_costs(lanes), supports
        first_costs, second_costs = costs.take(supports, axis=0)
        channel_costs = self.rules.channel_costs
        is_second = second_costs + (channel_costs[second] - channel_costs[first]) < first_costs
        return first[:, None] + is_second * (second - first)[:, None], np.where(
            is_second, second_costs, first_costs
        )

    def _draw_noise(self, costs: Costs, is_blocked: Flags, relative_temperature: float) -> Costs:
        """A lane with a free channel gets little noise, or it would spread conflicts over light edges."""
        options = self._options
        scales: Costs = np.add.reduce(costs)
        scales *= is_blocked
        scales *= relative_temperature / len(costs)
        scales += options.temperature
        return draw_gumbel(costs.size, self._random).reshape(costs.shape) * scales

    def _apply_moves(self, lanes: Indices, previous: Indices, chosen: Indices) -> Moves:
        moved, options = (chosen != previous).nonzero()[0], self._options
        moves = Moves(lanes, chosen, moved, lanes.take(moved), chosen.take(moved))
        self._choice_count += 1
        if self._choice_count % options.weight_interval == 0:
            counts = np.ones(len(lanes) + len(moved), np.float32)
            counts[: len(lanes)] = 1 / options.move_probability
            values = np.concatenate((previous, moves.moved_values))
            for group in self.groups:
                group.raise_weights(moves, values, counts)
        for group in self.groups:
            group.record_moves(moves)
        self.values[moves.moved_lanes] = moves.moved_values
        self.waits[moves.moved_lanes] = 1
        return moves


def _find_broken_lanes(movers: Iterable[Lanes]) -> Flags | None:
    """Return the lanes in which one of `movers` violates a tie, or None if they have none."""
    rows = [each.ties.find_broken_lanes(each.values) for each in movers if each.ties is not None]
    present = [row for row in rows if row is not None]
    return reduce(or_, present) if present else None
