"""What can name every member is sent or listed in parts."""

import pytest

from chanmesh.control_protocol.wire import DirectoryEntry
from chanmesh.coordinator.leadership import directory, status
from chanmesh.wire.control import Presence, Revision, Sync
from tests.support.control_plane import Cooperative, wait_until
from tests.support.transport import run_async

NAMES = [f"op{index}" for index in range(7)]


async def connect_savers(cooperative, **options):
    """Connect members whose first revisions stay pending."""
    host = await cooperative.connect_host(*map(cooperative.provision, NAMES), **options)
    await wait_until(lambda: {name for name, _ in host.messages} == set(NAMES))
    for name, update in list(host.messages):
        saved = Revision(1, b"stamp")
        host.client.send(
            name, Sync(update.boot_id, 2, update.cluster_id, saved=saved, session_id=update.session_id)
        )
    await wait_until(lambda: {name for name, update in host.messages if update.saved.number} == set(NAMES))
    return host


@pytest.mark.parametrize("has_directory", [False, True])
@run_async
async def test_replica_gets_the_whole_directory_in_parts(tmp_path, etcd, monkeypatch, has_directory):
    monkeypatch.setattr(directory, "PART_NAME_COUNT", 2)
    monkeypatch.setattr(directory, "REFRESH_INTERVAL_S", 0.01)
    async with Cooperative(tmp_path, 2, etcd) as cooperative:
        leader_index = await cooperative.find_leader()
        await cooperative.stop_replica(1 - leader_index)
        await connect_savers(cooperative, coordinators=[cooperative.addresses[leader_index]])
        await cooperative.start_replica(1 - leader_index)
        leader, follower = cooperative.replicas[leader_index], cooperative.replicas[1 - leader_index]
        await follower.router.has_leader.wait()
        assert follower.router.directory == leader.router.directory
        assert sorted(follower.state.revisions) == sorted(follower.state.member_names) == NAMES
        if has_directory:
            follower.router.directory |= dict.fromkeys(
                ("op6", "gone"), DirectoryEntry(presence=Presence.ONLINE)
            )
            leader.endpoints.disconnect_followers()
            expected = leader.router.directory | {"gone": DirectoryEntry()}
            await wait_until(lambda: follower.router.directory == expected)


@run_async
async def test_status_lists_every_change_in_parts_unless_it_is_asked_for_none(tmp_path, monkeypatch):
    monkeypatch.setattr(status, "PART_CHANGE_COUNT", 2)
    async with Cooperative(tmp_path) as cooperative:
        await connect_savers(cooperative)
        assert sorted(change.operator for change in (await cooperative.client.get_status()).changes) == NAMES
        brief = await cooperative.client.get_status(lists_changes=False)
        assert (brief.changes, brief.online_count) == ((), len(NAMES))
