"""Selects the variant of a refuted revision that the agent tries to put into force.

The whole revision is always tried first, and again whenever its refutation ends. A variant that fails adds a
proof, and the next variant holds more. No variant takes back an entry that is in force.
"""

from collections.abc import Collection
from functools import partial
from math import inf

from msgspec.structs import replace

from chanmesh.backoff import Backoff
from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.audit.auditor import Auditor
from chanmesh.core.agent.audit.unsat_core import UnsatCore
from chanmesh.core.agent.band_plan_moves import needs_shared_move
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.held.choice import HoldChooser
from chanmesh.core.agent.held.protections import iterate_protections
from chanmesh.core.agent.held.variants import (
    build_trial_index,
    build_variant,
    remove_unused_variants,
    store_variant,
)
from chanmesh.core.agent.storage.variants import Variant
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.document import Document
from chanmesh.model.entries import EntryKey, iterate_changed_entries, replace_entries
from chanmesh.wire.control import Revision

_RETRY_BACKOFF = Backoff(2.0, 60.0)
MAX_RETAINED_COUNT = 16
"""The superseded revisions whose documents are kept, in case the leader still refutes one."""


class VariantSelector:
    def __init__(self, context: AgentContext, attempts: AttemptTable, auditor: Auditor) -> None:
        self._context = context
        self._attempts = attempts
        self._auditor = auditor
        self._pending_saves = context.pending_saves
        self._saved = context.revisions.saved
        self._dropped_cores: list[UnsatCore] = []
        """The proofs against variants that the saved revision does not contain. The leader keeps none."""
        self._dropped_epoch = 0
        """The applied epoch at the start of the attempt that found the first of those proofs."""
        self._retry_count, self._retry_at = 0, inf
        self._selected: tuple[object, Revision | None] = (None, None)
        """What the last selection depended on, and its result before any new deferral."""

    def update_saves(self) -> None:
        """Call it after each save and each applied epoch."""
        previous, self._saved = self._saved, self._context.revisions.saved
        self._pending_saves.remove_saves_in_force()
        if self._context.revisions.variants:
            remove_unused_variants(self._context, self._attempts.list_revisions())
        if previous != self._saved:
            self._pending_saves.record_save(previous)
            self._dropped_cores, self._retry_count = [], 0

    def list_retained_numbers(self) -> list[int]:
        """Return the revisions that an epoch may refute, whose results then name their held entries."""
        header, documents = self._context.committed.header, self._context.revisions.rows.documents
        later = (
            sorted(each for each in documents if each > header.covered_number) if self._auditor.proofs else []
        )
        return [header.refuted.number, *later[-MAX_RETAINED_COUNT:]]

    def request_retry(self) -> None:
        self._dropped_cores = []

    def on_repair_started(self) -> None:
        if not self._dropped_cores:
            self._dropped_epoch = self._context.committed.header.applied_epoch

    def on_attempt_closed(self, attempt: AttemptState, now: float) -> None:
        """Remember the proof against the variant of `attempt`, unless the leader keeps it."""
        committed, proof = self._context.committed, self._auditor.proofs.get(attempt.id.number)
        if proof is None or self._auditor.is_owned(proof) or proof.core.is_contained_in(committed.index):
            return
        self._dropped_cores = [*self._dropped_cores, proof.core]
        self._retry_count += 1
        self._retry_at = now + _RETRY_BACKOFF.get_delay_s(self._retry_count)

    def select_variant(self, now: float) -> Revision | None:
        """Return the variant to try, or None unless it puts more of a refuted revision into force."""
        committed, saved = self._context.committed, self._context.revisions.saved
        if committed.header.refuted != saved or not (committed.is_in_force or committed.is_newcomer):
            self._dropped_cores = []
            return None
        revision = self._select_cached()
        # Any epoch may have changed the private entries of a participant in a dropped proof.
        is_outdated = self._dropped_cores and self._dropped_epoch != committed.header.applied_epoch
        if revision is None and is_outdated and now >= self._retry_at:
            self._dropped_cores = []
            revision = self._select_cached()
        return revision and self._attempts.defer_offline_peers(revision)

    def _select_cached(self) -> Revision | None:
        committed, saved = self._context.committed, self._context.revisions.saved
        cores = self._auditor.list_cores_against(saved)
        header = committed.header
        key = (saved, header.state_epoch, committed.restrictions.plan_version, cores, self._dropped_cores)
        known_key, revision = self._selected
        if key != known_key or (revision and self._context.revisions.find_document(revision) is None):
            self._selected = (key, self._derive_variant([*cores, *self._dropped_cores]) if cores else None)
        return self._selected[1]

    def _derive_variant(self, cores: list[UnsatCore]) -> Revision | None:
        committed, revisions = self._context.committed, self._context.revisions
        in_force, saved = committed.header.in_force, revisions.saved_document
        base = revisions.find_document(in_force.completed)
        assert base is not None
        units = self._pending_saves.list_units(base)
        outside = committed.restrictions.find_withdrawn(
            committed.header.values if committed.is_in_force else {}
        )
        # `CompletionSelector` adds the deferred members afterwards, since their entries may be in the proofs.
        revision = replace(revisions.saved, deferred=in_force.deferred, suspended=in_force.suspended)
        protections = list(
            iterate_protections(committed.index, committed.get_index(revisions.saved), committed.links)
        )
        chooser = HoldChooser(base, saved, units, outside, protections, partial(self._build_index, revision))
        last, key_count = revisions.find_variant(in_force), sum(len(unit.keys) for unit in units)

        def is_progress(keys: list[EntryKey], kept_cells: list[str]) -> bool:
            if committed.is_newcomer:
                return not {f"cells.{name}" for name in saved.cells}.issubset(keys)
            # Results name the held entries of the variant in force, also those that a later save has undone.
            has_undone_entry = last is not None and bool(last.held.keys() - keys)
            return len(keys) < key_count or has_undone_entry or needs_shared_move(committed, kept_cells)

        if (choice := chooser.choose_held(cores, is_progress)) is None:
            return None
        variant = self._build_variant(*choice)
        used = (row for core in cores for row in core.constraints.items() if row[0] not in committed.links)
        names = {f"{peer}/{each.name}" for peer, row in used for each in row if not each.is_own}
        unlinked = tuple(sorted(name for name in names if f"accepted.{name}" in variant.held))
        revision = store_variant(self._context, revision, replace(variant, unlinked=unlinked), True)
        named = committed.get_index(revision.completed).declarations
        return revision.include_peers(peer for peer in revision.deferred if peer not in named)

    def remove_held_entries(
        self, index: DeclarationIndex, document: Document
    ) -> tuple[Document, list[EntryKey]]:
        """Return what a save of `document`, which has `index`, would put into force, and the held entries.

        It is `document` itself unless a proof still holds on it, and the edit needs none of those entries.
        """
        committed, revisions = self._context.committed, self._context.revisions
        is_refuted = committed.is_in_force and committed.header.refuted == revisions.saved
        cores = self._auditor.list_cores_against(revisions.saved) if is_refuted else []
        if not any(core.is_contained_in(index) for core in cores):
            return document, []
        base = revisions.find_document(committed.header.in_force.completed)
        assert base is not None
        edited = set(iterate_changed_entries(revisions.saved_document, document))
        units = self._pending_saves.list_units(base)
        keys = sorted(key for unit in units if edited.isdisjoint(unit.keys) for key in unit.keys)
        rest = replace_entries(document, keys, base)
        named = {cell for rule in rest.rules.values() for cell in rule.cells}
        named.update(each.cells[0] for each in (*rest.constraints.values(), *rest.accepted.values()))
        return (rest, keys) if edited and named.issubset(rest.cells) else (document, [])

    def _build_variant(self, keys: Collection[EntryKey], kept_cells: Collection[str]) -> Variant:
        context = self._context
        source = context.committed.header.in_force.completed
        return build_variant(context, context.revisions.saved, keys, source, kept_cells)

    def _build_index(
        self, revision: Revision, keys: Collection[EntryKey], kept_cells: Collection[str]
    ) -> DeclarationIndex:
        return build_trial_index(self._context, revision, self._build_variant(keys, kept_cells))
