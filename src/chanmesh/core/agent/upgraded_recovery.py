"""Continues a recovery that a release before 0.6.0 has begun.

Those releases let the copy of a neighbour whose end is unknown replace every acceptance of its constraints.
They recorded neither that the document in force is lost, nor which acceptances are from an old store.
"""

from chanmesh.core.agent.link.state import UNKNOWN_END
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.agent.storage.revisions import RevisionLog
from chanmesh.model.document import split_reference


def convert_recovery(committed: CommittedState, revisions: RevisionLog) -> None:
    """Set `has_lost_document` and `inherited_accepted`. Call it only for a store from before 0.6.0."""
    header = committed.header
    is_replaced = header.restored_consent is not None
    awaited_peers = {peer for peer, link in committed.links.items() if link.peer == UNKNOWN_END}
    # A registry that was lost since names no revision. A first document has no missing predecessor.
    has_loss = bool(
        header.lost_revision or (is_replaced and awaited_peers and not revisions.has_all_identifiers)
    )
    header.has_lost_document = (
        header.awaits_consent
        or not revisions.contains(header.in_force)
        or (has_loss and not committed.held_revision.number)
    )
    if not (header.has_lost_document and is_replaced):
        return
    # A later edit's acceptance is the operator's own. The document of the replacement may be pruned.
    numbers = [number for number in revisions.rows.documents if number <= header.replacement]
    earlier = revisions.rows.documents[max(numbers)].accepted if numbers else {}
    header.inherited_accepted = tuple(
        key
        for key, entry in revisions.saved_document.accepted.items()
        if earlier.get(key) == entry and split_reference(key)[0] in awaited_peers
    )
