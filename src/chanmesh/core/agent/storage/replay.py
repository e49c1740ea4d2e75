"""Applies the registry's log to the committed state, and detects a store or a registry that is behind."""

from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial

from msgspec.structs import replace

from chanmesh.core.agent.link.binding import bind_constraints
from chanmesh.core.agent.link.sealing import open_exclusion, open_link_update
from chanmesh.core.agent.link.state import UNKNOWN_END, Link, LinkState, map_values
from chanmesh.core.agent.link.upgrade import add_implied_consent
from chanmesh.core.agent.storage.committed import CommittedState
from chanmesh.core.agent.storage.disclosure import DisclosureLog
from chanmesh.core.agent.storage.history import Entry, History, Move
from chanmesh.core.agent.storage.revisions import RevisionLog
from chanmesh.core.agent.storage.rows import Candidate, LinkChange
from chanmesh.core.timeline import UNKNOWN
from chanmesh.errors import PeerProtocolError
from chanmesh.protocol.control import NO_REVISION, LogEntry, Update
from chanmesh.protocol.peer import HeldConsent


class LogReplayer:
    def __init__(
        self,
        operator: str,
        committed: CommittedState,
        revisions: RevisionLog,
        history: History,
        disclosure: DisclosureLog,
        wall_clock: Callable[[], float | None],
        counters: Counter[str],
    ) -> None:
        self._operator = operator
        self._committed = committed
        self._revisions = revisions
        self._history = history
        self._disclosure = disclosure
        self._wall_clock = wall_clock
        self._counters = counters
        self._is_base_lost = False

    def take_base_loss(self) -> bool:
        """Return whether the state on which open attempts and proofs rest was dropped since the last call."""
        is_lost, self._is_base_lost = self._is_base_lost, False
        return is_lost

    def is_registry_behind(self, update: Update) -> bool:
        header = self._committed.header
        if update.cluster_id != header.cluster_id:
            return header.applied_epoch >= max(update.epoch, 1)
        verdicts = [verdict for epoch, verdict in update.verdicts if epoch <= header.applied_epoch]
        if update.epoch < header.applied_epoch or verdicts[-1:] == [UNKNOWN]:
            return True
        return update.state_epoch < header.state_epoch and not self._was_removed(update)

    def _was_removed(self, update: Update) -> bool:
        """Return whether an epoch that is not applied yet removed this member, and its log with it."""
        resets = {epoch for epoch, name in update.resets if name == self._operator}
        removals = resets and resets - {entry.epoch for entry in update.entries if entry.votes}
        return any(epoch > self._committed.header.applied_epoch for epoch in removals)

    def apply_update(self, update: Update) -> None:
        """`update.previous_epoch` must be applied already, and the registry must not be behind."""
        committed, header = self._committed, self._committed.header
        applied = header.applied_epoch
        if update.cluster_id != header.cluster_id:
            self._adopt_history(update.cluster_id)
        if update.epoch > applied:
            if update.truncated_epoch > applied or self._was_removed(update):
                self.start_rejoin(applied + 1)
            if update.verdicts:
                self._history.add_verdicts(change for change in update.verdicts if change[0] > applied)
            if update.entries or update.resets:
                self._apply_entries(update, applied)
            if header.state_epoch != update.state_epoch:
                if not header.is_rejoining:
                    self.start_rejoin(applied + 1)
                header.state_epoch = update.state_epoch
                committed.set_state(NO_REVISION, header.values)
            header.applied_epoch, header.refuted = update.epoch, update.refuted
            header.fingerprint = update.fingerprint if header.is_rejoining else b""
            header.recorded = update.in_force
            if (
                update.refuted.number
                and not update.state_epoch
                and not self._history.find_result(update.epoch)
            ):
                self._history.append(Entry(update.epoch, refuted_revision=update.refuted.number))
            committed.save_header()
        if header.has_implied_consent:
            self._record_implied_consent()
        self._detect_lost_revisions(update)

    def _apply_entries(self, update: Update, applied: int) -> None:
        entries = {entry.epoch: entry for entry in update.entries}
        resets: dict[int, list[str]] = {}
        for epoch, operator in update.resets:
            resets.setdefault(epoch, []).append(operator)
        for epoch in sorted(entries.keys() | resets.keys()):
            if epoch > applied:
                entry = entries.get(epoch) or LogEntry(epoch)
                changes = [self._apply_reset(operator, entry) for operator in resets.get(epoch, ())]
                if epoch in entries or any(changes):
                    self._apply_entry(entry)

    def _apply_reset(self, operator: str, entry: LogEntry) -> bool:
        """Return whether the reset of `operator` changed a link."""
        committed = self._committed
        link = committed.links.get(operator)
        if link is None:
            return False
        self._counters["link_reset_count"] += 1
        if entry.link_updates.get(operator) != b"":
            committed.set_link(operator, None)
            if link.peer.declaration.accepted and link.state is not LinkState.REMEMBERED:
                consent = HeldConsent(entry.epoch, link.peer.declaration.accepted)
                committed.held_consent.add_consent(operator, consent)
        elif link.state is not LinkState.LOST:
            committed.set_link(operator, replace(link, state=LinkState.LOST_BY_PEER))
        return True

    def _apply_entry(self, entry: LogEntry) -> None:
        committed, moves = self._committed, list[Move]()
        for peer, sealed in entry.link_updates.items():
            self._apply_link_update(peer, sealed, entry)
        for vote_id, joint in entry.votes.items():
            if vote_id in committed.candidates:
                moves += self._commit_candidate(committed.candidates[vote_id], set(joint), entry.epoch)
                committed.remove_candidate(vote_id)
            else:
                self.start_rejoin(entry.epoch)
        for peer, exclusion in entry.exclusions.items():
            if exclusion is None:
                committed.remove_exclusion(peer)
            elif committed.is_in_force:
                own = committed.index.get_declaration(peer)
                committed.set_exclusion(peer, open_exclusion(exclusion, own, peer, self._operator))
        if entry.refuted is not None:
            committed.header.refuted = entry.refuted
        self._record_result(entry.epoch, tuple(moves))

    def _apply_link_update(self, peer: str, sealed: bytes, entry: LogEntry) -> None:
        link = self._committed.links.get(peer)
        if link is None or link.state is not LinkState.VERIFIED:
            return
        try:
            updated = open_link_update(
                link, sealed, peer, self._operator, entry.epoch if entry.is_migrated else None
            )
        except PeerProtocolError:
            # The link is unknown from here on, so only a new verification of all links is safe.
            self._counters["bad_link_update_count"] += 1
            self.start_rejoin(entry.epoch)
        else:
            self._counters["link_update_count"] += 1
            self._committed.set_link(peer, updated)

    def _commit_candidate(self, candidate: Candidate, joint: set[str], epoch: int) -> list[Move]:
        committed, header = self._committed, self._committed.header
        previous, previous_index = header.values, committed.index
        links = {peer: self._build_link(peer, change, joint) for peer, change in candidate.links.items()}
        committed.apply_candidate(candidate, links)
        if (values := candidate.values) is None:
            return []
        header.state_epoch, header.is_rejoining = epoch, False
        for cell, channel in previous.items():
            if cell not in values:
                self._disclosure.remove_cell(cell)
            elif values[cell] != channel:
                for peer in previous_index.peers_by_cell.get(cell, ()):
                    self._disclosure.add_channel(peer, cell, channel)
        previous = previous | (candidate.held_values or {})
        moves = [
            (name, old, tuple(self._iterate_causes(name, old)))
            for name, cell in committed.index.document.cells.items()
            if (old := previous.get(name, cell.current)) is not None and old != values[name]
        ]
        self._counters["retuned_cell_count"] += len(moves)
        return moves

    def _build_link(self, peer: str, change: LinkChange | None, joint: set[str]) -> Link | None:
        if change is None:
            return None
        base = self._committed.links.get(peer)
        if change.peer is not None and (change.needs_peer or peer in joint):
            key = change.recovery_key or (base.recovery_key if base else b"")
            return Link(change.own, change.peer, recovery_key=key)
        if change.is_kept:
            return Link(change.own, UNKNOWN_END, LinkState.LOST)
        return None if base is None else replace(base, own=change.own)

    def _iterate_causes(self, cell: str, channel: int) -> Iterator[str]:
        """Yield the bound constraints that `cell` would violate on `channel`."""
        for peer in self._committed.index.peers_by_cell.get(cell, ()):
            link = self._committed.links.get(peer)
            if link is None:
                continue
            for bound in bind_constraints(link.own.declaration, link.peer.declaration):
                if bound.own_cell == cell:
                    other = map_values(link.peer)[bound.peer_cell]
                    if not bound.constraint.holds((channel, other) if bound.is_own else (other, channel)):
                        yield bound.name if bound.is_own else f"{peer}/{bound.name}"

    def _record_result(self, epoch: int, moves: tuple[Move, ...]) -> None:
        committed, header = self._committed, self._committed.header
        if committed.is_in_force:
            unverified = tuple(sorted({*committed.list_lost_links(), *header.in_force.deferred}))
            lists = (committed.list_unbound(), committed.list_excluded(), unverified)
            time = self._wall_clock() if moves else None
            entry = Entry(
                epoch, header.in_force.number, header.values, *lists, header.refuted.number, moves, time
            )
        else:
            # The disk that was just found lost may have given this epoch a fuller answer.
            entry = Entry(epoch, refuted_revision=0 if self._is_base_lost else header.refuted.number)
        self._history.append(entry)

    def _record_implied_consent(self) -> None:
        committed, header = self._committed, self._committed.header
        ends = {peer: link.peer.declaration for peer, link in committed.links.items()}
        self._revisions.rewrite_documents(partial(add_implied_consent, declarations=ends))
        committed.set_state(header.in_force, header.values)
        header.has_implied_consent = False
        committed.save_header()

    def _detect_lost_revisions(self, update: Update) -> None:
        header, revisions = self._committed.header, self._revisions
        named = (update.in_force, update.refuted, update.saved)
        lost = max([revision.number for revision in named if not revisions.contains(revision)], default=0)
        if lost > header.lost_revision and lost >= header.replacement:
            self._counters["lost_revision_count"] += 1
            header.lost_revision, self._is_base_lost = lost, True
            self._committed.save_header()

    def accept_replacement(self, number: int) -> None:
        self._committed.header.lost_revision, self._committed.header.replacement = 0, number
        self._committed.save_header()

    def _adopt_history(self, cluster_id: int) -> None:
        """Keep the revision, values and links, which no epoch of the new history holds yet."""
        committed, header = self._committed, self._committed.header
        if header.cluster_id:
            self._counters["new_history_count"] += 1
            self._drop_registry_state(header.applied_epoch + 1)
            self._history.add_verdicts([(header.applied_epoch + 1, UNKNOWN)])
            header.state_epoch, header.is_rejoining, header.refuted = 0, False, NO_REVISION
            for peer, link in list(committed.links.items()):
                if link.state is not LinkState.LOST:
                    committed.set_link(peer, replace(link, state=LinkState.REMEMBERED))
        header.cluster_id = cluster_id
        committed.save_header()

    def start_rejoin(self, epoch: int) -> None:
        """Drop the links, which this store does not know from `epoch` on."""
        committed = self._committed
        self._counters["rejoin_count"] += not committed.header.is_rejoining
        self._drop_registry_state(epoch)
        for peer in list(committed.links):
            committed.set_link(peer, None)
        committed.header.is_rejoining = True
        committed.save_header()

    def _drop_registry_state(self, epoch: int) -> None:
        self._is_base_lost = True
        for vote_id in list(self._committed.candidates):
            self._committed.remove_candidate(vote_id)
        for peer in list(self._committed.exclusions):
            self._committed.remove_exclusion(peer)
        self._history.append(Entry(epoch))
