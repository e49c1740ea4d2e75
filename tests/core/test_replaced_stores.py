"""A store that was replaced, or whose member was revoked, blocks no change and needs its document once."""

import pytest
from msgspec.msgpack import decode, encode

from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.wire.control import Sync, Vote
from tests.support.cooperative import (
    CONTRADICTION,
    LEADER,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
)


def create_unsolved_pair():
    documents = create_document("a", [1], differs_from="b"), create_document("b", [2, 3], "a")
    return Cooperative(*documents, is_solved=False)


def run_first_solve(cooperative):
    cooperative.cluster.leader.request_solve(is_cold=True)
    cooperative.run_for(10)


def test_delayed_sync_of_a_revoked_store_names_no_revision():
    cooperative = create_pair()
    delayed = cooperative.hold_messages("b", LEADER, Sync)
    cooperative.set_channels("b", [2, 3])
    cooperative.run_for(0.1)
    cooperative.stop_agent("b", rows={})
    delayed.discard()
    cooperative.cluster.revoke_member("b")
    cooperative.cluster.removed_operators.remove("b")
    cooperative.start_agent("b")
    cooperative.clients.supply_lost_document("b")
    assert cooperative.wait_for_commit("b", 5)
    cooperative.run_for(1)
    cooperative.stop_agent("b")
    cooperative.start_agent("b")
    for deliver, arguments in delayed.deliveries:
        deliver(*arguments)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_registry_without_an_epoch_confirms_no_replacement():
    cooperative = create_unsolved_pair()
    run_first_solve(cooperative)
    solved = dict(cooperative.cluster.registry)
    cooperative.stop_agent("a")
    cooperative.stop_agent("b", rows={})
    cooperative.replace_registry({})
    cooperative.start_agent("b")
    cooperative.clients.supply_lost_document("b")
    cooperative.run_for(2)
    cooperative.agents["b"].store.sync()
    cooperative.stop_agent("b")
    cooperative.replace_registry(solved)
    cooperative.start_agent("a")
    cooperative.start_agent("b")
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_old_disk_keeps_the_revision_in_force_across_restarts_before_its_report():
    cooperative = create_unsolved_pair()
    old_disk = dict(cooperative.agents["b"].store.rows)
    run_first_solve(cooperative)
    channel = cooperative.read_latest("b").assignment["x"]
    cooperative.stop_agent("b", rows=old_disk)
    updates = cooperative.hold_messages(LEADER, "b")
    cooperative.start_agent("b")
    cooperative.patch_document("b", CONTRADICTION)
    cooperative.run_for(1)
    cooperative.stop_agent("b")
    updates.discard()
    cooperative.start_agent("b")
    cooperative.set_channels("a", [channel])
    assert cooperative.wait_for_commit("a", 60)
    assert cooperative.list_refuted() == "b"
    cooperative.check_promises()


def test_revocation_outlasts_an_enrolment_before_the_registry_is_known_to_be_lost():
    cooperative = create_pair()
    cooperative.stop_agent("a")
    cooperative.stop_agent("b", rows={})
    cooperative.replace_registry({})
    cooperative.cluster.revoke_member("b")
    cooperative.cluster.removed_operators.remove("b")
    cooperative.start_agent("b")
    cooperative.patch_document("b", CONTRADICTION)
    cooperative.start_agent("a")
    cooperative.set_channels("a", [2])
    assert cooperative.wait_for_commit("a", 60)
    cooperative.check_promises()


def test_registry_from_before_the_first_solve_answers_with_no_earlier_epoch():
    cooperative = create_unsolved_pair()
    unsolved = dict(cooperative.cluster.registry)
    run_first_solve(cooperative)
    epoch = cooperative.read_latest("a").epoch
    for operator in "ab":
        cooperative.stop_agent(operator)
    cooperative.replace_registry(unsolved)
    cooperative.add_member(create_document("c", [1]))
    assert cooperative.read_latest("c").epoch > epoch


def test_changes_whose_joint_attempt_needs_a_lost_member_name_it():
    """a and b swap their channels, which moves a/y, then d, and would have to move c."""
    a = create_document("a", [1], differs_from="b")
    a["cells"]["y"] = {"channels": [5, 6]}
    a["rules"] = {"pairs": {"type": "allowed", "cells": ["x", "y"], "tuples": [[1, 5], [2, 6]]}}
    a["constraints"]["d"] = create_separation("y", "d/x")
    cooperative = Cooperative(
        a,
        create_document("b", [2], "a"),
        create_document("c", [5, 6], "d"),
        create_document("d", [5, 6], "a", differs_from="c"),
    )
    cooperative.stop_agent("c", rows={})
    cooperative.start_agent("c")
    cooperative.patch_document("c", CONTRADICTION)
    cooperative.set_channels_together({"a": [2], "b": [1]})
    cooperative.run_for(60)
    for operator in "ab":
        assert "c" in cooperative.agents[operator].agent.get_status().waiting_for
    cooperative.check_promises()


def fill_disk(cooperative, operator):
    driver = cooperative.agents[operator]
    store = driver.store

    def lose_all_unsynced(_):
        return len([store.roll_back() for _ in range(store.unsynced_count)])

    store.lose_unsynced = lose_all_unsynced
    driver.disk_full_until = cooperative.cluster.scheduler.now + 60
    driver.agent.metadata.put("key", b"")
    driver.request_step()
    assert cooperative.run_until(lambda: driver.epoch_on_full_disk is not None, 5)


def test_epoch_that_a_full_disk_reported_outlasts_the_revocation():
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), create_document("b", [2], "a"))
    fill_disk(cooperative, "a")
    cooperative.patch_document("b", {"cells": {"x": {"shared_with": []}}})
    assert cooperative.wait_for_commit("b", 5)
    result = cooperative.read_latest("a")
    assert result.unbound == ("b",)
    cooperative.stop_agent("a")
    cooperative.cluster.leader.remove_member("a")
    cooperative.agents["a"].disk_full_until = 0
    cooperative.start_agent("a")
    assert cooperative.agents["a"].agent.get_result(result.epoch) == result


@pytest.mark.parametrize("is_newcomer", [False, True])
@pytest.mark.parametrize("is_silent", [False, True])
def test_full_disk_reports_no_channels_that_a_lost_registry_would_take_back(is_newcomer, is_silent):
    cooperative = Cooperative(*(create_document(name, [2]) for name in ("b" if is_newcomer else "ab")))
    snapshot, votes = dict(cooperative.cluster.registry), cooperative.hold_messages("a", LEADER, Vote)
    if is_newcomer:
        cooperative.add_member(create_document("a", [1]))
    else:
        cooperative.set_channels("a", [1])
    assert cooperative.run_until(lambda: bool(votes.deliveries), 5)
    updates = cooperative.hold_messages(LEADER, "a")
    votes.release()
    cooperative.run_for(0.1)
    assert cooperative.history.epochs[-1].committed == {"a": {"x": 1}}
    fill_disk(cooperative, "a")
    cooperative.run_for(0.5)
    updates.discard()
    assert cooperative.read_latest("a") is None
    cooperative.stop_agent("a")
    cooperative.replace_registry(snapshot if is_silent else {})
    cooperative.agents["a"].disk_full_until = 0
    cooperative.check_promises()
    assert cooperative.read_latest("a").assignment == {"x": 1}


def test_restarted_agent_replays_the_answer_to_its_report():
    cooperative = Cooperative(create_document("a", [1]))
    cooperative.replace_registry({RESTORED_KEY: b""})
    driver = cooperative.agents["a"]
    assert cooperative.run_until(lambda: driver.agent.get_status().state == "recovering", 5)
    reports = cooperative.hold_messages("a", LEADER)
    cooperative.run_for(0.1)
    fill_disk(cooperative, "a")
    reports.discard()
    results = []
    cooperative.run_for(0.5)
    cooperative.clients.read_latest("a", results.append)
    assert cooperative.run_until(lambda: bool(results), 2)
    (result,) = results
    cooperative.stop_agent("a")
    driver.disk_full_until = 0
    cooperative.start_agent("a")
    assert driver.agent.get_result(result.epoch) == result


def test_restored_store_does_not_take_the_answer_to_the_report_of_its_later_copy():
    cooperative = Cooperative(create_document("a", [1], "b"))
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.add_member(create_document("b", [2], differs_from="a"))
    assert cooperative.wait_for_commit("b", 5)
    cooperative.stop_agent("a")
    updates.discard()
    backup = dict(cooperative.agents["a"].store.rows)
    cooperative.replace_registry(cooperative.cluster.registry | {RESTORED_KEY: b""})
    cooperative.run_for(5)
    cooperative.agents["a"].start()
    agent = cooperative.agents["a"].agent
    assert cooperative.run_until(lambda: agent.is_ready and not agent.get_status().unverified, 5)
    result = agent.get_result()
    cooperative.stop_agent("a", backup)
    cooperative.start_agent("a")
    assert cooperative.agents["a"].agent.history.find_result(result.epoch) in (None, result)
    cooperative.check_promises()


@pytest.mark.parametrize("answers_report", [False, True])
def test_log_entry_of_0_4_0_is_replayed(answers_report):
    cooperative = create_pair()
    cooperative.stop_agent("b")
    cooperative.set_channels("a", [3])
    assert cooperative.wait_for_commit("a", 5)
    registry = cooperative.cluster.registry
    key = max(key for key in registry if key.startswith("log/b/"))
    registry[key] = encode([*decode(registry[key])[:6], answers_report, {}, {}])
    cooperative.replace_leader()
    cooperative.start_agent("b")
    assert cooperative.read_statuses() == {"solved"}
