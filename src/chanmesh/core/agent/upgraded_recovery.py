"""Continues a recovery that a release before 0.6.0 has begun.

Those releases let the copy of a neighbour whose end is unknown replace every acceptance of its constraints.
They recorded neither that the document in force is lost, nor which acceptances are from an old store.
"""

from chanmesh.core.agent.link.state import UNKNOWN_END
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.agent.storage.revisions import RevisionLog
from chanmesh.model.document import split_reference


def convert_recovery(committed: CommittedState, revisions: RevisionLog) -> None:
    """Set the fields of `Header` that say so. Call it only for a store from before 0.6.0."""
    header, has_no_state = committed.header, not committed.held_revision.number
    header.has_lost_document = (
        header.awaits_consent
        or not revisions.contains(header.in_force)
        or bool(header.lost_revision and has_no_state)
    )
    # A registry that was lost since names no revision. The intact store of a readmitted member looks alike.
    may_have_lost = has_no_state and not revisions.has_all_identifiers
    if header.restored_consent is None or not (header.has_lost_document or may_have_lost):
        return
    awaited_peers = {peer for peer, link in committed.links.items() if link.peer == UNKNOWN_END}
    accepted = revisions.saved_document.accepted
    header.undated_accepted = tuple(key for key in accepted if split_reference(key)[0] in awaited_peers)
    # A later edit's acceptance is the operator's own. The document of the replacement may be pruned.
    if (number := max(filter(header.replacement.__ge__, revisions.rows.documents), default=None)) is None:
        return
    earlier = revisions.rows.documents[number].accepted
    keys = tuple(key for key in header.undated_accepted if earlier.get(key) == accepted[key])
    if number == header.replacement:
        header.undated_accepted = keys
    if header.has_lost_document:
        header.inherited_accepted = keys
