"""Breakout: weighted min-conflicts, which ignores priorities and derives no nogoods.

On each tick, every cell in conflict takes its cheapest channel, or raises the weights of its violated
constraints and rules if it has no cheaper one. Weights decay. They are private to this agent, so nothing but
candidate values is sent. Both ends of a conflict may move, so each does only with some probability.
"""

from collections.abc import Hashable, Mapping
from math import exp
from random import Random
from typing import NamedTuple

from chanmesh.search.priority import TOP_RANK
from chanmesh.search.problem import Cell, LocalProblem, iterate_bits

TICK_S = 0.06
"""About one hop of the reference WAN. Faster ticks would act on views that are already stale."""
_MOVE_PROBABILITY = 0.6
_MAX_VISITS_PER_TICK = 2


class Weighting(NamedTuple):
    increment: float
    """Added per tick to a violated constraint's weight, which starts at 1."""
    decay_per_s: float


class Breakout:
    def __init__(
        self, problem: LocalProblem, weighting: Weighting, excluded: Mapping[Cell, int], random: Random
    ) -> None:
        """Every cell has a value. `excluded` are the channels that nogoods rule out unconditionally."""
        self._problem = problem
        self._weighting = weighting
        self._excluded = excluded
        self._random = random
        self._weights: dict[Hashable, tuple[float, float]] = {}
        """(weight above 1, when it was set) by arc, or by (cell, index of its rule)."""
        self.next_tick_at = 0.0

    def run_tick(self, now: float) -> int:
        """Visit the cells in conflict, and return how many moves they made."""
        problem = self._problem
        self.next_tick_at = now + TICK_S * self._random.uniform(0.75, 1.25)
        queue = list(problem.unchecked_cells | dict.fromkeys(arc.cell for arc in problem.violated_arcs))
        self._random.shuffle(queue)
        visit_counts = dict.fromkeys(queue, 1)
        move_count = 0
        for cell in queue:
            rule_masks = _list_rule_masks(cell)
            if self._move_cell(cell, rule_masks, now):
                move_count += 1
                # Own cells answer within the tick, so the second cell of a duplex pair follows at once.
                for (_, _, cells), mask in zip(cell.rules, rule_masks, strict=True):
                    for other in cells if mask & cell.value else ():
                        problem.unchecked_cells[other] = None
                        if other is not cell and visit_counts.get(other, 0) < _MAX_VISITS_PER_TICK:
                            visit_counts[other] = visit_counts.get(other, 0) + 1
                            queue.append(other)
            if not any(mask & cell.value for mask in rule_masks):
                problem.unchecked_cells.pop(cell, None)
        return move_count

    def _get_extra_weight(self, key: Hashable, now: float) -> float:
        weight, set_at = self._weights[key]
        return weight * exp((set_at - now) * self._weighting.decay_per_s)

    def _move_cell(self, cell: Cell, rule_masks: list[int], now: float) -> bool:
        value, weights = cell.value, self._weights
        allowed = cell.full_mask & ~self._excluded.get(cell, 0)
        masks: list[tuple[Hashable, int]] = [((cell, index), mask) for index, mask in enumerate(rule_masks)]
        has_peer_conflict = False
        for arc in cell.arcs:
            masks.append((arc, arc.mask))
            if arc.peer.rank == TOP_RANK:
                allowed &= ~arc.mask
            elif arc.mask & value:
                has_peer_conflict = True
        violated = [key for key, mask in masks if mask & value]
        if not violated:
            return False
        # A mask of most channels, as an offset has, is counted as a discount on the rest.
        costs = [0.0] * len(cell.channels)
        half_count, full_mask = len(costs) // 2, cell.full_mask
        for key, mask in masks:
            weight = 1.0 + self._get_extra_weight(key, now) if key in weights else 1.0
            if mask.bit_count() > half_count:
                mask, weight = full_mask & ~mask, -weight
            while mask:
                index = mask.bit_length() - 1
                costs[index] += weight
                mask ^= 1 << index
        alternatives = list(iterate_bits(allowed & ~value))
        lowest_cost = min([costs[index] for index in alternatives], default=None)
        if lowest_cost is not None and (
            lowest_cost < costs[value.bit_length() - 1] - 1e-6 or not allowed & value
        ):
            if has_peer_conflict and self._random.random() >= _MOVE_PROBABILITY:
                return False
            best = self._random.choice([index for index in alternatives if costs[index] < lowest_cost + 1e-6])
            self._problem.assign_value(cell, 1 << best)
            return True
        for key in violated:
            extra_weight = self._get_extra_weight(key, now) if key in weights else 0.0
            weights[key] = (extra_weight + self._weighting.increment, now)
        return False


def _list_rule_masks(cell: Cell) -> list[int]:
    return [
        cell.compute_mask(rule.get_conflicts(index, [other.channel for other in cells]))
        for rule, index, cells in cell.rules
    ]
