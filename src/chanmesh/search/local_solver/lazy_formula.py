"""A SAT formula whose size follows the search, and not the domains or the rules.

A cell has an order encoding over the indices of its sorted domain, with thresholds that are created on
demand. A model therefore gives each cell an interval. The formula is a relaxation: it holds only clauses that
the rules imply, so its cores are valid, and its models must be checked against the rules.
"""

from bisect import bisect_left
from collections.abc import Collection, Mapping, Sequence

from chanmesh.search.derivation import Certificate
from chanmesh.search.local_solver.sat import encode_at_most, has_any_cell
from chanmesh.search.local_solver.usage_bounds import encode_usage_bound
from chanmesh.search.problem import Cell, LocalProblem, iterate_bits

_TRUE = 1


class LazyFormula:
    """Implements `rules.Formula`."""

    def __init__(self, problem: LocalProblem) -> None:
        from pysat.solvers import Solver  # Imported on first use: it takes 7 MiB.

        self.size = 0
        """The literals in all clauses."""
        self.variable_count = _TRUE
        self.conflict_count = 0
        self.violated_rule_ids: set[int] = set()
        self.has_retired_clauses = False
        self._problem = problem
        self._solver = Solver(name="cadical195")
        self._thresholds: dict[Cell, tuple[list[int], list[int]]] = {}
        self._intervals: dict[tuple[Cell, int, int], int] = {}
        self._exclusions: dict[tuple[Cell, int], int] = {}
        self._disjunctions: dict[tuple[int, ...], int] = {}
        self._usage_bounds: dict[Certificate, int] = {}
        self.add_clause([_TRUE])

    def retire_cells(self, cells: Collection[Cell]) -> None:
        """Give `cells` new variables from now on, as `LocalSolver.update_cells` does."""
        self.has_retired_clauses |= any(map(self.has_cell, cells))
        self.violated_rule_ids -= {id(rule) for cell in cells for rule, _, _ in cell.rules}
        self.violated_rule_ids &= set(map(id, self._problem.rules))
        self._thresholds = {cell: each for cell, each in self._thresholds.items() if cell not in cells}
        self._intervals = {key: each for key, each in self._intervals.items() if key[0] not in cells}
        self._exclusions = {key: each for key, each in self._exclusions.items() if key[0] not in cells}
        names = {cell.name for cell in cells}
        self._usage_bounds = {
            key: each for key, each in self._usage_bounds.items() if not has_any_cell(key, names)
        }

    def add_variable(self) -> int:
        self.variable_count += 1
        return self.variable_count

    def add_clause(self, literals: Sequence[int]) -> None:
        self.size += len(literals)
        self._solver.add_clause(literals)

    def add_at_most(self, variables: Sequence[int], count: int) -> None:
        clauses, self.variable_count = encode_at_most(variables, count, self.variable_count)
        for clause in clauses:
            self.add_clause(clause)

    def get_variables(self, cell: str) -> Mapping[int, int]:
        entry = self._problem.cells[cell]
        return {
            channel: self._get_interval(entry, index, index + 1)
            for index, channel in enumerate(entry.channels)
        }

    def get_exclusive_variables(self, cell: str) -> Mapping[int, int]:
        return self.get_variables(cell)

    def _get_threshold(self, cell: Cell, bound: int) -> int:
        """Return the literal "the index of the channel of `cell` is at least `bound`"."""
        bounds, literals = self._thresholds.setdefault(cell, ([0, len(cell.channels)], [_TRUE, -_TRUE]))
        index = bisect_left(bounds, bound)
        if bounds[index] != bound:
            variable = self.add_variable()
            self.add_clause((-variable, literals[index - 1]))
            self.add_clause((-literals[index], variable))
            bounds.insert(index, bound)
            literals.insert(index, variable)
        return literals[index]

    def _get_interval(self, cell: Cell, start: int, stop: int) -> int:
        """Return the variable that is true exactly if the index of `cell` is in [`start`, `stop`)."""
        variable = self._intervals.get((cell, start, stop))
        if variable is None:
            variable = self._intervals[cell, start, stop] = self.add_variable()
            lower, upper = self._get_threshold(cell, start), self._get_threshold(cell, stop)
            for clause in ((-variable, lower), (-variable, -upper), (variable, -lower, upper)):
                self.add_clause(clause)
        return variable

    def get_exclusion(self, cell: Cell, mask: int) -> int:
        """Return a literal that implies that `cell` has no channel in `mask`."""
        literal = self._exclusions.get((cell, mask))
        if literal is None:
            bounds = list(iterate_bits(mask ^ mask << 1))
            if len(bounds) == 2:
                return -self._get_interval(cell, *bounds)
            literal = self._exclusions[cell, mask] = self.add_variable()
            for start, stop in zip(bounds[::2], bounds[1::2], strict=True):
                lower, upper = self._get_threshold(cell, start), self._get_threshold(cell, stop)
                self.add_clause((-literal, -lower, upper))
        return literal

    def get_disjunction(self, literals: Sequence[int]) -> int:
        """Return a variable that is true exactly if one of `literals` is."""
        variable = self._disjunctions.get(key := tuple(literals))
        if variable is None:
            variable = self._disjunctions[key] = self.add_variable()
            self.add_clause((-variable, *literals))
            for literal in literals:
                self.add_clause((variable, -literal))
        return variable

    def get_usage_bound(self, certificate: Certificate) -> int:
        """Return a variable that enforces the usage bound `certificate`."""
        if certificate not in self._usage_bounds:
            selector = self._usage_bounds[certificate] = self.add_variable()
            encode_usage_bound(self, certificate, selector)
        return self._usage_bounds[certificate]

    def has_cell(self, cell: Cell) -> bool:
        return cell in self._thresholds

    def check_assumptions(self, assumptions: Sequence[int], conflict_count: int) -> bool | None:
        """Return whether `assumptions` are satisfiable, or None after `conflict_count` conflicts."""
        self._solver.conf_budget(conflict_count)
        result: bool | None = self._solver.solve_limited(assumptions)
        self.conflict_count = self._solver.accum_stats()["conflicts"]
        return result

    def get_core(self) -> set[int]:
        return set(self._solver.get_core() or ())

    def read_masks(self) -> dict[Cell, int]:
        """Return the interval that the last model gives each cell that the formula has."""
        true_literals, masks = set(self._solver.get_model()), {}
        for cell, (bounds, literals) in self._thresholds.items():
            index = bisect_left(literals, True, key=lambda literal: literal not in true_literals)
            masks[cell] = (1 << bounds[index]) - (1 << bounds[index - 1])
        return masks
