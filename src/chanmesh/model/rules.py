"""Rule types. Each class holds everything that the system knows about one type."""

from collections.abc import Sequence
from itertools import combinations, permutations

from msgspec import Struct


class BaseRule(Struct, frozen=True, tag_field="type", forbid_unknown_fields=True):
    """A relation over `cells`. In a shared constraint, `cells` is (own cell, "operator/cell")."""

    cells: tuple[str, ...]

    def holds(self, channels: Sequence[int]) -> bool:
        """Evaluate the definition on the channels of `cells`. The solver never calls this: it guards votes."""
        raise NotImplementedError


class Separation(BaseRule, frozen=True, tag="separation"):
    distance: int

    def holds(self, channels: Sequence[int]) -> bool:
        return all(abs(a - b) >= self.distance for a, b in combinations(channels, 2))


class Offset(BaseRule, frozen=True, tag="offset"):
    distance: int

    def holds(self, channels: Sequence[int]) -> bool:
        return abs(channels[0] - channels[1]) == self.distance


class Forbidden(BaseRule, frozen=True, tag="forbidden"):
    tuples: tuple[tuple[int, ...], ...]

    def holds(self, channels: Sequence[int]) -> bool:
        return tuple(channels) not in self.tuples


class Allowed(BaseRule, frozen=True, tag="allowed"):
    tuples: tuple[tuple[int, ...], ...]

    def holds(self, channels: Sequence[int]) -> bool:
        return tuple(channels) in self.tuples


class MaxDistinct(BaseRule, frozen=True, tag="max_distinct"):
    count: int

    def holds(self, channels: Sequence[int]) -> bool:
        return len(set(channels)) <= self.count


class Intermodulation(BaseRule, frozen=True, tag="intermodulation"):
    def holds(self, channels: Sequence[int]) -> bool:
        return all(2 * a - b != c for a, b, c in permutations(channels, 3))


Constraint = Separation | Offset | Forbidden | Allowed
Rule = Constraint | MaxDistinct | Intermodulation
