import pytest

from chanmesh.agent.host import Host, HostSettings
from chanmesh.net import pki
from chanmesh.net.connection import connect
from tests.support.control_plane import Cooperative, wait_until
from tests.support.transport import run_async


async def is_refused(host, credentials):
    try:
        (await connect(host.endpoints.peer_address, pki.HostIdentity(credentials).context)).close()
    except ConnectionError:
        return True
    return False


@pytest.mark.parametrize("is_online", [True, False])
@run_async
async def test_peer_refuses_a_revoked_certificate_also_after_a_restart_alone(tmp_path, is_online):
    async with Cooperative(tmp_path) as cooperative:
        alder, birch, cedar = map(cooperative.provision, ("alder", "birch", "cedar"))
        if not is_online:
            await cooperative.client.revoke_member("birch", is_forced=True)
        async with Host(HostSettings(alder.directory)) as host:
            await wait_until(lambda: host.services["alder"].is_ready)
            if is_online:
                assert not await is_refused(host, birch)
                await cooperative.client.revoke_member("birch", is_forced=True)
            await wait_until(lambda: is_refused(host, birch), timeout_s=20)
        await cooperative.stop_replica()
        async with Host(HostSettings(alder.directory)) as host:
            assert [await is_refused(host, peer) for peer in (birch, cedar)] == [True, False]
