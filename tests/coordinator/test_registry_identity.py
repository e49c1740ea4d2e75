"""A coordinator uses no registry that was deleted, replaced or written by another cooperative."""

import asyncio
import shutil

import pytest

from chanmesh.coordinator.registry.sqlite import SqliteRegistry
from chanmesh.errors import ChanmeshError, IncompatibleReplicaError
from tests.support.control_plane import Cooperative, wait_until
from tests.support.transport import run_async


async def read_stored_rows(path):
    registry = SqliteRegistry(path)
    rows = await registry.read_rows()
    await registry.close()
    return rows


@pytest.mark.parametrize("is_linked", [False, True])
@pytest.mark.parametrize("fault", ["none", "deleted_file", "deleted_wal", "replaced_file"])
@run_async
async def test_commit_to_a_detached_registry_fails(tmp_path, fault, is_linked):
    (tmp_path / "data").mkdir()
    path, old_path = tmp_path / "data" / "registry.sqlite", tmp_path / "old.sqlite"
    if is_linked:
        path.symlink_to(tmp_path / "target.sqlite")
    await read_stored_rows(old_path)
    registry = SqliteRegistry(path)
    await registry.commit({"first": b"1"})
    if fault == "none":
        await registry.commit({"second": b"2"})
    else:
        if fault == "replaced_file":
            old_path.replace(path.resolve())
        else:
            path.resolve().with_suffix(".sqlite-wal" if fault == "deleted_wal" else ".sqlite").unlink()
        with pytest.raises(ChanmeshError, match="deleted or replaced"):
            await registry.commit({"second": b"2"})
    await registry.close()
    rows = await read_stored_rows(path)
    assert rows.keys() == ({"first", "second"} if fault in ("none", "deleted_wal") else set())


@run_async
async def test_coordinator_stops_after_its_registry_is_deleted(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        await cooperative.find_leader()
        cooperative.directories[0].registry_path.unlink()
        cooperative.start_host(cooperative.provision("alder"))
        with pytest.raises(ChanmeshError, match="deleted or replaced"):
            await asyncio.wait_for(cooperative.replicas[0].wait_for_failure(), 30)


@run_async
async def test_new_cooperative_leaves_the_registry_of_another_unchanged(tmp_path, etcd):
    async with Cooperative(tmp_path, 1, etcd) as old:
        await wait_until(lambda: old.client.invite_operators(["alder"]))
        await old.stop_replica()
        directory = old.directories[0].path
        directory.rename(tmp_path / "old")
        async with Cooperative(tmp_path, 1, etcd) as new:
            with pytest.raises(IncompatibleReplicaError, match="another cooperative"):
                await asyncio.wait_for(new.replicas[0].wait_for_failure(), 30)
        shutil.rmtree(directory)
        (tmp_path / "old").rename(directory)
        await old.start_replica()
        assert await wait_until(old.get_member_states) == {"alder": "invited"}
