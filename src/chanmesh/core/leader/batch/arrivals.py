"""Detects a burst of first revisions. A joiner outside a burst starts its own attempt."""

from chanmesh.core.leader.tables import LeaderTables
from chanmesh.wire.control import ChangeState, Presence, Revision, Sync

MAX_BATCH_COUNT = 3
"""A first revision that has left this many batches without a verdict joins as an ordinary change."""


def accepts_joining(sync: Sync) -> bool:
    """Return whether a batch may put the saved revision of `sync` into force. It takes no variant."""
    return sync.accepts_batch and sync.state in (ChangeState.QUEUED, ChangeState.SEARCHING)


class ArrivalTable:
    def __init__(self, tables: LeaderTables) -> None:
        self._registry, self._sessions, self._options = tables.registry, tables.sessions, tables.options
        self.unsaved: dict[str, None] = {}
        """The connected members that have yet to report a first revision."""
        self._recent: dict[str, float] = {}
        """The time of arrival of each joiner that no batch has taken, oldest first."""
        self._arrived: dict[str, tuple[Revision, int]] = {}
        """For each joiner: its saved revision, and how often that has arrived."""

    @property
    def may_burst(self) -> bool:
        return len(self.unsaved) + len(self._recent) >= self._options.min_batch_count

    def on_sync(self, operator: str, sync: Sync, now: float) -> None:
        """`operator` is in no batch. Its `sync` counts once the registry has taken the saved revision."""
        if self._registry.is_in_force(operator):
            self.remove_member(operator)
        elif not (sync.saved.number and self._sessions.sessions[operator].is_confirmed):
            self.unsaved[operator] = None
        else:
            self.unsaved.pop(operator, None)
            if sync.saved != self._arrived.get(operator, (None, 0))[0] and self._is_waiting(operator):
                self._arrived[operator] = (sync.saved, 1)
                self._recent.setdefault(operator, now)

    def add_again(self, operator: str, now: float) -> None:
        """`operator` has left a batch that went on without it."""
        revision, count = self._arrived.get(operator, (None, MAX_BATCH_COUNT))
        if revision is not None and count < MAX_BATCH_COUNT and self._is_waiting(operator):
            self._arrived[operator] = (revision, count + 1)
            self._recent.setdefault(operator, now)

    def remove_member(self, operator: str) -> None:
        for table in (self.unsaved, self._recent, self._arrived):
            table.pop(operator, None)

    def _is_waiting(self, operator: str) -> bool:
        is_joining = self._sessions.get_presence(operator) is Presence.JOINING
        return is_joining and accepts_joining(self._sessions.sessions[operator].sync)

    def take_burst(self, min_count: int, now: float) -> list[str]:
        """Remove and return the recent joiners that have no verdict yet, if they are at least `min_count`."""
        earliest = now - self._options.batch_idle_timeout_s
        self._recent = {
            name: time for name, time in self._recent.items() if time >= earliest and self._is_waiting(name)
        }
        if len(self._recent) < min_count:
            return []
        joiners, self._recent = list(self._recent), {}
        return joiners
