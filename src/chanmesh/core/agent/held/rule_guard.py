"""A variant may allow channels that violate a rule only if some saved revision allows those channels.

A variant mixes the lists and rules of several revisions. One revision may keep two cells apart by their lists
and the next by a rule, while the mix has neither. So each rule that the variant lacks is checked, in every
version since the revision in force. A rule that the channels in force violate protects nothing, except that
a separation protects their present distance. A held new cell is on the air on its `current`.

A held restriction may displace any cell that rules connect to it. Only a search could exclude that, so a
revision with such a restriction is no evidence that channels are allowed.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from functools import cached_property
from itertools import accumulate, chain, product
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from chanmesh.core.agent.held.rule_history import Domain, UndoRow, find_domain
from chanmesh.model.channel_sets import ALL_CHANNELS, has_channel, list_intervals, unite_sets
from chanmesh.model.document import Document
from chanmesh.model.entries import EntryKey, split_entry_key
from chanmesh.model.observation import restrict_rule
from chanmesh.model.rules import Allowed, BaseRule, Forbidden, MaxSeparation, Offset, Rule, Separation

MAX_WORK = 300_000
"""For all variants of one guard, in about microseconds. A rule that remains unchecked counts as lost."""
MAX_RULE_SIZE = 150_000
"""No rule is checked if all versions together exceed it. Each counts its cells, and `_RULE_OVERHEAD`."""
_RULE_OVERHEAD = 4
_TYING_TYPES = (Offset, MaxSeparation, Allowed, Forbidden)
"""By these, one cell's channel can determine another's, so that a rule on that cell applies to both."""


class _WorkExhaustedError(Exception):
    pass


class _Projection(NamedTuple):
    """The lists of some cells in one document, and what its rules say about those cells alone."""

    domains: dict[str, Domain | None]
    rules: dict[str, Rule]

    def restricts(self, other: "_Projection") -> bool:
        """Return whether it has each rule of `other`, and no further channel."""
        return other.rules.items() <= self.rules.items() and all(
            domain == other.domains[cell] or (domain and set(other.domains[cell] or ()).issuperset(domain))
            for cell, domain in self.domains.items()
        )


class _Hold(NamedTuple):
    keys: Set[EntryKey]
    restrictions: Mapping[str, Sequence[tuple[int, Set[str]]]]
    """By component, the first revision and the cells of each of `keys` that may restrict, oldest first."""


class _Comparison(NamedTuple):
    variant: _Projection
    in_force: _Projection
    revisions: list[_Projection]
    undisplaced: list[_Projection]
    """Those of `revisions` that precede every held restriction on another cell of the component."""


def _estimate_evaluation_cost(rule: BaseRule) -> int:
    """Return the work of one call of `holds`, which scans all rows of a table."""
    if isinstance(rule, Allowed | Forbidden):
        return 2 + len(rule.tuples) // 32 + (len(rule.ranges) if isinstance(rule, Forbidden) else 0)
    return rule.conflict_cost * len(rule.cells)


def _weaken_rule(rule: BaseRule, values: Mapping[str, int]) -> BaseRule | None:
    """Return the part of `rule` that `values` satisfy. `rule` is a result of `split`."""
    channels = [values[cell] for cell in rule.cells if cell in values]
    if len(channels) < len(rule.cells) or rule.holds(channels):
        return rule
    return replace(rule, distance=abs(channels[0] - channels[1])) if isinstance(rule, Separation) else None


class RuleGuard:
    def __init__(
        self,
        in_force: Document,
        saved: Document,
        rows: Mapping[int, UndoRow],
        pending_keys: Set[EntryKey],
        values: Mapping[str, int],
    ) -> None:
        """`rows` lead back from `saved`, `pending_keys` differ in `in_force`, and `values` are in force."""
        self._in_force, self._saved, self._rows = in_force, saved, rows
        self._new_channels = {
            name: cell.current
            for name, cell in saved.cells.items()
            if name not in in_force.cells and cell.current is not None
        }
        self._values = self._new_channels | dict(values)
        self._pending_keys = {
            key
            for key in pending_keys
            if key.startswith("rules.")
            or (
                key.startswith("cells.")
                and find_domain(in_force, name := split_entry_key(key)[1]) != find_domain(saved, name)
            )
        }
        self._has_changed_rule = any(row.rules for row in rows.values()) or any(
            key.startswith("rules.") for key in self._pending_keys
        )
        self._work = 0
        self._holds: dict[frozenset[EntryKey], _Hold] = {}
        self._results: dict[frozenset[EntryKey], list[list[EntryKey]]] = {}

    @cached_property
    def _is_too_large(self) -> bool:
        replaced = (
            rule for name, rule in self._in_force.rules.items() if f"rules.{name}" in self._pending_keys
        )
        rules = chain(
            self._saved.rules.values(), replaced, *(row.rules.values() for row in self._rows.values())
        )
        sizes = (_RULE_OVERHEAD + len(rule.cells) if rule else 1 for rule in rules)
        return any(size > MAX_RULE_SIZE for size in accumulate(sizes))

    @cached_property
    def _versions(self) -> dict[str, list[Rule]]:
        """Every version of each rule that has changed."""
        names = (name for section, name in map(split_entry_key, self._pending_keys) if section == "rules")
        replaced = [item for row in self._rows.values() for item in row.rules.items()]
        versions = {
            name: [each.rules[name] for each in (self._in_force, self._saved) if name in each.rules]
            for name in sorted({name for name, _ in replaced}.union(names))
        }
        for name, rule in replaced:
            if rule and rule not in versions[name]:
                versions[name].append(rule)
        return versions

    @cached_property
    def _guarded_cells(self) -> set[str]:
        """The cells whose lists may matter to a changed rule."""
        if self._is_too_large:
            return {*self._in_force.cells}
        named = (cell for rules in self._versions.values() for rule in rules for cell in rule.cells)
        return self._collect_scope(named)[0]

    @cached_property
    def _rules_by_cell(self) -> dict[str, list[tuple[str, Rule]]]:
        rules: dict[str, list[tuple[str, Rule]]] = {}
        for name in self._saved.rules | self._versions:
            for rule in self._versions[name] if name in self._versions else [self._saved.rules[name]]:
                for cell in rule.cells:
                    rules.setdefault(cell, []).append((name, rule))
        return rules

    @cached_property
    def _components(self) -> dict[str, str]:
        """For each cell of a rule, one representative of the cells that any rule versions connect to it."""
        components, visited = dict[str, str](), set[int]()
        for root in self._rules_by_cell:
            queue = [root]
            for cell in queue:
                if cell in components:
                    continue
                components[cell] = root
                for _, rule in self._rules_by_cell[cell]:
                    if id(rule) not in visited:
                        visited.add(id(rule))
                        queue += rule.cells
        return components

    def _get_component(self, cell: str) -> str:
        return self._components.get(cell, cell)

    def list_losses(self, held: Iterable[EntryKey]) -> list[list[EntryKey]]:
        """Return, for each rule that the variant with `held` loses, the other entries that may cause that."""
        keys = frozenset(self._pending_keys.intersection(held))
        if not (keys and self._has_changed_rule) or keys == self._pending_keys:
            return []
        if keys not in self._results:
            try:
                hold = self._build_hold(keys)
                self._results[keys] = [*self._iterate_losses(hold), *self._iterate_forced_moves(hold)]
            except _WorkExhaustedError:
                self._results[keys] = [
                    [key]
                    for key in self._pending_keys - keys
                    if key.startswith("rules.") or split_entry_key(key)[1] in self._guarded_cells
                ]
        return self._results[keys]

    def may_displace_cell(self, held: Iterable[EntryKey], cell: str, number: int) -> bool:
        """Return whether `held` has a restriction up to revision `number` that is connected to `cell`."""
        if not (keys := frozenset(self._pending_keys.intersection(held))):
            return False
        try:
            return self._find_displacing_number({cell}, self._build_hold(keys), frozenset()) <= number
        except _WorkExhaustedError:
            return True

    def _build_hold(self, held: frozenset[EntryKey]) -> _Hold:
        if held not in self._holds:
            self._charge_work(MAX_WORK + 1 if self._is_too_large else 0)
            self._holds[held] = _Hold(held, self._collect_restrictions(held))
        return self._holds[held]

    def _iterate_forced_moves(self, hold: _Hold) -> Iterator[list[EntryKey]]:
        """Yield the later entries that force a move beside a held new cell, whose rule the variant lacks.

        The document in force lacks that cell, so it is no evidence that any cell may move onto its channel.
        """
        on_air = {cell for cell in self._new_channels if f"cells.{cell}" in hold.keys}
        exposed: dict[str, int] = {}
        for name in self._versions if on_air else ():
            rule, key = self._saved.rules.get(name), f"rules.{name}"
            if rule and key in hold.keys and self._exposes_cells(rule, on_air, hold.keys):
                component, number = self._components[rule.cells[0]], self._find_restricting_number(key) or 0
                exposed[component] = min(number, exposed.get(component, number))
        for key in self._pending_keys - hold.keys if exposed else ():
            section, name = split_entry_key(key)
            self._charge_work(3 + len(self._rows) // 16)
            rows = self._rows.items()
            edits = (each for each, row in rows if name in (row.rules if section == "rules" else row.domains))
            number, components = next(edits, 0), map(self._get_component, self._list_entry_cells(key))
            if any(exposed.get(each, inf) <= number for each in components) and self._forces_move(key):
                yield [key]

    def _exposes_cells(self, rule: Rule, on_air: Set[str], held: Set[EntryKey]) -> bool:
        """Return whether the variant's lists have channels that violate `rule` beside one of `on_air`."""
        self._charge_work(2 * len(rule.cells))
        if on_air.isdisjoint(rule.cells):
            return False
        domains = {cell: self._find_variant_domain(cell, held) for cell in rule.cells}
        restricted = restrict_rule(rule, {cell for cell, domain in domains.items() if domain})
        for part in restricted.split() if restricted else ():
            self._charge_work(_estimate_evaluation_cost(part))
            guard = None if on_air.isdisjoint(part.cells) else _weaken_rule(part, self._values)
            if guard and any(self._iterate_violations(guard, _Projection(domains, {}))):
                return True
        return False

    def _forces_move(self, key: EntryKey) -> bool:
        """Return whether the channels in force may violate the saved version of `key`."""
        section, name = split_entry_key(key)
        if section == "cells":
            domain = find_domain(self._saved, name)
            return domain is not None and self._values.get(name) not in domain
        if (rule := self._saved.rules.get(name)) is None:
            return False
        return not all(cell in self._values for cell in rule.cells) or bool(
            self._list_violated({name: rule}, self._values)
        )

    def _iterate_losses(self, hold: _Hold) -> Iterator[list[EntryKey]]:
        held = hold.keys
        released = (cell for key in self._pending_keys - held for cell in self._list_entry_cells(key))
        affected, _ = self._collect_scope(released)
        for name, versions in self._versions.items():
            self._charge_work(3 + sum(len(rule.cells) for rule in versions) // 8)
            for rule in versions:
                is_absent = rule != self._select_source(f"rules.{name}", held).rules.get(name)
                if is_absent and not affected.isdisjoint(rule.cells):
                    yield from filter(None, [self._find_loss(name, rule, hold)])

    def _collect_restrictions(self, held: Set[EntryKey]) -> dict[str, list[tuple[int, Set[str]]]]:
        restrictions: dict[str, list[tuple[int, Set[str]]]] = {}
        for key in held:
            cells = set(self._list_entry_cells(key))
            self._charge_work(len(cells) // 4)
            if (number := self._find_restricting_number(key)) is not None:
                for component in set(map(self._get_component, cells)):
                    restrictions.setdefault(component, []).append((number, cells))
        return {name: sorted(items, key=lambda item: item[0]) for name, items in restrictions.items()}

    def _find_restricting_number(self, key: EntryKey) -> int | None:
        """Return the first revision that may differ in `key` from the one in force, or 0 if that is unknown.

        Return None if its versions only remove the entry, or add channels to its list.
        """
        section, name = split_entry_key(key)
        self._charge_work(3 + len(self._rows) // 16)
        if section == "rules":
            rule = self._in_force.rules.get(name)
            if self._versions[name] == [rule]:
                return None
            edits = {each: row.rules[name] == rule for each, row in self._rows.items() if name in row.rules}
        else:
            domain = find_domain(self._in_force, name)
            domains = {each: row.domains[name] for each, row in self._rows.items() if name in row.domains}
            versions = [each for each in (find_domain(self._saved, name), *domains.values()) if each]
            self._charge_work(sum(map(len, versions)) // 16)
            if domain and all(set(each).issuperset(domain) for each in versions):
                return None
            edits = {each: version == domain for each, version in domains.items()}
        first = min(edits, default=0)
        return first if edits.get(first) else 0

    def _find_displacing_number(self, cells: Set[str], hold: _Hold, assigned: Set[str]) -> float:
        """Return the first revision with a held restriction that is connected to `cells`, or infinity.

        A restriction on `assigned` cells alone displaces nothing, since it is evaluated on their channels.
        """
        for number, restricted in hold.restrictions.get(self._get_component(min(cells)), ()):
            self._charge_work(1)
            if not restricted <= assigned:
                return number
        return inf

    def _list_entry_cells(self, key: EntryKey) -> list[str]:
        section, name = split_entry_key(key)
        self._work += 2
        return (
            [name] if section == "cells" else [cell for rule in self._versions[name] for cell in rule.cells]
        )

    def _select_source(self, key: EntryKey, held: Set[EntryKey]) -> Document:
        return self._in_force if key in held else self._saved

    def _charge_work(self, work: int) -> None:
        self._work += work
        if self._work > MAX_WORK:
            raise _WorkExhaustedError

    def _collect_scope(self, cells: Iterable[str]) -> tuple[set[str], set[str]]:
        """Return `cells` with those that are tied to them, and the names of the rules on any of these."""
        queue = list(set(cells))
        scope, names, visited = set(queue), set[str](), set[int]()
        for cell in queue:
            self._work += 1 + len(self._rules_by_cell.get(cell, ())) // 2
            for name, rule in self._rules_by_cell.get(cell, ()):
                names.add(name)
                if isinstance(rule, _TYING_TYPES) and id(rule) not in visited:
                    visited.add(id(rule))
                    self._work += len(rule.cells) // 8
                    added = set(rule.cells) - scope
                    queue += added
                    scope |= added
        return scope, names

    def _complete_domain(self, cell: str, domain: Domain | None) -> Domain | None:
        return (self._new_channels[cell],) if domain is None and cell in self._new_channels else domain

    def _find_variant_domain(self, cell: str, held: Set[EntryKey]) -> Domain | None:
        return self._complete_domain(cell, find_domain(self._select_source(f"cells.{cell}", held), cell))

    def _restrict_rules(self, rules: Mapping[str, Rule | None], cells: Set[str]) -> dict[str, Rule]:
        self._charge_work(sum(3 + len(rule.cells) // 8 for rule in rules.values() if rule))
        return {name: part for name, rule in rules.items() if rule and (part := restrict_rule(rule, cells))}

    def _project_variant(self, cells: Set[str], names: Set[str], held: Set[EntryKey]) -> _Projection:
        self._charge_work(2 * (len(cells) + len(names)))
        domains = {cell: self._find_variant_domain(cell, held) for cell in cells}
        rules = {name: self._select_source(f"rules.{name}", held).rules.get(name) for name in names}
        return _Projection(domains, self._restrict_rules(rules, cells))

    def _project_scope(
        self, named_cells: Set[str], hold: _Hold, assigned: Set[str] = frozenset()
    ) -> _Comparison | None:
        """Return None if the variant only restricts the document in force or an undisplaced revision.

        The revisions lead back to the last undisplaced one that equals the document in force.
        """
        cells, names = self._collect_scope(named_cells)
        displacing_number = self._find_displacing_number(named_cells, hold, assigned)
        variant = self._project_variant(cells, names, hold.keys)
        in_force = self._project_variant(cells, names, self._pending_keys)
        revisions = [self._project_variant(cells, names, frozenset())]
        displaced_count = 0 if displacing_number == inf else 1
        size = len(names) + sum(1 + len(each or ()) // 8 for each in in_force.domains.values())
        for number, row in self._rows.items():
            self._charge_work(2 + size // 2)
            if (last := revisions[-1]) == in_force and number < displacing_number:
                break
            domains = {
                cell: self._complete_domain(cell, row.domains[cell]) for cell in row.domains.keys() & cells
            }
            replaced = {name: row.rules[name] for name in row.rules.keys() & names}
            if domains or replaced:
                rules = {name: rule for name, rule in last.rules.items() if name not in replaced}
                revisions.append(
                    _Projection(last.domains | domains, rules | self._restrict_rules(replaced, cells))
                )
            if number >= displacing_number:  # `revisions[-1]` is now the revision before `number`.
                displaced_count = len(revisions) - (number == displacing_number)
        undisplaced = revisions[displaced_count:]
        if any(map(variant.restricts, [in_force, *undisplaced])):
            return None
        return _Comparison(variant, in_force, revisions, undisplaced)

    def _find_loss(self, name: str, rule: Rule, hold: _Hold) -> list[EntryKey]:
        self._charge_work(len(rule.cells))
        existing = {cell for cell in rule.cells if self._find_variant_domain(cell, hold.keys) is not None}
        if (restricted := restrict_rule(rule, existing)) is None:
            return []
        if self._project_scope(existing, hold) is None:
            return []
        parts = (self._find_part_loss(name, rule, part, hold) for part in restricted.split())
        return next(filter(None, parts), [])

    def _find_part_loss(self, name: str, rule: Rule, part: BaseRule, hold: _Hold) -> list[EntryKey]:
        self._charge_work(len(rule.cells))
        if (comparison := self._project_scope(cells := set(part.cells), hold, cells)) is None:
            return []
        variant, in_force, revisions, undisplaced = comparison
        self._charge_work(_estimate_evaluation_cost(part))
        guard, version = _weaken_rule(part, self._values), restrict_rule(rule, variant.domains)
        if guard is None or all(each.rules.get(name) != version for each in (in_force, *revisions)):
            return []
        for channels in self._iterate_violations(guard, variant):
            if self._allows(variant, channels) and not any(
                self._allows(each, channels) for each in (in_force, *undisplaced)
            ):
                return self._list_causes(variant, in_force, channels)
        return []

    def _list_causes(
        self, variant: _Projection, in_force: _Projection, channels: Mapping[str, int]
    ) -> list[EntryKey]:
        """Return the entries by which `in_force` forbids `channels`, or else all that `variant` relaxes."""
        replaced = {name: rule for name, rule in in_force.rules.items() if variant.rules.get(name) != rule}
        keys = [
            f"cells.{cell}" for cell, each in channels.items() if each not in (in_force.domains[cell] or ())
        ]
        keys += (f"rules.{name}" for name in self._list_violated(replaced, channels))
        return keys or [
            *(f"rules.{name}" for name in replaced),
            *(
                f"cells.{cell}"
                for cell, domain in in_force.domains.items()
                if domain is not None and not set(domain).issuperset(variant.domains[cell] or [-1])
            ),
        ]

    def _list_violated(self, rules: Mapping[str, Rule], channels: Mapping[str, int]) -> list[str]:
        parts = self._restrict_rules(rules, channels.keys())
        self._charge_work(sum(map(_estimate_evaluation_cost, parts.values())))
        return [
            name for name, part in parts.items() if not part.holds([channels[cell] for cell in part.cells])
        ]

    def _iterate_violations(self, rule: BaseRule, projection: _Projection) -> Iterator[dict[str, int]]:
        self._charge_work(sum(len(projection.domains[cell] or ()) for cell in rule.cells) // 16)
        *domains, last = (sorted(projection.domains[cell] or ()) for cell in rule.cells)
        for first in product(*domains):
            self._charge_work(3 + rule.conflict_cost)
            # With more cells, `get_conflicts` omits the violations among the others.
            conflicts = rule.get_conflicts(1, (*first, None)) if len(first) == 1 else ALL_CHANNELS
            for start, stop in list_intervals(conflicts):
                for channel in last[bisect_left(last, start) : bisect_left(last, stop)]:
                    self._charge_work(_estimate_evaluation_cost(rule))
                    if not rule.holds(row := (*first, channel)):
                        yield dict(zip(rule.cells, row, strict=True))

    def _allows(self, projection: _Projection, channels: Mapping[str, int]) -> bool:
        self._charge_work(5 + sum(len(projection.domains[cell] or ()) for cell in channels) // 64)
        if any(channel not in (projection.domains[cell] or ()) for cell, channel in channels.items()):
            return False
        if self._list_violated(projection.rules, channels):
            return False
        others = sorted(projection.domains.keys() - channels.keys())
        emptied = self._find_emptied_cells(projection, channels, others)
        # A contradiction that exists without `channels` says nothing about them.
        return not emptied or emptied <= self._find_emptied_cells(projection, {}, others)

    def _find_emptied_cells(
        self, projection: _Projection, channels: Mapping[str, int], cells: Sequence[str]
    ) -> set[str]:
        """Return those of `cells` to which `channels`, and those that they determine, leave no channel."""
        values, count, emptied = dict(channels), -1, set[str]()
        while count < (count := len(values)):
            for cell in cells:
                if (domain := projection.domains[cell]) is None or cell in values or cell in emptied:
                    continue
                names = {name for name, _ in self._rules_by_cell[cell]} & projection.rules.keys()
                rules = [rule for name in names if cell in (rule := projection.rules[name]).cells]
                self._charge_work(
                    5
                    + len(domain)
                    + len(self._rules_by_cell[cell]) // 4
                    + sum(3 + each.conflict_cost for each in rules)
                )
                conflicts = unite_sets(
                    [
                        each.get_conflicts(each.cells.index(cell), [*map(values.get, each.cells)])
                        for each in rules
                    ]
                )
                remaining = [channel for channel in domain if not has_channel(conflicts, channel)]
                if not remaining:
                    emptied.add(cell)
                elif len(remaining) == 1:
                    values[cell] = remaining[0]
        return emptied
