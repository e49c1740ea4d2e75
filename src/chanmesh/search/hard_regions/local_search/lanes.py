"""One cell's values in all lanes, and the move rule: noisy min-conflicts with constraint weighting.

A lane is one local search. In each lane where the cell is in conflict, it takes the channel whose cost plus
Gumbel noise is least, and raises the `weights` of what that channel still violates.
"""

from collections.abc import Callable
from random import Random
from typing import NamedTuple

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import (
    Costs,
    Flags,
    Indices,
    draw_gumbel,
    draw_uniform,
    multiply_matrices,
)
from chanmesh.search.hard_regions.local_search.weights import EdgeGroup, Moves
from chanmesh.search.options import LaneOptions


class MoveRules(NamedTuple):
    """What a cell's moves depend on besides its edges."""

    channel_costs: Costs
    initial: int | None
    """The index of a channel that the cell returns to wherever that is free."""
    allow_values: Callable[[Indices], Flags | bool]
    """Returns which of the given values it may take."""


class Partner(NamedTuple):
    """An own cell that follows each move of a cell, in the same lanes."""

    lanes: "Lanes"
    supports: Indices
    """By channel index of the leading cell: the partner's channel indices that fit it."""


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
        self._is_waiting = np.zeros(1, np.bool_)
        """By lane: whether the cell has just moved, and leaves its conflict to the neighbour for one tick."""
        self._options = options
        self._random = random
        self._ones = np.ones(len(rules.channel_costs), np.float32)

    def resample(self, sources: Indices) -> None:
        """Replace the lanes by copies of the lanes at `sources`."""
        self.values = self.values.take(sources)
        self._is_waiting = self._is_waiting.take(sources)
        self.costs = self.costs.take(sources)

    def step(self, may_restore: Flags | None, partner: Partner | None) -> Choice | None:
        """Move in the lanes with a conflict, and return to the initial channel in those that `may_restore`.

        Return None if there was nothing to choose. Afterwards `has_work` says whether to step again.
        """
        is_conflicted = self._find_conflicts()
        is_due = is_conflicted > self._is_waiting
        self._is_waiting[:] = False
        self.has_work = bool(np.count_nonzero(is_conflicted))
        if self.has_work:
            self.costs += is_conflicted
        if may_restore is not None:
            is_due |= may_restore
        if not len(lanes := is_due.nonzero()[0]):
            return None
        costs, previous = self._compute_costs(lanes), self.values.take(lanes)
        channel_costs, positions = self.rules.channel_costs, np.arange(len(lanes))
        if partner is not None:
            answers, partner_costs = partner.lanes._choose_answers(lanes, partner.supports)
            costs = costs + partner_costs
            channel_costs = channel_costs + partner.lanes.rules.channel_costs.take(answers)
        is_blocked = costs[positions, costs.argmin(axis=1)] > 0
        chosen = (self._draw_noise(costs, is_blocked) + costs + channel_costs).argmin(axis=1)
        is_moving = draw_uniform(len(lanes), self._random) < self._options.move_probability
        if may_restore is not None and (initial := self.rules.initial) is not None:
            is_restored = may_restore.take(lanes) & (costs[:, initial] == 0)
            if partner is not None and (partner_initial := partner.lanes.rules.initial) is not None:
                is_restored &= (answers[:, initial] == partner_initial) >= (
                    partner.lanes.values.take(lanes) == partner_initial
                )
            chosen[is_restored] = initial
            is_moving &= is_restored | is_conflicted.take(lanes)
            self.costs[lanes] += is_restored
            self.has_work |= bool(np.count_nonzero(is_restored))
        chosen = np.where(is_moving, chosen, previous)
        is_moving &= self.rules.allow_values(chosen)
        partner_moves = None
        if partner is not None:
            held = partner.lanes.values.take(lanes)
            answers = np.where(is_moving, answers[positions, chosen], held)
            is_moving &= partner.lanes.rules.allow_values(answers)
            partner_moves = partner.lanes._apply_moves(lanes, held, np.where(is_moving, answers, held))
        moves = self._apply_moves(lanes, previous, np.where(is_moving, chosen, previous))
        return Choice(moves, is_blocked, partner_moves)

    def _find_conflicts(self) -> Flags:
        if not self.groups:
            return np.zeros(len(self.values), np.bool_)
        is_conflicted = self.groups[0].find_conflicts(self.values)
        for group in self.groups[1:]:
            is_conflicted |= group.find_conflicts(self.values)
        return is_conflicted

    def _compute_costs(self, lanes: Indices) -> Costs:
        """Return the weight of the violations by lane of `lanes` and channel index."""
        costs = self.groups[0].compute_costs(lanes) if self.groups else 0 * self._ones
        for group in self.groups[1:]:
            costs = costs + group.compute_costs(lanes)
        return costs if costs.ndim == 2 else np.tile(costs, (len(lanes), 1))

    def _choose_answers(self, lanes: Indices, supports: Indices) -> tuple[Indices, Costs]:
        """Return, by lane and channel index of the leading cell, the best of `supports` and its cost."""
        costs = self._compute_costs(lanes)
        totals = costs + self.rules.channel_costs
        first, second = supports.T
        is_second = totals.take(second, axis=1) < totals.take(first, axis=1)
        return (
            np.where(is_second, second, first),
            np.where(is_second, costs.take(second, axis=1), costs.take(first, axis=1)),
        )

    def _draw_noise(self, costs: Costs, is_blocked: Flags) -> Costs:
        """A lane with a free channel gets little noise, or it would spread conflicts over light edges."""
        options = self._options
        scales = multiply_matrices(costs, self._ones)
        scales *= is_blocked
        scales *= options.relative_temperature / len(self._ones)
        scales += options.temperature
        return draw_gumbel(costs.size, self._random).reshape(costs.shape) * scales[:, None]

    def _apply_moves(self, lanes: Indices, previous: Indices, chosen: Indices) -> Moves:
        has_moved = chosen != previous
        moves = Moves(lanes, previous, chosen, has_moved.nonzero()[0])
        for group in self.groups:
            self.costs[lanes] += group.record_moves(moves)
        self.values[lanes] = chosen
        self._is_waiting[lanes] = has_moved
        return moves
