"""A nogood under construction, with what its author knows about the literals."""

from collections.abc import Iterable, Sequence
from operator import attrgetter

from chanmesh.model.channel_sets import ChannelSet, has_channel
from chanmesh.search.abt.store import Literal, StoredNogood
from chanmesh.search.keyring import Keyring
from chanmesh.search.problem import Peer
from chanmesh.search.wire_types import SealedLiteral, SealedTerm

_get_rank = attrgetter("rank")


class NogoodBuilder:
    def __init__(self, keyring: Keyring, is_clique_step: bool = False) -> None:
        self.is_clique_step = is_clique_step
        self.receiver: Peer | None = None
        """The owner that a clique step goes to, if not the lowest."""
        self._literals: dict[SealedLiteral, Literal] = {}
        self.premises: dict[StoredNogood, None] = {}
        self.linked_peers: dict[Peer, None] = {}
        """The neighbours whose constraints it uses."""
        self.offline: set[str] = set()
        """The offline operators whose values it assumes, besides those that its premises assume."""
        self._keyring = keyring
        self._terms: set[SealedTerm] = set()

    def seal_literal(self, peer: Peer, cell: str, channels: ChannelSet) -> Literal:
        """Return "`cell` of `peer` has one of `channels`". The link must be current and its view known."""
        assert peer.view is not None
        channel = peer.view[cell]
        self.linked_peers[peer] = None
        sealed = self._keyring.seal_literal(peer, cell, channels, channel, self.is_clique_step)
        return Literal(sealed, peer, has_channel(channels, channel))

    def add_term(self, literals: Iterable[Literal]) -> None:
        term = set()
        for literal in literals:
            term.add(literal.sealed)
            # A token that this agent sealed can return in a premise, whose truth lags behind the view.
            if literal.is_true or literal.sealed not in self._literals:
                self._literals[literal.sealed] = literal
        self._terms.add(tuple(sorted(term)))

    def is_false(self, sealed: SealedLiteral) -> bool:
        return not self._literals[sealed].is_true

    def list_true_literals(self) -> list[Literal]:
        return [literal for literal in self._literals.values() if literal.is_true]

    def list_terms(self) -> tuple[SealedTerm, ...]:
        """Return the terms in a canonical order, without those that have all the literals of another."""
        ordered = sorted(self._terms, key=lambda term: (len(term), term))
        if not ordered or len(ordered[-1]) == 1:
            return tuple(ordered)
        kept: list[SealedTerm] = []
        by_first_literal: dict[SealedLiteral, list[SealedTerm]] = {}
        for term in ordered:
            literals = set(term)
            if not any(
                literals.issuperset(other) for literal in term for other in by_first_literal.get(literal, ())
            ):
                kept.append(term)
                by_first_literal.setdefault(term[0], []).append(term)
        return tuple(kept)

    def find_target(self, terms: Sequence[SealedTerm]) -> Peer | None:
        """Return the lowest agent that the violation of `terms` needs, or None if one of them is false."""
        witnesses = []
        for term in terms:
            owners = [literal.owner for sealed in term if (literal := self._literals[sealed]).is_true]
            if not owners:
                return None
            witnesses.append(max(owners, key=_get_rank))
        return min(witnesses, key=_get_rank)

    def list_owners(self, terms: Sequence[SealedTerm]) -> list[Peer]:
        """Return the owners of the literals of `terms`, the lowest first."""
        return sorted({self._literals[sealed].owner for term in terms for sealed in term}, key=_get_rank)
