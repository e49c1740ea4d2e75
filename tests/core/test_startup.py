"""How a new leader waits for its members and answers them."""

import pytest
from msgspec.msgpack import encode

from chanmesh.core.leader import Leader, StartKind
from chanmesh.core.leader.rows import MemberRecord
from chanmesh.core.options import LeaderOptions
from chanmesh.wire.control import Presence, Revision, Sync
from tests.support.scripted_leader import create_term_start


@pytest.mark.parametrize(("members_per_second", "is_everyone_awaited"), [(3_000, True), (1_000, False)])
def test_startup_timeout_grows_with_the_reconnected_members(members_per_second, is_everyone_awaited):
    operators = [f"op{index}" for index in range(20_000)]
    leader = Leader(
        {f"member/{operator}": encode(MemberRecord(1, Revision(1))) for operator in operators},
        0,
        create_term_start(StartKind.CONTINUED),
    )
    presences = set()
    for start in range(0, len(operators), 500):
        for operator in operators[start : start + 500]:
            leader.receive(operator, Sync(1, 1))
        presences.update(leader.step(start / members_per_second).presence.values())
    assert (Presence.OFFLINE not in presences) is is_everyone_awaited


def test_updates_above_the_step_limit_follow_in_the_next_steps():
    leader = Leader({}, 0.0, create_term_start(), options=LeaderOptions(max_step_update_count=2))
    for operator in "abcde":
        leader.receive(operator, Sync(1, 1))
    outputs = [leader.step(1.0) for _ in range(3)]
    assert ["".join(operator for operator, _ in output.messages) for output in outputs] == ["ab", "cd", "e"]
    assert [output.wake_at == 1.0 for output in outputs] == [True, True, False]
    assert all(output.needs_fence for output in outputs)
