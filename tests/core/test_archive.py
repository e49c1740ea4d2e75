"""The archive keeps each epoch's time and initiators for over a year, within its size limit."""

import pytest

from chanmesh.core.leader import archive
from chanmesh.core.leader.archive import CommittedAttempt, EpochArchive
from chanmesh.core.leader.status import EpochSummary
from chanmesh.core.transaction import MemoryRows, Transaction
from chanmesh.errors import ConflictError
from tests.support.cooperative import Cooperative, create_document

DAY_S = 86_400


class StoredArchive:
    """Each call uses a new `EpochArchive`, as after a failover."""

    def __init__(self):
        self.rows, self.epoch = MemoryRows(), 0

    def add_epochs(self, count, time, names=("a",)):
        transaction = Transaction(self.rows)
        opened = EpochArchive(transaction, lambda: time)
        for self.epoch in range(self.epoch + 1, self.epoch + 1 + count):  # noqa: B020
            opened.add_attempt(list(names), [f"m{self.epoch}"])
            opened.close_epoch(EpochSummary(self.epoch, "solved", "change", 1, 1, 0.0), [], [])
        rows = self.rows | transaction.take_writes()
        self.rows = MemoryRows(item for item in rows.items() if item[1] is not None)

    def find_record(self, epoch):
        return EpochArchive(Transaction(self.rows), float).find_record(epoch)


def test_every_epoch_of_a_year_is_found_and_older_pages_are_deleted():
    stored = StoredArchive()
    for day in range(366):
        stored.add_epochs(10, day * DAY_S)
    for epoch in (1, 256, 257, 3_584, 3_585, 3_660):
        record = stored.find_record(epoch)
        assert (record.time, record.attempts) == (
            (epoch - 1) // 10 * DAY_S,
            (CommittedAttempt(("a",), (f"m{epoch}",)),),
        )
    stored.add_epochs(256, 430 * DAY_S)
    with pytest.raises(ConflictError, match="epoch 256 is not in the archive, which starts at epoch 257"):
        stored.find_record(256)


def test_clock_that_jumps_ahead_deletes_only_one_page_for_each_new_one():
    stored = StoredArchive()
    stored.add_epochs(4 * 256, 0)
    stored.add_epochs(256, 9_000 * DAY_S)
    assert stored.find_record(257).time == 0


def test_size_limit_deletes_the_oldest_pages_and_keeps_a_large_epoch(monkeypatch):
    monkeypatch.setattr(archive, "MAX_ARCHIVE_BYTES", 5_000)
    stored = StoredArchive()
    stored.add_epochs(300, 0)
    stored.add_epochs(1, 0, [f"op{index}" for index in range(20_000)])
    assert (len(stored.rows), len(stored.find_record(301).attempts[0].initiators)) == (1, 20_000)
    with pytest.raises(ConflictError, match="starts at epoch 257"):
        stored.find_record(1)


def test_record_outlasts_a_failover_and_a_restore_loses_only_later_ones():
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), create_document("b", [1, 2], "a"))

    def move_cell(channel):
        cooperative.set_channels("a", [channel])
        cooperative.run_for(5)
        return cooperative.agents["b"].agent.history.list_retunings()[-1].epoch

    kept = move_cell(2)
    backup = cooperative.take_registry_backup()
    lost = move_cell(1)
    cooperative.replace_leader()
    cooperative.run_for(10)
    assert cooperative.cluster.leader.leader.find_epoch_record(lost).attempts[0].initiators == ("a",)
    cooperative.restore_registry(backup)
    cooperative.run_for(30)
    leader = cooperative.cluster.leader.leader
    assert leader.find_epoch_record(kept).attempts == (CommittedAttempt(("a",), ("b",)),)
    with pytest.raises(ConflictError, match="a restore lost it"):
        leader.find_epoch_record(lost)
