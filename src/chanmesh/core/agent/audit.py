"""An agent's part in the audit of a refutation.

The author of the empty nogood asks the authors of its premises to audit those, and so on down the acyclic
derivation. An agent answers for a nogood once all its premises are verified and its own step has passed the
independent checker. Only nogoods travel, back along the paths that they took during the search. Requests
are repeated and answers can be recomputed from the log, so a restart costs only time.
"""

from collections import Counter, deque
from collections.abc import Sequence
from typing import TYPE_CHECKING

from chanmesh.core.agent.attempt_rows import AttemptRows
from chanmesh.core.agent.audit_scope import AuditScope, collect_declarations
from chanmesh.core.io import AgentOutput
from chanmesh.protocol.control import Audited, RefutationRecord
from chanmesh.protocol.peer import (
    Finding,
    PeerMessage,
    TraceMessage,
    TraceReply,
    TraceRequest,
    get_attempt_tag,
)
from chanmesh.search.derivation import Derivation
from chanmesh.search.messages import Nogood

if TYPE_CHECKING:
    from chanmesh.core.agent.step_review import StepReview

RETRY_INTERVAL_S = 2.0
CHECKS_PER_STEP = 8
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
        self.sealers: list[str] = []
        """The neighbours that the first of `ready` names in the explanation, through its premises."""
        self.review: StepReview | None = None
        self.retry_at = 0.0
        self.is_reported = False


def _request_links(peers: Sequence[str], scope: AuditScope) -> list[str]:
    """Return the `peers` whose links are not current, and ask each of them for its end."""
    return [peer for peer in peers if not scope.is_current(peer)]


class Audit:
    """The audit of one refutation against one attempt's problem, over any number of rounds."""

    def __init__(
        self, operator: str, refutation: RefutationRecord, rows: AttemptRows, counters: Counter[str]
    ) -> None:
        self.refutation = refutation
        self.involvement = rows.load_involvement(refutation)
        self._operator = operator
        self._rows = rows
        self._counters = counters
        self._tag = get_attempt_tag(refutation.origin)
        self._trace: Trace | None = None
        self._requests: dict[str, list[bytes]] = {}
        self._replies: dict[str, list[bytes]] = {}

    @property
    def is_root(self) -> bool:
        """Whether this agent has to start the current round and report its finding."""
        return self.refutation.refuter == self._operator and self.refutation.finding is None

    def update_refutation(self, refutation: RefutationRecord) -> None:
        """Take the leader's round and finding for the same attempt."""
        self.refutation = refutation
        if refutation.finding is not None and self._trace and self._trace.round <= refutation.round:
            self._trace = None

    def step(
        self, now: float, scope: AuditScope, messages: list[tuple[str, TraceMessage]], output: AgentOutput
    ) -> float | None:
        """Handle `messages`, add this step's own to `output`, and return when to step again."""
        refutation, is_root = self.refutation, self.is_root
        if is_root:
            self._open_steps(self._get_trace(refutation.round, now), scope, [refutation.nogood_id])
        for sender, message in messages:
            self._handle_message(sender, message, scope, now)
        trace = self._trace
        if trace is None:
            return None
        has_checked = self._check_steps(trace, scope)
        # The explanation is durable before the audit can count as complete.
        is_synced = has_checked and self._save_involvement(trace, scope)
        is_retry = now >= trace.retry_at
        if is_retry:
            trace.retry_at = now + RETRY_INTERVAL_S
            self._requests = {}
            for nogood_id, author in trace.asked.items():
                self._requests.setdefault(author, []).append(nogood_id)
        self._send_messages(trace, output.synced_peer_messages if is_synced else output.peer_messages)
        if is_root and refutation.nogood_id in trace.findings and (is_retry or not trace.is_reported):
            trace.is_reported = True
            nogood, finding = trace.findings[refutation.nogood_id]
            if nogood is not None and (nogood.offline or not nogood.is_empty):
                finding = Finding(finding.depth, self._operator)
            reports = output.synced_control_messages if is_synced else output.control_messages
            reports.append(Audited(refutation.attempt, trace.round, finding))
        if trace.ready and not _request_links(
            [*trace.open_steps[trace.ready[0]].peers, *trace.sealers], scope
        ):
            return now
        return trace.retry_at if trace.asked or is_root else None

    def _get_trace(self, round_number: int, now: float) -> Trace:
        if self._trace is None or self._trace.round < round_number:
            self._trace = Trace(round_number)
            self._trace.retry_at = now + RETRY_INTERVAL_S
            self._requests, self._replies = {}, {}
        return self._trace

    def _handle_message(self, sender: str, message: TraceMessage, scope: AuditScope, now: float) -> None:
        if message.round < self.refutation.round + (self.refutation.finding is not None):
            return
        trace = self._get_trace(message.round, now)
        if message.round != trace.round:
            return
        if isinstance(message, TraceRequest):
            self._open_steps(trace, scope, message.nogood_ids)
            for nogood_id in message.nogood_ids:
                if nogood_id in trace.findings:
                    self._replies.setdefault(sender, []).append(nogood_id)
                else:
                    trace.requesters.setdefault(nogood_id, {})[sender] = None
            return
        for nogood_id, nogood, finding in message.findings:
            if trace.asked.get(nogood_id) == sender:
                del trace.asked[nogood_id]
                is_other = nogood is None or nogood.id != nogood_id
                failed_at = finding.failed_at or (sender if is_other else None)
                self._finish_step(trace, nogood_id, nogood, Finding(finding.depth, failed_at))

    def _open_steps(self, trace: Trace, scope: AuditScope, nogood_ids: list[bytes]) -> None:
        """Load the steps of `nogood_ids` and of their own premises, and ask for the other premises."""
        stack = list(nogood_ids)
        while stack:
            nogood_id = stack.pop()
            if nogood_id in trace.findings or nogood_id in trace.open_steps:
                continue
            derivation = self._rows.load_derivation(self.refutation.origin.number, nogood_id)
            if derivation is None or not self._has_own_id(derivation, nogood_id):
                self._finish_step(trace, nogood_id, None, Finding(0, self._operator))
                continue
            trace.open_steps[nogood_id] = derivation
            _request_links(derivation.peers, scope)  # They arrive while the premises are audited.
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

    def _has_own_id(self, derivation: Derivation, nogood_id: bytes) -> bool:
        """The id is a hash over the content and the premises' ids, which rules out cycles and edits."""
        return derivation.nogood.author == self._operator and nogood_id == derivation.compute_id(self._tag)

    def _finish_step(self, trace: Trace, nogood_id: bytes, nogood: Nogood | None, finding: Finding) -> None:
        trace.findings[nogood_id] = (nogood, finding)
        for requester in trace.requesters.pop(nogood_id, ()):
            self._replies.setdefault(requester, []).append(nogood_id)
        for dependent in trace.dependents.pop(nogood_id, ()):
            trace.missing_counts[dependent] -= 1
            if trace.missing_counts[dependent] == 0:
                trace.ready.append(dependent)

    def _check_steps(self, trace: Trace, scope: AuditScope) -> bool:
        """Check a bounded number of the steps whose premises have findings. Return whether any ended."""
        has_checked = False
        for _ in range(CHECKS_PER_STEP):
            if not trace.ready:
                break
            nogood_id = trace.ready[0]
            derivation = trace.open_steps[nogood_id]
            if _request_links(derivation.peers, scope):
                break
            premises = [trace.findings[premise.id] for premise in derivation.premises]
            failed_at = next((finding.failed_at for _, finding in premises if finding.failed_at), None)
            if failed_at is None and scope.sharing is None:
                failed_at = self._operator  # An old disk has the log but not the refuted revision.
            if failed_at is None:
                if trace.review is None or not trace.is_checking:
                    nogoods = [each for each, _ in premises if each is not None]
                    trace.review = self._get_review(trace.review, scope, derivation.peers)
                    trace.sealers = trace.review.list_sealers(nogoods)
                    if _request_links(trace.sealers, scope):
                        break
                    trace.review = self._get_review(trace.review, scope, trace.sealers)
                    trace.review.start_step(derivation, nogoods)
                is_valid = trace.review.continue_step()
                trace.is_checking = is_valid is None
                if is_valid is None:
                    break
                self._counters["audited_step_count"] += 1
                failed_at = None if is_valid else self._operator
            trace.ready.popleft()
            trace.sealers = []
            del trace.open_steps[nogood_id], trace.missing_counts[nogood_id]
            depth = 1 + max((finding.depth for _, finding in premises), default=0)
            self._finish_step(trace, nogood_id, derivation.nogood, Finding(depth, failed_at))
            has_checked = True
        return has_checked

    def _save_involvement(self, trace: Trace, scope: AuditScope) -> bool:
        """Return whether a durable write was needed."""
        if trace.review is None:
            return False
        has_saved = scope.save_links()
        if is_new := self.involvement.merge(trace.review.involvement):
            self._rows.write_involvement(self.refutation, self.involvement)
        return has_saved or is_new

    def _get_review(
        self, review: "StepReview | None", scope: AuditScope, peers: Sequence[str]
    ) -> "StepReview":
        """Return `review`, unless it predates the arrival of a link to one of `peers`."""
        if review is not None and all(
            review.declarations.get(peer) == scope.get_declaration(peer) for peer in peers
        ):
            return review
        # Most agents never audit, so they do not pay for the checker's imports.
        from chanmesh.core.agent.step_review import StepReview

        assert scope.sharing is not None
        replacement = StepReview(scope.sharing, collect_declarations(scope), self._tag)
        if review is not None:
            replacement.involvement.merge(review.involvement)
        return replacement

    def _send_messages(self, trace: Trace, messages: list[tuple[str, PeerMessage]]) -> None:
        attempt = self.refutation.attempt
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
