"""An agent's share of the last solution, and how decided epochs change it.

Invariant: both ends of a link hold the same `Link` once they have applied the same epoch. They either
voted for it together, or one voted alone and the other applies its mail. Where the invariant cannot be
kept (a lost disk, a removed member, a lost registry) the link is dropped, and verified anew.

Two operators without a link have no binding constraint: at most one of their solved documents names the
other, because naming a solved operator for the first time needs that operator's vote.
"""

from collections import Counter
from collections.abc import Callable

from msgspec import Struct

from chanmesh.core.agent.history import Entry, History, find_retuned
from chanmesh.core.agent.link.binding import find_unbound
from chanmesh.core.agent.link.declarations import DeclarationIndex
from chanmesh.core.agent.links import Link, open_mail
from chanmesh.core.agent.revisions import RevisionLog
from chanmesh.core.agent.transaction import Transaction
from chanmesh.errors import PeerProtocolError
from chanmesh.protocol.control import Mail, Revision, Update
from chanmesh.protocol.peer import AttemptId


class Candidate(Struct, frozen=True, array_like=True, gc=False):
    """A vote's content, as a difference from the committed state. A None link is dropped."""

    attempt: AttemptId
    order: tuple[int, int]
    revision: Revision
    values: dict[str, int]
    links: dict[str, Link | None]


class Header(Struct, array_like=True, gc=False):
    secret: bytes
    lineage: int = 0
    applied_epoch: int = 0
    vote_epoch: int = 0
    vote_id: bytes = b""
    solved: Revision = Revision()
    covered: Revision = Revision()
    values: dict[str, int] = {}
    is_rejoining: bool = False
    """The store is behind its record. It has no links, and `values` are only a preference."""
    lost_revision: int = 0
    """The highest revision that the registry names and this store lacks, until it is replaced."""
    replacement: int = 0
    """The revision with which the operator replaced lost ones."""


class CommittedState:
    def __init__(
        self,
        operator: str,
        transaction: Transaction,
        revisions: RevisionLog,
        history: History,
        random_bytes: Callable[[int], bytes],
        counters: Counter[str],
    ) -> None:
        self._operator = operator
        self._transaction = transaction
        self._revisions = revisions
        self._history = history
        self._counters = counters
        header = transaction.load("header", Header)
        self.header = header or Header(random_bytes(32))
        if header is None:
            self._save_header()
        self.links = dict(transaction.load_all("link/", Link))
        self.candidates = {bytes.fromhex(key): row for key, row in transaction.load_all("vote/", Candidate)}
        self._last_sharing: DeclarationIndex | None = None
        self.sharing = self._build_sharing(self.header.solved)
        self.unlinked: dict[str, None] = {}
        """Operators that the solved document names and that have no link, in a deterministic order."""
        self._unbound: dict[str, list[str]] = {}
        self.changed_peers: dict[str, None] = {}
        """Links that changed since the owner last cleared this."""
        for peer in self.sharing.declarations | self.links:
            self._index_link(peer)

    def get_sharing(self, revision: Revision) -> DeclarationIndex:
        """`revision` must have a document."""
        return self.sharing if revision == self.header.solved else self._build_sharing(revision)

    def has_document(self, revision: Revision) -> bool:
        return self._revisions.find_document(revision) is not None

    def _build_sharing(self, revision: Revision) -> DeclarationIndex:
        document = self._revisions.find_document(revision)
        assert document is not None, f"revision {revision.number} has no document"
        if self._last_sharing is None or self._last_sharing.document is not document:
            self._last_sharing = DeclarationIndex(document, self.header.secret, self._last_sharing)
        return self._last_sharing

    @property
    def unbound(self) -> tuple[str, ...]:
        return tuple(sorted(name for names in self._unbound.values() for name in names))

    @property
    def is_missing_document(self) -> bool:
        return self.header.lost_revision > 0

    def add_candidate(self, vote_id: bytes, candidate: Candidate) -> None:
        self.candidates[vote_id] = candidate
        self._transaction.put(f"vote/{vote_id.hex()}", candidate)
        self._transaction.require_sync()

    def accept_replacement(self, number: int) -> None:
        self.header.lost_revision, self.header.replacement = 0, number
        self._save_header()

    def apply_update(self, update: Update) -> bool:
        """Apply the epochs up to `update.epoch`. Return False if the registry is the one that is behind."""
        header, record = self.header, update.record
        if update.lineage != header.lineage:
            if header.lineage and update.epoch <= header.applied_epoch:
                return False
            self._change_lineage(update.lineage)
        applied = header.applied_epoch
        was_reset = any(peer == self._operator and epoch > applied for epoch, peer in update.resets)
        if update.epoch < applied or (record.vote_epoch < header.vote_epoch and not was_reset):
            return False
        is_new_vote = record.vote_id in self.candidates
        if not is_new_vote and record.vote_id != header.vote_id and not header.is_rejoining:
            self._start_rejoin()
        if update.epoch > applied:
            self._apply_epochs(update, is_new_vote, was_reset)
        self._check_revisions(update)
        if header.is_rejoining and update.refutation is not None:
            self._record_verdict(update.epoch, record.covered)
        self._prune(update)
        return True

    def _record_verdict(self, epoch: int, covered: Revision) -> None:
        """An unsatisfiable verdict needs no links, and no epoch follows it until some document changes."""
        if covered.number and self._history.find_result(epoch) is None:
            self.header.covered = covered
            self._history.append(Entry(epoch, covered.number))
            self._save_header()

    def _apply_epochs(self, update: Update, is_new_vote: bool, was_reset: bool) -> None:
        header, record = self.header, update.record
        applied = header.applied_epoch
        if update.first_epoch > applied + 1:
            if self.header.vote_epoch:
                self._history.forget_before(update.first_epoch)
            else:
                self._history.append(Entry(applied + 1))
        if update.unsatisfiable:
            self._history.add_verdicts(update.unsatisfiable)
        if is_new_vote:
            # The leader lists a vote only if its sender had applied every earlier event of its record.
            self._commit_candidate(record.vote_id, record.vote_epoch)
        elif record.vote_epoch > applied or was_reset:
            # A vote from the lost disk was listed, or this operator was removed in the meantime.
            header.covered = header.solved
            self._history.append(Entry(applied + 1))
        events: list[tuple[int, int, str, Revision | Mail | None]] = []
        events += [(epoch, 0, "", revision) for epoch, revision in record.refuted]
        if not header.is_rejoining:
            events += [(mail.epoch, 1, peer, mail) for peer, mail in record.mail.items()]
            events += [(epoch, 2, peer, None) for epoch, peer in update.resets]
        for epoch, _, peer, content in sorted(events, key=lambda event: event[:3]):
            if epoch <= applied:
                continue
            if isinstance(content, Revision):
                header.covered = content
                self._history.append(Entry(epoch, content.number))
            elif isinstance(content, Mail):
                self._apply_mail(peer, content, applied)
            elif peer in self.links and self.links[peer].epoch < epoch:
                self._counters["link_reset_count"] += 1
                self._set_link(peer, None)
                self._record_solution(epoch)
        header.applied_epoch = update.epoch
        self._save_header()

    def _commit_candidate(self, vote_id: bytes, epoch: int) -> None:
        header, candidate = self.header, self.candidates[vote_id]
        if header.vote_epoch:
            self._counters["retuned_cell_count"] += len(find_retuned(header.values, candidate.values))
        previous, self.sharing = self.sharing, self.get_sharing(candidate.revision)
        header.vote_epoch, header.vote_id = epoch, vote_id
        header.solved = header.covered = candidate.revision
        if candidate.revision.number:
            # Revision 0 has no cells. The values from before a lost registry remain the preference.
            header.values = candidate.values
        header.is_rejoining = False
        for peer, link in candidate.links.items():
            self._set_link(peer, link)
        for peer in self.sharing.find_changed_peers(previous):
            if peer not in candidate.links:
                self._index_link(peer)
        self._record_solution(epoch)

    def _apply_mail(self, peer: str, mail: Mail, applied_epoch: int) -> None:
        link = self.links.get(peer)
        if link is None:
            return
        try:
            end = open_mail(link, peer, self._operator, mail.epoch, mail.sealed)
        except PeerProtocolError:
            # The link is unknown from here on, so only a new verification of all links is safe.
            self._counters["bad_mail_count"] += 1
            self._start_rejoin()
            return
        self._counters["mail_count"] += 1
        self._set_link(peer, Link(mail.epoch, link.own, end))
        if mail.previous_epoch > applied_epoch and link.own.declaration.constraints:
            # The mail replaced unread mail, so which constraints were bound in between is not known.
            self._history.append(Entry(max(mail.first_epoch, applied_epoch + 1)))
        self._record_solution(mail.epoch)

    def _record_solution(self, epoch: int) -> None:
        header = self.header
        self._history.append(Entry(epoch, header.solved.number, header.values, self.unbound))

    def _set_link(self, peer: str, link: Link | None) -> None:
        if link is not None and not link.is_empty:
            self.links[peer] = link
            self._transaction.put(f"link/{peer}", link)
        elif self.links.pop(peer, None) is not None:
            self._transaction.delete(f"link/{peer}")
        self._index_link(peer)

    def _index_link(self, peer: str) -> None:
        self.changed_peers[peer] = None
        declaration, link = self.sharing.declarations.get(peer), self.links.get(peer)
        if declaration is not None and link is None:
            self.unlinked[peer] = None
        else:
            self.unlinked.pop(peer, None)
        other = link.peer.declaration if link else None
        if declaration is not None and (unbound := find_unbound(declaration, other)):
            self._unbound[peer] = [name for name, _ in unbound]
        else:
            self._unbound.pop(peer, None)

    def _check_revisions(self, update: Update) -> None:
        """Detect a store that lacks a revision which the registry or the leader names."""
        header, revisions = self.header, self._revisions
        named = [update.record.covered] + ([update.initiator.revision] if update.initiator else [])
        lost = max((revision.number for revision in named if not revisions.contains(revision)), default=0)
        if update.requested_revision > revisions.saved.number:
            lost = max(lost, update.requested_revision)
        if lost > header.lost_revision and lost >= header.replacement:
            self._counters["lost_revision_count"] += 1
            header.lost_revision = lost
            self._start_rejoin()

    def _change_lineage(self, lineage: int) -> None:
        if self.header.lineage:
            self._counters["lineage_change_count"] += 1
            self._drop_solution()
            self.header.is_rejoining = False
        self.header.lineage = lineage
        self._save_header()

    def _start_rejoin(self) -> None:
        self._counters["rejoin_count"] += 1
        self._drop_solution()
        self.header.is_rejoining = True
        self._save_header()

    def _drop_solution(self) -> None:
        header = self.header
        header.vote_epoch, header.vote_id = 0, b""
        header.solved = header.covered = Revision()
        peers = self.sharing.declarations | self.links
        self.sharing = self._build_sharing(Revision())
        for peer in peers:
            self._set_link(peer, None)
        self.candidates.clear()
        self._transaction.delete_prefix("vote/")
        self._history.append(Entry(header.applied_epoch + 1))

    def _prune(self, update: Update) -> None:
        """Delete the candidates that can no longer be listed, and the documents that nothing refers to."""
        open_number = update.open_attempt.attempt.number if update.open_attempt else None
        for vote_id, candidate in list(self.candidates.items()):
            if candidate.attempt.number == open_number:
                is_obsolete = update.vote_order is not None and candidate.order < update.vote_order
            else:
                is_obsolete = candidate.attempt.number <= update.last_attempt
            if is_obsolete:
                del self.candidates[vote_id]
                self._transaction.delete(f"vote/{vote_id.hex()}")
        retained = {candidate.revision.number for candidate in self.candidates.values()}
        retained.add(self.header.covered.number)
        if update.initiator:
            retained.add(update.initiator.revision.number)
        self._revisions.prune(self.header.solved.number, update.requested_revision, retained)

    def _save_header(self) -> None:
        self._transaction.put("header", self.header)
