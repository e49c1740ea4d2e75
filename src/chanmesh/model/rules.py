"""Rule types. Each class holds everything that the system knows about one type."""

from collections.abc import Sequence
from itertools import combinations, permutations

from msgspec import Struct

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value


def _check_range(field: str, value: int, minimum: int) -> None:
    if not minimum <= value <= limits.MAX_CHANNEL:
        raise InputError(f"{field} is {format_value(value)}; expected {minimum} to {limits.MAX_CHANNEL}")


def _check_cells(cells: Sequence[str], minimum: int, maximum: int = limits.MAX_CELL_COUNT) -> None:
    if not minimum <= len(cells) <= maximum:
        expected = minimum if minimum == maximum else f"{minimum} to {maximum}"
        raise InputError(f"cells is {format_value(cells)}; expected {expected} cells, got {len(cells)}")
    if len(set(cells)) != len(cells):
        raise InputError(f"cells lists {format_value(max(cells, key=cells.count))} more than once")


def _check_table(cells: Sequence[str], tuples: Sequence[Sequence[int]]) -> None:
    _check_cells(cells, 1)
    if len(tuples) > limits.MAX_TUPLE_COUNT:
        raise InputError(f"tuples has {len(tuples)} rows; the limit is {limits.MAX_TUPLE_COUNT}")
    for index, row in enumerate(tuples):
        if len(row) != len(cells) or min(row) < 0 or max(row) > limits.MAX_CHANNEL:
            raise InputError(
                f"tuples[{index}] is {format_value(row)}; expected {len(cells)} channels "
                f"from 0 to {limits.MAX_CHANNEL}, one for each cell"
            )


class BaseRule(Struct, frozen=True, tag_field="type", forbid_unknown_fields=True):
    """A relation over `cells`. In a shared constraint, `cells` is (own cell, "operator/cell")."""

    cells: tuple[str, ...]

    def validate(self) -> None:
        """Raise `InputError` if a field is out of range. The parser checks types and cell names."""
        raise NotImplementedError

    def holds(self, channels: Sequence[int]) -> bool:
        """Evaluate the definition on the channels of `cells`. The solver never calls this: it guards votes."""
        raise NotImplementedError


class Separation(BaseRule, frozen=True, tag="separation"):
    distance: int

    def validate(self) -> None:
        _check_cells(self.cells, 2)
        _check_range("distance", self.distance, 0)

    def holds(self, channels: Sequence[int]) -> bool:
        return all(abs(a - b) >= self.distance for a, b in combinations(channels, 2))


class Offset(BaseRule, frozen=True, tag="offset"):
    distance: int

    def validate(self) -> None:
        _check_cells(self.cells, 2, 2)
        _check_range("distance", self.distance, 0)

    def holds(self, channels: Sequence[int]) -> bool:
        return abs(channels[0] - channels[1]) == self.distance


class Forbidden(BaseRule, frozen=True, tag="forbidden"):
    tuples: tuple[tuple[int, ...], ...]

    def validate(self) -> None:
        _check_table(self.cells, self.tuples)

    def holds(self, channels: Sequence[int]) -> bool:
        return tuple(channels) not in self.tuples


class Allowed(BaseRule, frozen=True, tag="allowed"):
    tuples: tuple[tuple[int, ...], ...]

    def validate(self) -> None:
        _check_table(self.cells, self.tuples)

    def holds(self, channels: Sequence[int]) -> bool:
        return tuple(channels) in self.tuples


class MaxDistinct(BaseRule, frozen=True, tag="max_distinct"):
    count: int

    def validate(self) -> None:
        _check_cells(self.cells, 1)
        _check_range("count", self.count, 1)

    def holds(self, channels: Sequence[int]) -> bool:
        return len(set(channels)) <= self.count


class Intermodulation(BaseRule, frozen=True, tag="intermodulation"):
    def validate(self) -> None:
        _check_cells(self.cells, 2, limits.MAX_INTERMODULATION_CELL_COUNT)

    def holds(self, channels: Sequence[int]) -> bool:
        return all(2 * a - b != c for a, b, c in permutations(channels, 3))


Constraint = Separation | Offset | Forbidden | Allowed
Rule = Constraint | MaxDistinct | Intermodulation
