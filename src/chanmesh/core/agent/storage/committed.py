"""An agent's share of the last solution. Only the log and recovery change it, apart from adding candidates.

Two operators in force without a link have no binding constraint: at most one of their documents names the
other, because naming an operator that names this one needs its vote.
"""

from collections.abc import Callable, Mapping
from copy import copy
from itertools import chain

from msgspec.structs import replace

from chanmesh.core.agent.link.guard import (
    iterate_conflicts,
    list_added_violations,
    satisfies_document,
    satisfies_link,
)
from chanmesh.core.agent.link.sealing import UNKNOWN_CONSENT, Exclusion
from chanmesh.core.agent.link.state import (
    UNKNOWN_END,
    Link,
    LinkEnd,
    LinkState,
    build_end,
    compute_link_digest,
    has_same_effect,
)
from chanmesh.core.agent.storage.commit_feed import CommitFeed, OwnState
from chanmesh.core.agent.storage.disclosure import DisclosureLog
from chanmesh.core.agent.storage.revisions import RevisionLog
from chanmesh.core.agent.storage.rows import (
    FORMAT_VERSION,
    HEADER_KEY,
    LINK_PREFIX,
    LISTING_KEY,
    RECOVERY_KEY_BYTES,
    VOTE_PREFIX,
    Candidate,
    Header,
    Listing,
)
from chanmesh.core.agent.storage.superseded_log import SupersededLog
from chanmesh.core.agent.storage.variants import Variant
from chanmesh.core.consent.binding import bind_constraints, find_unbound
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.consent.pending_withdrawals import PendingWithdrawals
from chanmesh.core.recovery.draft import DraftEnds
from chanmesh.core.recovery.record import RecordedIndex, RecordSealer
from chanmesh.core.recovery.stamps import StampLog
from chanmesh.core.recovery.tracker import StoreTracker
from chanmesh.core.transaction import Table, Transaction
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.document import Document
from chanmesh.model.observation import Conflict, collect_observed, find_own_conflicts
from chanmesh.model.restrictions import Restrictions
from chanmesh.model.terms import get_terms
from chanmesh.wire.control import NO_REVISION, LinkReport, RecoveryState, Revision, StateSummary
from chanmesh.wire.declaration import Declaration


class CommittedState:
    def __init__(
        self,
        transaction: Transaction,
        revisions: RevisionLog,
        disclosure: DisclosureLog,
        stamps: StampLog,
        random_bytes: Callable[[int], bytes],
    ) -> None:
        self._transaction = transaction
        self._revisions = revisions
        self._disclosure = disclosure
        header = transaction.load(HEADER_KEY, Header)
        self.header = header or Header(FORMAT_VERSION, random_bytes(RECOVERY_KEY_BYTES))
        self._stored_header = copy(header)
        self.links = Table(transaction, LINK_PREFIX, str, Link)
        self.withdrawals = PendingWithdrawals(self.links)
        """From the indexes of the open attempts."""
        self.link_listeners: list[Callable[[str], None]] = [self.withdrawals.invalidate_peer]
        """Each is called with the peer of every write to `links`."""
        self.feed = CommitFeed()
        self.candidates = Table(transaction, VOTE_PREFIX, bytes.fromhex, Candidate)
        self.tracker = StoreTracker(transaction, stamps, self.header.secret, is_empty=header is None)
        self.draft_ends = DraftEnds(transaction)
        self.listing = transaction.load(LISTING_KEY, Listing) or Listing()
        self.exclusions = Table(transaction, "exclusion/", str, Exclusion)
        """The declarations of neighbours' refuted revisions. None if this agent could not read one."""
        self.restrictions = Restrictions()
        self.has_record = True
        """The registry has the rows of the record, as of the last update."""
        self._sealer = RecordSealer(self.header.secret)
        self._indexes: dict[Revision, DeclarationIndex] = {}
        self._recorded_index: RecordedIndex | None = None
        self.superseded = SupersededLog(transaction, revisions, self.links)
        self.index = self.get_index(self.held_revision)
        self.unverified: dict[str, None] = {}
        """The peers whose link is missing, is not verified, or differs from the document in force."""
        self.link_digests: dict[str, bytes] = {}
        """For each link that is not verified. Empty if an end is unknown."""
        self.unreported_links: set[str] = set()
        """The keys of `link_digests` whose links are only `LinkState.UNREPORTED`."""
        self._verified_digests: dict[str, bytes] = {}
        """The digests in the last `LinkReport`, for the links that have not changed since."""
        self.contradicting: set[str] = set()
        """The peers of the unverified links that the next repair suspends."""
        self._suspending: set[str] = set()
        """The peers that have suspended their link."""
        self._unbound: dict[str, list[str]] = {}
        self.conflicts: dict[str, list[str]] = {}
        """For each link with a conflict: their names, as in `Result.conflicts`."""
        self._own_conflicts: tuple[Document | None, dict[str, Conflict]] = (None, {})
        self.membership_count = 0
        """Grows with each removal of this member and with each answer to a report."""
        self._changed_peers: dict[str, None] = {}
        self._is_state_changed = False
        self._pruned_state: object = None
        for peer in self.index.declarations | self.links:
            self._index_link(peer)

    @property
    def has_missed_entries(self) -> bool:
        return self.header.gap is not None and self.header.gap.has_missed_entries

    @property
    def is_in_force(self) -> bool:
        """Whether this member has a state in force, and this store holds it with its links."""
        return self.header.state_epoch > 0 and self.tracker.is_intact and not self.has_missed_entries

    @property
    def is_newcomer(self) -> bool:
        """Whether this store is intact, and its member has never had a state in force."""
        header = self.header
        return not (header.state_epoch or header.is_removed) and self.tracker.is_intact and header.gap is None

    @property
    def recovery_state(self) -> RecoveryState:
        if self.header.gap is not None:
            return RecoveryState.UNREPORTED
        is_lost = self.tracker.lacks_state and (self.header.state_epoch or not self.tracker.is_certain)
        return RecoveryState.LOST if is_lost else RecoveryState.CURRENT

    @property
    def held_revision(self) -> Revision:
        """The revision in force, or `NO_REVISION` if its document is lost or may be another disk's."""
        in_force = self.header.in_force
        is_held = self.tracker.frozen is None and self._revisions.find_document(in_force) is not None
        return in_force if is_held else NO_REVISION

    @property
    def last_known_values(self) -> Mapping[str, int]:
        """The channels of the last state that this store knows, unless an epoch has taken it out of force."""
        return {} if self.header.is_removed else self.header.values

    @property
    def is_partial(self) -> bool:
        """Whether the revision in force holds an entry, or a move into the band plan."""
        return (
            variant := self._revisions.find_variant(self.header.in_force)
        ) is not None and variant.is_partial

    def find_own_end(self, peer: str) -> LinkEnd | None:
        """Return the own end in force, from the store's state or the adopted record. None is unknown."""
        if self.is_in_force:
            return build_end(self.index.get_declaration(peer), self.header.values)
        if (recorded := self.tracker.recorded) is None or not recorded.has_peer(peer):
            return None
        return build_end(recorded.get_declaration(peer, self.header.secret), recorded.channels)

    def find_recorded_index(self) -> RecordedIndex | None:
        """Return None unless the store holds no state, and has adopted the record."""
        if (recorded := self.tracker.recorded) is None:
            self._recorded_index = None
        elif self._recorded_index is None or self._recorded_index.recorded is not recorded:
            self._recorded_index = RecordedIndex(self.index.document.operator, recorded, self.header.secret)
        return self._recorded_index

    def is_named(self, peer: str) -> bool:
        """Return whether the state in force is known to share a cell with `peer`."""
        if self.is_in_force:
            return peer in self.index.declarations
        return (end := self.find_own_end(peer)) is not None and bool(end.values)

    def collect_regained_cells(self) -> set[str]:
        """Return the cells of a lost state whose channels the record or the draft has given."""
        recorded = self.tracker.recorded
        return set(recorded.channels if recorded else ()).union(
            *(end.cells for end in self.draft_ends.values())
        )

    def select_repair_revision(self) -> Revision:
        """Return the revision at which an attempt verifies links or regains a lost state."""
        held = self.held_revision
        peers = self.contradicting.intersection(self.index.declarations) if self.is_in_force else set()
        deferred, suspended = (tuple(sorted(peers.union(each))) for each in (held.deferred, held.suspended))
        return replace(held, deferred=deferred, suspended=suspended)

    def may_defer(self, revision: Revision) -> bool:
        """Return whether `revision` leaves out no declaration in force, except on a contradictory link."""
        dropped = self.index.declarations.keys() & revision.deferred
        return dropped <= self.contradicting.intersection(revision.suspended)

    def is_new_neighbour(self, peer: str) -> bool:
        """Return whether the state in force is known to share no cell with `peer`, and needs a new link."""
        if (link := self.links.get(peer)) is None:
            is_unshared = self.tracker.is_certain
        else:
            is_unshared = bool(link.state) and link.own != UNKNOWN_END and not link.own.values
        return is_unshared and not self.is_named(peer)

    def is_deferred_by_operator(self, peer: str, index: DeclarationIndex) -> bool:
        """Return whether the replacement with `index` needs the vote of `peer`, and may leave it out."""
        frozen = self.tracker.frozen
        if frozen is None or not frozen.defers_offline:
            return False
        end, declaration = self.find_own_end(peer), index.get_declaration(peer)
        return end is None or not has_same_effect(end.declaration, declaration)

    def get_index(self, revision: Revision) -> DeclarationIndex:
        """`revision` must have a document. The index has it as `restrictions` limit it now."""
        document, index = self._revisions.find_document(revision), self._indexes.get(revision)
        assert document is not None, f"revision {revision.number} has no document"
        document = self.restrict_document(revision, document, self._revisions.find_variant(revision))
        superseded = self.superseded.get_revision_entries(revision)
        if index is None or index.document is not document or index.superseded is not superseded:
            base = next(reversed(self._indexes.values()), None)
            index = DeclarationIndex(document, self.header.secret, base, revision.suspended, superseded)
            self._indexes[revision] = index
        return index

    def restrict_document(
        self, revision: Revision, document: Document, variant: Variant | None, saved: Document | None = None
    ) -> Document:
        """Return `document`, which is that of `revision`, as the band plan and the saved locks limit it.

        `saved` takes the place of the saved document, for a preview.
        """
        header, saved = self.header, saved or self._revisions.saved_document
        is_saved = document is saved
        document = self.restrictions.apply_observation(revision, document)
        if self.restrictions.schedule.announcement is not None:
            known = self.collect_regained_cells() if self.tracker.lacks_state else None
            document = self.restrictions.apply_announcement(revision, document, self.last_known_values, known)
        # Completing the revision in force changes only its `deferred`.
        is_held = (revision.number, revision.variant) == (header.in_force.number, header.in_force.variant)
        # The last known channels of a lost state still show which locks were held.
        is_lost = self.tracker.lacks_state or not header.state_epoch
        values = header.values if is_held or is_lost or variant else {}
        if is_held:
            kept_values = self._find_values_in_force()
        else:
            in_force = header.values if self.is_in_force else {}
            kept_values = self.restrictions.find_immovable(document, in_force)
            if self.tracker.lacks_state and (observed := collect_observed(document)):
                # A replacement has no variant that could hold the move of a cell which stays on the air.
                known = self.collect_regained_cells() & self.last_known_values.keys()
                kept_values = {cell: header.values[cell] for cell in known if cell in observed}
            if variant is not None:
                kept_values = kept_values | {
                    cell: in_force[cell] for cell in variant.kept_cells if cell in in_force
                }
        saved = document if is_saved else saved
        return self.restrictions.restrict_document(revision, document, saved, values, kept_values)

    def _find_values_in_force(self) -> dict[str, int]:
        """Return the channels in force.

        For a lost state, return only those that no missed epoch can have moved.
        """
        header = self.header
        if not self.tracker.lacks_state:
            return header.values
        document, recorded = self._revisions.find_document(header.in_force), self.tracker.recorded
        if document is None or recorded is None:
            return {}
        document = self.restrictions.apply_observation(header.in_force, document)
        fixed = {name: cell.domain[0] for name, cell in document.cells.items() if len(cell.domain) == 1}
        return fixed | recorded.channels

    def _list_neighbours(self, index: DeclarationIndex) -> tuple[str, ...]:
        """Return the peers that `index` shares a cell with, and those that may hold a link from a vote."""
        voted = (peer for peer in self.link_digests if self.links[peer].peer == UNKNOWN_END)
        return tuple(sorted({*index.declarations, *voted}))

    def list_recorded_neighbours(self) -> tuple[str, ...]:
        """Return the neighbours of the adopted record."""
        recorded = self.tracker.recorded
        named = filter(self.is_named, recorded.declarations if recorded else ())
        return tuple(sorted({*named, *(peer for peer, link in self.links.items() if not link.is_assumed)}))

    def summarize_state(self, has_rows: bool) -> StateSummary:
        """Return the summary of the store's state. Without `has_rows`, it omits the sealed record."""
        header = self.header
        state = (header.in_force, self.get_index(header.in_force.completed), header.values)
        record = self._sealer.seal_record(header.stamp, *state) if has_rows else None
        return StateSummary(header.in_force, header.stamp, record, self._list_neighbours(self.index))

    def summarize_vote(
        self, stamp: bytes, revision: Revision, index: DeclarationIndex, values: Mapping[str, int]
    ) -> StateSummary:
        """Return the summary of a vote's state. It omits the pages and neighbours that the registry has."""
        in_force, old, new = self.header.in_force, self.index.declarations, index.declarations
        base = None
        if self.is_in_force and self.has_record:
            base = (in_force, self.get_index(in_force.completed) if in_force.deferred else self.index)
        whole = self.get_index(revision.completed) if revision.deferred else index
        record = self._sealer.seal_record(stamp, revision, whole, values, base)
        is_kept = base is not None and all(
            (peer in old) == (peer in new) for peer in find_changed_names(old, new)
        )
        if is_kept:
            return StateSummary(revision, stamp, record, None)
        neighbours = self._list_neighbours(index) if self.is_in_force else tuple(sorted(new))
        return StateSummary(revision, stamp, record, neighbours)

    def build_link_report(self) -> LinkReport | None:
        """Return None unless this store holds the state in force."""
        if not self.is_in_force:
            return None
        digests = self._verified_digests
        for peer, link in self.links.items() if len(digests) < len(self.links) else ():
            if peer not in digests:
                is_unverified = link.state is LinkState.UNVERIFIED
                digests[peer] = b"" if is_unverified else self._compute_digest(peer, link)
        return LinkReport(self.header.applied_epoch, digests.copy())

    def _compute_digest(self, peer: str, link: Link) -> bytes:
        return compute_link_digest(self.index.document.operator, peer, link.own, link.peer, b"")

    def prune_revisions(self, retained: set[int]) -> None:
        """Delete the older documents, except those that a candidate or a number in `retained` refers to."""
        numbers = retained.union(candidate.revision.number for candidate in self.candidates.values())
        revisions, in_force = self._revisions, self.header.in_force
        if (numbers, in_force, revisions.saved, len(revisions.variants)) == self._pruned_state:
            return
        revisions.prune(in_force.number, numbers)
        self._pruned_state = (numbers, in_force, revisions.saved, len(revisions.variants))
        self._indexes = {key: row for key, row in self._indexes.items() if self._revisions.find_document(key)}
        self.restrictions.retain_revisions(self._indexes)
        self.withdrawals.retain_indexes(self._indexes.values())
        self._disclosure.prune_removed_cells([self.index.document, *self._revisions.rows.documents.values()])

    def collect_verified_declarations(self) -> dict[str, Declaration]:
        return {peer: link.peer.declaration for peer, link in self.links.items() if not link.state}

    def list_unbound(self) -> tuple[str, ...]:
        unbound = [name for names in self._unbound.values() for name in names]
        if deferred := self.held_revision.deferred:
            whole = self.get_index(self.header.in_force.completed)
            unbound += [name for peer in deferred for name, _ in whole.get_declaration(peer).constraints]
        return tuple(sorted(unbound))

    def find_own_conflicts(self) -> dict[str, Conflict]:
        """Return the conflicts of the document in force with its own lists and rules."""
        if (document := self._revisions.find_document(self.held_revision)) is not self._own_conflicts[0]:
            self._own_conflicts = (document, {} if document is None else find_own_conflicts(document))
        return self._own_conflicts[1]

    def list_conflicts(self) -> tuple[str, ...]:
        return tuple(sorted(chain(self.find_own_conflicts(), *self.conflicts.values())))

    def list_unverified(self) -> tuple[str, ...]:
        listed = self.index.declarations.keys() & {*self.listing.unreported, *self.listing.deferrers}
        unverified = self.link_digests.keys() - self.unreported_links
        return tuple(sorted(listed.union(unverified, self._suspending, self.header.in_force.deferred)))

    def collect_unverified_digests(self) -> dict[str, bytes]:
        """Return `Sync.link_digests`."""
        return {peer: each for peer, each in self.link_digests.items() if peer not in self.unreported_links}

    def list_excluded(self) -> tuple[str, ...]:
        """Return the constraints that would bind if the neighbours' refuted revisions were in force.

        It also has those that only the refuted correction of an observed channel violates.
        """
        excluded = []
        for peer, exclusion in self.exclusions.items():
            own, link, refuted = self.index.get_declaration(peer), self.links.get(peer), exclusion.refuted
            linked = link and (exclusion.in_force if link.peer == UNKNOWN_END else link.peer.declaration)
            needs_terms = refuted == UNKNOWN_CONSENT or (link is not None and linked is None)
            if refuted is None or (needs_terms and (own.constraints or refuted.constraints)):
                excluded += [f"{peer}/*"] if own.cells else []
                continue
            bound = bind_constraints(own, linked) if linked else []
            if link is not None and exclusion.corrections:
                hidden = list_added_violations(link, exclusion.corrections)
                bound = [each for each in bound if each not in hidden]
            in_force = {(each.name, each.is_own, get_terms(each.constraint)) for each in bound}
            excluded += [
                each.name if each.is_own else f"{peer}/{each.name}"
                for each in bind_constraints(own, refuted)
                if (each.name, each.is_own, get_terms(each.constraint)) not in in_force
            ]
        return tuple(sorted(excluded))

    def passes_recheck(self) -> bool:
        """Return whether the values satisfy the document in force and every link, as a nightly run checks."""
        values = self.header.values
        return satisfies_document(self.index.document, values) and all(
            link.own == build_end(link.own.declaration, values) and satisfies_link(link.own, link.peer)
            for link in self.links.values()
        )

    def get_own_state(self) -> OwnState | None:
        """Return the state in force, also while the leader has yet to compare it after a gap."""
        is_held = self.header.state_epoch and self.tracker.is_intact and self.held_revision.number
        document = self._revisions.find_document(self.header.in_force) if is_held else None
        return None if document is None else OwnState(self.index, self.header.values, document.rules)

    def close_epoch(self, epoch: int) -> None:
        self.feed.close_epoch(epoch, self.get_own_state(), self.links)

    def take_changes(self) -> tuple[dict[str, None], bool]:
        """Return the peers whose links have changed since the last call, and whether the own state has."""
        changes = (self._changed_peers, self._is_state_changed)
        self._changed_peers, self._is_state_changed = {}, False
        return changes

    # Changes

    def save_changed_header(self) -> None:
        """Call it when a step ends. The header's fields are replaced, and never changed in place."""
        if self.header != self._stored_header:
            self._stored_header = copy(self.header)
            self._transaction.put(HEADER_KEY, self._stored_header)

    def add_candidate(self, vote_id: bytes, candidate: Candidate) -> None:
        self.candidates.put(vote_id, candidate)
        self._transaction.require_sync()

    def set_state(self, revision: Revision, values: dict[str, int]) -> None:
        self.header.in_force, self.header.values, self._is_state_changed = revision, values, True
        previous, self.index = self.index, self.get_index(self.held_revision)
        for peer in self.index.find_changed_peers(previous):
            self._index_link(peer)

    def refresh_state(self) -> None:
        """Have open attempts rebase, which withdraws their votes."""
        self.set_state(self.header.in_force, self.header.values)

    def apply_restrictions(self, has_new_plan: bool = False) -> None:
        """Refresh the state, if the restrictions have changed."""
        if has_new_plan or self.get_index(self.held_revision) is not self.index:
            self.refresh_state()

    def set_preferred_values(self, values: dict[str, int]) -> None:
        if not values.items() <= self.header.values.items():
            self.set_state(self.header.in_force, self.header.values | values)

    def reset_state(self, revision: Revision, links: Mapping[str, Link]) -> None:
        """Keep only the values and `links`. The leader sends the exclusions again."""
        self.set_state(revision, self.header.values)
        for peer, link in list(self.links.items()):
            if links.get(peer) is not link or link.state:
                self.set_link(peer, links.get(peer))
        self.exclusions.remove(*self.exclusions)
        self.membership_count += 1

    def set_listing(self, listing: Listing) -> None:
        """Pin the verified links to the unreported neighbours, and release the others."""
        if listing != self.listing:
            self.listing = listing
            self._transaction.put(LISTING_KEY, listing)
        for peer in sorted(self.unreported_links.difference(listing.unreported)):
            self.set_link(peer, replace(self.links[peer], state=LinkState.VERIFIED))
        for peer in listing.unreported:
            if (link := self.links.get(peer)) is not None and not link.state:
                self.set_link(peer, replace(link, state=LinkState.UNREPORTED))

    def set_link(self, peer: str, link: Link | None) -> None:
        """The own end of an unverified link is the one in force, if that is known."""
        if link is not None and link.state is LinkState.UNVERIFIED and not link.is_assumed:
            link = replace(link, own=self.find_own_end(peer) or link.own)
        if (previous := self.links.get(peer)) is not None:
            self._disclosure.on_link_replaced(peer, previous, link)
        self.feed.add_link(peer, previous)
        if link is not None and (link.state or not link.is_empty):
            self.links.put(peer, link)
        else:
            self.links.remove(peer)
        for listener in self.link_listeners:
            listener(peer)
        self._index_link(peer)

    def _index_link(self, peer: str) -> None:
        self._changed_peers[peer] = None
        self.unverified.pop(peer, None)
        self._unbound.pop(peer, None)
        self.conflicts.pop(peer, None)
        self.link_digests.pop(peer, None)
        self._verified_digests.pop(peer, None)
        own, link = self.index.get_declaration(peer), self.links.get(peer)
        other = (link.peer if link else UNKNOWN_END).declaration
        (self._suspending.add if other.is_suspended else self._suspending.discard)(peer)
        if (
            link is not None
            and other.observed
            and (conflicts := list(iterate_conflicts(link.own, link.peer)))
        ):
            self.conflicts[peer] = [each.name if each.is_own else f"{peer}/{each.name}" for each in conflicts]
        is_unreported = link is not None and link.state is LinkState.UNREPORTED
        (self.unreported_links.add if is_unreported else self.unreported_links.discard)(peer)
        if link is None or not link.state:
            self.contradicting.discard(peer)
        if own.cells if link is None else link.state or link.own.declaration != own:
            self.unverified[peer] = None
        if link is not None and link.state:
            self.link_digests[peer] = b""
            if UNKNOWN_END not in (link.own, link.peer):
                self.link_digests[peer] = self._compute_digest(peer, link)
            elif not link.is_assumed:
                return  # The constraints may bind. Those of an assumed link have never bound.
        if own.constraints and (unbound := find_unbound(own, other)):
            self._unbound[peer] = [name for name, _ in unbound]
