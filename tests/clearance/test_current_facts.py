"""A cell starts only on links and a band plan that its agent knows to be current."""

import pytest

from chanmesh.clearance.freshness import Freshness
from chanmesh.clearance.state_machine import MAX_WAITING_MESSAGE_COUNT
from chanmesh.model.clearance import Blocker
from chanmesh.testing.air.check import check_air
from chanmesh.wire.clearance import CycleProbe, CycleWave
from chanmesh.wire.control import Update
from tests.support.band_plans import schedule_withdrawal
from tests.support.cooperative import LEADER, create_separation
from tests.support.radios import CLOSED_WINDOW, RadioCooperative, create_cell_document, create_radio_pair

LATER_WINDOW = "01:00-02:00 UTC"


def schedule_retuning(client="per_cell", has_link=True):
    """a/x goes from 1 to 2 at 600 s. b/y is on 2, and has no constraint with it yet."""
    b = create_cell_document("b", [9], differs_from="a" * has_link)
    b["cells"]["y"] = {"channels": [2, 3], "current": 2, "window": LATER_WINDOW}
    cooperative = RadioCooperative(create_cell_document("a", [1], "b", window=CLOSED_WINDOW), b, a=client)
    cooperative.move_cell("a", 2)
    return cooperative


def bind_constraint_unknown_to_a(cooperative):
    cooperative.hold_messages(LEADER, "a")
    cooperative.patch_document("b", {"constraints": {"k": create_separation("y", "a/x")}})
    cooperative.run_for(640)
    assert cooperative.read_latest("b").channels["y"] == 3


@pytest.mark.parametrize("client", ["per_cell", "person"])
def test_cut_off_agent_starts_no_cell_into_a_constraint_that_has_bound_meanwhile(client):
    cooperative = schedule_retuning(client)
    bind_constraint_unknown_to_a(cooperative)
    assert cooperative.get_air()["a"] == 1
    assert cooperative.get_cell("a").waiting_for == (Blocker("b", "", "", "no_coordinator"),)


def test_checker_finds_a_start_on_outdated_links(monkeypatch):
    monkeypatch.setattr(Freshness, "check_cells", lambda *_: True)
    cooperative = schedule_retuning()
    bind_constraint_unknown_to_a(cooperative)
    cooperative.fleet.complete_log()
    assert next(iter(check_air(cooperative.fleet.log))).startswith("conflict: a/x starts on 2")


def test_neighbour_with_an_unanswered_vote_lets_no_cell_start():
    cooperative = schedule_retuning()
    cooperative.hold_messages(LEADER, "b", Update)
    cooperative.hold_messages(LEADER, "a")
    cooperative.patch_document("b", {"constraints": {"k": create_separation("y", "a/x")}})
    cooperative.run_for(640)
    assert cooperative.get_air()["a"] == 1


@pytest.mark.parametrize("has_link", [False, True])
@pytest.mark.parametrize("client", ["per_cell", "person"])
def test_neighbours_answer_lets_a_cell_start_without_a_leader(client, has_link):
    cooperative = schedule_retuning(client, has_link)
    cooperative.cluster.leader.crash()
    cooperative.run_for(640)
    assert cooperative.get_air()["a"] == 2


def test_start_waits_while_neither_the_leader_nor_the_neighbour_answers():
    cooperative = schedule_retuning()
    cooperative.stop_agent("b")
    cooperative.cluster.leader.crash()
    cooperative.run_for(640)
    assert cooperative.get_air()["a"] == 1
    cooperative.cluster.elect_leader(has_continuity=True)
    cooperative.run_for(15)
    assert cooperative.get_air()["a"] == 2


def test_cut_off_agent_follows_an_announced_start_by_its_own_clock():
    cooperative = RadioCooperative(create_cell_document("a", [1], window=CLOSED_WINDOW))
    cooperative.move_cell("a", 7)
    schedule_withdrawal(cooperative, frozenset({7}), 60, 3_600)
    cooperative.run_for(10)
    cooperative.cluster.leader.crash()
    cooperative.run_for(640)
    status = cooperative.get_clearance("a").get_status()
    assert (cooperative.get_air()["a"], [each.phase for each in status.withdrawals]) == (1, ["moving"])


def test_probes_for_a_future_epoch_stop_no_report_to_another_neighbour():
    cooperative = create_radio_pair(a="absent")
    for visit_id in range(MAX_WAITING_MESSAGE_COUNT):
        probe = CycleProbe(CycleWave(1, 1, 10**9), visit_id, "x", "x", 1)
        cooperative.get_clearance("b").receive_peer("c", probe)
    cooperative.agents["b"].request_step()
    cooperative.run_for(1)
    cooperative.move_cell("a", 5)
    cooperative.set_client("a", "per_cell")
    cooperative.run_for(10)
    assert cooperative.get_air()["a"] == 5


@pytest.mark.parametrize("neighbour", ["offline", "online", "without a document"])
def test_swap_without_a_leader_stops_a_radio_only_if_the_cells_can_start(neighbour):
    documents = (
        create_cell_document("a", [1], "c", "b", window=CLOSED_WINDOW),
        create_cell_document("b", [2, 1], "ac"),
    )
    cooperative = RadioCooperative(*documents)
    if neighbour == "without a document":
        cooperative.cluster.add_agent("c")
    else:
        cooperative.add_member(create_cell_document("c", [9]))
    cooperative.run_for(10)
    cooperative.move_cell("a", 2)
    if neighbour == "offline":
        cooperative.stop_agent("c")
    cooperative.cluster.leader.crash()
    cooperative.run_for(700)
    air = cooperative.get_air()
    assert (air["a"], air["b"]) == ((1, 2) if neighbour == "offline" else (2, 1))


def test_own_unanswered_vote_lets_no_cell_start():
    b = create_cell_document("b", [2, 3], "a", window=LATER_WINDOW)
    cooperative = RadioCooperative(create_cell_document("a", [1], "b", window=CLOSED_WINDOW), b)
    cooperative.move_cell("a", 2)
    cooperative.move_cell("b", 3)
    cooperative.hold_messages(LEADER, None)
    cooperative.patch_document("a", {"constraints": {"k": create_separation("x", "b/x")}})
    cooperative.run_for(640)
    assert cooperative.get_air() == {"a": 1, "b": 2}


def test_neighbour_with_a_later_band_plan_lets_no_cell_start():
    cooperative = schedule_retuning()
    cooperative.hold_messages(LEADER, "a")
    cooperative.agents["a"].agent.set_band_plan = lambda *_: None
    schedule_withdrawal(cooperative, frozenset({2}), None, None)
    cooperative.run_for(640)
    assert cooperative.get_air()["a"] == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a leader can rule out an old store")
def test_restarted_neighbour_lets_a_cell_start_without_a_leader():
    cooperative = schedule_retuning()
    cooperative.sync_store("b")
    cooperative.cluster.leader.crash()
    cooperative.stop_agent("b")
    cooperative.start_agent("b")
    cooperative.run_for(640)
    assert cooperative.get_air()["a"] == 2
