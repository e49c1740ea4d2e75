"""One cell's values in all lanes, and the move rule: noisy min-conflicts with constraint weighting.

A lane is one local search. In each lane where the cell is in conflict, it takes the channel whose cost plus
Gumbel noise is least, and raises the `weights` of what it violates. The arrays of a step are by channel and
lane, because NumPy is fast only along a long last axis.
"""

from collections.abc import Callable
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


class Choice(NamedTuple):
    moves: Moves
    is_blocked: Flags
    """For each of `moves.lanes`: whether no channel was free."""
    partner_moves: Moves | None


class Lanes:
    def __init__(self, value: int, rules: MoveRules, options: LaneOptions, random: Random) -> None:
        """Start with one lane, in which the cell has the channel at index `value`."""
        self.rules = rules
        self.groups: list[EdgeGroup] = []
        self.values: Indices = np.full(1, value, np.intp)
        self.costs: Costs = np.zeros(1, np.float32)
        """By lane: the sum over the steps. It is positive if any had a conflict or a channel to restore."""
        self.has_work = True
        """False if the next step would find no conflict and make no move."""
        self.is_waiting = np.zeros(1, np.bool_)
        """By lane: whether the cell just caused a conflict, which the neighbour gets for one tick."""
        self._choice_count = 0
        self._options = options
        self._random = random
        channel_count = len(rules.channel_costs)
        self._indices = np.arange(channel_count, dtype=np.min_scalar_type(channel_count))[:, None]

    def resample(self, sources: Indices) -> None:
        """Replace the lanes by copies of the lanes at `sources`."""
        self.values = self.values.take(sources)
        self.is_waiting = self.is_waiting.take(sources)
        self.costs = self.costs.take(sources)

    def step(self, may_restore: Flags | None, partner: Partner | None) -> Choice | None:
        """Move in the lanes with a conflict, and return to the initial channel in those that `may_restore`.

        Return None if there was nothing to choose. Afterwards `has_work` says whether to step again.
        """
        is_conflicted, options = self._find_conflicts(), self._options
        self.has_work = bool(np.count_nonzero(is_conflicted))
        is_drawn = draw_flags(len(is_conflicted), options.move_probability, self._random)
        is_due = is_conflicted > self.is_waiting
        is_due &= is_drawn
        self.is_waiting.fill(False)
        self.costs += is_conflicted
        if not len(lanes := (is_due if may_restore is None else is_due | may_restore).nonzero()[0]):
            return None
        costs, previous = self._compute_costs(lanes), self.values.take(lanes)
        channel_costs, positions = self.rules.channel_costs, np.arange(len(lanes))
        if partner is not None:
            answers, partner_costs = partner.lanes._choose_answers(lanes, partner.supports)
            costs += partner_costs
            channel_costs = channel_costs + partner.lanes.rules.channel_costs.take(answers)
        is_blocked = np.minimum.reduce(costs) > 0
        noisy_costs = self._draw_noise(costs, is_blocked)
        noisy_costs += costs
        noisy_costs += channel_costs
        held = previous * len(lanes) + positions
        noisy_costs.ravel()[held] += costs.take(held) * options.staying_cost
        is_least = (noisy_costs == np.minimum.reduce(noisy_costs)).view(np.uint8)
        chosen = np.maximum.reduce(is_least * self._indices).astype(np.intp)
        if may_restore is not None and (initial := self.rules.initial) is not None:
            is_restored = may_restore.take(lanes) & (costs[initial] == 0)
            if partner is not None and (partner_initial := partner.lanes.rules.initial) is not None:
                is_lost = answers[initial] != partner_initial
                is_restored &= ~is_lost | (partner.lanes.values.take(lanes) != partner_initial)
            self.costs[lanes] += is_restored
            self.has_work |= bool(np.count_nonzero(is_restored))
            is_restored &= is_drawn.take(lanes)
            chosen = np.where(is_restored, initial, np.where(is_due.take(lanes), chosen, previous))
        chosen_costs = costs.take(chosen * len(lanes) + positions)
        self.costs[lanes] += chosen_costs
        is_violated = chosen_costs > 0
        if (is_allowed := self.rules.allow_values(chosen)) is not True:
            chosen = np.where(is_allowed, chosen, previous)
        partner_moves = None
        if partner is not None:
            held = partner.lanes.values.take(lanes)
            answers = np.where(is_due.take(lanes) | (chosen != previous), answers[chosen, positions], held)
            is_allowed &= partner.lanes.rules.allow_values(answers)
            partner_moves = partner.lanes._apply_moves(
                lanes, held, np.where(is_allowed, answers, held), is_violated
            )
            chosen = np.where(is_allowed, chosen, previous)
        return Choice(self._apply_moves(lanes, previous, chosen, is_violated), is_blocked, partner_moves)

    def _find_conflicts(self) -> Flags:
        if not self.groups:
            return np.zeros(len(self.values), np.bool_)
        is_conflicted = self.groups[0].find_conflicts(self.values)
        for group in self.groups[1:]:
            is_conflicted |= group.find_conflicts(self.values)
        return is_conflicted

    def _compute_costs(self, lanes: Indices) -> Costs:
        """Return the weight of the violations by channel index and lane of `lanes`, in a new array."""
        if len(lanes) > 1 and len(self.groups) == 1:
            costs = self.groups[0].compute_costs(lanes)
            return costs if costs.shape[1] > 1 else costs.repeat(len(lanes), axis=1)
        costs = np.zeros((len(self._indices), len(lanes)), np.float32)
        for group in self.groups:
            costs += group.compute_costs(lanes)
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

    def _draw_noise(self, costs: Costs, is_blocked: Flags) -> Costs:
        """A lane with a free channel gets little noise, or it would spread conflicts over light edges."""
        options = self._options
        scales: Costs = np.add.reduce(costs)
        scales *= is_blocked
        scales *= options.relative_temperature / len(costs)
        scales += options.temperature
        return draw_gumbel(costs.size, self._random).reshape(costs.shape) * scales

    def _apply_moves(self, lanes: Indices, previous: Indices, chosen: Indices, is_violated: Flags) -> Moves:
        """`is_violated` says, for each of `lanes`, whether the move is known to cause a conflict."""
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
        self.is_waiting[moves.moved_lanes] = is_violated.take(moved)
        return moves
