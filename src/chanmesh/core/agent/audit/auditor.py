"""The proofs that an agent takes part in: their audits, and which of its revisions they hold on."""

from collections.abc import Iterable
from math import inf

from msgspec import Struct

from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.audit.exclusions import ExclusionSealer
from chanmesh.core.agent.audit.trace import Trace
from chanmesh.core.agent.audit.unsat_core import UnsatCore
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.declarations import DeclarationIndex
from chanmesh.core.io import AgentOutput, format_number
from chanmesh.errors import PeerProtocolError
from chanmesh.wire.control import AuditResult, ProofNotice, ProofReport, Revision
from chanmesh.wire.peer import (
    FIRST_AUDIT_ROUND,
    AttemptId,
    AttemptKind,
    AuditMessage,
    NonceMessage,
    TraceRequest,
)

REPORT_INTERVAL_S = 0.1
MAX_SNAPSHOT_COUNT = 32


class StoredProof(Struct, array_like=True):
    """It is stored once the leader has accepted the proof. A restart before that voids the proof."""

    attempt: AttemptId
    core: UnsatCore
    empty_nogood_id: bytes | None = None


def load_proofs(context: AgentContext) -> dict[int, StoredProof]:
    return {proof.attempt.number: proof for _, proof in context.transaction.load_all("proof/", StoredProof)}


class Auditor:
    def __init__(self, context: AgentContext, attempts: AttemptTable, stored: dict[int, StoredProof]) -> None:
        self._context = context
        self._attempts = attempts
        self.proofs = stored
        self._notices = {number: ProofNotice(number, 0, ()) for number in stored}
        self._traces: dict[int, Trace] = {}
        self._results: dict[int, AuditResult | None] = {}
        self._snapshots: dict[int, dict[bytes, StoredProof]] = {}
        """By reported digest. The audit of a second empty nogood can add entries that the verdict lacks."""
        self._report_at = -inf
        self._containment: dict[tuple[int, DeclarationIndex], bool] = {}
        self.sealer = ExclusionSealer(context)

    def apply_notices(self, notices: Iterable[ProofNotice]) -> None:
        """Take the leader's list of this agent's proofs, after leaving the attempts that are over."""
        previous = self._notices
        self._notices = {each.attempt: each for each in notices if each.attempt in self.proofs}
        transaction = self._context.transaction
        for number, proof in list(self.proofs.items()):
            notice, trace = self._notices.get(number), self._traces.get(number)
            if notice is None:
                if number in previous or number not in self._attempts.open:
                    self._remove_proof(number, is_stored=number in previous)
                continue
            if number not in previous:
                self._attempts.leave_attempt(number)
                proof = self.proofs[number] = self._snapshots.pop(number, {}).get(notice.digest, proof)
                self._containment = {}
                transaction.put(f"proof/{format_number(number)}", proof)
                transaction.require_sync()
            # A peer's request can start a round before the leader's notice of it arrives.
            last_round = previous[number].round if number in previous else FIRST_AUDIT_ROUND
            if (
                trace is not None
                and trace.round != notice.round
                and trace.round <= max(last_round, notice.round)
            ):
                del self._traces[number]
            if notice.round and proof.empty_nogood_id is not None:
                self._find_repeated_trace(proof, notice.round)

    def _remove_proof(self, number: int, is_stored: bool) -> None:
        del self.proofs[number]
        self._traces.pop(number, None)
        self._results.pop(number, None)
        self._snapshots.pop(number, None)
        if is_stored:
            self._context.transaction.delete(f"proof/{format_number(number)}")

    # Audits

    def receive_message(self, sender: str, message: AuditMessage, now: float) -> None:
        try:
            if isinstance(message, NonceMessage):
                self.sealer.receive_nonce(sender, message)
            elif not isinstance(message, TraceRequest):
                if (trace := self._traces.get(message.attempt.number)) is not None:
                    trace.receive_reply(sender, message)
            elif (trace := self._find_trace(message, now)) is not None:
                trace.receive_request(sender, message)
        except PeerProtocolError:
            self._context.counters["bad_message_count"] += 1

    def _find_trace(self, request: TraceRequest, now: float) -> Trace | None:
        number = request.attempt.number
        if request.round == FIRST_AUDIT_ROUND:
            state = None if number in self._notices else self._attempts.join_attempt(request.attempt, now)
            return None if state is None else self._open_first_trace(state)
        return (
            self._find_repeated_trace(self.proofs[number], request.round) if number in self._notices else None
        )

    def _open_first_trace(self, state: AttemptState) -> Trace:
        number = state.id.number
        if number not in self._traces:
            state.begin_audit()
            declarations = (
                self._context.committed.collect_verified_declarations() | state.collect_declarations()
            )
            trace = Trace(self._context, state.id, FIRST_AUDIT_ROUND, state.index, declarations)
            self._traces[number], self.proofs[number] = trace, StoredProof(state.id, trace.core)
        return self._traces[number]

    def _find_repeated_trace(self, proof: StoredProof, round_number: int) -> Trace | None:
        context, number = self._context, proof.attempt.number
        trace = self._traces.get(number)
        if trace is None or trace.round < round_number:
            saved, in_force = context.revisions.saved, context.committed.held_revision
            index = context.committed.get_index(saved if self._is_contained(number, saved) else in_force)
            declarations = context.committed.collect_verified_declarations() | proof.core.declarations
            trace = self._traces[number] = Trace(context, proof.attempt, round_number, index, declarations)
            if proof.empty_nogood_id is not None:
                trace.open_root(proof.empty_nogood_id)
        return trace if trace.round == round_number else None

    def step(self, now: float, output: AgentOutput) -> float:
        """Add this step's messages to `output`, and return when to step again."""
        for number, state in self._attempts.open.items():
            if state.empty_nogood_id is not None and number not in self.proofs:
                self._open_first_trace(state).open_root(state.empty_nogood_id)
                self.proofs[number].empty_nogood_id = state.empty_nogood_id
        wake_at = inf
        for number, trace in self._traces.items():
            trace_at = trace.step(now, output.peer_messages)
            wake_at = min(wake_at, trace_at)
            if trace.take_progress() and number in self._attempts.open:
                self._attempts.open[number].report_progress(now, output)
            if trace.result != self._results.get(number):
                if now >= self._report_at:
                    self._results[number], self._report_at = trace.result, now + REPORT_INTERVAL_S
                    self._containment = {}
                    if trace.result is not None and number not in self._notices:
                        self._take_snapshot(number, trace.result.digest)
                else:
                    wake_at = min(wake_at, self._report_at)
        owned = [
            proof.core
            for number, proof in self.proofs.items()
            if self._is_reported(number)
            and proof.attempt.kind is not AttemptKind.WHAT_IF
            and self._is_owner(number)
        ]
        return min(wake_at, self.sealer.step([] if self._attempts.is_held else owned, now, output))

    def _take_snapshot(self, number: int, digest: bytes) -> None:
        snapshots, proof = self._snapshots.setdefault(number, {}), self.proofs[number]
        constraints = {peer: used.copy() for peer, used in proof.core.constraints.items()}
        core = UnsatCore(
            dict(proof.core.cells), dict(proof.core.rules), constraints, dict(proof.core.declarations)
        )
        snapshots[digest] = StoredProof(proof.attempt, core, proof.empty_nogood_id)
        if len(snapshots) > MAX_SNAPSHOT_COUNT:
            del snapshots[next(iter(snapshots))]

    # Reports

    def list_reports(self) -> tuple[ProofReport, ...]:
        committed, candidates = self._context.committed, self._context.committed.candidates.values()
        pending = (*(each.revision for each in candidates), *self._attempts.list_revisions())
        revisions = dict.fromkeys((committed.held_revision, *pending, self._context.revisions.saved))
        return tuple(
            ProofReport(
                number,
                tuple(each for each in revisions if self._is_contained(number, each)),
                proof.empty_nogood_id is not None,
                self._results.get(number),
            )
            for number, proof in self.proofs.items()
            if self._is_reported(number)
        )

    def _is_reported(self, number: int) -> bool:
        return number in self._notices or number in self._results

    def _is_owner(self, number: int) -> bool:
        committed = self._context.committed
        is_in_force = committed.header.state_epoch and self._is_contained(number, committed.held_revision)
        return not is_in_force and self._is_contained(number, self._context.revisions.saved)

    def _is_contained(self, number: int, revision: Revision) -> bool:
        committed, document = self._context.committed, self._context.revisions.find_document(revision)
        if committed.header.lost_revision or not revision.number or document is None:
            return False
        if revision == committed.header.in_force and not committed.is_in_force:
            return False  # Without its channels, the member cannot stay at that revision.
        key = (number, committed.get_index(revision))
        if key not in self._containment:
            if len(self._containment) > 16 * len(self.proofs):
                self._containment = {}
            self._containment[key] = self.proofs[number].core.is_contained_in(key[1])
        return self._containment[key]

    def list_owned_notices(self) -> list[ProofNotice]:
        """Return the accepted proofs that this operator's saved revision fails alone."""
        return [each for each in self._notices.values() if not each.is_joint and self._is_owner(each.attempt)]

    def list_standing_cores(self) -> list[UnsatCore]:
        return [
            self.proofs[number].core for number, notice in self._notices.items() if not notice.waiting_for
        ]
