"""Checks that one nogood follows from its premises and from one operator's own part of the problem.

The operator's cells use the checkers' direct encoding. A neighbour's domain is secret, so its cell ranges
over all integers, in an order encoding whose thresholds are created on demand.
"""

from bisect import bisect_left
from collections.abc import Hashable, Iterable, Sequence
from typing import NamedTuple

from pysat.solvers import Solver

from chanmesh.checkers.central_sat import Clause, Encoder
from chanmesh.checkers.problem import JsonObject, Problem, get_domain, is_satisfied

CHANNEL_LIMIT = 2**31
CONFLICT_BUDGET = 5_000
MINIMIZATION_CONFLICT_BUDGET = 100
SOLVER_CALL_BUDGET = 200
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


class StepChecker(Encoder):
    """Assumptions switch entries and premises on, so that a core names the ones that a step needs."""

    def __init__(self, document: JsonObject) -> None:
        self.domains = {name: get_domain(cell) for name, cell in document["cells"].items()}
        names = [(document["operator"], name) for name in self.domains]
        super().__init__(Problem(names, list(self.domains.values()), [], {}))
        self._cells = dict(zip(self.domains, self.literals, strict=True))
        self._solver = Solver(name="minisat22")
        self._clauses: list[Clause] = []
        self._timeout_count = 0
        self._selectors: dict[Hashable, int] = {}
        self._premise_keys: set[Hashable] = set()
        self.named_cells: set[str] = set()
        """The own cells in any premise or conclusion so far, whose domains a step may have used."""
        self._atoms: dict[Atom, int] = {}
        self._thresholds: dict[str, tuple[list[int], list[int]]] = {}
        self._true = self._add_variable()
        self._add_clauses([[self._true]])
        self._assumed: dict[int, Hashable] = {}
        self._conclusion = self._add_variable()
        self._domain_selector = self._add_variable()
        """The selector of the clauses that give each cell one of its channels."""
        for literals in self.literals:
            variables = list(literals.values())
            self._add_clauses([[-self._domain_selector, *variables], *self._encode_at_most(variables, 1)])
        for name, rule in document.get("rules", {}).items():
            cells = [self._cells[cell] for cell in rule["cells"]]
            self._add_entry(("rule", name), getattr(self, f"_encode_{rule['type']}")(cells, rule))
        self.rule_keys = list(self._selectors)

    def _add_clauses(self, clauses: Sequence[Clause]) -> None:
        self._clauses += clauses
        self._solver.append_formula(clauses)

    def _add_entry(self, key: Hashable, clauses: Iterable[Clause]) -> None:
        selector = self._selectors[key] = self._add_variable()
        self._add_clauses([[-selector, *clause] for clause in clauses])

    def add_constraint(
        self, key: Hashable, own_cell: str, peer_cell: str, definition: JsonObject, is_own_first: bool
    ) -> None:
        if key in self._selectors:
            return
        clauses = []
        for channel, variable in self._cells[own_cell].items():
            # The constraint's truth is constant between consecutive breakpoints.
            if "distance" in definition:
                points = {channel - definition["distance"], channel + definition["distance"]}
                local = definition
            else:
                rows = [row for row in definition["tuples"] if row[not is_own_first] == channel]
                points, local = {row[is_own_first] for row in rows}, {**definition, "tuples": rows}
            starts = sorted(
                {0} | {p for point in points for p in (point, point + 1) if 0 <= p < CHANNEL_LIMIT}
            )
            for start, stop in zip(starts, [*starts[1:], CHANNEL_LIMIT], strict=True):
                if not is_satisfied(local, [channel, start] if is_own_first else [start, channel]):
                    lower, upper = self._get_threshold(peer_cell, start), self._get_threshold(peer_cell, stop)
                    clauses.append([-variable, -lower, upper])
        self._add_entry(key, clauses)

    def add_premise(self, key: Hashable, nogoods: Iterable[Terms]) -> None:
        if key not in self._selectors:
            self._premise_keys.add(key)
            self._add_entry(key, [self._negate_terms(terms) for terms in nogoods])

    def _negate_terms(self, terms: Terms) -> Clause:
        return [-self._define_disjunction([self._get_atom(atom) for atom in term]) for term in terms]

    def start_step(
        self, conclusions: Iterable[Terms], keys: Iterable[Hashable], is_count: bool = False
    ) -> None:
        """Claim `conclusions` from the rules, constraints and premises named by `keys`.

        Only with `is_count` can there be several. The rules may then contradict each other in a way that
        takes resolution exponential time, so every other try omits the at-least-one clauses.
        """
        self._pending = list(conclusions)
        self._is_count = is_count
        self._assumed = {self._selectors[key]: key for key in keys}
        self._core: dict[int, None] = {}
        self._start_conclusion()

    def _start_conclusion(self) -> None:
        self._add_clauses([[-self._conclusion]])
        self._conclusion = self._add_variable()
        self._has_domains = self._needs_domains = not self._is_count
        for term in self._pending[-1] if self._pending else ():
            self._add_clauses([[-self._conclusion, *map(self._get_atom, term)]])

    def continue_step(self) -> bool | None:
        """Return whether the claim holds, or None if the budget of conflicts or solver calls ended first."""
        for _ in range(SOLVER_CALL_BUDGET):
            if not self._pending:
                return True
            is_satisfiable = self._solve(list(self._assumed), CONFLICT_BUDGET)
            if is_satisfiable is None:
                self._has_domains = self._needs_domains or not self._has_domains
                self._timeout_count += 1
                if self._timeout_count == MINISAT_TIMEOUT_COUNT:
                    self._solver = Solver(name="cadical195", bootstrap_with=self._clauses)
                break
            if not is_satisfiable:
                self._core.update(dict.fromkeys(self._get_core()))
                del self._pending[-1]
                if self._pending:
                    self._start_conclusion()
            elif self._has_domains:
                return False
            else:
                self._has_domains = self._needs_domains = True
        return None

    def find_core(self, known: set[Hashable]) -> list[Hashable]:
        """After a claim held: the keys that it needs.

        Except in a count, the entries outside `known` are dropped where a short search allows it.
        """
        core = list(self._core)
        for selector in () if self._is_count else self._core:
            key = self._assumed[selector]
            if key not in known and key not in self._premise_keys and selector in core:
                others = [other for other in core if other != selector]
                if self._solve(others, MINIMIZATION_CONFLICT_BUDGET) is False:
                    core = self._get_core()
        return [self._assumed[selector] for selector in core]

    def _solve(self, selectors: list[int], conflict_count: int) -> bool | None:
        self._solver.conf_budget(conflict_count)
        domains = self._domain_selector if self._has_domains else -self._domain_selector
        outcome: bool | None = self._solver.solve_limited([self._conclusion, domains, *selectors])
        return outcome

    def _get_core(self) -> list[int]:
        return [selector for selector in self._solver.get_core() or () if selector in self._assumed]

    def _get_threshold(self, cell: str, bound: int) -> int:
        """Return the literal "`cell` has a channel of at least `bound`"."""
        bounds, variables = self._thresholds.setdefault(cell, ([0, CHANNEL_LIMIT], [self._true, -self._true]))
        bound = min(bound, CHANNEL_LIMIT)
        index = bisect_left(bounds, bound)
        if bounds[index] != bound:
            variable = self._add_variable()
            self._add_clauses([[-variable, variables[index - 1]], [-variables[index], variable]])
            bounds.insert(index, bound)
            variables.insert(index, variable)
        return variables[index]

    def _get_atom(self, atom: Atom) -> int:
        if atom not in self._atoms:
            self._atoms[atom] = (
                self._add_variable() if isinstance(atom, bytes) else self._define_membership(atom)
            )
        return self._atoms[atom]

    def _define_membership(self, atom: Membership) -> int:
        intervals = list(zip(atom.boundaries[::2], atom.boundaries[1::2], strict=True))
        if atom.cell in self._cells:
            self.named_cells.add(atom.cell)
            return self._define_disjunction(
                [
                    variable
                    for channel, variable in self._cells[atom.cell].items()
                    if any(start <= channel < stop for start, stop in intervals)
                ]
            )
        outside = [
            self._define_disjunction(
                [-self._get_threshold(atom.cell, start), self._get_threshold(atom.cell, stop)]
            )
            for start, stop in intervals
        ]
        return self._define_disjunction([-literal for literal in outside])

    def _define_disjunction(self, literals: list[int]) -> int:
        if len(literals) == 1:
            return literals[0]
        variable = self._add_variable()
        self._add_clauses([[-variable, *literals], *([variable, -literal] for literal in literals)])
        return variable
