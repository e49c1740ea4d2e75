"""Encrypts what one end of a link sends to the other through the registry's log."""

from hashlib import blake2b

import msgspec

from chanmesh.core.agent.link.state import Link, LinkEnd, derive_key
from chanmesh.core.consent.binding import validate_declaration
from chanmesh.core.sealing import open_content, seal_content
from chanmesh.errors import PeerProtocolError
from chanmesh.wire.control import UNSEALED_WITHOUT_CONSTRAINTS
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.fields import Channel

UNKNOWN_CONSENT = Declaration(bytes(16), (), ())
"""Stands for a refuted declaration of which it is only known that it has no constraint."""


class _EndUpdate(msgspec.Struct, frozen=True, array_like=True, gc=False):
    declaration: Declaration | None
    """None when it is unchanged."""
    values: tuple[Channel, ...]


class Exclusion(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A neighbour's declarations, each of which is None if it is unknown."""

    refuted: Declaration | None
    in_force: Declaration | None = None
    """The receiver's link may lack it after a loss."""
    corrections: dict[str, int] = {}
    """The shared observed cells that the refuted revision states to be on other channels."""


def build_checked_end(declaration: Declaration, values: tuple[int, ...], receiver: str) -> LinkEnd:
    """Raise `PeerProtocolError` unless a valid document can have this end on its link with `receiver`."""
    validate_declaration(declaration, receiver)
    if len(values) != len(declaration.cells):
        raise PeerProtocolError(f"an end has {len(values)} values for {len(declaration.cells)} cells")
    return LinkEnd(declaration, values)


def _derive_update_key(link: Link) -> bytes:
    return derive_key(link.own.declaration, link.peer.declaration, b"update")


def seal_link_update(base: Link, end: LinkEnd, sender: str, attempt_tag: bytes) -> bytes:
    """Seal the own `end` that replaces that of `base`. The tag makes equal ends look different."""
    declaration = None if end.declaration == base.own.declaration else end.declaration
    return seal_content(_derive_update_key(base), sender, (declaration, end.values, attempt_tag))


def open_link_update(base: Link, sealed: bytes, sender: str, receiver: str) -> LinkEnd:
    """Return the end of `sender` that replaces that of `base`."""
    update = open_content(_derive_update_key(base), sender, sealed, _EndUpdate)
    if update.declaration is not None:
        return build_checked_end(update.declaration, update.values, receiver)
    if len(update.values) != len(base.peer.values):
        raise PeerProtocolError(f"the link update from {sender!r} has the wrong number of values")
    return LinkEnd(base.peer.declaration, update.values)


def _derive_exclusion_key(receiver_nonce: bytes) -> bytes:
    """The receiver's half of the secret suffices, because the link may never have been committed."""
    return blake2b(b"exclusion", key=receiver_nonce, digest_size=32).digest()


def seal_exclusion(exclusion: Exclusion, receiver_nonce: bytes | None, sender: str) -> bytes:
    suffix = b"" if exclusion.refuted and exclusion.refuted.constraints else UNSEALED_WITHOUT_CONSTRAINTS
    if receiver_nonce is None:
        return suffix
    return seal_content(_derive_exclusion_key(receiver_nonce), sender, exclusion) + suffix


def open_exclusion(sealed: bytes, own: Declaration, sender: str, receiver: str) -> Exclusion:
    """The declarations of `sender` are unknown if the sender or this agent lacked the key."""
    length = len(sealed) - len(sealed) % 2  # Only the suffix makes it odd.
    try:
        exclusion = open_content(_derive_exclusion_key(own.nonce), sender, sealed[:length], Exclusion)
        for declaration in filter(None, (exclusion.refuted, exclusion.in_force)):
            validate_declaration(declaration, receiver)
    except PeerProtocolError:
        return Exclusion(UNKNOWN_CONSENT if sealed[length:] == UNSEALED_WITHOUT_CONSTRAINTS else None)
    return exclusion
