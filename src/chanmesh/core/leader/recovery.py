"""The registry's side of recovery. Unknown means offline, never absent, and no step here searches.

A leader without continuity cannot tell a restart from a rollback. Its *cold start* is an epoch that makes
every record uncertain. The report of an intact store replaces its record and makes it certain again. Until
then, the member's neighbours list it and pin their links to it. Once both records are certain, the link is
compared. A store that is old or marked reports too, but changes nothing: it adopts a certain record, and
beside an uncertain one only the commit of its operator's replacement ends the doubt.

A report is *accepted* at once, and *answered* when the member's neighbours have reported too, or after a
timeout. A restart at which every member is online therefore lists nobody. `models/recovery.pml` checks these
rules.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Mapping
from itertools import filterfalse
from math import inf

from chanmesh.core.leader.commit import CommitRule, is_joint_link
from chanmesh.core.leader.link_comparison import LinkComparison
from chanmesh.core.leader.listings import ListingTable
from chanmesh.core.leader.removals import (
    has_removed_state,
    is_readmitted,
    is_removed_state,
    record_linked_member,
)
from chanmesh.core.leader.rows import CONTRADICTED_EPOCH, ProofRecord, ProofRole
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.errors import ConflictError
from chanmesh.wire.control import RecoveryState, Report, ReportAnswer, ReportKind, StateSummary, Sync, Vote

BATCH_INTERVAL_S = 0.25
"""Each batch is an epoch, and changes the result of every hub whose neighbours it holds."""
MAX_STEP_MEMBER_COUNT = 1_000
"""Bounds the duration of one step. The next step continues a larger batch."""


class RegistryRecovery:
    def __init__(
        self, tables: LeaderTables, rule: CommitRule, list_member_names: Callable[[], Iterable[str]]
    ) -> None:
        self._registry, self._sessions, self._changes = tables.registry, tables.sessions, tables.changes
        self._rule, self._list_member_names = rule, list_member_names
        self.links = LinkComparison(tables, rule)
        self._listings = ListingTable(self._registry)
        self._pending: dict[str, None] = {}
        """The members whose last sync has a report or digests that a batch has yet to handle."""
        self._batch: deque[str] = deque()
        """The pending members of the running batch. Its answers follow all its reports."""
        self._accepted: dict[str, Report] = {}
        """The reports that await their answers."""
        self._due: deque[str] = deque()
        """The members whose answers may no longer have to wait."""
        self._awaited: defaultdict[str, dict[str, None]] = defaultdict(dict)
        """For each name, the members whose answers wait for its report."""
        self._unanswered: set[str] = set()
        """The members that had a record at this term's last cold start, and have had no answer since."""
        self._batch_at, self._is_answering = -inf, False

    # Cold starts

    def start_cold(self, highest_epoch: int, now: float) -> None:
        """Make every record uncertain, in an epoch above `highest_epoch`."""
        self._registry.announce_cold_start(highest_epoch)
        self._sessions.await_reports(now)
        self._accepted.clear()
        self.links.forget_all()
        self._unanswered = set(self._registry.records)
        self._sessions.add_recipients(self._sessions.sessions, is_broadcast=True)

    def shows_lost_epoch(self, operator: str, sync: Sync) -> bool:
        """Return whether `sync` shows a lost epoch that the last known loss does not account for."""
        registry = self._registry
        if sync.applied_epoch < max(registry.header.loss_epoch, 1):
            return False
        # If the registry knows both the epoch and the member, another `cluster_id` is the store's error.
        is_foreign = sync.cluster_id != registry.header.cluster_id and not registry.is_in_force(operator)
        return is_foreign or not registry.has_decided(sync.applied_epoch)

    def confirm_registry(self) -> None:
        """Give each record the certainty that it had before the cold starts since the last known loss."""
        registry, sessions = self._registry, self._sessions
        if registry.certainty == "behind":
            raise ConflictError(
                f"the registry lost epochs before epoch {registry.header.loss_epoch}: it was restored, or "
                "a replica or a member knows a later epoch; start the unreported members, or revoke them"
            )
        if registry.certainty == "confirmed":
            return
        uncertain = list(filterfalse(registry.is_certain, registry.records))
        registry.update_header(is_confirmed=True)
        for name in filter(registry.is_certain, self._listings.list_names()):
            self._listings.remove_name(name)
        for name in uncertain:
            self._schedule_members(self.links.take_unmatched(name))
        sessions.add_recipients(uncertain, is_broadcast=True)
        self._end_report_timeout()

    def list_uncertain_names(self) -> list[str]:
        """Return the members whose records are uncertain, and the other names that a member lists."""
        registry = self._registry
        return sorted({*filterfalse(registry.is_certain, registry.records), *self._listings.list_names()})

    def list_unreported_members(self) -> list[str]:
        """Return the members that may have channels although the registry has lost their records."""
        names = self._list_member_names() if self._registry.header.loss_epoch else ()
        return list(filterfalse(self._registry.has_reported, names))

    # Certainty

    def _end_listings(self, operator: str, joint: Collection[str] = ()) -> None:
        """The record of `operator` is certain again. Its links to `joint` were verified by both votes."""
        for lister in self._listings.remove_name(operator):
            if lister not in joint:
                self.links.check_end(lister, operator)
        self._schedule_members(self.links.take_unmatched(operator))
        self._due += self._awaited.pop(operator, ())
        self._sessions.republish((operator,))

    def _start_listings(self, operator: str) -> None:
        """The record of `operator` has become uncertain without a cold start."""
        registry = self._registry
        for peer in filter(registry.is_in_force, self._list_possible_peers(operator)):
            self._listings.add_uncertain(peer, (operator,))
        self._sessions.republish((operator,))

    def _list_possible_peers(self, operator: str) -> list[str]:
        """Return the names that may hold a link to `operator`."""
        registry = self._registry
        names = {*(registry.find_neighbours(operator) or ()), *registry.list_members_naming(operator)}
        if not registry.has_neighbours(operator):
            names.update(filterfalse(registry.has_neighbours, registry.records))
        return sorted(names.union(self.links.list_holders(operator)).difference((operator,)))

    def on_committed(self, votes: Mapping[str, Vote], uncertain: Iterable[str]) -> None:
        """`uncertain` has the voters whose records the commit of `votes` has made certain."""
        for operator in uncertain:
            joint = {peer for peer in votes[operator].links if is_joint_link(operator, peer, votes)}
            self._end_listings(operator, joint)
        for operator, vote in votes.items() if self._registry.may_be_uncertain else ():
            self._listings.add_uncertain(operator, vote.links)
            if vote.summary is not None and vote.summary.neighbours is not None:
                self._list_neighbours(operator, vote.summary.neighbours)

    def _list_neighbours(self, operator: str, neighbours: Collection[str]) -> None:
        """A listed name with a record may hold a link although `operator` shares no cell with it."""
        listed = self._registry.get_record(operator).unreported
        unrecorded = set(filterfalse(self._registry.records.__contains__, listed))
        self._listings.remove_listings(operator, sorted(unrecorded.difference(neighbours)))
        self._listings.add_uncertain(operator, neighbours)

    # Removals

    def remove_member(self, operator: str, is_announced: bool = True) -> None:
        self._changes.drop_change(operator)
        self._listings.remove_member(operator)
        self.links.forget_member(operator)
        self._unanswered.discard(operator)
        self._registry.remove_member(operator, is_announced)
        if self._registry.is_certain(operator):
            self._end_listings(operator)

    def readmit_member(self, operator: str) -> None:
        """A name that counts as absent only because of its removal stays absent until it commits a state."""
        registry = self._registry
        if operator in registry.removed and registry.get_reset_epoch(operator) < registry.certainty_epoch:
            registry.update_record(operator)

    def set_removal(self, operator: str, epoch: int, is_current: bool) -> None:
        """Drop the record of `operator` if the removal has outdated it. That record must be uncertain."""
        registry, record = self._registry, self._registry.get_record(operator)
        was_certain = registry.is_certain(operator)
        registry.removal_epochs[operator] = epoch
        (registry.removed.add if is_current else registry.removed.discard)(operator)
        is_linked = is_readmitted(registry, operator, record.linked_epoch)
        is_removed = is_current and operator in registry.records and not is_linked
        if is_removed or has_removed_state(registry, operator):
            self.remove_member(operator, is_announced=False)
            if is_linked:
                record_linked_member(registry, operator, record.linked_epoch)
        if was_certain != registry.is_certain(operator):
            (self._start_listings if was_certain else self._end_listings)(operator)

    # Reports

    def on_sync(self, operator: str, sync: Sync) -> None:
        if sync.report or sync.summary or sync.link_digests or self.links.has_unverified(operator):
            self._pending[operator] = None
        if sync.link_report is not None and self._holds_record(operator, sync):
            self.links.add_report(operator, sync.link_report)
            self._schedule_members(self.links.take_unmatched(operator))

    def _holds_record(self, operator: str, sync: Sync) -> bool:
        """Return whether the sender of `sync` and the registry agree on its state, outside a recovery."""
        registry = self._registry
        is_current = (
            sync.recovery_state is registry.get_recovery_state(operator) is not RecoveryState.UNREPORTED
        )
        return is_current and sync.cluster_id == registry.header.cluster_id

    def _schedule_members(self, operators: Iterable[str]) -> None:
        self._pending.update(dict.fromkeys(operators))

    def _end_report_timeout(self) -> None:
        self._sessions.stop_awaiting_reports()
        self._awaited.clear()
        self._due += self._accepted

    def step(self, now: float) -> float:
        """Handle the reports and digests of the pending members. Return when to step again."""
        sessions = self._sessions
        is_busy = self._batch or (self._is_answering and self._due)
        if self._pending and now >= self._batch_at and not is_busy:
            self._batch, self._pending, self._batch_at = deque(self._pending), {}, now + BATCH_INTERVAL_S
        if (deadline := sessions.report_deadline) is not None and not self._pending:
            has_unknown_members = self._registry.certainty == "behind" or not self._registry.records
            if now >= deadline or not (self._unanswered or has_unknown_members):
                self._end_report_timeout()
        for operator in _take_share(self._batch):
            if self._handle_sync(operator):
                self._due.append(operator)
        # A member that has yet to connect may know a later epoch, if the clock has gone back.
        answer_at = now if self._batch else max(now, sessions.answer_deadline)
        self._is_answering = not self._batch and answer_at == now
        for operator in _take_share(self._due) if self._is_answering else ():
            self._answer_if_due(operator)
        batch_at = max(now, self._batch_at) if self._pending else sessions.report_deadline or inf
        return min(batch_at, answer_at if self._batch or self._due else inf)

    def finish_step(self) -> None:
        for operator in self._listings.write_lists():
            self._rule.record_release(operator, self._registry.open_epoch().epoch)

    def _handle_sync(self, operator: str) -> bool:
        """Return whether the last sync of `operator` has a report that is accepted and not answered."""
        registry, record = self._registry, self._registry.get_record(operator)
        accepted, session = self._accepted.pop(operator, None), self._sessions.sessions.get(operator)
        if session is None or not session.is_confirmed:
            return False
        sync, report = session.sync, session.sync.report
        state_epoch = record.state_epoch if registry.has_decided(record.state_epoch) else 0
        minimum_epoch = max(registry.header.base_epoch, record.report_epoch, state_epoch)
        if sync.applied_epoch < minimum_epoch or sync.cluster_id != registry.header.cluster_id:
            return False  # It is about to learn something that outdates this sync.
        if report is None:
            if self._holds_record(operator, sync) and sync.state_epoch == record.state_epoch:
                self._handle_current_sync(operator, sync)
            return False
        if not _is_repeated(accepted, report) and not self._accept_report(operator, sync, report):
            return False
        self._accepted[operator] = report
        if report.kind in (ReportKind.HELD, ReportKind.ADOPTED):
            self.links.set_unverified(operator, sync)
        if report.kind is ReportKind.HELD:
            self.links.add_report(operator, sync.link_report)
        if registry.is_certain(operator):
            self._end_listings(operator)
        return True

    def _handle_current_sync(self, operator: str, sync: Sync) -> None:
        registry, record, summary = self._registry, self._registry.get_record(operator), sync.summary
        lacks_rows = record.state_epoch and not record.is_lost and operator not in registry.shared_records
        if lacks_rows and summary is not None and _is_whole(summary) and summary.in_force == record.in_force:
            self._store_summary(operator, record.state_epoch, summary)
            self._list_neighbours(operator, summary.neighbours or ())
            self._sessions.add_recipients((operator,))
        self.links.set_unverified(operator, sync)
        self.links.verify_links(operator)
        if not registry.is_certain(operator) and sync.applied_epoch >= registry.get_head_epoch(operator):
            # No digest of an uncertain member is compared, but a link to an absent name needs none.
            for peer in filter(registry.is_absent, sync.link_digests):
                registry.open_entry(operator).verified_links[peer] = b""
        self._sessions.republish(sync.link_digests)  # The directory calls a name without an entry absent.

    def _accept_report(self, operator: str, sync: Sync, report: Report) -> bool:
        """Update the record from `report`. Return False if the report lacks rows that the registry needs."""
        registry, record, summary = self._registry, self._registry.get_record(operator), report.summary
        was_certain = registry.is_certain(operator)
        has_state = report.kind in (ReportKind.HELD, ReportKind.ADOPTED) and report.state_epoch > 0
        if has_state and (summary is None or not (summary.stamp == record.stamp or _is_whole(summary))):
            return False
        self.links.forget_member(operator)
        if report.kind.is_authoritative and not was_certain:
            is_kept = has_state and not is_removed_state(registry, operator, report.state_epoch)
            self._replace_record(operator, sync, report, summary if is_kept else None)
        elif (
            summary is not None and report.kind is ReportKind.HELD and self._has_same_state(operator, report)
        ):
            self._store_summary(operator, report.state_epoch, summary, report.stamp_epoch)
        elif report.kind is ReportKind.CONTRADICTED or not (has_state or registry.has_neighbours(operator)):
            registry.update_record(operator, certain_epoch=CONTRADICTED_EPOCH)
            self._start_listings(operator)
        is_held = report.kind is ReportKind.HELD and self._has_same_state(operator, report)
        registry.update_record(operator, is_lost=not (is_held or registry.is_absent(operator)))
        if is_held and sync.link_report is not None and not was_certain:
            self._record_links(operator, sync.link_report.digests | sync.link_digests, report)
        self._due += self._awaited.pop(operator, ())
        return True

    def _has_same_state(self, operator: str, report: Report) -> bool:
        record, summary = self._registry.get_record(operator), report.summary
        is_equal = summary is not None and (report.state_epoch, summary.in_force) == (
            record.state_epoch,
            record.in_force,
        )
        return is_equal and record.state_epoch > 0

    def _replace_record(
        self, operator: str, sync: Sync, report: Report, summary: StateSummary | None
    ) -> None:
        known = self._changes.get_last_saved(operator)
        if summary is None:
            self._registry.clear_state(operator)
        else:
            self._store_summary(operator, report.state_epoch, summary, report.stamp_epoch)
        saved_epoch = (
            known.epoch if known.revision.identifier == sync.saved.identifier else report.saved_epoch
        )
        self._changes.replace_change(operator, sync.saved, saved_epoch)

    def _store_summary(
        self, operator: str, state_epoch: int, summary: StateSummary, stamp_epoch: int = 0
    ) -> None:
        registry, record = self._registry, self._registry.get_record(operator)
        stamp_epoch = record.stamp_epoch if summary.stamp == record.stamp else stamp_epoch
        registry.set_in_force(operator, state_epoch, summary, stamp_epoch or registry.next_epoch)

    def _record_links(self, operator: str, digests: Mapping[str, bytes], report: Report) -> None:
        """Tell the registry, and each peer whose state is lost, that `operator` holds a link to that peer."""
        registry = self._registry
        for peer in filterfalse(registry.is_certain, digests):
            if registry.get_recovery_state(peer) is RecoveryState.LOST:
                registry.open_entry(peer).possible_links[operator] = True
        for peer in [name for name, digest in digests.items() if digest and not registry.is_in_force(name)]:
            was_certain = registry.is_certain(peer)
            # A link that is not verified may have outlasted the removal of `peer` by any number of epochs.
            if record_linked_member(registry, peer, report.link_epochs.get(peer, report.held_epoch)):
                self._sessions.republish((peer,))
                if was_certain:
                    self._start_listings(peer)

    def _answer_if_due(self, operator: str) -> None:
        registry, session = self._registry, self._sessions.sessions.get(operator)
        if session is None or not _is_repeated(self._accepted.get(operator), session.sync.report):
            return  # A later batch handles the member's next sync.
        sync = session.sync
        neighbours = registry.find_neighbours(operator) or ()
        linked = tuple(sync.link_report.digests) if sync.link_report else ()
        if self._sessions.report_deadline is not None:
            # Any member may be a neighbour of a state that is uncertain and lost.
            has_unknown_neighbours = not registry.is_certain(operator)
            awaited = next(filter(self._is_awaited, (*neighbours, *linked)), None)
            if awaited is not None:
                self._awaited[awaited][operator] = None
                return
            if has_unknown_neighbours and registry.certainty == "behind":
                return
        self._answer_report(operator, sync, self._accepted.pop(operator))
        self._list_neighbours(operator, neighbours)
        self._listings.add_uncertain(operator, linked)

    def _is_awaited(self, name: str) -> bool:
        registry = self._registry
        if registry.is_certain(name) or name in self._accepted or registry.has_reported(name):
            return False
        return name in registry.records or registry.certainty == "behind"

    def _answer_report(self, operator: str, sync: Sync, report: Report) -> None:
        registry, entry = self._registry, self._registry.open_entry(operator)
        if not registry.has_reported(operator) and sync.link_report is not None:
            self.links.check_all_ends(operator, sync.link_report)
        is_dated = report.kind.is_authoritative
        registry.update_record(operator, report_epoch=entry.epoch, held_epoch=report.held_epoch * is_dated)
        record, is_certain = registry.get_record(operator), registry.is_certain(operator)
        state = registry.get_recovery_state(operator)
        entry.answer = ReportAnswer(
            report.gap_id, state, record.state_epoch, record.in_force, record.stamp, is_certain
        )
        entry.refuted, entry.unreported, entry.deferrers = record.refuted, record.unreported, record.deferrers
        registry.resend_exclusions(operator)
        if record.is_lost or (report.has_missed_entries and record.state_epoch):
            named = set(registry.find_neighbours(operator) or ())
            entry.possible_links |= {
                peer: peer in named or not is_certain
                for peer in self._list_possible_peers(operator)
                if peer in registry.records and not registry.is_absent(peer)
                if record.is_lost or self.links.may_hold_link(peer, operator)
            }
        if record.is_lost:
            self._rule.record_state_write(operator, entry.epoch)
        self._unanswered.discard(operator)
        self._sessions.republish((operator,))

    # Contradictions

    def select_suspensions(self, proof: ProofRecord) -> dict[str, tuple[str, ...]]:
        """Return the peers that each participant may suspend, if `proof` holds on the revisions in force.

        That needs an unverified link whose ends come from different histories. The end with the older store
        suspends it, but one that followed an old registry does so before one whose epochs that had lost.
        """
        if any(role in (ProofRole.OWNER, ProofRole.VOID) for role, _ in proof.members.values()):
            return {}
        registry, sessions = self._registry, self._sessions.sessions
        epochs = {name: registry.get_record(name).held_epoch for name in proof.members}
        lost_epoch = min((each for each in epochs.values() if not registry.has_decided(each)), default=inf)
        ranks = {
            name: (0 if epoch > lost_epoch and registry.has_decided(epoch) else epoch, name)
            for name, epoch in epochs.items()
        }
        links = {
            name: tuple(peer for peer in sessions[name].sync.link_digests if ranks.get(peer, rank) > rank)
            for name, rank in ranks.items()
        }
        return {name: peers for name, peers in links.items() if peers}


def _is_whole(summary: StateSummary) -> bool:
    return summary.record is not None and summary.neighbours is not None


def _is_repeated(accepted: Report | None, report: Report | None) -> bool:
    if accepted is None or report is None:
        return False
    return (accepted.gap_id, accepted.kind) == (report.gap_id, report.kind)


def _take_share(members: deque[str]) -> list[str]:
    """Remove and return the members that one step handles."""
    return [members.popleft() for _ in range(min(len(members), MAX_STEP_MEMBER_COUNT))]
