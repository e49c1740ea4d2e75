"""Orders of events that the sweep does not script, such as a held message or a paused process."""

import pytest

from chanmesh.core.leader import sessions
from chanmesh.wire.control import Vote
from chanmesh.wire.peer import Frame
from tests.support.cooperative import (
    CONTRADICTION,
    LEADER,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
)
from tests.support.losses import (
    GRANTS,
    STORE_FAULTS,
    commit_patch,
    confirm_frozen_members,
    create_contradiction,
    create_neighbours,
    create_request,
    damage_store,
    find_result,
    start_agents,
    withdraw_even_channels,
)


@pytest.mark.parametrize("store_fault", STORE_FAULTS)
def test_neighbour_is_solved_in_every_epoch_of_a_recovery(store_fault):
    cooperative = create_request()
    backup = cooperative.take_backup("a")
    commit_patch(cooperative, "a", GRANTS["accepted"])
    first_index = len(cooperative.history.epochs)
    damage_store(cooperative, "a", store_fault, backup)
    start_agents(cooperative, "a")
    confirm_frozen_members(cooperative, "a")
    assert cooperative.read_statuses() == {"solved"}
    epochs = cooperative.history.epochs[first_index:]
    assert {find_result(cooperative, "b", epoch.number).status for epoch in epochs} == {"solved"}
    cooperative.check_promises()


def test_paused_agent_does_not_replace_the_revision_of_its_successor():
    cooperative = create_pair()
    driver = cooperative.agents["a"]
    paused, store = driver.agent, driver.store
    cooperative.restore_backup("a", cooperative.take_backup("a"))
    start_agents(cooperative, "a")
    commit_patch(cooperative, "a", {"cells": {"mast": {"channels": [7]}}})
    cooperative.stop_agent("a")
    driver.store = store
    driver.start()
    driver.agent = paused
    paused.session.set_connected(True)
    driver.request_step()
    cooperative.run_for(20)
    assert (paused.is_frozen, paused.get_status().lost_revisions) == (True, (2, 2))
    assert "mast" in cooperative.history.epochs[-1].in_force["a"].document["cells"]


def test_replacement_beside_an_empty_registry_commits_after_the_old_registry_returns():
    cooperative = create_pair()
    cooperative.read_statuses()
    backup = cooperative.take_registry_backup()
    cooperative.stop_agent("a")
    cooperative.lose_disk("b")
    cooperative.lose_registry()
    start_agents(cooperative, "b")
    cooperative.confirm_document("b")
    cooperative.run_for(2)
    cooperative.stop_agent("b")
    cooperative.roll_back_registry(backup)
    start_agents(cooperative, "ab")
    confirm_frozen_members(cooperative, "b")
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_acknowledged_replacement_gets_a_verdict_after_a_restart():
    cooperative = create_pair()
    cooperative.lose_disk("a")
    start_agents(cooperative, "a")
    messages = cooperative.hold_messages("a")
    revision = cooperative.confirm_document("a").revision
    cooperative.run_for(1)
    cooperative.stop_agent("a")
    messages.discard()
    start_agents(cooperative, "a")
    result = cooperative.read_latest("a")
    assert (result.status, result.revision) == ("solved", revision)
    cooperative.check_promises()


def test_contradiction_between_two_histories_starts_no_further_attempt():
    cooperative = create_contradiction("a", "b")
    cooperative.run_for(120)
    attempts = {frame.attempt for frame in cooperative.list_messages(Frame)}
    cooperative.run_for(300)
    assert cooperative.list_refuted() == "a"
    assert {frame.attempt for frame in cooperative.list_messages(Frame)} == attempts


def test_lock_of_an_old_store_commits_no_conflict_with_its_neighbour():
    cooperative = Cooperative(create_document("a", [1, 3], "b", "b"), create_document("b", [2], "a"))
    channel = cooperative.read_latest("a").assignment["x"]
    backup = cooperative.take_backup("a")
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [channel]}}})
    cooperative.roll_back_store("a", backup)
    cooperative.lose_registry()
    frames = cooperative.hold_messages(message_type=Frame)
    cooperative.start_agent("a")
    cooperative.patch_document("a", {"cells": {"x": {"locked": channel}}})
    frames.discard()
    cooperative.run_for(30)
    confirm_frozen_members(cooperative, "a")
    assert cooperative.list_refuted() == "a"
    assert cooperative.read_latest("b").assignment == {"x": channel}
    cooperative.check_promises()


def test_vote_beside_an_offline_member_waits_no_longer_than_other_commits_after_a_failover(monkeypatch):
    monkeypatch.setattr(sessions, "SECONDS_PER_MEMBER", 5.0)  # Two sessions count as 20,000.
    cooperative = create_neighbours()
    cooperative.stop_agent("m")
    votes = cooperative.hold_messages("n", LEADER, Vote)
    cooperative.set_channels("n", [3])
    cooperative.run_for(0.1)
    assert votes.deliveries
    votes.discard()
    cooperative.replace_leader()
    assert cooperative.wait_for_commit("n", 4.5)
    assert cooperative.read_latest("n").status == "solved"
    cooperative.check_promises()


@pytest.mark.parametrize("order", ["ac", "ca"])
def test_confirmed_backup_is_solved_beside_a_restored_member_without_a_state(order):
    cooperative = Cooperative(create_document("a", [1]), {"operator": "c"} | CONTRADICTION)
    cooperative.run_for(5)
    for operator in order:
        cooperative.restore_backup(operator, cooperative.take_backup(operator))
    cooperative.restore_registry(cooperative.take_registry_backup())
    for operator in order:
        start_agents(cooperative, operator)
    assert cooperative.is_frozen("a") and cooperative.is_frozen("c")
    confirm_frozen_members(cooperative, "a")
    assert cooperative.read_latest("a").status == "solved"
    cooperative.check_promises()


def test_link_stays_unverified_while_a_refuted_edit_hides_the_replacement():
    replacement = create_document("a", [1], differs_from="b")
    removed = {"constraints": replacement["constraints"] | {"removed": create_separation("x", "b/x", 2)}}
    cooperative = Cooperative(replacement | removed, create_document("b", [9], "a"))
    cooperative.stop_agent("b")
    cooperative.lose_disk("a")
    cooperative.lose_registry()
    start_agents(cooperative, "a")
    cooperative.confirm_document("a", replacement)
    cooperative.patch_document("a", CONTRADICTION)
    start_agents(cooperative, "b")
    assert (cooperative.list_refuted(), cooperative.read_latest("b").unverified) == ("a", ("a",))
    commit_patch(cooperative, "a", {"cells": {"p": None, "q": None}, "rules": None})
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_private_cell_whose_withdrawn_channel_is_lost_blocks_a_neighbour_until_its_list_is_corrected():
    document = create_document("a", [1, 3], "b")
    document["cells"]["y"] = {"channels": [2, 4]}
    cooperative = Cooperative(document, create_document("b", [3], differs_from="a"))
    backup = cooperative.take_backup("a")
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [1]}}})
    withdraw_even_channels(cooperative)
    cooperative.restore_backup("a", backup)
    start_agents(cooperative, "a")
    cooperative.set_channels("b", [3])
    assert not cooperative.wait_for_commit("b", 60)
    assert (cooperative.list_refuted(), cooperative.agents["b"].agent.get_status().waiting_for) == (
        "a",
        ("a",),
    )
    commit_patch(cooperative, "a", {"cells": {"y": {"channels": [5]}}})
    assert cooperative.wait_for_commit("b", 30)
    cooperative.check_promises()
