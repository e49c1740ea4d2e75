"""Link state: what two neighbours agree on, and the secrets and digests derived from it."""

from collections.abc import Mapping
from hashlib import blake2b

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec import Struct
from msgspec.msgpack import encode

from chanmesh.core.agent.link.binding import validate_declaration
from chanmesh.errors import PeerProtocolError
from chanmesh.protocol.declaration import Declaration

MAIL_BLOCK_BYTES = 256


class LinkEnd(Struct, frozen=True, array_like=True, gc=False):
    declaration: Declaration
    values: tuple[int, ...]


class Link(Struct, frozen=True, array_like=True, gc=False):
    """Both ends of a link, as verified for `epoch`."""

    epoch: int
    own: LinkEnd
    peer: LinkEnd

    @property
    def is_empty(self) -> bool:
        """A declaration with a constraint also shares its cell, so no cells means no content."""
        return not self.own.declaration.cells and not self.peer.declaration.cells


def select_values(declaration: Declaration, values: Mapping[str, int]) -> tuple[int, ...]:
    return tuple(map(values.__getitem__, declaration.cells))


def map_values(end: LinkEnd) -> dict[str, int]:
    return dict(zip(end.declaration.cells, end.values, strict=True))


def derive_key(first: Declaration, second: Declaration, purpose: bytes) -> bytes:
    """Derive a key that only the link's two ends know. It does not depend on the argument order."""
    a, b = first.nonce, second.nonce
    return blake2b(purpose, key=a + b if a < b else b + a, digest_size=32).digest()


def derive_literal_key(first: Declaration, second: Declaration) -> bytes:
    return derive_key(first, second, b"literal")


def compute_digest(link: Link, attempt_tag: bytes, is_first: bool) -> int:
    """Return this end's term of the vote digest. The other end's term is its negation."""
    a, b = (link.own, link.peer) if is_first else (link.peer, link.own)
    key = a.declaration.nonce + b.declaration.nonce
    digest = blake2b(encode((attempt_tag, a, b)), key=key, digest_size=16, person=b"digest").digest()
    return int.from_bytes(digest) if is_first else -int.from_bytes(digest)


def seal_mail(link: Link, sender: str) -> bytes:
    """Seal `link.own` for the offline other end, padded to a multiple of `MAIL_BLOCK_BYTES`."""
    content = encode(link.own) + b"\x80"
    padded = content + bytes(-len(content) % MAIL_BLOCK_BYTES)
    cipher = AESSIV(derive_key(link.own.declaration, link.peer.declaration, b"mail"))
    return cipher.encrypt(padded, [encode((link.epoch, sender))])


def open_mail(link: Link, sender: str, receiver: str, epoch: int, sealed: bytes) -> LinkEnd:
    cipher = AESSIV(derive_key(link.own.declaration, link.peer.declaration, b"mail"))
    try:
        padded = cipher.decrypt(sealed, [encode((epoch, sender))])
        end = msgspec.msgpack.decode(padded.rstrip(b"\0")[:-1], type=LinkEnd)
    except (InvalidTag, ValueError, msgspec.MsgspecError) as error:
        raise PeerProtocolError(f"mail of epoch {epoch} from {sender!r} cannot be opened") from error
    validate_declaration(end.declaration, receiver)
    if len(end.values) != len(end.declaration.cells):
        raise PeerProtocolError(f"mail of epoch {epoch} from {sender!r} has the wrong number of values")
    return end
