"""The agent's side of recovery: comparing its store with the registry, and regaining what the store lacks.

An agent that has missed epochs, or whose registry has, answers nothing until the leader has compared their
states. All its links are then unverified. If its store holds the state in force, it keeps that. Otherwise the
state is lost: the agent copies its own ends from its neighbours, and regains a state by an ordinary change.
`core.leader.recovery` is the other side.
"""

from collections.abc import Collection
from enum import Enum, auto
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from chanmesh.core.agent.band_plan_moves import needs_repeated_save
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.copies import LinkCopier
from chanmesh.core.agent.link.fingerprint import derive_recovery_key
from chanmesh.core.agent.link.state import UNKNOWN_END, Link, LinkEnd, LinkState, build_end
from chanmesh.core.agent.lost_entries import LostEntries
from chanmesh.core.agent.storage.disclosure import find_origin
from chanmesh.core.agent.storage.held_ends import HeldEnds
from chanmesh.core.agent.storage.history import Entry
from chanmesh.core.agent.storage.rows import RESTORED_KEY
from chanmesh.core.agent.storage.skipped_epochs import SkippedEpochs
from chanmesh.core.agent.upgraded_recovery import convert_recovery
from chanmesh.core.timeline import UNKNOWN
from chanmesh.errors import ConflictError, UndecidedError
from chanmesh.model.document import Document
from chanmesh.wire.control import NO_REVISION, ReportAnswer, Standing, StateSummary, Update
from chanmesh.wire.peer import CopyReply


class Event(Enum):
    GAP = auto()
    """The store or the registry has missed epochs."""
    STATE_MATCHES = auto()
    STATE_DIFFERS = auto()
    NEW_STATE = auto()
    """An epoch has committed a vote that locks the state, or has taken this member out of force."""


_CURRENT, _UNREPORTED, _LOST = Standing
TRANSITIONS = {
    _CURRENT: {Event.GAP: _UNREPORTED},
    _UNREPORTED: {Event.STATE_MATCHES: _CURRENT, Event.STATE_DIFFERS: _LOST},
    _LOST: {Event.GAP: _UNREPORTED, Event.NEW_STATE: _CURRENT},
}
"""An event that a state does not list leaves it unchanged."""
_REPLACEMENT_KEY = "last_replacement"


class _Replacement(NamedTuple):
    """How the last whole document was saved, in case a copy then reveals that the disk was old."""

    epoch: int
    """The applied epoch, or the next one if no leader had answered since the start."""
    kept: tuple[str, ...]
    is_confirmed: bool


class StoreRecovery:
    def __init__(self, context: AgentContext) -> None:
        self._context = context
        self._committed = context.committed
        self._header = context.committed.header
        self._is_checked = False
        """Since this start, the saved revisions have been compared with those that the registry names."""
        self._has_undated_replacement = False
        """Since this start, a whole document was saved, and no update has had an epoch."""
        self._was_unreported = False
        """By the last update. The registry may since have copied the delayed report of an earlier disk."""
        self._is_restored = context.store.get(RESTORED_KEY) is not None
        self._disclosure_origin = find_origin(context.transaction)
        self._stored_epoch = self._header.applied_epoch
        self._known_in_force = self._header.in_force.whole
        """As of the last update."""
        self._term = -1
        """That of the last update's leader."""
        self._skipped = SkippedEpochs(context.transaction, context.history.has_verdict)
        if self._committed.unlinked_epochs.is_first_start:
            convert_recovery(self._committed, context.revisions)
        self.lost_entries = LostEntries(context)
        self.copier = LinkCopier(context)

    def _apply_event(self, event: Event) -> None:
        self._header.standing = TRANSITIONS[self._header.standing].get(event, self._header.standing)

    @property
    def is_report_due(self) -> bool:
        return self._header.standing is _UNREPORTED and self._is_checked

    # The log

    def on_update_received(self, update: Update) -> None:
        """Call it before `update` is applied, which may delete votes."""
        may_skip = update.version[0] != self._term or any(each == UNKNOWN for _, each in update.verdicts)
        self._term = update.version[0]
        if may_skip and self._committed.is_in_force:
            self._skipped.record_votes(self._header.applied_epoch, self._collect_voted_ends())
        if self._shows_later_disk(update):
            self._record_disclosure_loss(update)

    def _shows_later_disk(self, update: Update) -> bool:
        """Return whether this member has stored an epoch or a vote that this store lacks."""
        header, candidates = self._header, self._committed.candidates
        if update.cluster_id != header.cluster_id or update.is_diverged:
            return False
        if update.acknowledged_epoch > header.applied_epoch:
            return True
        entries = (each for each in update.entries if each.epoch > header.applied_epoch)
        return header.standing is _CURRENT and any(each.votes.keys() - candidates.keys() for each in entries)

    def _record_disclosure_loss(self, update: Update) -> None:
        if not (self._disclosure_origin and self._disclosure_origin.is_latest(update)):
            self._context.disclosure.record_loss(self._context.wall_clock() or 0.0)

    def on_gap(self, epoch: int, is_state_lost: bool = False) -> None:
        """The store cannot answer for `epoch` and later ones."""
        committed, header = self._committed, self._header
        self.lost_entries.on_gap()
        header.has_missed_epochs &= bool(committed.link_digests) or not committed.is_in_force
        if committed.is_in_force:
            self._record_held_ends()
        if header.standing is _CURRENT:
            header.held_epoch = min(header.applied_epoch, epoch - 1)
        if header.state_epoch and (is_state_lost or header.standing is _LOST):
            header.state_epoch = header.held_epoch = 0
        header.gap_id = self._context.random_bytes(8)
        self._apply_event(Event.GAP)
        self._context.history.append(Entry(epoch))
        self._context.transaction.require_sync(delays_report=True)
        for candidate in committed.candidates.values():  # One of the missed epochs may have committed it.
            self.add_links({peer: True for peer, each in candidate.links.items() if each and each.peer})

    def _collect_voted_ends(self) -> dict[str, list[LinkEnd]]:
        """Return the own ends of the stored votes, by peer. `UNKNOWN_END` stands for a removal."""
        ends: dict[str, list[LinkEnd]] = {}
        links = self._committed.links
        for candidate in self._committed.candidates.values():
            for peer, change in candidate.links.items():
                if not (peer in links or peer in ends or (change and change.peer)):
                    continue
                ends.setdefault(peer, []).extend([change.own] if change else [])
                if not (change and change.own.declaration.cells):
                    ends[peer].append(UNKNOWN_END)
        return ends

    def _record_held_ends(self) -> None:
        committed, header = self._committed, self._header
        epoch = header.unchecked_epoch = max(header.applied_epoch, header.state_epoch)
        ends, voted = {peer: [link.own] for peer, link in committed.links.items()}, self._collect_voted_ends()
        self._skipped.record_votes(header.applied_epoch, voted)
        for peer, voted_ends in voted.items():
            ends.setdefault(peer, []).extend(voted_ends)
        for peer, own_ends in ends.items():
            if peer not in committed.held_ends:
                committed.held_ends.put(peer, HeldEnds(epoch, (), header.state_epoch).add_ends(own_ends))

    def _drop_held_ends(self) -> None:
        self._committed.held_ends.remove(*self._committed.held_ends)
        self._skipped.clear_rows()
        self._header.unchecked_epoch = 0

    def _is_from_later_disk(self, peer: str, copy: CopyReply, held: HeldEnds) -> bool:
        committed, has_verdict = self._committed, self._context.history.has_verdict
        is_skipped = self._skipped.is_foreign_copy(peer, copy, held)
        if not copy.is_unlinked:
            return is_skipped or held.is_outdated_by(copy, has_verdict)
        link, saved = committed.links.get(peer), committed.get_index(self._context.revisions.saved)
        is_shared = all(index.get_declaration(peer).cells for index in (committed.index, saved))
        if not is_shared or link is None or link.peer == UNKNOWN_END:
            return False
        is_skipped &= link.peer_epoch < copy.held_epoch and copy.is_unlinked_after(link.peer_epoch)
        return is_skipped or held.is_removed_in(copy, has_verdict)

    def _detect_old_disk(self) -> None:
        """Report again as a restored store, if a neighbour's copy is from a later disk."""
        for peer, copy in self.copier.replies.items():
            if (held := self._committed.held_ends.get(peer)) and self._is_from_later_disk(peer, copy, held):
                epoch = min(held.epoch, (copy.written_epoch or copy.held_epoch) - 1)
                self._context.counters["old_disk_count"] += 1
                self.on_gap(self._header.applied_epoch + 1)
                self._drop_held_ends()
                self.lost_entries.on_unconfirmed_restore(epoch)
                last = self._context.transaction.load(_REPLACEMENT_KEY, _Replacement)
                if last is not None and last.epoch > epoch:
                    document = self._context.revisions.saved_document
                    self.lost_entries.on_save(document, True, True, last.kept, last.is_confirmed)
                self._context.disclosure.record_loss(self._context.wall_clock() or 0.0)
                return

    def on_report_answered(self, answer: ReportAnswer | bool, epoch: int) -> None:
        committed, header = self._committed, self._header
        reported = (header.gap_id, header.state_epoch, header.in_force)
        if header.standing is not _UNREPORTED or isinstance(answer, bool) or answer.reported != reported:
            self.on_foreign_entry(epoch)
            return
        self._apply_event(Event.STATE_MATCHES if answer.standing is _CURRENT else Event.STATE_DIFFERS)
        header.state_epoch = answer.state_epoch
        header.has_lost_document |= not self._context.revisions.contains(answer.in_force)
        self.lost_entries.resharing.set_neighbours(answer.neighbours)
        self.lost_entries.set_unbound_peers(answer.unbound_peers)
        if answer.state_epoch > header.recovery_epoch:  # A recovering registry may lack a neighbour.
            committed.unlinked_epochs.on_neighbours_listed(epoch, answer.unreported)
        if header.restored_epoch or not committed.is_in_force:
            self._drop_held_ends()
        header.awaits_consent &= answer.standing is _CURRENT or bool(header.restored_epoch)
        self.copier = LinkCopier(self._context)
        if committed.held_revision.number and not answer.state_epoch:
            header.unrecorded_states += ((committed.held_revision, None),)
        links = {
            peer: Link(
                UNKNOWN_END,
                link.peer if committed.is_in_force else UNKNOWN_END,
                LinkState.UNVERIFIED,
                link.recovery_key,
                link.peer_epoch,
                link.verified_epoch if link.state else header.held_epoch,
            )
            for peer, link in committed.links.items()
            if not link.is_assumed
        }
        is_absent = header.standing is _CURRENT and not header.state_epoch
        header.is_removed = is_absent and (header.is_removed or bool(reported[1]))
        committed.reset_state(answer.in_force, {} if is_absent else links)

    def on_foreign_entry(self, epoch: int) -> None:
        """Another disk of this member has sent the report or the vote that `epoch` refers to."""
        self._context.counters["rejoin_count"] += self._header.standing is not _UNREPORTED
        self.on_gap(epoch)

    def add_links(self, peers: dict[str, bool]) -> None:
        """Add an unverified link to each of `peers` that has none. With False, the own end has no cell."""
        committed = self._committed
        for peer, may_share in peers.items():
            committed.unlinked_epochs.on_possible_link(peer)
            if (link := committed.links.get(peer)) is None or link.is_assumed:
                empty = LinkEnd(committed.get_index(NO_REVISION).get_declaration(peer), ())
                own = UNKNOWN_END if may_share else empty
                committed.set_link(peer, Link(own, UNKNOWN_END, LinkState.UNVERIFIED))
                if may_share and self._header.unchecked_epoch and peer not in committed.held_ends:
                    held = HeldEnds(self._header.unchecked_epoch, (), self._header.state_epoch)
                    committed.held_ends.put(peer, held.add_ends([committed.links[peer].own]))

    def on_contradiction(self, peers: set[str]) -> None:
        """A proof on the revisions in force uses the links to `peers`. Suspending one of them ends it."""
        committed = self._committed
        for peer in sorted(peers.intersection(committed.link_digests)):
            self.lost_entries.on_contradiction(peer, self.copier.replies.get(peer))
        if committed.contradicting.isdisjoint(peers) and not self._header.lost_revision:
            committed.contradicting.update(sorted(peers.intersection(committed.link_digests))[:1])

    def on_new_state(self, epoch: int) -> None:
        header = self._header
        self.lost_entries.on_new_state()
        # A recovered registry may not have named every neighbour of the lost state.
        if not header.state_epoch or (
            header.standing is _LOST and header.state_epoch <= header.recovery_epoch
        ):
            header.admitted_epoch = epoch
        header.state_epoch, header.unrecorded_states, header.is_removed = epoch, (), not epoch
        self._apply_event(Event.NEW_STATE)

    def on_update_applied(self, update: Update, first_epoch: int) -> None:
        """`first_epoch` is the first one that `update` has added."""
        header = self._header
        if header.standing is not _UNREPORTED:
            self._committed.fingerprint = update.fingerprint
            if (header.standing, header.state_epoch) != (update.standing, update.state_epoch):
                self.on_foreign_entry(first_epoch)
        self._check_revisions(update, first_epoch)

    def build_summary(self) -> StateSummary | None:
        """Return the summary for the next sync, if the leader needs one."""
        committed, header = self._committed, self._header
        if not (self.is_report_due or (committed.is_in_force and committed.fingerprint == b"")):
            return None
        key = derive_recovery_key(header.secret, header.shared_generation)
        summary = committed.build_summary(header.in_force, committed.index, header.values, key, is_whole=True)
        return replace(summary, held_epoch=header.held_epoch, is_restored=bool(header.restored_epoch))

    # Lost revisions

    def _find_later_revision(self, update: Update, first_epoch: int) -> int:
        """Return the number of a revision from a disk that ran after this store's last update, or 0.

        Revision numbers repeat after a lost disk, so only the epochs order the revisions of two disks.
        """
        header, revisions = self._header, self._context.revisions
        if header.has_unchecked_replacement and not header.is_replacement_dated:
            return 0
        later = []
        if update.state_epoch >= first_epoch and update.in_force.whole != self._known_in_force:
            later.append(update.in_force)
        # A recovering registry dates a saved revision by its report, which may be a delayed one.
        if (update.saved_epoch or 0) > first_epoch and not self._was_unreported:
            later.append(update.saved)
        return max((each.number for each in later if not revisions.contains(each)), default=0)

    def _check_revisions(self, update: Update, first_epoch: int) -> None:
        header, revisions = self._header, self._context.revisions
        is_later = header.state_epoch != update.state_epoch < max(header.state_epoch, header.held_epoch)
        is_outdated = update.standing is _UNREPORTED and is_later  # The report will replace that record.
        named = [] if is_outdated else [update.in_force, update.refuted, update.saved]
        if is_outdated and (update.saved_epoch or 0) > max(header.state_epoch, header.held_epoch):
            named.append(update.saved)  # A restore keeps it from the replaced registry.
        has_repeats = not header.lost_revision and revisions.restore_repeats(named)
        lost = max([each.number for each in named if revisions.is_missing(each)], default=0)
        is_new_loss = lost > header.lost_revision and lost >= max(header.replacement, header.in_force.number)
        if later := 0 if is_outdated else self._find_later_revision(update, first_epoch):
            lost, is_new_loss = max(lost, later, header.lost_revision), True
            header.has_unchecked_replacement, header.loss_cause = False, ""
            header.replacement = header.replacement_epoch = header.replacement_answer_epoch = 0
            self._has_undated_replacement = False
        if is_new_loss or has_repeats or self._is_restored:
            self._record_disclosure_loss(update)
        if is_new_loss:
            self._context.counters["lost_revision_count"] += 1
            header.lost_revision = lost
            self._context.transaction.require_sync()  # `backup` reads the loss from the disk.
            # A recovering registry may name revisions from before a replacement that has no state yet.
            is_recovering = update.standing is _UNREPORTED or self._was_unreported
            is_old = is_recovering and header.replacement and not header.state_epoch
            epochs = {update.saved.number: update.saved_epoch, update.in_force.number: update.state_epoch}
            replaced_epoch = max(header.replacement_epoch, header.replacement_answer_epoch)
            is_replaced = 0 < (epochs.get(lost) or 0) <= replaced_epoch
            if (header.has_unchecked_replacement or is_old or is_replaced) and not self._is_restored:
                if lost >= revisions.saved.number:
                    revisions.save(revisions.saved_document, lost + 1, None)
                header.lost_revision, header.replacement = 0, revisions.saved.number
                self.lost_entries.on_loss_replaced()
            last_epoch = first_epoch - 1 if header.lost_revision else header.replacement_epoch - 1
            self.lost_entries.decisions.discard_until(last_epoch if self._is_checked else self._stored_epoch)
        is_recorded = any(each.number >= header.replacement and revisions.contains(each) for each in named)
        # A registry without an epoch may stand in for one that knows the earlier disks.
        header.has_unchecked_replacement &= not (self._is_restored or (is_recorded and update.epoch))
        header.is_replacement_dated |= header.has_unchecked_replacement and bool(update.epoch)
        # A later run must not date it, because another disk may have saved revisions between the runs.
        if self._has_undated_replacement and update.epoch:
            header.replacement_answer_epoch, self._has_undated_replacement = update.epoch, False
        if self._is_restored:
            self._context.transaction.delete(RESTORED_KEY)
            self._disclosure_origin = None
            self.lost_entries.decisions.discard_until(inf)
            if update.standing is _UNREPORTED or not update.epoch:
                self.lost_entries.on_unconfirmed_restore(self._stored_epoch)
        self._is_checked, self._is_restored = True, False
        self._was_unreported, self._known_in_force = update.standing is _UNREPORTED, update.in_force.whole

    @property
    def has_unknown_channels(self) -> bool:
        return self._is_restored or (self._header.standing is not _CURRENT and bool(self._header.state_epoch))

    def describe_loss(self) -> str:
        return (
            f"the store of {self._context.operator!r} lacks revision {self._header.lost_revision}, "
            f"{self._header.loss_cause or 'which the registry names'}: "
            "restore a newer backup, or replace the whole document"
        )

    def prepare_save(
        self,
        document: Document,
        is_replacement: bool,
        kept: Collection[str],
        is_confirmed: bool,
        is_unsharing: bool,
    ) -> int:
        """Return the revision number for `document`, or raise if it may not be saved."""
        header, revisions = self._header, self._context.revisions
        if self._is_restored:
            raise UndecidedError(
                f"the store of {self._context.operator!r} was restored and has reached no coordinator yet, "
                "so it may lack revisions and the next revision number is unknown; nothing was saved"
            )
        if header.lost_revision and not is_replacement:
            raise ConflictError(self.describe_loss())
        number = max(revisions.saved.number, header.lost_revision) + 1
        is_recovery = bool(header.lost_revision) or not (self._is_checked and self._committed.is_in_force)
        epoch = max(header.applied_epoch + (not self._is_checked), header.unchecked_epoch + 1)
        self.lost_entries.record_decisions(document, epoch, is_replacement, kept, is_confirmed, is_unsharing)
        self.lost_entries.record_removals(document, epoch, number, is_confirmed or not is_replacement)
        self.lost_entries.on_save(document, is_replacement, is_recovery, kept, is_confirmed)
        if is_replacement:
            row = _Replacement(header.applied_epoch + (not self._is_checked), tuple(kept), is_confirmed)
            self._context.transaction.put(_REPLACEMENT_KEY, row)
            header.replacement_epoch = header.applied_epoch
            header.is_replacement_dated = self._is_checked and bool(header.applied_epoch)
            header.replacement_answer_epoch = 0
            self._has_undated_replacement = not header.is_replacement_dated
        if is_replacement and is_recovery:
            header.has_unchecked_replacement = True
            header.lost_revision, header.loss_cause, header.replacement = 0, "", number
        return number

    # Lost state

    def needs_new_revision(self, has_proof: bool) -> bool:
        """Return whether to save the document again, since the revision in force gets no new verdict."""
        header, saved = self._header, self._context.revisions.saved
        if header.lost_revision or not saved.number:
            return False
        if header.standing is _LOST:
            return has_proof and not saved.is_newer_than(header.in_force)
        return needs_repeated_save(self._committed, saved)

    def step(self, now: float) -> float:
        """Copy the own ends of a lost state. Return when to step again, or `inf` once attempts may run."""
        committed, header = self._committed, self._header
        if committed.is_in_force and committed.held_ends:
            self._detect_old_disk()
        if committed.is_in_force or not committed.links or header.standing is _UNREPORTED:
            return inf
        if (wake_at := self.copier.step(now)) == inf and not header.state_epoch:
            self._apply_unrecorded_vote()
        return wake_at

    def _apply_unrecorded_vote(self) -> None:
        """Report a vote as the state, if the copies show that a lost epoch committed it."""
        committed, header = self._committed, self._header
        copies = {peer: link.own for peer, link in committed.links.items() if link.own.values}
        for revision, values in reversed(header.unrecorded_states) if copies else ():
            index = committed.get_index(revision)
            if values and all(
                end == build_end(index.get_declaration(peer), values) for peer, end in copies.items()
            ):
                self.on_gap(header.applied_epoch + 1)
                self.on_new_state(header.held_epoch + 1)
                committed.set_state(revision, values)
                return
