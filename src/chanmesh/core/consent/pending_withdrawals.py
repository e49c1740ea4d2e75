"""The consent that the saved document withdraws from earlier ones, updated for each save's peers only."""

from collections.abc import Iterable, Mapping

from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.consent.grants import GrantKey, LinkEnds, diff_ends
from chanmesh.model.document import Document


class _Comparison:
    """The withdrawals from `document`. Those of a peer depend only on two own ends and the peer's end."""

    def __init__(self, document: Document, saved: DeclarationIndex) -> None:
        self.document = document
        self.keys_by_peer: dict[str, list[GrantKey]] = {}
        """It has no empty lists."""
        self._earlier = self._saved = saved.derive_index(document)
        self._differing_peers: set[str] = set()
        self._stale_peers: set[str] = set()

    def invalidate_peer(self, peer: str) -> None:
        if peer in self._differing_peers:
            self._stale_peers.add(peer)

    def update_keys(self, saved: DeclarationIndex, links: Mapping[str, LinkEnds]) -> None:
        for peer in self._stale_peers.union(saved.find_changed_peers(self._saved)):
            old, new = self._earlier.declarations.get(peer), saved.declarations.get(peer)
            self.keys_by_peer.pop(peer, None)
            if old is None or old == new:
                self._differing_peers.discard(peer)
                continue
            self._differing_peers.add(peer)
            other = links[peer].peer.declaration if peer in links else None
            if withdrawals := diff_ends([(peer, old, new, other)]).list_withdrawals():
                self.keys_by_peer[peer] = [grant.key for grant in withdrawals]
        self._saved, self._stale_peers = saved, set()


class PendingWithdrawals:
    def __init__(self, links: Mapping[str, LinkEnds]) -> None:
        """The owner of `links` must call `invalidate_peer` for each entry that it changes."""
        self._links = links
        self._comparisons: dict[int, _Comparison] = {}
        """By the `id` of the document, which the comparison keeps alive."""

    def invalidate_peer(self, peer: str) -> None:
        for comparison in self._comparisons.values():
            comparison.invalidate_peer(peer)

    def list_keys(self, documents: Iterable[Document], saved: DeclarationIndex) -> list[GrantKey]:
        """Return the sorted keys of the consent that any of `documents` gives, and `saved` withdraws.

        A document that the previous call lacked costs time in proportion to its difference from `saved`.
        """
        self._comparisons = {
            id(each): self._comparisons.get(id(each)) or _Comparison(each, saved) for each in documents
        }
        keys: set[GrantKey] = set()
        for comparison in self._comparisons.values():
            comparison.update_keys(saved, self._links)
            keys.update(*comparison.keys_by_peer.values())
        return sorted(keys)
