"""Applies the registry's log to the committed state, and detects the gaps in it."""

from math import inf

from msgspec.structs import replace

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.held.results import HeldReporter
from chanmesh.core.agent.link.sealing import open_exclusion, open_link_update
from chanmesh.core.agent.link.state import UNKNOWN_END, Link, LinkEnd, LinkState
from chanmesh.core.agent.recovery import StoreRecovery
from chanmesh.core.agent.storage.attribution import MoveAttribution
from chanmesh.core.agent.storage.history import Entry
from chanmesh.core.agent.storage.pending_results import PendingResults
from chanmesh.core.agent.storage.rows import LinkChange, Listing
from chanmesh.errors import PeerProtocolError
from chanmesh.model.retuning import Move
from chanmesh.wire.control import ALL_MEMBERS, NO_REVISION, UNSEALED_UPDATE, LogEntry, Update


def _get_verdict(entry: Entry) -> object:
    return entry.revision, entry.values, entry.refuted_revision, entry.excluded


class LogReplayer:
    def __init__(self, context: AgentContext, recovery: StoreRecovery, held: HeldReporter) -> None:
        self._context = context
        self._operator = context.operator
        self._committed = context.committed
        self._counters = context.counters
        self._history = context.history
        self._recovery = recovery
        self._held = held
        self._pending = PendingResults(context.transaction, context.history)

    def apply_update(self, update: Update) -> bool:
        """`update.previous_epoch` must be applied. Return whether open attempts and proofs are void."""
        committed, header = self._committed, self._committed.header
        applied, state = header.applied_epoch, (header.state_epoch, header.refuted)
        self._recovery.check_update(update)
        is_diverged = bool(applied) and (
            update.cluster_id != header.cluster_id
            or (update.is_diverged and update.previous_epoch == applied)
        )
        if is_diverged or update.truncated_epoch > applied:
            self._counters["new_history_count" if is_diverged else "rejoin_count"] += 1
            # The entries of another history, before its cold start, do not continue this store's state.
            cold_epoch = max((epoch for epoch, name in update.resets if name == ALL_MEMBERS), default=inf)
            has_missed_entries = any(applied < entry.epoch < cold_epoch for entry in update.entries)
            self._recovery.open_gap(applied + 1, has_missed_entries or update.truncated_epoch > applied)
        elif header.gap is None and self._is_removal_unannounced(update):
            self._history.append(Entry(applied + 1))
        verdicts = [each for each in update.verdicts if is_diverged or each[0] > applied]
        self._history.add_verdicts((max(epoch, applied + 1), verdict) for epoch, verdict in verdicts)
        is_removed = bool(update.entries or update.resets) and self._apply_entries(update, applied)
        if update.stamp in committed.candidates:  # The log lacks the epoch that committed that vote.
            self._recovery.open_gap(applied + 1)
            self._commit_candidate(update.stamp, LogEntry(update.state_epoch))
        self._history.bounds.record_plan(committed.restrictions.plan, max(update.epoch, applied))
        if update.epoch > applied or update.cluster_id != header.cluster_id:
            header.cluster_id, header.applied_epoch = update.cluster_id, update.epoch
            if header.refuted != update.refuted:
                self._pending.discard_entries()  # They show a refutation of a history that was lost.
            header.refuted = update.refuted
        if state != (header.state_epoch, header.refuted):
            # Otherwise a crash and a lost registry would take back a result that the operator acts on.
            self._context.transaction.require_sync()
        self._recovery.on_update_applied(update, applied + 1)
        return is_removed or is_diverged or committed.has_missed_entries

    def _is_removal_unannounced(self, update: Update) -> bool:
        """A registry that learns a removal from a copy drops the member's record, and its log with it."""
        header = self._committed.header
        is_dropped = header.state_epoch and not update.state_epoch and update.epoch > header.applied_epoch
        return bool(is_dropped) and all(name != self._operator for _, name in update.resets)

    def _apply_entries(self, update: Update, applied: int) -> bool:
        """Return whether an epoch took this member out of force."""
        committed, is_removed = self._committed, False
        entries = {entry.epoch: entry for entry in update.entries}
        resets: dict[int, list[str]] = {}
        for epoch, operator in update.resets:
            resets.setdefault(epoch, []).append(operator)
        for epoch in sorted(each for each in entries.keys() | resets.keys() if each > applied):
            operators, entry = resets.get(epoch, []), entries.get(epoch) or LogEntry(epoch)
            if ALL_MEMBERS in operators:
                self._pending.discard_entries()  # A lost answer may have completed them on another disk.
            elif operators:
                self._release_unanswered_results(epoch)
            if self._operator in operators:
                is_removed = True
                self._history.bounds.record_removal(epoch)
                is_replayed = entry.complete_after is not None and entry.complete_after <= applied
                self._drop_state(epoch if is_replayed else applied + 1)
            if ALL_MEMBERS in operators:
                self._recovery.open_gap(epoch, has_missed_entries=False)
            dropped = [peer for peer in operators if peer in committed.links]
            for peer in dropped:
                committed.set_link(peer, None)
            if dropped or epoch in entries or (operators and committed.header.gap is not None):
                self._apply_entry(entry, update)
        return is_removed

    def _release_unanswered_results(self, epoch: int) -> None:
        """The answer omits a member that `epoch` removes, so the earlier results list every neighbour."""
        if self._pending.last_entry is not None and self._committed.is_in_force:
            self._pending.release_entries(self._committed.index.declarations)
            self._history.append(Entry(epoch))
        self._pending.discard_entries()

    def _drop_state(self, first_epoch: int) -> None:
        """This member was removed, and has no results from `first_epoch` on."""
        committed = self._committed
        self._history.append(Entry(first_epoch))
        self._recovery.on_state_removed()
        committed.reset_state(NO_REVISION, {})
        committed.set_listing(Listing())
        committed.header.refuted = NO_REVISION
        committed.close_epoch(first_epoch)

    def _apply_entry(self, entry: LogEntry, update: Update) -> None:
        committed, header, recovery = self._committed, self._committed.header, self._recovery
        if committed.has_missed_entries:
            self._pending.discard_entries()
        if entry.answer is not None:
            recovery.apply_answer(entry.answer, entry, update)
            if header.gap is None and not committed.is_in_force:
                self._history.bounds.record_removal(entry.epoch)  # The missed epochs may include one.
        if not entry.votes.keys() <= committed.candidates.keys():
            recovery.on_foreign_entry(header.applied_epoch + 1)
        elif entry.verified_links and committed.is_in_force and self._has_foreign_digest(entry):
            recovery.on_foreign_entry(entry.epoch)
        if not committed.has_missed_entries:
            self._apply_links(entry)
        moves: list[Move] = []
        for vote_id in entry.votes:
            if vote_id in committed.candidates:
                moves += self._commit_candidate(vote_id, entry)
        if entry.unreported is not None or entry.deferrers is not None:
            lists = {"unreported": entry.unreported, "deferrers": entry.deferrers}
            changes = {name: names for name, names in lists.items() if names is not None}
            committed.set_listing(replace(committed.listing, **changes))
        for peer, exclusion in entry.exclusions.items():
            if exclusion is None:
                committed.exclusions.remove(peer)
            elif header.state_epoch:
                own = committed.index.get_declaration(peer)
                committed.exclusions.put(peer, open_exclusion(exclusion, own, peer, self._operator))
        if entry.refuted is not None:
            header.refuted = entry.refuted
        is_known = committed.is_in_force and not update.is_diverged and self._is_recorded(entry.epoch, update)
        if header.gap is None or is_known:
            self._record_result(self._build_result(entry.epoch, tuple(moves), entry.refuted_count))
        else:
            self._pending.discard_entries()  # The last one would stand for this epoch too.
        committed.close_epoch(entry.epoch)

    def _is_recorded(self, epoch: int, update: Update) -> bool:
        """Return whether the registry had this store's state before `epoch`."""
        return update.stamp == self._committed.header.stamp and update.stamp_epoch < epoch

    def _has_foreign_digest(self, entry: LogEntry) -> bool:
        """A later disk may have reported it, with a copied end that no log has. It gave other results."""
        digests, verified = self._committed.link_digests, entry.verified_links.items()
        return any(digest and digests.get(peer, digest) != digest for peer, digest in verified)

    def _apply_links(self, entry: LogEntry) -> None:
        committed = self._committed
        for peer, digest in entry.verified_links.items():
            if peer in committed.link_digests and not digest:
                committed.set_link(peer, None)
            elif committed.is_in_force and committed.link_digests.get(peer) == digest:
                committed.set_link(peer, replace(committed.links[peer], state=LinkState.VERIFIED))
        self._recovery.add_links(entry.possible_links)
        for peer in entry.differing_links:
            self._unverify_link(peer)
        for peer, sealed in entry.link_updates.items():
            self._apply_link_update(peer, sealed, entry)

    def _unverify_link(self, peer: str) -> None:
        link = self._committed.links.get(peer) or Link(UNKNOWN_END, UNKNOWN_END)
        self._committed.set_link(peer, replace(link, state=LinkState.UNVERIFIED))

    def _open_end(self, link: Link, sealed: bytes, peer: str, entry: LogEntry) -> LinkEnd:
        return open_link_update(link, sealed, peer, self._operator)

    def _apply_link_update(self, peer: str, sealed: bytes, entry: LogEntry) -> None:
        link = self._committed.links.get(peer)
        if link is None and self._committed.is_in_force:
            self._unverify_link(peer)  # Only `peer` holds this link.
        if link is None or link.state is LinkState.UNVERIFIED:
            return
        try:
            end = self._open_end(link, sealed, peer, entry)
            link = Link(link.own, end, link.state, entry.stamps.get(peer, b""), entry.epoch)
            self._counters["link_update_count"] += 1
        except PeerProtocolError:
            link = replace(link, state=LinkState.UNVERIFIED)
            self._counters["link_update_count" if sealed == UNSEALED_UPDATE else "bad_link_update_count"] += 1
        self._committed.set_link(peer, link)

    def _commit_candidate(self, vote_id: bytes, entry: LogEntry) -> list[Move]:
        committed, header = self._committed, self._committed.header
        candidate = committed.candidates[vote_id]
        committed.candidates.remove(vote_id)
        joint = set(entry.votes.get(vote_id, ()))
        links = {peer: self._build_link(peer, each, joint, entry) for peer, each in candidate.links.items()}
        if committed.tracker.lacks_state:  # A possible link may have arrived since the vote.
            links = {**committed.links, **links}
        attribution = None
        if (values := candidate.values) is not None:
            attribution = MoveAttribution(committed, links, candidate.revision != header.in_force)
            self._recovery.on_state_committed(candidate.revision, vote_id, entry.epoch)
            committed.set_state(candidate.revision, values)
            header.plan_check = candidate.plan_check
        for peer, link in links.items():
            committed.set_link(peer, link)
        if attribution is None:
            return []
        moves = attribution.explain_moves()
        self._counters["retuned_cell_count"] += len(moves)
        return moves

    def _build_link(
        self, peer: str, change: LinkChange | None, joint: set[str], entry: LogEntry
    ) -> Link | None:
        if change is None:
            return None
        base = self._committed.links.get(peer)
        if change.peer is not None and (change.needs_peer or peer in joint):
            return Link(change.own, change.peer, LinkState.VERIFIED, entry.stamps.get(peer, b""), entry.epoch)
        if base is None or base.is_assumed:
            return base
        # The peer of a pinned link is not given the new end.
        return replace(base, own=change.own, state=LinkState.UNVERIFIED if base.state else base.state)

    def _build_result(self, epoch: int, moves: tuple[Move, ...], refuted_count: int) -> Entry:
        committed, header = self._committed, self._committed.header
        if committed.is_in_force:
            lists = (committed.list_unbound(), committed.list_excluded(), committed.list_unverified())
            time = self._context.wall_clock() if moves else None
            entry = Entry(
                epoch, header.in_force.number, header.values, *lists, header.refuted.number, moves, time
            )
            entry = self._held.add_held_entries(
                replace(
                    entry,
                    outside_band_plan=header.plan_check.outside_cells,
                    conflicts=committed.list_conflicts(),
                )
            )
        else:
            entry = Entry(epoch, refuted_revision=header.refuted.number)
        return replace(entry, refuted_count=refuted_count)

    def _record_result(self, entry: Entry) -> None:
        if self._committed.header.gap is not None:
            self._pending.add_entry(entry)
            return
        # A registry that has lost epochs drops refutations without an entry in the log.
        if (last := self._pending.last_entry) and _get_verdict(last) == _get_verdict(entry):
            self._pending.release_entries(entry.unverified)
        self._pending.discard_entries()
        self._history.append(entry)
