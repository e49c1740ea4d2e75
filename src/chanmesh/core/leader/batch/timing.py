"""Decides when the checkpoint of a batch opens, and when it gives way to the search again."""

from collections.abc import Sized
from math import inf

from chanmesh.core.leader.batch.attempt import BatchAttempt
from chanmesh.core.options import LeaderOptions

STALL_S_PER_MEMBER = 0.000_075
"""Among more members, the slowest one is later."""
PROGRESS_FRACTION = 0.005
"""Fewer new voters than this fraction of the members do not restart the timeout."""
MAJORITY_FRACTION = 0.75
MINORITY_TIMEOUT_FACTOR = 4
"""While under `MAJORITY_FRACTION` of the members have voted, the others are more likely busy than stuck."""
CROWDED_FRACTION = 0.15
MIN_CROWDED_COUNT = 8
CROWDED_DELAY_S = 120.0
"""Replaces `checkpoint_delay_s` while more members than both of those search for first channels."""
DIVERGED_DELAY_S = 180.0
"""Replaces it after a divergence. The conflicts then wander over one area that spans all hubs, so no
completion succeeds before the search does (journal/decisions/diverged-networks.md)."""
MAX_DEFERRING_FRACTION = 0.15
"""Where more members defer a link, searching first is cheaper than their completions."""
MAX_SEARCHED_DEFERRING_FRACTION = 0.3
"""The same after a search, which then goes on. Its candidates were far from a solution."""
MAX_BACKLOG_DELAY_S = 40.0
"""Until this age of the search, the votes have not stalled while an agent works through a backlog."""
STARTED_FRACTION = 0.05
"""With fewer voters in a large batch, the agents are too busy even to report their backlog. The same delay
applies."""
MAX_MINORITY_BACKLOG_DELAY_S = 300.0
"""Replaces it under `MAJORITY_FRACTION`. On such slow machines, a checkpoint would only double the load."""


def is_crowded(search: BatchAttempt) -> bool:
    return len(search.unassigned) > max(MIN_CROWDED_COUNT, CROWDED_FRACTION * len(search.members))


class CheckpointTimer:
    def __init__(self, options: LeaderOptions, members: Sized, now: float) -> None:
        self._options, self._members = options, members
        self.progress_at = now
        """When a member last arrived, or the open attempt last gained voters."""
        self._voter_count = 0
        self._checkpoint_at = -inf
        """The earliest next checkpoint, after one that deferred too many links."""

    def restart(self, now: float) -> None:
        """Another attempt is watched from now on."""
        self.progress_at, self._voter_count = now, 0

    def extend_search(self, search: BatchAttempt, now: float) -> None:
        """`search` gets as long again as it has had."""
        self.restart(now)
        self._checkpoint_at = 2 * now - search.opened_at

    def measure_idle_time(self, attempt: BatchAttempt, now: float) -> float:
        """Return for how long `attempt` has had hardly any new voter."""
        if len(attempt.voters) > self._voter_count + PROGRESS_FRACTION * len(self._members):
            self._voter_count, self.progress_at = len(attempt.voters), now
        return now - self.progress_at

    def get_stall_timeout(self, attempt: BatchAttempt) -> float:
        timeout_s = self._options.batch_stall_timeout_s + STALL_S_PER_MEMBER * len(self._members)
        return timeout_s * (MINORITY_TIMEOUT_FACTOR if self._has_minority(attempt) else 1)

    def _has_minority(self, attempt: BatchAttempt) -> bool:
        return len(attempt.missing) > (1 - MAJORITY_FRACTION) * len(self._members)

    def _has_started(self, search: BatchAttempt) -> bool:
        count = len(self._members)
        return count < self._options.min_unsearched_count or len(search.voters) >= STARTED_FRACTION * count

    def is_checkpoint_due(self, search: BatchAttempt, now: float) -> bool:
        """A search that is solved as a whole needs no second exchange of frames and votes.

        Where much of the batch has no channels yet, a checkpoint would commit many that are soon replaced.
        """
        has_stalled = self.measure_idle_time(search, now) >= self.get_stall_timeout(search)
        backlog_s = MAX_MINORITY_BACKLOG_DELAY_S if self._has_minority(search) else MAX_BACKLOG_DELAY_S
        has_stalled &= not search.behind or now >= search.opened_at + backlog_s
        has_stalled &= self._has_started(search) or now >= search.opened_at + MAX_BACKLOG_DELAY_S
        if now < self._checkpoint_at:
            return False
        if search.has_proof:
            return has_stalled or search.is_lasting
        delay_s = CROWDED_DELAY_S if is_crowded(search) else self._options.checkpoint_delay_s
        if search.has_diverged:
            delay_s = DIVERGED_DELAY_S
        return (has_stalled or search.is_lasting) and now >= search.opened_at + delay_s

    def defers_too_many(
        self, checkpoint: BatchAttempt, search: BatchAttempt | None, is_unsearched: bool, now: float
    ) -> bool:
        """`is_unsearched` says that `checkpoint` has had no search before it."""
        if is_unsearched:
            min_count, fraction = MIN_CROWDED_COUNT, MAX_DEFERRING_FRACTION
        elif search is None or search.has_proof or now >= search.opened_at + CROWDED_DELAY_S / 2:
            return False
        else:
            min_count, fraction = self._options.min_unsearched_count, MAX_SEARCHED_DEFERRING_FRACTION
        return len(checkpoint.deferring) > max(min_count, fraction * len(self._members))
