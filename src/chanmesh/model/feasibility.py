"""Solves one document by itself, for `validate` and for the local answer to a what-if.

Cells that no rule connects are solved apart. A greedy pass settles most groups, and a SAT solver the rest.
Backtracking replaces that where the channel lists are too long to encode.
The effort is bounded, so an answer can be unknown.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from chanmesh.model.channel_sets import has_channel, unite_sets
from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Rule, Separation

MAX_ENCODING_COST = 5_000_000
"""Pairs of channels examined plus literals written, for one document. That takes a few seconds."""
MAX_CONFLICT_COUNT = 50_000
"""SAT conflicts for one document."""
MAX_BACKTRACKING_WORK = 500_000
"""For one document, in the unit of `BaseRule.conflict_cost`."""
MAX_IMPROVEMENT_CALL_COUNT = 200
"""SAT calls that shrink one core, or that restore the channels of one group."""
IMPROVEMENT_CONFLICT_COUNT = 500

Domains = Mapping[str, Sequence[int]]


class Contradiction(NamedTuple):
    """No assignment of `cells` satisfies `rules`."""

    cells: tuple[str, ...]
    rules: tuple[str, ...]


class _BudgetExhaustedError(Exception):
    pass


class _Budget:
    def __init__(self) -> None:
        self.encoding_cost = MAX_ENCODING_COST
        self.conflict_count = MAX_CONFLICT_COUNT
        self.backtracking_work = MAX_BACKTRACKING_WORK

    def charge_encoding(self, cost: int) -> None:
        self.encoding_cost -= cost
        if self.encoding_cost < 0:
            raise _BudgetExhaustedError


class _SelectorFormula:
    """Implements `rules.Formula`. The clauses of a rule apply while its selector variable is assumed."""

    def __init__(self, domains: Domains, budget: _Budget) -> None:
        from pysat.solvers import Solver  # Imported on first use: it takes 7 MiB.

        self._solver = Solver(name="minisat22")
        self._budget = budget
        self._variable_count = 0
        self.required: list[int] = []
        """The literals that every later call assumes."""
        self._condition: tuple[int, ...] = ()
        self._variables: dict[str, dict[int, int]] = {}
        for cell, channels in domains.items():
            variables = self._variables[cell] = {channel: self.add_variable() for channel in channels}
            self.add_clause(list(variables.values()))
            self.add_at_most(list(variables.values()), 1)

    def get_variables(self, cell: str) -> Mapping[int, int]:
        self._budget.charge_encoding(len(self._variables[cell]) ** 2 // 2)
        return self._variables[cell]

    def get_exclusive_variables(self, cell: str) -> Mapping[int, int]:
        return self._variables[cell]

    def add_variable(self) -> int:
        self._variable_count += 1
        return self._variable_count

    def add_clause(self, literals: Sequence[int]) -> None:
        self._budget.charge_encoding(len(literals))
        self._solver.add_clause((*literals, *self._condition))

    def add_at_most(self, variables: Sequence[int], count: int) -> None:
        from pysat.card import CardEnc, EncType

        if len(variables) > count:
            self._budget.charge_encoding(len(variables) * count)
            encoding = CardEnc.atmost(
                list(variables), count, self._variable_count, encoding=EncType.seqcounter
            )
            self._variable_count = max(self._variable_count, encoding.nv)
            for clause in encoding.clauses:
                self.add_clause(clause)

    def add_rule(self, rule: Rule) -> int:
        """Return the selector of `rule`."""
        selector = self.add_variable()
        self._condition = (-selector,)
        for part in rule.split():
            part.encode(self)
        self._condition = ()
        return selector

    def check_assumptions(self, assumptions: Sequence[int], conflict_count: int) -> bool | None:
        """Return whether `assumptions` are satisfiable, or None after `conflict_count` conflicts."""
        if self._budget.conflict_count <= 0:
            return None
        previous_count = self._solver.accum_stats()["conflicts"]
        self._solver.conf_budget(min(conflict_count, self._budget.conflict_count))
        # `expect_interrupt` releases the GIL, so the agent's event loop runs during the call.
        result: bool | None = self._solver.solve_limited(
            [*self.required, *assumptions], expect_interrupt=True
        )
        self._budget.conflict_count -= self._solver.accum_stats()["conflicts"] - previous_count
        return result

    def get_core(self) -> set[int]:
        return set(self._solver.get_core() or ()).difference(self.required)

    def get_assignment(self) -> dict[str, int]:
        model = self._solver.get_model()
        return {
            cell: next(channel for channel, variable in variables.items() if model[variable - 1] > 0)
            for cell, variables in self._variables.items()
        }


def _group_cells(document: Document) -> Iterator[dict[str, dict[str, Rule]]]:
    """Yield each connected component of the rules, as the rules of each of its cells."""
    remaining: dict[str, dict[str, Rule]] = {name: {} for name in document.cells}
    for name, rule in document.rules.items():
        for cell in rule.cells:
            remaining[cell][name] = rule
    visited_rules: set[str] = set()
    for root in document.cells:
        group, queue = {}, [root]
        for cell in queue:
            if cell in remaining:
                group[cell] = remaining.pop(cell)
                for name, rule in group[cell].items():
                    if name not in visited_rules:
                        visited_rules.add(name)
                        queue += rule.cells
        if group:
            yield group


def _order_channels(cell: Cell, domain: Sequence[int]) -> Sequence[int]:
    if not cell.preferred:
        return domain
    allowed = set(domain)
    return [*(channel for channel in cell.preferred if channel in allowed), *domain]


def _extend_greedily(
    document: Document,
    group: Mapping[str, Mapping[str, Rule]],
    domains: Domains,
    kept: Mapping[str, int],
    budget: _Budget | None = None,
) -> dict[str, int] | None:
    """Give each cell outside `kept` its first channel without a conflict. The caller checks the result.

    With a `budget`, it backtracks from a cell that has none.
    """
    values = dict(kept)

    def list_candidates(cell: str) -> Iterator[int]:
        rules = group[cell].values()
        if budget is not None:
            budget.backtracking_work -= sum([rule.conflict_cost for rule in rules]) + len(domains[cell]) // 4
        conflicts = unite_sets(
            [rule.get_conflicts(rule.cells.index(cell), list(map(values.get, rule.cells))) for rule in rules]
        )
        channels = _order_channels(document.cells[cell], domains[cell])
        return (channel for channel in channels if not has_channel(conflicts, channel))

    cells = sorted((cell for cell in group if cell not in kept), key=lambda cell: len(domains[cell]))
    stack: list[Iterator[int]] = []
    while len(stack) < len(cells):
        stack.append(list_candidates(cells[len(stack)]))
        while (channel := next(stack[-1], None)) is None:
            stack.pop()
            values.pop(cells[len(stack)], None)
            if not stack or budget is None or budget.backtracking_work < 0:
                return None
        values[cells[len(stack) - 1]] = channel
    return values


def _is_overfull(rule: Rule, domains: Domains) -> bool:
    """Return whether `rule` separates more cells than their channels hold. SAT takes exponential time."""
    if not isinstance(rule, Separation) or rule.distance == 0:
        return False
    capacity = next_channel = 0
    for channel in sorted({channel for cell in rule.cells for channel in domains[cell]}):
        if channel >= next_channel:
            capacity, next_channel = capacity + 1, channel + rule.distance
    return capacity < len(rule.cells)


def _shrink_core(formula: _SelectorFormula) -> set[int]:
    core = formula.get_core()
    for selector in sorted(core)[:MAX_IMPROVEMENT_CALL_COUNT]:
        others = sorted(core - {selector})
        if selector in core and formula.check_assumptions(others, IMPROVEMENT_CONFLICT_COUNT) is False:
            core = formula.get_core()
    return core


def _find_nearest_assignment(
    formula: _SelectorFormula, cells: Mapping[str, Cell], kept: Mapping[str, int]
) -> dict[str, int]:
    """Improve the last model: release cells of `kept` by the local-ratio rule, then restore what fits."""
    assignment = formula.get_assignment()
    names = {formula.get_exclusive_variables(cell)[channel]: cell for cell, channel in kept.items()}
    weights = {literal: cells[cell].retune_cost for literal, cell in names.items()}
    while (result := formula.check_assumptions(list(weights), IMPROVEMENT_CONFLICT_COUNT)) is False:
        core = formula.get_core()
        least = min(weights[literal] for literal in core)
        weights = {literal: weight - least * (literal in core) for literal, weight in weights.items()}
        weights = {literal: weight for literal, weight in weights.items() if weight}
    if result:
        assignment = formula.get_assignment()
    fixed = [literal for literal in weights if assignment[names[literal]] == kept[names[literal]]]
    settled = {names[literal] for literal in fixed}
    choices = sorted(kept.items(), key=lambda item: -cells[item[0]].retune_cost)
    choices += [(cell, channel) for cell in assignment for channel in cells[cell].preferred]
    call_count = 0
    for cell, channel in choices:
        literal = formula.get_exclusive_variables(cell).get(channel)
        if literal is None or cell in settled or call_count == MAX_IMPROVEMENT_CALL_COUNT:
            continue
        if assignment[cell] != channel:
            call_count += 1
            if not formula.check_assumptions([*fixed, literal], IMPROVEMENT_CONFLICT_COUNT):
                continue
            assignment = formula.get_assignment()
        fixed.append(literal)
        settled.add(cell)
    return assignment


def _solve_group(
    document: Document,
    group: Mapping[str, Mapping[str, Rule]],
    domains: Domains,
    values: Mapping[str, int],
    budget: _Budget,
) -> dict[str, int] | Contradiction | None:
    rules = {name: rule for cell_rules in group.values() for name, rule in cell_rules.items()}
    kept = {cell: values[cell] for cell in group if values.get(cell) in domains[cell]}

    def extend_kept(budget: _Budget | None) -> dict[str, int] | None:
        found = _extend_greedily(document, group, domains, kept, budget)
        is_valid = found and all(rule.holds([found[cell] for cell in rule.cells]) for rule in rules.values())
        return found if is_valid else None

    if greedy := extend_kept(None):
        return greedy
    for name, rule in rules.items():
        if _is_overfull(rule, domains):
            return Contradiction(rule.cells, (name,))
    try:
        return _solve_formula(document, {cell: domains[cell] for cell in group}, rules, kept, budget)
    except _BudgetExhaustedError:
        return extend_kept(budget)


def _solve_formula(
    document: Document, domains: Domains, rules: Mapping[str, Rule], kept: Mapping[str, int], budget: _Budget
) -> dict[str, int] | Contradiction:
    formula = _SelectorFormula(domains, budget)
    selectors = {formula.add_rule(rule): name for name, rule in rules.items()}
    is_satisfiable = formula.check_assumptions(list(selectors), MAX_CONFLICT_COUNT)
    if is_satisfiable is None:
        raise _BudgetExhaustedError
    if not is_satisfiable:
        names = tuple(selectors[selector] for selector in sorted(_shrink_core(formula)))
        return Contradiction(
            tuple(dict.fromkeys(cell for name in names for cell in rules[name].cells)), names
        )
    formula.required = list(selectors)
    return _find_nearest_assignment(formula, document.cells, kept)


def find_start_values(document: Document, values: Mapping[str, int]) -> dict[str, int]:
    """Return the channel on the air of each cell that has one: from `values`, or else its `current`."""
    channels = ((name, values.get(name, cell.current)) for name, cell in document.cells.items())
    return {name: channel for name, channel in channels if channel is not None}


def solve_document(
    document: Document, values: Mapping[str, int], restricted: Domains | None = None
) -> dict[str, int] | Contradiction | None:
    """Return an assignment near `values` that satisfies the rules, a contradiction, or None if unknown.

    `restricted` replaces the domains of the cells that it names.
    """
    domains = {name: cell.domain for name, cell in document.cells.items()} | dict(restricted or {})
    if empty := [name for name, domain in domains.items() if not domain]:
        return Contradiction(tuple(empty), ())
    assignment: dict[str, int] = {}
    budget = _Budget()
    for group in sorted(_group_cells(document), key=len):
        outcome = _solve_group(document, group, domains, values, budget)
        if isinstance(outcome, Contradiction):
            return outcome
        assignment.update(outcome or {})
    return assignment if len(assignment) == len(domains) else None
