"""Which stamps a store takes for its own."""

import os

from chanmesh.core.recovery.stamps import StampLog
from chanmesh.core.transaction import MemoryRows, Transaction


def start_store(rows):
    """Return the log of a new start, and a function that writes its rows and returns a copy of them."""
    transaction = Transaction(rows)

    def take_snapshot():
        rows.update(transaction.take_writes())
        return MemoryRows(rows)

    return StampLog(transaction, os.urandom), take_snapshot


def test_snapshot_knows_only_the_stamps_from_before_it():
    stamps, take_snapshot = start_store(rows := MemoryRows())
    earlier = [stamps.issue() for _ in range(300)]
    snapshot, later = take_snapshot(), stamps.issue()
    take_snapshot()
    after_restart = start_store(rows)[0].issue()
    old, _ = start_store(snapshot)
    old.issue()  # A save on the old disk outranks nothing.
    assert not any(old.is_foreign(stamp, 1) for stamp in (b"", *earlier))
    assert old.is_foreign(later, 1) and old.is_foreign(after_restart, 1)


def test_stamp_requires_the_sync_of_its_step():
    transaction = Transaction(MemoryRows())
    StampLog(transaction, os.urandom).issue()
    assert transaction.needs_sync


def test_adoption_accounts_for_earlier_epochs_and_for_the_stamps_that_it_was_shown():
    lost, _ = start_store(MemoryRows())
    shown, unseen = lost.issue(), lost.issue()
    stamps, take_snapshot = start_store(MemoryRows())
    stamps.adopt_stamps(10, shown)
    restarted, _ = start_store(take_snapshot())
    assert not restarted.is_foreign(shown, 11) and not restarted.is_foreign(unseen, 10)
    assert restarted.is_foreign(unseen, 11)
