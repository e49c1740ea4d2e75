"""Selects the agents without which a stalled checkpoint goes on.

A slow agent looks like a frozen one, so each timeout follows the cost of a wrong guess: the links that would
be left for later. An agent that only waits for another is no straggler.
"""

from collections import defaultdict

from chanmesh.core.leader.batch.attempt import BatchAttempt

TIMEOUT_S_PER_OWN_LINK = 0.005
TIMEOUT_S_PER_LINK = 0.001
"""For the links of all stragglers together, which are many if a machine with many agents is late."""
MAX_SUMMED_LINK_COUNT = 30
"""What one straggler adds to that sum, so that a late hub does not prolong the others' timeouts."""
MIN_SUMMED_LINK_COUNT = 8
"""A typical member's. If most agents are slow, their links are unknown, because nobody has reported them."""


def collect_waiters(checkpoint: BatchAttempt) -> dict[str, set[str]]:
    """Return, for each agent that is waited for, the agents that lack its end or its vote."""
    waiters: defaultdict[str, set[str]] = defaultdict(set)
    for name, peers in (*checkpoint.awaited.items(), *checkpoint.unmatched.items()):
        for peer in peers:
            waiters[peer].add(name)
    return waiters


class StragglerTable:
    def __init__(self, checkpoint: BatchAttempt) -> None:
        self._checkpoint = checkpoint
        self._since: dict[str, float] = {}
        """When each straggler was first seen."""

    def list_overdue(self, waiters: dict[str, set[str]], base_timeout_s: float, now: float) -> list[str]:
        """Return the stragglers whose timeouts have passed. None of them waits for another of them."""
        checkpoint = self._checkpoint
        link_counts = {
            name: max(
                len(waiters.get(name, ())), len(vote.links) if (vote := checkpoint.votes.get(name)) else 0
            )
            for name in self._list_stragglers(waiters)
        }
        self._since = {name: self._since.get(name, now) for name in link_counts}
        total_count = sum(
            min(max(count, MIN_SUMMED_LINK_COUNT), MAX_SUMMED_LINK_COUNT) for count in link_counts.values()
        )
        timeout_s = base_timeout_s + TIMEOUT_S_PER_LINK * total_count
        overdue: dict[str, None] = {}
        for count, name in sorted((count, name) for name, count in link_counts.items()):
            is_due = now >= self._since[name] + timeout_s + TIMEOUT_S_PER_OWN_LINK * count
            if is_due and overdue.keys().isdisjoint(self._get_awaited(name)):
                overdue[name] = None
        if overdue:  # The others may have waited only for these.
            self._since = {name: now if self._get_awaited(name) else at for name, at in self._since.items()}
        return list(overdue)

    def _get_awaited(self, operator: str) -> set[str]:
        return self._checkpoint.awaited.get(operator) or self._checkpoint.unmatched.get(operator) or set()

    def _list_stragglers(self, waiters: dict[str, set[str]]) -> list[str]:
        checkpoint = self._checkpoint
        report_counts: defaultdict[str, int] = defaultdict(int)
        for peers in checkpoint.awaited.values():
            for peer in peers:
                report_counts[peer] += 1

        def is_straggler(name: str) -> bool:
            """Return whether at least as many agents wait for `name` as for each peer that it waits for."""
            peers = checkpoint.awaited.get(name, set()) - checkpoint.detached.keys()
            return all(report_counts[name] >= report_counts[peer] for peer in peers)

        # An agent that still waits for a detached one has not followed the leader's last update.
        behind = (name for peer in waiters.keys() & checkpoint.detached.keys() for name in waiters[peer])
        names = {*checkpoint.missing, *waiters, *behind}.difference(checkpoint.detached)
        return list(filter(is_straggler, names))
