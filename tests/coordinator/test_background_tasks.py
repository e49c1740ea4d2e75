"""Bad input and unexpected exceptions end no background task and no term."""

import threading

import pytest

from chanmesh.agent.host import Host, HostSettings
from chanmesh.control_client import member_files, replica_dialler
from chanmesh.control_client.member_files import MemberFiles
from chanmesh.control_protocol.policy import Policy
from chanmesh.coordinator.leadership.schedule import Schedule
from chanmesh.coordinator.replica import server as replica
from chanmesh.coordinator.replica.hosts import HostSession
from chanmesh.errors import InputError
from chanmesh.net import peer_connector, pki
from tests.support.control_plane import Cooperative, wait_until
from tests.support.coordinator import RestorableCooperative, solve_channels
from tests.support.mesh_network import Network
from tests.support.transport import run_async


def fail_first_call(monkeypatch, owner, name):
    function = getattr(owner, name)

    def raise_error(*_, **__):
        setattr(owner, name, function)
        raise RuntimeError(f"{name} failed")

    monkeypatch.setattr(owner, name, raise_error)


@pytest.mark.parametrize("name", ["Europe/__init__/Oslo", "a/" * 1500 + "b"], ids=["module", "nested"])
def test_invalid_timezone_is_an_input_error(name):
    with pytest.raises(InputError, match="expected an IANA name"):
        Schedule({}, {}, 0.0).change_settings({"timezone": name}, 0.0)


@pytest.mark.parametrize("content", ["host:1\nhost\n", "# replicas\nhost:1\n"])
@run_async
async def test_malformed_coordinators_file_is_refused_at_the_start_and_replaced_later(tmp_path, content):
    async with Cooperative(tmp_path) as cooperative:
        credentials = cooperative.provision("alder")
        files = MemberFiles([credentials], ())
        (credentials.directory / pki.COORDINATORS_FILE).write_text(content)
        with pytest.raises(InputError, match=r"coordinators\.txt.*is not HOST:PORT"):
            await cooperative.restart_agent("alder")
        files.apply_policy(Policy(addresses=("other:2",)))
        await files.save_changes()
        assert pki.read_coordinators(credentials.directory) == ["other:2"]


@pytest.mark.parametrize("address", ["http://127.0.0.1:7401", "host:0", "two words:1"])
@run_async
async def test_invalid_advertised_address_is_refused_at_the_start(tmp_path, address):
    async with Cooperative(tmp_path) as cooperative:
        settings = HostSettings(cooperative.provision("alder").directory, advertise=address)
        with pytest.raises(InputError, match=address):
            await cooperative.enter_async_context(Host(settings))


@pytest.mark.parametrize(("owner", "name"), [(replica_dialler, "connect"), (HostSession, "_verify_claim")])
@run_async
async def test_host_gets_sessions_after_an_unexpected_exception(tmp_path, monkeypatch, owner, name):
    fail_first_call(monkeypatch, owner, name)
    async with Cooperative(tmp_path) as cooperative:
        host = cooperative.start_host(*map(cooperative.provision, ("alder", "birch")))
        assert await wait_until(lambda: host.sessions == {"alder", "birch"}, 20)


@run_async
async def test_follower_reaches_the_leader_after_an_unexpected_exception(tmp_path, monkeypatch, etcd):
    fail_first_call(monkeypatch, replica, "follow_leader")
    async with Cooperative(tmp_path, 2, etcd) as cooperative:
        routers = [each.router for each in cooperative.replicas.values()]
        assert await wait_until(lambda: all(router.has_leader.is_set() for router in routers), 20)


@run_async
async def test_peer_is_dialled_again_after_an_unexpected_exception(tmp_path, monkeypatch):
    fail_first_call(monkeypatch, peer_connector, "connect")
    with Network(tmp_path) as network:
        alder, birch = await network.add_node("alder"), await network.add_node("birch")
        alder.mesh.send("alder", "birch", b"value")
        assert await wait_until(lambda: birch.messages, 20) == [("alder", "birch", b"value")]


@run_async
async def test_agent_solves_changes_while_the_write_of_the_revocations_hangs(tmp_path, monkeypatch):
    has_started, is_released = threading.Event(), threading.Event()
    write_file = member_files.write_private_file

    def write_slowly(path, content):
        has_started.set()
        assert is_released.wait(60)
        write_file(path, content)

    async with RestorableCooperative(tmp_path) as cooperative:
        alder, _ = await cooperative.start_pair()
        monkeypatch.setattr(member_files, "write_private_file", write_slowly)
        cooperative.callback(is_released.set)
        for name in ("first", "second"):
            await cooperative.client.revoke_member(name, is_forced=True)
            await wait_until(has_started.is_set)
        assert (await solve_channels(alder, "north", [3])).status == "solved"
        is_released.set()
        path = tmp_path / "alder" / member_files.REVOCATIONS_FILE
        await wait_until(lambda: path.exists() and b"second" in path.read_bytes())
