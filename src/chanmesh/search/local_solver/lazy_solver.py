"""The local solver for rules whose whole encoding would not fit into one step, or into memory.

It alternates between the SAT solver, on a relaxation, and a `Completion`, which adds the clauses that a model
violates. A query is a generator that yields its work, and a step runs it for `STEP_WORK`.

A formula that reaches `max_formula_size` is discarded, and the query continues in one half of a cell's
channels, and then in the other. That depth-first search is finite, so the bound costs no completeness.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Collection, Generator, Iterable, Mapping, Sequence
from operator import itemgetter
from typing import NamedTuple

from chanmesh.search.derivation import Certificate
from chanmesh.search.local_solver.completion import Completion
from chanmesh.search.local_solver.lazy_formula import LazyFormula
from chanmesh.search.local_solver.lemmas import LocalCounting
from chanmesh.search.local_solver.restrictions import Restrictions
from chanmesh.search.local_solver.sat import Core, Probe, has_any_cell, partition_exclusions
from chanmesh.search.options import STEP_CONFLICT_COUNT, STEP_WORK, SearchOptions
from chanmesh.search.problem import Cell, Clause, LocalProblem

_MAX_CORE_COUNT = 256
"""The cached cores. One decision of backtracking repeats its earlier queries before it resumes the last."""
_MAX_COUNTING_INTERVAL = 16
"""The longest interval between two counts, in solver slices."""


class _Exclusion(NamedTuple):
    cell: Cell
    mask: int


class _Split(NamedTuple):
    cell: Cell
    mask: int
    """The excluded channels."""
    is_second_half: bool


_Premise = _Exclusion | _Split | Certificate | Clause
_Outcome = dict[Cell, int] | list[_Premise]
"""A solution, or the premises that have none."""


class _Edit:
    """Translates the premises from before an edit of `cells`, which shifts the bits of wide masks."""

    def __init__(self, cells: Collection[Cell], previous_offsets: Mapping[Cell, int]) -> None:
        self.cells = cells
        self._names = {cell.name for cell in cells}
        self._kept = [(offset, cell) for cell, offset in previous_offsets.items() if cell not in cells]
        self._kept_mask = sum([cell.full_mask << offset for offset, cell in self._kept])

    def keeps_premise(self, premise: _Premise) -> bool:
        if isinstance(premise, _Exclusion | _Split):
            return premise.cell not in self.cells
        if isinstance(premise, Certificate):
            return not has_any_cell(premise, self._names)
        return not any(part & ~self._kept_mask for part in premise)

    def translate_mask(self, wide_mask: int) -> int:
        result = 0
        while wide_mask:
            offset, cell = self._kept[bisect_left(self._kept, wide_mask.bit_length(), key=itemgetter(0)) - 1]
            result |= wide_mask >> offset << cell.offset
            wide_mask &= (1 << offset) - 1
        return result

    def translate_premises(self, premises: Iterable[_Premise]) -> list[_Premise]:
        """Omit those that name an edited cell."""
        return [
            each
            if isinstance(each, _Exclusion | _Split | Certificate)
            else tuple(map(self.translate_mask, each))
            for each in filter(self.keeps_premise, premises)
        ]


class _Query:
    """The search for values near `values` under `premises`."""

    def __init__(
        self,
        problem: LocalProblem,
        formula: LazyFormula,
        options: SearchOptions,
        premises: list[_Premise],
        values: Mapping[Cell, int],
    ) -> None:
        """`values` is in the order of decreasing cost of a move."""
        self.formula = formula
        self.premises = premises
        """Counting lemmas may be appended between two slices."""
        self.lemmas: Mapping[Certificate, Sequence[int]] = {}
        self._problem = problem
        self._options = options.solver
        self._values = values
        self._assumed: list[int] = []
        """The literal of each of `premises`."""
        self._splits: list[_Split] = []
        self._core: dict[_Premise, None] = {}
        """The premises that refute the finished halves."""
        self._failure_counts = Counter[Cell]()
        self._counted_cells: set[Cell] = set()
        self._allowed = {cell: cell.full_mask for cell in values}
        self._clause_cells: set[Cell] = set()

    def apply_edit(self, edit: _Edit) -> None:
        """Prepare a new `run_search`. It skips the finished halves, unless they depend on an edited cell."""
        if not all(map(edit.keeps_premise, (*self._splits, *self._core))):
            self._splits, self._core = [], {}
        self.premises = edit.translate_premises(self.premises)
        self._core = dict.fromkeys(edit.translate_premises(self._core))
        self._values = {cell: value for cell, value in self._values.items() if cell not in edit.cells}
        self._values |= {
            each: each.initial_value for each in self._problem.cells.values() if each in edit.cells
        }

    def take_failing_cell(self) -> Cell | None:
        """Return the cell with the most failures, each at most once."""
        cells = (cell for cell in self._failure_counts if cell not in self._counted_cells)
        if (cell := max(cells, key=self._failure_counts.__getitem__, default=None)) is not None:
            self._counted_cells.add(cell)
        return cell

    def _split_mask(self, wide_mask: int) -> list[tuple[Cell, int]]:
        cells = self._problem.find_cells((wide_mask,))
        return [(cell, wide_mask >> cell.offset & cell.full_mask) for cell in cells]

    def _assume_premise(self, premise: _Premise) -> int:
        formula = self.formula
        if isinstance(premise, _Exclusion | _Split):
            self._allowed[premise.cell] &= ~premise.mask
            return formula.get_exclusion(premise.cell, premise.mask)
        if isinstance(premise, Certificate):
            if premise.rule is not None:
                return formula.get_usage_bound(premise)
            clauses = [
                [formula.get_exclusion(cell, cell.full_mask & ~mask) for cell, mask in self._split_mask(each)]
                for each in self.lemmas[premise]
            ]
            return -formula.get_disjunction([-formula.get_disjunction(clause) for clause in clauses])
        self._clause_cells.update(self._problem.find_cells(premise))
        parts = [[-formula.get_exclusion(*each) for each in self._split_mask(part)] for part in premise]
        return formula.get_disjunction([-formula.get_disjunction(part) for part in parts])

    def run_search(self) -> Generator[int, None, _Outcome]:
        while True:
            outcome = yield from self._search_subspace()
            if isinstance(outcome, dict):
                return outcome
            if outcome is None:
                self._add_split()
                self.formula = LazyFormula(self._problem)
                continue
            if not outcome and self.formula.has_retired_clauses:  # They may be the contradictory ones.
                self.formula = LazyFormula(self._problem)
                continue
            if not any(isinstance(premise, _Split) for premise in outcome):
                return outcome
            self._core.update((premise, None) for premise in outcome if not isinstance(premise, _Split))
            while self._splits and self._splits[-1].is_second_half:
                self._splits.pop()
            if not self._splits:
                return list(self._core)
            cell, mask, _ = self._splits.pop()
            self._splits.append(_Split(cell, cell.full_mask & ~mask, True))

    def _add_split(self) -> None:
        """Without a cell to split, the first clause of the next formula decides the subspace."""
        if cells := [cell for cell, mask in self._allowed.items() if mask & mask - 1]:
            cell = max(cells, key=self._failure_counts.__getitem__)
            mask = self._allowed[cell]
            middle = ((mask & -mask).bit_length() + mask.bit_length()) // 2
            self._splits.append(_Split(cell, cell.full_mask >> middle << middle, False))

    def _search_subspace(self) -> Generator[int, None, _Outcome | None]:
        """Search under the present splits. Return None once the formula is full."""
        formula, self._assumed = self.formula, []
        self._allowed = {cell: cell.full_mask for cell in self._values}
        splits = list(map(self._assume_premise, self._splits))
        kept, has_checked_model = dict(self._values), False
        while True:
            while len(self._assumed) < len(self.premises):
                previous_size = formula.size
                self._assumed.append(self._assume_premise(self.premises[len(self._assumed)]))
                yield 2 + formula.size - previous_size
            kept = {cell: value for cell, value in kept.items() if value & self._allowed[cell]}
            required = dict(zip(splits + self._assumed, self._splits + self.premises, strict=True))
            optional = {
                literal: cell
                for cell, value in kept.items()
                if formula.has_cell(cell) and (literal := -formula.get_exclusion(cell, value)) not in required
            }
            conflict_cost, previous_count = 50 + formula.size // 2_000, formula.conflict_count
            result = formula.check_assumptions(
                [*required, *optional], min(STEP_CONFLICT_COUNT, 2 * STEP_WORK // conflict_cost)
            )
            core = formula.get_core() if result is False else set()
            masks = formula.read_masks() if result else {}
            call_cost = 100 + len(required) + len(self._values) + formula.variable_count // 2
            yield call_cost + conflict_cost * (formula.conflict_count - previous_count)
            if result is None:
                kept = {}
            elif released := [cell for literal, cell in optional.items() if literal in core]:
                del kept[released[-1]]
            elif not result:
                return [premise for literal, premise in required.items() if literal in core]
            elif has_checked_model and formula.size > self._options.max_formula_size:
                return None
            elif solution := (yield from self._complete_model(masks)):
                return solution
            else:
                has_checked_model = True

    def _complete_model(self, masks: Mapping[Cell, int]) -> Generator[int, None, dict[Cell, int] | None]:
        model, allowed = {}, dict(self._allowed)
        for cell, value in self._values.items():
            mask = masks.get(cell, cell.full_mask)
            model[cell] = value & mask or mask & -mask
            if cell in self._clause_cells:
                allowed[cell] = mask
        model = dict(sorted(model.items(), key=lambda item: item[1] != self._values[item[0]]))
        completion = Completion(self.formula, self._options, allowed, self._failure_counts)
        if not (yield from completion.assign_cells(model)):
            return None
        yield from completion.restore_values(self._values)
        return completion.values


class LazySolver:
    """Has the methods of `LocalSolver`."""

    def __init__(self, problem: LocalProblem, options: SearchOptions) -> None:
        self.is_interrupted = False
        self._problem = problem
        self._options = options
        self._step_work = 0
        self._query: _Query | None = None
        """The last query, whose formula the next one reuses."""
        self._running: tuple[frozenset[_Premise], Generator[int, None, _Outcome]] | None = None
        self._cores: dict[frozenset[_Premise], list[_Premise]] = {}
        self._probe_formula: LazyFormula | None = None
        self._counting: LocalCounting | None = None
        self._lemmas: dict[Certificate, Sequence[int]] = {}
        self._slice_count = 0
        self._offsets = {cell: cell.offset for cell in problem.cells.values()}

    @property
    def is_exhausted(self) -> bool:
        return self._step_work >= STEP_WORK

    def begin_step(self) -> None:
        self._step_work = 0

    def update_cells(self, cells: Collection[Cell]) -> bool:
        edit, query = _Edit(cells, self._offsets), self._query
        self._offsets = {cell: cell.offset for cell in self._problem.cells.values()}
        self._cores = {
            frozenset(edit.translate_premises(key)): edit.translate_premises(core)
            for key, core in self._cores.items()
            if core and all(map(edit.keeps_premise, (*key, *core)))
        }
        self._lemmas = {
            certificate: list(map(edit.translate_mask, clauses))
            for certificate, clauses in self._lemmas.items()
            if edit.keeps_premise(certificate)
        }
        self._probe_formula = None
        if self._counting is not None:
            self._counting.update_cells(cells)
        if query is not None:
            query.formula.retire_cells(cells)
            if self._running is not None:
                query.lemmas = self._lemmas
                query.apply_edit(edit)
                self._running = frozenset(edit.translate_premises(self._running[0])), query.run_search()
        return True

    def _reuse_formula(self, formula: LazyFormula | None) -> LazyFormula:
        if formula is None or formula.size > self._options.solver.max_formula_size:
            return LazyFormula(self._problem)
        return formula

    def probe(self, excluded: int, cells: Sequence[Cell] = ()) -> Probe:
        premises: list[_Premise] = [
            _Exclusion(cell, excluded >> cell.offset & cell.full_mask)
            for cell in self._problem.find_cells((excluded,))
        ]
        values = {cell: cell.initial_value for cell in self._problem.cells.values()}
        formula = self._probe_formula = self._reuse_formula(self._probe_formula)
        search = _Query(self._problem, formula, self._options, premises, values).run_search()
        outcome, _ = _run_slice(search, STEP_WORK // 20)
        if isinstance(outcome, list):
            exclusions = [each for each in outcome if isinstance(each, _Exclusion)]
            return Probe({}, sum([mask << cell.offset for cell, mask in exclusions]))
        return Probe({cell: outcome[cell] for cell in cells} if outcome else {}, None)

    def find_feasible(self, cell: Cell, candidates: int, restrictions: Restrictions) -> int:
        return candidates & ~restrictions.get_cell(cell).blocked

    def solve(self, restrictions: Restrictions, values: Mapping[Cell, int]) -> dict[Cell, int] | Core | None:
        """A call with the same hard restrictions as the interrupted one resumes it."""
        premises = _list_premises(restrictions, values)
        outcome: _Outcome | None = self._cores.get(key := frozenset(premises))
        if outcome is None:
            if self._running is None or self._running[0] != key:
                cells = sorted(values, key=restrictions.get_move_cost, reverse=True)
                self._running = key, self._start_query(premises, {cell: values[cell] for cell in cells})
            outcome, work = _run_slice(self._running[1], STEP_WORK - self._step_work)
            self._step_work += work
            self.is_interrupted = outcome is None
            if outcome is None:
                self._add_lemmas(restrictions)
                return None
            self._running = None
        if isinstance(outcome, dict):
            return outcome
        if len(self._cores) >= _MAX_CORE_COUNT + len(premises):
            self._cores.clear()
        self._cores[key] = outcome
        return _build_core(outcome, restrictions)

    def _start_query(
        self, premises: list[_Premise], values: Mapping[Cell, int]
    ) -> Generator[int, None, _Outcome]:
        formula = self._reuse_formula(self._query.formula if self._query else None)
        self._query = _Query(self._problem, formula, self._options, [*self._lemmas, *premises], values)
        self._query.lemmas, self._slice_count = self._lemmas, 0
        return self._query.run_search()

    def _add_lemmas(self, restrictions: Restrictions) -> None:
        """Count after 4, 9, 16, 32, 48 and so on slices of a query: a count can take as long as many."""
        self._slice_count += 1
        is_due = self._slice_count in (4, 9) or self._slice_count % _MAX_COUNTING_INTERVAL == 0
        if not (is_due and self._query and self._options.has_counting):
            return
        blocked = {cell: restrictions.get_cell(cell).blocked for cell in self._problem.cells.values()}
        self._counting = self._counting or LocalCounting(self._problem, self._options)
        if (failing_cell := self._query.take_failing_cell()) is not None:
            self._counting.prioritize_cell(failing_cell)
        for clauses, certificate in self._counting.find_lemmas(blocked):
            if certificate not in self._lemmas:
                self._lemmas[certificate] = clauses
                self._query.premises.append(certificate)


def _run_slice(search: Generator[int, None, _Outcome], max_work: int) -> tuple[_Outcome | None, int]:
    """Advance `search` at least once. Return its outcome, if it has ended, and the work."""
    work = 0
    try:
        while (work := work + next(search)) < max_work:
            pass
    except StopIteration as stop:
        return stop.value, work
    return None, work


def _list_premises(restrictions: Restrictions, cells: Mapping[Cell, int]) -> list[_Premise]:
    """The highest ranks come first, so that the core ends as high in the order as it can."""
    ranked: list[tuple[int, _Premise]] = [
        (joint.reason.rank, clause) for clause, joint in restrictions.joint_clauses.items()
    ]
    for cell in cells:
        ranked += [(rank, _Exclusion(cell, mask)) for rank, mask in partition_exclusions(restrictions, cell)]
    return [premise for _, premise in sorted(ranked, key=itemgetter(0), reverse=True)]


def _build_core(premises: Sequence[_Premise], restrictions: Restrictions) -> Core:
    core = Core({}, [], tuple([each for each in premises if isinstance(each, Certificate)]))
    for premise in premises:
        if isinstance(premise, _Exclusion | _Split):
            core.masks[premise.cell] = core.masks.get(premise.cell, 0) | premise.mask
        elif not isinstance(premise, Certificate):
            core.clauses.append(restrictions.joint_clauses[premise])
    return core
