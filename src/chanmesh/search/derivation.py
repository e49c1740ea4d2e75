"""The log row that the author of each nogood writes, from which a refutation is audited and explained.

A derivation claims that `nogood` follows from the author's domains and rules, its bound constraints with
`peers`, and the `premises`. To recheck it, the author opens the literals that it can: those about its own
cells, under each link's key, and those that it sealed about `peers`. Every other token is a free Boolean.
The premises' content is in their authors' logs. An id is a hash over the premises' ids, so derivations
form an acyclic graph. A nogood with `offline` operators also assumes their values, and proves no verdict.
"""

from collections.abc import Iterable
from hashlib import blake2b

import msgspec
from msgspec import Struct

from chanmesh.model.channel_sets import ChannelSet
from chanmesh.model.rules import Intermodulation, MaxDistinct
from chanmesh.search.sealing import LiteralCipher, hash_cell_name
from chanmesh.wire.fields import (
    NOGOOD_ID_BYTES,
    BlockClaim,
    Codebook,
    Nogood,
    SealedLiteral,
    SealedTerm,
    Slots,
)

LOG_PREFIX = "log/"


class Premise(Struct, frozen=True, array_like=True, gc=False):
    id: bytes
    author: str


class Footprint(Struct, frozen=True, array_like=True, gc=False, cache_hash=True):
    """The units of spectrum that a cell occupies, as a function of its channel."""

    width: int = 0
    """Unless 0: channel c occupies the units from 2c - width up to, but excluding, 2c + width."""
    slots: Slots = ()
    """If `width` is 0, the channels in the set `slots[i]` occupy unit i."""


class CountedCell(Struct, frozen=True, array_like=True, gc=False):
    name: str
    """An own cell, or "operator/cell" of a neighbour."""
    footprint: Footprint
    channels: tuple[int, ...]


class Certificate(Struct, frozen=True, array_like=True, gc=False):
    """A counting proof, so that the audit need not search for it. It never leaves its author.

    No two `cells` overlap, and on their channels they occupy at least the weight of all units. So one of them
    has another channel, unless they need exactly that weight and occupy every unit.
    """

    cells: tuple[CountedCell, ...]
    weights: tuple[tuple[int, int], ...]
    """(unit, weight) pairs."""
    rule: MaxDistinct | Intermodulation | None = None
    """Makes this a *usage bound*, without channels: `cells` are among those of `rule` and no two overlap, so
    `rule` must admit as many different channels. For a `max_distinct`, `weights` lists the pairs of indices
    of `cells` that may share a channel nevertheless."""


class Derivation(Struct, frozen=True, array_like=True, gc=False):
    nogood: Nogood
    premises: tuple[Premise, ...]
    peers: tuple[str, ...]
    """The neighbours whose constraints were used."""
    certificates: tuple[Certificate, ...] = ()
    codebooks: tuple[Codebook, ...] = ()
    """In a step of the concurrent spaces: the meaning of the coded literals that it needs to read."""
    claim_slots: tuple[Slots, ...] = ()
    """The slots that the aliases of this derivation's claim name, other than the blocks."""
    asker_constraints: tuple[str, tuple[tuple[str, bool], ...]] | None = None
    """In a what-if: its asker, and (name, is_own) of the only constraints with it that the step may use."""

    def compute_id(self, attempt_tag: bytes) -> bytes:
        """Return the id that `nogood` must have."""
        nogood = self.nogood
        return compute_nogood_id(attempt_tag, nogood.author, nogood.terms, self.premises, nogood.claim)


def format_log_key(nogood_id: bytes) -> str:
    return LOG_PREFIX + nogood_id.hex()


def decode_derivation(row: bytes) -> Derivation:
    return msgspec.msgpack.decode(row, type=Derivation)


def compute_nogood_id(
    attempt_tag: bytes,
    author: str,
    terms: tuple[SealedTerm, ...],
    premises: tuple[Premise, ...],
    claim: BlockClaim | None = None,
) -> bytes:
    content = msgspec.msgpack.encode((attempt_tag, author, terms, premises, claim))
    return blake2b(content, digest_size=NOGOOD_ID_BYTES).digest()


def open_literal(
    literal: SealedLiteral, link_key: bytes, attempt_tag: bytes, cells: Iterable[str]
) -> tuple[str, ChannelSet] | None:
    """Return (cell, channels), or None unless `literal` was sealed under `link_key` about one of `cells`."""
    owner, token = literal
    opened = LiteralCipher(link_key, attempt_tag, owner).open(token)
    if opened is not None:
        for cell in cells:
            if hash_cell_name(cell) == opened.cell_digest:
                return cell, opened.channels
    return None
