"""What an agent shows its own operator. Building it changes no protocol state."""

from chanmesh.core.agent.history import History
from chanmesh.core.agent.link.binding import find_unbound
from chanmesh.core.agent.participation import Resources
from chanmesh.core.agent.revisions import RevisionLog
from chanmesh.model.document import split_reference
from chanmesh.model.result import AgentState, AgentStatus, ConsentRequest
from chanmesh.protocol.control import Presence


def build_status(
    resources: Resources,
    revisions: RevisionLog,
    history: History,
    *,
    state: AgentState,
    attempt: int | None,
    waiting_for: tuple[str, ...],
    counters: dict[str, int],
) -> AgentStatus:
    committed = resources.committed
    header = committed.header
    retuned_epoch, retuned = history.find_last_retuning()
    lost = (min(revisions.saved.number + 1, header.lost_revision), header.lost_revision)
    return AgentStatus(
        operator=resources.operator,
        state=state,
        epoch=header.applied_epoch,
        saved_revision=revisions.saved.number,
        covered_revision=header.covered.number,
        solved_revision=header.solved.number,
        attempt=attempt,
        neighbours={
            peer: resources.presence.get(peer, Presence.ONLINE).value
            for peer in sorted(committed.get_sharing(revisions.saved).declarations | committed.links)
        },
        waiting_for=waiting_for,
        lost_revisions=lost if header.lost_revision else None,
        unbound=committed.unbound,
        consent_requests=tuple(
            ConsentRequest(peer, name, split_reference(constraint.cells[1])[1], constraint)
            for peer, link in committed.links.items()
            for name, constraint in find_unbound(link.peer.declaration, link.own.declaration)
        ),
        retuned=retuned,
        retuned_epoch=retuned_epoch,
        counters=counters,
    )
