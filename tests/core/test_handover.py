"""Which members list a neighbour after a change of leader in which nothing was lost."""

import pytest

from chanmesh.wire.control import Sync, Vote
from tests.support.cooperative import LEADER, Cooperative, create_document, create_pair


def deliver_read_to_the_next_leader(cooperative, operator, has_continuity=True):
    """A follower relays a delayed sync to whichever replica leads when it arrives."""
    hold = cooperative.hold_messages(operator, LEADER, Sync)
    cooperative.clients.read_latest(operator, lambda _: None)
    assert cooperative.run_until(lambda: hold.deliveries, 1)
    sync = cooperative.list_messages(Sync)[-1]
    hold.discard()
    cooperative.replace_leader(has_continuity)
    cooperative.cluster.leader.leader.receive(operator, sync)
    cooperative.cluster.leader.request_step()
    cooperative.run_for(10)


def test_running_member_stays_solved_if_its_read_reaches_the_next_leader():
    cooperative = create_pair()
    cooperative.stop_agent("b")
    deliver_read_to_the_next_leader(cooperative, "a")
    assert cooperative.read_latest("a").status == "solved"
    cooperative.check_promises()


@pytest.mark.parametrize("has_continuity", [False, True])
def test_voter_whose_read_reaches_the_next_leader_lists_its_neighbour_only_after_a_cold_start(has_continuity):
    cooperative = create_pair()
    cooperative.stop_agent("b")
    cooperative.hold_messages("a", LEADER, Vote)
    cooperative.set_channels("a", [3])
    cooperative.run_for(0.5)
    deliver_read_to_the_next_leader(cooperative, "a", has_continuity)
    assert cooperative.read_latest("a").unverified == (() if has_continuity else ("b",))


def test_member_that_shares_a_cell_with_a_non_member_is_solved_after_a_restart():
    cooperative = Cooperative(create_document("a", [1], ["future"]))
    cooperative.stop_agent("a")
    cooperative.replace_leader()
    cooperative.start_agent("a")
    cooperative.cluster.leader.request_solve(is_cold=False)
    cooperative.run_for(60)
    result = cooperative.read_latest("a")
    assert (result.status, result.unverified) == ("solved", ())


@pytest.mark.parametrize("is_vote_held", [True, False], ids=["during the failover", "after it"])
def test_running_member_that_shares_a_cell_with_a_non_member_is_solved_after_a_retuning(is_vote_held):
    """The first case is that of `simulate --faults --seeds 9830000098`."""
    document = create_document("a", [1, 3], ["b", "future"])
    document["cells"]["x"]["current"] = 1
    cooperative = Cooperative(document, create_document("b", [2], differs_from="a"))
    if is_vote_held:
        hold = cooperative.hold_messages("a", LEADER, Vote)
        cooperative.set_channels("b", [1])
        cooperative.run_for(0.5)
        hold.discard()
    cooperative.replace_leader()
    cooperative.run_for(10)
    if not is_vote_held:
        cooperative.set_channels("b", [1])
    cooperative.run_for(60)
    result = cooperative.read_latest("a")
    assert (result.status, result.unverified, result.channels) == ("solved", (), {"x": 3})
    cooperative.check_promises()


def test_voter_lists_a_name_without_a_link_if_a_lost_epoch_may_have_linked_it():
    cooperative = Cooperative(create_document("a", [1], ["future"]))
    cooperative.hold_messages("a", LEADER, Vote)
    cooperative.add_member(create_document("future", [2], differs_from="a"))
    cooperative.run_for(0.5)
    cooperative.stop_agent("future")
    cooperative.replace_leader(has_continuity=False)
    cooperative.run_for(10)
    assert cooperative.read_latest("a").unverified == ("future",)
