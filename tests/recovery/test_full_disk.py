"""An agent with a full disk answers from memory. Its answers outlast the faults that follow."""

from dataclasses import replace

import pytest

from chanmesh.core.options import DEFAULT_AGENT_OPTIONS
from chanmesh.wire.control import Vote
from tests.support.cooperative import (
    LEADER,
    Cooperative,
    create_document,
    create_pair,
)
from tests.support.losses import (
    create_neighbours,
    damage_registry,
    fill_disk,
    find_result,
    retune_and_stop,
)


@pytest.mark.parametrize("is_registry_lost", [False, True])
def test_feed_has_each_change_that_a_full_disk_reported(is_registry_lost):
    cooperative = Cooperative(
        create_document("a", [1], differs_from="b"), create_document("b", [2], "a"), create_document("c", [7])
    )
    first = cooperative.read_latest("a")
    backup = cooperative.take_registry_backup()
    fill_disk(cooperative, "a")
    results = []
    for operator, cell in (("c", {"channels": [8]}), ("b", {"shared_with": []}), ("c", {"channels": [9]})):
        cooperative.patch_document(operator, {"cells": {"x": cell}})
        cooperative.run_for(5)
        # A read is lost if a failed write restarts the core meanwhile.
        results.append(next(filter(None, (cooperative.read_latest("a") for _ in range(5)))))
    assert [each.unbound for each in results] == [(), ("b",), ("b",)]
    if is_registry_lost:
        cooperative.restore_registry(backup)
    cooperative.run_for(80)
    history = cooperative.agents["a"].agent.history
    assert history.find_next_result(first.epoch) == results[1]
    later = history.find_next_result(results[1].epoch)
    assert later is None or later.epoch > results[2].epoch
    cooperative.check_promises()


def test_old_disk_that_replaces_a_full_one_is_checked_for_a_rollback():
    cooperative = create_neighbours()
    snapshot, old_disk = cooperative.take_registry_backup(), cooperative.take_backup("n")
    retune_and_stop(cooperative, "m", 2)
    cooperative.roll_back_registry(snapshot)
    cooperative.run_for(3)
    fill_disk(cooperative, "n")
    cooperative.run_for(1)
    cooperative.roll_back_store("n", old_disk)
    cooperative.agents["n"].disk_full_until = 0.0
    cooperative.start_agent("n")
    cooperative.check_promises()


@pytest.mark.parametrize("registry_fault", ["restored", "rolled back"])
def test_running_agent_keeps_the_epoch_that_its_full_disk_reported(registry_fault):
    cooperative = create_pair()
    snapshot = cooperative.take_registry_backup()
    fill_disk(cooperative, "a")
    cooperative.set_channels("b", [3])
    cooperative.run_for(5)
    result = cooperative.read_latest("a")
    damage_registry(cooperative, registry_fault, snapshot)
    cooperative.run_for(80)
    cooperative.stop_agent("a")
    cooperative.start_agent("a")
    assert find_result(cooperative, "a", result.epoch) == result
    cooperative.check_promises()


def test_result_from_memory_expires_with_the_history():
    options = replace(DEFAULT_AGENT_OPTIONS, history_length=2)
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [2]), agent_options=options)
    fill_disk(cooperative, "a")
    cooperative.set_channels("b", [3])
    cooperative.run_for(5)
    epoch = cooperative.read_latest("a").epoch
    cooperative.run_for(80)
    for channel in (4, 5):
        assert find_result(cooperative, "a", epoch)
        cooperative.set_channels("a", [channel])
        cooperative.run_for(5)
    assert find_result(cooperative, "a", epoch) is None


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
    snapshot, votes = cooperative.take_registry_backup(), cooperative.hold_messages("a", LEADER, Vote)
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
    damage_registry(cooperative, "rolled back" if is_silent else "lost", snapshot)
    cooperative.agents["a"].disk_full_until = 0
    cooperative.check_promises()
    assert cooperative.read_latest("a").assignment == {"x": 1}


def test_restarted_agent_replays_the_answer_to_its_report():
    cooperative = Cooperative(create_document("a", [1]))
    cooperative.lose_registry()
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
