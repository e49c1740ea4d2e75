"""One round of the audit of one refutation, at one agent.

The author of the empty nogood asks the authors of its premises for them. Each author answers at once, asks
for its own premises in turn, and checks its step with the independent checker. Only nogoods travel, back
along the paths that they took in the search. Nobody waits for the outcome below: each agent reports its own
to the leader, which `core.leader.audits` combines. The audit therefore takes one round trip for each level of
the shortest paths in the derivation, and not of the longest.
"""

from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from chanmesh.core.agent.audit.unsat_core import UnsatCore, are_usable
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.consent.binding import validate_declaration
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.search.derivation import Derivation
from chanmesh.wire.control import AuditResult
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.fields import Codebook, Nogood
from chanmesh.wire.peer import (
    DIGEST_MODULUS,
    FIRST_AUDIT_ROUND,
    AttemptId,
    TraceReply,
    TraceRequest,
    UsedConstraint,
)

RETRY_INTERVAL_S = 1.5
CHECKS_PER_STEP = 8
DEAD_END_CHECK_COST = 1 / 32
"""The cost of a check that needs no solver, as a fraction of one that does."""
MAX_BATCH_SIZE = 200


@dataclass(eq=False)
class Trace:
    _context: AgentContext
    _attempt: AttemptId
    round: int
    _index: DeclarationIndex
    _known: UnsatCore
    """The steps are checked against `_index` and the links. The ends in this core take precedence."""
    _empty_nogood_id: bytes | None

    def __post_init__(self) -> None:
        # Most agents never audit, so they do not pay for the checker's imports.
        from chanmesh.core.agent.audit.step_verifier import ProofStepVerifier

        self.core = UnsatCore(free_peers=self._known.free_peers)
        self.result: AuditResult | None = None
        """The result from the last time that every received request was checked."""
        known_ends = self._known.declarations  # They go first, because they have sealed most literals.
        ends = known_ends | self._context.committed.collect_verified_declarations() | known_ends
        self._verifier = ProofStepVerifier(
            self._index, ends, self._attempt.tag, tuple(self._known.cells), self._known.free_peers
        )
        self._nogoods: dict[bytes, Nogood] = {}
        self._waiting: dict[bytes, list[Derivation]] = {}
        """For each premise that its author has yet to send, the own steps that lack no earlier one."""
        self._ready: deque[Derivation] = deque()
        self._is_checking = self._is_failed = False
        self._digest = self._depth = 0
        self._codebooks: dict[tuple[str, bytes], Codebook] = {}
        """The longest of each (owner, handle)."""
        self._unsent_codebooks: dict[tuple[str, bytes], Codebook] = {}
        self._served: set[bytes] = set()
        self._unanswered: dict[bytes, tuple[str, TraceRequest]] = {}
        self._retry_at = inf
        if self._empty_nogood_id is not None:
            self._open_steps([self._empty_nogood_id], 1)
            root = self._nogoods.get(self._empty_nogood_id)
            self._is_failed |= root is None or not root.is_empty or bool(root.offline)

    def receive_request(self, sender: str, request: TraceRequest) -> None:
        if request.token not in self._served:
            if request.declaration is not None:
                self._register_constraints(sender, request.constraints, request.declaration)
            self._register_codebooks(request.codebooks)
            self._served.add(request.token)
            self._digest -= int.from_bytes(request.token)
            self._open_steps(request.nogood_ids, request.depth)
        nogoods = [self._nogoods[each] for each in request.nogood_ids if each in self._nogoods]
        own = [nogood for nogood in nogoods if nogood.author == self._context.operator]
        self._context.output.peer_messages.append((sender, TraceReply(self._attempt, request.token, own)))

    def receive_reply(self, sender: str, reply: TraceReply) -> None:
        receiver, request = self._unanswered.get(reply.token, (None, None))
        if request is None or sender != receiver:
            return
        del self._unanswered[reply.token]
        if [nogood.id for nogood in reply.nogoods] != request.nogood_ids:
            return  # The author lacks a step, and reports that failure itself.
        self._nogoods.update((nogood.id, nogood) for nogood in reply.nogoods)
        for derivation in [each for nogood in reply.nogoods for each in self._waiting.pop(nogood.id)]:
            self._queue_step(derivation)

    def _queue_step(self, derivation: Derivation) -> None:
        missing = next((each.id for each in derivation.premises if each.id in self._waiting), None)
        (self._ready if missing is None else self._waiting[missing]).append(derivation)

    def step(self, now: float) -> float:
        """Check some steps, repeat the unanswered requests, and return when to step again."""
        self._check_steps()
        if not (self._ready or self._waiting) or self._is_failed:
            self._register_used_entries()
            for codebook in self._unsent_codebooks.values():
                self._send_request(codebook.owner, 0, [], [], codebook)
            self._unsent_codebooks = {}
            digest = (self._digest % DIGEST_MODULUS).to_bytes(16)
            self.result = AuditResult(self.round, digest, self._depth, self._is_failed)
        if now >= self._retry_at:
            self._context.output.peer_messages += self._unanswered.values()
            self._retry_at = inf
        self._retry_at = min(self._retry_at, now + RETRY_INTERVAL_S) if self._unanswered else inf
        return now if self.has_work else self._retry_at

    @property
    def has_work(self) -> bool:
        return bool(self._ready) and not self._is_failed

    def _open_steps(self, nogood_ids: list[bytes], depth: int) -> None:
        """Load the steps of `nogood_ids` and of their own premises, and ask for the other premises."""
        context, stack = self._context, list(nogood_ids)
        requests: dict[str, list[bytes]] = {}
        while stack:
            if (nogood_id := stack.pop()) in self._nogoods:
                continue
            derivation = context.rows.load_audited_derivation(self._attempt, nogood_id)
            # The id is a hash over the content and the premises' ids, which rules out cycles and edits.
            is_intact = derivation is not None and derivation.compute_id(self._attempt.tag) == nogood_id
            if derivation is None or not is_intact or derivation.nogood.author != context.operator:
                self._is_failed = True
                continue
            self._nogoods[nogood_id], self._depth = derivation.nogood, max(self._depth, depth)
            self._register_codebooks(derivation.codebooks)
            for premise in derivation.premises:
                if premise.author == context.operator:
                    stack.append(premise.id)
                elif premise.id not in self._nogoods and premise.id not in self._waiting:
                    requests.setdefault(premise.author, []).append(premise.id)
                    self._waiting[premise.id] = []
            self._queue_step(derivation)
        for author, premises in requests.items():
            for start in range(0, len(premises), MAX_BATCH_SIZE):
                self._send_request(author, depth + 1, premises[start : start + MAX_BATCH_SIZE], [])

    def _register_codebooks(self, codebooks: Iterable[Codebook]) -> None:
        """Fail unless each agrees with the others of its handle. Its owner compares those of all readers."""
        for codebook in codebooks:
            key = (codebook.owner, codebook.handle)
            known = self._codebooks.get(key)
            if known is not None and known != codebook:
                pairs = zip(known.channels, codebook.channels, strict=False)
                self._is_failed |= known.cell != codebook.cell or any(old != new for old, new in pairs)
            if known is None or len(known.channels) < len(codebook.channels):
                self._codebooks[key] = codebook
                if codebook.owner in self._verifier.declarations:
                    self._unsent_codebooks[key] = codebook

    def _send_request(
        self, peer: str, depth: int, nogood_ids: list[bytes], used: list[UsedConstraint], *codebooks: Codebook
    ) -> None:
        token = self._context.random_bytes(16)
        declaration = self._index.get_declaration(peer) if used else None
        request = TraceRequest(
            self._attempt, self.round, token, depth, nogood_ids, used, declaration, codebooks
        )
        self._digest += int.from_bytes(token)
        self._unanswered[token] = (peer, request)
        self._context.output.peer_messages.append((peer, request))

    def _check_steps(self) -> None:
        check_count = 0.0
        while self.has_work and check_count < CHECKS_PER_STEP:
            premises, verifier = self._ready[0].premises, self._verifier
            if not self._is_checking:
                verifier.start_step(self._ready[0], [self._nogoods[premise.id] for premise in premises])
            is_valid = verifier.continue_step()
            self._is_checking = is_valid is None
            if is_valid is None:
                return
            check_count += 1 if verifier.needs_solver else DEAD_END_CHECK_COST
            self._is_failed = not is_valid
            self._ready.popleft()

    def _register_used_entries(self) -> None:
        """Add what the checked steps needed to `core`, and tell the other end of each new constraint."""
        # A later round may pick a redundant constraint that its other end has deleted since.
        if self.round != FIRST_AUDIT_ROUND:
            return
        used, core = self._verifier.used, self.core
        core.cells |= used.cells
        core.rules |= used.rules
        core.declarations = used.declarations | core.declarations
        for peer, constraints in sorted(used.constraints.items()):
            if new := [each for each in constraints if core.add_constraint(peer, each, self._index)]:
                self._send_request(peer, 0, [], [replace(each, is_own=not each.is_own) for each in new])

    def _register_constraints(self, peer: str, used: list[UsedConstraint], declaration: Declaration) -> None:
        validate_declaration(declaration, self._context.operator)
        if not are_usable(used, self._index.get_declaration(peer), declaration):
            self._is_failed = True
            return
        self.core.declarations[peer] = declaration
        for each in used:
            self.core.add_constraint(peer, each, self._index)
