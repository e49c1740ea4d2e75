"""A member's store is lost, restored or rolled back. Its channels stay protected until it has a document."""

import pytest
from msgspec.msgpack import decode, encode

from chanmesh.core.agent.storage import rows as agent_rows
from chanmesh.wire.control import Presence, Sync, Vote
from chanmesh.wire.peer import NonceMessage
from tests.support.cooperative import (
    CONTRADICTION,
    LEADER,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
    create_star,
)
from tests.support.losses import (
    commit_patch,
    confirm_frozen_members,
    create_unsolved_pair,
    damage_registry,
    damage_store,
    run_first_solve,
    start_agents,
    withdraw_even_channels,
)

NEW_CONSTRAINT = {"constraints": {"new": create_separation("x", "b/x", 3)}}


def test_store_that_missed_only_link_updates_keeps_its_channels_without_its_neighbour():
    cooperative = create_pair()
    for _ in range(14):
        cooperative.patch_document("a", {})
    cooperative.run_for(1)
    backup = cooperative.take_backup("a")
    cooperative.set_channels("b", [3])
    cooperative.run_for(15)
    cooperative.roll_back_store("a", backup)
    cooperative.hold_messages("b", "a")
    cooperative.start_agent("a")
    result = cooperative.read_latest("a")
    assert (result.revision, result.assignment, result.unverified) == (15, {"x": 1}, ("b",))


def test_reported_epoch_is_still_served_after_a_power_loss():
    cooperative = create_pair()
    for channel in (3, 4):
        cooperative.set_channels("b", [channel])
        cooperative.run_for(0.2)
    reported = [cooperative.agents["a"].agent.get_result(epoch) for epoch in (2, 3)]
    cooperative.stop_agent("a")
    cooperative.set_channels("b", [5])
    cooperative.start_agent("a")
    assert [cooperative.agents["a"].agent.get_result(epoch) for epoch in (2, 3)] == reported


@pytest.mark.parametrize("disk", ["lost", "rolled back"])
def test_hub_rejoins_while_neighbours_are_offline_and_honours_their_constraints(disk):
    leaves = [create_document(name, [channel], differs_from="h") for channel, name in enumerate("abc", 1)]
    cooperative = Cooperative(create_document("h", [2, 3, 4], "abc"), *leaves)
    backup = cooperative.take_backup("h")
    cooperative.set_channels("a", [0])
    cooperative.run_for(15)
    for operator in "bc":
        cooperative.stop_agent(operator)
    damage_store(cooperative, "h", disk, backup)
    cooperative.start_agent("h")
    confirm_frozen_members(cooperative, "h")
    assert cooperative.read_latest("h").assignment == {"x": 4}
    cooperative.set_channels("a", [4])
    assert not cooperative.wait_for_commit("a", 5)
    assert set(cooperative.agents["a"].agent.get_status().waiting_for) & {"b", "c"}
    cooperative.check_promises()
    assert cooperative.list_refuted() == "a"


@pytest.mark.parametrize("has_key", [False, True])
def test_hub_waits_for_an_offline_neighbour_only_without_its_key(has_key):
    cooperative = create_star()
    cooperative.set_channels("c", [2])  # The document's `current` no longer tells the hub's channel.
    assert cooperative.wait_for_commit("c", 5)
    cooperative.stop_agent("c")
    cooperative.lose_disk("h", has_key)
    cooperative.start_agent("h")
    cooperative.confirm_document("h")
    assert cooperative.wait_for_commit("h", 5) == has_key
    assert cooperative.agents["h"].agent.get_status().waiting_for == (() if has_key else ("c",))
    cooperative.check_promises()
    assert cooperative.read_latest("h").assignment == {"a": 2, "b": 2, "c": 3}
    assert cooperative.read_statuses() == {"solved"}


def test_member_that_lost_its_disk_with_the_registry_waits_for_its_neighbours_to_report():
    b = create_document("b", [1, 2], "a")
    b["cells"]["x"]["preferred"] = [1]
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), b)
    cooperative.stop_agent("a")
    cooperative.lose_disk("b")
    cooperative.lose_registry()
    cooperative.start_agent("b")
    cooperative.confirm_document("b")
    assert not cooperative.wait_for_commit("b", 1)
    cooperative.start_agent("a")
    assert cooperative.wait_for_commit("b", 5)
    assert not any(each.deferred for epoch in cooperative.history.epochs for each in epoch.in_force.values())
    assert cooperative.read_latest("b").assignment == {"x": 2}
    cooperative.check_promises()


def test_replacement_survives_a_restart_after_a_delayed_sync_of_the_lost_disk():
    cooperative = create_pair()
    syncs = cooperative.hold_messages("a", LEADER)
    cooperative.set_channels("a", [3])
    cooperative.run_for(1)
    delayed_sync = cooperative.list_messages(Sync)[-1]
    assert delayed_sync.saved.number == 2
    cooperative.lose_disk("a")
    syncs.discard()
    cooperative.start_agent("a")
    later_syncs = cooperative.hold_messages("a", LEADER)
    cooperative.confirm_document("a", create_document("a", [4], (), "b"))
    cooperative.run_for(1)
    cooperative.stop_agent("a")
    later_syncs.discard()
    cooperative.cluster.leader.leader.receive("a", delayed_sync)
    cooperative.cluster.leader.request_step()
    cooperative.run_for(2)
    cooperative.start_agent("a")
    cooperative.run_for(15)
    assert cooperative.read_latest("a").assignment == {"x": 4}


def test_lost_state_is_regained_beside_a_lost_member_that_it_named_but_had_no_link_to():
    cooperative = Cooperative(create_document("a", [1, 2], "bc"), create_document("c", [2], "a", "a"))
    old_disk = cooperative.take_backup("a")
    cooperative.set_channels("c", [1])
    cooperative.run_for(5)
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.roll_back_store("a", old_disk)
    cooperative.start_agent("a")
    cooperative.stop_agent("a")
    votes.discard()
    cooperative.add_member(create_document("b", [4], "a"))
    cooperative.run_for(5)
    cooperative.lose_disk("b")
    cooperative.start_agent("b")
    cooperative.start_agent("a")
    cooperative.run_for(30)
    assert cooperative.read_latest("a").assignment == {"x": 2}


@pytest.mark.parametrize("registry", ["restored", "lost"])
def test_member_is_not_solved_on_the_channel_of_an_offline_neighbour(registry):
    b = create_document("b", [1, 2], "a")
    b["cells"]["x"]["preferred"] = [1]
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), b, create_document("c", [7]))
    cooperative.stop_agent("a")
    cooperative.lose_disk("b")
    damage_registry(cooperative, registry, cooperative.take_registry_backup())
    start_agents(cooperative, "b")
    cooperative.confirm_document("b")
    cooperative.run_for(60)
    result = cooperative.read_latest("b")
    assert result is None or result.status != "solved"
    assert result is None or result.channels != {"x": 1} or result.unverified == ("a",)
    cooperative.start_agent("a")
    cooperative.run_for(30)
    assert [cooperative.read_latest(name).assignment for name in "ab"] == [{"x": 1}, {"x": 2}]
    cooperative.check_promises()


def refute_replacement_of_b(*others):
    """b stays on channel 2, which a must avoid."""
    cooperative = create_pair(*others)
    cooperative.lose_disk("b")
    cooperative.start_agent("b")
    cooperative.patch_document("b", CONTRADICTION)
    cooperative.run_for(10)
    assert cooperative.list_refuted() == "b"
    return cooperative


def test_refuted_member_without_its_disk_blocks_only_changes_that_need_it_to_move():
    cooperative = refute_replacement_of_b(create_document("c", [7]))
    cooperative.patch_document("c", {"cells": {"x": {"shared_with": ["b"]}}})
    assert cooperative.wait_for_commit("c", 5)
    cooperative.set_channels("a", [3])
    assert cooperative.wait_for_commit("a", 5)
    cooperative.set_channels("a", [2])
    assert not cooperative.wait_for_commit("a", 30)
    status = cooperative.agents["a"].agent.get_status()
    assert (status.state, status.waiting_for) == ("blocked", ("b",))
    cooperative.check_promises()


def test_store_of_another_cooperative_takes_no_other_member_out_of_force():
    foreign_rows = dict(Cooperative(create_document("c", [7])).agents["c"].store.rows)
    header = decode(foreign_rows[agent_rows.HEADER_KEY], type=agent_rows.Header)
    header.cluster_id += 1
    cooperative = create_pair(create_document("c", [7]))
    cooperative.stop_agent("a")
    rows = foreign_rows | {agent_rows.HEADER_KEY: encode(header)}
    cooperative.roll_back_store("c", cooperative.take_backup("c")._replace(rows=rows))
    cooperative.start_agent("c")
    cooperative.set_channels("b", [2, 9])
    assert cooperative.wait_for_commit("b", 1)
    assert cooperative.cluster.leader.leader.get_presence("a") is Presence.OFFLINE


def test_restored_member_gets_its_channels_while_its_only_neighbour_is_offline():
    b = create_document("b", [2], "a")
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), b)
    backup = cooperative.take_backup("b")
    cooperative.patch_document("b", {"cells": {"y": {"channels": [5]}}})
    cooperative.run_for(15)
    cooperative.read_latest("b")
    cooperative.stop_agent("a")
    cooperative.restore_backup("b", backup)
    cooperative.start_agent("b")
    cooperative.confirm_document("b")
    cooperative.run_for(10)
    assert cooperative.read_latest("b").assignment == {"x": 2, "y": 5}
    cooperative.check_promises()


def test_wrong_presence_does_not_let_a_new_constraint_skip_a_lost_member():
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("c", [7]))
    cooperative.lose_disk("a")
    cooperative.start_agent("a")
    cooperative.add_member(create_document("b", [1], (), "a"))
    cooperative.run_for(5)
    cooperative.misreport_presence("b", "a", Presence.ABSENT)
    cooperative.run_for(5)
    assert cooperative.history.epochs[-1].in_force["b"].deferred == ("a",)


def test_refuted_revision_without_a_constraint_excludes_nothing_at_a_neighbour_that_lost_the_key():
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("b", [2]))
    cooperative.patch_document("b", CONTRADICTION)
    cooperative.patch_document("b", {"cells": {"x": {"shared_with": ["a"]}}})
    cooperative.run_for(5)
    cooperative.lose_disk("a")
    cooperative.hold_messages("a", "b", NonceMessage)
    cooperative.start_agent("a")
    cooperative.confirm_document("a")
    assert cooperative.wait_for_commit("a", 5)
    assert cooperative.agents["a"].agent.get_result().excluded == ()


def test_late_presence_of_an_unjoined_name_does_not_block_the_recovery():
    cells = {name: {"channels": [1], "shared_with": [name]} for name in "bcd"}
    cooperative = Cooperative(
        {"operator": "a", "cells": cells}, *(create_document(name, [2]) for name in "bc")
    )
    cooperative.stop_agent("c")
    cooperative.lose_disk("a")
    cooperative.start_agent("a")
    cooperative.misreport_presence("a", "d")
    cooperative.confirm_document("a")
    cooperative.run_for(1)
    cooperative.misreport_presence("a", "d", None)
    assert cooperative.run_until(lambda: cooperative.agents["a"].agent.in_force is not None, 20)


@pytest.mark.parametrize("is_link_verified", [True, False])
def test_removed_constraint_of_a_lost_member_blocks_no_change(is_link_verified):
    """As in loss seed 15100000889."""
    cooperative = create_pair()
    old_disk = cooperative.take_backup("a")
    cooperative.set_channels("b", [3])
    cooperative.run_for(30)  # The log of a is truncated past `old_disk`.
    cooperative.stop_agent("b")
    if not is_link_verified:
        cooperative.roll_back_store("a", old_disk)
        cooperative.start_agent("a")
    cooperative.patch_document("a", {"constraints": {"b": None}})
    if not cooperative.wait_for_commit("a", 30):
        pytest.fail("the removal has not committed")
    cooperative.lose_disk("a")
    cooperative.start_agent("b")
    cooperative.start_agent("a")
    cooperative.set_channels("b", [1])
    assert cooperative.wait_for_commit("b", 120)


@pytest.mark.parametrize(
    ("cell", "fault"),
    [
        ({"channels": [2]}, None),
        ({"channels": [2]}, "restore"),
        ({"channels": [2, 4, 5], "locked": 4}, "restore"),
        ({"channels": [2, 4], "current": 4, "shared_with": ["b"]}, "restore"),
        ({"channels": [2, 4], "current": 4, "shared_with": ["b"]}, "restore beside an offline neighbour"),
    ],
)
def test_member_outside_the_band_plan_moves_for_a_neighbour(cell, fault):
    document = create_document("a", [1, 3], "b")
    document["cells"]["y"] = cell
    cooperative = Cooperative(document, create_document("b", [3], differs_from="a"))
    channel = cooperative.read_latest("a").channels["y"]
    store = cooperative.take_backup("a")
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [1]}}})
    withdraw_even_channels(cooperative)
    is_shared = "shared_with" in cell  # The coordinator learns nothing about a private cell.
    assert cooperative.list_refuted() == ("a" if is_shared else "")
    if fault == "restore":
        cooperative.restore_backup("a", store)
        start_agents(cooperative, "a")
    elif fault:
        cooperative.stop_agent("b")
        cooperative.restore_backup("a", store)
        start_agents(cooperative, "a")
        cooperative.start_agent("b")
    cooperative.set_channels("b", [3])
    assert cooperative.wait_for_commit("b", 600), cooperative.agents["b"].agent.get_status()
    result = cooperative.read_latest("a")
    assert result.status == ("unsatisfiable" if is_shared else "incomplete")
    assert (result.channels, result.outside_band_plan) == ({"x": 1, "y": channel}, ("y",))
    cooperative.check_promises()


@pytest.mark.parametrize("shared_with", [[], ["b"]])
def test_restored_cell_does_not_return_to_a_withdrawn_channel(shared_with):
    """y leaves channel 2 after the backup, and would be free to return."""
    document = create_document("a", [1, 7], "b")
    document["cells"]["y"] = {"channels": [2, 4], "current": 2, "shared_with": shared_with}
    document["rules"] = {"apart": create_separation("x", "y", 2)}
    cooperative = Cooperative(document, create_document("b", [1], differs_from="a"))
    store = cooperative.take_backup("a")
    for channel in (7, 1):
        commit_patch(cooperative, "b", {"cells": {"x": {"channels": [channel]}}})
    withdraw_even_channels(cooperative)
    assert cooperative.read_latest("a").channels == {"x": 7, "y": 4}
    cooperative.restore_backup("a", store)
    start_agents(cooperative, "a")
    cooperative.clients.save_document(document)
    cooperative.run_for(60)
    assert (cooperative.read_latest("a").channels or {}).get("y") == (4 if shared_with else None)
    cooperative.check_promises()


def test_restored_store_keeps_the_lock_of_a_refuted_revision():
    cells = {"x": ([2, 7], 7), "y": ([1, 2, 3], 2), "locked": ([1, 5], 1), "costly": ([3, 6], 3)}
    document = create_document("a", [], differs_from="b") | {
        "cells": {name: {"channels": each, "current": current} for name, (each, current) in cells.items()},
        "rules": {name: create_separation("y", name) for name in ("x", "locked", "costly")},
    }
    document["cells"]["costly"]["retune_cost"] = 10
    cooperative = Cooperative(create_document("b", [8], "a"))
    cooperative.add_member(document)
    cooperative.run_for(2)
    cooperative.patch_document("a", CONTRADICTION)
    cooperative.patch_document("a", {"cells": {"locked": {"locked": 1}}})
    cooperative.run_for(5)
    backup = cooperative.take_backup("a")
    cooperative.set_channels("b", [7])
    cooperative.run_for(5)
    expected = {"x": 2, "y": 3, "locked": 1, "costly": 6}
    assert cooperative.read_latest("a").channels == expected
    cooperative.roll_back_store("a", backup)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert cooperative.read_latest("a").channels == expected
    cooperative.check_promises()


def test_old_disk_keeps_the_revision_in_force_across_restarts_before_its_report():
    cooperative = create_unsolved_pair()
    old_disk = cooperative.take_backup("b")
    run_first_solve(cooperative)
    channel = cooperative.read_latest("b").assignment["x"]
    cooperative.roll_back_store("b", old_disk)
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
    cooperative.lose_disk("c")
    cooperative.start_agent("c")
    cooperative.patch_document("c", CONTRADICTION)
    cooperative.set_channels_together({"a": [2], "b": [1]})
    cooperative.run_for(60)
    for operator in "ab":
        assert "c" in cooperative.agents[operator].agent.get_status().waiting_for
    cooperative.check_promises()


def test_restored_store_does_not_take_the_answer_to_the_report_of_its_later_copy():
    cooperative = Cooperative(create_document("a", [1], "b"))
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.add_member(create_document("b", [2], differs_from="a"))
    assert cooperative.wait_for_commit("b", 5)
    cooperative.stop_agent("a")
    updates.discard()
    backup = cooperative.take_backup("a")
    cooperative.restore_registry(cooperative.take_registry_backup())
    cooperative.run_for(5)
    cooperative.agents["a"].start()
    agent = cooperative.agents["a"].agent
    assert cooperative.run_until(lambda: agent.is_ready and not agent.get_status().unverified, 5)
    result = agent.get_result()
    cooperative.roll_back_store("a", backup)
    cooperative.start_agent("a")
    assert cooperative.agents["a"].agent.history.find_result(result.epoch) in (None, result)
    cooperative.check_promises()


def test_old_disk_that_missed_only_a_retuning_lacks_no_revision():
    cooperative = create_pair()
    commit_patch(cooperative, "a", {"cells": {"x": {"channels": [1, 3]}}})
    old_disk = cooperative.take_backup("a")
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [1]}}})
    cooperative.roll_back_store("a", old_disk)
    cooperative.lose_registry()
    start_agents(cooperative, "a")
    confirm_frozen_members(cooperative, "a")
    assert cooperative.read_statuses() == {"solved"}
    assert cooperative.read_latest("a").assignment == {"x": 3}
    cooperative.check_promises()


def test_copy_from_before_a_withdrawal_leaves_no_link_unverified():
    """As in loss seed 15440000266."""
    accepted = {"accepted": {"b/a": create_separation("x", "b/x")}}
    document = create_document("a", [1]) | NEW_CONSTRAINT | accepted
    cooperative = Cooperative(document, create_document("b", [9], differs_from="a"))
    backup = cooperative.take_backup("a")
    cooperative.patch_document("a", {"cells": {"x": {"retune_cost": 2}}})
    cooperative.run_for(10)
    cooperative.stop_agent("b")
    cooperative.restore_backup("a", backup)
    cooperative.start_agent("a")
    cooperative.confirm_document("a")
    cooperative.run_for(30)
    cooperative.patch_document("a", {"accepted": None})
    cooperative.run_for(30)
    old_disk = cooperative.take_backup("a")
    cooperative.lose_registry()
    cooperative.patch_document("a", CONTRADICTION | accepted)
    cooperative.run_for(30)
    cooperative.roll_back_store("a", old_disk)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    cooperative.confirm_document("a")
    cooperative.run_for(30)
    cooperative.start_agent("b")
    cooperative.run_for(120)
    if cooperative.list_refuted() != "a":
        pytest.fail("the replacement of a is not refuted")
    assert cooperative.read_latest("b").unverified == ()


def test_blocked_replacement_stays_blocked_during_its_periodic_retries():
    cooperative = create_pair()
    for operator in "ab":
        cooperative.lose_disk(operator, has_key=False)
    start_agents(cooperative, "ab")
    cooperative.confirm_document("a")
    agent, statuses = cooperative.agents["a"].agent, set()
    assert cooperative.run_until(lambda: agent.get_status().state == "blocked", 30)
    retry_count = agent.counters["blocked_count"]
    cooperative.run_until(lambda: statuses.add(((each := agent.get_status()).state, each.waiting_for)), 200)
    assert agent.counters["blocked_count"] > retry_count + 2
    assert statuses == {("blocked", ("b",))}
    cooperative.confirm_document("b")
    assert cooperative.wait_for_commit("a", 30)
