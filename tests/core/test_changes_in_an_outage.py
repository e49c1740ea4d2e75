"""A change that is saved without a session is searched once the session returns."""

import pytest

from chanmesh.wire.control import Presence
from tests.support.cooperative import LEADER, Cooperative, create_document, create_pair, create_separation


def end_session(cooperative, operator):
    """Return the hold that keeps the next session unanswered."""
    driver, hold = cooperative.agents[operator], cooperative.hold_messages(LEADER, operator)
    leader = driver.session
    leader.close_session(operator, 0)
    driver.lose_session(leader)
    cooperative.run_for(5)
    return hold


def test_change_that_is_undone_in_an_outage_retunes_nothing():
    cooperative = Cooperative(create_document("a", [1, 2], "b"), create_document("b", [1, 2], (), "a"))
    before = {name: cooperative.read_latest(name).assignment for name in "ab"}
    hold = end_session(cooperative, "b")
    for channels in ([before["a"]["x"]], [1, 2]):
        cooperative.set_channels("b", channels)
        cooperative.run_for(3)
    hold.release()
    assert cooperative.wait_for_commit("b", 30)
    assert {name: cooperative.read_latest(name).assignment for name in "ab"} == before
    cooperative.check_promises()


def test_acceptance_in_an_outage_moves_the_declarer():
    documents = [create_document(name, [1, 2]) for name in "ab"]
    for document in documents:
        document["cells"]["x"]["current"] = 1
    documents[0]["constraints"] = {"k": create_separation("x", "b/x")}
    cooperative = Cooperative(*documents)
    hold = end_session(cooperative, "b")
    cooperative.misreport_presence("b", "a")
    cooperative.patch_document("b", {"accepted": {"a/k": create_separation("x", "a/x")}})
    cooperative.run_for(5)
    cooperative.misreport_presence("b", "a", Presence.ONLINE)
    hold.release()
    assert cooperative.wait_for_commit("b", 30)
    assert [cooperative.read_latest(name).assignment for name in "ab"] == [{"x": 2}, {"x": 1}]


def test_change_from_before_the_session_timed_out_is_undone_too():
    cooperative = Cooperative(create_document("a", [1, 2], "b"), create_document("b", [1, 2], (), "a"))
    before = {name: cooperative.read_latest(name).assignment for name in "ab"}
    votes = cooperative.hold_messages("b", LEADER)
    cooperative.set_channels("b", [before["a"]["x"]])
    cooperative.run_for(1)
    hold = end_session(cooperative, "b")
    cooperative.set_channels("b", [1, 2])
    cooperative.run_for(3)
    assert not cooperative.agents["b"].agent.attempts.open
    votes.discard()
    hold.release()
    assert cooperative.wait_for_commit("b", 30)
    assert {name: cooperative.read_latest(name).assignment for name in "ab"} == before
    cooperative.check_promises()


def test_change_that_is_undone_beside_another_edit_retunes_nothing():
    cooperative = Cooperative(create_document("a", [1, 2], "b"), create_document("b", [1, 2], (), "a"))
    before = cooperative.read_latest("a").assignment
    votes = cooperative.hold_messages("b", LEADER)
    cooperative.set_channels("b", [before["x"]])
    cooperative.run_for(1)
    hold = end_session(cooperative, "b")
    cooperative.patch_document("b", {"cells": {"x": {"channels": [1, 2]}, "z": {"channels": [9]}}})
    cooperative.run_for(3)
    votes.release()
    hold.release()
    assert cooperative.wait_for_commit("b", 30)
    if (after := cooperative.read_latest("a").assignment) != before:
        pytest.fail(f"a has moved from {before} to {after}")


def test_agent_without_a_coordinator_shows_no_stopped_neighbour_as_online():
    cooperative = create_pair()
    driver = cooperative.agents["a"]
    assert driver.agent.get_status().neighbours == {"b": "online"}
    cooperative.cluster.leader.crash()
    cooperative.stop_agent("b")
    assert driver.agent.get_status().neighbours == {"b": "unknown"}
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    assert driver.agent.get_status().neighbours == {"b": "unknown"}
