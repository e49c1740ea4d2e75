"""A restart beside an offline neighbour, in which no state is lost, leaves the result `solved`."""

import pytest

from tests.support.cooperative import create_pair

UNVERIFIED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a restart of both looks like a rollback of both"
)


@pytest.mark.parametrize("has_failover", [False, pytest.param(True, marks=UNVERIFIED)])
def test_restarted_member_is_solved_beside_an_offline_neighbour(has_failover):
    cooperative = create_pair()
    cooperative.stop_agent("b")
    cooperative.stop_agent("a")
    if has_failover:
        cooperative.replace_leader()
    cooperative.start_agent("a")
    cooperative.cluster.leader.request_solve(is_cold=False)
    cooperative.run_for(600)
    result = cooperative.read_latest("a")
    assert (result.status, result.unverified) == ("solved", ())
