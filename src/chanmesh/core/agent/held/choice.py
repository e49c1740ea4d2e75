"""Chooses what a refuted revision has to hold, so that none of the proofs against it holds on the rest.

Each proof's core costs the newest unit that it uses. A move off a withdrawn channel is held only if the core
uses no unit. Once the rest is in force, the held units that no core needs are released one at a time.

A core need not be minimal, so releasing several at once could take one attempt for each of their subsets.
"""

from collections.abc import Callable, Collection, Iterator, Mapping, Sequence, Set
from typing import NamedTuple

from chanmesh.core.agent.audit.unsat_core import UnsatCore
from chanmesh.core.agent.held.protections import Protection
from chanmesh.core.agent.held.rule_guard import RuleGuard
from chanmesh.core.agent.held.units import MOVE_NUMBER, Unit
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.document import Document, split_reference
from chanmesh.model.entries import EntryKey, find_entry, split_entry_key
from chanmesh.model.restrictions import BAND_PLAN_RULE_PREFIX

IndexBuilder = Callable[[Collection[EntryKey], Collection[str]], DeclarationIndex]
"""Returns the index of the variant with these held entries and kept cells."""
Choice = tuple[list[EntryKey], list[str]]
"""The held entries, and the cells whose moves are held."""
ProgressCheck = Callable[[list[EntryKey], list[str]], bool]
"""Tells whether a `Choice` differs from what is in force."""


class HeldUnits(NamedTuple):
    units: frozenset[Unit]
    free: frozenset[Unit]
    """All other units."""
    releasable: list[Unit]
    """Those of `units` that are not the only cause of a proof."""
    moves: frozenset[Unit]
    """The moves that a proof uses."""


def _find_closure(units: Collection[Unit], edges: Mapping[Unit, list[Unit]]) -> dict[Unit, None]:
    closure, queue = dict.fromkeys(sorted(units)), sorted(units)
    for unit in queue:
        added = dict.fromkeys(each for each in edges.get(unit, ()) if each not in closure)
        closure |= added
        queue += added
    return closure


class HoldChooser:
    def __init__(
        self,
        in_force: Document,
        saved: Document,
        units: Sequence[Unit],
        outside_cells: Collection[str],
        protections: Sequence[Protection],
        rule_guard: RuleGuard,
        build_index: IndexBuilder,
    ) -> None:
        """`outside_cells` are those whose channels in force the band plan lacks."""
        self._in_force, self._saved, self._build_index = in_force, saved, build_index
        self._protections, self._rule_guard = protections, rule_guard
        self._units = {key: unit for unit in units for key in unit.keys}
        self._moves = {cell: Unit(MOVE_NUMBER, False, (cell,)) for cell in outside_cells}
        self._constraint_keys: dict[str, list[EntryKey]] = {}
        """By neighbour: the pending constraints, which may give consent by mirroring."""
        self._dependents: dict[Unit, list[Unit]] = {}
        """For each unit, the units that are held with it, because an entry would otherwise lack its cell."""
        for key, unit in self._units.items():
            self._index_entry(key, unit)

    def list_dependent_units(self, cores: Sequence[UnsatCore], held: Collection[Unit]) -> Collection[Unit]:
        """Return `held`, the units that `cores` use, and those that are held with either."""
        return self._add_dependents(
            {unit for core in cores for unit in self._list_candidates(core)}.union(held)
        )

    def _index_entry(self, key: EntryKey, unit: Unit) -> None:
        section, name = split_entry_key(key)
        if section in ("cells", "declined"):
            return
        for document, other in ((self._saved, self._in_force), (self._in_force, self._saved)):
            if (entry := getattr(document, section).get(name)) is None:
                continue
            if section == "constraints":
                self._constraint_keys.setdefault(split_reference(entry.cells[1])[0], []).append(key)
            for cell in entry.cells if section == "rules" else entry.cells[:1]:
                if cell not in other.cells:
                    cell_unit = self._units[f"cells.{cell}"]
                    first, second = (cell_unit, unit) if document is self._saved else (unit, cell_unit)
                    self._dependents.setdefault(first, []).append(second)
                    # In a first revision, a cell that is on the air would be retuned without its held entry.
                    if unit.number < 0 and document.cells[cell].current is not None:
                        self._dependents.setdefault(unit, []).append(cell_unit)

    def _iterate_keys(self, core: UnsatCore) -> Iterator[EntryKey]:
        has_consent = any(not used.is_own for row in core.constraints.values() for used in row)
        for name, cell in core.cells.items():
            old, new = self._in_force.cells.get(name), self._saved.cells.get(name)
            is_limited = old is None or not set(cell.domain).issuperset(old.domain)
            is_changed = old is None or new is None or old.observed != new.observed
            is_shared = old and new and has_consent and set(new.shared_with).difference(old.shared_with)
            if is_limited or is_changed or is_shared:  # Otherwise the proof holds on both versions.
                yield f"cells.{name}"
        yield from (f"rules.{name}" for name in core.rules)
        for peer, constraints in core.constraints.items():
            for used in constraints:
                if used.is_own:
                    yield f"constraints.{used.name}"
                else:
                    yield f"accepted.{peer}/{used.name}"
            yield from self._constraint_keys.get(peer, ())

    def _list_candidates(self, core: UnsatCore) -> list[Unit]:
        """Return the units that `core` may depend on. The first is held first."""
        units = {self._units[key] for key in self._iterate_keys(core) if key in self._units}
        limited = (
            rule.cells[0] for name, rule in core.rules.items() if name.startswith(BAND_PLAN_RULE_PREFIX)
        )
        return sorted(units.union(self._moves[cell] for cell in limited if cell in self._moves), reverse=True)

    def _add_dependents(self, units: Collection[Unit]) -> dict[Unit, None]:
        return _find_closure(units, self._dependents)

    def _split_units(self, units: Collection[Unit]) -> tuple[list[EntryKey], list[str]]:
        closure = self._add_dependents(units)
        keys = sorted(key for unit in closure if unit.number != MOVE_NUMBER for key in unit.keys)
        return keys, sorted(unit.keys[0] for unit in closure if unit.number == MOVE_NUMBER)

    def _iterate_removing_keys(self, index: DeclarationIndex) -> Iterator[EntryKey]:
        """Yield the entries in force by which the terms bind that the variant with `index` loses."""
        for protection in self._protections:
            peer = protection.peer
            for bound in protection.list_lost(index):
                yield f"constraints.{bound.name}" if bound.is_own else f"accepted.{peer}/{bound.name}"
                if not bound.is_own:
                    yield f"cells.{bound.own_cell}"
                    yield from self._constraint_keys.get(peer, ())

    def _iterate_overtaking_keys(self, index: DeclarationIndex, held: Collection[Unit]) -> Iterator[EntryKey]:
        """Yield the own constraints that the variant relaxes while an entry of `held` may replace them."""
        keys = frozenset(key for unit in held for key in unit.keys)
        for protection in self._protections:
            for bound in protection.list_relaxed(index):
                unit = self._units.get(key := f"constraints.{bound.name}")
                if unit is None or bound.own_cell not in index.document.cells:
                    continue
                if self._rule_guard.may_displace_cell(keys, bound.own_cell, unit.number):
                    yield key

    def _protect_rules(self, units: Collection[Unit]) -> dict[Unit, None]:
        """Return `units` with their dependents, and with the saves that would lose a rule without them."""
        closure = self._add_dependents(units)
        while True:
            losses = self._rule_guard.list_losses(self._split_units(closure)[0])
            # An entry of a first revision replaces nothing, and its new cells stay off the air.
            causes = ([unit for key in keys if (unit := self._units[key]).number >= 0] for keys in losses)
            if not (added := [max(each) for each in causes if each]):
                return closure
            closure = self._add_dependents([*closure, *added])

    def _protect_terms(self, units: Collection[Unit]) -> tuple[dict[Unit, None], DeclarationIndex]:
        """Return `units` with those that would remove a protection without them, and that variant's index."""
        closure = self._protect_rules(units)
        while True:
            index = self._build_index(*self._split_units(closure))
            keys = (key for key in self._iterate_removing_keys(index) if find_entry(self._in_force, key))
            added = {self._units[key] for key in keys if key in self._units}.difference(closure)
            overtaking = {self._units[key] for key in self._iterate_overtaking_keys(index, closure)}
            if not (added := {max(added)} if added else overtaking.difference(closure)):
                return closure, index
            closure = self._protect_rules([*closure, *added])

    def _list_contained(self, cores: Sequence[UnsatCore], units: Collection[Unit]) -> list[int]:
        _, index = self._protect_terms(units)
        return [position for position, core in enumerate(cores) if core.is_contained_in(index)]

    def find_held(self, cores: Sequence[UnsatCore], blocked: Collection[Unit] = ()) -> HeldUnits | None:
        """Return `blocked` and the units without which none of `cores` holds, or None if there are none."""
        candidates = [self._list_candidates(core) for core in cores]
        # The variant defers the same members as the revision in force, so some cores hold on none.
        causes = [candidates[position] for position in self._list_contained(cores, ())]
        held = {units[0] for units in causes if units}.union(blocked)
        while contained := self._list_contained(cores, held):
            previous = self._add_dependents(held)
            for position in contained:
                remaining = set(candidates[position]).difference(previous)
                remaining = remaining or set(self._units.values()).difference(previous)
                if not remaining:
                    return None
                held.add(max(remaining))
        held = set(self._protect_terms(held)[0])
        return HeldUnits(
            frozenset(held),
            frozenset((*self._units.values(), *self._moves.values())) - held,
            sorted(held.difference(blocked, (units[0] for units in causes if len(units) == 1))),
            frozenset(unit for units in causes for unit in units if unit.number == MOVE_NUMBER),
        )

    def _iterate_held_sets(
        self, held: HeldUnits, selected: Set[Unit], holds_free: bool
    ) -> Iterator[Set[Unit]]:
        if selected.isdisjoint(held.units):
            prerequisites: dict[Unit, list[Unit]] = {}
            for unit, dependents in self._dependents.items():
                for dependent in dependents:
                    prerequisites.setdefault(dependent, []).append(unit)
            yield held.units | held.free.difference(_find_closure(selected, prerequisites))
            return
        (unit,) = selected
        cycle = {each for each in self._add_dependents([unit]) if unit in self._add_dependents([each])}
        units = held.units | held.free if holds_free else held.units
        yield units - cycle
        if (
            held.moves
        ):  # A cell that is still outside the band plan cannot move, so holding that costs nothing.
            yield (units | held.moves) - cycle

    def choose_variant(
        self,
        cores: Sequence[UnsatCore],
        held: HeldUnits,
        selected: Set[Unit],
        is_progress: ProgressCheck,
        holds_free: bool = False,
    ) -> Choice | None:
        """Return what the variant holds that adds `selected`, or None if it is refuted or no progress.

        `selected` has free units, or one releasable unit. With `holds_free`, that is added alone.
        """
        for units in self._iterate_held_sets(held, selected, holds_free):
            closure, index = self._protect_terms(units)
            is_refuted = any(core.is_contained_in(index) for core in cores)
            if not is_refuted and is_progress(*(choice := self._split_units(closure))):
                return choice
        return None

    def choose_held(
        self, cores: Sequence[UnsatCore], is_progress: ProgressCheck, blocked: Collection[Unit] = ()
    ) -> Choice | None:
        """Return what the first variant holds, or None if nothing more can be tried."""
        if (held := self.find_held(cores, blocked)) is None:
            return None
        selections = (held.free, *({unit} for unit in held.releasable))
        choices = (self.choose_variant(cores, held, each, is_progress) for each in selections)
        return next(filter(None, choices), None)
