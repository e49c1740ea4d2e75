"""Removals, readmissions and epoch numbers keep their meaning through several recoveries and releases."""

import shutil

import pytest

from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.coordinator.leadership.epoch_floor import EpochFloor
from chanmesh.core.leader import Leader
from chanmesh.core.leader.registry_state import MAX_EPOCH_LEAD
from chanmesh.net import pki
from tests.coordinator.test_lost_membership import RestorableCooperative, request_channel, shift_clock
from tests.coordinator.test_rollback import solve_channels
from tests.core.test_lost_histories import mark_open_bug
from tests.support.control_plane import wait_for_solution, wait_until
from tests.support.transport import run_async

YEAR_S = 365 * pki.DAY_S


@pytest.mark.parametrize("is_copy_late", [False, True])
@pytest.mark.parametrize("has_new_key", [False, True])
@run_async
async def test_second_recovery_keeps_a_readmitted_member(tmp_path, is_copy_late, has_new_key):
    async with RestorableCooperative(tmp_path) as cooperative:
        _, birch = await cooperative.start_pair()
        await cooperative.client.revoke_member("alder")
        cedar = cooperative.provision("cedar")
        await (await cooperative.connect_host(cedar)).client.close()
        await cooperative.stop_agent("alder")
        await cooperative.join_operator("alder", is_replacement=True)
        await wait_for_solution([await cooperative.restart_agent("alder"), birch])
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        (tmp_path / "birch" / "revocations.json").unlink()
        await cooperative.restart_after_loss("disk")
        if not is_copy_late:
            await (await cooperative.connect_host(cedar)).client.close()
        await cooperative.restart_agent("birch")

        async def is_link_reported():
            return "alder" in (await cooperative.client.get_status()).offline

        await wait_until(is_link_reported)
        await cooperative.stop_agent("birch")
        await cooperative.save_backup()
        await cooperative.restart_after_loss("nothing")
        await cooperative.connect_host(cedar)
        birch = await cooperative.restart_agent("birch")
        await wait_until(birch.read_assignment)
        if has_new_key:
            await cooperative.join_operator("alder", is_replacement=True)
        assert (await request_channel(birch, 1)).waiting_for == ("alder",)


@pytest.mark.parametrize("is_started", [False, True])
@run_async
async def test_readmission_after_a_restore_revives_no_dropped_link(tmp_path, is_started):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.start_pair()
        await cooperative.save_backup()
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        shutil.rmtree(tmp_path / "alder")
        await cooperative.client.revoke_member("alder")
        await cooperative.restart_after_loss("nothing")
        await cooperative.join_operator("alder", is_replacement=True)
        if is_started:
            await cooperative.restart_agent("alder")
        birch = await cooperative.restart_agent("birch")
        await wait_until(birch.read_assignment)
        result = await solve_channels(birch, "north", [1])
        assert (result.assignment, result.unbound) == ({"north": 1}, ("k1",))


@run_async
async def test_readmission_revives_no_state_that_a_revoked_key_committed(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.start_pair()
        for operator in ("alder", "birch"):
            await cooperative.stop_agent(operator)
        await cooperative.client.revoke_member("birch")
        cedar = cooperative.provision("cedar")
        await (await cooperative.connect_host(cedar)).client.close()
        await cooperative.restart_after_loss("disk")
        alder, birch = [await cooperative.restart_agent(operator) for operator in ("alder", "birch")]
        await wait_for_solution([alder, birch])
        revision = (await solve_channels(birch, "north", [3])).revision
        await cooperative.stop_agent("birch")
        await cooperative.connect_host(cedar)
        await solve_channels(alder, "north", [3])
        await cooperative.join_operator("birch", is_replacement=True)
        birch = await cooperative.restart_agent("birch")
        result = await wait_until(lambda: birch.read_assignment(revision=revision))
        assert (result.status, result.in_force) == ("unsatisfiable", None)


@run_async
async def test_restore_leaves_a_removal_for_the_leader_of_either_release(tmp_path):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.join_operator("alder")
        await cooperative.save_backup()
        await cooperative.client.revoke_member("alder")
        await cooperative.stop_replica()

        async def read_rows():
            registry = cooperative.open_registry()
            rows = await registry.read_rows()
            await registry.close()
            return rows

        for _ in range(2):
            await cooperative.restore_registry()
            # A leader of 0.5.0 removes a member only when a copy raises this row.
            assert "revocation/alder" not in await read_rows()
        for name in ("revocations.json", "membership.json"):
            (cooperative.directories[0].path / name).unlink()
        await cooperative.start_replica()
        assert (await cooperative.client.get_status()).member_count == 0
        await cooperative.stop_replica()
        assert "revocation/alder" in await read_rows()
        await cooperative.start_replica()


@pytest.mark.parametrize("age_s", [0, 41 * pki.DAY_S, 5 * YEAR_S, 100 * YEAR_S])
@pytest.mark.parametrize("clock_error_s", [0, 60 * pki.DAY_S, 40 * YEAR_S])
def test_every_leader_accepts_the_epochs_of_a_lost_recovery(age_s, clock_error_s):
    floor = EpochFloor({}, {}, created_at=0)
    recovery_epoch = floor.get_recovery_floor(age_s + clock_error_s)
    assert recovery_epoch <= floor.advance_past(0, age_s) + MAX_EPOCH_LEAD  # The bound of 0.5.0.
    assert floor.get_recovery_floor(age_s + clock_error_s + 1) >= recovery_epoch + 1_000


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nothing that is online knows the clock's error"
)
@run_async
async def test_epochs_grow_after_a_recovery_with_a_fast_clock_is_lost(tmp_path, monkeypatch):
    async with RestorableCooperative(tmp_path) as cooperative:
        await cooperative.save_backup()
        with monkeypatch.context() as patch:
            shift_clock(patch, 3_600)
            await cooperative.restart_after_loss("disk")
            lost_epoch = (await cooperative.client.get_status()).epoch
        await cooperative.restart_after_loss("disk")
        assert (await cooperative.client.get_status()).epoch > lost_epoch


@pytest.mark.parametrize(
    ("is_snapshot", "age_s"),
    [
        (False, 0),
        (True, 900),
        pytest.param(True, 0, marks=mark_open_bug("the snapshot equals a new directory")),
    ],
)
@run_async
async def test_epochs_grow_after_a_rollback_to_before_the_first_start(
    tmp_path, monkeypatch, is_snapshot, age_s
):
    """Without `is_snapshot`, an incremental restore skips the unchanged files."""
    if is_snapshot:
        monkeypatch.setattr(CooperativeDirectory, "create_change_time", lambda _: 1)
    with monkeypatch.context() as patch:
        shift_clock(patch, -age_s)
        cooperative = RestorableCooperative(tmp_path)
    directory = cooperative.directories[0]
    snapshot = {path: path.read_bytes() for path in directory.path.iterdir()}
    async with cooperative:
        alder = await cooperative.start_agent("alder", "cedar")
        for channel in range(1, 6):
            lost = await solve_channels(alder, "south", [channel])
        await cooperative.stop_agent("alder")
        await cooperative.stop_replica()
        for path in set(directory.path.iterdir()) - snapshot.keys():
            path.unlink()
        directory.first_start_path.write_bytes(snapshot[directory.first_start_path])
        await cooperative.start_replica()
        birch = await cooperative.start_agent("birch", "cedar")
        assert (await wait_until(lambda: birch.read_assignment(revision=1))).epoch > lost.epoch


def test_removal_in_a_later_epoch_starts_a_recovery():
    """Otherwise the next recovery would drop each state that the readmitted member commits meanwhile."""
    leader = Leader({}, 0.0)
    leader.set_removal("alder", 1_000, is_current=False)
    leader.step(0.0)
    assert leader.epoch >= 1_000
