"""Lets an agent that lost its links prove that its ends towards offline neighbours are unchanged.

The registry holds a *fingerprint* of each member's revision in force: the sum of a keyed hash of each of its
declarations. The neighbours hold the key. Neither alone can test a guess about a declaration.
"""

from collections.abc import Iterable, Mapping
from hashlib import blake2b

from msgspec.msgpack import encode
from msgspec.structs import replace

from chanmesh.protocol.declaration import Declaration
from chanmesh.protocol.peer import DIGEST_MODULUS, HeldEnd


def derive_recovery_key(secret: bytes) -> bytes:
    return blake2b(key=secret, digest_size=16, person=b"recovery").digest()


def compute_fingerprint(key: bytes, declarations: Iterable[tuple[str, Declaration]]) -> int:
    """Return the sum over (peer, declaration). It leaves out the nonces, which a new disk replaces."""
    contents = (encode((peer, replace(each, nonce=b""))) for peer, each in declarations if each.cells)
    hashes = (blake2b(content, key=key, digest_size=16).digest() for content in contents)
    return sum(map(int.from_bytes, hashes)) % DIGEST_MODULUS


def matches_fingerprint(
    fingerprint: bytes, own_key: bytes, declarations: Mapping[str, Declaration], held: Mapping[str, HeldEnd]
) -> bool:
    """Return whether the revision in force has `declarations` towards every peer that is not in `held`."""
    previous = {**declarations, **{peer: end.declaration for peer, end in held.items()}}
    keys = dict.fromkeys([own_key, *(end.recovery_key for end in held.values())])
    return any(compute_fingerprint(key, previous.items()).to_bytes(16) == fingerprint for key in keys)
