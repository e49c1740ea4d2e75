"""The registry's side of recovery. Unknown means offline, never absent, and no step here searches.

A registry that is behind keeps its rows, and announces an epoch after which it trusts none of them. Each
member then reports its state, which the registry copies unless its own record is newer. A member that is
behind reports in the same way, and stays in force even if its state is lost. Either way the member's links
are unverified, until both ends have sent the same digest or have voted together.

A silent rollback looks like a change of leader. Until a member is *confirmed*, by showing this leader its
state in force, it may use channels that a lost epoch fitted to its neighbours' ends. A neighbour lists it as
unverified if its own end may differ from that: it commits a new end, holds a vote on the link, or has
restarted on a disk that may be old. That pins nothing. `models/recovery.pml` checks both rules.
"""

from collections import defaultdict
from collections.abc import Callable, Collection
from enum import Enum, auto
from functools import cached_property
from itertools import chain, islice
from math import inf

from chanmesh.core.leader.registry_state import RegistryState
from chanmesh.core.leader.removals import is_removed_link, is_removed_state, record_linked_member
from chanmesh.core.leader.rows import ProofRecord, ProofRole
from chanmesh.core.leader.sessions import MemberSession
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.core.leader.unbound_links import UnboundLinks
from chanmesh.core.transaction import Table
from chanmesh.wire.control import ReportAnswer, SkipReason, Standing, StateSummary, Sync

BATCH_INTERVAL_S = 0.25
"""Each batch is an epoch, and changes the result of every hub whose neighbours it holds."""
QUIET_INTERVAL_S = 4.0
"""A member that may have lost its state with the registry is answered once no other has reported for this
long. Before that, it would come into force without the neighbours that are only reconnecting."""
MAX_UNREPORTED_COUNT = 256
"""Bounds `ReportAnswer.unreported`, because one epoch can answer every operator of a lost host."""


class Event(Enum):
    REGISTRY_BEHIND = auto()
    STATE_MATCHES = auto()
    """The member reports the state of its record, perhaps just copied, or it is known to have none."""
    STATE_DIFFERS = auto()


_CURRENT, _UNREPORTED, _LOST = Standing
TRANSITIONS = {Event.REGISTRY_BEHIND: _UNREPORTED, Event.STATE_MATCHES: _CURRENT, Event.STATE_DIFFERS: _LOST}
"""The standing after each event, whatever it was before. A committed state is always `CURRENT`."""


def may_skip_link(registry: RegistryState, peer: str, reason: SkipReason) -> bool:
    standing = registry.get_standing(peer)
    if standing is _LOST:
        is_unrecorded = reason is SkipReason.UNRECORDED and not registry.is_in_force(peer)
        return is_unrecorded or reason is SkipReason.UNVERIFIED
    return standing is _CURRENT and not registry.is_in_force(peer)


class RegistryRecovery:
    def __init__(self, tables: LeaderTables, get_link_epoch: Callable[[str, str], int]) -> None:
        self._unbound_links = UnboundLinks(tables.registry, get_link_epoch)
        self._registry, self._sessions, self._changes = tables.registry, tables.sessions, tables.changes
        self.member_names: Collection[str] = ()
        self._restored = Table(self._registry.transaction, "restored_member/", str, bool)
        """The members that list every unreported one, because they may lack any neighbour."""
        self._unrecorded = Table(self._registry.transaction, "unrecorded/", str, bool)
        """The members that have reported since, and of which no store, record or link has shown a state."""
        self._relays: dict[str, None] = {}
        self._pending: dict[str, None] = {}
        self._digests: dict[str, tuple[int, dict[str, bytes]]] = {}
        """Each member's unmatched link digests, with the state epoch that they belong to."""
        self._link_holders: defaultdict[str, set[str]] = defaultdict(set)
        """For each unreported name, the members that have shown this leader a link to it."""
        self._unreported: list[str] | None = None
        """The result of `list_unreported_names` for the current batch."""
        self._batch_at = self._quiet_at = -inf
        self._is_copying = False
        self._first_epoch = self._registry.header.epoch + 1
        self._released: set[str] = set()
        """The members that this leader has let have updates, so that they may have reported its epochs."""
        self._unlisted = {
            name: None
            for name, record in self._registry.records.items()
            if record.standing is _LOST and self._has_unknown_neighbours(name)
        }
        """The members that lost a state whose neighbours the registry does not know."""

    @cached_property
    def _naming(self) -> defaultdict[str, list[str]]:
        """For each unreported name, the members whose reports name it, also to an earlier leader."""
        registry, naming = self._registry, defaultdict(list)
        for operator, record in registry.records.items() if registry.header.base_epoch else ():
            if record.standing is _CURRENT and record.report_epoch >= registry.header.base_epoch:
                for peer in registry.find_neighbours(operator) or ():
                    if registry.get_standing(peer) is _UNREPORTED:
                        naming[peer].append(operator)
        return naming

    def _has_unknown_neighbours(self, operator: str) -> bool:
        return self._registry.is_in_force(operator) and not self._registry.has_summary(operator)

    def _apply_event(self, operator: str, event: Event, **fields: object) -> None:
        self._registry.update_record(operator, standing=TRANSITIONS[event], **fields)
        self._sessions.republish((operator,))

    def is_registry_behind(self, operator: str, sync: Sync) -> bool:
        """Return whether `sync` shows a lost epoch that the last recovery does not account for."""
        registry = self._registry
        if sync.applied_epoch < max(registry.header.base_epoch, 1):
            return False
        # If the registry knows both the epoch and the member, another `cluster_id` is the store's error.
        is_stranger = sync.cluster_id != registry.header.cluster_id and not registry.is_in_force(operator)
        return is_stranger or not registry.has_decided(sync.applied_epoch)

    def start_recovery(self, highest_epoch: int) -> None:
        self._registry.announce_recovery(highest_epoch)
        self._digests, self._is_copying = {}, True
        self._naming = defaultdict(list)
        self._link_holders.clear()
        self._restored.remove(*self._restored)
        self._unrecorded.remove(*self._unrecorded)
        self._sessions.republish(self._sessions.sessions)
        for operator in list(self._registry.records):
            self._apply_event(operator, Event.REGISTRY_BEHIND, unconfirmed=())
        for operator in self._relays:
            self._mark_unrecorded(operator)
        for operator in self._changes.pending | self._registry.refuted:
            self._changes.drop_change(operator, self._registry.get_record(operator).state_epoch)

    def on_sync(self, operator: str, sync: Sync, is_new_session: bool) -> None:
        registry, record = self._registry, self._registry.get_record(operator)
        self._unbound_links.on_sync(operator, sync)
        entries = registry.list_entries_after(operator, sync.applied_epoch) if sync.stored_votes else ()
        is_held = sync.state_epoch == record.state_epoch or any(
            each.epoch == record.state_epoch and each.votes.keys() & sync.stored_votes for each in entries
        )
        if record.state_epoch and is_held and sync.standing is record.standing is _CURRENT:
            registry.confirm_member(operator)
        if sync.applied_epoch >= record.report_epoch and record.standing is not _UNREPORTED:
            for peer, digest in sync.link_digests.items():
                if digest and (
                    record_linked_member(registry, peer, record.held_epoch)
                    | self._record_lost_state(peer, record.held_epoch)
                ):
                    self._sessions.republish((peer,))
                    for name in filter(registry.records.__contains__, self._restored):
                        registry.open_entry(name).possible_links.setdefault(peer, False)
        session = self._sessions.sessions[operator]
        if is_new_session and record.state_epoch and sync.voted_peers != ():
            # This store has passed the check for each term of which it has reported an epoch.
            volatile_epoch = record.volatile_epoch if sync.applied_epoch >= record.durable_epoch else 0
            session.unchecked_epoch = registry.find_term_start(max(sync.applied_epoch, volatile_epoch))
            named = set(registry.find_neighbours(operator) or ()) if session.unchecked_epoch else set()
            session.unconfirmed = list(named.intersection(sync.voted_peers or named))
        if not session.unchecked_epoch:
            self._released.add(operator)
        if session.unchecked_epoch or sync.summary or sync.link_digests or operator in self._digests:
            self._pending[operator] = None

    def _record_lost_state(self, peer: str, held_epoch: int) -> bool:
        """Return whether a link from `held_epoch` is the first sign of a state that `peer` did not report."""
        registry, record = self._registry, self._registry.get_record(peer)
        is_later = record.held_epoch < held_epoch and not is_removed_link(registry, peer, held_epoch)
        if peer not in self._unrecorded or record.state_epoch or not is_later:
            return False
        self._unrecorded.remove(peer)
        return True

    def recheck_links(self, peer: str) -> None:
        """Compare the unmatched links to `peer` again, because its removal has changed."""
        for operator, (_, digests) in self._digests.items():
            if peer in digests:
                self._pending[operator] = None
                if digests[peer]:
                    record_linked_member(self._registry, peer, self._registry.get_record(operator).held_epoch)

    def step(self, now: float) -> float:
        """Handle the reports and digests of the pending members. Return when to step again."""
        if self._is_copying:
            self._is_copying, self._quiet_at = False, now + QUIET_INTERVAL_S
        if self._pending and now >= self._batch_at:
            pending, self._pending, self._batch_at = self._pending, {}, now + BATCH_INTERVAL_S
            self._unreported = None
            for operator in pending:
                self._digests.pop(operator, None)
                session = self._sessions.sessions.get(operator)
                if session is not None and session.unchecked_epoch:
                    self._check_rollback(operator, session, now)
                if session is not None and not session.unchecked_epoch:
                    self._handle_sync(operator, session.sync, now)
        return self._batch_at if self._pending else inf

    def _check_rollback(self, operator: str, session: MemberSession, now: float) -> None:
        """Have a restarted member or a voter list its unconfirmed neighbours, before it gets any update."""
        registry, sessions = self._registry, self._sessions
        peers = registry.select_unconfirmed(session.unconfirmed)
        is_voter = session.sync.voted_peers is not None  # Its change must not wait longer than the others.
        deadline = sessions.commit_delay_deadline if is_voter else sessions.reconnect_deadline
        # A neighbour that gets no update yet cannot tell its operator that a rollback undid its channels.
        is_withheld = (
            each and each.unchecked_epoch for each in map(sessions.sessions.get, session.unconfirmed)
        )
        if now < (deadline or now) and (peers or any(is_withheld)):
            self._pending[operator] = None  # After a restart of everything, most are about to connect.
            return
        if peers or session.unchecked_epoch < registry.header.base_epoch:
            registry.update_unconfirmed(operator, peers)
            entry = registry.open_entry(operator)
            entry.unknown_epoch = session.unchecked_epoch
            entry.confirmed_epochs = dict.fromkeys(sorted(peers), entry.epoch)
            if operator not in self._released:
                entry.listed_epoch = max(entry.unknown_epoch, self._first_epoch, registry.header.base_epoch)
        joined = {
            peer: registry.join_epochs[peer]
            for peer in sorted(registry.join_epochs.keys() & set(session.unconfirmed))
        }
        if joined and operator not in self._released:
            entry = registry.open_entry(operator)
            entry.listed_epoch = entry.listed_epoch or max(session.unchecked_epoch, self._first_epoch)
            entry.unknown_epoch = entry.unknown_epoch or entry.listed_epoch
            entry.confirmed_epochs |= joined
        session.unchecked_epoch, session.unconfirmed = 0, []
        self._released.add(operator)
        self._sessions.add_recipients((operator,))

    def _handle_sync(self, operator: str, sync: Sync, now: float) -> None:
        registry, record = self._registry, self._registry.get_record(operator)
        minimum_epoch = max(registry.header.base_epoch, record.report_epoch, record.state_epoch)
        if sync.applied_epoch < minimum_epoch or sync.cluster_id != registry.header.cluster_id:
            return  # It is about to learn something that outdates this sync.
        if sync.standing is _UNREPORTED:
            if sync.summary is None:
                return
            is_stateless = not (sync.state_epoch or record.state_epoch)
            if (
                is_stateless or self._may_lack_neighbours(operator, sync, sync.summary)
            ) and now < self._quiet_at:
                self._pending[operator] = None
            else:
                self._answer_report(operator, sync, sync.summary)
        elif (sync.standing, sync.state_epoch) == (record.standing, record.state_epoch):
            if sync.summary is not None and record.state_epoch and record.standing is _CURRENT:
                registry.set_in_force(operator, record.state_epoch, sync.summary, record.vote_id)
                self._unlisted = dict.fromkeys(filter(self._has_unknown_neighbours, self._unlisted))
                self._pending |= self._unlisted
            self._compare_digests(operator, sync)

    def _may_lack_neighbours(self, operator: str, sync: Sync, summary: StateSummary) -> bool:
        """Return whether both the store and the record are known to be old, so that any member may be one."""
        is_behind = (
            max(sync.state_epoch, summary.held_epoch) < self._registry.get_record(operator).state_epoch
        )
        return self._registry.get_standing(operator) is _UNREPORTED and (summary.is_restored or is_behind)

    def _mark_unrecorded(self, operator: str) -> None:
        """`operator` holds no state. A refuted first revision or an earlier recovery leaves such a record."""
        record = self._registry.get_record(operator)
        is_stateless = record.standing is _UNREPORTED and not (record.state_epoch or record.linked_epoch)
        if is_stateless or operator not in self._registry.records:
            self._unrecorded.put(operator, True)
            self._pending |= dict.fromkeys(self._restored)

    def set_relay(self, operator: str, is_relay: bool) -> None:
        """A connected dedicated relay has no store and sends no report, so this stands for an empty one."""
        if not is_relay:
            self._relays.pop(operator, None)
        elif operator not in self._relays:
            self._relays[operator] = None
            if self._registry.get_standing(operator) is _UNREPORTED:
                self._mark_unrecorded(operator)

    def list_unreported_names(self) -> list[str]:
        """Return the members that may have channels which the registry has lost."""
        registry = self._registry
        names = self.member_names if registry.header.base_epoch else ()
        return [
            name
            for name in names
            if registry.get_standing(name) is _UNREPORTED and name not in self._unrecorded
        ]

    def _may_have_unknown_links(self, operator: str) -> bool:
        """Return whether `operator` may use channels whose links no store has reported."""
        is_stateless = operator in self._unrecorded and not self._registry.is_in_force(operator)
        return self._registry.get_standing(operator) is not _CURRENT and not is_stateless

    def _date_unreported_links(self, operator: str) -> dict[str, int]:
        """Return `ReportAnswer.unreported`.

        Only the first report of `operator` and a restored record of the peer show that they had no link.
        """
        registry, record = self._registry, self._registry.get_record(operator)
        if (epoch := record.recovered_epoch) is None or record.state_epoch <= registry.header.base_epoch:
            return {}
        if self._unreported is None:
            self._unreported = self.list_unreported_names()
        linked = {peer for peer, holders in self._link_holders.items() if operator in holders}
        return {
            peer: 0 if peer in linked else max(epoch, registry.get_record(peer).state_epoch)
            for peer in islice(chain(sorted(linked), self._unreported), MAX_UNREPORTED_COUNT)
            if registry.get_standing(peer) is _UNREPORTED
        }

    def _answer_report(self, operator: str, sync: Sync, summary: StateSummary) -> None:
        registry, record, state_epoch = self._registry, self._registry.get_record(operator), sync.state_epoch
        standing, naming = registry.get_standing(operator), self._naming.pop(operator, ())
        self._link_holders.pop(operator, None)
        was_unreported = standing is _UNREPORTED or (standing is _LOST and not record.state_epoch)
        may_lack_neighbours = self._may_lack_neighbours(operator, sync, summary)
        has_record = operator in registry.records
        # A backup may predate the first state, and so may an empty store of a member that has run before.
        if not (state_epoch or summary.is_restored) and (summary.held_epoch or not has_record):
            self._mark_unrecorded(operator)
        # A restored record can hold a state that a later history revoked, or undid before it was applied.
        first_epoch = max(record.state_epoch + 1, registry.removal_epochs.get(operator, 0))
        is_later = max(state_epoch, summary.held_epoch) >= first_epoch
        is_later &= not is_removed_state(registry, operator, state_epoch)
        is_equal = (state_epoch, summary.in_force) == (record.state_epoch, record.in_force)
        is_newer = was_unreported and is_later and not is_equal and bool(state_epoch or record.state_epoch)
        is_held = state_epoch > 0 and (is_newer or is_equal)
        if is_newer:
            self._changes.replace_change(operator, sync.saved, state_epoch, summary.held_epoch)
        if is_held or is_newer:
            self._is_copying |= was_unreported
            registry.set_in_force(operator, state_epoch, summary)
        if is_newer:
            self._changes.add_revision(operator, sync.saved)
        # If neither side knows a state, both may have lost it, and its channels may still be on the air.
        is_lost = not is_held and (registry.is_in_force(operator) or standing is not _CURRENT)
        entry, event = registry.open_entry(operator), Event.STATE_DIFFERS if is_lost else Event.STATE_MATCHES
        held_epoch = summary.held_epoch if is_held or not registry.is_in_force(operator) else 0
        self._apply_event(operator, event, report_epoch=entry.epoch, held_epoch=held_epoch)
        if summary.held_epoch:
            registry.update_record(operator, linked_epoch=0)
        if standing is _UNREPORTED or (was_unreported and is_held):
            registry.update_record(operator, recovered_epoch=summary.held_epoch)
        registry.resend_exclusions(operator)
        record, named = registry.get_record(operator), registry.find_neighbours(operator)
        reported = (sync.gap_id, state_epoch, summary.in_force)
        lost_names = named if is_lost and named else ()
        unreported = self._date_unreported_links(operator) if is_lost else {}
        unbound = self._unbound_links.list_peers(operator) if is_lost else ()
        entry.answer = ReportAnswer(
            reported, record.standing, record.state_epoch, record.in_force, lost_names, unreported, unbound
        )
        entry.refuted, entry.unconfirmed = record.refuted, record.unconfirmed
        if is_held and not may_lack_neighbours:  # An old disk may predate their links.
            unnamed = set(filter(registry.is_in_force, naming)).difference(named or ())
            entry.possible_links |= dict.fromkeys(sorted(unnamed), True)
        if not (is_held or is_lost):
            return  # It is known to have no state, so a neighbour's copy of a link is from before a reset.
        if not has_record and self._may_have_unknown_links(operator):
            for name in filter(registry.records.__contains__, self._restored):
                registry.open_entry(name).possible_links.setdefault(operator, False)
        if may_lack_neighbours:
            self._restored.put(operator, True)
            names = (*registry.records, *sorted(self.member_names))
            unknown = (name for name in names if name != operator and self._may_have_unknown_links(name))
            entry.possible_links |= dict.fromkeys(unknown, False)
        if may_lack_neighbours or not (is_held and was_unreported):
            # Only a store with a gap of its own can lack the link of a neighbour that it does not name.
            may_share = named is None and registry.is_in_force(operator)
            entry.possible_links |= dict.fromkeys(registry.list_members_naming(operator), may_share)
            if may_share:  # Any member whose neighbours are unknown too may rely on the lost state.
                others = filter(self._has_unknown_neighbours, registry.records)
                entry.possible_links |= {name: True for name in others if name != operator}
                self._unlisted[operator] = None
        for peer in named or ():
            is_reported = registry.get_standing(peer) is not _UNREPORTED
            if registry.is_in_force(peer) or registry.get_standing(peer) is not _CURRENT:
                # A name without a state may be no member, so it must not pin anything.
                entry.possible_links[peer] = registry.is_in_force(peer)
            # A neighbour that reported earlier may have missed the creation of the link.
            is_compared = operator in self._digests.get(peer, (0, ()))[1]
            if is_held and was_unreported and is_reported and peer in registry.records and not is_compared:
                registry.open_entry(peer).possible_links[operator] = True
            elif is_held and not is_reported:
                self._naming[peer].append(operator)

    def _compare_digests(self, operator: str, sync: Sync) -> None:
        registry, unmatched, held_epoch = self._registry, {}, self._registry.get_record(operator).held_epoch
        named = set(registry.find_neighbours(operator) or ()) if sync.link_digests else set()
        is_unlisted = sync.standing is _LOST and self._has_unknown_neighbours(operator)
        naming = set(registry.list_members_naming(operator)) if is_unlisted else set()
        for peer, digest in sync.link_digests.items():
            state_epoch, others = self._digests.get(peer) or (0, {})
            record = registry.get_record(peer)
            is_current = record.standing is _CURRENT and record.state_epoch == state_epoch
            is_stateless = peer in self._unrecorded and not record.state_epoch
            may_have_link = (peer in registry.records or peer in self.member_names) and not is_stateless
            is_dropped = sync.standing is _CURRENT and peer not in named and not may_have_link
            # No constraint binds on a link whose other end shares no cell.
            is_dropped |= (
                is_unlisted
                and record.standing is _CURRENT
                and registry.has_summary(peer)
                and peer not in naming
            )
            if is_current and digest and others.get(operator) == digest:
                del others[operator]
                registry.open_entry(operator).verified_links[peer] = digest
                registry.open_entry(peer).verified_links[operator] = digest
            elif may_skip_link(registry, peer, SkipReason.ABSENT) or (is_dropped and not digest):
                registry.open_entry(operator).verified_links[peer] = b""
            elif (
                digest
                and not record.state_epoch
                and (record.held_epoch >= held_epoch > 0 or is_removed_link(registry, peer, held_epoch))
            ):
                # The peer had no state after this store's last epoch. It may have gained one since.
                entry = registry.open_entry(operator)
                entry.verified_links[peer], entry.possible_links[peer] = b"", False
            else:
                unmatched[peer] = digest
                if digest and registry.get_standing(peer) is _UNREPORTED:
                    self._link_holders[peer].add(operator)
        if unmatched:
            self._digests[operator] = (sync.state_epoch, unmatched)
            self._sessions.republish(unmatched)  # The directory calls a name without a record absent.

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
