"""The cooperative's revocations, as replicas send them to members and members return them.

A revocation is the lowest certificate generation that is still accepted for a name. It only grows, so copies
merge by taking the maximum. The authority signs each one, so that a replica can take it from a member.
"""

import hashlib
from collections.abc import Mapping
from typing import Annotated

from msgspec import Meta, Struct

from chanmesh.net.pki import Identity

_DIGEST_BYTES = 16


class Revocation(Struct, frozen=True, array_like=True, gc=False):
    generation: int = 0
    signature: Annotated[bytes, Meta(max_length=64)] = b""


_NO_REVOCATION = Revocation()


def encode_statement(name: str, generation: int) -> bytes:
    """Return the bytes that the authority signs."""
    return b"chanmesh revocation 1\0%d\0%s" % (generation, name.encode())


class RevocationList:
    def __init__(self) -> None:
        self.entries: dict[str, Revocation] = {}
        self._digest = 0

    @property
    def digest(self) -> bytes:
        """Equal for lists with equal entries."""
        return self._digest.to_bytes(_DIGEST_BYTES)

    def get_generation(self, name: str) -> int:
        return self.entries.get(name, _NO_REVOCATION).generation

    def is_revoked(self, identity: Identity) -> bool:
        return identity.generation < self.get_generation(identity.name)

    def merge_entries(self, entries: Mapping[str, Revocation]) -> dict[str, Revocation]:
        """Return those of `entries` that changed the list. A new signature replaces the old one."""
        changed = {}
        for name, entry in entries.items():
            previous = self.entries.get(name)
            if previous is not None:
                if entry.generation < previous.generation or entry == previous:
                    continue
                self._digest ^= _hash_entry(name, previous)
            self._digest ^= _hash_entry(name, entry)
            self.entries[name] = changed[name] = entry
        return changed


def _hash_entry(name: str, entry: Revocation) -> int:
    content = entry.signature + encode_statement(name, entry.generation)
    return int.from_bytes(hashlib.blake2b(content, digest_size=_DIGEST_BYTES).digest())
