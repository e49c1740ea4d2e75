from chanmesh.net.revocations import Revocation
from tests.net.test_relay import add_relay, connect_nat_pair
from tests.support.mesh_network import Network
from tests.support.transport import run_async, wait_until


@run_async
async def test_agents_leave_a_revoked_relay(tmp_path):
    with Network(tmp_path) as network:
        revoked = await add_relay(network)
        left, right = await connect_nat_pair(network)
        other = await add_relay(network)
        identity = revoked.identity.credentials.identity
        network.revocations.merge_entries({identity.name: Revocation(identity.generation + 1)})
        for node in (left, right):
            node.mesh.disconnect_revoked_hosts()
        await wait_until(lambda: (revoked.server.host_count, other.server.host_count) == (0, 2))
        left.mesh.send("a", "b", b"x")
        await wait_until(lambda: right.messages)
        assert (right.messages, revoked.server.host_count) == ([("a", "b", b"x")], 0)
