from types import SimpleNamespace

import pytest
from chanmesh.core.leader.startup import Startup

from chanmesh.core.leader import Leader
from chanmesh.core.options import LeaderOptions
from chanmesh.protocol.control import Request, Revision, Sync


def test_new_lineage_outwaits_the_reconnection_delay_of_a_slower_member():
    startup = Startup(LeaderOptions(), now=0.0, is_recovering=True)
    roster = SimpleNamespace(sessions={"alder": None}, unseen={})
    startup.on_member_connected(0.1)
    assert startup.wait_for_members(roster, 3.0) is not None
    assert startup.wait_for_members(roster, 4.1) is None


@pytest.mark.parametrize("kind", ["nightly", "cold"])
@pytest.mark.parametrize("is_from_old_registry", [False, True])
def test_new_lineage_keeps_only_a_solve_that_this_leader_accepted(kind, is_from_old_registry):
    leader = Leader({}, 0.0)
    leader.request_solve(is_cold=kind == "cold")
    if is_from_old_registry:
        leader.receive("alder", Sync(1, 1, 0, 0, 0, 0, Request(Revision(1, b"r")), True))
        leader = Leader({key: row for key, row in leader.step(0.0).writes.items() if row is not None}, 0.0)
    leader.receive("alder", Sync(1, 1, 77, 5, 5, 5, None, True))
    for now in (0.1, 5.0, 10.0):
        leader.step(now)
    assert leader.counters["lineage_count"] == 1
    status = leader.get_status(10.0)
    kinds = [each.kind for each in (*status.history, status.attempt) if each is not None]
    assert kinds == ([] if is_from_old_registry else [kind])
