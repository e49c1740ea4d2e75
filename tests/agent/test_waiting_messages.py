from msgspec import msgpack

from chanmesh.agent.host import Host, HostSettings
from chanmesh.wire.peer import AttemptId, AttemptKind, Frame
from tests.support.control_plane import Cooperative, wait_until
from tests.support.transport import run_async


@run_async
async def test_agent_without_a_leader_holds_at_most_32_mib_of_frames(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        await cooperative.stop_replica()
        async with Host(HostSettings(cooperative.provision("alder").directory)) as host:
            runner = host.runners["alder"]
            core = await runner.wait_for_core()
            values = {f"{index:0128}": 1 for index in range(2_000)}
            frame = Frame(
                AttemptId(1, 1, AttemptKind.CHANGE, ("birch",)), 1, 0, 0, 1, 0, (), None, values, []
            )
            payload = msgpack.encode(frame)
            for _ in range(200):
                runner.receive_peer("birch", payload)
            await wait_until(lambda: not runner.inbox)
            assert len(core._messages) == (32 << 20) // len(payload)
