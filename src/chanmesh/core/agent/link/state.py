"""Link state: what two neighbours agree on, and the keys and digests derived from it."""

from collections.abc import Mapping
from enum import IntEnum
from hashlib import blake2b

from msgspec import Struct
from msgspec.msgpack import encode
from msgspec.structs import replace

from chanmesh.wire.declaration import Declaration


class LinkEnd(Struct, frozen=True, array_like=True, gc=False):
    declaration: Declaration
    values: tuple[int, ...]


UNKNOWN_END = LinkEnd(Declaration(bytes(16), (), ()), ())


class LinkState(IntEnum):
    VERIFIED = 0
    """Both ends hold the same link once they have applied the same epoch."""
    UNVERIFIED = 1
    """The other end is the last one that this agent knew, or `UNKNOWN_END`. Its owner may rely on the own
    end, so that end changes only with its vote, or by a removal."""
    UNREPORTED = 2
    """The link was verified, but a lost epoch may have changed the other end. It is treated as unverified
    until the leader has compared it, which needs no vote."""


class Link(Struct, frozen=True, array_like=True, gc=False):
    own: LinkEnd
    peer: LinkEnd
    state: LinkState = LinkState.VERIFIED
    peer_stamp: bytes = b""
    """The stamp of the peer's state in `peer_epoch`, or empty if it is unknown."""
    peer_epoch: int = 0
    """The last epoch that wrote the peer's end, or 0 if that is unknown."""

    @property
    def is_assumed(self) -> bool:
        """Whether the other end may hold a link, but relies on none of the own cells. Nothing is pinned."""
        return self.is_empty and self.peer == UNKNOWN_END and self.own != UNKNOWN_END

    @property
    def is_empty(self) -> bool:
        """A declaration with a constraint also shares its cell, so no cells means no content."""
        return not self.own.declaration.cells and not self.peer.declaration.cells


def build_end(declaration: Declaration, values: Mapping[str, int]) -> LinkEnd:
    return LinkEnd(declaration, tuple(map(values.__getitem__, declaration.cells)))


def map_values(end: LinkEnd) -> dict[str, int]:
    return dict(zip(end.declaration.cells, end.values, strict=True))


def has_same_effect(first: Declaration, second: Declaration) -> bool:
    """Return whether both share the same cells, and have the same constraints and consent."""
    return first == replace(second, nonce=first.nonce, declined=first.declined, superseded=first.superseded)


def derive_key(first: Declaration, second: Declaration, purpose: bytes) -> bytes:
    """Derive a key that only the link's two ends know. It does not depend on the argument order."""
    a, b = first.nonce, second.nonce
    return blake2b(purpose, key=a + b if a < b else b + a, digest_size=32).digest()


def derive_literal_key(first: Declaration, second: Declaration) -> bytes:
    return derive_key(first, second, b"literal")


def compute_link_digest(operator: str, peer: str, own: LinkEnd, other: LinkEnd, attempt_tag: bytes) -> bytes:
    """Return a keyed hash of a link, which is equal at both its ends.

    A change of the encoding needs a new protocol version. `tests/core/test_links.py` has expected digests.
    """
    first, second = (own, other) if operator < peer else (other, own)
    key = first.declaration.nonce + second.declaration.nonce
    content = encode((attempt_tag, first, second))
    return blake2b(content, key=key, digest_size=16, person=b"digest").digest()
