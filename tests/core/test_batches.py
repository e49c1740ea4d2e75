"""Many first revisions join in one search, and whatever is wrong with one delays only those that need it."""

from functools import partial

import pytest

from chanmesh.core.leader import Leader, state_machine
from chanmesh.core.leader.batch import timing
from chanmesh.core.leader.batch.attempt import BatchAttempt
from chanmesh.core.leader.batch.stragglers import StragglerTable
from chanmesh.core.options import LeaderOptions
from chanmesh.wire.control import BatchPhase, Update, Vote
from chanmesh.wire.peer import Frame
from tests.support.batches import (
    RURAL_COUNT,
    collect_statuses,
    create_country,
    create_rural,
    get_result,
    list_rural_names,
    stall_searches,
    start_first_night,
    wait_until_solved,
)
from tests.support.cooperative import CONTRADICTION, Cooperative, create_document, create_separation

RURAL = list_rural_names()
LATER = [f"n{index}" for index in range(10)]


def list_attempt_kinds(cooperative):
    return sorted(each.kind for each in cooperative.get_leader_status().attempts)


def wait_for_phase(cooperative, phase):
    def has_phase():
        return any(
            each.batch and each.batch.phase is phase for each in cooperative.list_messages(Update)[-3:]
        )

    assert cooperative.run_until(has_phase, 20)


def test_first_revisions_commit_in_one_epoch_with_one_vote_each():
    cooperative = start_first_night(create_country("12"))
    assert wait_until_solved(cooperative, cooperative.agents, 3)
    assert [each.initiator_count for each in cooperative.get_leader_status().history] == [17]
    assert cooperative.sum_counters()["vote_count"] == 17
    cooperative.check_promises()


def test_leader_announces_the_step_that_may_commit_a_large_batch(monkeypatch):
    monkeypatch.setattr(state_machine, "LARGE_VOTE_COUNT", len(RURAL))
    step, steps = Leader.step, []

    def record_step(leader, now):
        is_announced, epoch, output = leader.may_decide_large_attempt, leader.epoch, step(leader, now)
        steps.append((is_announced, leader.epoch > epoch))
        return output

    monkeypatch.setattr(Leader, "step", record_step)
    cooperative = start_first_night(create_country())
    assert wait_until_solved(cooperative, cooperative.agents, 3)
    assert [each for each in steps if any(each)] == [(True, True)]


def test_hub_searches_as_in_a_cold_solve_beside_one_early_joiner():
    documents = [*create_country(later_names=LATER), *map(create_rural, LATER)]
    cooperative = Cooperative(documents.pop())
    for document in documents:
        cooperative.cluster.add_agent(document["operator"])
    cooperative.run_for(1)
    for document in documents:
        cooperative.documents[document["operator"]] = document
        cooperative.clients.save_document(document)
    attempts = cooperative.agents["hub"].agent.attempts.open
    assert cooperative.run_until(lambda: any(each.id.is_batch for each in attempts.values()), 3)
    assert [each._overlay.is_cold for each in attempts.values()] == [True]
    assert wait_until_solved(cooperative, cooperative.agents, 3)
    cooperative.check_promises()


def test_lone_joiner_starts_its_own_attempt_at_once():
    cooperative = Cooperative(*create_country(later_names=["n"]))
    cooperative.cluster.add_agent("n")
    cooperative.run_for(1)
    cooperative.clients.save_document(create_rural("n"))
    assert cooperative.wait_for_commit("n", 0.06)
    assert cooperative.sum_counters()["batch_count"] == 1


def start_second_wave(documents, interval_s=0.0):
    cooperative = Cooperative(*create_country(later_names=LATER))
    for name in LATER:
        cooperative.cluster.add_agent(name)
    cooperative.run_for(1)
    for document in documents:
        cooperative.documents[document["operator"]] = document
        cooperative.clients.save_document(document)
        cooperative.run_for(interval_s)
    return cooperative


@pytest.mark.parametrize("cell", [{}, {"current": 1}])
def test_second_wave_moves_its_own_cells_and_no_member_in_force(cell):
    cooperative = start_second_wave([create_rural(name, **cell) for name in LATER])
    assert wait_until_solved(cooperative, LATER, 3)
    assert get_result(cooperative, "hub").assignment == {"r": 1}
    assert cooperative.sum_counters()["batch_member_count"] == 1 + len(RURAL) + len(LATER)
    cooperative.check_promises()


def test_second_wave_retunes_a_member_in_force_where_it_must():
    cooperative = start_second_wave([create_rural(name, channels=[1]) for name in LATER])
    assert wait_until_solved(cooperative, cooperative.agents, 3)
    assert get_result(cooperative, "hub").assignment == {"r": 3}
    assert {get_result(cooperative, name).assignment["x"] for name in RURAL} == {2}
    cooperative.check_promises()


def test_change_of_a_member_in_force_commits_while_a_batch_waits():
    cooperative = start_second_wave([])
    votes = cooperative.hold_messages("n0", None, Vote)
    for name in LATER:
        cooperative.clients.save_document(create_rural(name))
    for phase in (BatchPhase.COLLECTING, BatchPhase.SEARCHING, BatchPhase.CHECKPOINTING):
        wait_for_phase(cooperative, phase)
        cooperative.patch_document("hub", {"cells": {f"new{phase}": {"channels": [1]}}})
        assert cooperative.wait_for_commit("hub", 0.05)
    votes.release()
    assert wait_until_solved(cooperative, cooperative.agents, 10)
    cooperative.check_promises()


def test_saves_that_trickle_in_wait_at_most_for_the_maximum_delay():
    names = [f"n{index}" for index in range(80)]
    cooperative = Cooperative(*create_country(later_names=names))
    for name in names:
        cooperative.cluster.add_agent(name)
    cooperative.run_for(1)
    for index, name in enumerate(names):
        cooperative.clients.save_document(create_rural(name))
        cooperative.run_for(0.6 * (index >= 10))
    assert collect_statuses(cooperative, names[:50]) == {"solved"}
    assert wait_until_solved(cooperative, names, 3)
    assert cooperative.sum_counters()["batch_count"] == 2
    cooperative.check_promises()


@pytest.fixture
def stalled(monkeypatch):
    stall_searches(monkeypatch, operators := {"b1", "b2"})
    return operators


def test_each_hard_town_commits_when_the_one_search_has_solved_it(stalled):
    cooperative = start_first_night(create_country("12"))
    assert wait_until_solved(cooperative, [*RURAL, "hub"], 6)
    assert collect_statuses(cooperative, ["a1", "b1", "a2", "b2"]) == {"incomplete"}
    assert get_result(cooperative, "hub").assignment == {"r": 1, "t1": 2, "t2": 2}
    cooperative.run_for(100)
    assert list_attempt_kinds(cooperative) == ["batch"]
    stalled.remove("b1")
    assert wait_until_solved(cooperative, ["a1", "b1"], 2)
    assert get_result(cooperative, "hub").assignment == {"r": 1, "t1": 3, "t2": 2}
    assert collect_statuses(cooperative, ["a2", "b2"]) == {"incomplete"}
    stalled.remove("b2")
    assert wait_until_solved(cooperative, cooperative.agents, 2)
    cooperative.run_for(1)
    counters = cooperative.sum_counters()
    assert (counters["batch_retry_count"], counters["search_restart_count"], counters["commit_count"]) == (
        0,
        0,
        3,
    )
    assert list_attempt_kinds(cooperative) == []
    cooperative.check_promises()


def test_completion_follows_a_change_that_commits_during_the_search(stalled):
    cooperative = start_first_night(create_country("1"))
    assert wait_until_solved(cooperative, RURAL, 6)
    cooperative.patch_document("hub", {"cells": {"t1": {"channels": [2, 4]}}})
    assert cooperative.wait_for_commit("hub", 0.1)
    stalled.clear()
    assert wait_until_solved(cooperative, cooperative.agents, 2)
    assert get_result(cooperative, "hub").assignment["t1"] == 4
    cooperative.check_promises()


def test_second_wave_joins_beside_an_undecided_town(stalled):
    cooperative = start_first_night(create_country("1", LATER))
    assert wait_until_solved(cooperative, RURAL, 6)
    for name in LATER:
        cooperative.add_member(create_rural(name))
    assert wait_until_solved(cooperative, LATER, 8)
    assert get_result(cooperative, "a1").status == "incomplete"


@pytest.mark.parametrize("count", [1, 4])
def test_only_the_smaller_end_of_each_contradiction_is_refuted(count):
    documents = create_country("1")
    for document in documents[1 : 1 + count]:
        document["constraints"]["hub"]["distance"] = 5
    cooperative = start_first_night(documents)
    assert wait_until_solved(cooperative, [*RURAL[count:], "a1", "b1"], 10)
    cooperative.run_for(10)
    assert collect_statuses(cooperative, RURAL[:count]) == {"unsatisfiable"}
    assert len(get_result(cooperative, "hub").excluded) == count
    assert list_attempt_kinds(cooperative) == []
    cooperative.check_promises()


def test_proof_of_the_batch_refutes_without_a_second_search():
    documents = create_country()
    documents[1]["constraints"]["hub"]["distance"] = 5
    cooperative = start_first_night(documents)
    assert cooperative.run_until(lambda: cooperative.get_leader_status().has_contradiction, 1.5)
    cooperative.run_for(10)
    assert (cooperative.list_refuted(), cooperative.sum_counters()["proof_count"]) == ("r0", 1)


def test_private_contradictions_leave_the_batch():
    documents = create_country()
    for document in documents[1:4]:
        document |= {"cells": document["cells"] | CONTRADICTION["cells"], "rules": CONTRADICTION["rules"]}
    cooperative = start_first_night(documents)
    assert wait_until_solved(cooperative, RURAL[3:], 6)
    cooperative.run_for(10)
    assert cooperative.list_refuted() == "r0r1r2"
    cooperative.check_promises()


def break_joiner(cooperative, fault, operator):
    """Return the function that ends the fault."""
    driver = cooperative.agents[operator]
    if fault == "crash":
        driver.crash(cooperative.cluster.random)
        return driver.start
    if fault == "pause":
        driver.pause()
        return driver.resume
    patterns = (
        [(operator, None, Vote)] if fault == "votes" else [(operator, None, Frame), (None, operator, Frame)]
    )
    holds = [cooperative.hold_messages(*pattern) for pattern in patterns]
    return lambda: [hold.release() for hold in holds]


@pytest.mark.parametrize("fault", ["crash", "pause", "votes", "frames"])
@pytest.mark.parametrize("phase", list(BatchPhase)[:3], ids=lambda phase: phase.name)
@pytest.mark.parametrize("operator", ["r0", "hub"])
def test_broken_joiner_delays_only_its_neighbours(stalled, fault, phase, operator):
    cooperative = start_first_night([*create_country("1"), create_document("far", [1])])
    wait_for_phase(cooperative, phase)
    repair = break_joiner(cooperative, fault, operator)
    assert wait_until_solved(cooperative, ["far", *RURAL[1:] * (operator == "r0")], 15)
    repair()
    stalled.clear()
    assert wait_until_solved(cooperative, cooperative.agents, 70)
    cooperative.check_promises()


@pytest.mark.parametrize("has_continuity", [True, False])
@pytest.mark.parametrize("phase", list(BatchPhase), ids=lambda phase: phase.name)
def test_batch_survives_a_change_of_leader(stalled, phase, has_continuity):
    cooperative = start_first_night(create_country("1"))
    wait_for_phase(cooperative, phase)
    cooperative.run_for(0.05)
    cooperative.replace_leader(has_continuity)
    assert wait_until_solved(cooperative, RURAL, 20)
    cooperative.run_for(10)
    assert list_attempt_kinds(cooperative) == ["batch"]
    stalled.clear()
    assert wait_until_solved(cooperative, cooperative.agents, 3)
    counters = cooperative.sum_counters()
    assert (counters["batch_count"], counters["batch_retry_count"], counters["commit_count"]) == (1, 0, 2)
    cooperative.check_promises()


@pytest.mark.parametrize(
    "phase", [BatchPhase.SEARCHING, BatchPhase.CHECKPOINTING], ids=lambda each: each.name
)
def test_cancelled_batch_continues_as_ordinary_changes(stalled, phase):
    cooperative = start_first_night(create_country("1"))
    wait_for_phase(cooperative, phase)
    for attempt in cooperative.get_leader_status().attempts:
        cooperative.cluster.leader.leader.cancel_attempt(attempt.id)
    stalled.clear()
    assert wait_until_solved(cooperative, cooperative.agents, 20)
    assert cooperative.sum_counters()["batch_count"] == 1
    cooperative.check_promises()


@pytest.mark.parametrize("phase", list(BatchPhase), ids=lambda phase: phase.name)
def test_later_save_of_a_member_commits(stalled, phase):
    cooperative = start_first_night(create_country("1"))
    wait_for_phase(cooperative, phase)
    cooperative.patch_document("a1", {"cells": {"x": {"channels": [3]}}})
    cooperative.patch_document(
        "r0", {"constraints": {"hub": None, "other": create_separation("x", "hub/r", 2)}}
    )
    assert wait_until_solved(cooperative, ["a1", "b1", *RURAL], 15)
    assert get_result(cooperative, "a1").assignment == get_result(cooperative, "r0").assignment == {"x": 3}
    cooperative.check_promises()


def test_member_leaves_if_the_search_goes_on_without_the_neighbour_that_must_move():
    cooperative = start_second_wave([])
    cooperative.agents["hub"].pause()
    for name in LATER:
        cooperative.documents[name] = create_rural(name, channels=[1])
        cooperative.clients.save_document(cooperative.documents[name])
    cooperative.run_for(25)
    assert cooperative.sum_counters()["completion_count"] <= 3 * len(LATER)
    cooperative.agents["hub"].resume()
    assert wait_until_solved(cooperative, cooperative.agents, 2)
    cooperative.check_promises()


def start_on_air_night(monkeypatch, conflict_count):
    """The first `conflict_count` of 20 further rural members are on the hub's channel."""
    options = partial(LeaderOptions, min_unsearched_count=RURAL_COUNT)
    monkeypatch.setattr("tests.support.cooperative.LeaderOptions", options)
    names = [f"n{index}" for index in range(20)]
    further = [create_rural(name, current=1 + (index >= conflict_count)) for index, name in enumerate(names)]
    return start_first_night([*create_country(later_names=names), *further])


def test_members_that_keep_their_current_channels_vote_once_and_search_nothing(monkeypatch):
    cooperative = start_on_air_night(monkeypatch, 2)
    assert wait_until_solved(cooperative, RURAL, 0.5)
    assert wait_until_solved(cooperative, cooperative.agents, 1.5)
    assert get_result(cooperative, "hub").assignment == {"r": 1}
    counters = cooperative.agents["r0"].get_counters()
    assert (counters["vote_count"], "move_count" in counters) == (1, False)
    cooperative.check_promises()


def test_plan_with_many_conflicts_is_searched_first_and_commits_in_one_epoch(monkeypatch):
    cooperative = start_on_air_night(monkeypatch, 15)
    votes = cooperative.hold_messages("hub", None, Vote)
    cooperative.run_for(0.6)
    votes.release()
    assert wait_until_solved(cooperative, cooperative.agents, 3)
    assert len(cooperative.get_leader_status().history) == 1
    cooperative.check_promises()


def test_frame_of_the_shared_search_may_overtake_the_checkpoint(monkeypatch):
    cooperative = start_on_air_night(monkeypatch, 2)
    wait_for_phase(cooperative, BatchPhase.CHECKPOINTING)
    assert cooperative.run_until(lambda: cooperative.agents["hub"].agent.attempts.open, 1)
    updates = cooperative.hold_messages(None, "hub", Update)
    cooperative.run_for(0.5)
    updates.release()
    assert wait_until_solved(cooperative, cooperative.agents, 1.5)
    cooperative.check_promises()


def test_edit_in_an_unsolved_town_commits_at_once_and_starts_no_second_search(stalled):
    cooperative = start_first_night(create_country("1"))
    assert wait_until_solved(cooperative, RURAL, 6)
    (deferrer,) = [name for name in ("a1", "b1") if cooperative.agents[name].agent.attempts.batches.notice]
    cooperative.patch_document(deferrer, {"cells": {"y": {"channels": [1], "current": 1}}})
    assert cooperative.wait_for_commit(deferrer, 0.1)
    cooperative.run_for(20)
    assert (get_result(cooperative, deferrer).status, list_attempt_kinds(cooperative)) == (
        "incomplete",
        ["batch"],
    )
    stalled.clear()
    assert wait_until_solved(cooperative, cooperative.agents, 2)
    cooperative.check_promises()


def test_contradictions_do_not_restart_the_search_of_a_town(stalled):
    documents = create_country("1")
    for index in range(4):
        documents.append(create_document(f"c{index}", [1], differs_from=[f"d{index}"]))
        documents.append(create_document(f"d{index}", [1], [f"c{index}"]))
    cooperative = start_first_night(documents)
    wait_for_phase(cooperative, BatchPhase.SEARCHING)
    (search,) = cooperative.get_leader_status().attempts
    cooperative.run_for(8)
    assert len(cooperative.history.epochs[-1].refuted) == 4
    assert [each.id for each in cooperative.get_leader_status().attempts] == [search.id]
    assert not any(
        cooperative.agents[name].get_counters()["search_restart_count"] for name in ("a1", "b1", "hub")
    )
    stalled.clear()
    assert wait_until_solved(cooperative, ["a1", "b1"], 2)
    cooperative.check_promises()


def test_member_that_was_paused_in_a_crowded_search_restarts_nobody_and_commits_with_it(stalled, monkeypatch):
    monkeypatch.setattr(timing, "MIN_CROWDED_COUNT", -1)
    monkeypatch.setattr(timing, "CROWDED_FRACTION", -1)
    cooperative = start_first_night(create_country("1"))
    wait_for_phase(cooperative, BatchPhase.SEARCHING)
    cooperative.agents["r0"].pause()
    cooperative.run_for(50)
    cooperative.agents["r0"].resume()
    cooperative.run_for(3)
    assert not cooperative.sum_counters()["search_restart_count"]
    stalled.clear()
    assert wait_until_solved(cooperative, cooperative.agents, 3)
    assert len(cooperative.get_leader_status().history) == 1
    cooperative.check_promises()


def test_checkpoint_waits_for_a_majority_that_is_slow():
    checkpoint = BatchAttempt(None, 0.0, 0.0, 0.0, dict.fromkeys(map(str, range(10_000))))
    stragglers = StragglerTable(checkpoint)
    assert stragglers.list_overdue({}, 1.0, 0.0) == stragglers.list_overdue({}, 1.0, 60.0) == []
    checkpoint.missing = {"0": None}
    assert stragglers.list_overdue({}, 1.0, 60.0) == ["0"]


def test_checkpoint_waits_for_a_member_with_a_backlog(stalled):
    cooperative = start_first_night(create_country("1"))
    wait_for_phase(cooperative, BatchPhase.SEARCHING)
    cooperative.agents["b1"].agent.load.inbox_delay_s = 2.0
    cooperative.run_for(30)
    assert not cooperative.sum_counters()["checkpoint_count"]
    cooperative.agents["b1"].agent.load.inbox_delay_s = 0.0
    assert wait_until_solved(cooperative, RURAL, 2)


def test_search_goes_on_if_its_checkpoint_would_defer_many_links(monkeypatch, stalled):
    options = partial(LeaderOptions, min_unsearched_count=1)
    monkeypatch.setattr("tests.support.cooperative.LeaderOptions", options)
    documents = create_country("1")
    for document in documents[1:9]:
        document["cells"]["x"]["current"] = 1
    cooperative = start_first_night(documents)
    wait_for_phase(cooperative, BatchPhase.SEARCHING)
    votes = cooperative.hold_messages("hub", None, Vote)
    cooperative.run_for(6)
    assert (cooperative.sum_counters()["checkpoint_count"], list_attempt_kinds(cooperative)) == (1, ["batch"])
    votes.release()
    stalled.clear()
    assert wait_until_solved(cooperative, cooperative.agents, 2)
    assert len(cooperative.get_leader_status().history) == 1


def test_checkpoint_waits_longer_for_a_backlog_while_most_votes_are_missing():
    cooperative = start_first_night(create_country())
    wait_for_phase(cooperative, BatchPhase.COLLECTING)
    holds = [cooperative.hold_messages(name, None, Vote) for name in ("hub", *RURAL)]
    cooperative.agents["hub"].agent.load.inbox_delay_s = 2.0
    cooperative.run_for(timing.MAX_BACKLOG_DELAY_S - 1)
    (search,) = cooperative.cluster.leader.leader._batches.iterate_attempts()
    search.opened_at -= 60
    cooperative.run_for(0.5)
    assert not cooperative.sum_counters()["checkpoint_count"]
    for hold in holds:
        hold.release()
    assert wait_until_solved(cooperative, cooperative.agents, 2)


def test_search_with_votes_is_not_restarted_for_a_member_that_returns_before_the_checkpoint(
    monkeypatch, stalled
):
    options = partial(LeaderOptions, checkpoint_delay_s=30.0)
    monkeypatch.setattr("tests.support.cooperative.LeaderOptions", options)
    cooperative = start_first_night(create_country("1"))
    wait_for_phase(cooperative, BatchPhase.SEARCHING)
    cooperative.run_for(0.1)
    repair = break_joiner(cooperative, "crash", "a1")
    cooperative.run_for(20)
    repair()
    stalled.clear()
    assert wait_until_solved(cooperative, cooperative.agents, 3)
    counters = cooperative.sum_counters()
    assert (counters["detached_count"], counters["search_restart_count"], counters["commit_count"]) == (
        0,
        0,
        1,
    )
