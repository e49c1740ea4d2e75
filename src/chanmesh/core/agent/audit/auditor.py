"""The proofs that an agent takes part in: their audits, and which of its revisions they hold on."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from math import inf
from weakref import WeakKeyDictionary

from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.audit.derived import DerivedValues
from chanmesh.core.agent.audit.exclusions import ExclusionSealer
from chanmesh.core.agent.audit.retraction import Retraction
from chanmesh.core.agent.audit.trace import Trace
from chanmesh.core.agent.audit.unsat_core import UnsatCore
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.retry import BLOCKED_BACKOFF, compute_pause_end
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.transaction import Table
from chanmesh.wire.control import AuditResult, ProofNotice, ProofReport, Revision
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.peer import (
    FIRST_AUDIT_ROUND,
    AttemptId,
    AttemptKind,
    AuditMessage,
    NonceMessage,
    Refusal,
    TraceRequest,
)

REPORT_INTERVAL_S = 0.1
REPORT_INTERVAL_PER_PROOF_S = 0.000_2
"""A sync and its answer list every proof, for about 10 µs each. So they take 5% of the time at most."""
MAX_SNAPSHOT_COUNT = 32


@dataclass(eq=False, slots=True)
class Proof:
    """The own part of a proof.

    `attempt`, `core` and `empty_nogood_id` are stored once the leader has accepted the proof. A restart
    before that voids it.
    """

    attempt: AttemptId
    core: UnsatCore
    empty_nogood_id: bytes | None = None
    notice: ProofNotice | None = None
    """None until the leader has accepted it."""
    trace: Trace | None = None
    result: AuditResult | None = None
    """The one that is reported."""
    snapshots: dict[bytes, tuple[UnsatCore, bytes | None]] = field(default_factory=dict)
    """By reported digest. The audit of a second empty nogood can add entries that the verdict lacks."""
    containment: WeakKeyDictionary[DeclarationIndex, bool] = field(default_factory=WeakKeyDictionary)

    @property
    def is_reported(self) -> bool:
        return bool(self.notice or self.result)

    def report_result(self, result: AuditResult | None) -> None:
        self.result = result
        self.containment.clear()
        if result is not None and self.notice is None:
            self.snapshots[result.digest] = (self.core.copy(), self.empty_nogood_id)
            if len(self.snapshots) > MAX_SNAPSHOT_COUNT:
                del self.snapshots[next(iter(self.snapshots))]


@dataclass(slots=True)
class _DroppedProof:
    """A proof against a part of the saved revision, which the leader drops because the whole lacks it."""

    core: UnsatCore
    epoch: int
    """The applied epoch at the start of its attempt. Any later one may change a participant's entries."""
    in_force: Revision
    is_expired: bool = False


def _is_in_index(proof: Proof, index: DeclarationIndex | None) -> bool:
    if index is None:
        return False
    if index not in proof.containment:
        proof.containment[index] = proof.core.is_contained_in(index)
    return proof.containment[index]


class Auditor:
    def __init__(self, context: AgentContext, attempts: AttemptTable) -> None:
        self._context = context
        self._attempts = attempts
        self._report_at = -inf
        self._retraction: Retraction | None = None
        self.sealer = ExclusionSealer(context)
        self.proofs: dict[int, Proof] = {}
        self.unlinked_ends: dict[str, Declaration] = {}
        """The ends that audited attempts have shown, each until an epoch writes the link to its peer."""
        context.committed.link_listeners.append(self._on_link_written)
        self._dropped: list[_DroppedProof] = []
        self._drop_count, self._expire_at = 0, inf
        self._reports = DerivedValues[ProofReport]()
        self._proofs_beyond_base = DerivedValues[Proof]()
        """The reported proofs that do not hold on the revision in force."""
        self._rows = Table(context.transaction, "proof/", int, tuple[AttemptId, UnsatCore, bytes | None])
        for number, row in self._rows.items():
            self.proofs[number] = Proof(*row, notice=ProofNotice(number, 0, ()))
            self._invalidate_proof(number)
            attempts.dormant.pop(number, None)
            core = self.proofs[number].core
            self.unlinked_ends |= {
                peer: core.declarations[peer]
                for peer in core.constraints
                if peer not in context.committed.links
            }

    def _on_link_written(self, peer: str) -> None:
        self.unlinked_ends.pop(peer, None)

    def _invalidate_proof(self, number: int) -> None:
        self._reports.invalidate(number)
        self._proofs_beyond_base.invalidate(number)

    def apply_notices(self, notices: Iterable[ProofNotice]) -> None:
        """Take the leader's list of this agent's proofs, after leaving the attempts that are over."""
        listed = {each.attempt: each for each in notices}
        for number, proof in list(self.proofs.items()):
            if number in listed:
                self._apply_notice(proof, listed[number])
            elif proof.notice or not (number in self._attempts.open or number in self._attempts.witnessed):
                del self.proofs[number]
                self._rows.remove(number)
                self._reports.remove(number)
                self._proofs_beyond_base.remove(number)
        if not self.proofs:
            self.unlinked_ends.clear()

    def _apply_notice(self, proof: Proof, notice: ProofNotice) -> None:
        previous, proof.notice = proof.notice, notice
        if previous is None:
            self._attempts.leave_attempt(notice.attempt)
            if notice.digest in proof.snapshots:
                proof.core, proof.empty_nogood_id = proof.snapshots[notice.digest]
            proof.snapshots.clear()
            proof.containment.clear()
            self._invalidate_proof(notice.attempt)
            self._rows.put(notice.attempt, (proof.attempt, proof.core, proof.empty_nogood_id))
            self._context.transaction.require_sync()
        # A peer's request can start a round before the leader's notice of it arrives.
        last_round = max(previous.round if previous else FIRST_AUDIT_ROUND, notice.round)
        if proof.trace is not None and notice.round != proof.trace.round <= last_round:
            proof.trace = None
        if notice.round and proof.empty_nogood_id is not None:
            self._find_repeated_trace(proof, notice.round)

    # Audits

    def receive_message(self, sender: str, message: AuditMessage, now: float) -> None:
        if isinstance(message, NonceMessage):
            self.sealer.receive_nonce(sender, message)
        elif self._only_retracts(message.attempt):
            if (state := self._attempts.join_attempt(message.attempt, now)) is not None:
                self._get_retraction(state).receive_message(sender, message, now)
        elif not isinstance(message, TraceRequest):
            if (proof := self.proofs.get(message.attempt.number)) and proof.trace:
                proof.trace.receive_reply(sender, message)
        elif (trace := self._find_trace(message, now)) is not None:
            trace.receive_request(sender, message)
        elif message.round == FIRST_AUDIT_ROUND and self._has_left_audit(message.attempt):
            self._context.output.peer_messages.append((sender, Refusal(message.attempt)))

    def _has_left_audit(self, attempt: AttemptId) -> bool:
        """The audit of a batch's search has no initiator whose sync would end it, and it pauses searches."""
        numbers = (attempt.number, attempt.batch_number)
        return attempt.kind is AttemptKind.AUDIT and any(map(self._attempts.has_left, numbers))

    def _only_retracts(self, attempt: AttemptId) -> bool:
        """Return whether `attempt` searches only revisions in force, or audits in attempts of their own."""
        return (attempt.is_global or attempt.kind is AttemptKind.BATCH) and attempt.number not in self.proofs

    def _get_retraction(self, state: AttemptState) -> Retraction:
        if self._retraction is None or self._retraction.state is not state:
            self._retraction = Retraction(self._context, state)
        return self._retraction

    def _drop_closed_retraction(self) -> None:
        if self._retraction is not None and self._retraction.state.id.number not in self._attempts.open:
            self._retraction = None

    def is_restart_due(self, now: float) -> bool:
        self._drop_closed_retraction()
        return self._retraction is not None and now >= self._retraction.state.restart_at

    def _find_trace(self, request: TraceRequest, now: float) -> Trace | None:
        proof, is_first = self.proofs.get(request.attempt.number), request.round == FIRST_AUDIT_ROUND
        if proof is not None and proof.notice is not None:
            return None if is_first else self._find_repeated_trace(proof, request.round)
        if not is_first:
            return None
        if (state := self._attempts.join_attempt(request.attempt, now)) is not None:
            return proof.trace if proof else self._open_first_trace(state)
        index, attempt = self._context.committed.find_recorded_index(), request.attempt
        if index is None or not self._attempts.try_witness_attempt(attempt):
            return None
        if proof is None:
            trace = Trace(self._context, attempt, FIRST_AUDIT_ROUND, index, UnsatCore(), None)
            proof = self.proofs[attempt.number] = Proof(attempt, trace.core, trace=trace)
        return proof.trace

    def _open_first_trace(self, state: AttemptState) -> Trace:
        known = UnsatCore(declarations=state.begin_audit(), free_peers=state.free_peers)
        root_id = state.empty_nogood_id
        trace = Trace(self._context, state.id, FIRST_AUDIT_ROUND, state.index, known, root_id)
        # The result names the held acceptances, also those that the proof does not use.
        self.unlinked_ends |= {
            peer: each
            for peer, each in known.declarations.items()
            if state.index.get_declaration(peer).accepted and peer not in self._context.committed.links
        }
        self.proofs[state.id.number] = Proof(state.id, trace.core, root_id, trace=trace)
        return trace

    def _find_repeated_trace(self, proof: Proof, round_number: int) -> Trace | None:
        context, attempt = self._context, proof.attempt
        if proof.trace is None or proof.trace.round < round_number:
            saved, in_force = context.revisions.saved, context.committed.held_revision
            index = context.committed.get_index(saved if self._is_contained(proof, saved) else in_force)
            proof.trace = Trace(context, attempt, round_number, index, proof.core, proof.empty_nogood_id)
        return proof.trace if proof.trace.round == round_number else None

    def step(self, now: float) -> float:
        """Advance the audits, and return when to step again."""
        for number, state in self._attempts.open.items():
            if state.empty_nogood_id is not None and self._only_retracts(state.id):
                self._get_retraction(state)
            elif state.empty_nogood_id is not None and number not in self.proofs:
                self._open_first_trace(state)
        self._drop_closed_retraction()
        wake_at = inf if self._retraction is None else self._retraction.step(now)
        is_report_due = now >= self._report_at  # One sync reports the results of all proofs.
        for number, proof in self.proofs.items():
            if (trace := proof.trace) is None:
                continue
            if trace.has_work and number in self._attempts.open:
                self._attempts.open[number].report_progress(now)
            wake_at = min(wake_at, trace.step(now))
            if trace.result != proof.result and not is_report_due:
                wake_at = min(wake_at, self._report_at)
            elif trace.result != proof.result:
                self._report_at = now + max(REPORT_INTERVAL_S, REPORT_INTERVAL_PER_PROOF_S * len(self.proofs))
                proof.report_result(trace.result)
                self._invalidate_proof(number)
        owned = [each.core for each in self._list_owned() if each.attempt.kind is not AttemptKind.WHAT_IF]
        # A joiner leaves its batch once it fails alone. Until then, no refutation needs its exclusions.
        return min(wake_at, self.sealer.step([] if self._attempts.batches.is_joining else owned, now))

    # Reports

    def list_reports(self) -> tuple[ProofReport, ...]:
        committed, candidates = self._context.committed, self._context.committed.candidates.values()
        pending = (*(each.revision for each in candidates), *self._attempts.list_revisions())
        pending += (self._attempts.joint_variant,) if self._attempts.joint_variant else ()
        revisions = dict.fromkeys((self._base_revision, *pending, self._context.revisions.saved))
        indexes = [(each, self._find_index(each)) for each in revisions] if self._reports else []
        # The rules of a core may be about a private cell.
        restrictions = committed.restrictions
        uses_band_plan = restrictions.plan is not None or restrictions.schedule.announcement is not None

        def build_report(number: int) -> ProofReport | None:
            proof = self.proofs[number]
            if not proof.is_reported:
                return None
            containing = tuple(each for each, index in indexes if _is_in_index(proof, index))
            return ProofReport(
                number, containing, proof.empty_nogood_id is not None, proof.result, uses_band_plan
            )

        return self._reports.list_values((indexes, uses_band_plan), build_report)

    def _list_owned(self) -> list[Proof]:
        return self._list_proofs_against(self._context.revisions.saved)

    def _list_proofs_against(self, revision: Revision) -> list[Proof]:
        if not self._proofs_beyond_base:
            return []
        base = self._find_index(self._base_revision) if self._context.committed.header.state_epoch else None
        index = self._find_index(revision)

        def select_proof(number: int) -> Proof | None:
            proof = self.proofs[number]
            return proof if proof.is_reported and not _is_in_index(proof, base) else None

        proofs = self._proofs_beyond_base.list_values(base, select_proof)
        return [proof for proof in proofs if _is_in_index(proof, index)]

    def keep_dropped_proof(self, attempt: AttemptState, start_epoch: int, now: float) -> bool:
        """Return whether the closed `attempt` has a proof beyond the state in force that the leader drops."""
        committed, proof = self._context.committed, self.proofs.get(attempt.id.number)
        if proof is None or proof in self._list_owned() or proof.core.is_contained_in(committed.index):
            return False
        in_force = committed.header.in_force.completed
        others = [each for each in self._dropped if each.in_force == in_force or not each.is_expired]
        self._drop_count = 1 + (self._drop_count if others else 0)
        self._dropped = [each for each in others if each.core != proof.core]
        self._dropped.append(_DroppedProof(proof.core, start_epoch, in_force))
        self._expire_at = max(
            now + BLOCKED_BACKOFF.get_delay_s(self._drop_count), compute_pause_end(attempt, now)
        )
        return True

    def expire_dropped_proofs(self, now: float) -> None:
        """End the dropped proofs that an epoch may have invalidated, after a backoff. `inf` ends all."""
        for proof in self._dropped if now >= self._expire_at else ():
            proof.is_expired |= now == inf or proof.epoch != self._context.committed.header.applied_epoch

    def list_known_cores(self, revision: Revision) -> list[UnsatCore]:
        """Return `list_cores_against(revision)`, and the cores of the dropped proofs that still count."""
        return [
            *self.list_cores_against(revision),
            *(each.core for each in self._dropped if not each.is_expired),
        ]

    def list_relaxed_cores(self) -> list[UnsatCore]:
        """Return those against the saved revision that do not hold on another member's saved revision."""
        return [each.core for each in self._list_owned() if each.notice and each.notice.is_relaxed]

    def list_dropped_cores(self) -> list[UnsatCore]:
        """Return those that were found beside the revision in force, also if they have expired."""
        in_force = self._context.committed.header.in_force.completed
        return [each.core for each in self._dropped if each.in_force == in_force]

    def list_cores_against(self, revision: Revision) -> list[UnsatCore]:
        """Return the cores of the accepted proofs that `revision` fails alone."""
        proofs = self._list_proofs_against(revision)
        return [each.core for each in proofs if each.notice and not each.notice.is_joint]

    @property
    def _base_revision(self) -> Revision:
        """The revision in force, or `NO_REVISION` if neither the store nor a record shows its entries."""
        committed = self._context.committed
        return committed.held_revision if committed.tracker.recorded is None else committed.header.in_force

    @property
    def has_proof_against_state(self) -> bool:
        base = self._find_index(self._base_revision) if self.proofs else None
        return not all(_is_in_index(proof, base) for proof in self.proofs.values())

    def _find_index(self, revision: Revision) -> DeclarationIndex | None:
        committed = self._context.committed
        if not revision.number:
            return None
        if revision == committed.header.in_force and not committed.is_in_force:
            # Without its private channels, the member can stay only at the recorded part of that revision.
            return committed.find_recorded_index()
        if committed.tracker.needs_replacement or self._context.revisions.find_document(revision) is None:
            return None
        return committed.get_index(revision)

    def _is_contained(self, proof: Proof, revision: Revision) -> bool:
        return _is_in_index(proof, self._find_index(revision))

    def list_owned_notices(self) -> list[ProofNotice]:
        """Return the accepted proofs that this operator's saved revision fails alone."""
        return [each.notice for each in self._list_owned() if each.notice and not each.notice.is_joint]

    def list_released_neighbours(self, index: DeclarationIndex) -> tuple[str, ...]:
        """Return the neighbours in the proofs against others' revisions that `index` would end."""
        in_force = self._base_revision
        peers = {
            peer
            for proof in self.proofs.values()
            if proof.notice and self._is_contained(proof, in_force) and not proof.core.is_contained_in(index)
            for peer in proof.core.constraints
        }
        return tuple(sorted(peers))

    def list_standing_cores(self) -> list[tuple[UnsatCore, bool]]:
        """Return each core with whether this agent owns its proof.

        Cores can differ in an entry of one name. Those that hold on all saved revisions come last.
        """
        saved, ranked, owned = self._context.revisions.saved, {}, set(map(id, self._list_owned()))
        for number, proof in self.proofs.items():
            if proof.notice and not proof.notice.waiting_for:
                core = proof.core.copy()
                ranked[not proof.notice.is_relaxed, number] = (core, id(proof) in owned)
                if core.cells and self._is_contained(proof, saved):
                    cells = self._context.committed.get_index(saved).document.cells
                    core.cells = {name: cells[name] for name in core.cells}
        return [ranked[rank] for rank in sorted(ranked)]
