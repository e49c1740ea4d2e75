"""A variant may allow channels that violate a rule only if some saved revision allows those channels.

A variant mixes the lists and rules of several revisions. One revision may keep two cells apart by their lists
and the next by a rule, while the mix has neither. So each rule that the variant lacks is checked, in every
version since the revision in force. A rule that the channels in force violate protects nothing, except that
a separation protects their present distance.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from functools import cached_property
from itertools import chain, product
from typing import NamedTuple

from msgspec.structs import replace

from chanmesh.core.agent.held.rule_history import Domain, UndoRow, find_domain
from chanmesh.model.channel_sets import ALL_CHANNELS, has_channel, list_intervals, unite_sets
from chanmesh.model.document import Document
from chanmesh.model.entries import EntryKey, split_entry_key
from chanmesh.model.observation import restrict_rule
from chanmesh.model.rules import Allowed, BaseRule, Forbidden, MaxSeparation, Offset, Rule, Separation

MAX_WORK = 300_000
"""For one variant, in about microseconds. A rule that is not checked within it counts as lost."""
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


def _restrict_rules(rules: Mapping[str, Rule | None], cells: Set[str]) -> dict[str, Rule]:
    return {name: part for name, rule in rules.items() if rule and (part := restrict_rule(rule, cells))}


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
        rows: Sequence[UndoRow],
        pending_keys: Set[EntryKey],
        values: Mapping[str, int],
    ) -> None:
        """`rows` lead back from `saved`, `pending_keys` differ in `in_force`, and `values` are in force."""
        self._in_force, self._saved, self._rows, self._values = in_force, saved, rows, values
        self._pending_keys = {
            key
            for key in pending_keys
            for section, name in [split_entry_key(key)]
            if section == "rules"
            or (section == "cells" and find_domain(in_force, name) != find_domain(saved, name))
        }
        names = {name for section, name in map(split_entry_key, pending_keys) if section == "rules"}
        self._versions: dict[str, list[Rule]] = {}
        """Every version of each rule that has changed."""
        for name in sorted(names.union(*(row.rules for row in rows))):
            versions = (
                in_force.rules.get(name),
                saved.rules.get(name),
                *(row.rules.get(name) for row in rows),
            )
            self._versions[name] = list(dict.fromkeys(filter(None, versions)))
        self._work = 0
        self._results: dict[frozenset[EntryKey], list[list[EntryKey]]] = {}

    @cached_property
    def _rules_by_cell(self) -> dict[str, list[tuple[str, Rule]]]:
        rules: dict[str, list[tuple[str, Rule]]] = {}
        for name in self._saved.rules | self._versions:
            for rule in self._versions[name] if name in self._versions else [self._saved.rules[name]]:
                for cell in rule.cells:
                    rules.setdefault(cell, []).append((name, rule))
        return rules

    def list_losses(self, held: Iterable[EntryKey]) -> list[list[EntryKey]]:
        """Return, for each rule that the variant with `held` loses, the other entries that may cause that."""
        keys = frozenset(self._pending_keys.intersection(held))
        if not (keys and self._versions) or keys == self._pending_keys:
            return []
        if keys not in self._results:
            self._work = 0
            self._results[keys] = list(self._iterate_losses(keys))
        return self._results[keys]

    def _iterate_losses(self, held: Set[EntryKey]) -> Iterator[list[EntryKey]]:
        released = {key: self._list_entry_cells(key) for key in sorted(self._pending_keys - held)}
        affected, _ = self._collect_scope(chain(*released.values()))
        rules = [
            (name, rule)
            for name, versions in self._versions.items()
            for rule in versions
            if not affected.isdisjoint(rule.cells)
            and rule != self._select_source(f"rules.{name}", held).rules.get(name)
        ]
        for index, (name, rule) in enumerate(rules):
            try:
                yield from filter(None, [self._find_loss(name, rule, held)])
            except _WorkExhaustedError:
                unchecked, _ = self._collect_scope(cell for _, each in rules[index:] for cell in each.cells)
                yield from ([key] for key, cells in released.items() if not unchecked.isdisjoint(cells))
                return

    def _list_entry_cells(self, key: EntryKey) -> list[str]:
        section, name = split_entry_key(key)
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
            for name, rule in self._rules_by_cell.get(cell, ()):
                names.add(name)
                if isinstance(rule, _TYING_TYPES) and id(rule) not in visited:
                    visited.add(id(rule))
                    queue += (added := set(rule.cells) - scope)
                    scope |= added
        return scope, names

    def _project_variant(self, cells: Set[str], names: Set[str], held: Set[EntryKey]) -> _Projection:
        domains = {cell: find_domain(self._select_source(f"cells.{cell}", held), cell) for cell in cells}
        rules = {name: self._select_source(f"rules.{name}", held).rules.get(name) for name in names}
        return _Projection(domains, _restrict_rules(rules, cells))

    def _project_revisions(self, cells: Set[str], names: Set[str]) -> list[_Projection]:
        """Return those from the saved revision back to the last one that equals the document in force."""
        in_force = self._project_variant(cells, names, self._pending_keys)
        projections = [self._project_variant(cells, names, frozenset())]
        for row in self._rows:
            if (last := projections[-1]) == in_force:
                break
            domains = {cell: row.domains[cell] for cell in row.domains.keys() & cells}
            replaced = {name: row.rules[name] for name in row.rules.keys() & names}
            if domains or replaced:
                rules = {name: rule for name, rule in last.rules.items() if name not in replaced}
                projections.append(
                    _Projection(last.domains | domains, rules | _restrict_rules(replaced, cells))
                )
        return [*projections, in_force]

    def _find_loss(self, name: str, rule: Rule, held: Set[EntryKey]) -> list[EntryKey]:
        existing = {cell for cell in rule.cells if cell in self._select_source(f"cells.{cell}", held).cells}
        if (restricted := restrict_rule(rule, existing)) is None:
            return []
        if self._project_scope(existing, held) is None:
            return []
        parts = (self._find_part_loss(name, rule, part, held) for part in restricted.split())
        return next(filter(None, parts), [])

    def _project_scope(
        self, named_cells: Iterable[str], held: Set[EntryKey]
    ) -> tuple[_Projection, list[_Projection]] | None:
        """Return the variant and the revisions, or None if the variant only restricts one of those."""
        cells, names = self._collect_scope(named_cells)
        self._charge_work(10 * (len(cells) + len(names)) + len(self._rows))
        variant, revisions = self._project_variant(cells, names, held), self._project_revisions(cells, names)
        return None if any(map(variant.restricts, revisions)) else (variant, revisions)

    def _find_part_loss(self, name: str, rule: Rule, part: BaseRule, held: Set[EntryKey]) -> list[EntryKey]:
        self._charge_work(len(rule.cells))
        if (projections := self._project_scope(part.cells, held)) is None:
            return []
        variant, revisions = projections
        version = restrict_rule(rule, variant.domains)
        is_recent = any(each.rules.get(name) == version for each in revisions)
        if not is_recent or (guard := _weaken_rule(part, self._values)) is None:
            return []
        for channels in self._iterate_violations(guard, variant):
            if self._allows(variant, channels) and not any(
                self._allows(each, channels) for each in revisions
            ):
                return self._list_causes(variant, revisions[-1], channels)
        return []

    def _list_causes(
        self, variant: _Projection, in_force: _Projection, channels: Mapping[str, int]
    ) -> list[EntryKey]:
        """Return the entries in which `variant` may allow more of `channels` than `in_force`."""
        keys = [f"rules.{name}" for name, rule in in_force.rules.items() if variant.rules.get(name) != rule]
        for cell, domain in in_force.domains.items():
            is_relaxed = channels[cell] not in (domain or ()) if cell in channels else True
            if is_relaxed and domain != variant.domains[cell]:
                keys.append(f"cells.{cell}")
        return keys

    def _iterate_violations(self, rule: BaseRule, projection: _Projection) -> Iterator[dict[str, int]]:
        *domains, last = (sorted(projection.domains[cell] or ()) for cell in rule.cells)
        for first in product(*domains):
            self._charge_work(1 + rule.conflict_cost)
            # With more cells, `get_conflicts` omits the violations among the others.
            conflicts = rule.get_conflicts(1, (*first, None)) if len(first) == 1 else ALL_CHANNELS
            for start, stop in list_intervals(conflicts):
                for channel in last[bisect_left(last, start) : bisect_left(last, stop)]:
                    self._charge_work(rule.conflict_cost)
                    if not rule.holds(row := (*first, channel)):
                        yield dict(zip(rule.cells, row, strict=True))

    def _allows(self, projection: _Projection, channels: Mapping[str, int]) -> bool:
        self._charge_work(5 + 5 * len(projection.rules))
        if any(channel not in (projection.domains[cell] or ()) for cell, channel in channels.items()):
            return False
        parts = _restrict_rules(projection.rules, channels.keys()).values()
        if not all(part.holds([channels[cell] for cell in part.cells]) for part in parts):
            return False
        # A contradiction that one channel causes alone says nothing about their combination.
        others = sorted(projection.domains.keys() - channels.keys())
        return not self._propagates_to_conflict(projection, channels, others) or any(
            self._propagates_to_conflict(projection, dict([each]), others) for each in channels.items()
        )

    def _propagates_to_conflict(
        self, projection: _Projection, channels: Mapping[str, int], cells: Sequence[str]
    ) -> bool:
        """Return whether `channels`, and those that they determine, leave one of `cells` no channel."""
        values, count = dict(channels), 0
        while count < (count := len(values)):
            for cell in cells:
                if (domain := projection.domains[cell]) is None or cell in values:
                    continue
                rules = [rule for rule in projection.rules.values() if cell in rule.cells]
                self._charge_work(
                    len(domain) + len(projection.rules) + sum(each.conflict_cost for each in rules)
                )
                conflicts = unite_sets(
                    [
                        each.get_conflicts(each.cells.index(cell), [*map(values.get, each.cells)])
                        for each in rules
                    ]
                )
                remaining = [channel for channel in domain if not has_channel(conflicts, channel)]
                if not remaining:
                    return True
                if len(remaining) == 1:
                    values[cell] = remaining[0]
        return False
