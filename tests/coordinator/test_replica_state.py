"""The file in which a replica keeps its copies."""

import json
import threading

import msgspec
import pytest

from chanmesh.control_client import member_files
from chanmesh.control_protocol.band_plan_file import VersionedBandPlan
from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.coordinator.replica_state import ReplicaState
from chanmesh.core.leader import DatedRevision
from chanmesh.errors import ChanmeshError
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.net.revocations import RemovalRecord
from chanmesh.wire.control import Revision
from tests.support.control_plane import Cooperative, wait_until
from tests.support.coordinator import fail_write
from tests.support.transport import run_async

PLAN = VersionedBandPlan(5, BandPlan(25_000, (Band(1, 9),)))


@pytest.fixture
def directory(tmp_path):
    directory = CooperativeDirectory(tmp_path / "replica")
    directory.create(["127.0.0.1:1"])
    return directory


@pytest.mark.parametrize("is_reversed", [False, True])
@run_async
async def test_higher_rank_wins_in_any_order_and_survives_a_restart(directory, is_reversed):
    older = (3, VersionedBandPlan(4), RemovalRecord(3, 9), DatedRevision(Revision(7, b"old"), 10))
    newer = (4, PLAN, RemovalRecord(4, 9, True), DatedRevision(Revision(2, b"new"), 11))
    for epoch, plan, removal, revision in (newer, older) if is_reversed else (older, newer):
        state = ReplicaState(directory)
        state.record_epoch(epoch)
        state.record_band_plan(plan)
        state.removals.merge_rows({"alder": removal})
        state.revisions.merge_rows({"alder": revision})
        await state.save_changes()
    state = ReplicaState(directory)
    assert (state.epoch, state.band_plan, state.removals["alder"], state.revisions["alder"]) == newer
    assert not state.is_first_start


@run_async
async def test_blocked_write_delays_no_request(tmp_path, monkeypatch):
    is_writing, is_released = threading.Event(), threading.Event()

    def block_write(state, writes):
        is_writing.set()
        is_released.wait(60)

    monkeypatch.setattr(ReplicaState, "_write_rows", block_write)
    async with Cooperative(tmp_path) as cooperative:
        await wait_until(is_writing.is_set)
        await cooperative.client.revoke_member("birch", is_forced=True)
        await cooperative.connect_host(cooperative.provision("alder"))
        assert await cooperative.get_member_states() == {"alder": "online", "birch": "revoked"}
        is_released.set()


@run_async
async def test_failed_writes_of_the_copies_are_repeated(tmp_path, monkeypatch, caplog):
    async with Cooperative(tmp_path) as cooperative:
        host = await cooperative.connect_host(cooperative.provision("alder"))
        with monkeypatch.context() as patch:
            patch.setattr(member_files, "write_private_file", fail_write)
            patch.setattr(ReplicaState, "_write_rows", fail_write)
            await cooperative.client.revoke_member("birch", is_forced=True)
            await wait_until(lambda: host.client.revocations.entries and "replica's state" in caplog.text)
        await wait_until((path := tmp_path / "alder" / "revocations.json").exists, timeout_s=30)
        assert "birch" in json.loads(path.read_text())
        await wait_until(lambda: "birch" in ReplicaState(cooperative.directories[0]).generations)


@run_async
async def test_damaged_file_is_refused_with_its_remedy(directory):
    directory.state_path.write_bytes(b"damaged" * 100)
    with pytest.raises(ChanmeshError, match=r"replica-state\.sqlite.*delete it"):
        ReplicaState(directory)


@pytest.mark.parametrize("revisions", [b'{"alder": [[3, "aWQ="], 40]}', b"", b"\xff{", b'{"alder": 1}'])
@run_async
async def test_separate_files_of_0_6_0_are_converted(directory, revisions):
    files = {
        "last-epoch": b"%020d %020d\n" % (41, 123),
        "revocations.json": b'{"birch": 7}',
        "membership.json": b'{"removals": {"birch": [7, 12, false]}, "member_names": ["alder", "birch"]}',
        "revisions.json": revisions,
        "last-band-plan.json": msgspec.json.encode(PLAN),
        "policy.json": b'{"feature_level": 6}',
    }
    for name, content in files.items():
        (directory.path / name).write_bytes(content)
    await ReplicaState(directory).save_changes()
    assert not any((directory.path / name).exists() for name in files)
    state = ReplicaState(directory)
    assert (state.epoch, state.band_plan, set(state.member_names)) == (41, PLAN, {"alder", "birch"})
    assert (state.generations, state.removals) == ({"birch": 7}, {"birch": RemovalRecord(7, 12)})
    assert state.revisions == ({"alder": (Revision(3, b"id"), 40)} if b"aWQ" in revisions else {})
