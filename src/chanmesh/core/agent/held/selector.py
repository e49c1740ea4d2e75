"""Selects the variant of a refuted or blocked revision that the agent tries to put into force.

The whole revision is always tried first, and again whenever its refutation ends. A refuted variant adds a
proof, and the next variant holds more. No variant takes back an entry that is in force.
"""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.audit.auditor import Auditor
from chanmesh.core.agent.audit.unsat_core import UnsatCore
from chanmesh.core.agent.band_plan_moves import find_holdable_moves, needs_shared_move
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.held.choice import Choice, HeldUnits, HoldChooser, ProgressCheck
from chanmesh.core.agent.held.marks import Marks, apply_marks, find_new_marks
from chanmesh.core.agent.held.protections import iterate_protections, omits_protection
from chanmesh.core.agent.held.units import MOVE_NUMBER, Unit
from chanmesh.core.agent.held.variants import (
    build_trial_index,
    build_variant,
    remove_unused_variants,
    store_variant,
)
from chanmesh.core.agent.remainder.groups import Conflicts
from chanmesh.core.agent.storage.variants import Variant
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.document import split_reference
from chanmesh.model.entries import EntryKey, split_entry_key
from chanmesh.wire.control import Revision


@dataclass(slots=True)
class _Plan:
    """The units of the saved revision, as one set of proofs divides them."""

    revision: Revision
    cores: list[UnsatCore]
    chooser: HoldChooser
    held: HeldUnits
    parts: frozenset[Unit]
    """`held.free`. A unit without keys stands for progress that none of those makes."""
    is_progress: ProgressCheck
    goals: dict[frozenset[Unit], Revision | None] = field(default_factory=dict)


class VariantSelector:
    def __init__(self, context: AgentContext, attempts: AttemptTable, auditor: Auditor) -> None:
        self._context = context
        self._attempts = attempts
        self._auditor = auditor
        self._pending_saves = context.pending_saves
        self._saved = context.revisions.saved
        self._plan: _Plan | None = None
        self._plan_key: object = None
        self._joint: tuple[object, Revision | None] = (None, None)
        """What the last result of `select_joint_variant` depended on, and that result."""

    def update_saves(self) -> None:
        """Call it after each save and each applied epoch."""
        previous, self._saved = self._saved, self._context.revisions.saved
        self._pending_saves.remove_saves_in_force()
        if self._context.revisions.variants:
            remove_unused_variants(self._context, self._attempts.list_revisions())
        if previous != self._saved:
            self._pending_saves.record_save(previous)

    def select_variant(self, is_blocked: bool) -> Revision | None:
        """Return the first variant to try, or None unless it puts more of the saved revision into force.

        That revision must be refuted, or with `is_blocked` wait for another member.
        The leader refutes each later save that keeps the entries of a proof, so no variant waits for that.
        """
        committed, saved = self._context.committed, self._context.revisions.saved
        is_refuted = committed.header.refuted.number and (committed.is_in_force or committed.is_newcomer)
        is_blocked = is_blocked and committed.is_in_force and saved.is_newer_than(committed.header.in_force)
        if not (is_blocked or (is_refuted and self._auditor.list_cores_against(saved))):
            self._plan = self._plan_key = None
            return None
        cores = self._auditor.list_known_cores(saved)
        if (key := self._get_plan_key(cores)) != self._plan_key:
            self._plan, self._plan_key = self._derive_plan(cores), key
        if (plan := self._plan) is None:
            return None
        selections = (plan.parts, *(frozenset([unit]) for unit in plan.held.releasable))
        return next(filter(None, map(self.build_goal, selections)), None)

    def _get_plan_key(self, cores: list[UnsatCore]) -> object:
        committed, saved = self._context.committed, self._context.revisions.saved
        # Without a refutation, `_may_hold` depends on the links.
        epoch = None if committed.header.refuted.number else committed.header.applied_epoch
        return saved, committed.header.state_epoch, committed.restrictions.plan_version, cores, epoch

    def select_joint_variant(self, blocked: Collection[Unit]) -> Revision | None:
        """Return the variant that may commit together with a neighbour's, and leaves out `blocked`.

        It holds nothing for the proofs that another member's saved revision relaxes.
        """
        committed, revisions = self._context.committed, self._context.revisions
        has_held_units = committed.is_in_force and (blocked or committed.header.refuted == revisions.saved)
        if not (has_held_units and (relaxed := self._auditor.list_relaxed_cores())):
            return None
        cores = [each for each in self._auditor.list_known_cores(revisions.saved) if each not in relaxed]
        key = (self._get_plan_key(cores), blocked)
        known_key, revision = self._joint
        if key != known_key or (revision and revisions.find_document(revision) is None):
            plan = self._derive_plan(cores)
            self._joint = (key, self._store_goal(plan, plan.parts.difference(blocked)) if plan else None)
        return self._joint[1]

    def list_parts(self) -> tuple[frozenset[Unit], list[Unit]]:
        """Return the free units and the releasable ones, as of the last `select_variant`."""
        return (self._plan.parts, self._plan.held.releasable) if self._plan else (frozenset(), [])

    def find_successors(self, units: frozenset[Unit]) -> frozenset[Unit]:
        """Return the parts that now have the entries of `units`."""
        keys, (free, releasable) = {key for unit in units for key in unit.keys}, self.list_parts()
        successors = [unit for unit in free if not keys.isdisjoint(unit.keys)]
        return frozenset(successors or units.intersection(releasable if len(units) == 1 else ()))

    def find_suspects(self, parts: frozenset[Unit], conflicts: Conflicts) -> frozenset[Unit]:
        saved, cells = self._context.revisions.saved_document, {cell for _, cell in conflicts}

        def iterate_verdicts(unit: Unit) -> Iterator[bool]:
            if unit.number == MOVE_NUMBER:
                yield unit.keys[0] in cells
                return
            for section, name in map(split_entry_key, unit.keys):
                if section == "cells":
                    yield name in cells
                elif section == "rules" and name in saved.rules:
                    yield not cells.isdisjoint(saved.rules[name].cells)
                elif section in ("constraints", "accepted") and name in getattr(saved, section):
                    own_cell, reference = getattr(saved, section)[name].cells
                    yield (split_reference(reference)[0], own_cell) in conflicts

        return frozenset(unit for unit in parts if any(iterate_verdicts(unit)))

    def _derive_plan(self, cores: list[UnsatCore]) -> _Plan | None:
        committed, revisions = self._context.committed, self._context.revisions
        in_force, saved = committed.header.in_force, revisions.saved_document
        base = revisions.find_document(in_force.completed)
        assert base is not None
        units = self._pending_saves.list_units(base)
        outside = find_holdable_moves(committed, (cell for core in cores for cell in core.cells))
        # `CompletionSelector` adds the deferred members afterwards, since their entries may be in the proofs.
        revision = replace(revisions.saved, deferred=in_force.deferred, suspended=in_force.suspended)
        protections = list(
            iterate_protections(committed.index, committed.get_index(revisions.saved), committed.links)
        )
        guard, build_index = (
            self._pending_saves.build_rule_guard(base, saved),
            partial(self._build_index, revision),
        )
        chooser = HoldChooser(base, saved, units, outside, protections, guard, build_index)
        last, key_count = revisions.find_variant(in_force), sum(len(unit.keys) for unit in units)

        def is_progress(keys: list[EntryKey], kept_cells: list[str]) -> bool:
            if committed.is_newcomer:
                return not {f"cells.{name}" for name in saved.cells}.issubset(keys)
            if self._find_marks(revision, keys, kept_cells):
                return True
            # Results name the held entries of the variant in force, also those that a later save has undone.
            has_undone_entry = last is not None and bool(last.held.keys() - keys)
            return len(keys) < key_count or has_undone_entry or needs_shared_move(committed, kept_cells)

        if (held := chooser.find_held(cores)) is None:
            return None
        parts = held.free
        if not parts or (last is not None and set(last.held).difference(*(unit.keys for unit in units))):
            parts |= {Unit(revisions.saved.number, False, ())}
        return _Plan(revision, cores, chooser, held, parts, is_progress)

    def build_goal(self, parts: frozenset[Unit]) -> Revision | None:
        if (plan := self._plan) is None:
            return None
        revision = plan.goals.get(parts)
        if parts not in plan.goals or (revision and self._context.revisions.find_document(revision) is None):
            revision = plan.goals[parts] = self._store_goal(plan, parts)
        return revision and self._attempts.defer_offline_peers(revision)

    def find_dependent_units(self, parts: frozenset[Unit], blocked: Collection[Unit]) -> frozenset[Unit]:
        """Return those of `parts` that need `blocked`, or that a proof may keep out of force."""
        if (plan := self._plan) is None:
            return frozenset()
        cores = plan.cores if self.build_goal(parts) is None else []
        return parts.intersection(plan.chooser.list_dependent_units(cores, blocked))

    def can_hold_units(self, units: Collection[Unit]) -> bool:
        """Return whether a later save could come into force without `units`."""
        if (plan := self._plan) is None:
            return False
        choice = plan.chooser.choose_variant(
            plan.cores, plan.held, plan.parts.difference(units), lambda *_: True
        )
        return choice is not None and self._may_hold(plan, choice)

    def _may_hold(self, plan: _Plan, choice: Choice) -> bool:
        """Only a refutation tells the neighbours what a variant leaves out, so that they are not `solved`."""
        committed = self._context.committed
        if committed.header.refuted.number or not choice[0]:
            return True
        variant, whole = self._build_index(plan.revision, *choice), committed.get_index(plan.revision)
        return not omits_protection(variant, whole, committed.links, committed.header.values)

    def _store_goal(self, plan: _Plan, parts: frozenset[Unit]) -> Revision | None:
        committed = self._context.committed
        holds_free = not parts.isdisjoint(plan.held.units) and self.build_goal(plan.parts) is not None
        choice = plan.chooser.choose_variant(plan.cores, plan.held, parts, plan.is_progress, holds_free)
        if choice is None or not self._may_hold(plan, choice):
            return None
        variant = self._build_variant(plan.revision, *choice)
        used = (
            row for core in plan.cores for row in core.constraints.items() if row[0] not in committed.links
        )
        names = {f"{peer}/{each.name}" for peer, row in used for each in row if not each.is_own}
        unlinked = tuple(sorted(name for name in names if f"accepted.{name}" in variant.held))
        revision = store_variant(self._context, plan.revision, replace(variant, unlinked=unlinked), True)
        named = committed.get_index(revision.completed).declarations
        return revision.include_peers(peer for peer in revision.deferred if peer not in named)

    def _find_marks(
        self, revision: Revision, keys: Collection[EntryKey], kept_cells: Collection[str]
    ) -> Marks:
        context = self._context

        def list_cores(marks: Marks) -> list[UnsatCore]:
            index = build_trial_index(context, revision, self._build_marked_variant(keys, kept_cells, marks))
            cores = self._auditor.list_known_cores(context.revisions.saved)
            return [core for core in cores if core.is_contained_in(index)]

        return find_new_marks(context, keys, list_cores)

    def _build_marked_variant(
        self, keys: Collection[EntryKey], kept_cells: Collection[str], marks: Marks
    ) -> Variant:
        context = self._context
        source = context.committed.header.in_force.completed
        return apply_marks(build_variant(context, context.revisions.saved, keys, source, kept_cells), marks)

    def _build_variant(
        self, revision: Revision, keys: Collection[EntryKey], kept_cells: Collection[str]
    ) -> Variant:
        return self._build_marked_variant(keys, kept_cells, self._find_marks(revision, keys, kept_cells))

    def _build_index(
        self, revision: Revision, keys: Collection[EntryKey], kept_cells: Collection[str]
    ) -> DeclarationIndex:
        return build_trial_index(self._context, revision, self._build_variant(revision, keys, kept_cells))
