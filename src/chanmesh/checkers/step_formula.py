"""The clauses of `StepChecker`. Cells, entries and atoms are encoded on first use.

An own cell with a short list uses the checkers' direct encoding. Any other cell has an order encoding whose
thresholds are created on demand. A neighbour's domain is secret, so its cell ranges over all integers.
"""

from array import array
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from functools import cache
from itertools import combinations, combinations_with_replacement
from typing import NamedTuple

from pysat.solvers import Solver

from chanmesh.checkers.central_sat import Clause, Encoder, Literals
from chanmesh.checkers.intermodulation import iterate_interfering_channels
from chanmesh.checkers.problem import JsonObject, Problem

CHANNEL_LIMIT = 2**31
MAX_DIRECT_CHANNEL_COUNT = 128
MINISAT_TIMEOUT_COUNT = 4
"""MiniSat resets its restart and clause limits at each call, so budgeted calls need not terminate. After this
many timeouts CaDiCaL, which keeps its limits, replaces it."""


class Membership(NamedTuple):
    """`cell` has a channel in [b0, b1), or [b2, b3), and so on. A neighbour's cell is "operator/cell"."""

    cell: str
    boundaries: tuple[int, ...]


Atom = Membership | bytes
"""Bytes stand for a literal that this operator cannot read."""
Terms = Sequence[Sequence[Atom]]
"""A nogood: no solution makes at least one atom of every term true."""


class UsageBound(NamedTuple):
    """The own `cells` are `separation` > 0 apart, and satisfy an `intermodulation` with these fields."""

    cells: tuple[str, ...]
    separation: int
    distance: int
    transmitters: int


class StepFormula(Encoder):
    def __init__(self, domains: Mapping[str, Sequence[int]]) -> None:
        """`domains` has the sorted channels of each own cell."""
        super().__init__(Problem([], [], [], {}))
        self.selectors: dict[Hashable, int] = {}
        """By key: the variable whose assumption enforces the clauses of an entry or a premise."""
        self.clause_count = 0
        self._domains = domains
        self._solver = Solver(name="minisat22")
        self._literals = array("i")
        """All clauses, each followed by 0, for the solver that replaces MiniSat."""
        self._timeout_count = 0
        self._direct: dict[str, list[int]] = {}
        self._thresholds: dict[str, tuple[list[int], list[int]]] = {}
        self._atoms: dict[Atom, int] = {}
        self._true = self._add_variable()
        self._add_clauses([[self._true]])
        self.domain_selector = self._add_variable()
        """The selector of the clauses that give each directly encoded cell one of its channels."""
        self._conclusion = self._add_variable()

    def _add_clauses(self, clauses: Iterable[Clause]) -> None:
        for clause in clauses:
            self.clause_count += 1
            self._solver.add_clause(clause)
            self._literals.extend((*clause, 0))

    def _add_entry(self, key: Hashable, clauses: Iterable[Clause]) -> None:
        if key not in self.selectors:
            self.selectors[key] = self._add_variable()
        selector = self.selectors[key]
        self._add_clauses([-selector, *clause] for clause in clauses)

    def add_rule(self, key: Hashable, definition: JsonObject) -> None:
        cells = [self._get_literals(cell) for cell in definition["cells"]]
        self._add_entry(key, getattr(self, f"_encode_{definition['type']}")(cells, definition))

    def add_usage_bound(self, bound: UsageBound) -> Iterator[int]:
        """Encode `bound`, which is its own key, over the set of used channels. Yield the clauses added."""
        for clauses in self._iterate_usage_clauses(bound):
            self._add_entry(bound, clauses)
            yield len(clauses)

    def _iterate_usage_clauses(self, bound: UsageBound) -> Iterator[list[Clause]]:
        cells = list(map(self._get_literals, bound.cells))
        used = {channel: self._add_variable() for channel in sorted(set().union(*cells))}
        for channel, variable in used.items():
            holders = [cell[channel] for cell in cells if channel in cell]
            yield [[-self.domain_selector, -variable, *holders], *([-each, variable] for each in holders)]
        unused_count = len(used) - len(cells)
        yield (
            self._encode_at_most([-each for each in used.values()], unused_count)
            if unused_count >= 0
            else [[]]
        )
        yield [
            [-used[low], -used[high]] for low, high in combinations(used, 2) if high - low < bound.separation
        ]
        if bound.transmitters == 3 and bound.separation >= bound.distance:
            yield from self._iterate_distinct_sums(used, bound.distance)
            return
        for channels in iterate_interfering_channels(list(used), bound.distance, bound.transmitters):
            yield [[-used[channel] for channel in channels]]

    def _iterate_distinct_sums(self, used: Literals, distance: int) -> Iterator[list[Clause]]:
        """Allow one pair of `used` channels, which may be equal, in each window of `distance` sums.

        The used channels must be `distance` apart, so that two such pairs are disjoint and give a product.
        """
        pairs: defaultdict[int, list[int]] = defaultdict(list)
        for low, high in combinations_with_replacement(used, 2):
            pairs[low + high].append(variable := self._add_variable())
            yield [[-used[low], -used[high], variable]]
        totals = sorted(pairs)
        has_total = [self._add_variable() for _ in totals]
        for index, total in enumerate(totals):
            yield self._encode_at_most(pairs[total], 1)
            yield [[-variable, has_total[index]] for variable in pairs[total]]
            yield [
                [-has_total[index], -each]
                for each in has_total[index + 1 : bisect_left(totals, total + distance)]
            ]

    def add_nogoods(self, key: Hashable, nogoods: Iterable[Terms]) -> None:
        self._add_entry(
            key, ([each for term in terms for each in self._negate_term(term)] for terms in nogoods)
        )

    def set_conclusion(self, terms: Terms) -> None:
        """Make every later call of `check_assumptions` assume `terms`, in place of the previous ones."""
        self._add_clauses([[-self._conclusion]])
        self._conclusion = self._add_variable()
        self._add_clauses([-self._conclusion, *map(self.get_atom, term)] for term in terms)

    def check_assumptions(self, assumptions: Iterable[int], conflict_count: int) -> bool | None:
        self._solver.conf_budget(conflict_count)
        outcome: bool | None = self._solver.solve_limited([self._conclusion, *assumptions])
        return outcome

    def record_timeout(self) -> None:
        self._timeout_count += 1
        if self._timeout_count == MINISAT_TIMEOUT_COUNT:
            self._solver = Solver(name="cadical195", bootstrap_with=self._iterate_clauses())

    def _iterate_clauses(self) -> Iterator[Clause]:
        read_literal = iter(self._literals).__next__
        return (list(iter(read_literal, 0)) for _ in range(self.clause_count))

    def get_core(self) -> list[int]:
        return list(self._solver.get_core() or ())

    def read_model(self) -> Callable[[str], int | None]:
        """Return the channel of each cell in the last model. Without `domain_selector` it may have none."""
        true_literals = set(self._solver.get_model())
        indices: dict[str, int | None] = {}
        for cell, variables in self._direct.items():
            indices[cell] = next((i for i, each in enumerate(variables) if each in true_literals), None)
        for cell, (bounds, literals) in self._thresholds.items():
            indices[cell] = bounds[
                bisect_left(literals, True, key=lambda each: each not in true_literals) - 1
            ]

        @cache
        def get_channel(cell: str) -> int | None:
            index = indices.get(cell, 0)
            return None if index is None else self._get_domain(cell)[index]

        return get_channel

    def _get_domain(self, cell: str) -> Sequence[int]:
        return self._domains.get(cell, range(CHANNEL_LIMIT))

    def _is_direct(self, cell: str) -> bool:
        return len(self._get_domain(cell)) <= MAX_DIRECT_CHANNEL_COUNT

    def _get_variables(self, cell: str) -> list[int]:
        if cell not in self._direct:
            variables = self._direct[cell] = [self._add_variable() for _ in self._domains[cell]]
            self._add_clauses([[-self.domain_selector, *variables], *self._encode_at_most(variables, 1)])
        return self._direct[cell]

    def _get_literals(self, cell: str) -> Literals:
        if self._is_direct(cell):
            return dict(zip(self._domains[cell], self._get_variables(cell), strict=True))
        return {each: self.get_atom(Membership(cell, (each, each + 1))) for each in self._domains[cell]}

    def _get_threshold(self, cell: str, channel: int) -> int:
        """Return the literal "`cell` has at least `channel`". The bounds are indices of its domain."""
        domain = self._get_domain(cell)
        bounds, variables = self._thresholds.setdefault(cell, ([0, len(domain)], [self._true, -self._true]))
        bound = bisect_left(domain, channel) if cell in self._domains else max(0, min(channel, CHANNEL_LIMIT))
        index = bisect_left(bounds, bound)
        if bounds[index] != bound:
            variable = self._add_variable()
            self._add_clauses([[-variable, variables[index - 1]], [-variables[index], variable]])
            bounds.insert(index, bound)
            variables.insert(index, variable)
        return variables[index]

    def _negate_term(self, term: Sequence[Atom]) -> Clause:
        match term:
            case [Membership(cell, (start, stop))] if not self._is_direct(cell):
                return [-self._get_threshold(cell, start), self._get_threshold(cell, stop)]
        return [-self._define_disjunction([self.get_atom(atom) for atom in term])]

    def get_atom(self, atom: Atom) -> int:
        if atom not in self._atoms:
            self._atoms[atom] = (
                self._add_variable() if isinstance(atom, bytes) else self._define_membership(atom)
            )
        return self._atoms[atom]

    def _define_membership(self, atom: Membership) -> int:
        cell, intervals = atom.cell, list(zip(atom.boundaries[::2], atom.boundaries[1::2], strict=True))
        if self._is_direct(cell):
            domain, variables = self._domains[cell], self._get_variables(cell)
            slices = (
                slice(bisect_left(domain, start), bisect_left(domain, stop)) for start, stop in intervals
            )
            return self._define_disjunction([variable for each in slices for variable in variables[each]])
        outside = [
            self._define_disjunction([-self._get_threshold(cell, start), self._get_threshold(cell, stop)])
            for start, stop in intervals
        ]
        return self._define_disjunction([-literal for literal in outside])

    def _define_disjunction(self, literals: list[int]) -> int:
        if len(literals) == 1:
            return literals[0]
        variable = self._add_variable()
        self._add_clauses([[-variable, *literals], *([variable, -literal] for literal in literals)])
        return variable
