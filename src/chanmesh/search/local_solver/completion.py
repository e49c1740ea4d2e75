"""Checks a model of a `LazyFormula` against the rules, and completes it greedily to a solution.

A violation adds clauses that exclude the model. Each generator yields its work, in the unit of
`BaseRule.conflict_cost`, so that its caller can end a step between any two rules.
"""

from collections import Counter
from collections.abc import Generator, Iterator, Mapping
from dataclasses import dataclass, field

from chanmesh.model.rules import Allowed, BaseRule, Forbidden, Offset
from chanmesh.search.local_solver.lazy_formula import LazyFormula
from chanmesh.search.options import SolverOptions
from chanmesh.search.problem import Cell

_CHANNEL_SIZE = 11
"""The literals that define the variable of one channel."""
_MAX_PAIR_COST = 8_000
"""A rule over two cells with a larger encoding needs only one clause for each violated channel."""
_MAX_CLAUSE_COUNT = 64
"""The violations of one cell that one check excludes."""
_BATCH_SIZE = 64


def _iterate_variants(
    rule: BaseRule, index: int, cells: tuple[Cell, ...], channels: list[int | None]
) -> Iterator[list[int | None]]:
    """Yield `channels`. Where a clause covers one channel of another cell, also yield adjacent ones."""
    yield channels
    others = [other for other, channel in enumerate(channels) if other != index and channel is not None]
    if others and isinstance(rule, Offset | Allowed | Forbidden):
        cell, other = cells[others[-1]], others[-1]
        start = (cell.find_value(channels[other]).bit_length() - 1) // _BATCH_SIZE * _BATCH_SIZE
        for channel in cell.channels[start : start + _BATCH_SIZE]:
            if channel != channels[other]:
                yield [*channels[:other], channel, *channels[other + 1 :]]


@dataclass(eq=False)
class Completion:
    _formula: LazyFormula
    _options: SolverOptions
    _allowed: Mapping[Cell, int]
    """For each cell, channels of which any satisfies the assumptions."""
    _failure_counts: Counter[Cell]
    """How often each cell had no free channel. The cells with the highest counts choose first."""
    values: dict[Cell, int] = field(default_factory=dict)
    _channels: dict[Cell, int | None] = field(default_factory=dict)
    _has_added_clause: bool = False

    def assign_cells(self, model: Mapping[Cell, int]) -> Generator[int, None, bool]:
        """Return whether `values` is a solution. If it is not, the formula now excludes `model`."""
        deferred = []
        for cell in sorted(model, key=lambda cell: -self._failure_counts[cell]):
            if model[cell] & (yield from self._find_free(cell, model[cell])):
                self._set_value(cell, model[cell])
            else:
                deferred.append(cell)
        for cell in deferred:
            if free := (yield from self._find_free(cell)):
                preferred = (value for value in cell.preferred_indices if value & free)
                self._set_value(cell, next(preferred, free & -free))
            else:
                self._failure_counts[cell] += 1
        return len(self.values) == len(model)

    def restore_values(self, previous: Mapping[Cell, int]) -> Generator[int, None, None]:
        """Return each cell of the solution to its `previous` value, if that is free."""
        for cell, value in previous.items():
            if value & self._allowed[cell] & ~self.values[cell] and value & (
                yield from self._find_free(cell)
            ):
                self._set_value(cell, value)

    def _set_value(self, cell: Cell, value: int) -> None:
        self.values[cell], self._channels[cell] = value, cell.get_channel(value)

    def _find_free(self, cell: Cell, checked_value: int = 0) -> Generator[int, None, int]:
        """Return the allowed channels of `cell` without a conflict. Exclude those of `checked_value`."""
        free, clause_count = self._allowed[cell], 0
        yield 2
        for rule, index, cells in cell.rules:
            channels = list(map(self._channels.get, cells))
            conflicts = cell.compute_mask(rule.get_conflicts(index, channels))
            free &= ~conflicts
            if conflicts & checked_value and clause_count < _MAX_CLAUSE_COUNT:
                clause_count += 1
                channels[index] = cell.get_channel(checked_value)
                yield from self._exclude_violation(rule, index, cells, channels)
            yield rule.conflict_cost
        return free

    def _exclude_violation(
        self, rule: BaseRule, index: int, cells: tuple[Cell, ...], channels: list[int | None]
    ) -> Iterator[int]:
        formula, max_size = self._formula, self._options.max_formula_size
        if formula.size > max_size and self._has_added_clause:
            return
        self._has_added_clause, previous_size = True, formula.size
        if id(rule) not in formula.violated_rule_ids:
            formula.violated_rule_ids.add(id(rule))
            if self._is_encodable(rule, cells, max_size * 2 // 3 - formula.size):
                rule.encode(formula)
                yield formula.size - previous_size
                return
        for variant in _iterate_variants(rule, index, cells, channels):
            sets = rule.explain_conflict(index, variant)
            masks = {cells[other]: cells[other].compute_mask(each) for other, each in sets.items()}
            if all(masks.values()):
                formula.add_clause([formula.get_exclusion(*item) for item in masks.items()])
            yield rule.conflict_cost + formula.size - previous_size
            if (previous_size := formula.size) > max_size:
                return

    @staticmethod
    def _is_encodable(rule: BaseRule, cells: tuple[Cell, ...], max_cost: int) -> bool:
        max_cost = min(max_cost, _MAX_PAIR_COST) if len(cells) == 2 else max_cost
        max_cost -= _CHANNEL_SIZE * sum(len(cell.channels) for cell in cells)
        return max_cost > 0 and rule.estimate_encoding_cost([cell.channels for cell in cells]) <= max_cost
