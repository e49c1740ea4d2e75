"""What an operator's result says about its held entries."""

from collections.abc import Iterator

from msgspec.structs import replace

from chanmesh.core.agent.audit.auditor import Auditor
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.sealing import UNKNOWN_CONSENT
from chanmesh.core.agent.storage.history import Entry
from chanmesh.core.consent.binding import bind_constraints
from chanmesh.model.document import split_reference
from chanmesh.model.entries import EntryKey, are_acceptances, iterate_changed_entries
from chanmesh.model.terms import get_terms


class HeldReporter:
    def __init__(self, context: AgentContext, auditor: Auditor) -> None:
        self._context = context
        self._auditor = auditor
        self._known: tuple[object, dict[EntryKey, int], bool] = (None, {}, False)
        """The cache key of the last call, its held entries, and whether those are only acceptances."""

    def add_held_entries(self, entry: Entry) -> Entry:
        """Return `entry`, which is about the state in force, with what that state holds."""
        header = self._context.committed.header
        if not (header.refuted.number or header.in_force.variant):
            return entry
        if self._known[0] != (key := (header.in_force, header.refuted, entry.outside_band_plan)):
            self._known = (key, *self._find_held_entries(entry.outside_band_plan))
        _, held, holds_only_acceptances = self._known
        if holds_only_acceptances:
            entry = replace(entry, excluded=tuple(sorted({*entry.excluded, *self._iterate_unaccepted()})))
        return replace(entry, held=held, holds_only_acceptances=holds_only_acceptances)

    def _find_held_entries(self, outside_cells: tuple[str, ...]) -> tuple[dict[EntryKey, int], bool]:
        """The result turns both the refuted revision and the one in force into the document in force."""
        header, revisions = self._context.committed.header, self._context.revisions
        variant, in_force = (
            revisions.find_variant(header.in_force),
            revisions.find_document(header.in_force.completed),
        )
        held = variant.held if variant else {}
        refuted = revisions.find_document(header.refuted) if header.refuted.number else None
        if refuted is None or in_force is None:
            return held, False
        keys = dict.fromkeys(iterate_changed_entries(in_force, refuted), header.in_force.number)
        # A later band plan can contain the channels of `kept_cells` again, while the variant stays in force.
        has_held_move = variant is not None and not set(variant.kept_cells).isdisjoint(outside_cells)
        has_other_cause = not keys or header.in_force.deferred or has_held_move
        return dict(sorted((keys | held).items())), not has_other_cause and are_acceptances(keys, refuted)

    def _iterate_unaccepted(self) -> Iterator[str]:
        """Yield the neighbours' constraints that would bind with the held acceptances."""
        committed = self._context.committed
        refuted = committed.get_index(committed.header.refuted)
        variant = self._context.revisions.find_variant(committed.header.in_force)
        for name in variant.unlinked if variant else ():
            if name in refuted.document.accepted and split_reference(name)[0] not in committed.links:
                yield name
        accepted = refuted.document.accepted.keys() - committed.index.document.accepted.keys()
        shown = self._auditor.unlinked_ends
        for peer in refuted.find_changed_peers(committed.index):
            link, exclusion = committed.links.get(peer), committed.exclusions.get(peer)
            if link is None and exclusion is not None and exclusion.refuted is None:
                # Without a link the declarer has no key to seal its terms, so any of them may be accepted.
                yield from (name for name in accepted if split_reference(name)[0] == peer)
                continue
            linked = link.peer.declaration if link else None
            is_readable = exclusion is not None and exclusion.refuted not in (None, UNKNOWN_CONSENT)
            # Until a link commits, only the refuted attempts have shown the declarer's terms.
            declared = exclusion.refuted if exclusion and is_readable else linked or shown.get(peer)
            if declared is None:
                continue
            bound = bind_constraints(committed.index.get_declaration(peer), linked) if linked else ()
            in_force = {(each.name, get_terms(each.constraint)) for each in bound if not each.is_own}
            for each in bind_constraints(refuted.get_declaration(peer), declared):
                if not each.is_own and (each.name, get_terms(each.constraint)) not in in_force:
                    yield f"{peer}/{each.name}"
