"""A change that only shares cells with a new neighbour commits without it. A repair then creates the link."""

import pytest

from chanmesh.wire.control import Vote
from chanmesh.wire.peer import Frame
from tests.support.cooperative import LEADER, Cooperative, create_document, create_separation

SHARE_WITH_B = {"cells": {"x": {"shared_with": ["b"]}}}
DIFFER_FROM_A = {"constraints": {"k": create_separation("x", "a/x")}}


def create_strangers():
    return Cooperative(create_document("a", [1]), create_document("b", [1, 2]))


def get_links(cooperative):
    return [list(cooperative.agents[name].agent.links) for name in "ab"]


def test_share_takes_two_message_delays_and_the_link_follows():
    cooperative = create_strangers()
    cooperative.network.delays_s = dict.fromkeys(("a", "b", LEADER), 0.1)
    cooperative.patch_document("a", SHARE_WITH_B)
    assert cooperative.wait_for_commit("a", 0.25)
    assert cooperative.agents["a"].agent.get_result().status == "solved"
    cooperative.run_for(0.5)
    assert get_links(cooperative) == [["b"], ["a"]]
    cooperative.check_promises()


@pytest.mark.parametrize("first", ["a", "b"])
def test_concurrent_constraint_on_the_shared_cell_binds(first):
    cooperative = create_strangers()
    holds = {name: cooperative.hold_messages(name, LEADER, Vote) for name in "ab"}
    cooperative.patch_document("a", SHARE_WITH_B)
    cooperative.patch_document("b", DIFFER_FROM_A)
    cooperative.run_for(0.2)
    for name in sorted(holds, key=first.__ne__):
        holds[name].release()
        cooperative.run_for(0.1)
    assert cooperative.wait_for_commit("a", 5) and cooperative.wait_for_commit("b", 5)
    assert cooperative.read_latest("b").assignment == {"x": 2}
    cooperative.check_promises()


def test_share_with_a_member_that_names_the_owner_needs_its_vote():
    cooperative = Cooperative(create_document("b", [1, 2], differs_from="a"), create_document("c", [1]))
    frames = cooperative.hold_messages(message_type=Frame)
    cooperative.add_member(create_document("a", [1]))
    assert cooperative.wait_for_commit("a", 0.5)
    cooperative.patch_document("a", SHARE_WITH_B)
    assert not cooperative.wait_for_commit("a", 0.5)
    frames.release()
    assert cooperative.wait_for_commit("a", 10)
    assert cooperative.read_latest("b").assignment == {"x": 2}
    cooperative.check_promises()


def test_mutual_shares_do_not_both_commit_without_the_link():
    cooperative = create_strangers()
    frames = cooperative.hold_messages(message_type=Frame)
    cooperative.patch_document("a", SHARE_WITH_B)
    cooperative.patch_document("b", {"cells": {"x": {"shared_with": ["a"]}}})
    cooperative.run_for(0.5)
    assert sorted(cooperative.agents[name].agent.in_force.revision for name in "ab") == [1, 2]
    frames.release()
    assert cooperative.wait_for_commit("a", 5) and cooperative.wait_for_commit("b", 5)
    assert get_links(cooperative) == [["b"], ["a"]]
    cooperative.check_promises()


def test_share_with_an_offline_member_defers_it():
    cooperative = create_strangers()
    cooperative.stop_agent("b")
    cooperative.run_for(5)
    cooperative.patch_document("a", SHARE_WITH_B)
    assert cooperative.wait_for_commit("a", 2)
    assert cooperative.read_latest("a").unverified == ("b",)


def test_neighbour_knows_of_a_share_whose_link_is_missing():
    cooperative = create_strangers()
    cooperative.read_latest("b")
    session = cooperative.agents["b"].agent.session
    assert session.naming_peers == set()
    cooperative.hold_messages(message_type=Frame)
    cooperative.patch_document("a", SHARE_WITH_B)
    assert cooperative.wait_for_commit("a", 0.5)
    cooperative.read_latest("b")
    assert session.naming_peers == {"a"} and get_links(cooperative) == [[], []]
