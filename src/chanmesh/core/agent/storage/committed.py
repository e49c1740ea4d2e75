"""An agent's share of the last solution. Only the log and recovery change it, apart from adding candidates.

Two operators in force without a link have no binding constraint: at most one of their documents names the
other, because naming an operator in force for the first time needs that operator's vote.
"""

from collections.abc import Callable, Mapping
from copy import copy

from msgspec.structs import replace

from chanmesh.core.agent.link.binding import bind_constraints, find_unbound, has_only_void_acceptances
from chanmesh.core.agent.link.declarations import DeclarationIndex
from chanmesh.core.agent.link.fingerprint import compute_fingerprint, derive_recovery_key, hash_declarations
from chanmesh.core.agent.link.guard import satisfies_document, satisfies_link
from chanmesh.core.agent.link.sealing import UNKNOWN_CONSENT, Exclusion
from chanmesh.core.agent.link.state import UNKNOWN_END, Link, build_end, compute_link_digest
from chanmesh.core.agent.storage.commit_feed import CommitFeed, OwnState
from chanmesh.core.agent.storage.disclosure import DisclosureLog
from chanmesh.core.agent.storage.held_ends import HeldEnds
from chanmesh.core.agent.storage.revisions import RevisionLog
from chanmesh.core.agent.storage.rows import (
    FORMAT_VERSION,
    HEADER_KEY,
    LINK_PREFIX,
    VOTE_PREFIX,
    Candidate,
    Header,
)
from chanmesh.core.agent.storage.superseded_log import SupersededLog
from chanmesh.core.agent.storage.unlinked_epochs import UnlinkedEpochs
from chanmesh.core.transaction import Table, Transaction
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.restrictions import Restrictions
from chanmesh.model.terms import get_terms
from chanmesh.wire.control import NO_REVISION, LinkReport, Revision, Standing, StateSummary
from chanmesh.wire.declaration import Declaration

MAX_UNRECORDED_STATE_COUNT = 8
"""An agent that has not heard of its commit goes on voting, in up to three attempts."""


def _drops_neighbour(old: DeclarationIndex, new: DeclarationIndex) -> bool:
    return any(
        peer not in new.declarations for peer in find_changed_names(old.declarations, new.declarations)
    )


class CommittedState:
    def __init__(
        self,
        transaction: Transaction,
        revisions: RevisionLog,
        disclosure: DisclosureLog,
        random_bytes: Callable[[int], bytes],
    ) -> None:
        self._transaction = transaction
        self._revisions = revisions
        self._disclosure = disclosure
        header = transaction.load(HEADER_KEY, Header)
        self.header = header or Header(FORMAT_VERSION, random_bytes(32))
        self._stored_header = copy(header)
        self.links = Table(transaction, LINK_PREFIX, str, Link)
        self.feed = CommitFeed()
        self.candidates = Table(transaction, VOTE_PREFIX, bytes.fromhex, Candidate)
        self.held_ends = Table(transaction, "held_end/", str, HeldEnds)
        """For the links that a gap has left unverified."""
        self.unlinked_epochs = UnlinkedEpochs(transaction, self.header.applied_epoch)
        self.exclusions = Table(transaction, "exclusion/", str, Exclusion)
        """The declarations of neighbours' refuted revisions. None if this agent could not read one."""
        self._recovery_key: tuple[DeclarationIndex | None, bytes] = (None, b"")
        """The last argument and result of `get_recovery_key`, which a hub calls for each link."""
        self.restrictions = Restrictions()
        self.fingerprint: bytes | None = None
        """The registry's, once the leader has answered."""
        self._confirmed_values: dict[bytes | None, dict[str, int]] = {}
        """The shared cells' channels in a lost state, by the fingerprint that has confirmed them."""
        self.has_confirmed_ends = False
        """Of a lost state: the fingerprint matches the own ends, with all the copies so far."""
        self._hashed: dict[bytes, tuple[Mapping[str, Declaration], int]] = {}
        self._indexes: dict[Revision, DeclarationIndex] = {}
        self.superseded = SupersededLog(transaction, revisions, self.links)
        for peer, link in self.links.items():
            self._adopt_bound_terms(peer, link)
        self.index = self.get_index(self.held_revision)
        self.unverified: dict[str, None] = {}
        """The peers whose link is missing, is not verified, or differs from the document in force."""
        self.link_digests: dict[str, bytes] = {}
        """For each unverified link. Empty if an end is unknown."""
        self._verified_digests: dict[str, bytes] = {}
        """Those of the last `LinkReport` whose links have not changed since."""
        self.contradicting: set[str] = set()
        """The peers of the unverified links that the next repair suspends."""
        self._suspending: set[str] = set()
        """The peers that have suspended their link, or whose link has an outdated end."""
        self._unbound: dict[str, list[str]] = {}
        self.unbound_peers: set[str] = set()
        """As in `Sync`."""
        self.unbound_write_count = 0
        """Grows whenever the link to one of them is written, which outdates the leader's list."""
        self._changed_peers: dict[str, None] = {}
        self._is_state_changed = False
        for peer in self.index.declarations | self.links:
            self._index_link(peer)

    @property
    def is_in_force(self) -> bool:
        """Whether this member has a state in force, and this store holds it."""
        return self.header.state_epoch > 0 and self.header.standing is Standing.CURRENT

    @property
    def held_revision(self) -> Revision:
        """The revision in force, or `NO_REVISION` if its document is lost."""
        in_force = self.header.in_force
        return NO_REVISION if self._revisions.find_document(in_force) is None else in_force

    @property
    def has_saved_ancestry(self) -> bool:
        """Whether the next save is known to descend from the revision in force, by stored revisions."""
        is_held = bool(self.held_revision.number) and self.header.standing is not Standing.UNREPORTED
        return is_held or not self.header.lost_revision

    def select_repair_revision(self) -> Revision:
        """Return the revision at which an attempt verifies links or regains a lost state."""
        header, held = self.header, self.held_revision
        is_unrecorded = header.unrecorded_states and not header.state_epoch
        if is_unrecorded and any(link.own.values for link in self.links.values()):
            return header.unrecorded_states[-1][0]  # A neighbour's copy shows that a state was in force.
        peers = self.contradicting.intersection(self.index.declarations) if self.is_in_force else set()
        deferred, suspended = (tuple(sorted(peers.union(each))) for each in (held.deferred, held.suspended))
        return replace(held, deferred=deferred, suspended=suspended)

    def may_defer(self, revision: Revision) -> bool:
        """Return whether `revision` leaves out no declaration in force, except on a contradictory link."""
        dropped = self.index.declarations.keys() & revision.deferred
        return dropped <= self.contradicting.intersection(revision.suspended)

    def is_new_neighbour(self, peer: str) -> bool:
        """Return whether the state in force is known to share no cell with `peer`, and needs a new link."""
        if (link := self.links.get(peer)) is not None:
            is_unshared = link.own != UNKNOWN_END and not link.own.values
            return bool(link.state) and is_unshared and peer not in self.index.declarations
        # Without a fingerprint, the registry could not list the neighbours of a lost state.
        is_listed = bool(self.fingerprint) or self.is_in_force or not self.header.state_epoch
        return is_listed and peer not in self.index.declarations

    def get_index(self, revision: Revision) -> DeclarationIndex:
        """`revision` must have a document. The index has it as `restrictions` limit it now."""
        document, index = self._revisions.find_document(revision), self._indexes.get(revision)
        assert document is not None, f"revision {revision.number} has no document"
        # Completing the revision in force changes only its `deferred`.
        is_held = revision.number == self.header.in_force.number
        # The last known channels of a lost state still show which locks were held.
        is_lost = self.header.standing is Standing.LOST or not self.header.state_epoch
        values = self.header.values if is_held or is_lost else {}
        kept_values = self._find_values_in_force() if is_held else {}
        saved = self._revisions.saved_document
        document = self.restrictions.restrict_document(revision, document, saved, values, kept_values)
        superseded = self.superseded.get_entries(revision.number)
        if index is None or index.document is not document or index.superseded is not superseded:
            base = next(reversed(self._indexes.values()), None)
            index = DeclarationIndex(document, self.header.secret, base, revision.suspended, superseded)
            self._indexes[revision] = index
        return index

    def _find_values_in_force(self) -> dict[str, int]:
        """Of a lost state, return only the certain channels. A missed epoch may have moved others."""
        header = self.header
        if header.standing is not Standing.LOST:
            return header.values
        document = self._revisions.find_document(header.in_force)
        if document is None or header.state_epoch <= header.recovery_epoch:
            return {}  # A recovered registry may lack a later state.
        fixed = {name: cell.domain[0] for name, cell in document.cells.items() if len(cell.domain) == 1}
        return fixed | self._confirmed_values.get(self.fingerprint, {})

    def get_key_generation(self, index: DeclarationIndex) -> int:
        return self.header.key_generation + _drops_neighbour(self.index, index)

    def get_recovery_key(self, index: DeclarationIndex) -> bytes:
        """Return the fingerprint's key for a state with `index`, which follows the one in force."""
        if self._recovery_key[0] is not index:
            generation = self.get_key_generation(index)
            self._recovery_key = (index, derive_recovery_key(self.header.secret, generation))
        return self._recovery_key[1]

    def build_summary(
        self,
        revision: Revision,
        index: DeclarationIndex,
        values: Mapping[str, int],
        key: bytes,
        is_whole: bool,
    ) -> StateSummary:
        """Unless `is_whole`, it omits unchanged neighbours. Only changed declarations are hashed."""
        new = index.declarations
        old, total = self._hashed.get(key, ({}, 0))
        changed, named = find_changed_names(old, new), self.index.declarations
        total -= hash_declarations(key, [(peer, old[peer]) for peer in changed if peer in old])
        total += hash_declarations(key, [(peer, new[peer]) for peer in changed if peer in new])
        self._hashed = {key: (new, total)}
        is_whole |= any((peer in named) != (peer in new) for peer in find_changed_names(named, new))
        fingerprint = compute_fingerprint(key, total, index.peers_by_cell, values)
        return StateSummary(revision, fingerprint, tuple(sorted(new)) if is_whole else None)

    def build_link_report(self) -> LinkReport | None:
        """Return None unless this store holds the state in force."""
        if not self.is_in_force:
            return None
        digests = self._verified_digests
        for peer, link in self.links.items() if len(digests) < len(self.links) else ():
            if peer not in digests:
                digests[peer] = b"" if link.state else self._compute_digest(peer, link)
        return LinkReport(self.header.applied_epoch, digests.copy())

    def _compute_digest(self, peer: str, link: Link) -> bytes:
        return compute_link_digest(self.index.document.operator, peer, link.own, link.peer, b"")

    def prune_revisions(self, retained: set[int]) -> None:
        """Delete the older documents, except those that a candidate or a number in `retained` refers to."""
        numbers = retained.union(candidate.revision.number for candidate in self.candidates.values())
        numbers.update(revision.number for revision, _ in self.header.unrecorded_states)
        self._revisions.prune(self.header.in_force.number, numbers)
        self._indexes = {key: row for key, row in self._indexes.items() if self._revisions.find_document(key)}
        self.restrictions.retain_revisions(self._indexes)

    def collect_verified_declarations(self) -> dict[str, Declaration]:
        return {peer: link.peer.declaration for peer, link in self.links.items() if not link.state}

    def list_unbound(self) -> tuple[str, ...]:
        unbound = [name for names in self._unbound.values() for name in names]
        if deferred := self.held_revision.deferred:
            whole = self.get_index(self.header.in_force.whole)
            unbound += [name for peer in deferred for name, _ in whole.get_declaration(peer).constraints]
        return tuple(sorted(unbound))

    def list_unverified(self) -> tuple[str, ...]:
        listed = {peer for peer in self.header.unconfirmed if peer in self.index.declarations}
        return tuple(sorted(listed.union(self.link_digests, self._suspending, self.header.in_force.deferred)))

    def list_voted_peers(self) -> tuple[str, ...]:
        """Return the peers that may rely on a stored vote if a lost epoch has committed it.

        A name that is declared in force and has no link gets an end only from a vote that creates the link.
        """
        declared = self.index.declarations if self.is_in_force else {}
        peers = {
            peer
            for candidate in self.candidates.values()
            for peer, change in candidate.links.items()
            if peer in self.links or peer not in declared or change is None or change.peer is not None
        }
        return tuple(sorted(peers))

    def list_excluded(self) -> tuple[str, ...]:
        """Return the constraints that would bind if the neighbours' refuted revisions were in force."""
        excluded = []
        for peer, exclusion in self.exclusions.items():
            own, link, refuted = self.index.get_declaration(peer), self.links.get(peer), exclusion.refuted
            linked = link and (exclusion.in_force if link.peer == UNKNOWN_END else link.peer.declaration)
            needs_terms = refuted == UNKNOWN_CONSENT or (link is not None and linked is None)
            if refuted is None or (needs_terms and (own.constraints or refuted.constraints)):
                excluded += [f"{peer}/*"] if own.cells else []
                continue
            bound = bind_constraints(own, linked) if linked else ()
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
        is_held = self.header.state_epoch and self.header.standing is not Standing.LOST
        return OwnState(self.index, self.header.values) if is_held and self.held_revision.number else None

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
        self.unlinked_epochs.save_rows(self.header.applied_epoch)
        if self.header != self._stored_header:
            self._stored_header = copy(self.header)
            self._transaction.put(HEADER_KEY, self._stored_header)

    def add_candidate(self, vote_id: bytes, candidate: Candidate) -> None:
        self.candidates.put(vote_id, candidate)
        for peer, change in candidate.links.items() if self.held_ends else ():
            if change and change.peer and peer in self.held_ends:
                self.held_ends.put(peer, self.held_ends[peer].add_ends([change.own]))
        if not self.header.state_epoch:
            state = (candidate.revision, candidate.values)
            states = (*(each for each in self.header.unrecorded_states if each != state), state)
            self.header.unrecorded_states = states[-MAX_UNRECORDED_STATE_COUNT:]
        self._transaction.require_sync()

    def set_state(self, revision: Revision, values: dict[str, int]) -> None:
        self.header.in_force, self.header.values, self._is_state_changed = revision, values, True
        previous, self.index = self.index, self.get_index(self.held_revision)
        self.header.key_generation += _drops_neighbour(previous, self.index)
        self._recovery_key = (None, b"")
        for peer in self.index.find_changed_peers(previous):
            self._index_link(peer)

    def apply_restrictions(self, has_new_plan: bool = False) -> None:
        """Have open attempts rebase, which withdraws their votes, if the restrictions have changed."""
        if has_new_plan or self.get_index(self.held_revision) is not self.index:
            self.set_state(self.header.in_force, self.header.values)

    def set_preferred_values(self, values: dict[str, int]) -> None:
        if not values.items() <= self.header.values.items():
            self.set_state(self.header.in_force, self.header.values | values)

    def confirm_values(self, values: dict[str, int]) -> None:
        """`fingerprint` shows that the shared cells have `values` in the lost state."""
        self._confirmed_values, self.has_confirmed_ends = {self.fingerprint: values}, True
        self.set_preferred_values(values)
        self.apply_restrictions()

    def reset_state(self, revision: Revision, links: Mapping[str, Link]) -> None:
        """Keep only the values and `links`, after epochs that this store cannot replay."""
        self.set_state(revision, self.header.values)
        for peer in list(self.links):
            self._replace_link(peer, links.get(peer))
        self.exclusions.remove(*self.exclusions)

    def set_link(self, peer: str, link: Link | None) -> None:
        """The own end of an unverified link is taken from the state in force, if this store holds it."""
        previous = self.links.get(peer)
        self._replace_link(peer, link)
        if previous is not None and peer not in self.links:
            self.unlinked_epochs.on_link_dropped(peer, previous)

    def _replace_link(self, peer: str, link: Link | None) -> None:
        if link is not None and link.state and self.is_in_force and not link.is_assumed:
            link = replace(link, own=build_end(self.index.get_declaration(peer), self.header.values))
        if (previous := self.links.get(peer)) is not None:
            self._disclosure.on_link_replaced(peer, previous, link)
        self.feed.add_link(peer, previous)
        if link is not None and (link.state or not link.is_empty):
            self.links.put(peer, link)
            # A copy from a release before 0.6.0 lacks the other end, which shows the terms that bound.
            ends = replace(link, own=previous.own) if previous and previous.peer == UNKNOWN_END else link
            is_adopted = ends is not link and self._adopt_bound_terms(peer, ends)
            if self._adopt_bound_terms(peer, link) or is_adopted:
                self.set_state(self.header.in_force, self.header.values)
        else:
            self.links.remove(peer)
        if link is None or not link.state:
            self.held_ends.remove(peer)
        self._index_link(peer)

    def _adopt_bound_terms(self, peer: str, link: Link) -> bool:
        return self.superseded.adopt_bound_terms(peer, link, self.header.in_force.number)

    def _index_link(self, peer: str) -> None:
        self._changed_peers[peer] = None
        self.unverified.pop(peer, None)
        self._unbound.pop(peer, None)
        self.link_digests.pop(peer, None)
        self._verified_digests.pop(peer, None)
        own, link = self.index.get_declaration(peer), self.links.get(peer)
        other = (link.peer if link else UNKNOWN_END).declaration
        is_outdated = link is not None and (link.own.declaration.is_outdated or other.is_outdated)
        (self._suspending.add if other.is_suspended or is_outdated else self._suspending.discard)(peer)
        if link is None or not link.state:
            self.contradicting.discard(peer)
        if own.cells if link is None else link.state or link.own.declaration != own:
            self.unverified[peer] = None
        self.unbound_peers.discard(peer)
        is_settled = peer not in self.unverified and peer not in self._suspending
        if is_settled and has_only_void_acceptances(own, other):
            self.unbound_peers.add(peer)
            self.unbound_write_count += 1
        if link is not None and link.state:
            self.link_digests[peer] = b""
            if UNKNOWN_END not in (link.own, link.peer):
                self.link_digests[peer] = self._compute_digest(peer, link)
            elif not link.is_assumed:
                return  # The constraints may bind. Those of an assumed link have never bound.
        if own.constraints and (unbound := find_unbound(own, other)):
            self._unbound[peer] = [name for name, _ in unbound]
