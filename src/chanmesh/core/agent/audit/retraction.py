"""Drops the nogoods behind an empty one in a cold solve, so that the solve goes on.

The revisions in force have a solution, so such a derivation uses a nogood that an edit has invalidated. A
*wave* of trace requests follows it to every author, and checks nothing. Each author pauses its search, so
that the others get no invalid nogood back, and restarts it from its candidate. Other agents keep their work.
"""

from dataclasses import dataclass, field
from math import inf

from chanmesh.backoff import Backoff
from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.audit.trace import MAX_BATCH_SIZE, RETRY_INTERVAL_S
from chanmesh.core.agent.context import AgentContext
from chanmesh.wire.peer import FIRST_AUDIT_ROUND, TraceReply, TraceRequest

WAVE_ID_BYTES = 8
"""The tokens of one wave start with the same random bytes."""
MAX_WAVE_COUNT = 64
_PAUSE_BACKOFF = Backoff(0.1, 8.0)


@dataclass(slots=True)
class _Wave:
    pending_ids: list[bytes] = field(default_factory=list)
    traced_ids: set[bytes] = field(default_factory=set)
    unanswered: dict[bytes, tuple[str, TraceRequest]] = field(default_factory=dict)


class Retraction:
    def __init__(self, context: AgentContext, state: AttemptState) -> None:
        self.state = state
        self._context = context
        self._waves: dict[bytes, _Wave] = {}
        self._retry_at = inf
        self._pause_count = self._paused_epoch = 0

    def receive_message(self, sender: str, message: TraceRequest | TraceReply, now: float) -> None:
        wave_id = message.token[:WAVE_ID_BYTES]
        if isinstance(message, TraceRequest):
            self._join_wave(wave_id, message.nogood_ids, now)
            self._context.output.peer_messages.append((sender, TraceReply(self.state.id, message.token, [])))
        elif wave_id in self._waves:
            self._waves[wave_id].unanswered.pop(message.token, None)

    def _join_wave(self, wave_id: bytes, nogood_ids: list[bytes], now: float) -> None:
        if wave_id not in self._waves:
            if len(self._waves) >= MAX_WAVE_COUNT:
                del self._waves[next(iter(self._waves))]
            self._waves[wave_id] = _Wave()
            self._pause_search(now)
        self._waves[wave_id].pending_ids += nogood_ids

    def _pause_search(self, now: float) -> None:
        """Another wave without a new epoch shows that the last pause was too short."""
        if self.state.restart_at == inf:
            epoch = self._context.committed.header.applied_epoch
            self._pause_count = self._pause_count + 1 if epoch == self._paused_epoch else 1
            self._paused_epoch = epoch
            self.state.pause_search(now + _PAUSE_BACKOFF.get_delay_s(self._pause_count))

    def step(self, now: float) -> float:
        """Trace some nogoods, repeat the unanswered requests, and return when to step again."""
        state, waves = self.state, self._waves
        if state.empty_nogood_id is not None:
            self._join_wave(self._context.random_bytes(WAVE_ID_BYTES), [state.empty_nogood_id], now)
            state.empty_nogood_id = None
        if now >= self._retry_at:
            self._retry_at, detached = inf, self._context.peers.get_detached(state.id)
            for wave in waves.values():
                wave.unanswered = {
                    key: each for key, each in wave.unanswered.items() if each[0] not in detached
                }
                self._context.output.peer_messages += wave.unanswered.values()
        for wave_id, wave in waves.items():
            self._trace_nogoods(wave_id, wave)
            if wave.unanswered:
                self._retry_at = min(self._retry_at, now + RETRY_INTERVAL_S)
        if any(wave.pending_ids for wave in waves.values()):
            return now
        return min(self._retry_at, state.restart_at if now < state.restart_at else inf)

    def _trace_nogoods(self, wave_id: bytes, wave: _Wave) -> None:
        context, attempt = self._context, self.state.id
        ids_by_author = {context.operator: wave.pending_ids}
        for _ in range(MAX_BATCH_SIZE):
            if not wave.pending_ids:
                break
            derivation = context.rows.load_derivation(attempt.number, wave.pending_ids.pop())
            for premise in derivation.premises if derivation else ():
                if premise.id not in wave.traced_ids:
                    wave.traced_ids.add(premise.id)
                    ids_by_author.setdefault(premise.author, []).append(premise.id)
        del ids_by_author[context.operator]
        for author, nogood_ids in ids_by_author.items():
            for start in range(0, len(nogood_ids), MAX_BATCH_SIZE):
                token, batch = wave_id + context.random_bytes(8), nogood_ids[start : start + MAX_BATCH_SIZE]
                request = TraceRequest(attempt, FIRST_AUDIT_ROUND, token, 0, batch, [], None)
                wave.unanswered[token] = (author, request)
                context.output.peer_messages.append((author, request))
