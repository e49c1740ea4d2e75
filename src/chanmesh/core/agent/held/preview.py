"""Finds what a save of an unsaved document would put into force, with the code that does it for a save."""

from collections.abc import Collection, Sequence
from functools import partial
from typing import NamedTuple

from chanmesh.core.agent.attempt.pins import find_withdrawn_channels
from chanmesh.core.agent.audit.unsat_core import UnsatCore, list_usable_constraints
from chanmesh.core.agent.band_plan_moves import find_holdable_moves
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.held.choice import HoldChooser
from chanmesh.core.agent.held.protections import iterate_protections
from chanmesh.core.agent.held.units import MOVE_NUMBER, Unit
from chanmesh.core.agent.held.variants import TRIAL_REVISION, combine_superseded
from chanmesh.core.agent.link.deferral import remove_peers
from chanmesh.core.agent.storage.superseded_log import apply_variant
from chanmesh.core.agent.storage.variants import Variant
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.derived_dict import derive_dict
from chanmesh.model.document import Document
from chanmesh.model.entries import EntryKey, iterate_changed_entries, replace_entries


class Preview(NamedTuple):
    declarations: DeclarationIndex
    """What the attempt would search, with every restriction."""
    document: Document
    """The same without restrictions."""
    held: tuple[EntryKey, ...] = ()
    kept_cells: tuple[str, ...] = ()
    """The cells whose moves into the band plan are held."""
    pins: tuple[tuple[str, int], ...] = ()
    """(cell, channel) for each cell that a held withdrawal keeps from moving."""
    omits_blocked: bool = False

    def holds_nothing_beyond(self, other: "Preview") -> bool:
        """Also False if only `other` leaves out blocked saves, since those may end its contradiction."""
        is_subset = set(other.held).issuperset(self.held) and set(other.kept_cells).issuperset(
            self.kept_cells
        )
        return is_subset and self.omits_blocked >= other.omits_blocked


class PreviewBuilder:
    def __init__(self, context: AgentContext, document: Document, blocked: Collection[Unit]) -> None:
        """`document` is an edit of the saved one, as `DocumentEditor.check_edit` returns it.

        `blocked` has the pending units that wait for another member, and that a save would leave out.
        """
        self._context, self._document, self._blocked = context, document, blocked
        committed = context.committed
        self._saved = committed.get_index(context.revisions.saved)
        changes = committed.superseded.derive_changes(document, committed.header)
        self._superseded = derive_dict(self._saved.superseded, changes)
        self._whole = Preview(self._build_index(document, None), document)
        if blocked and self._relaxes_saved():
            self._blocked = ()

    def _relaxes_saved(self) -> bool:
        """No proof names what a blocked save depends on, so any relaxed entry may let the whole commit."""
        saved, links = self._saved, self._context.committed.links
        changed = filter(links.__contains__, self._whole.declarations.find_changed_peers(saved))
        ends = {peer: links[peer].peer.declaration for peer in changed}
        used = {peer: list_usable_constraints(saved.get_declaration(peer), end) for peer, end in ends.items()}
        entries = UnsatCore(saved.document.cells, saved.document.rules, used, ends)
        return not entries.is_contained_in(self._whole.declarations)

    def build_preview(self, cores: Sequence[UnsatCore]) -> Preview:
        """Return the variant on which none of `cores` holds, except for those that would hold the edit.

        The edit is never left out, because the answer has to be about it.
        """
        committed, revisions = self._context.committed, self._context.revisions
        # A proof that the edit ends holds again on a variant without the edit, as it would after a save.
        ended = [core for core in cores if not core.is_contained_in(self._whole.declarations)]
        cores = [core for core in cores if core not in ended]
        if ended:  # The edit may need a blocked save, and is not unsatisfiable with it.
            self._blocked = ()
        if not ((cores or self._blocked) and committed.is_in_force):
            return self._whole
        edited = set(iterate_changed_entries(revisions.saved_document, self._document))
        if not edited:
            return self._whole
        preview = self._choose_variant([*cores, *ended])
        if preview is None or not edited.isdisjoint(preview.held):
            choices = ((core, self._choose_variant([core, *ended])) for core in cores)
            others = [core for core, each in choices if each and edited.isdisjoint(each.held)]
            preview = self._choose_variant([*others, *ended]) if others or self._blocked else None
        return preview if preview and edited.isdisjoint(preview.held) else self._whole

    def _choose_variant(self, cores: Sequence[UnsatCore]) -> Preview | None:
        committed, whole = self._context.committed, self._whole.declarations
        base = self._context.revisions.find_document(committed.header.in_force.completed)
        assert base is not None
        units = self._context.pending_saves.preview_units(base, self._document)
        outside = find_holdable_moves(committed, (cell for core in cores for cell in core.cells))
        blocked = [
            each
            for each in self._blocked
            if each in units or (each.number == MOVE_NUMBER and each.keys[0] in outside)
        ]
        if not (cores or blocked):
            return None
        chooser = HoldChooser(
            base,
            self._document,
            units,
            outside,
            list(iterate_protections(committed.index, whole, committed.links)),
            self._context.pending_saves.build_rule_guard(base, self._document),
            lambda keys, kept_cells: self._build_variant(base, keys, kept_cells).declarations,
        )
        if (first := chooser.choose_held(cores, lambda *_: True, blocked)) is None:
            return None
        # Once that variant is in force, the next one releases a unit that no proof needs.
        preview = self._build_variant(
            base, *(chooser.choose_held(cores, partial(_holds_less, first[0]), blocked) or first)
        )
        pins = find_withdrawn_channels(committed, preview.declarations, whole, is_initiator=True)
        return preview._replace(pins=tuple(pins.items()), omits_blocked=bool(blocked))

    def _build_variant(
        self, base: Document, keys: Collection[EntryKey], kept_cells: Collection[str]
    ) -> Preview:
        committed = self._context.committed
        in_force, empty = committed.header.in_force, Document(base.operator, {})
        terms = (self._superseded, committed.superseded.get_revision_entries(in_force.completed))
        variant = Variant(
            0,
            dict.fromkeys(keys, in_force.number),
            replace_entries(empty, keys, base),
            combine_superseded(keys, (self._document, base), *terms),
            tuple(kept_cells),
        )
        document = variant.build_document(self._document)
        linked = remove_peers(document, in_force.deferred) if in_force.deferred else document
        deferred = (key for key in iterate_changed_entries(document, linked) if not key.startswith("cells."))
        held = tuple(sorted({*keys, *deferred}))
        return Preview(self._build_index(linked, variant), linked, held, variant.kept_cells)

    def _build_index(self, document: Document, variant: Variant | None) -> DeclarationIndex:
        committed = self._context.committed
        restricted = committed.restrict_document(TRIAL_REVISION, document, variant, self._document)
        superseded = self._superseded if variant is None else apply_variant(self._superseded, variant)
        suspended = () if variant is None else committed.header.in_force.suspended
        return DeclarationIndex(restricted, committed.header.secret, self._saved, suspended, superseded)


def _holds_less(previous_keys: list[EntryKey], keys: list[EntryKey], _: list[str]) -> bool:
    return len(keys) < len(previous_keys)
