"""The ciphers of one agent's links in one generation, created when a literal first needs them."""

from collections.abc import Iterable

from chanmesh.model.channel_sets import ChannelSet
from chanmesh.search.problem import Cell, LocalProblem, Peer
from chanmesh.search.sealing import PSEUDONYM_BYTES, LiteralCipher, derive_pseudonym, hash_cell_name
from chanmesh.search.wire_types import Nogood, SealedLiteral

_CACHE_LIMIT = 20_000


class Keyring:
    def __init__(self, operator: str, problem: LocalProblem, attempt_tag: bytes) -> None:
        self._operator = operator
        self._problem = problem
        self._attempt_tag = attempt_tag
        self._sealers: dict[Peer, LiteralCipher] = {}
        self._sealed: dict[tuple[Peer, str, ChannelSet, bool], SealedLiteral] = {}
        self._openers: dict[bytes, tuple[LiteralCipher, Peer]] = {}
        self._opened: dict[bytes, int] = {}
        self._keys: dict[bytes, tuple[bytes, Peer]] = {}
        """Link keys and their other ends, by pseudonym."""
        self._has_all_keys = False
        self._cells: dict[bytes, Cell] = {}

    def seal_literal(
        self, peer: Peer, cell: str, channels: ChannelSet, channel: int, is_clique_step: bool
    ) -> SealedLiteral:
        """Seal a literal about `cell` of `peer`, whose link is current and whose value is `channel`."""
        literal = self._sealed.get((peer, cell, channels, is_clique_step))
        if literal is None:
            cipher = self._sealers.get(peer)
            if cipher is None:
                assert peer.key is not None
                cipher = self._sealers[peer] = LiteralCipher(peer.key, self._attempt_tag, peer.name)
            literal = (peer.name, cipher.seal(cell, channels, channel, is_clique_step))
            if len(channels) <= 8:  # A larger set may have been cut to the intervals around `channel`.
                if len(self._sealed) >= _CACHE_LIMIT:
                    self._sealed.clear()
                self._sealed[peer, cell, channels, is_clique_step] = literal
        return literal

    def open_token(self, token: bytes, sender: Peer | None) -> int | None:
        """Return the wide mask of a literal about an own cell, or None while its link is unknown."""
        mask = self._opened.get(token)
        if mask is not None:
            return mask
        opener = self._find_opener(token[:PSEUDONYM_BYTES], sender)
        if opener is None:
            return None
        cipher, sealer = opener
        literal = cipher.open(token)
        if not self._cells:
            self._cells = {hash_cell_name(name): cell for name, cell in self._problem.cells.items()}
        if literal is None or (cell := self._cells.get(literal.cell_digest)) is None:
            return None
        if cell not in [arc.cell for arc in sealer.arcs]:
            return None  # The cell may no longer be shared with the sealer, who would learn from the truths.
        if len(self._opened) >= _CACHE_LIMIT:
            self._opened.clear()
        mask = self._opened[token] = cell.compute_mask(literal.channels) << cell.offset
        return mask

    def list_sealers(self, nogoods: Iterable[Nogood]) -> list[Peer]:
        """Return the neighbours that wrote the opened literals of `nogoods` about own cells."""
        pseudonyms = {
            token[:PSEUDONYM_BYTES]: None
            for nogood in nogoods
            for term in nogood.terms
            for owner, token in term
            if owner == self._operator
        }
        return [self._openers[pseudonym][1] for pseudonym in pseudonyms if pseudonym in self._openers]

    def update_key(self, peer: Peer) -> None:
        if self._has_all_keys:
            self._add_key(peer)

    def _add_key(self, peer: Peer) -> None:
        if peer.key is not None:
            self._keys[derive_pseudonym(peer.key, self._attempt_tag, self._operator)] = (peer.key, peer)

    def _find_opener(self, pseudonym: bytes, sender: Peer | None) -> tuple[LiteralCipher, Peer] | None:
        """Try the sender's link first, so that a hub hashes all its links only for a forwarded literal."""
        if pseudonym not in self._openers:
            if sender is not None and not self._has_all_keys:
                self._add_key(sender)
            if pseudonym not in self._keys and not self._has_all_keys:
                self._has_all_keys = True
                for peer in self._problem.peers.values():
                    self._add_key(peer)
            if pseudonym not in self._keys:
                return None
            key, sealer = self._keys[pseudonym]
            self._openers[pseudonym] = (LiteralCipher(key, self._attempt_tag, self._operator), sealer)
        return self._openers[pseudonym]
