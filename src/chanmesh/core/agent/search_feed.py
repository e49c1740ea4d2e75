"""Keeps the search's copy of the document, links and views current, skipping what has not changed."""

from chanmesh.core.agent.committed import CommittedState
from chanmesh.core.agent.link.binding import bind_constraints
from chanmesh.core.agent.links import derive_literal_key
from chanmesh.model.document import Document
from chanmesh.protocol.declaration import Declaration
from chanmesh.search.interface import Search


class SearchFeed:
    def __init__(self, search: Search) -> None:
        self.search = search
        self._document: Document | None = None
        self._links: dict[str, tuple[Declaration, Declaration | None, tuple[int, ...] | None]] = {}

    def set_document(self, document: Document) -> None:
        if document is not self._document:
            self._document = document
            self.search.set_document(document)

    def set_link(
        self, peer: str, own: Declaration, other: Declaration | None, values: tuple[int, ...] | None
    ) -> None:
        """`other` is None until the peer's declaration arrives. Such a link only counts as a neighbour."""
        old = self._links.get(peer)
        self._links[peer] = (own, other, values)
        if old is None or old[0] != own or old[1] != other:
            constraints = bind_constraints(own, other) if other else ()
            self.search.set_link(peer, constraints, derive_literal_key(own, other or own))
        elif old[2] == values:
            return
        if other is None or values is None:
            self.search.set_view(peer, None)
        else:
            self.search.set_view(peer, dict(zip(other.cells, values, strict=True)))

    def remove_link(self, peer: str) -> None:
        if self._links.pop(peer, None) is not None:
            self.search.remove_link(peer)

    def restore_link(self, peer: str, committed: CommittedState) -> None:
        link = committed.links.get(peer)
        if link is None:
            self.remove_link(peer)
        else:
            self.set_link(peer, link.own.declaration, link.peer.declaration, link.peer.values)
