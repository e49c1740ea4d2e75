"""Checks that one nogood follows from its premises and from one operator's own part of the problem.

Rules and constraints are encoded whole while that is cheap. The others are *deferred*: each model is checked
against them, and only a violation adds clauses. A claim holds once that relaxation has no model, and fails
only with a model that satisfies every entry.

A full formula is discarded, and the check continues in each half of a cell's channels in turn.
"""

from collections import Counter
from collections.abc import Callable, Generator, Hashable, Iterable, Iterator, Sequence

from chanmesh.checkers.problem import JsonObject, get_domain
from chanmesh.checkers.step_entry import StepEntry
from chanmesh.checkers.step_formula import Atom, Membership, StepFormula, Terms, UsageBound

__all__ = ["Atom", "Membership", "StepChecker", "Terms"]

CONFLICT_BUDGET = 5_000
MINIMIZATION_CONFLICT_BUDGET = 100
WORK_BUDGET = 100_000
"""The work of one call of `continue_step` or `find_core`, in about microseconds."""
MAX_ENCODING_COST = 250_000
"""The clauses of all rules that are encoded at once, and again of all constraints."""
MAX_CLAUSE_COUNT = 750_000
_CLAUSE_WORK = 5
_BATCH_CLAUSE_COUNT = 20_000
"""One model adds only the first nogood of each further violated entry after this many clauses."""

_Subspace = dict[str, range]
"""For some own cells, the indices of the channels that they are confined to."""


class StepChecker:
    """Assumptions switch entries and premises on, so that a core names the ones that a step needs."""

    def __init__(self, document: JsonObject) -> None:
        self.domains = {name: sorted(get_domain(cell)) for name, cell in document["cells"].items()}
        self.named_cells: set[str] = set()
        """The own cells in any premise or conclusion so far, whose domains a step may have used."""
        self._entries: dict[Hashable, StepEntry] = {
            ("rule", name): StepEntry(rule["cells"], rule, self.domains)
            for name, rule in document.get("rules", {}).items()
        }
        self.rule_keys = list(self._entries)
        self._premises: dict[Hashable, list[Terms]] = {}
        self._violation_counts = Counter[str]()
        self._reset_formula()

    def _reset_formula(self) -> None:
        self._formula = StepFormula(self.domains)
        self._encoded_keys: set[Hashable] = set()
        self._encoding_budgets = {True: MAX_ENCODING_COST, False: MAX_ENCODING_COST}
        """The remaining encoding budget, keyed by `StepEntry.is_rule`."""
        for cell in (cell for cell, domain in self.domains.items() if not domain):
            self._formula.get_atom(Membership(cell, ()))  # It adds the cell's empty at-least-one clause.

    def add_constraint(
        self, key: Hashable, own_cell: str, peer_cell: str, definition: JsonObject, is_own_first: bool
    ) -> None:
        if key not in self._entries:
            cells = (own_cell, peer_cell) if is_own_first else (peer_cell, own_cell)
            self._entries[key] = StepEntry(cells, definition, self.domains)

    def add_premise(self, key: Hashable, nogoods: Iterable[Terms]) -> None:
        if key not in self._premises:
            self._premises[key] = list(nogoods)
            self._name_cells(self._premises[key])

    def _name_cells(self, nogoods: Iterable[Terms]) -> None:
        atoms = (atom for terms in nogoods for term in terms for atom in term if isinstance(atom, Membership))
        self.named_cells.update(atom.cell for atom in atoms if atom.cell in self.domains)

    def start_step(
        self,
        conclusions: Iterable[Terms],
        keys: Iterable[Hashable],
        is_count: bool = False,
        usage_bounds: Sequence[UsageBound] = (),
    ) -> None:
        """Claim `conclusions` from the rules, constraints and premises named by `keys`.

        Only with `is_count` can there be several. The rules may then contradict each other in a way that
        takes resolution exponential time, so every other try omits the at-least-one clauses.
        Only the last conclusion may assume `usage_bounds`, because the others justify them.
        """
        self._is_count = is_count
        self._is_split = False
        self._keys = list(keys)
        self._core: dict[Hashable, None] = {}
        self._check = self._check_conclusions(list(conclusions), usage_bounds)

    def continue_step(self) -> bool | None:
        """Return whether the claim holds, or None if `WORK_BUDGET` ended first."""
        work = 0
        try:
            while work < WORK_BUDGET:
                work += next(self._check)
        except StopIteration as stop:
            return bool(stop.value)
        return None

    def _check_conclusions(
        self, conclusions: Sequence[Terms], usage_bounds: Sequence[UsageBound]
    ) -> Generator[int, None, bool]:
        """This generator and those that it calls yield their work."""
        for index, conclusion in enumerate(reversed(conclusions)):
            self._usage_bounds = () if index else usage_bounds
            self._name_cells([conclusion])
            subspaces: list[_Subspace] = [{}]
            while subspaces:
                if self._formula.clause_count > MAX_CLAUSE_COUNT:
                    self._reset_formula()
                is_valid = yield from self._check_subspace(conclusion, subspace := subspaces.pop())
                if is_valid is None:
                    subspaces += self._split_subspace(subspace)
                    self._is_split = True
                elif not is_valid:
                    return False
        return True

    def _split_subspace(self, subspace: _Subspace) -> list[_Subspace]:
        """Return the two halves of `subspace`, or none if each cell of a violation has one channel in it."""
        for cell, _ in self._violation_counts.most_common():
            indices = subspace.get(cell, range(len(self.domains.get(cell, ()))))
            if middle := len(indices) // 2:
                return [subspace | {cell: half} for half in (indices[:middle], indices[middle:])]
        return []

    def _check_subspace(self, conclusion: Terms, subspace: _Subspace) -> Generator[int, None, bool | None]:
        """Return whether `conclusion` holds in `subspace`, or None if that needs a larger formula."""
        formula = self._formula
        yield from self._encode_keys()
        bounds = [
            [Membership(cell, (self.domains[cell][indices[0]], self.domains[cell][indices[-1]] + 1))]
            for cell, indices in subspace.items()
        ]
        formula.set_conclusion([*conclusion, *bounds])
        max_clause_count = max(MAX_CLAUSE_COUNT, formula.clause_count + MAX_CLAUSE_COUNT // 4)
        self._has_domains = needs_domains = not self._is_count
        while True:
            conflict_count = CONFLICT_BUDGET // (1 + formula.clause_count // 50_000)
            is_satisfiable = self._solve([*self._usage_bounds, *self._keys], conflict_count)
            if is_satisfiable is None:
                self._has_domains = needs_domains or not self._has_domains
                formula.record_timeout()
                yield WORK_BUDGET
            elif not is_satisfiable:
                self._core.update(dict.fromkeys(self._get_core()))
                yield self._estimate_call_work()
                return True
            elif formula.clause_count > max_clause_count and self._split_subspace(subspace):
                return None
            elif (yield from self._exclude_model(formula.read_model())):
                self._has_domains = needs_domains = not self._is_count
            elif self._has_domains:
                return False
            else:
                self._has_domains = needs_domains = True

    def _estimate_call_work(self) -> int:
        return 500 + len(self._keys) // 2 + self._formula.clause_count // 16

    def _encode_keys(self) -> Iterator[int]:
        """Encode the premises of the step, and its rules or its constraints if all of them are cheap."""
        for bound in self._usage_bounds:
            if bound not in self._encoded_keys:
                yield from (_CLAUSE_WORK * count for count in self._formula.add_usage_bound(bound))
                self._encoded_keys.add(bound)
        keys = [key for key in self._keys if key not in self._encoded_keys]
        budgets = self._encoding_budgets.copy()
        for key in keys:
            if (entry := self._entries.get(key)) is None:
                self._encoded_keys.add(key)
                yield from self._add_nogoods(key, self._premises[key])
            elif budgets[entry.is_rule] >= 0:
                budgets[entry.is_rule] -= entry.encoding_cost
                yield entry.check_cost
        for key in keys:
            if key in self._entries and budgets[self._entries[key].is_rule] >= 0:
                yield from self._encode_entry(key)

    def _encode_entry(self, key: Hashable) -> Iterator[int]:
        entry = self._entries[key]
        self._encoding_budgets[entry.is_rule] -= entry.encoding_cost
        if entry.is_rule:
            self._formula.add_rule(key, entry.definition)
            yield entry.encoding_cost
        else:
            yield from self._add_nogoods(key, entry.iterate_nogoods())
        self._encoded_keys.add(key)

    def _add_nogoods(self, key: Hashable, nogoods: Iterable[Terms]) -> Iterator[int]:
        for terms in nogoods:
            previous_count = self._formula.clause_count
            self._formula.add_nogoods(key, [terms])
            yield _CLAUSE_WORK * (self._formula.clause_count - previous_count)

    def _exclude_model(self, get_channel: Callable[[str], int | None]) -> Generator[int, None, bool]:
        """Add clauses of the deferred entries that a model violates. Return whether there are any.

        The entries that share a cell with the step or with an earlier violation come first. The others matter
        only if the document contradicts itself.
        """
        yield self._estimate_call_work()
        max_clause_count = self._formula.clause_count + _BATCH_CLAUSE_COUNT
        reached, is_violated = self.named_cells | self._violation_counts.keys(), False
        for is_near in (True, False):
            for key in (key for key in self._keys if key not in self._encoded_keys):
                entry = self._entries[key]
                yield entry.check_cost
                if is_near == (entry.is_rule and reached.isdisjoint(entry.cells)):
                    continue
                channels = [each for each in map(get_channel, entry.cells) if each is not None]
                if len(channels) == len(entry.cells) and any(entry.iterate_violated(channels)):
                    is_violated = True
                    yield from self._exclude_violation(key, channels, max_clause_count)
            if is_violated:
                break
        return is_violated

    def _exclude_violation(self, key: Hashable, channels: list[int], max_clause_count: int) -> Iterator[int]:
        entry = self._entries[key]
        self._violation_counts.update(entry.cells)
        if len(entry.cells) > 2 and entry.encoding_cost <= self._encoding_budgets[True]:
            yield from self._encode_entry(key)
            return
        for work in self._add_nogoods(key, entry.iterate_violated(channels)):
            yield work
            if self._formula.clause_count > max_clause_count:
                break

    def find_core(self, known: set[Hashable]) -> list[Hashable]:
        """After a claim held: the keys that it needs.

        If one solver call proved it, the entries outside `known` are dropped where a short search allows it.
        """
        core, work = list(self._core), 0
        for key in () if self._is_count or self._is_split else self._core:
            if key not in known and key not in self._premises and work < 10 * WORK_BUDGET and key in core:
                work += self._estimate_call_work()
                if (
                    self._solve([other for other in core if other != key], MINIMIZATION_CONFLICT_BUDGET)
                    is False
                ):
                    core = self._get_core()
        return core

    def _solve(self, keys: Iterable[Hashable], conflict_count: int) -> bool | None:
        formula = self._formula
        self._assumed = {formula.selectors[key]: key for key in keys if key in formula.selectors}
        domains = formula.domain_selector if self._has_domains else -formula.domain_selector
        return formula.check_assumptions([domains, *self._assumed], conflict_count)

    def _get_core(self) -> list[Hashable]:
        return [self._assumed[each] for each in self._formula.get_core() if each in self._assumed]
