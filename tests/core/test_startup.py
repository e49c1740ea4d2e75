"""How long a new leader waits for its members."""

import pytest
from msgspec.msgpack import encode

from chanmesh.core.leader import Leader
from chanmesh.protocol.control import MemberRecord, Presence, Sync


@pytest.mark.parametrize(("members_per_second", "is_everyone_awaited"), [(3_000, True), (1_000, False)])
def test_startup_timeout_grows_with_the_reconnected_members(members_per_second, is_everyone_awaited):
    operators = [f"op{index}" for index in range(20_000)]
    leader = Leader({f"member/{operator}": encode(MemberRecord(1, 1)) for operator in operators}, 0)
    presences = set()
    for start in range(0, len(operators), 500):
        for operator in operators[start : start + 500]:
            leader.receive(operator, Sync(1, 1, 0, 0, 0, 0, None, True))
        presences.update(leader.step(start / members_per_second).presence.values())
    assert (Presence.OFFLINE not in presences) is is_everyone_awaited
