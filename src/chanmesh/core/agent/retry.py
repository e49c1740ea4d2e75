"""When the next attempt at a goal is due. The saved revision and each part of its remainder have one."""

from collections.abc import Sequence
from dataclasses import dataclass
from math import inf

from chanmesh.backoff import Backoff
from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.options import MAX_RETRY_COUNT, AgentOptions, scale_timeout
from chanmesh.wire.control import Closure, Outcome, count_yields

BLOCKED_BACKOFF = Backoff(2.0, 60.0)
PRESENCE_DELAY_S = 0.2
"""Lets the other participants hear that a peer is back, before a retry needs them to know."""
REPAIR_DELAY_S = 1.0
"""Lets the leader compare the link's digests first, which needs no attempt."""
_ABORT_BACKOFF = Backoff(0.1, 10.0)
_EARLY_RETRY_BACKOFF = Backoff(0.2, 60.0)
"""Bounds the retries of a blocked goal whose cause may have ended, in case that it has not."""


def compute_pause_end(attempt: AttemptState, now: float) -> float:
    return now + scale_timeout(0.0, 2 * (now - attempt.started_at))


def compute_retry_count(options: AgentOptions, retry_count: int, attempt: AttemptState, now: float) -> int:
    """The second try asks the initiator for its links. Only a timeout lengthens the timeouts further."""
    has_timed_out = now - attempt.started_at >= options.peer_timeout_s
    return min(max(retry_count + has_timed_out, 1), MAX_RETRY_COUNT)


def compute_overtake_time(options: AgentOptions, attempt: AttemptState, saved_number: int) -> float:
    """A new attempt repeats the search of `attempt`, and continual saves would keep three running."""
    save_count = max(saved_number - attempt.revision.number, 1)
    delay_s = options.overtake_delay_s + options.overtake_delay_per_save_s * (save_count - 1)
    return attempt.started_at + min(delay_s, options.max_overtake_delay_s)


def select_evicted(attempts: Sequence[AttemptState], now: float) -> AttemptState:
    """Return the one of `attempts`, which are oldest first, that a newer one replaces.

    The ages stay geometrically spaced, so that continual saves starve no search of any length.
    """
    ages = [max(now - each.started_at, 1e-3) for each in attempts]
    return attempts[max(range(1, len(ages)), key=lambda index: ages[index] / ages[index - 1], default=0)]


@dataclass(slots=True, kw_only=True)
class RetryState:
    waiting_for: tuple[str, ...] = ()
    is_blocked: bool = False
    """The last attempt ended blocked, and none of `waiting_for` has become reachable since."""
    retry_at: float = -inf
    early_retry_at: float = inf
    """While it is blocked: the earliest retry after an event that may have ended the cause."""
    early_retry_count: int = 0
    abort_count: int = 0
    block_count: int = 0
    retry_count: int = 0
    needs_relaxed: bool = False
    """An attempt has ended blocked since the last relaxed one started."""
    relax_at: float = -inf
    relaxed_yield_count: int = 0

    def record_failure(
        self, context: AgentContext, attempt: AttemptState, closure: Closure, now: float
    ) -> None:
        """`attempt` is not relaxed, and has neither committed nor yielded."""
        self.retry_count = compute_retry_count(context.options, self.retry_count, attempt, now)
        self.is_blocked = bool(closure.waiting_for)
        if not closure.waiting_for:
            self.retry_at = now + _ABORT_BACKOFF.get_delay_s(self.abort_count)
            self.abort_count += closure.outcome is Outcome.ABORTED
            return
        peers, pause_end = context.peers, compute_pause_end(attempt, now)
        peers.watch_peers(closure.waiting_for)
        self.block_count, self.waiting_for = self.block_count + 1, closure.waiting_for
        self.retry_at, self.needs_relaxed = now + BLOCKED_BACKOFF.get_delay_s(self.block_count), True
        if all(each and not each.is_connected for each in map(peers.presence.get, closure.waiting_for)):
            self.retry_at = max(self.retry_at, pause_end)  # A long search must not run all the time.
        self.early_retry_at = max(
            now + _EARLY_RETRY_BACKOFF.get_delay_s(self.early_retry_count + 1), pause_end
        )
        if not peers.unreachable.keys() >= set(closure.waiting_for):
            self.retry_early()  # No event follows for a blocker that is reachable already.

    def retry_early(self) -> None:
        if self.early_retry_at < self.retry_at:
            self.retry_at = self.early_retry_at
            self.early_retry_count += 1

    def record_relaxed_start(self, now: float) -> int:
        """Return the retry count of that attempt."""
        self.needs_relaxed, self.relax_at = False, now + BLOCKED_BACKOFF.get_delay_s(self.block_count + 1)
        return min(self.block_count, MAX_RETRY_COUNT)

    def record_relaxed_closure(self, attempt: AttemptState, closure: Closure, now: float) -> None:
        self.relaxed_yield_count = count_yields(attempt.id, closure)
        self.relax_at = max(self.relax_at, compute_pause_end(attempt, now))
