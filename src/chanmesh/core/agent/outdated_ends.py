"""Marks the own ends that lack entries of a lost revision, while a later revision is to replace them.

The repair of a link uses the revision in force, which may be an old disk's, or a replacement from before a
neighbour returned its acceptances. Both ends of a link with a marked end list each other as unverified. The
saved revision has no mark, so the epoch that commits it ends the listing at both ends.

A marked end also voids the consent that a lost revision withdrew, so that the repair does not bind it again.
"""

from collections.abc import Hashable, Sequence

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.consent.binding import bind_constraints
from chanmesh.core.consent.superseded import Entries, build_withdrawal_mark
from chanmesh.model.document import Document
from chanmesh.model.terms import get_terms, mirror_constraint
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.peer import CopyReply


def _collect_entries(end: Declaration) -> set[Hashable]:
    """Return the entries of `end` by which a constraint can bind."""
    return {
        *(("standing", cell) for cell in set(end.cells).difference(end.restricted)),
        *(("declared", name, get_terms(terms)) for name, terms in end.constraints),
        *(("accepted", name, get_terms(terms)) for name, terms in end.accepted),
    }


def _list_withdrawal_marks(
    old: Declaration, other: Declaration | None, later: Sequence[Declaration], saved: Document
) -> Entries:
    """Return a mark for each consent of `old` on a cell of `saved` that binds a constraint of `other`.

    Consent that an end in `later` may continue in another form gets none. `other` ignores marks before 0.6.0.
    """
    if other is None or other.superseded is None:
        return ()
    shared = {cell for end in later for cell in end.cells}
    accepted = {name for end in later for name, _ in end.accepted}
    consenting = {cell for end in later for cell in set(end.cells).difference(end.restricted)}
    constrained = {
        mirror_constraint(terms, saved.operator).cells for end in later for _, terms in end.constraints
    }
    old_accepted, marks = dict(old.accepted), []
    mirrors: dict[Hashable, list[str]] = {}
    for name, terms in old.constraints:
        mirrors.setdefault(get_terms(mirror_constraint(terms, saved.operator)), []).append(name)
    for bound in bind_constraints(old, other):
        cell, name = bound.own_cell, bound.name
        if bound.is_own or cell not in saved.cells or cell in consenting or name in accepted:
            continue
        if bound.constraint.cells in constrained:
            continue
        if cell not in old.restricted and cell not in shared:
            marks.append(build_withdrawal_mark("standing", cell))
        if name in old_accepted:
            marks.append(build_withdrawal_mark("accepted", name))
        for each in mirrors.get(get_terms(bound.constraint), ()):
            marks.append(build_withdrawal_mark("mirrored", each))
    return tuple(marks)


def mark_outdated_ends(context: AgentContext, copies: dict[str, CopyReply]) -> None:
    """Empty `copies`. Mark each end that lacks an entry of its copy, and that the saved revision changes."""
    committed, revisions = context.committed, context.revisions
    for peer in sorted(copies):
        copy = copies.pop(peer)
        end = copy.declaration
        assert end is not None
        lost = _collect_entries(end)
        saved_end = committed.get_index(revisions.saved).get_declaration(peer)
        saved, marks = _collect_entries(saved_end), {}
        for revision in revisions.list_stored():
            old_end = committed.get_index(revision).get_declaration(peer)
            entries = _collect_entries(old_end)
            withdrawn = _list_withdrawal_marks(
                old_end, copy.sender_declaration, (end, saved_end), revisions.saved_document
            )
            if entries != saved and (withdrawn or end.is_outdated or not lost <= entries):
                marks[revision.number] = withdrawn
        if committed.superseded.mark_outdated(peer, marks):
            committed.set_state(committed.header.in_force, committed.header.values)
