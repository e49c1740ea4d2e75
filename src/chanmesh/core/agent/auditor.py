"""An agent's part in the audit of a refutation.

The author of the empty nogood asks the authors of its premises to audit those, and so on down the acyclic
derivation. An agent answers for a nogood once all its premises are verified and its own step has passed the
independent checker. Only nogoods travel, back along the paths that they took during the search. Requests
are repeated and answers can be recomputed from the log, so a restart costs only time.
"""

from collections import Counter, deque
from typing import TYPE_CHECKING

from chanmesh.core.agent.attempt_rows import AttemptRows, Involvement
from chanmesh.core.agent.committed import CommittedState
from chanmesh.core.agent.explanation import add_involved_entries
from chanmesh.core.io import AgentOutput
from chanmesh.errors import EpochUnavailableError
from chanmesh.model.explanation import Explanation
from chanmesh.protocol.control import Audited, RefutationRecord, Revision
from chanmesh.protocol.peer import (
    Declaration,
    Finding,
    PeerMessage,
    TraceMessage,
    TraceReply,
    TraceRequest,
    get_attempt_tag,
)
from chanmesh.search.derivation import Derivation, compute_nogood_id
from chanmesh.search.messages import Nogood

if TYPE_CHECKING:
    from chanmesh.core.agent.step_review import StepReview

RETRY_INTERVAL_S = 2.0
CHECKS_PER_STEP = 8
MAX_WAITING_MESSAGES = 10_000
MAX_BATCH_SIZE = 200


class Trace:
    """One round of the audit at one agent."""

    def __init__(self, round_number: int) -> None:
        self.round = round_number
        self.findings: dict[bytes, tuple[Nogood | None, Finding]] = {}
        self.open_steps: dict[bytes, Derivation] = {}
        self.missing_counts: dict[bytes, int] = {}
        """For each open step, how many of its premises have no finding yet."""
        self.dependents: dict[bytes, list[bytes]] = {}
        self.requesters: dict[bytes, dict[str, None]] = {}
        self.asked: dict[bytes, str] = {}
        """The premises that other authors have yet to answer for."""
        self.ready: deque[bytes] = deque()
        self.is_checking = False
        """The first of `ready` was started and has used a conflict budget."""
        self.review: StepReview | None = None
        self.retry_at = 0.0


class Auditor:
    def __init__(
        self, operator: str, committed: CommittedState, rows: AttemptRows, counters: Counter[str]
    ) -> None:
        self._operator = operator
        self._committed = committed
        self._rows = rows
        self._counters = counters
        self._refutation: RefutationRecord | None = None
        self._covered = Revision()
        self._trace: Trace | None = None
        self._involvement: Involvement | None = None
        self._declarations: dict[str, Declaration] = {}
        self._messages: list[tuple[str, TraceMessage]] = []
        self._needs_sync = False
        self._requests: dict[str, list[bytes]] = {}
        self._replies: dict[str, list[bytes]] = {}

    def receive(self, sender: str, message: TraceMessage) -> None:
        if len(self._messages) < MAX_WAITING_MESSAGES:
            self._messages.append((sender, message))
            is_known = self._refutation is not None and self._refutation.attempt == message.attempt
            self._needs_sync = self._needs_sync or not is_known

    def take_sync_request(self) -> bool:
        """Return whether a peer has named a refutation that this agent has to ask the leader about."""
        needs_sync, self._needs_sync = self._needs_sync, False
        return needs_sync

    def set_refutation(self, refutation: RefutationRecord | None, covered: Revision) -> None:
        """`covered` is this operator's revision in the latest epoch."""
        previous, self._refutation, self._covered = self._refutation, refutation, covered
        if refutation is None or previous is None or refutation.attempt != previous.attempt:
            self._trace, self._involvement, self._declarations = None, None, {}
            if refutation is not None and refutation.attempt.number in self._rows.numbers:
                self._involvement = self._rows.load_involvement(refutation.attempt.number)
                self._declarations = self._rows.load_declarations(refutation.attempt.number)
        elif (
            refutation.finding is not None
            and self._trace is not None
            and self._trace.round <= refutation.round
        ):
            self._trace = None
        if self._messages:
            epoch = self._committed.header.applied_epoch
            self._messages = [
                (sender, message)
                for sender, message in self._messages
                if message.attempt.epoch > epoch or (refutation and message.attempt == refutation.attempt)
            ]

    def step(self, now: float, output: AgentOutput) -> float | None:
        """Add this step's messages to `output`, and return when to step again."""
        refutation = self._refutation
        if refutation is None:
            return None
        is_root = refutation.refuter == self._operator and refutation.finding is None
        if is_root:
            self._open_steps(self._get_trace(refutation.round, now), refutation, [refutation.nogood_id])
        self._handle_messages(refutation, now)
        trace = self._trace
        if trace is None:
            return None
        has_checked = self._check_steps(trace, refutation)
        # The explanation is durable before the audit can count as complete.
        is_synced = has_checked and self._save_involvement(trace, refutation)
        is_retry = now >= trace.retry_at
        if is_retry:
            trace.retry_at = now + RETRY_INTERVAL_S
            self._requests = {}
            for nogood_id, author in trace.asked.items():
                self._requests.setdefault(author, []).append(nogood_id)
        self._send_messages(
            trace, refutation, output.synced_peer_messages if is_synced else output.peer_messages
        )
        if is_root and refutation.nogood_id in trace.findings and (has_checked or is_retry):
            nogood, finding = trace.findings[refutation.nogood_id]
            if nogood is not None and (nogood.terms or nogood.offline):
                finding = Finding(finding.depth, self._operator)
            reports = output.synced_control_messages if is_synced else output.control_messages
            reports.append(Audited(refutation.attempt.number, trace.round, finding))
        if trace.ready:
            return now
        return trace.retry_at if trace.asked or is_root else None

    def _get_trace(self, round_number: int, now: float) -> Trace:
        if self._trace is None or self._trace.round < round_number:
            self._trace = Trace(round_number)
            self._trace.retry_at = now + RETRY_INTERVAL_S
            self._requests, self._replies = {}, {}
        return self._trace

    def _handle_messages(self, refutation: RefutationRecord, now: float) -> None:
        messages, self._messages = self._messages, []
        for sender, message in messages:
            if message.attempt != refutation.attempt:
                self._messages.append((sender, message))
                continue
            if message.round < refutation.round + (refutation.finding is not None):
                continue
            trace = self._get_trace(message.round, now)
            if message.round != trace.round:
                continue
            if isinstance(message, TraceRequest):
                self._open_steps(trace, refutation, message.nogood_ids)
                for nogood_id in message.nogood_ids:
                    if nogood_id in trace.findings:
                        self._replies.setdefault(sender, []).append(nogood_id)
                    else:
                        trace.requesters.setdefault(nogood_id, {})[sender] = None
            else:
                for nogood_id, nogood, finding in message.findings:
                    if trace.asked.get(nogood_id) == sender:
                        del trace.asked[nogood_id]
                        is_other = nogood is None or nogood.id != nogood_id
                        failed_at = finding.failed_at or (sender if is_other else None)
                        self._finish_step(trace, nogood_id, nogood, Finding(finding.depth, failed_at))

    def _open_steps(self, trace: Trace, refutation: RefutationRecord, nogood_ids: list[bytes]) -> None:
        """Load the steps of `nogood_ids` and of their own premises, and ask for the other premises."""
        stack = list(nogood_ids)
        while stack:
            nogood_id = stack.pop()
            if nogood_id in trace.findings or nogood_id in trace.open_steps:
                continue
            derivation = self._rows.load_derivation(refutation.attempt.number, nogood_id)
            if derivation is None or not self._has_own_id(derivation, refutation, nogood_id):
                self._finish_step(trace, nogood_id, None, Finding(0, self._operator))
                continue
            trace.open_steps[nogood_id] = derivation
            missing = [premise for premise in derivation.premises if premise.id not in trace.findings]
            trace.missing_counts[nogood_id] = len(missing)
            if not missing:
                trace.ready.append(nogood_id)
            for premise in missing:
                trace.dependents.setdefault(premise.id, []).append(nogood_id)
                if premise.author == self._operator:
                    stack.append(premise.id)
                elif premise.id not in trace.asked:
                    trace.asked[premise.id] = premise.author
                    self._requests.setdefault(premise.author, []).append(premise.id)

    def _has_own_id(self, derivation: Derivation, refutation: RefutationRecord, nogood_id: bytes) -> bool:
        """The id is a hash over the content and the premises' ids, which rules out cycles and edits."""
        tag = get_attempt_tag(refutation.attempt)
        return nogood_id == compute_nogood_id(
            tag, self._operator, derivation.nogood.terms, derivation.premises
        )

    def _finish_step(self, trace: Trace, nogood_id: bytes, nogood: Nogood | None, finding: Finding) -> None:
        trace.findings[nogood_id] = (nogood, finding)
        for requester in trace.requesters.pop(nogood_id, ()):
            self._replies.setdefault(requester, []).append(nogood_id)
        for dependent in trace.dependents.pop(nogood_id, ()):
            trace.missing_counts[dependent] -= 1
            if trace.missing_counts[dependent] == 0:
                trace.ready.append(dependent)

    def _check_steps(self, trace: Trace, refutation: RefutationRecord) -> bool:
        """Check a bounded number of the steps whose premises have findings. Return whether any ended."""
        has_checked = False
        for _ in range(CHECKS_PER_STEP):
            if not trace.ready:
                break
            nogood_id = trace.ready[0]
            derivation = trace.open_steps[nogood_id]
            premises = [trace.findings[premise.id] for premise in derivation.premises]
            failed_at = next((finding.failed_at for _, finding in premises if finding.failed_at), None)
            if failed_at is None and not self._committed.has_document(self._covered):
                failed_at = self._operator  # An old disk has the log but not the refuted revision.
            if failed_at is None:
                review = trace.review = trace.review or self._create_review(refutation)
                if not trace.is_checking:
                    review.start_step(derivation, [nogood for nogood, _ in premises if nogood is not None])
                is_valid = review.continue_step()
                trace.is_checking = is_valid is None
                if is_valid is None:
                    break
                self._counters["audited_step_count"] += 1
                failed_at = None if is_valid else self._operator
            trace.ready.popleft()
            del trace.open_steps[nogood_id], trace.missing_counts[nogood_id]
            depth = 1 + max((finding.depth for _, finding in premises), default=0)
            self._finish_step(trace, nogood_id, derivation.nogood, Finding(depth, failed_at))
            has_checked = True
        return has_checked

    def _save_involvement(self, trace: Trace, refutation: RefutationRecord) -> bool:
        """Return whether a durable write was needed."""
        if trace.review is None or self._involvement is None:
            return False
        if is_new := self._involvement.merge(trace.review.involvement):
            self._rows.write_involvement(refutation.attempt.number, self._involvement)
        return is_new

    def _get_declarations(self) -> dict[str, Declaration]:
        """No epoch was solved since the refutation, so the committed links are still those of its attempt."""
        committed = {peer: link.peer.declaration for peer, link in self._committed.links.items()}
        return committed | self._declarations

    def _create_review(self, refutation: RefutationRecord) -> "StepReview":
        # Most agents never audit, so they do not pay for the checker's imports.
        from chanmesh.core.agent.step_review import StepReview

        sharing = self._committed.get_sharing(self._covered)
        return StepReview(sharing, self._get_declarations(), get_attempt_tag(refutation.attempt))

    def _send_messages(
        self, trace: Trace, refutation: RefutationRecord, messages: list[tuple[str, PeerMessage]]
    ) -> None:
        attempt = refutation.attempt
        for author, nogood_ids in self._requests.items():
            for start in range(0, len(nogood_ids), MAX_BATCH_SIZE):
                batch = nogood_ids[start : start + MAX_BATCH_SIZE]
                messages.append((author, TraceRequest(attempt, trace.round, batch)))
        for requester, nogood_ids in self._replies.items():
            for start in range(0, len(nogood_ids), MAX_BATCH_SIZE):
                batch = nogood_ids[start : start + MAX_BATCH_SIZE]
                findings = [(nogood_id, *trace.findings[nogood_id]) for nogood_id in batch]
                messages.append((requester, TraceReply(attempt, trace.round, findings)))
        self._requests, self._replies = {}, {}

    def get_explanation(self) -> Explanation:
        refutation, header = self._refutation, self._committed.header
        if refutation is None:
            raise EpochUnavailableError(
                f"epoch {header.applied_epoch} is not unsatisfiable, so it has no explanation"
            )
        is_complete = refutation.finding is not None and refutation.finding.failed_at is None
        explanation = Explanation(self._operator, refutation.attempt.epoch, self._covered.number, is_complete)
        if self._involvement is None or not self._committed.has_document(self._covered):
            return explanation
        document = self._committed.get_sharing(self._covered).document
        return add_involved_entries(explanation, self._involvement, document, self._get_declarations())
