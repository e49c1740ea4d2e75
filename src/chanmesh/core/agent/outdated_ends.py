"""Marks the own ends that lack entries of a lost revision, while a later revision is to replace them.

The repair of a link uses the revision in force, which may be an old disk's, or a replacement from before a
neighbour returned its acceptances. Both ends of a link with a marked end list each other as unverified. The
saved revision has no mark, so the epoch that commits it ends the listing at both ends.
"""

from collections.abc import Hashable

from chanmesh.core.agent.context import AgentContext
from chanmesh.model.terms import get_terms
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.peer import CopyReply


def _collect_entries(end: Declaration) -> set[Hashable]:
    """Return the entries of `end` by which a constraint can bind."""
    return {
        *(("standing", cell) for cell in set(end.cells).difference(end.restricted)),
        *(("declared", name, get_terms(terms)) for name, terms in end.constraints),
        *(("accepted", name, get_terms(terms)) for name, terms in end.accepted),
    }


def mark_outdated_ends(context: AgentContext, copies: dict[str, CopyReply]) -> None:
    """Empty `copies`. Mark each end that lacks an entry of its copy, and that the saved revision changes."""
    committed, revisions = context.committed, context.revisions
    for peer in sorted(copies):
        end = copies.pop(peer).declaration
        assert end is not None
        lost = _collect_entries(end)
        saved = _collect_entries(committed.get_index(revisions.saved).get_declaration(peer))
        numbers = []
        for revision in revisions.list_stored():
            entries = _collect_entries(committed.get_index(revision).get_declaration(peer))
            if entries != saved and (end.is_outdated or not lost <= entries):
                numbers.append(revision.number)
        if committed.superseded.mark_outdated(peer, numbers):
            committed.set_state(committed.header.in_force, committed.header.values)
