from types import SimpleNamespace

from chanmesh.core.leader.startup import Startup
from chanmesh.core.options import LeaderOptions


def test_new_lineage_outwaits_the_reconnection_delay_of_a_slower_member():
    startup = Startup(LeaderOptions(), now=0.0, is_recovering=True)
    roster = SimpleNamespace(sessions={"alder": None}, unseen={})
    startup.on_member_connected(0.1)
    assert startup.wait_for_members(roster, 3.0) is not None
    assert startup.wait_for_members(roster, 4.1) is None
