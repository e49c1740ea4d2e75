"""A link that only one end holds, or whose ends differ, is found and repaired."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from chanmesh.core.leader.link_comparison import LinkComparison
from chanmesh.core.leader.rows import MemberRecord
from chanmesh.wire.control import Vote
from tests.support.cooperative import LEADER, Cooperative, create_document, create_pair, create_separation


def replace_row(cooperative, operator, key, row):
    """Restart `operator` on its store with `row`. None deletes it."""
    cooperative.run_for(15)
    rows = cooperative.agents[operator].store.rows | {key: row}
    cooperative.stop_agent(operator, {name: data for name, data in rows.items() if data is not None})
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


def edit_records(cooperative, **fields):
    """Return the registry's rows with `fields` in every member's record."""
    return {
        key: msgpack.encode(replace(msgpack.decode(row, type=MemberRecord), **fields))
        if key.startswith("member/")
        else row
        for key, row in cooperative.cluster.registry.items()
    }


def test_lost_member_waits_for_the_members_whose_neighbours_the_registry_does_not_know():
    """A registry of 0.3.0 has no `neighbours/` rows, and a and c have not connected since the upgrade."""
    b = create_document("b", [1, 2, 3, 4], "a")
    a = create_document("a", [1]) | {"constraints": {"k": create_separation("x", "b/x", 3)}}
    cooperative = Cooperative(a, b, create_document("c", [9]))
    for operator in "ac":
        cooperative.stop_agent(operator)
    cooperative.stop_agent("b", {})
    rows = edit_records(cooperative, fingerprint=b"")
    cooperative.cluster.registry = {key: row for key, row in rows.items() if "neighbours/" not in key}
    cooperative.replace_leader()
    cooperative.start_agent("b")
    cooperative.patch_document("b", {"cells": {"x": {"shared_with": []}}})
    cooperative.run_for(15)
    result = cooperative.read_latest("b")
    assert (result.status, result.unverified) == ("pending", ("a", "c"))
    cooperative.start_agent("c")
    cooperative.stop_agent("c")
    assert cooperative.read_latest("b").unverified == ("a",)
    cooperative.start_agent("a")
    assert cooperative.wait_for_commit("b", 10)
    assert cooperative.read_latest("b").assignment == {"x": 4}


@pytest.mark.parametrize("is_of_0_5_0", [False, True])
def test_member_that_shares_a_cell_lists_the_neighbour_that_defers_their_link(is_of_0_5_0):
    cooperative = Cooperative(create_document("b", [1], "a"), create_document("c", [1]))
    for operator in "bc":
        cooperative.stop_agent(operator)
    cooperative.add_member(create_document("a", [1, 2], differs_from="bc"))
    assert cooperative.wait_for_commit("a", 5)
    votes = cooperative.hold_messages("a", LEADER, Vote)
    if is_of_0_5_0:
        cooperative.cluster.registry = edit_records(cooperative, unconfirmed=())
        for key in [key for key in cooperative.cluster.registry if key.startswith("log/b/")][-1:]:
            del cooperative.cluster.registry[key]
        cooperative.replace_leader()
    for operator in "bc":
        cooperative.start_agent(operator)
    assert [cooperative.read_latest(operator).unverified for operator in "bc"] == [("a",), ()]
    votes.discard()
    cooperative.run_for(60)
    assert cooperative.read_latest("b").status == "solved"
    assert cooperative.read_latest("a").assignment == {"x": 2}
