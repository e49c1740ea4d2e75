"""An agent's share of the last solution. Only `LogReplayer` changes it, apart from adding candidates.

Two operators in force without a link have no binding constraint: at most one of their documents names the
other, because naming an operator in force for the first time needs that operator's vote.
"""

from collections.abc import Callable, Mapping

from msgspec.structs import replace

from chanmesh.core.agent.link.binding import bind_constraints, find_unbound
from chanmesh.core.agent.link.declarations import DeclarationIndex
from chanmesh.core.agent.link.guard import satisfies_document, satisfies_link
from chanmesh.core.agent.link.recovery import compute_fingerprint, derive_recovery_key
from chanmesh.core.agent.link.sealing import UNKNOWN_CONSENT
from chanmesh.core.agent.link.state import Link, LinkState, build_end
from chanmesh.core.agent.storage.lost_consent import HeldConsentRows
from chanmesh.core.agent.storage.revisions import RevisionLog
from chanmesh.core.agent.storage.rows import FORMAT_VERSION, HEADER_KEY, Candidate, Header
from chanmesh.core.agent.storage.transaction import Transaction
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.restrictions import Restrictions
from chanmesh.model.terms import get_terms
from chanmesh.protocol.control import Revision
from chanmesh.protocol.declaration import Declaration
from chanmesh.protocol.peer import DIGEST_MODULUS


class CommittedState:
    def __init__(
        self, transaction: Transaction, revisions: RevisionLog, random_bytes: Callable[[int], bytes]
    ) -> None:
        self._transaction = transaction
        self._revisions = revisions
        header = transaction.load(HEADER_KEY, Header)
        self.header = header or Header(FORMAT_VERSION, random_bytes(32))
        if header is None:
            self.save_header()
        self.links = dict(transaction.load_all("link/", Link))
        self.candidates = {bytes.fromhex(key): row for key, row in transaction.load_all("vote/", Candidate)}
        self.exclusions = {
            peer: row[0] for peer, row in transaction.load_all("exclusion/", tuple[Declaration | None])
        }
        """The declarations of neighbours' refuted revisions. None if this agent could not read one."""
        self.held_consent = HeldConsentRows(transaction)
        self.recovery_key = derive_recovery_key(self.header.secret)
        self._fingerprint: tuple[Mapping[str, Declaration], int] = ({}, 0)
        self.restrictions = Restrictions()
        self._indexes: dict[Revision, DeclarationIndex] = {}
        self.index = self.get_index(self.header.in_force)
        self.unverified: dict[str, None] = {}
        """The peers whose link is missing, is not verified, or differs from the document in force."""
        self._unbound: dict[str, list[str]] = {}
        self._changed_peers: dict[str, None] = {}
        self._is_state_changed = False
        self._index_all_links()

    @property
    def is_in_force(self) -> bool:
        """Whether the registry's latest epoch holds this agent's revision, values and links."""
        return self.header.state_epoch > 0 and not self.header.is_rejoining

    @property
    def base_revision(self) -> Revision:
        """The revision whose channels are on the air, or `NO_REVISION` if this store lacks its document."""
        recorded = self.header.recorded
        return (
            recorded if recorded.number and self._revisions.find_document(recorded) else self.header.in_force
        )

    def get_index(self, revision: Revision) -> DeclarationIndex:
        """`revision` must have a document. The index has it as `restrictions` limit it now."""
        document, index = self._revisions.find_document(revision), self._indexes.get(revision)
        assert document is not None, f"revision {revision.number} has no document"
        values = self.header.values if revision == self.header.in_force else {}
        saved = self._revisions.saved_document
        document = self.restrictions.restrict_document(revision.number, document, saved, values)
        if index is None or index.document is not document:
            base = next(reversed(self._indexes.values()), None)
            index = self._indexes[revision] = DeclarationIndex(document, self.header.secret, base)
        return index

    def get_fingerprint(self, index: DeclarationIndex) -> bytes:
        """Return the fingerprint of `index`, at the cost of its difference from the last one."""
        (old, total), new = self._fingerprint, index.declarations
        changed = find_changed_names(old, new)
        for sign, declarations in ((-1, old), (1, new)):
            entries = [(peer, declarations[peer]) for peer in changed if peer in declarations]
            total += sign * compute_fingerprint(self.recovery_key, entries)
        self._fingerprint = (new, total % DIGEST_MODULUS)
        return self._fingerprint[1].to_bytes(16)

    def prune_revisions(self, retained: set[int]) -> None:
        """Delete the older documents, except those that a candidate or a number in `retained` refers to."""
        numbers = retained.union(candidate.revision.number for candidate in self.candidates.values())
        self._revisions.prune(self.header.in_force.number, {*numbers, self.header.recorded.number})
        self._indexes = {key: row for key, row in self._indexes.items() if self._revisions.find_document(key)}
        self.restrictions.retain_revisions({key.number for key in self._indexes})

    def collect_verified_declarations(self) -> dict[str, Declaration]:
        return {
            peer: link.peer.declaration
            for peer, link in self.links.items()
            if link.state is LinkState.VERIFIED
        }

    def list_unbound(self) -> tuple[str, ...]:
        unbound = [name for names in self._unbound.values() for name in names]
        if deferred := self.header.in_force.deferred:
            whole = self.get_index(replace(self.header.in_force, deferred=()))
            unbound += [name for peer in deferred for name, _ in whole.get_declaration(peer).constraints]
        return tuple(sorted(unbound))

    def list_lost_links(self) -> tuple[str, ...]:
        """Return the neighbours whose consent to this operator's constraints was lost with the link."""
        lost = [
            peer
            for peer in self.unverified
            if peer in self.links and self.links[peer].state is LinkState.LOST
        ]
        return tuple(sorted(peer for peer in lost if self.links[peer].own.declaration.constraints))

    def list_excluded(self) -> tuple[str, ...]:
        """Return the constraints that would bind if the neighbours' refuted revisions were in force."""
        excluded = []
        for peer, refuted in self.exclusions.items():
            own, link = self.index.get_declaration(peer), self._find_link_in_force(peer)
            is_unknown = refuted == UNKNOWN_CONSENT and bool(own.constraints)
            if refuted is None or is_unknown or (link is not None and link.state is LinkState.LOST):
                excluded += [f"{peer}/*"] if own.cells else []
                continue
            bound = bind_constraints(own, link.peer.declaration) if link else ()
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

    def take_changes(self) -> tuple[dict[str, None], bool] | None:
        """Return the peers whose links have changed since the last call, and whether the own state has."""
        if not (self._changed_peers or self._is_state_changed):
            return None
        changes = (self._changed_peers, self._is_state_changed)
        self._changed_peers, self._is_state_changed = {}, False
        return changes

    # Changes

    def save_header(self) -> None:
        self._transaction.put(HEADER_KEY, self.header)

    def add_candidate(self, vote_id: bytes, candidate: Candidate) -> None:
        self.candidates[vote_id] = candidate
        self._transaction.put(f"vote/{vote_id.hex()}", candidate)
        self._transaction.require_sync()

    def remove_candidate(self, vote_id: bytes) -> None:
        if self.candidates.pop(vote_id, None) is not None:
            self._transaction.delete(f"vote/{vote_id.hex()}")

    def set_state(self, revision: Revision, values: dict[str, int]) -> None:
        self.header.in_force, self.header.values, self._is_state_changed = revision, values, True
        previous, self.index = self.index, self.get_index(revision)
        for peer in self.index.find_changed_peers(previous):
            if peer not in self.links or self.links[peer].own.declaration is not self.index.declarations.get(
                peer
            ):
                self._index_link(peer)

    def apply_restrictions(self, has_new_plan: bool = False) -> None:
        """Have open attempts rebase, which withdraws their votes, if the restrictions have changed."""
        if has_new_plan or self.get_index(self.header.in_force) is not self.index:
            self.set_state(self.header.in_force, self.header.values)

    def apply_candidate(self, candidate: Candidate, links: dict[str, Link | None]) -> None:
        """Replace `links`, and the own state if `candidate` has values."""
        for peer, link in links.items():
            self._store_link(peer, link)
        if candidate.values is not None:
            self.set_state(candidate.revision, candidate.values)
        for peer in links:
            self._index_link(peer)

    def set_link(self, peer: str, link: Link | None) -> None:
        self._store_link(peer, link)
        self._index_link(peer)

    def set_exclusion(self, peer: str, declaration: Declaration | None) -> None:
        self.exclusions[peer] = declaration
        self._transaction.put(f"exclusion/{peer}", (declaration,))

    def remove_exclusion(self, peer: str) -> None:
        self.exclusions.pop(peer, None)
        self._transaction.delete(f"exclusion/{peer}")

    def _store_link(self, peer: str, link: Link | None) -> None:
        if link is not None and not link.is_empty:
            self.links[peer] = link
            self._transaction.put(f"link/{peer}", link)
            self.held_consent.remove_consent(peer)
        elif self.links.pop(peer, None) is not None:
            self._transaction.delete(f"link/{peer}")

    def _find_link_in_force(self, peer: str) -> Link | None:
        link = self.links.get(peer)
        return None if link is None or link.state is LinkState.REMEMBERED else link

    def _index_all_links(self) -> None:
        for peer in self.index.declarations | self.links:
            self._index_link(peer)

    def _index_link(self, peer: str) -> None:
        self._changed_peers[peer] = None
        self.unverified.pop(peer, None)
        self._unbound.pop(peer, None)
        own, link = self.index.get_declaration(peer), self.links.get(peer)
        if own.cells if link is None else link.state or link.own.declaration != own:
            self.unverified[peer] = None
        link = self._find_link_in_force(peer)
        if link is not None and link.state is LinkState.LOST:
            return
        if own.constraints and (unbound := find_unbound(own, link.peer.declaration if link else None)):
            self._unbound[peer] = [name for name, _ in unbound]
