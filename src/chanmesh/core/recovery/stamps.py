"""Stamps name the saves and votes of a store. A stamp that it did not issue shows that the store is old.

A stamp is the random id of one start of the agent, followed by a counter. The store keeps the last stamp of
each start. No stamp leaves the machine before its fsync, so an intact store knows every stamp that it is
shown, apart from those of the disks that it replaced.

The identifier of an operator's save is its stamp. That of a save by the agent itself is its stamp followed by
that of the operator's last save, from which any store can derive it again.
"""

from collections.abc import Callable

from chanmesh.core.transaction import Table, Transaction

STAMP_PREFIX = "stamp/"
ADOPTION_KEY = "adoption-epoch"
BOOT_ID_BYTES = 8
_COUNTER_BYTES = 6
_STAMP_BYTES = BOOT_ID_BYTES + _COUNTER_BYTES


def is_own_save(identifier: bytes) -> bool:
    """Releases up to 0.6.0 gave each save 8 random bytes."""
    return len(identifier) >= _STAMP_BYTES + BOOT_ID_BYTES


def get_operator_stamp(identifier: bytes) -> bytes:
    """Return the stamp of the operator's last save up to the revision with `identifier`."""
    return identifier[_STAMP_BYTES:] if is_own_save(identifier) else identifier


def _get_own_stamp(identifier: bytes) -> bytes:
    return identifier[:_STAMP_BYTES] if is_own_save(identifier) else identifier


class StampLog:
    def __init__(self, transaction: Transaction, random_bytes: Callable[[int], bytes]) -> None:
        self._transaction = transaction
        self._last_stamps = Table(transaction, STAMP_PREFIX, bytes.fromhex, bytes)
        """The last stamp of each start, keyed by boot id."""
        self._boot_id = random_bytes(BOOT_ID_BYTES)
        self._issued_count = 0
        self.adoption_epoch = transaction.load(ADOPTION_KEY, int) or 0
        """The epoch of the last adoption or freeze, which accounts for all stamps up to that epoch."""

    def issue(self) -> bytes:
        """Return a new stamp, which may be sent only after this step's sync."""
        self._issued_count += 1
        stamp = self._boot_id + self._issued_count.to_bytes(_COUNTER_BYTES)
        self._last_stamps.put(self._boot_id, stamp)
        self._transaction.require_sync()
        return stamp

    def contains(self, stamp: bytes) -> bool:
        """Return whether this store has issued or adopted `stamp`, or a later one of the same start."""
        return _get_own_stamp(stamp) <= self._last_stamps.get(stamp[:BOOT_ID_BYTES], b"")

    def is_foreign(self, stamp: bytes, epoch: int) -> bool:
        """Return whether `stamp`, which the registry recorded in `epoch`, shows that this store is old."""
        return epoch > self.adoption_epoch and not self.contains(stamp)

    def adopt_stamps(self, epoch: int, *stamps: bytes) -> None:
        """Account for `stamps`, whatever their dates, and for all stamps that were recorded up to `epoch`."""
        for stamp in map(_get_own_stamp, stamps):
            if not self.contains(stamp):
                self._last_stamps.put(stamp[:BOOT_ID_BYTES], stamp)
        if epoch > self.adoption_epoch:
            self.adoption_epoch = epoch
            self._transaction.put(ADOPTION_KEY, epoch)
