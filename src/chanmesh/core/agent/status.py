"""What an agent shows its own operator. Building it changes no protocol state."""

from typing import cast

from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.audit.unsat_core import UnsatCore, build_explanation
from chanmesh.core.agent.change import ChangeScheduler
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.binding import find_unbound
from chanmesh.errors import EpochUnavailableError
from chanmesh.model.document import split_reference
from chanmesh.model.explanation import Explanation
from chanmesh.model.result import AgentState, AgentStatus, ConsentRequest, InForce, Result
from chanmesh.wire.control import ChangeState, Presence


def _format_presence(presence: Presence | None) -> str:
    if presence is None or presence in (Presence.RECOVERING, Presence.UNRECORDED):
        return "offline" if presence else "unknown"
    return "online" if presence.is_connected else presence.value


def get_in_force(context: AgentContext) -> InForce | None:
    header = context.committed.header
    return InForce(header.in_force.number, header.values) if context.committed.is_in_force else None


def get_past_result(context: AgentContext, epoch: int) -> Result:
    if epoch > (applied := context.committed.header.applied_epoch):
        raise EpochUnavailableError(f"epoch {epoch} is after the latest known, {applied}")
    if (result := context.history.find_result(epoch)) is None:
        raise EpochUnavailableError(f"epoch {epoch} is not in the history of {context.operator!r}")
    return result


def get_latest_result(context: AgentContext) -> Result:
    header, saved = context.committed.header, context.revisions.saved
    result = context.history.find_result(header.applied_epoch)
    if result is not None and result.revision >= saved.number:
        return result
    return Result(
        context.operator,
        header.applied_epoch,
        header.covered_number,
        "pending",
        saved_revision=saved.number,
        in_force=get_in_force(context),
        unverified=context.committed.list_unverified(),
        refuted_count=context.history.get_refuted_count(header.applied_epoch),
    )


def get_explanation(context: AgentContext, cores: list[UnsatCore]) -> Explanation:
    """Return this operator's part in the refutations that stand in the latest applied epoch."""
    header = context.committed.header
    if not context.history.get_refuted_count(header.applied_epoch):
        raise EpochUnavailableError(
            f"epoch {header.applied_epoch} refutes no revision, so it has no explanation"
        )
    return build_explanation(context.operator, header.applied_epoch, header.covered_number, cores)


def build_status(
    context: AgentContext, attempts: AttemptTable, change: ChangeScheduler, state: AgentState | None
) -> AgentStatus:
    """`state` replaces that of the saved revision, if the agent cannot work on that."""
    committed, saved = context.committed, context.revisions.saved
    header, retunings = committed.header, context.history.list_retunings()
    last = [each for each in retunings if each.epoch == retunings[-1].epoch]
    lost = (min(saved.number + 1, header.lost_revision), header.lost_revision)
    presence = {} if state == "connecting" else context.peers.presence
    searches = [number for number, attempt in attempts.open.items() if attempt.is_searching]
    state = state or cast(AgentState, "idle" if change.state is ChangeState.COMMITTED else change.state.value)
    return AgentStatus(
        operator=context.operator,
        state="searching" if searches and state in ("idle", "queued") else state,
        epoch=header.applied_epoch,
        saved_revision=saved.number,
        covered_revision=header.covered_number,
        solved_revision=header.in_force.number,
        attempt=searches[0] if searches else None,
        neighbours={
            peer: _format_presence(presence.get(peer))
            for peer in sorted(committed.get_index(saved).declarations | committed.links)
        },
        waiting_for=change.waiting_for,
        lost_revisions=lost if header.lost_revision else None,
        unbound=committed.list_unbound(),
        consent_requests=tuple(
            ConsentRequest(peer, name, split_reference(constraint.cells[1])[1], constraint)
            for peer, link in committed.links.items()
            for name, constraint in find_unbound(link.peer.declaration, link.own.declaration)
        ),
        retuned={each.cell: (each.previous_channel, each.channel) for each in last},
        retuned_epoch=last[0].epoch if last else None,
        counters=dict(context.counters),
        excluded=committed.list_excluded(),
        unverified=committed.list_unverified(),
        what_ifs=tuple(attempts.what_ifs),
    )
