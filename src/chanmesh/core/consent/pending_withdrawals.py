"""The consent that the saved document withdraws from earlier ones, updated for each save's peers only."""

from collections.abc import Iterable, Mapping

from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.consent.grants import GrantKey, LinkEnds, diff_ends
from chanmesh.model.document import Document, split_reference
from chanmesh.wire.declaration import Declaration


def _may_withdraw(old: Declaration, new: Declaration | None, other: Declaration | None) -> bool:
    """Return False if the standing and accepted consent stays, and `other` relies on no other consent."""
    standing = set(old.cells).difference(old.restricted)
    if new is None:
        return bool(standing or old.accepted or (other and other.constraints))
    if old.accepted != new.accepted or not standing <= set(new.cells).difference(new.restricted):
        return True
    targets = (split_reference(terms.cells[1])[1] for _, terms in (other.constraints if other else ()))
    return not standing.issuperset(targets)


class _Comparison:
    """The withdrawals from `earlier`. Those of a peer depend only on two own ends and the peer's end."""

    def __init__(self, earlier: DeclarationIndex) -> None:
        self.keys_by_peer: dict[str, list[GrantKey]] = {}
        """The withdrawn grants of each peer. No list is empty."""
        self.reduced_peers: dict[str, None] = {}
        """A superset of the peers that lose a grant other than `shown` and `declared`."""
        self._earlier = self._saved = earlier
        self._differing_peers: set[str] = set()
        self._stale_peers: set[str] = set()

    def invalidate_peer(self, peer: str) -> None:
        if peer in self._differing_peers:
            self._stale_peers.add(peer)

    def update_keys(self, saved: DeclarationIndex, links: Mapping[str, LinkEnds]) -> None:
        for peer in sorted(self._stale_peers.union(saved.find_changed_peers(self._saved))):
            old, new = self._earlier.declarations.get(peer), saved.declarations.get(peer)
            self.keys_by_peer.pop(peer, None)
            self.reduced_peers.pop(peer, None)
            if old is None or old == new:
                self._differing_peers.discard(peer)
                continue
            self._differing_peers.add(peer)
            other = links[peer].peer.declaration if peer in links else None
            if not _may_withdraw(old, new, other):
                continue
            self.reduced_peers[peer] = None
            if withdrawals := diff_ends([(peer, old, new, other)]).list_withdrawals():
                self.keys_by_peer[peer] = [grant.key for grant in withdrawals]
        self._saved, self._stale_peers = saved, set()


class PendingWithdrawals:
    def __init__(self, links: Mapping[str, LinkEnds]) -> None:
        """The owner of `links` must call `invalidate_peer` for each entry that it changes."""
        self._links = links
        self._comparisons: dict[int, _Comparison] = {}
        """The comparisons by the `id` of the document or index, which the comparison keeps alive."""

    def invalidate_peer(self, peer: str) -> None:
        for comparison in self._comparisons.values():
            comparison.invalidate_peer(peer)

    def list_keys(self, documents: Iterable[Document], saved: DeclarationIndex) -> list[GrantKey]:
        """Return the sorted keys of the consent that any of `documents` gives, and `saved` withdraws.

        A document that the previous call lacked costs time in proportion to its difference from `saved`.
        """
        self._comparisons = {
            id(each): self._comparisons.get(id(each)) or _Comparison(saved.derive_index(each))
            for each in documents
        }
        keys: set[GrantKey] = set()
        for comparison in self._comparisons.values():
            comparison.update_keys(saved, self._links)
            keys.update(*comparison.keys_by_peer.values())
        return sorted(keys)

    def collect_cells(self, earlier: DeclarationIndex, saved: DeclarationIndex) -> set[str]:
        """Return the cells on which `earlier` gives consent that `saved` withdraws."""
        keys_by_peer = self._compare_indexes(earlier, saved).keys_by_peer
        return {cell for keys in keys_by_peer.values() for _, cell, _ in keys}

    def list_reduced_peers(self, earlier: DeclarationIndex, saved: DeclarationIndex) -> list[str]:
        """Return a superset of the peers to which `earlier` gives consent that `saved` does not."""
        return list(self._compare_indexes(earlier, saved).reduced_peers)

    def _compare_indexes(self, earlier: DeclarationIndex, saved: DeclarationIndex) -> _Comparison:
        """The comparison is kept until `retain_indexes` or `list_keys` omits it."""
        if (comparison := self._comparisons.get(id(earlier))) is None:
            comparison = self._comparisons[id(earlier)] = _Comparison(earlier)
        comparison.update_keys(saved, self._links)
        return comparison

    def retain_indexes(self, indexes: Iterable[DeclarationIndex]) -> None:
        kept = self._comparisons.keys() & map(id, indexes)
        self._comparisons = {key: self._comparisons[key] for key in kept}
