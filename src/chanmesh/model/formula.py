"""The SAT formula that the rule types add their clauses to."""

from collections.abc import Mapping, Sequence
from typing import Protocol


class Formula(Protocol):
    """A SAT formula with one variable for each channel of each cell, at least one of which is true."""

    def get_variables(self, cell: str) -> Mapping[int, int]:
        """Return the variable of each channel of `cell`."""

    def get_exclusive_variables(self, cell: str) -> Mapping[int, int]:
        """Return a variable for each channel of `cell`, of which exactly one is true.

        A clause that has these variables unnegated requires that.
        """

    def add_variable(self) -> int: ...

    def add_clause(self, literals: Sequence[int]) -> None: ...

    def add_at_most(self, variables: Sequence[int], count: int) -> None: ...


def group_variables(formula: Formula, cells: Sequence[str]) -> dict[int, list[int]]:
    """Return, for each channel, the variables that put one of `cells` on it."""
    groups: dict[int, list[int]] = {}
    for cell in cells:
        for channel, variable in formula.get_variables(cell).items():
            groups.setdefault(channel, []).append(variable)
    return groups


def add_usage_variables(formula: Formula, groups: Mapping[int, Sequence[int]]) -> dict[int, int]:
    """Return, for each channel, a variable that is true if any variable of its group is."""
    usage = {channel: formula.add_variable() for channel in groups}
    for channel, variables in groups.items():
        for variable in variables:
            formula.add_clause((-variable, usage[channel]))
    return usage
