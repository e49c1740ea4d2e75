"""Encrypts what one end of a link sends to the other through the registry's log."""

from hashlib import blake2b
from typing import TypeVar

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec.msgpack import encode

from chanmesh.core.agent.link.state import Link, LinkEnd, derive_key
from chanmesh.core.consent.binding import validate_declaration
from chanmesh.errors import PeerProtocolError
from chanmesh.wire.control import UNSEALED_WITHOUT_CONSTRAINTS
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.fields import Channel
from chanmesh.wire.peer import Digest

BLOCK_BYTES = 256
UNSEALED_UPDATE = b"\0"
"""Stands for the new end of a link that its sender has not verified. The receiver unverifies it too."""
UNKNOWN_CONSENT = Declaration(bytes(16), (), ())
"""Stands for a refuted declaration of which it is only known that it has no constraint."""

T = TypeVar("T")


class _EndUpdate(msgspec.Struct, frozen=True, array_like=True, gc=False):
    declaration: Declaration | None
    """None when it is unchanged."""
    values: tuple[Channel, ...]
    recovery_key: Digest = b""


class Exclusion(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A neighbour's declarations, each of which is None if it is unknown."""

    refuted: Declaration | None
    in_force: Declaration | None = None
    """The receiver's link may lack it after a loss."""


def _seal_content(key: bytes, context: object, content: object, block_bytes: int = BLOCK_BYTES) -> bytes:
    data = encode(content) + b"\x80"
    return AESSIV(key).encrypt(data + bytes(-len(data) % block_bytes), [encode(context)])


def _open_content(key: bytes, context: object, sealed: bytes, content_type: type[T]) -> T:
    try:
        padded = AESSIV(key).decrypt(sealed, [encode(context)])
        return msgspec.msgpack.decode(padded.rstrip(b"\0")[:-1], type=content_type)
    except (InvalidTag, ValueError, msgspec.MsgspecError) as error:
        raise PeerProtocolError(f"the sealed content of {context!r} cannot be opened") from error


def _derive_update_key(link: Link) -> bytes:
    return derive_key(link.own.declaration, link.peer.declaration, b"mail")


def seal_link_update(base: Link, end: LinkEnd, sender: str, recovery_key: bytes, attempt_tag: bytes) -> bytes:
    """Seal the own `end` that replaces that of `base`. The tag makes equal ends look different."""
    declaration = None if end.declaration == base.own.declaration else end.declaration
    return _seal_content(
        _derive_update_key(base), sender, (declaration, end.values, recovery_key, attempt_tag)
    )


def open_link_update(base: Link, sealed: bytes, sender: str, receiver: str, old_epoch: int | None) -> Link:
    """Return `base` with the new end of `sender`. `old_epoch` is that of an update of format 1."""
    context = sender if old_epoch is None else (old_epoch, sender)
    update = _open_content(_derive_update_key(base), context, sealed, _EndUpdate)
    if update.declaration is not None:
        validate_declaration(update.declaration, receiver)
    end = LinkEnd(update.declaration or base.peer.declaration, update.values)
    if len(end.values) != len(end.declaration.cells):
        raise PeerProtocolError(f"the link update from {sender!r} has the wrong number of values")
    return Link(base.own, end, recovery_key=update.recovery_key)


def seal_recovery_key(link: Link, sender: str, recovery_key: bytes) -> bytes:
    """Its length is fixed, so it needs no padding."""
    return _seal_content(_derive_update_key(link), ("recovery", sender), recovery_key, block_bytes=1)


def open_recovery_key(link: Link, sealed: bytes, sender: str) -> bytes:
    key = _open_content(_derive_update_key(link), ("recovery", sender), sealed, bytes)
    if len(key) != 16:
        raise PeerProtocolError(f"the recovery key from {sender!r} has {len(key)} bytes instead of 16")
    return key


def _derive_exclusion_key(receiver_nonce: bytes) -> bytes:
    """The receiver's half of the secret suffices, because the link may never have been committed."""
    return blake2b(b"exclusion", key=receiver_nonce, digest_size=32).digest()


def seal_exclusion(exclusion: Exclusion, receiver_nonce: bytes | None, sender: str) -> bytes:
    suffix = b"" if exclusion.refuted and exclusion.refuted.constraints else UNSEALED_WITHOUT_CONSTRAINTS
    if receiver_nonce is None:
        return suffix
    return _seal_content(_derive_exclusion_key(receiver_nonce), sender, exclusion) + suffix


def open_exclusion(sealed: bytes, own: Declaration, sender: str, receiver: str) -> Exclusion:
    """The declarations of `sender` are unknown if the sender or this agent lacked the key."""
    length = len(sealed) - len(sealed) % 2  # Only the suffix makes it odd.
    try:
        exclusion = _open_content(_derive_exclusion_key(own.nonce), sender, sealed[:length], Exclusion)
        for declaration in filter(None, (exclusion.refuted, exclusion.in_force)):
            validate_declaration(declaration, receiver)
    except PeerProtocolError:
        return Exclusion(UNKNOWN_CONSENT if sealed[length:] == UNSEALED_WITHOUT_CONSTRAINTS else None)
    return exclusion
