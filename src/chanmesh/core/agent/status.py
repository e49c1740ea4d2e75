"""What an agent shows its own operator. Building it changes no protocol state."""

from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.state import UNKNOWN_END
from chanmesh.core.consent.binding import find_earlier_terms, find_unbound
from chanmesh.model.document import split_reference
from chanmesh.model.result import AgentState, AgentStatus, ConsentRequest
from chanmesh.wire.control import NO_REVISION, Presence

_PRESENCE_NAMES = {Presence.ABSENT: "absent", Presence.ONLINE: "online", Presence.JOINING: "online"}


def build_status(
    context: AgentContext, attempts: AttemptTable, state: AgentState, waiting_for: tuple[str, ...]
) -> AgentStatus:
    committed, saved = context.committed, context.revisions.saved
    header, retunings = committed.header, context.history.list_retunings()
    entry = context.history.last_entry
    last = [each for each in retunings if each.epoch == retunings[-1].epoch]
    frozen = committed.tracker.frozen
    lost = frozen.lost_revision if frozen and not frozen.replacement else NO_REVISION
    lost_revisions = (
        None if context.revisions.contains(lost) else (min(saved.number + 1, lost.number), lost.number)
    )
    presence = {} if state == "connecting" else context.peers.presence
    searches = [number for number, attempt in attempts.open.items() if attempt.is_searching]
    return AgentStatus(
        operator=context.operator,
        state="searching" if searches and state in ("idle", "queued") else state,
        epoch=header.applied_epoch,
        saved_revision=saved.number,
        covered_revision=header.covered_number,
        solved_revision=header.in_force.number,
        attempt=searches[0] if searches else None,
        neighbours={
            peer: _PRESENCE_NAMES.get(presence[peer], "offline") if peer in presence else "unknown"
            for peer in sorted(committed.get_index(saved).declarations | committed.links)
        },
        waiting_for=waiting_for,
        lost_revisions=lost_revisions,
        has_other_recovery_key=frozen is not None and frozen.has_other_key,
        unbound=committed.list_unbound(),
        consent_requests=tuple(
            ConsentRequest(peer, name, split_reference(constraint.cells[1])[1], constraint)
            for peer, link in committed.links.items()
            if link.own != UNKNOWN_END  # The lost end may have consented.
            for name, constraint in find_unbound(link.peer.declaration, link.own.declaration)
        ),
        earlier_terms={
            name: terms
            for link in committed.links.values()
            for name, terms in find_earlier_terms(link.own.declaration, link.peer.declaration).items()
        },
        retuned={each.cell: (each.previous_channel, each.channel) for each in last},
        retuned_epoch=last[0].epoch if last else None,
        counters=dict(context.counters),
        excluded=entry.excluded if entry.holds_only_acceptances else committed.list_excluded(),
        held=entry.held,
        is_observing=context.observation.is_observing,
        unverified=committed.list_unverified(),
        what_ifs=tuple(attempts.what_ifs),
        replay_bounds=context.history.bounds.get_bounds(committed.restrictions.plan, header.applied_epoch),
    )
