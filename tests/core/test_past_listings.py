"""A returning member lists a neighbour only in the epochs that give a reason for it."""

from tests.support.cooperative import Cooperative, create_document


def test_neighbour_is_not_listed_before_the_epoch_in_which_it_deferred_the_member():
    cooperative = Cooperative(create_document("a", [1], "bh"), create_document("h", [3]))
    for operator in "ah":
        cooperative.stop_agent(operator)
    cooperative.add_member(create_document("b", [2]))
    assert cooperative.wait_for_commit("b", 10)
    cooperative.replace_leader()
    epoch = cooperative.read_latest("b").epoch
    cooperative.patch_document("b", {"cells": {"x": {"shared_with": ["a"]}}})
    assert cooperative.wait_for_commit("b", 10)
    cooperative.start_agent("a")
    assert cooperative.agents["a"].agent.get_result(epoch).unverified == ("h",)
    cooperative.check_promises()
