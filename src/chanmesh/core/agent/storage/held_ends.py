"""The own ends that a store held or had voted for when it missed epochs. They reveal an old disk.

Only a vote writes an own end, and a store keeps each vote until it knows the outcome. If a neighbour holds
another end, from an epoch that this store never applied, a later disk of this member has voted for it.
"""

from collections.abc import Iterable
from hashlib import blake2b

from msgspec import Struct
from msgspec.msgpack import encode

from chanmesh.core.agent.link.state import LinkEnd
from chanmesh.wire.peer import CopyReply

MAX_HELD_END_COUNT = 64


def _hash_end(end: LinkEnd) -> bytes:
    return blake2b(encode(end), digest_size=16).digest()


class HeldEnds(Struct, frozen=True, array_like=True, gc=False):
    epoch: int
    """The last epoch before the gap."""
    hashes: tuple[bytes, ...] = ()

    def add_ends(self, ends: Iterable[LinkEnd]) -> "HeldEnds":
        hashes = tuple(dict.fromkeys((*self.hashes, *map(_hash_end, ends))))
        return HeldEnds(self.epoch, hashes[-MAX_HELD_END_COUNT:])

    def is_outdated_by(self, copy: CopyReply) -> bool:
        if copy.declaration is None or copy.written_epoch <= self.epoch:
            return False
        return _hash_end(LinkEnd(copy.declaration, copy.values)) not in self.hashes
