"""Authenticated encryption of what an agent stores in the registry. Padding hides the exact length."""

from typing import TypeVar

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec.msgpack import decode, encode

from chanmesh.errors import PeerProtocolError

BLOCK_BYTES = 256

T = TypeVar("T")


def seal_content(key: bytes, context: object, content: object) -> bytes:
    """Encrypt `content`. Only the same `key` and `context` open the result."""
    data = encode(content) + b"\x80"
    return AESSIV(key).encrypt(data + bytes(-len(data) % BLOCK_BYTES), [encode(context)])


def open_content(key: bytes, context: object, sealed: bytes, content_type: type[T]) -> T:
    """Raise `PeerProtocolError` unless `sealed` has a `content_type`, sealed with `key` and `context`."""
    try:
        padded = AESSIV(key).decrypt(sealed, [encode(context)])
        return decode(padded.rstrip(b"\0")[:-1], type=content_type)
    except (InvalidTag, ValueError, msgspec.MsgspecError) as error:
        raise PeerProtocolError(f"the sealed content of {context!r} cannot be opened") from error
