"""Changes that search the same cells share one search, and no verdict depends on its outcome."""

from functools import partial
from math import inf

import pytest

from chanmesh.core.agent.attempt.state import AttemptState
from chanmesh.core.agent.attempt.table import AttemptTable
from chanmesh.core.agent.batch.search import BatchSearch
from chanmesh.wire.control import Contention
from chanmesh.wire.peer import AttemptKind
from tests.support.cooperative import CONTRADICTION, create_document, create_separation, wrap_method
from tests.support.slow_searches import create_slow_star
from tests.support.towns import TownCooperative, TownSearch

TOWN = ("a1", "a2", "a3", "a4")


@pytest.fixture
def create_towns(monkeypatch):
    return partial(TownCooperative, monkeypatch)


def list_states(cooperative):
    return {change.operator: change.state for change in cooperative.get_leader_status().changes}


def cancel_attempt(cooperative, is_selected):
    (attempt,) = filter(is_selected, cooperative.get_leader_status().attempts)
    cooperative.cluster.leader.leader.cancel_attempt(attempt.id)
    cooperative.cluster.leader.request_step()


def save_until_yielded(cooperative, *names):
    """Only the shared search remains after 6 s."""
    cooperative.move_leaves(*names)
    cooperative.run_for(6)
    assert cooperative.list_attempts() == ["batch"]
    assert {list_states(cooperative)[name] for name in names} == {"searching"}
    return cooperative


@pytest.mark.parametrize("is_busy", [False, True])
@pytest.mark.parametrize("others", ["", "efgijklm"])
def test_change_commits_in_its_own_time_beside_undecidable_ones_at_its_hub(create_towns, others, is_busy):
    cooperative = create_towns(is_busy, a=inf, b=20, c=40, d=inf, **dict.fromkeys(others, inf))
    cooperative.move_leaves(*f"abcd{others}")
    assert cooperative.wait_for_commit("b", 21)
    assert cooperative.wait_for_commit("c", 21)
    cooperative.set_channels_together({operator: [1] for operator in f"ad{others}"})
    cooperative.run_for(3)
    assert (cooperative.list_attempts(), cooperative.sum_counters()["merge_count"]) == ([], 0)
    cooperative.check_promises()


def test_quick_changes_get_no_shared_search(create_towns):
    cooperative = create_towns(**dict.fromkeys(TOWN, 1.5))
    cooperative.move_leaves(*TOWN)
    assert cooperative.wait_for_commits(TOWN, 2.5)
    assert not cooperative.sum_counters()["merge_count"]


def test_changes_in_one_town_are_searched_once(create_towns):
    cooperative = save_until_yielded(create_towns(**dict.fromkeys(TOWN, 30)), *TOWN)
    assert not cooperative.run_until(lambda: cooperative.count_searches("a") != 1, 25)
    assert cooperative.wait_for_commits(TOWN, 4)
    cooperative.run_for(1)
    assert cooperative.list_attempts() == []
    cooperative.check_promises()


def test_two_own_attempts_go_on_while_the_cpu_is_idle(create_towns):
    cooperative = create_towns(is_busy=False, a1=inf, a2=20, a3=inf, a4=inf)
    for name in TOWN:
        cooperative.move_leaves(name)
        cooperative.run_for(0.1)
    cooperative.run_for(6)
    assert cooperative.list_attempts() == ["a1", "a2", "batch"]
    assert cooperative.wait_for_commit("a2", 15)


def test_later_attempt_of_a_member_yields_although_the_cpu_is_idle(create_towns):
    cooperative = save_until_yielded(create_towns(a1=inf, a2=inf), "a1", "a2")
    cooperative.agents["h"].agent.load.inbox_delay_s = 0.0
    cooperative.set_channels("a2", [1])
    cooperative.patch_document("a1", {"cells": {"y": {"channels": [1]}}})
    cooperative.run_for(6)
    assert not cooperative.run_until(lambda: cooperative.count_searches("a") != 1, 200)


def test_old_attempt_keeps_its_work_when_another_change_arrives(create_towns):
    cooperative = create_towns(a1=30, a2=30)
    cooperative.move_leaves("a1")
    cooperative.run_for(22)
    cooperative.move_leaves("a2")
    assert cooperative.wait_for_commit("a1", 9)
    assert cooperative.wait_for_commit("a2", 26)


def test_later_changes_enter_and_each_town_commits_alone(create_towns):
    cooperative = save_until_yielded(
        create_towns(a1=40, a2=40, a3=1, b1=inf, b2=inf, c1=10, c2=10), "a1", "a2"
    )
    search_id = cooperative.find_search_id()
    save_until_yielded(cooperative, "b1", "b2", "c1", "c2")
    assert cooperative.wait_for_commits(["c1", "c2"], 9)
    assert cooperative.wait_for_commits(["a1", "a2"], 26)
    assert cooperative.find_search_id() == search_id
    assert cooperative.agents["h"].agent.in_force.assignment["b1"] == 2
    assert not cooperative.sum_counters()["search_restart_count"]
    cooperative.check_promises()


def test_waiting_members_learn_that_the_others_have_committed(create_towns):
    solvable = [f"{town}{index}" for town in "bcd" for index in (1, 2)]
    cooperative = create_towns(a1=inf, a2=inf, **dict.fromkeys(solvable, 10))
    save_until_yielded(cooperative, "a1", "a2", *solvable)
    assert cooperative.wait_for_commits(solvable, 15)
    cooperative.run_for(1)
    notices = [cooperative.agents[name].agent._batch.notice for name in ("a1", "a2")]
    assert [notice.member_count for notice in notices] == [2, 2]


def test_easy_change_in_an_undecidable_town_does_not_wait(create_towns):
    cooperative = save_until_yielded(create_towns(a1=inf, a2=inf, a3=1), "a1", "a2")
    cooperative.move_leaves("a3")
    assert cooperative.wait_for_commit("a3", 1.5)


def test_changes_take_turns_beside_undecidable_ones_in_their_town(create_towns):
    cooperative = create_towns(a1=inf, a2=15, a3=30, a4=60, a5=inf, a6=100)
    save_until_yielded(cooperative, *TOWN, "a5", "a6")
    assert cooperative.wait_for_commits(["a2", "a3", "a4"], 290)
    assert cooperative.wait_for_commit("a6", 420)
    cooperative.check_promises()


def test_operator_that_keeps_saving_gets_a_turn_beside_an_undecidable_change(create_towns):
    cooperative = save_until_yielded(create_towns(a1=inf, a2=20), "a1", "a2")
    for index in range(120):
        cooperative.patch_document("a2", {"cells": {"y": {"channels": [index]}}})
        cooperative.run_for(1)
    assert cooperative.agents["a2"].agent.in_force.revision > 1


def test_reverted_change_commits_at_once_and_does_not_restart_the_others(create_towns):
    cooperative = save_until_yielded(create_towns(a1=inf, a2=20, a3=20, a4=20), *TOWN)
    cooperative.set_channels("a1", [1])
    assert cooperative.wait_for_commit("a1", 0.2)
    assert cooperative.wait_for_commits(TOWN, 19)
    cooperative.check_promises()


def test_completion_adds_the_new_cells_and_rules_of_its_revision(create_towns):
    cooperative = save_until_yielded(create_towns(a1=20, a2=20), "a1", "a2")
    cells = {"y": {"channels": [2, 7]}}
    cooperative.patch_document("a2", {"cells": cells, "rules": {"r": create_separation("x", "y")}})
    assert cooperative.wait_for_commit("a2", 19)
    assert cooperative.agents["a2"].agent.in_force.assignment == {"x": 2, "y": 7}
    cooperative.check_promises()


def test_members_whose_candidates_need_each_others_revisions_commit_together(create_towns):
    """a1 and a2 swap their channels. Alone, each moves the other's cell to 5."""
    cooperative = create_towns(a1=20, a2=20)
    cooperative.patch_document(
        "a2", {"cells": {"y": {"channels": [4, 5], "current": 4, "shared_with": ["a1"]}}}
    )
    patch = {"cells": {"y": {"channels": [3, 5], "current": 3}}}
    cooperative.patch_document("a1", patch | {"constraints": {"a2": create_separation("y", "a2/y")}})
    cooperative.run_for(2)
    for name, channel in (("a1", 4), ("a2", 3)):
        cells = {"x": {"channels": [2]}, "y": {"channels": [channel], "current": None}}
        cooperative.patch_document(name, {"cells": cells})
    assert cooperative.wait_for_commits(["a1", "a2"], 26)
    assert cooperative.sum_counters()["joined_completion_count"]
    cooperative.check_promises()


def test_contradiction_refutes_its_owner_and_keeps_the_work_of_the_others(create_towns):
    cooperative = save_until_yielded(create_towns(a1=20, a2=20, a3=20, a4=inf), *TOWN)
    search_id = cooperative.find_search_id()
    cooperative.patch_document("a4", CONTRADICTION)
    cooperative.set_channels("a4", [1])
    cooperative.run_for(3)
    assert (cooperative.list_refuted(), cooperative.find_search_id()) == ("a4", search_id)
    assert cooperative.wait_for_commits(TOWN[:3], 16)
    cooperative.check_promises()


def test_one_of_two_members_that_only_contradict_each_other_commits(create_towns):
    cooperative = save_until_yielded(create_towns(a1=20, a2=20, b1=30, b2=30), "a1", "a2", "b1", "b2")
    cooperative.patch_document("a2", {"cells": {"y": {"channels": [1], "shared_with": ["a1"]}}})
    constraints = {"a2": create_separation("y", "a2/y")}
    cooperative.patch_document("a1", {"cells": {"y": {"channels": [1]}}, "constraints": constraints})
    assert cooperative.wait_for_commits(["b1", "b2"], 29)
    cooperative.run_for(30)
    assert sorted(list_states(cooperative).values()) == ["refuted"]
    assert cooperative.sum_counters()["eviction_count"] == 1
    cooperative.cluster.leader.leader.request_audit()
    cooperative.run_for(5)
    assert cooperative.get_leader_status().audit.state == "verified"
    cooperative.check_promises()


def create_town_beside_unavailable_member(create_towns, has_lost_disk, **durations_s):
    """The change of a1 needs z to move."""
    cooperative = create_towns(**durations_s)
    cooperative.patch_document("h", {"cells": {"a1": {"shared_with": ["a1", "z"]}}})
    cooperative.add_member(create_document("z", [3]) | {"constraints": {"h": create_separation("x", "h/a1")}})
    assert cooperative.wait_for_commit("z", 5)
    cooperative.set_channels("z", [3, 4])
    assert cooperative.wait_for_commit("z", 5)
    (cooperative.lose_disk if has_lost_disk else cooperative.stop_agent)("z")
    if has_lost_disk:
        cooperative.start_agent("z")
    return cooperative


@pytest.mark.parametrize("has_lost_disk", [False, True])
def test_blocked_change_commits_with_the_shared_search_once_its_blocker_is_back(create_towns, has_lost_disk):
    cooperative = create_town_beside_unavailable_member(
        create_towns, has_lost_disk, **dict.fromkeys(TOWN, 40)
    )
    cooperative.move_leaves(*TOWN)
    cooperative.run_for(10)
    assert (list_states(cooperative)["a1"], "batch" in cooperative.list_attempts()) == ("blocked", True)
    if has_lost_disk:
        cooperative.set_channels("z", [4])
    else:
        cooperative.start_agent("z")
    assert cooperative.wait_for_commits([*TOWN, "z"], 50)
    assert list_states(cooperative) == {}
    cooperative.check_promises()


@pytest.mark.parametrize("has_lost_disk", [False, True])
def test_change_that_needs_an_unavailable_member_blocks_no_other(create_towns, has_lost_disk):
    cooperative = create_town_beside_unavailable_member(
        create_towns, has_lost_disk, **dict.fromkeys(TOWN, 20)
    )
    if has_lost_disk:
        cooperative.patch_document("z", CONTRADICTION)
        cooperative.run_for(5)
    cooperative.move_leaves(*TOWN)
    assert cooperative.wait_for_commits(TOWN[1:], 30)
    assert cooperative.run_until(lambda: list_states(cooperative)["a1"] == "blocked", 10)


@pytest.mark.parametrize(("is_busy", "timeout_s"), [(False, 11), (True, 25)])
def test_member_that_goes_offline_does_not_delay_the_others_for_a_turn(create_towns, is_busy, timeout_s):
    """Its neighbour h restarts its part in the shared search, which here is the whole town's."""
    cooperative = create_towns(is_busy, a1=20, a2=20)
    cooperative.move_leaves("a1", "a2")
    cooperative.run_for(6)
    cooperative.stop_agent("a1")
    assert cooperative.wait_for_commit("a2", timeout_s)
    cooperative.start_agent("a1")
    assert cooperative.wait_for_commit("a1", 25)
    cooperative.check_promises()


def test_paused_member_is_detached_and_takes_part_again_after_its_return(create_towns):
    cooperative = save_until_yielded(create_towns(a1=30, a2=30, a3=30), "a1", "a2")
    search_id = cooperative.find_search_id()
    cooperative.agents["a3"].pause()
    cooperative.cluster.leader.leader._attempts.open[int(search_id, 16)].detach_requests.append("a3")
    cooperative.run_for(2)
    cooperative.agents["a3"].resume()
    cooperative.move_leaves("a3")
    cooperative.run_for(8)
    assert (cooperative.list_attempts(), cooperative.sum_counters()["reattached_count"]) == (["batch"], 1)
    assert cooperative.wait_for_commits(["a1", "a2", "a3"], 32)
    cooperative.check_promises()


def test_attempt_without_progress_times_out_although_its_contention_changes(create_towns):
    cooperative = create_towns(is_busy=False, a1=inf)
    cooperative.move_leaves("a1")
    cooperative.run_for(1)
    (attempt,) = cooperative.get_leader_status().attempts
    (state,) = cooperative.agents["h"].agent.attempts.open.values()
    state.begin_audit()
    for index in range(8):
        state.set_contention(Contention(0, bool(index % 2)))
        cooperative.agents["h"].request_step()
        cooperative.run_for(2)
    assert attempt.id not in [each.id for each in cooperative.get_leader_status().attempts]


def test_shared_search_survives_a_change_of_leader(create_towns):
    cooperative = save_until_yielded(create_towns(**dict.fromkeys(TOWN, 25)), *TOWN)
    cooperative.replace_leader()
    assert cooperative.wait_for_commits(TOWN, 24)
    cooperative.check_promises()


@pytest.mark.parametrize("operator", ["h", "a1"])
def test_changes_commit_after_a_participant_restarts(create_towns, operator):
    cooperative = save_until_yielded(create_towns(**dict.fromkeys(TOWN, 25)), *TOWN)
    cooperative.stop_agent(operator)
    cooperative.start_agent(operator)
    assert cooperative.wait_for_commits(TOWN, 30)
    cooperative.check_promises()


def test_cancellation_stops_only_its_change(create_towns):
    cooperative = create_towns(is_busy=False, a1=1000, a2=30, a3=30, a4=30)
    for name in TOWN:
        cooperative.move_leaves(name)
        cooperative.run_for(0.1)
    cooperative.run_for(6)
    cancel_attempt(cooperative, lambda attempt: attempt.initiators == ("a1",))
    assert cooperative.wait_for_commits(TOWN[1:], 29)
    assert list_states(cooperative) == {"a1": "cancelled"}


def test_cancelling_the_shared_search_cancels_no_change(create_towns):
    cooperative = save_until_yielded(create_towns(a1=10_000, a2=15, a3=15, a4=15), *TOWN)
    cancel_attempt(cooperative, lambda attempt: attempt.kind == "batch")
    cooperative.run_for(12)
    assert cooperative.list_attempts() == list(TOWN)
    assert cooperative.wait_for_commits(TOWN[1:], 4)


def test_frames_omit_the_initiators_once_their_receiver_has_answered(monkeypatch):
    initiators = []

    def record_frame(deliver_frame, table, sender, frame, now):
        if sender == "h" and frame.attempt.kind is AttemptKind.CHANGE and len(frame.attempt.initiators) != 1:
            initiators.append(frame.attempt.initiators)
        deliver_frame(table, sender, frame, now)

    wrap_method(AttemptTable, "deliver_frame", record_frame)(monkeypatch)
    cooperative = create_slow_star(monkeypatch, dict.fromkeys("abcd", inf))
    cooperative.set_channels_together({name: [2] for name in "abcd"})
    cooperative.run_for(1)
    leader = cooperative.cluster.leader
    leader.leader._attempts.start_attempt(AttemptKind.CHANGE, tuple("abcd"), 0, leader.read_clock())
    leader.request_step()
    cooperative.run_for(3)
    assert set(initiators) == {()}


def test_attempts_that_have_not_stalled_share_a_search_only_when_they_are_old(create_towns, monkeypatch):
    monkeypatch.setattr(TownSearch, "has_stalled", False)
    cooperative = create_towns(**dict.fromkeys(TOWN, 60))
    for name in TOWN:
        cooperative.move_leaves(name)
    cooperative.run_for(12)
    assert not cooperative.sum_counters()["merge_count"]
    cooperative.run_for(8)
    assert cooperative.sum_counters()["merge_count"] == 1


def test_reattached_peer_without_a_committed_link_returns_to_the_search_of_a_goal(create_towns, monkeypatch):
    def list_unsettled_cells(search):
        """The cell of a1 is settled, so only the missing link requires a restart."""
        return set() if search._context.operator == "a1" else AttemptState.list_unsettled_cells(search)

    cooperative = create_towns(a1=inf, a2=inf)
    cooperative.add_member(create_document("z", [5]))
    cooperative.run_for(5)
    patch = {"cells": {"x": {"channels": [2]}}, "constraints": {"z": create_separation("x", "z/x")}}
    monkeypatch.setattr(BatchSearch, "list_unsettled_cells", list_unsettled_cells)
    cooperative.patch_document("a1", patch)
    cooperative.move_leaves("a2")
    cooperative.run_for(10)
    number = int(cooperative.find_search_id(), 16)
    search = cooperative.agents["a1"].agent.attempts.open[number]
    assert search.has_peer("z")
    cooperative.stop_agent("z")
    cooperative.cluster.leader.leader._attempts.open[number].detach_requests.append("z")
    cooperative.cluster.leader.request_step()
    assert cooperative.run_until(lambda: "z" in search._overlay.fixed, 10)
    cooperative.start_agent("z")
    assert cooperative.run_until(lambda: search.has_peer("z"), 40)
