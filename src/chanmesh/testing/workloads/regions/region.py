"""A small problem with its own cell numbers, and an incremental solver that decides it while it grows."""

from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import product
from typing import NamedTuple

from pysat.solvers import Solver

from chanmesh.model.rules import Rule

Relation = tuple[tuple[int, ...], Rule]


@dataclass(frozen=True)
class Hub:
    """An owner that is the same operator in every region: the one with the `rank`-th most neighbours."""

    rank: int


class Step(NamedTuple):
    """One change by the owner of `cell`, which is the first cell of each of `relations`."""

    cell: int
    relations: list[Relation]
    is_new_cell: bool = True


@dataclass
class Region:
    """`owners` and `domains` include the cells that `steps` add. `relations` excludes those of `steps`."""

    owners: list[Hashable] = field(default_factory=list)
    domains: list[Sequence[int]] = field(default_factory=list)
    relations: list[Relation] = field(default_factory=list)
    steps: list[Step] = field(default_factory=list)
    channels: dict[int, int] = field(default_factory=dict)
    """A solution before the first step. It omits cells that went on the air without a plan."""
    final_channels: dict[int, int] = field(default_factory=dict)
    """A solution after the last step. Empty if that is `channels`, or if there is none."""

    def add_cell(self, owner: Hashable, domain: Iterable[int]) -> int:
        self.owners.append(owner)
        self.domains.append(sorted(set(domain)))
        return len(self.owners) - 1


class IncrementalSolver:
    """CaDiCaL with a selector literal for each group of relations. Conflict limits keep it deterministic."""

    def __init__(self) -> None:
        self._solver = Solver(name="cadical195")
        self._literals: dict[int, dict[int, int]] = {}
        self._variable_count = 0

    def set_cell(self, cell: int, domain: Iterable[int]) -> None:
        """Give `cell` new variables, which no earlier relation constrains."""
        self._literals[cell] = {channel: self._add_variable() for channel in domain}
        self._solver.add_clause(list(self._literals[cell].values()))

    def add_relations(self, relations: Iterable[Relation]) -> int:
        """Return the selector that enables `relations`."""
        selector = self._add_variable()
        for cells, rule in relations:
            literals = [self._literals[cell] for cell in cells]
            for channels in product(*literals):
                if not rule.holds(channels):
                    row = [-cell[channel] for cell, channel in zip(literals, channels, strict=True)]
                    self._solver.add_clause([-selector, *row])
        return selector

    def fix_selector(self, selector: int, is_enabled: bool) -> None:
        self._solver.add_clause([selector if is_enabled else -selector])

    def solve(self, selectors: Sequence[int], conflict_limit: int) -> bool | None:
        """Return whether there is a solution under `selectors`, or None after `conflict_limit` conflicts."""
        self._solver.conf_budget(conflict_limit)
        verdict: bool | None = self._solver.solve_limited(assumptions=selectors)
        return verdict

    def get_channels(self) -> dict[int, int]:
        """Return the solution that the last call of `solve` found."""
        model = self._solver.get_model()
        return {
            cell: next(channel for channel, variable in literals.items() if model[variable - 1] > 0)
            for cell, literals in self._literals.items()
        }

    def _add_variable(self) -> int:
        self._variable_count += 1
        return self._variable_count
