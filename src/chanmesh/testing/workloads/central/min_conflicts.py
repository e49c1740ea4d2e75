"""Greedy assignment, then min-conflicts repair with breakout weights. It cannot refute."""

import time
from random import Random

from chanmesh.checkers.central_sat import CentralResult, Stopwatch
from chanmesh.checkers.problem import Problem, is_satisfied

UNASSIGNED = -1
RANDOM_WALK_PROBABILITY = 0.002
"""Weights alone never escape a violation that needs two cells of one relation to move."""


class MinConflicts:
    def __init__(self, problem: Problem, seed: int) -> None:
        self._problem = problem
        self._random = Random(seed)
        self.channels = [UNASSIGNED] * len(problem.cells)
        self._weights = [1] * len(problem.relations)
        # Binary separations dominate, so each cell lists them as (relation index, other cell, distance).
        self._separations: list[list[tuple[int, int, int]]] = [[] for _ in problem.cells]
        self._other_relations: list[list[int]] = [[] for _ in problem.cells]
        for index, (_, _, cells, definition) in enumerate(problem.relations):
            if definition["type"] == "separation" and len(cells) == 2:
                self._separations[cells[0]].append((index, cells[1], definition["distance"]))
                self._separations[cells[1]].append((index, cells[0], definition["distance"]))
            else:
                for cell in cells:
                    self._other_relations[cell].append(index)

    def assign_greedily(self) -> int:
        """Assign cells by descending degree. Return how many had no channel free of conflicts."""
        degrees = [len(a) + len(b) for a, b in zip(self._separations, self._other_relations, strict=True)]
        failure_count = 0
        for cell in sorted(range(len(degrees)), key=degrees.__getitem__, reverse=True):
            cost, self.channels[cell] = self._choose_cheapest(self._compute_costs(cell))
            failure_count += cost > 0
        return failure_count

    def repair(self, deadline: float) -> bool:
        """Move one cell of a random violated relation, or raise that relation's weight if no move gains."""
        random, channels, relations = self._random, self.channels, self._problem.relations
        suspects = [index for index in range(len(relations)) if self._is_violated(index)]
        listed = set(suspects)
        while suspects and time.monotonic() < deadline:
            position = random.randrange(len(suspects))
            index = suspects[position]
            if not self._is_violated(index):
                suspects[position] = suspects[-1]
                suspects.pop()
                listed.remove(index)
                continue
            moves = []
            is_random_walk = random.random() < RANDOM_WALK_PROBABILITY
            for cell in relations[index].cells:
                costs = self._compute_costs(cell)
                current_cost = costs.pop(channels[cell])
                if is_random_walk:
                    costs = dict.fromkeys(costs, current_cost)
                if costs:
                    cost, channel = self._choose_cheapest(costs)
                    moves.append((cost - current_cost, random.random(), cell, channel))
            if not moves or (move := min(moves))[0] > 0:
                self._weights[index] += 1
                continue
            delta, _, cell, channel = move
            channels[cell] = channel
            self._weights[index] += delta == 0
            violated = [
                other_index
                for other_index, other, distance in self._separations[cell]
                if -distance < channel - channels[other] < distance
            ] + [other_index for other_index in self._other_relations[cell] if self._is_violated(other_index)]
            suspects += [other_index for other_index in violated if other_index not in listed]
            listed.update(violated)
        return not suspects

    def _is_violated(self, index: int) -> bool:
        _, _, cells, definition = self._problem.relations[index]
        return not is_satisfied(definition, [self.channels[cell] for cell in cells])

    def _choose_cheapest(self, costs: dict[int, int]) -> tuple[int, int]:
        lowest = min(costs.values())
        return lowest, self._random.choice([channel for channel, cost in costs.items() if cost == lowest])

    def _compute_costs(self, cell: int) -> dict[int, int]:
        """Return the weight that each channel of `cell` would violate among fully assigned relations."""
        channels, weights = self.channels, self._weights
        costs = dict.fromkeys(self._problem.domains[cell], 0)
        for index, other, distance in self._separations[cell]:
            if (taken := channels[other]) != UNASSIGNED:
                for channel in range(taken - distance + 1, taken + distance) if distance < 5 else costs:
                    if channel in costs and -distance < channel - taken < distance:
                        costs[channel] += weights[index]
        for index in self._other_relations[cell]:
            _, _, cells, definition = self._problem.relations[index]
            if all(other == cell or channels[other] != UNASSIGNED for other in cells):
                values, position = [channels[other] for other in cells], cells.index(cell)
                for values[position] in costs:
                    if not is_satisfied(definition, values):
                        costs[values[position]] += weights[index]
        return costs


def count_greedy_failures(problem: Problem, seed: int = 0) -> int:
    return MinConflicts(problem, seed).assign_greedily()


def solve_with_min_conflicts(problem: Problem, timeout_s: float, seed: int = 0) -> CentralResult:
    stopwatch = Stopwatch()
    deadline = time.monotonic() + timeout_s
    search = MinConflicts(problem, seed)
    encode_times = stopwatch.take_lap()
    search.assign_greedily()
    if not search.repair(deadline):
        return CentralResult("undecided", None, *encode_times, *stopwatch.take_lap())
    return CentralResult("solved", search.channels, *encode_times, *stopwatch.take_lap())
