"""The agent's side of recovery: it reports after a gap, and applies the leader's answer to the store.

A *gap* opens at a cold start of the registry, when the log does not continue the store's state, and when the
store turns out to be old. The agent then gives no result until the leader has answered its report. An intact
store keeps its state. For any other, `core.recovery.tracker` decides, and this module rebuilds the links.
`core.leader.recovery` is the other side.
"""

from msgspec.structs import replace

from chanmesh.core.agent.band_plan_moves import needs_deferred_move, needs_repeated_save
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.held.variants import restore_variant
from chanmesh.core.agent.link.copies import LinkCopier
from chanmesh.core.agent.link.lost_terms import LostTerms
from chanmesh.core.agent.link.state import UNKNOWN_END, Link, LinkEnd, LinkState
from chanmesh.core.agent.storage.disclosure import find_origin
from chanmesh.core.agent.storage.history import Entry
from chanmesh.core.agent.storage.rows import Gap
from chanmesh.core.recovery.record import open_record
from chanmesh.core.recovery.stamps import get_operator_stamp, is_own_save
from chanmesh.errors import UndecidedError
from chanmesh.model.glossary import MARKED_REASON
from chanmesh.wire.control import (
    NO_REVISION,
    LogEntry,
    RecoveryState,
    Report,
    ReportAnswer,
    ReportKind,
    Revision,
    StateSummary,
    Update,
)
from chanmesh.wire.peer import EndOrigin

_UNKNOWN_LINK = Link(UNKNOWN_END, UNKNOWN_END, LinkState.UNVERIFIED)


class StoreRecovery:
    def __init__(self, context: AgentContext, copier: LinkCopier) -> None:
        self._context = context
        self._repeated_version = 0
        """The last band plan for which `needs_deferred_move` has caused a save."""
        self._committed = context.committed
        self._header = context.committed.header
        self._tracker = context.committed.tracker
        self._copier = copier
        self.lost_terms = LostTerms(context.transaction, context.committed)
        self._disclosure_origin = find_origin(context.transaction)
        self._registry_stamp: bytes | None = None
        """The stamp of the registry's rows in the last update, or None if it had none."""
        self._is_checked = False
        """Since this start, the stamps of an update have been compared with the store."""
        self._has_new_gap = False
        self._lost_own_number = 0
        """The last revision that the agent saved by itself on another disk."""

    # Evidence

    def check_update(self, update: Update) -> None:
        """Call it before `update` is applied."""
        header, tracker = self._header, self._tracker
        was_marked, has_history = tracker.is_marked, bool(self._context.revisions.saved.number)
        if is_suspect := tracker.check_update(update):
            self._context.counters["rejoin_count"] += 1
            self.open_gap(header.applied_epoch + 1)
        is_origin_latest = self._disclosure_origin is not None and self._disclosure_origin.is_latest(update)
        lacks_budget = self._context.budget_stamp.check_stamp(update.budget_stamp)
        self._committed.feed.may_lack_statement |= lacks_budget
        if lacks_budget or ((is_suspect or (was_marked and has_history)) and not is_origin_latest):
            self._record_disclosure_loss()
        self._is_checked, self._disclosure_origin = True, None
        self._registry_stamp = update.stamp if update.has_record else None
        self._committed.has_record = update.has_record

    def check_origin(self, origin: EndOrigin) -> bool:
        """Return whether a neighbour's copy of the own end shows that the store and the record are old."""
        if not self._context.stamps.is_foreign(origin.stamp, origin.epoch):
            return False
        self._context.counters["old_disk_count"] += 1
        self._record_disclosure_loss()
        self.suspect_store(is_contradicted=True)
        return True

    def suspect_store(self, is_contradicted: bool = False) -> None:
        """The store does not hold the state in force, or holds a damaged one."""
        self._tracker.suspect_store(is_contradicted)
        self.open_gap(self._header.applied_epoch + 1)

    def on_foreign_entry(self, epoch: int) -> None:
        """The log from `epoch` on has a vote or a link that this store lacks. Only links may have changed."""
        if not self._committed.has_missed_entries:
            self._context.counters["rejoin_count"] += 1
            self._record_disclosure_loss()
        self.open_gap(epoch)

    def _record_disclosure_loss(self) -> None:
        self._context.disclosure.record_loss(self._context.wall_clock() or 0.0)

    # Gaps and reports

    def open_gap(self, epoch: int, has_missed_entries: bool = True) -> None:
        """The store has no result for `epoch` and later ones, until the leader answers a new report."""
        header, gap = self._header, self._header.gap
        header.gap = Gap(
            self._context.random_bytes(8),
            min(header.applied_epoch, epoch - 1) if gap is None else gap.held_epoch,
            has_missed_entries or self._committed.has_missed_entries,
        )
        self._has_new_gap = True
        self._committed.refresh_state()  # The report then withdraws all votes.
        self._context.history.append(Entry(epoch))
        self._context.transaction.require_sync(delays_report=True)

    def _add_voted_links(self, is_record_certain: bool) -> None:
        """A lost epoch may have committed a stored vote, and its peers may rely on the links that it creates.

        If the record is uncertain, it takes those peers under a new stamp. An old disk that lacks the vote
        could otherwise drop them.
        """
        committed, header = self._committed, self._header
        changes = [item for candidate in committed.candidates.values() for item in candidate.links.items()]
        created = {
            peer: change.own
            for peer, change in changes
            if change and change.peer and (peer not in committed.links or committed.links[peer].state)
        }
        self.add_links(dict.fromkeys(created, True))
        is_new = (end.values and peer not in committed.index.declarations for peer, end in created.items())
        if self._tracker.is_intact and header.state_epoch and not is_record_certain and any(is_new):
            header.stamp = self._context.stamps.issue()  # `open_gap` has delayed the report until its sync.

    @property
    def _report_kind(self) -> ReportKind:
        return self._tracker.get_report_kind(self._header.state_epoch > 0)

    @property
    def is_report_due(self) -> bool:
        return self._header.gap is not None and self._is_checked

    @property
    def requests_record(self) -> bool:
        return self._header.gap is not None and not self._report_kind.is_authoritative

    @property
    def reported_revision(self) -> Revision:
        """The last saved revision. A frozen store reports the one that it lacks, to reveal an older disk."""
        frozen = self._tracker.frozen
        if self._tracker.is_suspect:
            return NO_REVISION
        return frozen.lost_revision if frozen and not frozen.replacement else self._context.revisions.saved

    def build_report(self) -> Report | None:
        header, kind, frozen = self._header, self._report_kind, self._tracker.frozen
        if header.gap is None or not self._is_checked:
            return None
        summary, stamp_epoch, links = None, 0, self._committed.links
        if kind is ReportKind.HELD:
            summary = self._committed.summarize_state(has_rows=header.stamp != self._registry_stamp)
        elif kind is ReportKind.ADOPTED and (adoption := self._tracker.adoption) is not None:
            summary, stamp_epoch = adoption.summary, adoption.stamp_epoch
            sealed = None if summary.stamp == self._registry_stamp else summary.record
            summary = replace(summary, record=sealed, neighbours=self._committed.list_recorded_neighbours())
        return Report(
            header.gap.id,
            kind,
            header.state_epoch if summary else 0,
            summary,
            header.gap.held_epoch,
            header.gap.has_missed_entries,
            stamp_epoch,
            frozen.lost_revision_epoch if frozen and not frozen.replacement else 0,
            {peer: epoch for peer in self._committed.link_digests if (epoch := links[peer].peer_epoch)},
        )

    def build_upload(self) -> StateSummary | None:
        """Return the summary of the state in force, if the registry lacks its rows."""
        committed = self._committed
        is_due = committed.is_in_force and not committed.has_record and self._header.gap is None
        return committed.summarize_state(has_rows=True) if is_due else None

    # The log

    def apply_answer(self, answer: ReportAnswer, entry: LogEntry, update: Update) -> None:
        """`update` has `entry`, which has `answer`."""
        header, tracker, gap, epoch = self._header, self._tracker, self._header.gap, entry.epoch
        if gap is None or answer.gap_id != gap.id:  # It answers another disk, or an earlier gap.
            self._context.counters["rejoin_count"] += gap is None
            self.open_gap(epoch)
        elif self._report_kind.is_authoritative:
            self._apply_confirmation(answer, gap)
        elif update.stamp != answer.stamp or (answer.state_epoch and update.has_record and not update.record):
            self.open_gap(epoch)  # `update` lacks the rows that `answer` is about.
        else:
            was_suspect, adoption = tracker.is_suspect, tracker.adoption
            draft_epoch = self._start_draft(update, gap) if was_suspect else 0
            has_pending_save = self._context.revisions.saved.number > header.in_force.number
            has_pending_save |= self._committed.is_partial
            tracker.apply_answer(answer, epoch, update, draft_epoch, has_pending_save)
            if tracker.frozen is None and tracker.recorded is not None:
                restore_variant(self._context, answer.in_force, tracker.recorded.channels)
            self._context.counters["lost_revision_count"] += was_suspect and tracker.needs_replacement
            header.is_removed = tracker.is_intact and (header.is_removed or header.state_epoch > 0)
            header.gap, header.state_epoch, header.stamp = None, answer.state_epoch, answer.stamp
            self._rebuild_links(answer, keeps_links=not was_suspect and adoption == tracker.adoption)
            # The registry cannot tell whether a neighbour without a record holds a link.
            self.add_links(dict.fromkeys(entry.unreported or (), True))

    def _apply_confirmation(self, answer: ReportAnswer, gap: Gap) -> None:
        """Apply the answer to a store that has vouched for its state, or for having none."""
        committed, header = self._committed, self._header
        if answer.state_epoch:
            is_held = answer.recovery_state is RecoveryState.CURRENT
            is_confirmed = is_held if self._tracker.is_intact else answer.stamp == header.stamp
        else:
            is_confirmed = answer.is_certain
        if not is_confirmed:
            self.suspect_store()
            return
        header.gap, links = None, dict(committed.links)
        if not answer.state_epoch:
            header.is_removed, links = header.is_removed or header.state_epoch > 0, {}
            self._tracker.on_state_removed()
        elif gap.has_missed_entries:
            links = {peer: replace(link, state=LinkState.UNVERIFIED) for peer, link in links.items()}
        header.state_epoch, header.stamp = answer.state_epoch, answer.stamp
        committed.reset_state(answer.in_force, links)

    def _start_draft(self, update: Update, gap: Gap) -> int:
        """Take the own ends from the later of the store and an uncertain record. Return that one's epoch."""
        committed, tracker, header = self._committed, self._tracker, self._header
        is_later = self._context.stamps.is_foreign(update.stamp, update.stamp_epoch)
        recorded = open_record(update.record, header.secret) if update.record and is_later else None
        epoch = update.stamp_epoch
        if recorded is None and (frozen := tracker.frozen) is not None and not frozen.replacement:
            if tracker.adoption is None:
                return frozen.draft_epoch
            recorded, epoch = tracker.recorded, tracker.adoption.stamp_epoch
        if recorded is not None:
            committed.draft_ends.replace_ends(recorded.declarations.items())
            committed.set_preferred_values(recorded.channels)
            return epoch
        index = committed.get_index(self._context.revisions.saved)
        committed.draft_ends.replace_ends(
            (peer, index.get_declaration(peer)) for peer in index.iterate_peers()
        )
        return gap.held_epoch if self._context.revisions.saved.number else 0

    def _rebuild_links(self, answer: ReportAnswer, keeps_links: bool) -> None:
        """The store holds no state. The entry of `answer` names the neighbours that the registry knows."""
        committed, recorded, links = self._committed, self._tracker.recorded, dict(self._committed.links)
        if not keeps_links:
            self._copier.discard_answers()
            links = {peer: _UNKNOWN_LINK for peer, link in links.items() if not link.is_assumed}
            links = {} if answer.is_certain else links
        if self._tracker.frozen is None:
            committed.draft_ends.replace_ends(())
        elif recorded is not None:
            committed.draft_ends.remove(*filter(recorded.has_peer, list(committed.draft_ends)))
        committed.reset_state(answer.in_force, links)
        if recorded is not None:
            committed.set_preferred_values(recorded.channels)
            self.lost_terms.adopt_recorded_terms()

    def add_links(self, peers: dict[str, bool]) -> None:
        """Add an unverified link to each of `peers` that has none. With False, the own end has no cell."""
        committed = self._committed
        for peer, may_share in peers.items():
            if (link := committed.links.get(peer)) is None or link.is_assumed:
                empty = LinkEnd(committed.get_index(NO_REVISION).get_declaration(peer), ())
                committed.set_link(peer, _UNKNOWN_LINK if may_share else replace(_UNKNOWN_LINK, own=empty))

    def on_state_committed(self, revision: Revision, stamp: bytes, epoch: int) -> None:
        """Call it before the state is set."""
        header, committed, recorded = self._header, self._committed, self._tracker.recorded
        for peer, end in (committed.draft_ends | (recorded.declarations if recorded else {})).items():
            for cell in end.cells:
                committed.feed.lost_cells.setdefault(cell, []).append(peer)
        self.lost_terms.on_state_committed(revision)
        self._tracker.on_state_committed()
        self._committed.draft_ends.replace_ends(())
        header.state_epoch, header.stamp, header.is_removed = epoch, stamp, False

    def on_state_removed(self) -> None:
        header = self._header
        self._tracker.on_state_removed()
        header.state_epoch, header.stamp, header.is_removed = 0, b"", True

    def on_update_applied(self, update: Update, first_epoch: int) -> None:
        """`first_epoch` is the first one that `update` has added."""
        header, frozen = self._header, self._tracker.frozen
        if header.gap is None:
            expected = (self._committed.recovery_state, header.state_epoch)
            if frozen is not None and update.is_certain and not frozen.is_certain:
                self.open_gap(header.applied_epoch + 1, has_missed_entries=False)  # It can be adopted now.
            elif expected != (update.recovery_state, update.state_epoch):
                self._context.counters["rejoin_count"] += 1
                self.open_gap(first_epoch)
            elif not self._tracker.needs_replacement:
                self._renumber_revision(update)
        if self._has_new_gap and header.gap is not None:
            self._add_voted_links(update.is_certain)
        self._has_new_gap = False

    def on_contradiction(self, peers: set[str]) -> None:
        """A proof on the revisions in force uses the links to `peers`. Suspending one of them ends it."""
        committed = self._committed
        if committed.contradicting.isdisjoint(peers):
            committed.contradicting.update(sorted(peers.intersection(committed.link_digests))[:1])

    # Revisions

    def select_next_number(self) -> int:
        """Return the number of the next save, or raise if nothing may be saved."""
        if self._tracker.is_suspect:
            raise UndecidedError(f"{MARKED_REASON}, so it may lack revisions; nothing was saved")
        lost = frozen.lost_revision if (frozen := self._tracker.frozen) else NO_REVISION
        numbers = (lost.number, self._header.covered_number, self._lost_own_number)
        return max(self._context.revisions.saved.number, *numbers) + 1

    @property
    def lacks_own_save(self) -> bool:
        """Whether the agent has to mark its cells again, because it did so last on another disk."""
        return self._lost_own_number > 0 and self._header.gap is None and not self._tracker.needs_replacement

    def issue_identifier(self, is_own: bool) -> bytes:
        """Return that of the next save. With `is_own`, only the cells' `observed` fields may change."""
        saved, self._lost_own_number = self._context.revisions.saved, 0
        return self._context.stamps.issue() + (get_operator_stamp(saved.identifier) if is_own else b"")

    def repeat_revision(self, number: int) -> None:
        """Save the document again as revision `number`. It keeps its stamp, so no backup becomes old."""
        revisions = self._context.revisions
        revisions.save(revisions.saved_document, Revision(number, revisions.saved.identifier), None)
        self._tracker.record_replacement(number)
        self._committed.apply_restrictions()

    def _renumber_revision(self, update: Update) -> None:
        """Follow the numbers that other disks have used. None of their stamps is foreign."""
        revisions = self._context.revisions
        for revision in sorted((update.in_force, update.refuted, update.saved), key=lambda each: each.number):
            if 0 < revisions.saved.number <= revision.number and not revisions.contains(revision):
                is_repeat = revision.identifier == revisions.saved.identifier
                if is_own_save(revision.identifier) and not is_repeat:
                    self._lost_own_number = revision.number
                else:
                    self.repeat_revision(
                        revision.number + (not is_repeat or revision.number == revisions.saved.number)
                    )

    def needs_new_revision(self, has_proof: bool) -> bool:
        """Return whether to save the document again, since the revision in force gets no new verdict."""
        header, saved = self._header, self._context.revisions.saved
        if header.gap is not None or self._tracker.needs_replacement or not saved.number:
            return False
        if self._committed.recovery_state is RecoveryState.LOST:
            return has_proof and not saved.is_newer_than(header.in_force)
        version = self._committed.restrictions.plan_version
        # The new revision may be deferred again, as in a shared search, so each plan causes only one.
        if version != self._repeated_version and needs_deferred_move(
            self._committed, saved, self._context.peers.is_online
        ):
            self._repeated_version = version
            return True
        return needs_repeated_save(self._committed, saved)
