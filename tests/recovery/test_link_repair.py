"""A link that only one end holds, or whose ends differ, is found and repaired."""

import pytest

from chanmesh.core.agent.attempt import vote_builder
from chanmesh.core.leader.link_comparison import LinkComparison
from chanmesh.core.options import LeaderOptions
from chanmesh.wire.control import Vote
from tests.support.cooperative import (
    LEADER,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
)
from tests.support.losses import create_contradiction, remove_link_epochs, restore_contradicting_disk


def replace_row(cooperative, operator, key, row):
    """Restart `operator` on its store with `row`. None deletes it."""
    cooperative.run_for(15)
    backup = cooperative.take_backup(operator)
    rows = {name: data for name, data in (backup.rows | {key: row}).items() if data is not None}
    cooperative.roll_back_store(operator, backup._replace(rows=rows))
    cooperative.start_agent(operator)


def restore_link_of_a(cooperative, patch_of_b):
    """Give a its link to b from before `patch_of_b`."""
    old_link = cooperative.agents["a"].store.rows["link/b"]
    cooperative.patch_document("b", patch_of_b)
    replace_row(cooperative, "a", "link/b", old_link)


def drop_end_of_b(cooperative):
    restore_link_of_a(cooperative, {"cells": {"x": {"channels": [1], "shared_with": []}}})
    replace_row(cooperative, "b", "link/a", None)


def outdate_end_of_a(cooperative):
    restore_link_of_a(cooperative, {"cells": {"x": {"channels": [3]}}})


@pytest.mark.parametrize("damage_link", [drop_end_of_b, outdate_end_of_a])
@pytest.mark.parametrize("trigger", ["new leader", "nightly run"])
def test_differing_link_is_listed_at_both_ends_and_repaired(monkeypatch, damage_link, trigger):
    cooperative = create_pair()
    with monkeypatch.context() as patch:
        patch.setattr(LinkComparison, "add_report", lambda *arguments: None)
        damage_link(cooperative)
    votes = cooperative.hold_messages(None, LEADER, Vote)
    if trigger == "new leader":
        cooperative.replace_leader()
    else:
        cooperative.cluster.leader.request_solve(is_cold=False)
    cooperative.run_for(5)
    assert [cooperative.read_latest(operator).unverified for operator in "ab"] == [("b",), ("a",)]
    votes.discard()
    cooperative.run_for(60)
    first, second = cooperative.agents["a"].agent.links["b"], cooperative.agents["b"].agent.links["a"]
    assert (first.own, first.peer) == (second.peer, second.own)
    assert [cooperative.read_latest(operator).unverified for operator in "ab"] == [(), ()]


def test_link_update_for_a_missing_link_starts_its_repair(monkeypatch):
    monkeypatch.setattr(LinkComparison, "add_report", lambda *arguments: None)
    cooperative = create_pair()
    drop_end_of_b(cooperative)
    cooperative.set_channels("a", [5])
    cooperative.run_for(10)
    assert cooperative.read_latest("a").unbound == ("b",)


def test_link_to_a_name_without_a_state_is_dropped():
    cooperative = create_pair()
    old_link = cooperative.agents["a"].store.rows["link/b"]
    cooperative.stop_agent("b")
    cooperative.cluster.revoke_member("b")
    cooperative.read_latest("a")
    replace_row(cooperative, "a", "link/b", old_link)
    result = cooperative.read_latest("a")
    assert (result.unbound, result.unverified) == (("b",), ())
    assert not cooperative.agents["a"].agent.links


def test_link_that_changed_between_the_two_reports_does_not_differ():
    cooperative = create_pair()
    for channel, operator in enumerate("abab", 3):
        cooperative.stop_agent(operator)
        cooperative.set_channels("b" if operator == "a" else "a", [channel])
        cooperative.cluster.leader.request_solve(is_cold=False)
        cooperative.run_for(5)
        cooperative.start_agent(operator)
    assert not cooperative.sum_counters()["differing_link_count"]
    cooperative.check_promises()


def test_member_that_shares_a_cell_lists_the_neighbour_that_defers_their_link():
    cooperative = Cooperative(create_document("b", [1], "a"), create_document("c", [1]))
    for operator in "bc":
        cooperative.stop_agent(operator)
    cooperative.add_member(create_document("a", [1, 2], differs_from="bc"))
    assert cooperative.wait_for_commit("a", 5)
    votes = cooperative.hold_messages("a", LEADER, Vote)
    for operator in "bc":
        cooperative.start_agent(operator)
    assert [cooperative.read_latest(operator).unverified for operator in "bc"] == [("a",), ()]
    votes.discard()
    cooperative.run_for(60)
    assert cooperative.read_latest("b").status == "solved"
    assert cooperative.read_latest("a").assignment == {"x": 2}


def test_unreadable_link_update_invalidates_only_its_link(monkeypatch):
    leaves = [create_document(name, [channel, 0], "h", "h") for channel, name in enumerate("abc", 1)]
    hub = create_document("h", [8, 9], "abc") | {"constraints": {"c": create_separation("x", "c/x")}}
    cooperative = Cooperative(hub, *leaves)
    cooperative.stop_agent("c")
    # The checkers allow an unverified link only after a fault of a disk.
    cooperative.roll_back_store("a", cooperative.take_backup("a"))
    cooperative.start_agent("a")
    agent = cooperative.agents["h"].agent
    links = {peer: agent.links[peer] for peer in "bc"}
    with monkeypatch.context() as patch:
        patch.setattr(vote_builder, "seal_link_update", lambda *_: bytes(272))
        cooperative.set_channels("a", [4])
        assert not cooperative.run_until(lambda: not links.items() <= agent.links.items(), 2)
    cooperative.run_for(30)
    assert cooperative.read_latest("h").status == "solved"
    assert agent.links["a"].peer.values == (4,)
    cooperative.check_promises()


def test_store_applies_its_committed_vote_that_the_log_has_dropped():
    cooperative = create_pair()
    cooperative.cluster.leader_options = LeaderOptions(max_log_bytes=1000)
    cooperative.replace_leader()
    cooperative.run_for(5)
    updates = cooperative.hold_messages(LEADER, "a")
    cooperative.set_channels("a", [30, 31, 32])
    cooperative.run_for(0.5)
    committed = cooperative.history.epochs[-1].committed["a"]
    cooperative.stop_agent("a")
    updates.discard()
    for channel in range(3, 9):
        cooperative.set_channels("b", [channel])
        assert cooperative.wait_for_commit("b", 5)
    cooperative.stop_agent("b")
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.start_agent("a")
    result = cooperative.read_latest("a")
    assert (result.revision, result.assignment, result.unverified) == (2, committed, ("b",))
    votes.discard()
    cooperative.start_agent("b")
    assert cooperative.read_statuses() == {"solved"}


@pytest.mark.parametrize(("stale", "intact"), ["ab", "ba"])
def test_contradictory_states_keep_their_channels_and_list_each_other(stale, intact):
    cooperative = create_contradiction(stale, intact)
    results = [cooperative.read_latest(name) for name in (stale, intact, "c")]
    assert [(each.status, each.channels, each.unverified) for each in results] == [
        ("unsatisfiable", {"x": 1}, (intact,)),
        ("incomplete", {"x": 1}, (stale,)),
        ("solved", {"x": 7}, ()),
    ]
    cooperative.set_channels("c", [1])
    assert not cooperative.wait_for_commit("c", 10)
    cooperative.check_promises()
    history_id = cooperative.history.epochs[-1].history_id
    first_epoch = min(epoch.number for epoch in cooperative.history.epochs if epoch.history_id == history_id)
    for (operator, epoch), (result,) in cooperative.history.results.items():
        assert result.unverified or operator == "c" or epoch < first_epoch


@pytest.mark.parametrize("operator", "ab")
def test_suspended_link_binds_again_once_either_end_ends_the_contradiction(operator):
    cooperative = create_contradiction("a", "b")
    cooperative.set_channels(operator, [3])
    cooperative.run_for(10)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_suspension_gets_a_verdict_while_the_revision_also_defers_an_offline_name():
    cooperative = restore_contradicting_disk("a", "b")
    cooperative.stop_agent("b")
    cooperative.start_agent("a")
    cooperative.patch_document("a", {"cells": {"x": {"channels": [1], "shared_with": ["c", "unknown"]}}})
    assert cooperative.wait_for_commit("a", 10)
    cooperative.run_for(5)
    cooperative.start_agent("b")
    cooperative.run_for(30)
    assert cooperative.list_refuted() == "a"


def test_suspended_link_is_still_listed_after_another_lost_registry():
    cooperative = create_contradiction("a", "b")
    cooperative.lose_registry()
    cooperative.run_for(30)
    assert [cooperative.read_latest(name).unverified for name in "ab"] == [("b",), ("a",)]
    assert cooperative.list_refuted() == "a"
    cooperative.check_promises()


def test_suspension_does_not_wait_for_the_blocked_repair_of_another_link():
    cooperative = Cooperative(
        create_document("a", [1], "d", "b"),
        create_document("b", [2], "a"),
        create_document("d", [1, 4], "e", "a"),
        create_document("e", [1], (), "d"),
    )
    backup = cooperative.take_backup("a")
    for operator, channel in (("a", 3), ("b", 1), ("e", 4)):
        cooperative.set_channels(operator, [channel])
        assert cooperative.wait_for_commit(operator, 1)
    cooperative.run_for(1)
    cooperative.stop_agent("e")
    cooperative.roll_back_store("a", backup)
    remove_link_epochs(cooperative)
    cooperative.lose_registry()
    cooperative.start_agent("a")
    cooperative.run_for(60)
    assert cooperative.history.epochs[-1].in_force["a"].deferred == ("b",)
    cooperative.check_promises()
