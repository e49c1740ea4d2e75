"""The leader's sessions with agents, and the presence that follows from them."""

from dataclasses import dataclass

from chanmesh.core.leader.ledger import Ledger
from chanmesh.protocol.control import Presence, Sync


@dataclass(slots=True)
class MemberSession:
    sync: Sync
    incarnation: int


class Roster:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self.sessions: dict[str, MemberSession] = {}
        self.followers: dict[str, None] = {}
        self.unseen = dict.fromkeys(sorted(ledger.records))
        """Members that a new leader has not heard from yet. They count as online while it starts."""
        self.requested_revisions: dict[str, int] = {}
        self.stale = dict(self.unseen)
        """Operators whose presence may differ from the published one."""
        self._published: dict[str, Presence] = {}
        self._incarnation_count = 0

    def accept_sync(self, operator: str, sync: Sync) -> bool:
        """Return False for a sync that a later one has overtaken."""
        session = self.sessions.get(operator)
        if session is None or session.sync.boot_id != sync.boot_id:
            self._incarnation_count += 1
            incarnation = self._ledger.header.term << 32 | self._incarnation_count
            self.sessions[operator] = MemberSession(sync, incarnation)
            self.unseen.pop(operator, None)
        elif sync.sequence < session.sync.sequence:
            return False
        else:
            session.sync = sync
        self.stale[operator] = None
        if sync.is_following:
            self.followers[operator] = None
        else:
            self.followers.pop(operator, None)
        if sync.request is not None:
            highest = max(sync.request.revision.number, self.requested_revisions.get(operator, 0))
            self.requested_revisions[operator] = highest
        return True

    def remove_session(self, operator: str) -> None:
        for table in (self.sessions, self.followers, self.unseen):
            table.pop(operator, None)
        self.stale[operator] = None

    def is_available(self, operator: str) -> bool:
        """Whether `operator` can take part at its solved revision."""
        session = self.sessions.get(operator)
        if session is None or not session.sync.is_available:
            return False
        request = session.sync.request
        if request is None or not request.is_rejoining:
            return True
        return self._ledger.get_record(operator).vote_epoch > session.sync.applied_epoch

    def get_presence(self, operator: str) -> Presence:
        ledger = self._ledger
        if operator in ledger.header.removed:
            return Presence.ABSENT
        is_admitted = ledger.open_attempt is not None and operator in ledger.open_attempt.requests
        if (
            self.is_available(operator)
            or operator in self.unseen
            or (is_admitted and operator in self.sessions)
        ):
            return Presence.ONLINE
        return Presence.OFFLINE if ledger.get_record(operator).vote_epoch else Presence.ABSENT

    def take_presence_changes(self) -> dict[str, Presence]:
        changes = {}
        for operator in self.stale:
            presence = self.get_presence(operator)
            if self._published.get(operator) is not presence:
                self._published[operator] = changes[operator] = presence
        self.stale = {}
        return changes
