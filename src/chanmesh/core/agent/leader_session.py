"""An agent's side of its session with the leader: what to send, and when to send it again."""

from collections.abc import Iterable
from math import inf

from msgspec.structs import replace

from chanmesh.backoff import Backoff
from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.options import AgentOptions
from chanmesh.wire.control import AgentMessage, Update


class LeaderSession:
    def __init__(self, boot_id: int, options: AgentOptions) -> None:
        self.boot_id = boot_id
        self.is_connected = False
        self.is_answered = False
        """The leader has answered since the connection was made."""
        self.sequence = 0
        self.answered_sequence = 0
        self.is_following = False
        self._options = options
        self._is_sync_requested = False
        self.id = 0
        self._version = (0, 0)
        self._retry_at = inf
        self._retry_count = 0
        self._sent_votes: dict[int, tuple[int, int]] = {}
        """Vote number to (sequence, applied epoch) when it was last sent in this session."""
        self._sent_aborts: set[int] = set()
        self._withdrawn: dict[bytes, int] = {}
        """Vote id to the first sync that withdrew it."""

    def set_connected(self, is_connected: bool) -> None:
        self.is_connected, self._is_sync_requested = is_connected, True
        self.is_answered &= is_connected

    def request_sync(self) -> None:
        self._is_sync_requested = True

    def request_catch_up(self) -> None:
        """Request a sync, unless one is unanswered, whose answer brings every missing epoch."""
        self._is_sync_requested = self._is_sync_requested or self.answered_sequence == self.sequence

    def set_following(self, is_following: bool) -> None:
        self._is_sync_requested = self._is_sync_requested or is_following != self.is_following
        self.is_following = is_following

    def check_update(self, update: Update, applied_epoch: int) -> bool:
        """Return whether `update` is the newest and continues `applied_epoch`. If need be, sync again."""
        is_overtaken = (update.sequence, update.version) <= (self.answered_sequence, self._version)
        if update.boot_id != self.boot_id or is_overtaken:
            if update.session_id <= self.id:
                return False  # Otherwise a delayed sync has replaced this session at the leader.
        elif update.previous_epoch == applied_epoch:
            return True
        elif update.previous_epoch < applied_epoch and update.session_id == self.id:
            return True  # The leader of a new session has not checked that it decided `applied_epoch`.
        self.request_catch_up()
        return False

    def accept_update(self, update: Update) -> list[bytes]:
        """Return the ids of the votes that can no longer commit."""
        if update.sequence > self.answered_sequence:
            self._retry_at = inf
        self.answered_sequence, self._version = update.sequence, update.version
        self.is_answered = self.is_connected
        if update.session_id != self.id:
            self.id, self._sent_votes, self._sent_aborts = update.session_id, {}, set()
        for number, (sequence, epoch) in list(self._sent_votes.items()):
            is_lost = sequence < update.sequence and number not in update.held_votes
            if is_lost or (number in update.stale_votes and epoch < update.epoch):
                del self._sent_votes[number]
        answered = [vote_id for vote_id, sequence in self._withdrawn.items() if sequence <= update.sequence]
        final = [vote_id for vote_id in answered if vote_id != update.kept_vote]
        for vote_id in final:
            del self._withdrawn[vote_id]
        return final

    def is_sync_due(self, now: float) -> bool:
        return self.is_connected and (self._is_sync_requested or now >= self._retry_at)

    def take_sequence(self, withdrawn: Iterable[bytes]) -> int:
        """Return the sequence number of a sync that does not list the votes with the ids `withdrawn`."""
        self._retry_count = 0 if self._is_sync_requested else self._retry_count + 1
        self._is_sync_requested, self._retry_at = False, inf
        self._sent_aborts.clear()
        self.sequence += 1
        for vote_id in withdrawn:
            self._withdrawn.setdefault(vote_id, self.sequence)
        return self.sequence

    def collect_reports(self, attempts: Iterable[AttemptState], applied_epoch: int) -> list[AgentMessage]:
        """Return the votes and aborts of `attempts` that the leader may lack."""
        if not self.is_answered:
            return []
        messages: list[AgentMessage] = []
        sent, self._sent_votes = self._sent_votes, {}
        for attempt in attempts:
            if (vote := attempt.vote) is not None:
                self._sent_votes[vote.number] = sent.get(vote.number) or (self.sequence, applied_epoch)
                if vote.number not in sent:
                    messages.append(replace(vote, session_id=self.id, applied_epoch=applied_epoch))
            if attempt.abort is not None and attempt.id.number not in self._sent_aborts:
                self._sent_aborts.add(attempt.id.number)
                messages.append(attempt.abort)
        return messages

    def schedule_retry(self, now: float, is_waiting: bool, is_global: bool) -> float:
        """Return when to sync again: while a sync is unanswered, or the agent `is_waiting` for an outcome."""
        is_unanswered = self.answered_sequence < self.sequence
        if not self.is_connected or not (is_unanswered or is_waiting or self.is_following):
            self._retry_at, self._retry_count = inf, 0
        elif self._retry_at == inf:
            options = self._options
            poll_interval_s = options.poll_interval_s * options.get_timer_factor(is_global)
            first_delay_s = options.sync_timeout_s if is_unanswered else poll_interval_s
            backoff = Backoff(first_delay_s, options.max_retry_interval_s, 1.5)
            self._retry_at = now + backoff.get_delay_s(self._retry_count + 1)
        return self._retry_at
