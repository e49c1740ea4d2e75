"""Who takes part in a global attempt, which carries on whatever happens to single members.

The vote of a member that disconnects or restarts stays valid, because it is on that member's disk. A member
whose vote is still needed, and that cannot give it, is *detached*: it leaves the attempt for good, and its
neighbours search on with its committed channels fixed. Those of all detached members extend to a solution,
namely the committed one.
"""

from collections.abc import Iterable
from math import inf

from chanmesh.core.leader.attempts import AttemptTable, OpenAttempt
from chanmesh.core.leader.decisions import AttemptDecider
from chanmesh.core.leader.sessions import SessionTable
from chanmesh.core.options import LeaderOptions, scale_offline_timeout
from chanmesh.wire.control import Presence

MIN_BROADCAST_INTERVAL_S = 1.0
MAX_UNKNOWN_COUNT = 1_000


class Roster:
    def __init__(
        self,
        attempt: OpenAttempt,
        in_force: Iterable[str],
        sessions: SessionTable,
        attempts: AttemptTable,
        decider: AttemptDecider,
        options: LeaderOptions,
    ) -> None:
        """The first members are those in `attempt.missing`."""
        self.attempt = attempt
        self._sessions = sessions
        self._attempts = attempts
        self._decider = decider
        self._options = options
        self._members = set(attempt.missing)
        self._fixed = set(in_force) - self._members
        """Offline at the start, so their neighbours have fixed their channels without being told."""
        self._offline_since = {
            name: attempt.opened_at for name in attempt.missing if name not in sessions.sessions
        }
        self._settled_at = inf
        self._needs_broadcast = False
        self._broadcast_at = -inf

    def update_member(self, operator: str, now: float) -> None:
        """`operator` has sent a sync, or has disconnected."""
        attempt, session = self.attempt, self._sessions.sessions.get(operator)
        if operator in attempt.detached:
            return
        if session is None:
            if operator in self._members:
                self._offline_since.setdefault(operator, now)
                self._decider.excuse_voter(attempt, operator)
        elif operator in self._fixed:
            # Unless a frame has drawn it in, only the neighbours that ask need to know.
            self._detach_member(operator, needs_broadcast=attempt.id in session.sync.attempts)
        elif self._sessions.get_presence(operator) is Presence.ONLINE:
            self._members.add(operator)
            self._offline_since.pop(operator, None)
            if operator not in attempt.votes:
                attempt.missing[operator] = None
        elif operator in self._members:
            self._detach_member(operator)

    def detach_members(self, now: float, is_stalled: bool) -> bool:
        """Detach those that agents have named, or that are overdue. Return whether there were any."""
        attempt = self.attempt
        due, attempt.detach_requests = attempt.detach_requests, []
        self._settled_at = min(self._settled_at, now) if attempt.is_settled else inf
        if is_stalled:
            due += [*self._offline_since, *(name for name in attempt.missing if name not in attempt.progress)]
        elif self._sessions.reconnect_deadline is None:
            before = now - scale_offline_timeout(self._options.offline_timeout_s, now - attempt.opened_at)
            # The digests do not say whose vote is outdated, so a stored one counts while the search goes on.
            due += [
                name
                for name, since in self._offline_since.items()
                if since <= before and (name not in attempt.votes or self._settled_at <= before)
            ]
        # A new leader does not know a member that was removed, and whose neighbours still wait for it.
        accepts_unknown = len(attempt.detached) < MAX_UNKNOWN_COUNT
        due = [
            name
            for name in due
            if name not in attempt.detached
            and (accepts_unknown or name in self._members or name in self._fixed)
        ]
        for operator in due:
            self._detach_member(operator, needs_broadcast=operator not in self._fixed)
            attempt.active_at, self._settled_at = now, inf
        return bool(due)

    def _detach_member(self, operator: str, needs_broadcast: bool = True) -> None:
        self.attempt.detached[operator] = None
        self._offline_since.pop(operator, None)
        self._attempts.withdraw_vote(self.attempt, operator)
        self._decider.excuse_voter(self.attempt, operator)
        self._needs_broadcast = self._needs_broadcast or needs_broadcast

    def take_broadcast(self, now: float) -> bool:
        """Return whether to send every member the detached ones. The leader does not know who is adjacent."""
        is_due = self._needs_broadcast and now >= self._broadcast_at
        if is_due:
            self._needs_broadcast, self._broadcast_at = False, now + MIN_BROADCAST_INTERVAL_S
        return is_due
