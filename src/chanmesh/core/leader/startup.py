"""What a leader waits for before it opens an attempt, at the start of its term or of a lineage."""

from chanmesh.core.leader.roster import Roster
from chanmesh.core.leader.timeouts import SECONDS_PER_MEMBER
from chanmesh.core.options import LeaderOptions


class Startup:
    def __init__(self, options: LeaderOptions, now: float, is_recovering: bool) -> None:
        self.is_waiting = True
        """Whether members are still reconnecting."""
        self.requests_due_at: float | None = None
        """In a new lineage: until when the first attempt waits for the requests of connected members."""
        self._options = options
        self._is_recovering = is_recovering
        self._started_at = self._connected_at = now

    def restart_for_lineage(self, now: float) -> None:
        self.is_waiting = self._is_recovering = True
        self._started_at = self._connected_at = now

    def on_member_connected(self, now: float) -> None:
        self._connected_at = now

    def wait_for_members(self, roster: Roster, now: float) -> float | None:
        """A new leader first hears from its members: one may prove that the registry is behind.

        Return when the wait ends, or None if it ends now.
        """
        options = self._options
        # A replica verifies the keys of co-hosted members one by one, so a large cooperative needs longer.
        timeout_s = options.startup_timeout_s + SECONDS_PER_MEMBER * len(roster.sessions)
        ready_at = self._started_at + timeout_s
        # A new lineage does not know its members, and a host may wait seconds between connection attempts.
        if roster.sessions and not self._is_recovering:
            ready_at = min(ready_at, self._connected_at + options.startup_quiet_s)
        if (roster.unseen or self._is_recovering) and now < ready_at:
            return ready_at
        if self._is_recovering:
            self.requests_due_at = now + options.startup_timeout_s + SECONDS_PER_MEMBER * len(roster.sessions)
        self.is_waiting = self._is_recovering = False
        return None

    def wait_for_requests(self, roster: Roster, lineage: int, now: float) -> None:
        """An epoch of only the quickest members would ignore the constraints of all the others."""
        if self.requests_due_at is not None:
            sessions = roster.sessions.values()
            if now >= self.requests_due_at or all(session.sync.lineage == lineage for session in sessions):
                self.requests_due_at = None
