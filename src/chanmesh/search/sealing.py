"""Sealed literals: only the two ends of a link can read a literal that one of them wrote about the other.

A token is a pseudonym followed by the AES-SIV encryption of a fixed-size plaintext. The pseudonym and the
key are specific to the link, the owner and the attempt, so a third party learns the owner, which travels
beside the token, and which tokens are equal or have the same sealer.
"""

from bisect import bisect_right
from hashlib import blake2b
from itertools import accumulate
from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from chanmesh.model.channel_sets import ChannelSet
from chanmesh.wire.fields import ALIAS_BYTES, TOKEN_BYTES, Counter, Slots

PSEUDONYM_BYTES = 8
_CELL_DIGEST_BYTES = 12
_PLAINTEXT_BYTES = TOKEN_BYTES - PSEUDONYM_BYTES - 16
_SET_BYTES = _PLAINTEXT_BYTES - _CELL_DIGEST_BYTES - 1
_DELTA_DECODER = msgspec.msgpack.Decoder(list[Counter])


class OpenedLiteral(NamedTuple):
    """The cell whose `hash_cell_name` is `cell_digest` has a channel in `channels`."""

    cell_digest: bytes
    channels: ChannelSet


def hash_cell_name(cell: str) -> bytes:
    return blake2b(cell.encode(), digest_size=_CELL_DIGEST_BYTES).digest()


def derive_pseudonym(link_key: bytes, attempt_tag: bytes, owner: str) -> bytes:
    message = owner.encode() + b"/" + attempt_tag
    return blake2b(message, key=link_key, person=b"pseudonym", digest_size=PSEUDONYM_BYTES).digest()


def derive_cell_alias(link_key: bytes, attempt_tag: bytes, owner: str, cell: str) -> bytes:
    message = f"{owner}/{cell}/".encode() + attempt_tag
    return blake2b(message, key=link_key, person=b"alias", digest_size=ALIAS_BYTES).digest()


def derive_slot_alias(link_key: bytes, cell_alias: bytes, blocks: Slots, slots: Slots) -> bytes:
    """Return an alias of the cell that both ends derive only if they give it the same `slots`."""
    message = msgspec.msgpack.encode((cell_alias, blocks, slots))
    return blake2b(message, key=link_key, person=b"slots", digest_size=ALIAS_BYTES).digest()


def _encode_set(channels: ChannelSet, kept_channel: int) -> bytes:
    """Encode the intervals nearest to `kept_channel` that fit. A subset only makes a nogood weaker."""
    while True:
        deltas = [boundary - previous for previous, boundary in zip((0, *channels), channels, strict=False)]
        encoded = msgspec.msgpack.encode(deltas)
        if len(encoded) <= _SET_BYTES:
            return encoded
        index = bisect_right(channels, kept_channel) & ~1
        if len(channels) > 2 * _SET_BYTES:
            channels = channels[max(0, index - _SET_BYTES // 2 * 2) : index + _SET_BYTES // 2 * 2]
        else:
            channels = channels[2:] if 2 * index >= len(channels) else channels[:-2]


class LiteralCipher:
    """Seals and opens the literals about the cells of `owner`, for one link in one attempt."""

    __slots__ = ("_cipher", "pseudonym")

    def __init__(self, link_key: bytes, attempt_tag: bytes, owner: str) -> None:
        self.pseudonym = derive_pseudonym(link_key, attempt_tag, owner)
        message = owner.encode() + b"/" + attempt_tag
        self._cipher = AESSIV(blake2b(message, key=link_key, person=b"literal", digest_size=32).digest())

    def seal(self, cell: str, channels: ChannelSet, kept_channel: int) -> bytes:
        """Return the token. A set too large for it shrinks, but keeps `kept_channel` if it has it."""
        encoded = _encode_set(channels, kept_channel)
        plaintext = hash_cell_name(cell) + bytes((len(encoded),)) + encoded
        return self.pseudonym + self._cipher.encrypt(plaintext.ljust(_PLAINTEXT_BYTES, b"\0"), None)

    def open(self, token: bytes) -> OpenedLiteral | None:
        """Return None if `token` was not sealed by this cipher, or is malformed."""
        if not token.startswith(self.pseudonym):
            return None
        try:
            plaintext = self._cipher.decrypt(token[PSEUDONYM_BYTES:], None)
            start = _CELL_DIGEST_BYTES + 1
            deltas = _DELTA_DECODER.decode(plaintext[start : start + plaintext[start - 1]])
        except (InvalidTag, msgspec.DecodeError):
            return None
        if len(deltas) % 2:
            return None
        return OpenedLiteral(plaintext[:_CELL_DIGEST_BYTES], tuple(accumulate(deltas)))
