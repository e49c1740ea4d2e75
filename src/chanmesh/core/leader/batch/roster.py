"""Detaches the agents that the search of a batch cannot wait for, and attaches them again on their return."""

from collections import Counter
from math import inf

from chanmesh.backoff import Backoff
from chanmesh.core.leader.batch.attempt import BatchAttempt
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.wire.control import Sync

BROADCAST_INTERVAL_S = 1.0
_RETURN_BACKOFF = Backoff(1.0, 120.0, 4.0)
"""An agent that reaches the leader but not its peers restarts its neighbours' searches at each return."""


class SearchRoster:
    def __init__(self, tables: LeaderTables) -> None:
        self._registry, self._sessions, self._attempts, *_, self._counters = tables
        self.return_counts: Counter[str] = Counter()
        """The agents that have been attached again. They are told of the search, as the members are."""
        self._return_at: dict[str, float] = {}
        self._broadcast_at, self._needs_broadcast = -inf, False

    def follow_session(self, search: BatchAttempt, operator: str, sync: Sync | None, now: float) -> None:
        """A detached `operator` may return once it has left `search`. `sync` is None if it is offline."""
        if operator not in search.detached:
            return
        can_search = operator in search.members or self._registry.is_in_force(operator)
        if sync is not None and sync.is_available and can_search and search.id not in sync.attempts:
            delay_s = _RETURN_BACKOFF.get_delay_s(self.return_counts[operator] + 1)
            self._return_at.setdefault(operator, now + delay_s)
        else:
            self._return_at.pop(operator, None)

    def attach_returned(self, search: BatchAttempt, now: float) -> list[str]:
        """Return the agents that take part again from now on."""
        due = [name for name, return_at in self._return_at.items() if now >= return_at]
        for name in due:
            del self._return_at[name]
            search.detached.pop(name, None)
            search.attached_at[name] = now
            self._counters["reattached_count"] += 1
            self._notify_neighbours(search, name)
        self.return_counts.update(due)
        return due

    def detach_requested(self, search: BatchAttempt, now: float) -> list[str]:
        """Return the agents that `search` goes on without from now on."""
        requests, search.detach_requests = dict.fromkeys(search.detach_requests), []
        known = (search.members, self._registry.records, self._sessions.sessions)
        names = [
            name for name in requests if name not in search.detached and any(name in each for each in known)
        ]
        for name in names:
            self._attempts.detach_voter(search, name)
            self._counters["detached_count"] += 1
            self._notify_neighbours(search, name)
        if self._needs_broadcast and now >= self._broadcast_at:
            self._needs_broadcast, self._broadcast_at = False, now + BROADCAST_INTERVAL_S
            self._sessions.add_recipients(search.listeners, is_broadcast=True)
        return names

    def _notify_neighbours(self, search: BatchAttempt, operator: str) -> None:
        """Any other agent is told once it waits for `operator`. The neighbours of a joiner are unknown."""
        registry = self._registry
        neighbours = registry.find_neighbours(operator) if registry.is_in_force(operator) else None
        self._needs_broadcast |= neighbours is None
        names = (
            *(neighbours or ()),
            *registry.neighbours.list_indexed_members_naming(operator),
            *registry.list_members_deferring(operator),
        )
        self._sessions.add_recipients((operator, *filter(search.listeners.__contains__, names)))
