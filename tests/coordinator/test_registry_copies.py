"""A restore keeps what any copy still has, and no backup of the registry is replaced by a worse one."""

import msgspec
import pytest

from chanmesh.coordinator.backup import encode_backup, read_backup, write_backup
from chanmesh.core.leader.archive import EpochArchive, merge_archives
from chanmesh.core.leader.status import EpochSummary
from chanmesh.core.transaction import MemoryRows, Transaction
from chanmesh.errors import ChanmeshError, InputError
from tests.support.control_plane import wait_until
from tests.support.coordinator import RestorableCooperative, solve_channels, wait_for_result
from tests.support.transport import run_async

CHANGES = {"nightly_time": "04:30", "timezone": "Europe/Oslo", "relays": ("alder",)}


@pytest.mark.parametrize("loss", ["nothing", "registry", "disk"])
@run_async
async def test_settings_outlast_a_restore(tmp_path, loss):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.start_pair()
        await cooperative.save_backup()
        expected = await cooperative.client.change_settings(CHANGES)
        await wait_until(lambda: any(b"04:30" in path.read_bytes() for path in tmp_path.rglob("policy.json")))
        await cooperative.restart_after_loss(loss)

        async def has_settings():
            return (await cooperative.client.get_status()).settings == expected

        await wait_until(has_settings)


@run_async
async def test_restore_keeps_the_records_of_the_replaced_registry(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        alder, _ = await cooperative.start_pair()
        await cooperative.save_backup()
        epoch = (await solve_channels(alder, "north", [3])).epoch
        expected = await cooperative.client.get_epoch(epoch)
        await cooperative.restart_after_loss("nothing")
        assert await wait_until(lambda: cooperative.client.get_epoch(epoch)) == expected


def build_archive(epochs):
    transaction = Transaction(MemoryRows())
    archive = EpochArchive(transaction, float)
    for epoch in epochs:
        archive.close_epoch(EpochSummary(epoch, "solved", "change", 0, 0, 0.0), [str(epoch)], [])
    return {key: row for key, row in transaction.take_writes().items() if row is not None}


@pytest.mark.parametrize(
    "other", [range(1, 300), range(1, 900), range(2000, 2300), [*range(1, 280), *range(2000, 2300)]]
)
def test_merged_archive_has_the_records_of_both(other):
    rows = build_archive(own := range(1, 600))
    rows |= merge_archives(rows, build_archive(other))
    merged = EpochArchive(Transaction(MemoryRows({key: row for key, row in rows.items() if row})), float)
    assert all(merged.find_record(epoch).refuted == (str(epoch),) for epoch in (*own, *other))


@pytest.mark.parametrize("fault", ["damage", "rollback"])
@run_async
async def test_backup_is_not_replaced_by_a_worse_one(tmp_path, fault):
    async with RestorableCooperative(tmp_path) as cooperative:
        alder, _ = await cooperative.start_pair()
        await cooperative.save_backup()
        await solve_channels(alder, "north", [3])
        write_backup(path := tmp_path / "latest", content := await cooperative.client.download_backup())
        authority = cooperative.directories[0].load_authority()
    worse = (tmp_path / "backup").read_bytes()
    if fault == "damage":
        rows = read_backup(path, authority).rows | {"member/alder": msgspec.msgpack.encode("damaged")}
        worse = encode_backup(rows, authority)
    with pytest.raises(ChanmeshError if fault == "damage" else InputError, match=r"damaged|has lost"):
        write_backup(path, worse)
    assert path.read_bytes() == content


@run_async
async def test_backup_with_records_that_the_registry_has_lost_is_kept(tmp_path):
    path = tmp_path / "daily"
    async with RestorableCooperative(tmp_path) as cooperative:
        alder, _ = await cooperative.start_pair()
        write_backup(path, content := await cooperative.client.download_backup())
        await cooperative.restart_after_loss("registry")
        await wait_for_result(alder, "solved")
        for _ in range(2):
            write_backup(path, await cooperative.client.download_backup())
    assert [each.read_bytes() for each in tmp_path.glob("daily.*")] == [content]
