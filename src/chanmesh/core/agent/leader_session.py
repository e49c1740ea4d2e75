"""An agent's side of its session with the leader: what to send, and when to send it again."""

from chanmesh.core.options import AgentOptions
from chanmesh.protocol.control import Update


class LeaderSession:
    def __init__(self, boot_id: int, options: AgentOptions) -> None:
        self.boot_id = boot_id
        self.is_connected = False
        self.is_answered = False
        """The leader has answered since the connection was made."""
        self.sequence = 0
        self.answered_sequence = 0
        self.is_sync_due = False
        self._options = options
        self._version = (0, 0)
        self._retry_at: float | None = None
        self._interval_s = 0.0

    def is_newest(self, update: Update) -> bool:
        if update.boot_id != self.boot_id:
            # A delayed message of an earlier start has replaced this session at the leader.
            self.is_sync_due = self.is_sync_due or self.answered_sequence == self.sequence
            return False
        return (update.sequence, update.version) > (self.answered_sequence, self._version)

    def accept(self, update: Update) -> None:
        if update.version[0] != self._version[0] or update.sequence > self.answered_sequence:
            self._retry_at = None
        self.answered_sequence, self._version = update.sequence, update.version
        self.is_answered = self.is_connected

    def restart_backoff(self) -> None:
        self._retry_at, self._interval_s = None, 0.0

    def is_retry_due(self, now: float) -> bool:
        return self._retry_at is not None and now >= self._retry_at

    def take_sequence(self, is_retry: bool) -> int:
        if not is_retry:
            self._interval_s = 0.0
        self.is_sync_due, self._retry_at = False, None
        self.sequence += 1
        return self.sequence

    def schedule_retry(self, now: float, is_polling: bool) -> float | None:
        """Return when to sync again: while a sync is unanswered, or `is_polling` for an outcome."""
        is_unanswered = self.answered_sequence < self.sequence
        if not self.is_connected or not (is_unanswered or is_polling):
            self.restart_backoff()
        elif self._retry_at is None:
            options = self._options
            first_s = options.sync_timeout_s if is_unanswered else options.poll_interval_s
            self._interval_s = min(max(first_s, 1.5 * self._interval_s), options.max_retry_interval_s)
            self._retry_at = now + self._interval_s
        return self._retry_at
