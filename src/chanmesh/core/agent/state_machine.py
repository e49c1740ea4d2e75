"""One operator's protocol state machine. `core.io` says how a driver runs it.

An agent saves its operator's revisions and starts an attempt for each, without asking the leader. It joins
another attempt when a peer's frame reaches it or the leader names it. Attempts are overlays on the committed
state, which changes only through the leader's log. An agent that is behind that log may waste a search, but
the leader refuses its vote, and its refutation fails the audit.
"""

import os
from collections.abc import Callable, Collection, Mapping
from itertools import chain, compress
from math import inf
from typing import cast

from msgspec.structs import replace

from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.audit.auditor import Auditor
from chanmesh.core.agent.audit.unsat_core import build_explanation
from chanmesh.core.agent.change import ChangeScheduler
from chanmesh.core.agent.committed_view import CommittedView
from chanmesh.core.agent.completion import CompletionSelector
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.leader_session import LeaderSession
from chanmesh.core.agent.link.copies import build_copy
from chanmesh.core.agent.link.declarations import DeclarationIndex
from chanmesh.core.agent.link.key_delivery import KeyDelivery
from chanmesh.core.agent.link.state import UNKNOWN_END, Link, LinkEnd, LinkState
from chanmesh.core.agent.outdated_ends import mark_outdated_ends
from chanmesh.core.agent.recovery import StoreRecovery
from chanmesh.core.agent.status import build_status
from chanmesh.core.agent.storage.replay import LogReplayer
from chanmesh.core.agent.storage.rows import HEADER_KEY, RESTORED_KEY
from chanmesh.core.agent.what_if import WhatIf, WhatIfTable
from chanmesh.core.io import AgentOutput, StoreReader
from chanmesh.core.options import DEFAULT_AGENT_OPTIONS, AgentOptions
from chanmesh.core.transaction import Table
from chanmesh.errors import ConflictError, EpochUnavailableError, PeerProtocolError, UndecidedError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.consent import CellDisclosure, ConsentChange
from chanmesh.model.document import Document
from chanmesh.model.editing import CONSENT_SECTIONS
from chanmesh.model.explanation import Explanation
from chanmesh.model.restrictions import find_held_locks
from chanmesh.model.result import AgentState, AgentStatus, InForce, Result
from chanmesh.wire.control import ChangeState, LeaderMessage, Presence, Rechecked, Standing, Update
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.peer import AuditMessage, CopyMessage, CopyReply, CopyRequest, Frame, PeerMessage

MAX_WAITING_MESSAGE_COUNT = 50_000
MAX_WAITING_MESSAGE_BYTES = 32 << 20
"""Peer messages held until this agent can take part in attempts. Their senders retransmit the excess."""
WRITE_PROBE_DELAY_S = 2.0
MAX_READ_DELAY_S = 3.0
"""After a report, reads wait this long for the links, most of which are verified within a second."""


class Agent:
    def __init__(
        self,
        operator: str,
        store: StoreReader,
        random_bytes: Callable[[int], bytes] = os.urandom,
        options: AgentOptions = DEFAULT_AGENT_OPTIONS,
        request_vote: Callable[[], bool] = lambda: True,
        wall_clock: Callable[[], float | None] = lambda: None,
        has_failed_write: bool = False,
    ) -> None:
        """A driver's `request_vote` postpones a global attempt's vote with False, and must then step again.

        With `has_failed_write`, the agent reports itself as unavailable until a write has succeeded.
        """
        self.operator = operator
        self.completed_read = 0
        context = AgentContext(operator, store, random_bytes, options, request_vote, wall_clock)
        self._context = context
        self.metadata = Table(context.transaction, "metadata/", str, bytes)
        """Rows that the core stores for its driver, and never reads."""
        self.history, self.counters, self.load = context.history, context.counters, context.load
        self.links: Mapping[str, Link] = context.committed.links
        self.revisions = context.revisions
        self._committed = context.committed
        self._recovery = recovery = StoreRecovery(context)
        self._key_delivery = KeyDelivery(context)
        self._replayer = LogReplayer(context, recovery, self._key_delivery)
        self.attempts = attempts = AttemptTable(context)
        self._auditor = Auditor(context, attempts)
        self._completions = CompletionSelector(context, self._auditor)
        self._change = ChangeScheduler(context, attempts, self._completions)
        self.what_ifs = WhatIfTable(context, attempts)
        self.session = LeaderSession(context, attempts, self._auditor, self._change, recovery)
        self.view = CommittedView(context, self.session)
        self._read_deadline = -inf
        self._is_writable = not has_failed_write
        self._write_probe_at: float | None = None
        self._resume_at = inf
        self._nightly_number = 0
        self._event_at = self._report_at = -inf
        self._updates: list[Update] = []
        self._messages: list[tuple[str, Frame | AuditMessage]] = []
        self._message_bytes = 0
        self._copy_messages: dict[tuple[str, type], CopyMessage] = {}
        self._held_frames: dict[str, Frame] = {}
        """The last frame of each peer whose copy is awaited."""
        self._early_requests: dict[str, CopyRequest] = {}
        """Those for an epoch that is not applied yet."""
        context.peers.watch_peers(self.declarations.declarations)
        self._change.update_state(self._auditor.list_owned_notices())

    # Events

    def receive_control(self, message: LeaderMessage) -> None:
        self._updates.append(message)

    def receive_peer(self, sender: str, message: PeerMessage, encoded_bytes: int = 0) -> None:
        if not isinstance(message, Frame) or message.attempt.number not in self.attempts.open:
            self._context.has_event = True
        if isinstance(message, CopyMessage):
            self._copy_messages[sender, type(message)] = message
        elif sender != self.operator and len(self._messages) < MAX_WAITING_MESSAGE_COUNT:
            total_bytes = encoded_bytes + (self._message_bytes if self._messages else 0)
            if total_bytes <= MAX_WAITING_MESSAGE_BYTES:
                self._message_bytes = total_bytes
                self._messages.append((sender, message))

    def set_presence(self, peer: str, presence: Presence) -> None:
        self._context.peers.pending[peer] = presence

    def on_peer_reconnected(self, peer: str) -> None:
        self._context.peers.pending.setdefault(peer, None)

    def set_band_plan(self, plan: BandPlan | None, version: int) -> None:
        """Call it after each start too. A lower `version` than the present one is ignored."""
        if version > (restrictions := self._committed.restrictions).plan_version:
            restrictions.plan, restrictions.plan_version = plan, version
            self._committed.apply_restrictions(has_new_plan=True)
            self._context.has_event = True

    # The operator's requests

    @property
    def saved_revision(self) -> int:
        return self.revisions.saved.number

    @property
    def document(self) -> Document:
        return self.revisions.saved_document

    @property
    def declarations(self) -> DeclarationIndex:
        """Those of the saved document."""
        return self._committed.get_index(self.revisions.saved)

    @property
    def document_in_force(self) -> Document:
        """It has its entries for deferred members, which are unbound, unless those are refuted."""
        revision = self._completions.select_unrefuted()
        return self.revisions.find_document(revision) or Document(self.operator, {})

    def list_voted_documents(self) -> list[Document]:
        """Return the superseded documents whose votes may still commit. The answer to a read settles that."""
        numbers = {each.revision.number for each in self._committed.candidates.values()}
        first, documents = self._committed.header.in_force.number, self.revisions.rows.documents
        return [
            documents[each]
            for each in sorted(numbers & documents.keys())
            if first < each < self.saved_revision
        ]

    def list_voted_peers(self) -> set[str]:
        """Return the neighbours with which a vote that may have committed creates or changes a link."""
        return {peer for each in self._committed.candidates.values() for peer in each.links}

    @property
    def has_unconfirmed_lock(self) -> bool:
        """Whether a vote that moves a locked cell may still commit. The answer to a read settles that."""
        locks = find_held_locks(self.document, self._committed.header.values).items()
        votes = self._committed.candidates.values()
        return any(each.values is not None and not locks <= each.values.items() for each in votes)

    @property
    def in_force(self) -> InForce | None:
        header = self._committed.header
        return InForce(header.in_force.number, header.values) if self._committed.is_in_force else None

    @property
    def copied_ends(self) -> dict[str, Declaration]:
        """The own ends of the links that are not verified, as far as the neighbours have returned them."""
        copies = ((peer, copy.declaration) for peer, copy in self._recovery.copier.replies.items())
        return {
            peer: end
            for peer, end in copies
            if end
            and (self.links[peer].state if peer in self.links else self._committed.header.lost_revision)
        }

    @property
    def copied_links(self) -> dict[str, Link]:
        """The unverified links as the neighbours hold them, without the neighbours' values."""
        replies = self._recovery.copier.replies
        return {
            peer: Link(LinkEnd(end, replies[peer].values), LinkEnd(other, ()), LinkState.UNVERIFIED)
            for peer, end in self.copied_ends.items()
            if (other := replies[peer].sender_declaration) is not None
        }

    def get_copy(self, peer: str) -> CopyReply:
        return self._recovery.copier.replies[peer]

    def list_resharings(self, document: Document, keeps_consent: bool) -> list[ConsentChange]:
        """Return the consent that `document` would give beyond the last state in force, as far as known."""
        index, guard = self.declarations.derive_index(document), self._recovery.lost_entries.resharing
        return list(guard.compare_index(index, self._recovery.copier.replies, keeps_consent))

    def list_outdated_peers(self) -> set[str]:
        """Return the neighbours whose links are not verified since this store was found to lack epochs."""
        header, unverified = self._committed.header, set(self._committed.link_digests)
        return unverified if header.has_missed_epochs else unverified.intersection(header.restored_links)

    def list_uncopied_peers(self) -> list[str]:
        """Return the neighbours that have not said which cells a lost state shares with them."""
        unlinked = {peer for peer, copy in self._recovery.copier.replies.items() if copy.is_unlinked}
        return sorted(
            peer for peer, link in self.links.items() if link.own == UNKNOWN_END and peer not in unlinked
        )

    @property
    def lost_state_withdrawals(self) -> list[tuple[str, str, str]]:
        """(peer, cell, name) of each acceptance that was withdrawn while a lost state is in force.

        Standing consent is listed only for a neighbour that has sent no copy, which would show it.
        """
        withdrawals = self._recovery.lost_entries.list_withdrawals() if self.in_force is None else []
        is_lost = self.in_force is None and self._committed.header.has_lost_document
        decided = self._recovery.lost_entries.decisions.list_withdrawals() if is_lost else []
        uncopied, cells = self.list_uncopied_peers() if decided else (), self.document.cells
        return [each for each in withdrawals if each[2]] + [
            (peer, cell, name)
            for peer, cell, name in decided
            if not name and peer in uncopied and not (cell in cells and peer in cells[cell].shared_with)
        ]

    @property
    def state_epoch(self) -> int:
        return self._committed.header.state_epoch

    @property
    def applied_epoch(self) -> int:
        return self._committed.header.applied_epoch

    @property
    def is_ready(self) -> bool:
        return self.session.is_answered and self._is_reported

    @property
    def is_in_attempt(self) -> bool:
        return bool(self.attempts.open)

    def save_document(
        self,
        document: Document,
        idempotency: tuple[str, bytes] | None = None,
        is_replacement: bool = True,
        keeps_consent: bool = False,
        keeps_refusals: bool = False,
        is_confirmed: bool = True,
        is_repeat: bool = False,
        is_unsharing: bool = False,
    ) -> int:
        """Return the new revision. It is saved once the next step's write is durable.

        With `keeps_consent`, a replacement of a lost revision in force regains that revision's `accepted`.
        With `keeps_refusals`, its `declined` is the store's and yields to those entries. Unless
        `is_confirmed`, it is not solved once a neighbour shows that it omits another lost entry.
        `is_unsharing` is as in `DecisionLog.record_save`.
        """
        committed, self._context.has_event = self._committed, True
        is_successor = committed.has_saved_ancestry
        kept = list(compress(CONSENT_SECTIONS, (keeps_consent, keeps_refusals)))
        number = self._recovery.prepare_save(document, is_replacement, kept, is_confirmed, is_unsharing)
        old_locks = find_held_locks(self.document, committed.header.values)
        committed.superseded.add_revision(number, document, is_successor, committed.header)
        self.revisions.save(document, number, idempotency, is_repeat)
        committed.apply_restrictions()
        self._enforce_new_locks(old_locks)
        if not self._committed.is_in_force:
            self._context.peers.watch_peers(self.declarations.declarations)
        self._change.update_state(self._auditor.list_owned_notices())
        return number

    def request_read(self) -> int:
        """Return a ticket. Once `completed_read` reaches it, every epoch decided before now is applied."""
        return self.session.request_read()

    def get_result(self, epoch: int | None = None) -> Result:
        if epoch is None:
            return self._get_latest_result()
        if epoch > self.applied_epoch:
            raise EpochUnavailableError(f"epoch {epoch} is after the latest known, {self.applied_epoch}")
        if (result := self.history.find_result(epoch)) is None:
            raise EpochUnavailableError(f"epoch {epoch} is not in the history of {self.operator!r}")
        return result

    def _get_latest_result(self) -> Result:
        if self._committed.header.lost_revision:
            raise UndecidedError(self._recovery.describe_loss())
        if not self._is_reported:
            raise UndecidedError("the store or the registry has missed epochs, and they are being compared")
        result = self.history.find_result(self.applied_epoch)
        if result is not None and result.revision >= self.saved_revision:
            return result
        return Result(
            self.operator,
            self.applied_epoch,
            self._committed.header.covered_number,
            "pending",
            saved_revision=self.saved_revision,
            in_force=self.in_force,
            unverified=self._committed.list_unverified(),
            refuted_count=self.history.get_refuted_count(self.applied_epoch),
        )

    def get_disclosure(self) -> dict[str, dict[str, int]]:
        return {name: cell.shown for name, cell in self.build_cell_disclosures().items() if cell.shown}

    def build_cell_disclosures(self) -> dict[str, CellDisclosure]:
        """Cover the saved lists and the channels in force. A stopped change adds the lists in force."""
        log, values = self._context.disclosure, self._committed.header.values
        is_stopped = self._change.state not in (ChangeState.QUEUED, ChangeState.SEARCHING)
        channels: dict[str, Collection[int]] = {
            name: cell.channels for name, cell in self.document.cells.items()
        }
        for name, cell in self.document_in_force.cells.items():
            if channels.setdefault(name, cell.channels) != cell.channels:
                kept = (each for each in cell.channels if is_stopped or each == values.get(name))
                channels[name] = {*channels[name], *kept}
        shown = log.count_channels(channels, self._committed.links)
        return {
            name: CellDisclosure(len(listed), shown.get(name, {}), log.lost_at is not None)
            for name, listed in channels.items()
        }

    def get_explanation(self) -> Explanation:
        """Return this operator's part in the refutations that stand in the latest applied epoch."""
        epoch, revision = self.applied_epoch, self._committed.header.covered_number
        if not self.history.get_refuted_count(epoch):
            raise EpochUnavailableError(f"epoch {epoch} refutes no revision, so it has no explanation")
        return build_explanation(self.operator, epoch, revision, self._auditor.list_standing_cores())

    def list_released_neighbours(self, document: Document) -> tuple[str, ...]:
        return self._auditor.list_released_neighbours(self.declarations.derive_index(document))

    def start_what_if(self, document: Document) -> WhatIf:
        """A later step sets its `result`. `what_ifs.remove_what_if` must release it."""
        if not (self.is_ready and self._is_available and self._committed.is_in_force):
            raise ConflictError("asking the neighbours needs a coordinator and a revision in force")
        return self.what_ifs.add_what_if(document)

    def get_status(self) -> AgentStatus:
        status = build_status(self._context, self.attempts, self._get_state(), self._change.waiting_for)
        has_unknown_channels = self._recovery.has_unknown_channels
        is_restored = has_unknown_channels and self._context.store.get(RESTORED_KEY) is not None
        is_current = self.is_ready and self._committed.header.standing is Standing.CURRENT
        return replace(
            status,
            has_unknown_channels=has_unknown_channels,
            is_restored=is_restored,
            is_out_of_force=is_current and not self.state_epoch,
        )

    def _get_state(self) -> AgentState:
        if self._committed.header.lost_revision or not self._is_reported:
            return "recovering"
        if not self._is_writable:
            return "unavailable"
        if not self.session.is_answered:
            return "connecting"
        state = self._change.state
        return "idle" if state is ChangeState.COMMITTED else cast(AgentState, state.value)

    # Stepping

    @property
    def _is_available(self) -> bool:
        return self._is_writable and not self._committed.header.lost_revision

    @property
    def _is_reported(self) -> bool:
        return self._committed.header.standing is not Standing.UNREPORTED

    def step(self, now: float, has_backlog: bool = False) -> AgentOutput:
        """With `has_backlog`, old searches only receive, and stay due until a step without it.

        Most steps have only frames and timers of open attempts, and run no other part
        (journal/decisions/frames.md).
        """
        context, output, vote_count = self._context, self._context.output, self._context.vote_count
        is_due = now >= min(self._event_at, self._report_at) or self.session.is_sync_requested
        has_event = is_due or context.has_event or self._updates or context.peers.pending
        may_search, wake_at = not has_event or self._handle_events(now), inf
        if may_search:
            messages, self._messages = self._messages, []
            for sender, message in messages:
                self._handle_peer_message(sender, message, now)
            if has_event:
                self._start_attempts(now)
            wake_at = self.attempts.step(now, has_backlog)
        has_ended = any(each.abort or each.empty_nogood_id for each in self.attempts.open.values())
        has_written = vote_count != context.vote_count or context.transaction.needs_sync
        if has_event or has_ended or has_written or context.peers.expires_at < inf:
            self._send_reports(now, may_search)
        wake_at = min(wake_at, self._event_at, self._report_at)
        output.wake_at = wake_at if wake_at < inf else None
        output.watched, context.peers.new_watched = context.peers.new_watched, []
        context.transaction.move_to(output)
        context.output = AgentOutput()
        return output

    def _handle_events(self, now: float) -> bool:
        """Return whether attempts may run."""
        attempts, self._context.has_event = self.attempts, False
        probe_at = inf if self._is_writable else self._probe_store(now)
        updates, self._updates = self._updates, []
        for update in updates:
            self._apply_update(update, now)
        self._apply_reachability(now)
        copy_at = self._exchange_copies(now) if attempts.incarnation else inf
        self._event_at = min(probe_at, copy_at)
        self._rebase_attempts(now)
        if not self._is_available:
            self._messages = []
            attempts.leave_all_attempts()
        elif attempts.incarnation and self._is_reported and copy_at == inf:
            if now >= self._resume_at or self._context.peers.is_complete:
                self._resume_at = -inf
                attempts.join_known_attempts(now)
                return True
            self._event_at = self._resume_at
        return False

    def _start_attempts(self, now: float) -> None:
        is_held, has_session = self.attempts.is_held, self.session.is_answered
        self._event_at = inf if is_held else self._change.schedule_attempts(now, has_session)
        self.what_ifs.reuse_answer()
        self.what_ifs.start_attempts(now)

    def _send_reports(self, now: float, may_search: bool) -> None:
        context, wake_at = self._context, self._auditor.step(now) if may_search else inf
        if now < self._read_deadline and self._committed.is_in_force and self._committed.link_digests:
            wake_at = min(wake_at, self._read_deadline)
        elif self._is_reported:
            self.completed_read = self.session.answered_sequence
        if self._auditor.is_restart_due(now):
            self.session.request_catch_up()
        self._delete_unused_rows()
        expires_at = context.peers.expires_at
        self._report_at = min(wake_at, self.session.send_reports(now, self._is_available), expires_at)
        self._committed.save_changed_header()
        # A frame ends its sender's time as an unresponsive peer, and an audit reports progress in any step.
        context.has_event |= not may_search or expires_at < inf or bool(self._auditor.proofs)

    def _probe_store(self, now: float) -> float:
        """Return when to step again. A step after the probe's means that its write has succeeded."""
        if self._write_probe_at is None:
            self._write_probe_at = now + WRITE_PROBE_DELAY_S
        elif self._write_probe_at == inf:
            self._is_writable = True
        elif now >= self._write_probe_at or self._context.transaction.needs_sync:
            self._context.transaction.put(HEADER_KEY, self._committed.header)
            self._context.transaction.require_sync()
            self._write_probe_at = inf
            return now
        return self._write_probe_at

    def _apply_update(self, update: Update, now: float) -> None:
        if not self.session.check_update(update):
            return
        attempts, was_reported, old_values = self.attempts, self._is_reported, self._committed.header.values
        is_base_lost = self._replayer.apply_update(update)
        self.session.accept_update(update, now)
        if not attempts.incarnation:
            attempts.incarnation = update.session_id
            self._resume_at = now + self._context.options.presence_timeout_s
        if not was_reported:
            self._read_deadline = now + MAX_READ_DELAY_S
            self._change.delay_repair(now)
        attempts.is_held, attempts.announced = update.is_held, update.attempts
        self._change.relaxed_revisions = update.relaxed_revisions
        if update.nightly_number:
            self._answer_nightly_run(update.nightly_number, now)
        for closure in (*update.closures, *attempts.list_committed()):
            proof = self._auditor.proofs.get(closure.attempt)
            if closure.contradicting and proof is not None:
                self._recovery.on_contradiction(proof.core.constraints.keys() & closure.contradicting)
                self._change.delay_repair(now)
            if (state := attempts.leave_attempt(closure.attempt)) is not None:
                self._change.on_attempt_closed(state, closure, now)
                self.what_ifs.on_attempt_closed(state, closure, proof.core if proof else None)
        if is_base_lost:
            attempts.leave_all_attempts()
        elif old_values is not self._committed.header.values:
            self._enforce_new_locks(find_held_locks(self.document, old_values))
        for attempt in update.attempts:
            if attempt.is_global:
                attempts.follow_global_attempt(attempt, update, now)
        if self._is_writable and self._recovery.needs_new_revision(bool(self._auditor.proofs)):
            self.save_document(self.document, is_replacement=False, is_repeat=True)
        self._auditor.apply_notices(() if is_base_lost else update.proofs)
        self._change.update_state(self._auditor.list_owned_notices())

    def _enforce_new_locks(self, old_locks: dict[str, int]) -> None:
        """A save or an epoch can put a lock on a channel in force, which earlier revisions may move."""
        if not find_held_locks(self.document, self._committed.header.values).items() <= old_locks.items():
            self.attempts.leave_superseded_attempts()

    def _answer_nightly_run(self, number: int, now: float) -> None:
        if number != self._nightly_number:
            self._nightly_number = number
            self._change.request_retry(now)
            self._key_delivery.send_key(self._key_delivery.unconfirmed)
            if self._committed.is_in_force and not self._committed.passes_recheck():
                self.counters["recheck_failure_count"] += 1
                self._recovery.on_gap(self.applied_epoch + 1, is_state_lost=True)
                self.attempts.leave_all_attempts()
        self._context.output.control_messages.append(Rechecked(number, self._committed.build_link_report()))

    def _apply_reachability(self, now: float) -> None:
        peers, senders = self._context.peers, (each[0] for each in chain(self._messages, self._copy_messages))
        for peer in peers.apply_changes(senders, now):
            if self._committed.is_in_force and peer in self.links and peers.is_absent(peer):
                self.session.request_catch_up()  # An epoch may have removed it.
            self._change.on_reachability_changed(peer, now)
            self._key_delivery.send_key((peer,) if self.is_ready else ())
            for state in self.attempts.open.values():
                state.on_reachability_changed(peer, now)
                if state.id.is_global and peer not in peers.unreachable and state.is_searching_with((peer,)):
                    self.session.request_sync()  # It may have been detached on its return.

    def _rebase_attempts(self, now: float) -> None:
        peers, is_state_changed = self._committed.take_changes()
        if not (peers or is_state_changed):
            return
        self._context.peers.watch_peers(peers)
        self._context.searches.on_links_changed(peers)
        self._auditor.sealer.on_links_changed(peers)
        for state in self.attempts.open.values():
            state.rebase(peers, is_state_changed, now)

    def _handle_peer_message(self, sender: str, message: PeerMessage, now: float) -> None:
        context, copier = self._context, self._recovery.copier
        try:
            if isinstance(message, Frame):
                is_link = sender in self.links or (message.handshake and message.handshake.is_full)
                if is_link and self._needs_copy(sender) and sender not in copier.replies:
                    copier.request_copy(sender)
                    self._held_frames[sender] = message  # It retransmits any other.
                    return
                if self._recovery.lost_entries.compare_declaration(sender, message):
                    context.has_event = True
                    self._rebase_attempts(now)
                if self._is_available:
                    self.attempts.deliver_frame(sender, message, now)
            elif isinstance(message, AuditMessage):
                self._auditor.receive_message(sender, message, now)
            elif not isinstance(message, CopyRequest):
                self._key_delivery.receive_confirmation(sender, message)
                if not (self._committed.is_in_force and sender in self.links) or self.links[sender].state:
                    copier.receive_copy(sender, message)
                if sender in copier.replies and sender in self._held_frames:
                    self._messages.append((sender, self._held_frames.pop(sender)))
            elif message.epoch > self.applied_epoch:
                self.session.request_catch_up()
                self._early_requests[sender] = message
            else:
                self._key_delivery.receive_key(sender, message)
                context.output.peer_messages.append((sender, self._build_copy(sender)))
        except PeerProtocolError:
            self.counters["bad_message_count"] += 1

    def _needs_copy(self, peer: str) -> bool:
        return self._recovery.lost_entries.needs_copy(peer)

    def _build_copy(self, peer: str) -> CopyReply:
        return build_copy(self._context, peer)

    def _compare_copies(self) -> Document | None:
        """Return the document to save, if the copies add consent to the saved one."""
        return self._recovery.lost_entries.compare_copies(self._recovery.copier.replies)

    def _exchange_copies(self, now: float) -> float:
        """Return when to step again while copies of lost ends are awaited, and otherwise `inf`."""
        messages, self._copy_messages = self._copy_messages, {}
        for sender in [
            name for name, each in self._early_requests.items() if each.epoch <= self.applied_epoch
        ]:
            messages[sender, CopyRequest] = self._early_requests.pop(sender)
        for (sender, _), message in messages.items() if self._is_reported else ():
            self._handle_peer_message(sender, message, now)
        was_reported, wake_at = self._is_reported, self._recovery.step(now)
        if was_reported and not self._is_reported:
            self.attempts.leave_all_attempts()
            self._auditor.apply_notices(())
        if wake_at == inf and self._is_available and self._is_reported:
            if document := self._compare_copies():
                self.attempts.leave_all_attempts()  # Their votes would unbind the constraints.
                self.save_document(document, is_replacement=False)
                wake_at = now
            mark_outdated_ends(self._context, self._recovery.lost_entries.returned_copies)
        return wake_at

    def _delete_unused_rows(self) -> None:
        context, attempts = self._context, self.attempts
        for number in list(context.rows.stored):
            if not (number in attempts.open or number in attempts.dormant or number in self._auditor.proofs):
                context.rows.delete_rows(number)
        if len(self.revisions.rows.documents) > 1:
            numbers = {revision.number for revision in attempts.list_revisions()}
            if not (attempts.incarnation and self._is_reported):
                numbers.update(self.revisions.loaded_numbers)  # On an old disk, any of them may be in force.
            self._committed.prune_revisions(numbers)
