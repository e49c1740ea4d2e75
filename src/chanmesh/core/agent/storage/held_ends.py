"""The own ends that a store held or had voted for when it missed epochs. They reveal an old disk.

Only a vote writes an own end, and a store keeps each vote until it knows the outcome. If a neighbour holds
another end, from an epoch that this store never applied, a later disk of this member has voted for it.
"""

from collections.abc import Callable, Iterable
from hashlib import blake2b

from msgspec import Struct
from msgspec.msgpack import encode
from msgspec.structs import replace

from chanmesh.core.agent.link.state import UNKNOWN_END, LinkEnd
from chanmesh.wire.peer import CopyReply

MAX_HELD_END_COUNT = 64


def _hash_end(end: LinkEnd) -> bytes:
    return blake2b(encode(end), digest_size=16).digest()


class HeldEnds(Struct, frozen=True, array_like=True, gc=False):
    epoch: int
    """The last epoch before the gap."""
    hashes: tuple[bytes, ...] = ()
    """That of `UNKNOWN_END` records a vote to remove the link."""
    state_epoch: int = 0
    """The store's at the gap, or 0 if unknown."""

    def add_ends(self, ends: Iterable[LinkEnd]) -> "HeldEnds":
        hashes = tuple(dict.fromkeys((*self.hashes, *map(_hash_end, ends))))
        return replace(self, hashes=hashes[-MAX_HELD_END_COUNT:])

    def contains_end(self, end: LinkEnd) -> bool:
        return _hash_end(end) in self.hashes

    def is_outdated_by(self, copy: CopyReply, has_verdict: Callable[[int], bool]) -> bool:
        epoch = copy.written_epoch
        # A registry that was silently rolled back skips the numbers of its lost epochs.
        is_skipped = 0 < self.state_epoch < epoch and not has_verdict(epoch)
        if copy.declaration is None or not (epoch > self.epoch or is_skipped):
            return False
        return not self.contains_end(LinkEnd(copy.declaration, copy.values))

    def is_removed_in(self, copy: CopyReply, has_verdict: Callable[[int], bool]) -> bool:
        """Return whether the neighbour had no link in a later, lost epoch, without this store's vote."""
        # If `held_epoch` has a verdict, the neighbour may be an old disk that followed a silent rollback.
        is_later = copy.admitted_epoch <= self.epoch < copy.held_epoch and not has_verdict(copy.held_epoch)
        return copy.is_unlinked_after(self.epoch) and is_later and not self.contains_end(UNKNOWN_END)
