"""One operator's protocol state machine. `core.io` says how a driver runs it.

An agent saves its operator's revisions and starts an attempt for each, without asking the leader. It joins
another attempt when a peer's frame reaches it or the leader names it. Attempts are overlays on the committed
state, which changes only through the leader's log. An agent that is behind that log may waste a search, but
the leader refuses its vote, and its refutation fails the audit.
"""

import os
from collections.abc import Callable, Collection, Mapping, Sequence
from itertools import chain
from math import inf
from typing import ClassVar, cast

from msgspec.structs import replace

from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.audit.auditor import Auditor
from chanmesh.core.agent.audit.unsat_core import UnsatCore, explain_contradictions
from chanmesh.core.agent.band_plan_moves import is_plan_check_due
from chanmesh.core.agent.batch.membership import BatchMembership
from chanmesh.core.agent.change import ChangeScheduler
from chanmesh.core.agent.committed_view import CommittedView
from chanmesh.core.agent.completion import CompletionSelector
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.editing import DocumentEditor, Edit
from chanmesh.core.agent.held.preview import Preview, PreviewBuilder
from chanmesh.core.agent.held.results import HeldReporter
from chanmesh.core.agent.held.selector import VariantSelector
from chanmesh.core.agent.leader_session import LeaderSession
from chanmesh.core.agent.link.copies import LinkCopier
from chanmesh.core.agent.link.state import Link
from chanmesh.core.agent.recovery import StoreRecovery
from chanmesh.core.agent.status import build_status
from chanmesh.core.agent.storage.replay import LogReplayer
from chanmesh.core.agent.storage.rows import HEADER_KEY
from chanmesh.core.agent.what_if import WhatIf, WhatIfTable
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.io import AgentOutput, StoreReader, TickOutput
from chanmesh.core.options import DEFAULT_AGENT_OPTIONS, AgentOptions
from chanmesh.core.recovery.draft import Draft
from chanmesh.core.recovery.states import StoreState
from chanmesh.errors import ConflictError, EpochUnavailableError, PeerProtocolError, UndecidedError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.consent import CellDisclosure
from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation
from chanmesh.model.glossary import FROZEN_REASON
from chanmesh.model.plan_schedule import NO_SCHEDULE, PlanSchedule
from chanmesh.model.replies import WriteReply
from chanmesh.model.restrictions import find_held_locks
from chanmesh.model.result import AgentState, AgentStatus, InForce, Result
from chanmesh.wire.control import (
    ChangeState,
    LeaderMessage,
    Presence,
    Rechecked,
    RecoveryState,
    Revision,
    Update,
)
from chanmesh.wire.peer import (
    AuditMessage,
    CopyMessage,
    Datagram,
    Frame,
    LinkHandshake,
    PeerMessage,
    Ping,
    Refusal,
    TraceRequest,
)

MAX_WAITING_MESSAGE_COUNT = 50_000
MAX_WAITING_MESSAGE_BYTES = 32 << 20
"""Peer messages held until this agent can take part in attempts. Their senders retransmit the excess."""
WRITE_PROBE_DELAY_S = 2.0
MAX_READ_DELAY_S = 3.0
"""After a report, reads wait this long for the links, most of which are verified within a second."""


class Agent:
    replayer_type: ClassVar[type[LogReplayer]] = LogReplayer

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
        self.history, self.counters, self.load = context.history, context.counters, context.load
        self.links: Mapping[str, Link] = context.committed.links
        self.revisions, self.observation = context.revisions, context.observation
        self._committed = context.committed
        self._tracker = context.committed.tracker
        self._copier = LinkCopier(context, lambda: self.session.request_sync())
        self._recovery = recovery = StoreRecovery(context, self._copier)
        self.attempts = attempts = AttemptTable(context)
        self._auditor = Auditor(context, attempts)
        self._replayer = self.replayer_type(context, recovery, HeldReporter(context, self._auditor))
        self._completions = CompletionSelector(context, self._auditor)
        self._variants = VariantSelector(context, attempts, self._auditor)
        self._change = ChangeScheduler(context, attempts, self._auditor, self._completions, self._variants)
        self.what_ifs = WhatIfTable(context, attempts)
        self._batch = BatchMembership(context, attempts, self._auditor, self._change)
        self.session = LeaderSession(context, attempts, self._auditor, self._change, recovery, self._batch)
        self.view = CommittedView(context, self.session)
        self._read_deadline = -inf
        self._is_writable = not has_failed_write
        self._write_probe_at: float | None = None
        self._resume_at = inf
        self._nightly_number = 0
        self._event_at = self._report_at = -inf
        self._updates: list[Update] = []
        self._messages: list[tuple[str, Frame | AuditMessage | Ping | Refusal]] = []
        self._message_bytes = 0
        self._copy_messages: dict[tuple[str, type], CopyMessage] = {}
        context.peers.watch_peers(self.declarations.declarations)
        self._change.update_state(self._auditor.list_owned_notices())
        self.editor = DocumentEditor(self, context)

    # Events

    def receive_control(self, message: LeaderMessage) -> None:
        self._updates.append(message)

    def receive_peer(self, sender: str, message: PeerMessage, encoded_bytes: int = 0) -> None:
        if isinstance(message, Datagram):
            self.receive_datagram(sender, message)
            return
        if not (isinstance(message, Frame) and self.attempts.has_joined(message.attempt.number)):
            self._context.has_event = True
        if isinstance(message, CopyMessage):
            self._copy_messages[sender, type(message)] = message
        elif sender != self.operator and len(self._messages) < MAX_WAITING_MESSAGE_COUNT:
            total_bytes = encoded_bytes + (self._message_bytes if self._messages else 0)
            if total_bytes <= MAX_WAITING_MESSAGE_BYTES:
                self._message_bytes = total_bytes
                self._messages.append((sender, message))

    def receive_datagram(self, sender: str, datagram: Datagram) -> None:
        """Pass `datagram` to its attempt. This needs no step, and is safe while a write is in flight."""
        if (state := self.attempts.open.get(datagram.attempt_number)) is not None:
            state.receive_datagram(sender, datagram)

    def set_presence(self, peer: str, presence: Presence) -> None:
        self._context.peers.pending[peer] = presence

    def on_peer_reconnected(self, peer: str) -> None:
        self._context.peers.pending.setdefault(peer, None)

    def on_key_replaced(self) -> None:
        """The coordinator refuses this agent, because another key has its name. An update ends that."""
        if not self._committed.header.is_key_replaced:
            self._committed.header.is_key_replaced = self._context.has_event = True
            self._context.transaction.require_sync()

    def set_band_plan(
        self, plan: BandPlan | None, version: int, schedule: PlanSchedule = NO_SCHEDULE
    ) -> None:
        """Call it after each start too. A lower `version` than the present one is ignored."""
        if version > (restrictions := self._committed.restrictions).plan_version:
            restrictions.plan, restrictions.plan_version, restrictions.schedule = plan, version, schedule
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
        """The declarations of the saved document."""
        return self._committed.get_index(self.revisions.saved)

    @property
    def declarations_in_force(self) -> DeclarationIndex:
        return self._committed.index

    @property
    def document_in_force(self) -> Document:
        """The document in force, with its unbound entries for deferred members unless they are refuted."""
        revision = self._completions.select_unrefuted()
        return self.revisions.find_document(revision) or Document(self.operator, {})

    def list_voted_documents(self) -> list[Document]:
        """Return the superseded documents whose votes may still commit. The answer to a read settles that."""
        in_force, votes = self._committed.header.in_force, self._committed.candidates.values()
        revisions = {each.revision.completed: None for each in votes if each.revision.is_newer_than(in_force)}
        revisions.pop(self.revisions.saved, None)
        return list(filter(None, map(self.revisions.find_document, revisions)))

    def list_voted_peers(self) -> set[str]:
        """Return the neighbours with which a vote that may have committed creates or changes a link."""
        return {peer for each in self._committed.candidates.values() for peer in each.links}

    @property
    def has_unconfirmed_lock(self) -> bool:
        """Whether a vote, or the agent with a newer key, may move a locked cell. A read settles that."""
        if self._committed.header.is_key_replaced:
            return any(cell.locked is not None for cell in self.document.cells.values())
        locks = find_held_locks(self.document, self._committed.header.values).items()
        votes = self._committed.candidates.values()
        return any(each.values is not None and not locks <= each.values.items() for each in votes)

    @property
    def in_force(self) -> InForce | None:
        header = self._committed.header
        return InForce(header.in_force.number, header.values) if self._committed.is_in_force else None

    @property
    def store_state(self) -> StoreState:
        return self._tracker.state

    @property
    def is_marked(self) -> bool:
        """Whether the store may be old and awaits the leader's answer. It saves nothing meanwhile."""
        return self._tracker.is_suspect

    @property
    def is_frozen(self) -> bool:
        """Whether the store may lack the last saved revision, and no replacement has committed since."""
        return self._tracker.frozen is not None

    @property
    def needs_replacement(self) -> bool:
        """Whether the member is frozen, and its operator has yet to save a whole document."""
        return self._tracker.needs_replacement

    @property
    def adoption_epoch(self) -> int:
        """The epoch in which the store last replaced another disk's, or 0."""
        return self._context.stamps.adoption_epoch

    def build_draft(self) -> Draft | None:
        """Return None unless the member is frozen."""
        return self._copier.build_draft()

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
    def is_out_of_force(self) -> bool:
        """Whether a leader has found that no revision is in force, and that the store lacks none."""
        is_current = self._committed.recovery_state is RecoveryState.CURRENT
        return self.is_ready and is_current and not self.state_epoch

    @property
    def is_in_attempt(self) -> bool:
        return bool(self.attempts.open)

    def needs_current_links(self, edit: Edit) -> bool:
        """Return whether the guards of `edit` depend on links that a read should first bring up to date."""
        return self.editor.needs_current_links(edit)

    def submit_edit(self, edit: Edit, has_current_links: bool = False) -> WriteReply:
        """Check `edit` and save it. It is durable once the next step's write is."""
        return self.editor.submit_edit(edit, has_current_links)

    def save_document(
        self,
        document: Document,
        idempotency: tuple[str, bytes] | None = None,
        defers_offline: bool = False,
        is_own: bool = False,
    ) -> int:
        """Save `document` without any guard, and return its revision, which the next step makes durable.

        For a frozen member it is the confirmed replacement. `defers_offline` then holds until that commits.
        """
        committed, frozen, number = self._committed, self._tracker.frozen, self._recovery.select_next_number()
        self._context.has_event = True
        old_locks = find_held_locks(self.document, committed.header.values)
        committed.superseded.add_revision(number, document, not self.needs_replacement, committed.header)
        self.revisions.save(document, Revision(number, self._recovery.issue_identifier(is_own)), idempotency)
        if self.observation.record_save(self.revisions.saved):
            self.attempts.leave_superseded_attempts(restarts_batch=True)
        if frozen is not None:
            self.attempts.leave_all_attempts()  # Only the latest replacement regains the earlier terms.
            self._tracker.record_replacement(number, defers_offline or frozen.defers_offline)
            self._recovery.lost_terms.adopt_recorded_terms()
            recorded_ends = self._context.peers.recorded_ends
            self._recovery.lost_terms.adopt_drafted_terms(filter(recorded_ends.get, recorded_ends))
        committed.apply_restrictions()
        self._enforce_new_locks(old_locks)
        if not committed.is_in_force:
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

    @property
    def is_reopened(self) -> bool:
        """Whether a band plan or the end of a refutation requires a new verdict on the covered revision."""
        committed, header = self._committed, self._committed.header
        if committed.is_partial and not header.refuted.number:
            return True
        return is_plan_check_due(committed) and bool(committed.restrictions.find_withdrawn(header.values))

    def has_blocked_entries(self, revision: int) -> bool:
        """Return whether a save up to `revision` may be held without a refutation, so it has no verdict."""
        versions = self.history.last_entry.held.values()
        return not self._committed.header.refuted.number and min(versions, default=revision) < revision

    def is_searching_variant(self, revision: int) -> bool:
        """Return whether a search is about to put more of the saves up to `revision` into force."""
        return self._change.remainder.searched_number <= revision

    def _get_latest_result(self) -> Result:
        if self.needs_replacement:
            raise UndecidedError(FROZEN_REASON)
        if not self._is_reported:
            raise UndecidedError("the store or the registry has missed epochs, and they are being compared")
        result = self.history.find_result(self.applied_epoch)
        if result is not None and result.revision >= self.saved_revision and not self.is_reopened:
            return result
        return Result(
            self.operator,
            self.applied_epoch,
            self._committed.header.covered_number,
            "pending",
            unbound=result.unbound if result else (),
            saved_revision=self.saved_revision,
            excluded=result.excluded if result else (),
            outside_band_plan=result.outside_band_plan if result else (),
            held=result.held if result else {},
            conflicts=result.conflicts if result else (),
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
        shown = log.count_channels(channels, self._committed.links, self.document_in_force)
        return {
            name: CellDisclosure(len(listed), shown.get(name, {}), log.lost_at is not None)
            for name, listed in channels.items()
        }

    def get_explanation(self) -> Explanation:
        """Return this operator's part in the refutations that stand in the latest applied epoch."""
        epoch, revision = self.applied_epoch, self._committed.header.covered_number
        if not self.history.get_refuted_count(epoch):
            raise EpochUnavailableError(f"epoch {epoch} refutes no revision, so it has no explanation")
        return explain_contradictions(self.operator, epoch, revision, self._auditor.list_standing_cores())

    def list_released_neighbours(self, document: Document) -> tuple[str, ...]:
        return self._auditor.list_released_neighbours(self.declarations.derive_index(document))

    def preview_save(self, document: Document, cores: Sequence[UnsatCore] = ()) -> Preview:
        """Return what a save of `document` would search. `cores` are contradictions besides the proofs."""
        known = self._auditor.list_known_cores(self.revisions.saved)
        blocked = self._change.remainder.list_blocked_units()
        return PreviewBuilder(self._context, document, blocked).build_preview([*known, *cores])

    def start_what_if(self, preview: Preview) -> WhatIf:
        """A later step sets its `result`. `what_ifs.remove_what_if` must release it."""
        if not (self.is_ready and self._is_available and self._committed.is_in_force):
            raise ConflictError("asking the neighbours needs a coordinator and a revision in force")
        return self.what_ifs.add_what_if(preview)

    def get_status(self) -> AgentStatus:
        status = build_status(self._context, self.attempts, self._get_state(), self._change.waiting_for)
        recovery_state = self._committed.recovery_state
        is_lost = recovery_state is RecoveryState.LOST or (
            self._committed.has_missed_entries and self.state_epoch
        )
        return replace(
            status,
            has_unknown_channels=self.is_marked or bool(is_lost),
            is_restored=self._tracker.is_marked,
            is_out_of_force=self.is_out_of_force,
        )

    def _get_state(self) -> AgentState:
        if self.needs_replacement:
            return "frozen"
        if not self._is_reported:
            return "recovering"
        if not self._is_writable:
            return "unavailable"
        if not self.session.is_answered:
            return "connecting"
        state = self._change.shown_state
        return "idle" if state is ChangeState.COMMITTED else cast(AgentState, state.value)

    # Stepping

    @property
    def _is_available(self) -> bool:
        return self._is_writable and not self.needs_replacement

    @property
    def _may_witness(self) -> bool:
        """Whether the agent can confirm its recorded constraints in an audit, although it cannot search."""
        has_record = self.needs_replacement and self._tracker.recorded is not None
        return has_record and self._is_writable and self._is_reported

    @property
    def _is_reported(self) -> bool:
        return self._committed.header.gap is None

    @property
    def _has_unverified_links(self) -> bool:
        return len(self._committed.link_digests) > len(self._committed.unreported_links)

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
            may_search = self._is_reported  # A handshake may have shown that the store is old.
        if may_search:
            if has_event:
                self._start_attempts(now)
            wake_at = self.attempts.step(now, has_backlog)
        has_ended = any(each.abort or each.empty_nogood_id for each in self.attempts.open.values())
        has_written = vote_count != context.vote_count or context.transaction.needs_sync
        if has_event or has_ended or has_written or context.peers.ping_at < inf:
            self._send_reports(now, may_search)
        wake_at = min(wake_at, self._event_at, self._report_at, context.searches.discard_surplus_engines(now))
        output.wake_at = wake_at if wake_at < inf else None
        output.watched, context.peers.new_watched = context.peers.new_watched, []
        context.transaction.move_to(output)
        context.output = AgentOutput()
        return output

    def run_ticks(self, now: float) -> TickOutput:
        """Run the searches' ticks that are due, and no other part. They write nothing."""
        return self.attempts.run_ticks(now)

    def _handle_events(self, now: float) -> bool:
        """Return whether attempts may run."""
        attempts, self._context.has_event = self.attempts, False
        probe_at = inf if self._is_writable else self._probe_store(now)
        updates, self._updates = self._updates, []
        for update in updates:
            self._apply_update(update, now)
        if self._is_writable and (document := self._find_due_document()) is not None:
            self.save_document(document, is_own=True)
            attempts.leave_superseded_attempts()
        self._apply_reachability(now)
        copy_at = self._exchange_copies(now) if attempts.incarnation else inf
        self._event_at = min(probe_at, copy_at)
        self._rebase_attempts(now)
        if not self._is_available:
            messages, self._messages = self._messages, []
            for sender, message in messages if self._may_witness else ():
                if isinstance(message, TraceRequest):
                    self._handle_peer_message(sender, message, now)
            attempts.leave_all_attempts()
        elif attempts.incarnation and self._is_reported and not self._copier.is_draft_awaited:
            if now >= self._resume_at or self._context.peers.is_complete:
                self._resume_at = -inf
                attempts.join_known_attempts(now)
                return True
            self._event_at = min(self._event_at, self._resume_at)
        return False

    def _find_due_document(self) -> Document | None:
        if self._recovery.lacks_own_save:
            return self.observation.mark_cells(self.document)
        return self.observation.find_due_document()

    def _start_attempts(self, now: float) -> None:
        batch_at = self._batch.step(now)
        change_at = self._change.schedule_attempts(now, self.session.is_answered)
        self._event_at = min(self._event_at, batch_at, change_at)
        self.what_ifs.reuse_answer()
        self.what_ifs.start_attempts(now)

    def _send_reports(self, now: float, may_search: bool) -> None:
        context, wake_at = self._context, self._auditor.step(now) if may_search or self._may_witness else inf
        if now < self._read_deadline and self._committed.is_in_force and self._has_unverified_links:
            wake_at = min(wake_at, self._read_deadline)
        elif self._is_reported:
            self.completed_read = self.session.answered_sequence
        if self._auditor.is_restart_due(now) or self._batch.is_restart_due(now):
            self.session.request_catch_up()
        self._delete_unused_rows()
        context.output.peer_messages += context.peers.take_due_pings(now)
        ping_at = context.peers.ping_at
        self._report_at = min(wake_at, self.session.send_reports(now, self._is_available), ping_at)
        self._committed.save_changed_header()
        # A frame ends its sender's time as an unresponsive peer, and an audit reports progress in any step.
        context.has_event |= not may_search or ping_at < inf or bool(self._auditor.proofs)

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
        self._committed.header.is_key_replaced = False
        if not attempts.incarnation:
            attempts.incarnation = update.session_id
            self._resume_at = now + self._context.options.presence_timeout_s
        if not was_reported:
            self._read_deadline = now + MAX_READ_DELAY_S
            self._change.remainder.delay_repair(now)
        attempts.announced = update.attempts
        if update.starts_cut_over:
            self.observation.release_cut_over()
        self._change.relaxed_revisions = update.relaxed_revisions
        if update.nightly_number:
            self._answer_nightly_run(update.nightly_number, now)
        for closure in (*update.closures, *attempts.list_committed()):
            proof = self._auditor.proofs.get(closure.attempt)
            if closure.contradicting and proof is not None:
                self._recovery.on_contradiction(proof.core.constraints.keys() & closure.contradicting)
                self._change.remainder.delay_repair(now)
            if (state := attempts.leave_attempt(closure.attempt)) is not None:
                self._change.on_attempt_closed(state, closure, now)
                self._batch.on_attempt_closed(state, closure, now)
                self.what_ifs.on_attempt_closed(state, closure, proof.core if proof else None)
        if is_base_lost:
            attempts.leave_all_attempts()
        elif old_values is not self._committed.header.values:
            self._enforce_new_locks(find_held_locks(self.document, old_values))
        for attempt in update.attempts:
            if attempt.is_global:
                attempts.follow_global_attempt(attempt, update, now)
        if self._is_writable and self._recovery.needs_new_revision(self._auditor.has_proof_against_state):
            self._recovery.repeat_revision(self.saved_revision + 1)
        self._auditor.apply_notices(() if is_base_lost else update.proofs)
        self._change.update_state(self._auditor.list_owned_notices())
        self._batch.apply_update(update, now)

    def _enforce_new_locks(self, old_locks: dict[str, int]) -> None:
        """A save or an epoch can put a lock on a channel in force, which earlier revisions may move."""
        if not find_held_locks(self.document, self._committed.header.values).items() <= old_locks.items():
            self.attempts.leave_superseded_attempts()

    def _answer_nightly_run(self, number: int, now: float) -> None:
        if number != self._nightly_number:
            self._nightly_number = number
            self._change.request_retry(now)
            if self._committed.is_in_force and not self._committed.passes_recheck():
                self.counters["recheck_failure_count"] += 1
                self._recovery.suspect_store()
                self.attempts.leave_all_attempts()
        self._context.output.control_messages.append(Rechecked(number, self._committed.build_link_report()))

    def _apply_reachability(self, now: float) -> None:
        peers, senders = self._context.peers, (each[0] for each in chain(self._messages, self._copy_messages))
        for peer in peers.apply_changes(senders, now, self._change.waiting_for if peers.pending else ()):
            if self._committed.is_in_force and peer in self.links and peers.is_absent(peer):
                self.session.request_catch_up()  # An epoch may have removed it.
            self._change.on_reachability_changed(peer, now)
            for state in self.attempts.open.values():
                state.on_reachability_changed(peer, now)
                if state.id.is_global and peer not in peers.unreachable and state.is_searching_with((peer,)):
                    self.session.request_sync()  # It may have been detached on its return.

    def _rebase_attempts(self, now: float) -> None:
        peers, is_state_changed = self._committed.take_changes()
        if not (peers or is_state_changed):
            return
        self._context.peers.watch_peers(peers)
        self._change.on_links_changed()
        self._change.carry_attempts()
        self._context.searches.on_links_changed(peers)
        self._auditor.sealer.on_links_changed(peers)
        for state in self.attempts.open.values():
            state.rebase(peers, is_state_changed, now)

    def _handle_peer_message(self, sender: str, message: PeerMessage, now: float) -> None:
        try:
            if isinstance(message, Frame):
                if message.handshake is not None and message.handshake.is_full:
                    self._check_handshake(sender, message.handshake, now)
                if self._is_reported:
                    self.attempts.deliver_frame(sender, message, now)
            elif isinstance(message, AuditMessage):
                self._auditor.receive_message(sender, message, now)
            elif isinstance(message, Refusal):
                self.attempts.deliver_refusal(sender, message, now)
            elif isinstance(message, Ping):
                self.attempts.answer_ping(sender, message)
            elif isinstance(message, CopyMessage):
                self._copier.receive_message(sender, message)
        except PeerProtocolError:
            self.counters["bad_message_count"] += 1

    def _check_handshake(self, sender: str, handshake: LinkHandshake, now: float) -> None:
        """The attempt would replace the sender's copy of the own end, which may know more than the store."""
        if handshake.origin is not None and self._recovery.check_origin(handshake.origin):
            self._context.has_event = True
            self.attempts.leave_all_attempts()
            self._auditor.apply_notices(())
        elif self._recovery.lost_terms.adopt_returned_terms(sender, handshake.origin):
            self._context.has_event = True
            self._rebase_attempts(now)

    def _exchange_copies(self, now: float) -> float:
        """Return when to repeat the requests."""
        messages, self._copy_messages = self._copy_messages, {}
        if not self._is_reported:
            return inf
        for (sender, _), message in messages.items():
            self._handle_peer_message(sender, message, now)
        recorded, self._copier.newly_recorded = self._copier.newly_recorded, []
        for peer in recorded:
            self._recovery.lost_terms.adopt_drafted_terms((peer,))
            self._change.on_reachability_changed(peer, now)
        return self._copier.send_requests(now)

    def _delete_unused_rows(self) -> None:
        context, attempts = self._context, self.attempts
        for number in list(context.rows.stored):
            if not (number in attempts.open or number in attempts.dormant or number in self._auditor.proofs):
                context.rows.delete_rows(number)
        if len(self.revisions.rows.documents) > 1:
            numbers = {revision.number for revision in attempts.list_revisions()}
            # The results of an epoch that refutes a revision name its held entries.
            numbers.update((self._committed.header.refuted.number, *self.session.list_refutable_numbers()))
            if not (attempts.incarnation and self._is_reported):
                numbers.update(self.revisions.loaded_numbers)  # On an old disk, any of them may be in force.
            self._committed.prune_revisions(numbers)
