import asyncio

from chanmesh.net import dialling
from chanmesh.net.dialling import DialLimiter
from chanmesh.net.mesh_options import MeshOptions
from tests.support.mesh_network import Network
from tests.support.transport import run_async, wait_until


async def start_dial(limiter):
    """Return a task that is done once it has had a slot."""

    async def acquire_slot():
        async with limiter.acquire_slot(is_urgent=True, timeout_s=60):
            pass

    task = asyncio.create_task(acquire_slot())
    await asyncio.sleep(0)
    return task


@run_async
async def test_dial_waits_only_during_a_burst_of_accepted_peers(monkeypatch):
    monkeypatch.setattr(dialling, "_BURST_INTERVAL_S", 3600)
    monkeypatch.setattr(dialling, "_MAX_BURST_WAIT_S", 0.1)
    limiter = DialLimiter()
    for _ in range(dialling._BURST_CONNECTION_COUNT - 1):
        limiter.record_accepted_peer()
    assert (await start_dial(limiter)).done()
    limiter.record_accepted_peer()
    dial = await start_dial(limiter)
    assert not dial.done()
    await wait_until(dial.done)


@run_async
async def test_new_neighbour_is_dialled_at_once_by_the_higher_host(tmp_path):
    options = MeshOptions(dial_delay_s=3600, startup_s=0)
    with Network(tmp_path) as network:
        nodes = {name: await network.add_node(name, options=options) for name in "ab"}
        lower, higher = sorted(nodes, key=lambda name: nodes[name].identity.host_id)
        nodes[higher].mesh.watch(higher, [lower])
        await wait_until(lambda: nodes[lower].get_metric("peer_connections") == 1)
