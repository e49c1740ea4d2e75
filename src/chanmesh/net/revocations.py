"""The cooperative's revocations, as replicas send them to members and members return them.

A revocation is the lowest certificate generation that is still accepted for a name. It only grows, so copies
merge by taking the maximum. The authority signs each one, so that a replica can take it from a member.

A generation does not say whether the member was removed, nor when. A `RemovalRecord` does.
"""

import hashlib
from collections.abc import Mapping
from typing import Annotated, Self

from msgspec import Meta, Struct
from msgspec.structs import astuple, replace

from chanmesh.net.pki import Identity

_DIGEST_BYTES = 16


class RemovalRecord(Struct, frozen=True, array_like=True, gc=False, order=True):
    """What the revocations of a name up to `generation` mean for its channels. A greater one is newer."""

    generation: int = 0
    epoch: int = 0
    """A removal has taken the states from before this epoch out of force. 0 if none is known."""
    has_valid_key: bool = False
    """The key was replaced at `generation`, so no removal is current."""

    @classmethod
    def infer_from(cls, generation: int, epoch: int = 0) -> Self:
        """Return the record of a bare `generation`, which is odd after a removal."""
        return cls(generation, epoch, has_valid_key=not generation % 2)


NO_REMOVAL = RemovalRecord()
Signature = Annotated[bytes, Meta(max_length=64)]


class Revocation(Struct, frozen=True, array_like=True, gc=False):
    generation: int = 0
    signature: Signature = b""
    removal: RemovalRecord = NO_REMOVAL
    removal_signature: Signature = b""


_NO_REVOCATION = Revocation()


def encode_statement(name: str, generation: int) -> bytes:
    """Return the bytes that the authority signs."""
    return b"chanmesh revocation 1\0%d\0%s" % (generation, name.encode())


def encode_removal_statement(name: str, removal: RemovalRecord) -> bytes:
    return b"chanmesh removal 1\0%d\0%d\0%d\0" % astuple(removal) + name.encode()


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

    def get_removal(self, name: str) -> RemovalRecord:
        return self.entries.get(name, _NO_REVOCATION).removal

    def has_valid_key(self, name: str) -> bool:
        """Return whether the latest revocation of `name` only replaced its key."""
        generation, removal = self.get_generation(name), self.get_removal(name)
        return (removal if removal.generation >= generation else removal.infer_from(generation)).has_valid_key

    def is_revoked(self, identity: Identity) -> bool:
        return identity.generation < self.get_generation(identity.name)

    def merge_entries(self, entries: Mapping[str, Revocation]) -> dict[str, Revocation]:
        """Return those of `entries` that changed the list. A new signature replaces the old one."""
        changed = {}
        for name, received in entries.items():
            previous, entry = self.entries.get(name), received
            if previous is not None:
                if entry.removal < previous.removal:
                    entry = replace(previous, generation=entry.generation, signature=entry.signature)
                if entry.generation < previous.generation or entry == previous:
                    continue
                self._digest ^= _hash_entry(name, previous)
            self._digest ^= _hash_entry(name, entry)
            self.entries[name] = changed[name] = entry
        return changed


def _hash_entry(name: str, entry: Revocation) -> int:
    content = entry.signature + entry.removal_signature + encode_statement(name, entry.generation)
    return int.from_bytes(hashlib.blake2b(content, digest_size=_DIGEST_BYTES).digest())
