"""Lets an agent that lost its state confirm a guess of its ends towards offline neighbours.

The registry holds a *fingerprint* of each member's state: the sum of keyed hashes of its declarations and of
its shared cells' channels. The neighbours hold the key. Neither alone can test a guess.

Only an operator that is given a cell gets the key. A state that drops one has the key's next *generation*.
"""

from collections.abc import Iterable, Mapping
from hashlib import blake2b

from msgspec.msgpack import encode
from msgspec.structs import replace

from chanmesh.wire.declaration import Declaration
from chanmesh.wire.peer import DIGEST_MODULUS


def derive_recovery_key(secret: bytes, generation: int = 0) -> bytes:
    """Releases up to 0.5.0 used generation 0, and gave it to any member that named the operator."""
    return blake2b(key=secret, digest_size=16, person=b"recovery", salt=generation.to_bytes(16)).digest()


def _hash_content(key: bytes, content: object) -> int:
    return int.from_bytes(blake2b(encode(content), key=key, digest_size=16).digest())


def hash_declarations(key: bytes, declarations: Iterable[tuple[str, Declaration]]) -> int:
    """Return the sum over (peer, declaration), without the nonces and `superseded`, which no file has."""
    return sum(
        _hash_content(key, (peer, replace(each, nonce=b"", declined=each.refusals)))
        for peer, each in declarations
        if each.cells
    )


def compute_fingerprint(
    key: bytes, declarations_hash: int, shared_cells: Iterable[str], values: Mapping[str, int]
) -> bytes:
    channels = [(cell, values.get(cell)) for cell in sorted(shared_cells)]
    return ((declarations_hash + _hash_content(key, channels)) % DIGEST_MODULUS).to_bytes(16)
