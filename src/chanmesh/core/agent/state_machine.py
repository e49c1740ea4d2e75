"""One operator's protocol state machine. `core.io` says how a driver runs it.

An agent saves its operator's revisions and asks for an epoch until a solved one covers the newest. It
joins an attempt when the leader admits its request or a neighbour's frame reaches it, and learns each
outcome from the leader's updates.

Why joining on a frame alone is safe: an agent with an undecided vote or request waits for the leader
first, so its own revision and values are right. Only mail or a reset can have changed its links without
its knowledge. The leader ignores a vote that predates those, and the search derives no nogood until the
leader has confirmed the attempt.
"""

import os
from collections import Counter
from collections.abc import Callable, Mapping
from math import inf

from chanmesh.core.agent.attempt_rows import AttemptRows
from chanmesh.core.agent.auditor import Auditor
from chanmesh.core.agent.committed import CommittedState
from chanmesh.core.agent.history import History
from chanmesh.core.agent.leader_session import LeaderSession
from chanmesh.core.agent.links import Link
from chanmesh.core.agent.participation import Admission, Participation, Resources
from chanmesh.core.agent.revisions import RevisionLog
from chanmesh.core.agent.search_feed import SearchFeed
from chanmesh.core.agent.status import build_status
from chanmesh.core.agent.transaction import Transaction
from chanmesh.core.io import AgentOutput, StoreReader
from chanmesh.core.options import DEFAULT_AGENT_OPTIONS, AgentOptions
from chanmesh.errors import ConflictError, EpochUnavailableError, PeerProtocolError, UndecidedError
from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation
from chanmesh.model.result import AgentState, AgentStatus, InForce, Result, Retuning
from chanmesh.model.what_if import WhatIfResult
from chanmesh.protocol.control import (
    LeaderMessage,
    Presence,
    Request,
    Retry,
    Sync,
    Update,
)
from chanmesh.protocol.peer import AttemptId, Frame, PeerMessage
from chanmesh.search.engine import SearchEngine

MAX_WAITING_FRAMES = 50_000
"""Frames held for an attempt that this agent cannot join yet. Their senders retransmit the excess."""


class Agent:
    def __init__(
        self,
        operator: str,
        store: StoreReader,
        random_bytes: Callable[[int], bytes] = os.urandom,
        options: AgentOptions = DEFAULT_AGENT_OPTIONS,
        request_vote: Callable[[], bool] = lambda: True,
    ) -> None:
        """A driver's `request_vote` postpones a cold solve's vote with False, and must then step again."""
        self.operator = operator
        self.completed_read = 0
        self._options = options
        self._counters: Counter[str] = Counter()
        self._transaction = transaction = Transaction(store)
        self._revisions = RevisionLog(operator, transaction, random_bytes)
        self.metadata = dict(transaction.load_all("metadata/", bytes))
        """Rows that the core stores for its driver, and never reads."""
        self._history = History(operator, transaction, options.history_length)
        self._committed = CommittedState(
            operator, transaction, self._revisions, self._history, random_bytes, self._counters
        )
        self._rows = AttemptRows(transaction)
        self._auditor = Auditor(operator, self._committed, self._rows, self._counters)
        self._feed = SearchFeed(SearchEngine(operator, options.search, int.from_bytes(random_bytes(8))))
        self._presence: dict[str, Presence] = {}
        self._unreachable: dict[str, float] = {}
        self._resources = Resources(
            operator,
            options,
            transaction,
            self._committed,
            self._rows,
            self._feed,
            self._presence,
            self._unreachable,
            self._counters,
            random_bytes,
            request_vote,
        )
        self._session = LeaderSession(int.from_bytes(random_bytes(7)), options)
        self._update: Update | None = None
        """The newest update that was applied."""
        self._is_registry_behind = False
        self._incarnation = 0
        self._resumable: tuple[int, float] | None = None
        """The attempt that was open when this agent started, and until when it waits for presence."""
        self._participation: Participation | None = None
        self._settled_attempt: AttemptId | None = None
        """The joined attempt, while only its frames and timers have occurred since `_apply_events`."""
        self._join_sequence = 0
        self._watched: set[str] = set()
        self._new_watched: list[str] = []
        self._updates: list[Update] = []
        self._frames: list[tuple[str, Frame]] = []
        self._presence_changes: dict[str, Presence] = {}
        self._watch_document()

    # Events

    def on_control_connected(self) -> None:
        self._session.on_connected()

    def on_control_lost(self) -> None:
        self._session.on_lost()

    def receive_control(self, message: LeaderMessage) -> None:
        self._updates.append(message)
        self._settled_attempt = None

    def receive_peer(self, sender: str, message: PeerMessage) -> None:
        if not isinstance(message, Frame):
            self._auditor.receive(sender, message)
            self._settled_attempt = None
        elif sender != self.operator and len(self._frames) < MAX_WAITING_FRAMES:
            self._frames.append((sender, message))
            if message.attempt != self._settled_attempt:
                self._settled_attempt = None

    def set_presence(self, peer: str, presence: Presence) -> None:
        self._presence_changes[peer] = presence
        self._settled_attempt = None

    def on_peer_reconnected(self, peer: str) -> None:
        if self._participation is not None:
            self._participation.on_peer_reconnected(peer)

    # The operator's requests

    @property
    def saved_revision(self) -> int:
        return self._revisions.saved.number

    @property
    def document(self) -> Document:
        return self._revisions.saved_document

    @property
    def document_in_force(self) -> Document:
        return self._committed.sharing.document

    @property
    def in_force(self) -> InForce | None:
        header = self._committed.header
        return InForce(header.solved.number, header.values) if header.solved.number else None

    @property
    def links(self) -> Mapping[str, Link]:
        return self._committed.links

    @property
    def applied_epoch(self) -> int:
        return self._committed.header.applied_epoch

    @property
    def is_ready(self) -> bool:
        return self._session.is_answered and not self._is_registry_behind

    @property
    def is_in_attempt(self) -> bool:
        return self._participation is not None

    @property
    def counters(self) -> dict[str, int]:
        return {**self._feed.search.counters, **self._counters}

    def save_document(
        self, document: Document, idempotency: tuple[str, bytes] | None = None, is_replacement: bool = True
    ) -> int:
        """Return the new revision. It is saved once the next step's write is durable."""
        lost_revision = self._committed.header.lost_revision
        if lost_revision and not is_replacement:
            raise ConflictError(self._describe_loss())
        number = max(self.saved_revision, lost_revision) + 1
        self._revisions.save(document, number, idempotency)
        self._settled_attempt = None
        if lost_revision:
            self._committed.accept_replacement(number)
        self._watch_document()
        return number

    def set_metadata(self, key: str, data: bytes) -> None:
        self.metadata[key] = data
        self._transaction.put(f"metadata/{key}", data)

    def find_next_result(self, after_epoch: int) -> Result | None:
        return self._history.find_next_result(after_epoch)

    def list_retunings(self) -> list[Retuning]:
        return self._history.list_retunings()

    def get_disclosure(self) -> dict[str, dict[str, int]]:
        raise UndecidedError("the serial protocol does not record disclosure")

    def start_what_if(self, document: Document) -> int:
        raise ConflictError("the serial protocol cannot ask neighbours without committing")

    def get_what_if(self, ticket: int) -> WhatIfResult | None:
        raise KeyError(ticket)

    def cancel_what_if(self, ticket: int) -> None:
        raise KeyError(ticket)

    def find_idempotent_revision(self, key: str, fingerprint: bytes) -> int | None:
        return self._revisions.find_idempotent_revision(key, fingerprint)

    def request_read(self) -> int:
        """Return a ticket. Once `completed_read` reaches it, every epoch decided before now is applied."""
        self._session.is_sync_due = True
        return self._session.sequence + 1

    def set_following(self, is_following: bool) -> None:
        """Ask the leader to push every epoch, not only those that concern this operator."""
        self._session.set_following(is_following)

    def get_result(self, epoch: int | None = None) -> Result:
        if epoch is not None:
            if epoch > self.applied_epoch:
                raise EpochUnavailableError(f"epoch {epoch} is after the latest known, {self.applied_epoch}")
            return self._history.get_result(epoch)
        if self._committed.is_missing_document:
            raise UndecidedError(self._describe_loss())
        if self._is_registry_behind:
            raise UndecidedError(f"the registry is behind epoch {self.applied_epoch} and is recovering")
        result = self._history.find_result(self.applied_epoch)
        if result is not None and result.revision >= self.saved_revision:
            return result
        covered = self._committed.header.covered.number
        return Result(
            self.operator,
            self.applied_epoch,
            covered,
            "pending",
            saved_revision=self.saved_revision,
            in_force=self.in_force,
        )

    def get_explanation(self) -> Explanation:
        """Return this operator's part in the refutation of the latest applied epoch."""
        return self._auditor.get_explanation()

    def _describe_loss(self) -> str:
        return (
            f"the store of {self.operator!r} lacks revision {self._committed.header.lost_revision}, "
            "which the registry names: restore a newer backup, or replace the whole document"
        )

    def get_status(self) -> AgentStatus:
        return build_status(
            self._resources,
            self._revisions,
            self._history,
            state=self._get_state(),
            attempt=self._participation.attempt.number if self._participation else None,
            waiting_for=self._update.waiting_for if self._update else (),
            counters=self.counters,
        )

    def _get_state(self) -> AgentState:
        if self._committed.is_missing_document or self._is_registry_behind:
            return "recovering"
        if not self._session.is_answered or self._update is None:
            return "connecting"
        if self._update.waiting_for:
            return "blocked"
        if self._participation is not None:
            return "searching"
        return "queued" if self._revisions.saved != self._committed.header.covered else "idle"

    # Stepping

    def step(self, now: float, has_backlog: bool = False) -> AgentOutput:
        """`has_backlog` says that the driver has more peer messages, which it passes to the next steps."""
        output, session = AgentOutput(), self._session
        wake_at = self._apply_events(now, output) if self._settled_attempt is None else inf
        participation = self._participation
        if participation is not None and self._frames:
            self._deliver_frames(participation, now)
        audit_at = self._auditor.step(now, output, participation)
        if participation is not None:
            wake_at = participation.step(now, output, has_backlog)
        if audit_at is not None:
            wake_at = min(wake_at, audit_at)
        if self._auditor.take_sync_request():
            session.is_sync_due = True
        messages = session.collect_messages(self._committed.header, self._update, participation, now)
        is_waiting = self._frames or self._committed.candidates or audit_at is not None
        wake_at = min(wake_at, session.schedule_retry(now, participation, bool(is_waiting)))
        output.wake_at = wake_at if wake_at < inf else None
        if self._new_watched:
            output.watched, self._new_watched = self._new_watched, []
        transaction = self._transaction
        for message in messages:
            # A sync may be a client's read, which waits for no vote and no row of the search.
            must_wait = (
                transaction.has_unsynced_revision if isinstance(message, Sync) else transaction.needs_sync
            )
            (output.synced_control_messages if must_wait else output.control_messages).append(message)
        transaction.move_to(output)
        return output

    def _apply_events(self, now: float, output: AgentOutput) -> float:
        """Apply everything except the joined attempt's frames. Return when to try joining again."""
        if self._presence_changes:
            self._apply_presence(now)
        updates, self._updates = self._updates, []
        for update in updates:
            self._apply_update(update, now)
        if self._committed.changed_peers:
            self._apply_committed_changes()
        wake_at = self._join_attempt(now, output)
        self._session.set_request(self._get_request())
        return wake_at

    def _watch_document(self) -> None:
        for peer in self._committed.get_sharing(self._revisions.saved).declarations:
            self._watch_peer(peer)

    def _watch_peer(self, peer: str) -> None:
        if peer not in self._watched:
            self._watched.add(peer)
            self._new_watched.append(peer)

    def _apply_presence(self, now: float) -> None:
        changes, self._presence_changes = self._presence_changes, {}
        for peer, presence in changes.items():
            previous, self._presence[peer] = self._presence.get(peer, Presence.ONLINE), presence
            if presence is Presence.ONLINE:
                self._unreachable.pop(peer, None)
            else:
                self._unreachable.setdefault(peer, now)
            if self._participation is not None and presence is not previous:
                self._participation.on_presence(peer, now)

    def _apply_update(self, update: Update, now: float) -> None:
        if not self._session.is_newest(update):
            return
        header = self._committed.header
        lineage, rejoin_count = header.lineage, self._counters["rejoin_count"]
        if not self._committed.apply_update(update):
            # The leader sees the same in this agent's next sync, and starts a new lineage.
            self._counters["registry_behind_count"] += 1
            self._session.is_sync_due = self._session.is_sync_due or not self._is_registry_behind
            self._is_registry_behind = True
            return
        self._session.accept(update)
        self._update, self._is_registry_behind = update, False
        self.completed_read = update.sequence
        opened = update.open_attempt
        if not self._incarnation or update.lineage != lineage:
            self._incarnation = update.incarnation
            resume_at = now + self._options.presence_timeout_s
            self._resumable = (opened.attempt.number, resume_at) if opened else None
        if update.lineage != lineage or self._counters["rejoin_count"] != rejoin_count:
            self._leave_attempt()
            self._rows.prune(max(self._rows.numbers, default=0), ())
            self._auditor.reset()
            self._session.asked_attempt = 0
            self._session.is_sync_due = self._session.is_sync_due or bool(lineage) or header.is_rejoining
        participation = self._participation
        if participation is not None and (opened is None or opened.attempt != participation.attempt):
            is_over = participation.attempt.number <= update.last_attempt
            if is_over or update.sequence > self._join_sequence:
                self._leave_attempt()
        if self._rows.numbers:
            self._rows.prune(update.last_attempt, update.list_retained_attempts())
        self._auditor.apply_update(update)

    def _leave_attempt(self) -> None:
        if self._participation is not None:
            self._participation.end()
            self._participation = None

    def _apply_committed_changes(self) -> None:
        committed = self._committed
        peers, committed.changed_peers = committed.changed_peers, {}
        if self._participation is None:
            self._feed.set_document(committed.sharing.document)
        for peer in peers:
            self._watch_peer(peer)
            if self._participation is None:
                self._feed.restore_link(peer, committed)
            else:
                self._participation.on_committed_change(peer)

    def _join_attempt(self, now: float, output: AgentOutput) -> float:
        """Join the newest known attempt if it concerns this agent. Return when to try again."""
        update = self._update
        if update is None or self._is_registry_behind:
            return inf
        attempt = self._find_newest_attempt(update)
        if attempt is None:
            return inf
        opened = update.open_attempt
        confirmation = opened if opened is not None and opened.attempt == attempt else None
        admitted = update.initiator if confirmation else None
        if self._participation is None or self._participation.attempt != attempt:
            if confirmation is None and (self._session.sent_request or self._has_undecided_vote(attempt)):
                self._session.ask_about(attempt)
                return inf
            resume_at = (
                self._resumable[1] if self._resumable and self._resumable[0] == attempt.number else None
            )
            has_taken_part = attempt.number in self._rows.numbers or any(
                candidate.attempt == attempt for candidate in self._committed.candidates.values()
            )
            is_concerned = admitted or has_taken_part or self._frames or self._auditor.is_needed(attempt)
            if not is_concerned or not self._may_join(admitted):
                return inf
            if resume_at is not None and now < resume_at and not self._watched <= self._presence.keys():
                return resume_at
            revision = admitted.revision if admitted else self._committed.header.solved
            if self._revisions.find_document(revision) is None:
                output.control_messages.append(Retry(attempt.number))
                self._session.ask_about(attempt)
                return inf
            self._leave_attempt()
            participants = {sender for sender, _ in self._frames}
            admission = Admission(
                attempt,
                self._incarnation,
                revision,
                is_confirmed=confirmation is not None,
                is_provisional=revision != self._revisions.saved and not admitted,
                is_resumed=resume_at is not None or has_taken_part,
                participants=participants,
            )
            self._counters["resume_count" if has_taken_part else "join_count"] += 1
            self._participation = Participation(self._resources, admission, now)
            self._join_sequence = self._session.sequence
            self._session.restart_backoff()
        if confirmation is not None:
            self._participation.confirm(confirmation, admitted is not None)
        self._settled_attempt = attempt
        return inf

    def _find_newest_attempt(self, update: Update) -> AttemptId | None:
        """Return the newest attempt that may still be open, and drop the waiting frames of all others."""
        newest = update.open_attempt.attempt if update.open_attempt else None
        if self._participation is not None and self._participation.attempt.number > update.last_attempt:
            newest = self._participation.attempt
        for _, frame in self._frames:
            attempt = frame.attempt
            is_newer = attempt.number > (newest.number if newest else update.last_attempt)
            if is_newer and attempt.lineage == update.lineage and attempt.epoch > update.epoch:
                newest = attempt
        if self._frames:
            self._frames = [entry for entry in self._frames if entry[1].attempt == newest]
        return newest

    def _has_undecided_vote(self, attempt: AttemptId) -> bool:
        return any(candidate.attempt != attempt for candidate in self._committed.candidates.values())

    def _may_join(self, admitted: Request | None) -> bool:
        """An agent without links takes part only as an initiator that is known to have lost them."""
        is_rejoining = self._committed.header.is_rejoining
        if admitted is None:
            return not is_rejoining
        return admitted.is_rejoining == is_rejoining and not self._committed.is_missing_document

    def _deliver_frames(self, participation: Participation, now: float) -> None:
        if self._frames[0][1].attempt != participation.attempt:
            return
        frames, self._frames = self._frames, []
        self._counters["received_message_count"] += len(frames)
        for sender, frame in frames:
            try:
                participation.receive(sender, frame, now)
            except PeerProtocolError:
                self._counters["bad_message_count"] += 1
            if frame.offer is not None and frame.offer.declaration is not None:
                self._watch_peer(sender)

    def _get_request(self) -> Request | None:
        committed, saved = self._committed, self._revisions.saved
        header = committed.header
        if header.lost_revision:
            return None
        if saved != header.solved or header.is_rejoining:
            return Request(saved, header.is_rejoining)
        # A neighbour that was absent has appeared, and has yet to see this operator's constraints.
        if any(self._presence.get(peer) is Presence.ONLINE for peer in committed.unlinked):
            return Request(saved)
        return None
