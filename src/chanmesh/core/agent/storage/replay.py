"""Applies the registry's log to the committed state, and detects the gaps in it."""

from collections.abc import Iterator
from contextlib import suppress

from msgspec.structs import replace

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.guard import iterate_violated
from chanmesh.core.agent.link.key_delivery import KeyDelivery
from chanmesh.core.agent.link.sealing import (
    UNSEALED_UPDATE,
    open_exclusion,
    open_link_update,
    open_recovery_key,
)
from chanmesh.core.agent.link.state import UNKNOWN_END, Link, LinkState, build_end
from chanmesh.core.agent.recovery import StoreRecovery
from chanmesh.core.agent.storage.history import Entry
from chanmesh.core.agent.storage.rows import LinkChange
from chanmesh.errors import PeerProtocolError
from chanmesh.model.retuning import Move, explain_moves
from chanmesh.wire.control import ALL_MEMBERS, NO_REVISION, LogEntry, Standing, Update


class LogReplayer:
    def __init__(self, context: AgentContext, recovery: StoreRecovery, key_delivery: KeyDelivery) -> None:
        self._context = context
        self._operator = context.operator
        self._committed = context.committed
        self._counters = context.counters
        self._history = context.history
        self._recovery = recovery
        self._key_delivery = key_delivery

    def apply_update(self, update: Update) -> bool:
        """`update.previous_epoch` must be applied. Return whether open attempts and proofs are void."""
        committed, header = self._committed, self._committed.header
        applied, state = header.applied_epoch, (header.state_epoch, header.refuted)
        self._recovery.on_update_received(update)
        is_diverged = bool(applied) and (
            update.cluster_id != header.cluster_id
            or (update.is_diverged and update.previous_epoch == applied)
        )
        if is_diverged or update.truncated_epoch > applied:
            self._counters["new_history_count" if is_diverged else "rejoin_count"] += 1
            self._recovery.on_gap(applied + 1)
            header.has_missed_epochs |= update.truncated_epoch > applied
        verdicts = [each for each in update.verdicts if is_diverged or each[0] > applied]
        self._history.add_verdicts((max(epoch, applied + 1), verdict) for epoch, verdict in verdicts)
        is_removed = bool(update.entries or update.resets) and self._apply_entries(update, applied)
        is_missed = header.standing is Standing.UNREPORTED and update.state_epoch > header.held_epoch
        if is_missed and update.state_vote in committed.candidates:
            self._commit_candidate(update.state_vote, set(), update.state_epoch)
        if update.epoch > applied:
            self._history.add_refuted_lists(update.epoch)
        self._history.bounds.record_plan(committed.restrictions.plan, max(update.epoch, applied))
        if update.epoch > applied or update.cluster_id != header.cluster_id:
            header.cluster_id, header.applied_epoch = update.cluster_id, update.epoch
            header.refuted = update.refuted
        if state != (header.state_epoch, header.refuted):
            # Otherwise a crash and a lost registry would take back a result that the operator acts on.
            self._context.transaction.require_sync()
        self._recovery.on_update_applied(update, applied + 1)
        self._key_delivery.on_update_applied()
        return is_removed or header.standing is Standing.UNREPORTED or bool(header.lost_revision)

    def _apply_entries(self, update: Update, applied: int) -> bool:
        """Return whether an epoch took this member out of force."""
        committed, is_removed = self._committed, False
        entries = {entry.epoch: entry for entry in update.entries}
        resets: dict[int, list[str]] = {}
        for epoch, operator in update.resets:
            resets.setdefault(epoch, []).append(operator)
        for epoch in sorted(each for each in entries.keys() | resets.keys() if each > applied):
            operators, entry = resets.get(epoch, []), entries.get(epoch) or LogEntry(epoch)
            if self._operator in operators:
                is_removed = True
                self._history.bounds.record_removal(epoch)
                is_replayed = entry.complete_after is not None and entry.complete_after <= applied
                self._drop_state(epoch if is_replayed else applied + 1)
            if ALL_MEMBERS in operators:
                committed.header.recovery_epoch = epoch
                self._counters["new_history_count"] += bool(applied)
                self._recovery.on_gap(epoch)
            dropped = [peer for peer in operators if peer in committed.links]
            for peer in dropped:
                committed.set_link(peer, None)
            if dropped or epoch in entries:
                self._apply_entry(entry)
        return is_removed

    def _drop_state(self, first_epoch: int) -> None:
        """This member was removed, and has no results from `first_epoch` on."""
        committed = self._committed
        self._history.append(Entry(first_epoch))
        self._recovery.on_new_state(0)
        committed.reset_state(NO_REVISION, {})
        committed.header.refuted, committed.header.unconfirmed = NO_REVISION, ()
        committed.close_epoch(first_epoch)

    def _apply_entry(self, entry: LogEntry) -> None:
        committed, header, recovery = self._committed, self._committed.header, self._recovery
        if entry.answer:
            recovery.on_report_answered(entry.answer, entry.epoch)
            if header.standing is not Standing.UNREPORTED and not committed.is_in_force:
                self._history.bounds.record_removal(entry.epoch)  # The missed epochs may include one.
        if not entry.votes.keys() <= committed.candidates.keys():
            # A log of format 1 had only the last vote, so the store may have missed earlier ones too.
            recovery.on_foreign_entry(header.applied_epoch + 1)
        for peer, sealed in entry.recovery_keys.items():
            self._apply_recovery_key(peer, sealed)
        if header.standing is not Standing.UNREPORTED:
            for peer, digest in entry.verified_links.items():
                if peer in committed.link_digests and digest in (b"", committed.link_digests[peer]):
                    link = replace(committed.links[peer], state=LinkState.VERIFIED)
                    committed.set_link(peer, link if digest else None)
                    if digest and link.own.values:  # The digest omits the key, which an old disk may lack.
                        self._key_delivery.unconfirmed.put(peer, True)
            recovery.add_links(entry.possible_links)
            for peer in entry.differing_links:
                self._unverify_link(peer)
            for peer, sealed in entry.link_updates.items():
                self._apply_link_update(peer, sealed, entry)
        moves: list[Move] = []
        for vote_id, joint in entry.votes.items():
            if vote_id in committed.candidates:
                moves += self._commit_candidate(vote_id, set(joint), entry.epoch)
        for peer, exclusion in entry.exclusions.items():
            if exclusion is None:
                committed.exclusions.remove(peer)
            elif header.state_epoch:
                own = committed.index.get_declaration(peer)
                committed.exclusions.put(peer, open_exclusion(exclusion, own, peer, self._operator))
        if entry.refuted is not None:
            header.refuted = entry.refuted
        if entry.unconfirmed is not None:
            header.unconfirmed = entry.unconfirmed
        if entry.unknown_epoch:  # A delayed sync of an earlier start may have caused it.
            self._revise_results(max(entry.unknown_epoch, header.applied_epoch + 1), entry)
        if header.standing is not Standing.UNREPORTED:
            self._record_result(entry.epoch, tuple(moves), entry.refuted_count)
        committed.close_epoch(entry.epoch)

    def _revise_results(self, unknown_epoch: int, entry: LogEntry) -> None:
        """Drop the results from `unknown_epoch` on. From `entry.listed_epoch` on, add the listing."""
        first_epoch = max(entry.listed_epoch, unknown_epoch)
        results = self._history.list_entries_from(first_epoch) if entry.listed_epoch else []
        kept = {each.epoch: each for each in results}
        for epoch in set(entry.confirmed_epochs.values()).difference(kept):
            if entry.listed_epoch and epoch > first_epoch:
                kept[epoch] = self._history.list_entries_from(epoch)[0]
        self._history.append(Entry(unknown_epoch))
        for epoch, each in sorted(kept.items()):
            peers = {peer for peer, end_epoch in entry.confirmed_epochs.items() if epoch < end_epoch}
            unverified = tuple(sorted(peers.union(each.unverified))) if each.revision else ()
            self._history.append(replace(each, unverified=unverified))

    def _unverify_link(self, peer: str) -> None:
        link = self._committed.links.get(peer) or Link(UNKNOWN_END, UNKNOWN_END)
        self._committed.set_link(peer, replace(link, state=LinkState.UNVERIFIED))

    def _apply_recovery_key(self, peer: str, sealed: bytes) -> None:
        if (link := self._committed.links.get(peer)) is not None:
            with suppress(PeerProtocolError):  # The ends differ, and their repair brings the key.
                key = open_recovery_key(link, sealed, peer)
                self._committed.set_link(peer, replace(link, recovery_key=key))

    def _apply_link_update(self, peer: str, sealed: bytes, entry: LogEntry) -> None:
        link = self._committed.links.get(peer)
        if link is None and self._committed.is_in_force and not entry.is_migrated:
            self._unverify_link(peer)  # Only `peer` holds this link.
        if link is None or link.state is not LinkState.VERIFIED:
            return
        old_epoch = entry.epoch if entry.is_migrated else None
        try:
            link = open_link_update(link, sealed, peer, self._operator, old_epoch)
            link = replace(link, peer_epoch=entry.epoch)
        except PeerProtocolError:
            link = replace(link, state=LinkState.UNVERIFIED)
        is_bad = link.state and sealed != UNSEALED_UPDATE
        self._counters["bad_link_update_count" if is_bad else "link_update_count"] += 1
        self._committed.set_link(peer, link)

    def _commit_candidate(self, vote_id: bytes, joint: set[str], epoch: int) -> list[Move]:
        committed, header = self._committed, self._committed.header
        candidate, previous = committed.candidates[vote_id], header.values
        committed.candidates.remove(vote_id)
        links = {peer: self._build_link(peer, each, joint, epoch) for peer, each in candidate.links.items()}
        if header.standing is Standing.LOST:  # A copy or a possible link may have arrived since the vote.
            links = {**committed.links, **links}
        if (values := candidate.values) is not None:
            has_new_key = header.state_epoch and header.shared_generation != candidate.key_generation
            self._recovery.on_new_state(epoch)
            committed.set_state(candidate.revision, values)
            header.shared_generation = candidate.key_generation
            if has_new_key:
                self._key_delivery.on_key_replaced()
        for peer, link in links.items():
            base = committed.links.get(peer)
            if link and link.own.values and base and not (base.state or base.own.values):
                self._key_delivery.schedule_delivery(peer)  # A joint commit of a first cell has no key.
            elif link and link.peer_epoch == epoch and header.shared_generation != header.key_generation:
                self._key_delivery.schedule_delivery(peer)  # Its handshake had the next state's key.
            committed.set_link(peer, link)
        if values is None:
            return []
        plan = committed.restrictions.plan
        moves = explain_moves(committed.index.document, previous, values, plan, self._iterate_causes)
        self._counters["retuned_cell_count"] += len(moves)
        return moves

    def _build_link(self, peer: str, change: LinkChange | None, joint: set[str], epoch: int) -> Link | None:
        if change is None:
            return None
        base = self._committed.links.get(peer)
        if change.peer is not None and (change.needs_peer or peer in joint):
            key = change.recovery_key or (base.recovery_key if base else b"")
            return Link(change.own, change.peer, recovery_key=key, peer_epoch=epoch)
        return base if base is None or base.is_assumed else replace(base, own=change.own)

    def _iterate_causes(self, cell: str, channel: int) -> Iterator[str]:
        """Yield the bound constraints that `cell` would violate on `channel`."""
        committed = self._committed
        values = committed.header.values | {cell: channel}
        for peer in committed.index.peers_by_cell.get(cell, ()):
            if (link := committed.links.get(peer)) is not None:
                for bound in iterate_violated(build_end(link.own.declaration, values), link.peer):
                    yield bound.name if bound.is_own else f"{peer}/{bound.name}"

    def _record_result(self, epoch: int, moves: tuple[Move, ...], refuted_count: int) -> None:
        committed, header = self._committed, self._committed.header
        if committed.is_in_force:
            lists = (committed.list_unbound(), committed.list_excluded(), committed.list_unverified())
            time = self._context.wall_clock() if moves else None
            entry = Entry(
                epoch, header.in_force.number, header.values, *lists, header.refuted.number, moves, time
            )
        else:
            entry = Entry(epoch, refuted_revision=header.refuted.number)
        self._history.append(replace(entry, refuted_count=refuted_count).add_refuted_lists())
