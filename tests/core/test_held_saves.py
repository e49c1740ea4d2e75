"""While a save is refuted, the operator's other saves and its moves into the band plan come into force."""

import pytest

from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.wire.control import Vote
from tests.support.cooperative import (
    CONTRADICTION,
    LEADER,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
)
from tests.support.held_saves import NEW_CELL, save_patches

TYPO_ENTRIES = {"cells.p": 1, "cells.q": 1, "rules.typo": 1}


def publish_plan(cooperative, first):
    cooperative.history.band_plans.append((cooperative.cluster.scheduler.now, frozenset(range(first))))
    cooperative.cluster.publish_band_plan(BandPlan(12_500, (Band(first, 99),)))
    cooperative.run_for(10)


def test_refuted_save_alone_leaves_the_earlier_revision_in_force():
    cooperative = create_pair()
    result = save_patches(cooperative, "a", CONTRADICTION)
    assert (result.status, result.in_force.revision, result.held) == ("unsatisfiable", 1, TYPO_ENTRIES)
    assert not cooperative.sum_counters()["variant_attempt_count"]
    cooperative.check_promises()


@pytest.mark.parametrize("interval_s", [0, 3])
def test_later_save_comes_into_force_beside_a_refuted_one(interval_s):
    cooperative = create_pair()
    cooperative.patch_document("a", CONTRADICTION)
    cooperative.run_for(interval_s)
    result = save_patches(cooperative, "a", NEW_CELL)
    assert (result.status, result.revision, result.held) == ("unsatisfiable", 3, TYPO_ENTRIES)
    assert (result.in_force.revision, result.channels) == (3, {"x": 1, "y": 7})
    (change,) = cooperative.get_leader_status().changes
    assert (change.state, change.is_partly_in_force, change.declarers) == ("refuted", True, ())
    result = save_patches(cooperative, "a", {"rules": {"typo": None}})
    assert (result.status, result.held, len(result.assignment)) == ("solved", {}, 4)
    cooperative.check_promises()


def test_later_save_can_retune_a_neighbour():
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), create_document("b", [1, 2], "a"))
    result = save_patches(cooperative, "a", CONTRADICTION, {"cells": {"x": {"channels": [2]}}})
    assert (result.channels, cooperative.read_latest("b").assignment) == ({"x": 2}, {"x": 1})
    cooperative.check_promises()


def test_second_refuted_save_is_held_too():
    cooperative = create_pair()
    result = save_patches(cooperative, "a", CONTRADICTION, {"cells": {"x": {"channels": [2]}}}, NEW_CELL)
    assert (result.channels, result.held) == ({"x": 1, "y": 7}, TYPO_ENTRIES | {"cells.x": 1})
    cooperative.check_promises()


def test_replacement_of_a_constraint_is_held_whole_over_several_saves():
    cooperative = create_pair()
    first, second = (create_separation("x", "b/x", distance) for distance in (5, 6))
    replacements = {"constraints": {"b": None, "k2": first}}, {"constraints": {"k2": None, "k3": second}}
    result = save_patches(cooperative, "a", *replacements, NEW_CELL, {"cells": {"z": {"channels": [8]}}})
    assert (result.held, len(result.channels)) == ({"constraints.b": 1, "constraints.k3": 1}, 3)
    assert cooperative.read_latest("b").excluded == ("a/k3",)
    assert list(cooperative.agents["a"].agent.document_in_force.constraints) == ["b"]
    cooperative.check_promises()


def test_save_that_names_a_held_cell_is_held_with_it():
    cooperative = create_pair()
    dependent = {"cells": {"z": {"channels": [8]}}, "rules": {"apart": create_separation("p", "z")}}
    result = save_patches(cooperative, "a", CONTRADICTION, dependent, NEW_CELL)
    assert (result.channels, result.held.keys() - TYPO_ENTRIES) == (
        {"x": 1, "y": 7},
        {"cells.z", "rules.apart"},
    )
    cooperative.check_promises()


def test_variant_that_needs_an_entry_of_the_held_save_is_held_until_a_neighbour_makes_room():
    """The whole revision lets x leave channel 1, so the leader keeps no proof against that variant."""
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [1], "a"))
    typo = CONTRADICTION | {"cells": CONTRADICTION["cells"] | {"x": {"channels": [1, 3]}}}
    result = save_patches(
        cooperative, "a", typo, {"constraints": {"b": create_separation("x", "b/x")}}, NEW_CELL
    )
    assert "constraints.b" in result.held
    assert result.channels == {"x": 1, "y": 7}
    cooperative.set_channels("b", [1, 2])
    cooperative.run_for(80)
    assert "constraints.b" not in cooperative.read_latest("a").held
    assert cooperative.read_latest("b").assignment == {"x": 2}
    cooperative.check_promises()


def test_whole_revision_commits_once_the_neighbour_makes_room():
    cooperative = create_pair()
    save_patches(cooperative, "a", {"cells": {"x": {"channels": [2]}}}, NEW_CELL)
    votes = cooperative.hold_messages("a", LEADER, Vote)
    save_patches(cooperative, "b", {"cells": {"x": {"channels": [2, 3]}}})
    result = cooperative.read_latest("a")
    assert (result.status, result.held, result.channels) == ("pending", {"cells.x": 1}, {"x": 1, "y": 7})
    assert cooperative.agents["a"].agent.get_result(result.epoch).status == "incomplete"
    votes.release()
    cooperative.run_for(30)
    assert cooperative.read_latest("a").assignment == {"x": 2, "y": 7}
    cooperative.check_promises()


def test_lock_ends_the_attempt_at_the_whole_revision_of_the_variant_in_force():
    cooperative = create_pair()
    save_patches(cooperative, "a", {"cells": {"x": {"channels": [2]}}}, NEW_CELL)
    votes = cooperative.hold_messages("a", LEADER, Vote)
    cooperative.set_channels("b", [2, 3])
    assert cooperative.run_until(lambda: votes.deliveries, 3)
    cooperative.patch_document("a", {"cells": {"x": {"channels": [1, 2], "locked": 1}}})
    cooperative.run_for(0.05)
    votes.release()
    cooperative.run_for(30)
    assert {each.committed["a"]["x"] for each in cooperative.history.epochs if "a" in each.committed} == {1}
    assert cooperative.read_latest("a").assignment == {"x": 1, "y": 7}
    cooperative.check_promises()


def test_whole_revision_after_a_variant_defers_an_offline_member():
    cooperative = create_pair(create_document("c", [9]))
    cooperative.stop_agent("c")
    refuted = {"cells": {"x": {"channels": [2]}}, "constraints": {"c": create_separation("x", "c/x")}}
    save_patches(cooperative, "a", refuted, NEW_CELL)
    save_patches(cooperative, "b", {"cells": {"x": {"channels": [2, 3]}}})
    result = cooperative.read_latest("a")
    assert (result.assignment, result.unverified, result.held) == ({"x": 2, "y": 7}, ("c",), {})
    cooperative.start_agent("c")
    save_patches(cooperative, "c", {"cells": {"x": {"shared_with": ["a"]}}})
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_later_save_comes_into_force_beside_a_refuted_deferred_link():
    cooperative = Cooperative(create_document("b", [1], "a"))
    cooperative.stop_agent("b")
    cooperative.add_member(create_document("a", [1], differs_from="b"))
    assert cooperative.wait_for_commit("a", 10)
    cooperative.start_agent("b")
    assert cooperative.run_until(lambda: cooperative.list_refuted() == "a", 10)
    result = save_patches(cooperative, "a", NEW_CELL)
    assert (result.status, result.channels, result.unverified) == ("unsatisfiable", {"x": 1, "y": 7}, ("b",))
    cooperative.check_promises()


def test_lock_in_a_held_save_restricts_the_variant():
    document = create_document("a", [1, 2])
    cooperative = Cooperative(document | {"cells": {"x": {"channels": [1, 2], "current": 1}}})
    typo = CONTRADICTION | {"cells": CONTRADICTION["cells"] | {"x": {"locked": 1}}}
    pushing = {"cells": {"z": {"channels": [1]}}, "rules": {"apart": create_separation("x", "z")}}
    result = save_patches(cooperative, "a", typo, pushing, NEW_CELL)
    assert result.channels == {"x": 1, "y": 7}
    cooperative.check_promises()


def test_withdrawal_after_a_refuted_save_comes_into_force():
    cooperative = create_pair()
    save_patches(cooperative, "b", CONTRADICTION, {"cells": {"x": {"shared_with": []}}})
    assert cooperative.read_latest("a").unbound == ("b",)
    assert not cooperative.agents["b"].agent.editor.list_pending_withdrawals()
    cooperative.check_promises()


def test_held_removal_keeps_the_earlier_terms_of_its_constraint():
    accepting = create_document("b", [1, 2]) | {"accepted": {"a/b": create_separation("x", "a/x")}}
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), accepting)
    edit, removal = {"constraints": {"b": {"distance": 2}}}, CONTRADICTION | {"constraints": {"b": None}}
    result = save_patches(cooperative, "a", edit, removal, NEW_CELL)
    assert "constraints.b" in result.held
    assert save_patches(cooperative, "b", {"cells": {"x": {"channels": [1]}}}).status != "solved"
    cooperative.check_promises()


def test_held_saves_outlast_a_restart():
    cooperative = create_pair()
    save_patches(cooperative, "a", CONTRADICTION, NEW_CELL)
    cooperative.hold_messages("a", LEADER, Vote)
    cooperative.patch_document("a", {"cells": {"z": {"channels": [8]}}})
    cooperative.run_for(2)
    cooperative.stop_agent("a")
    cooperative.network.holds.clear()
    cooperative.start_agent("a")
    result = cooperative.read_latest("a")
    assert (result.channels, result.held) == ({"x": 1, "y": 7, "z": 8}, TYPO_ENTRIES)
    cooperative.check_promises()


def test_blocked_rest_names_its_blocker_and_commits_when_that_returns():
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), create_document("b", [1, 2], "a"))
    cooperative.stop_agent("b")
    save_patches(cooperative, "a", CONTRADICTION, {"cells": {"x": {"channels": [2]}}})
    status = cooperative.agents["a"].agent.get_status()
    assert (status.state, status.waiting_for) == ("refuted", ("b",))
    cooperative.start_agent("b")
    cooperative.run_for(3)
    assert cooperative.read_latest("a").channels == {"x": 2}
    cooperative.check_promises()


def create_hub():
    """The shared cells of h are on the channels 1 to 3. Only `stuck` has no channel from 5 on."""
    cells = {name: {"channels": [index, index + 5], "current": index} for index, name in enumerate("uv", 2)}
    cells["stuck"] = {"channels": [1, 6], "locked": 1}
    cells = {name: cell | {"shared_with": ["b"]} for name, cell in cells.items()}
    return Cooperative({"operator": "h", "cells": cells}, create_document("b", [20], "h"))


@pytest.mark.parametrize(
    "patches",
    [(), (CONTRADICTION | {"cells": {name: {"channels": [30]} for name in "pq"}},)],
    ids=["alone", "beside a refuted save"],
)
def test_cell_that_cannot_leave_a_withdrawn_channel_keeps_no_other_on_one(patches):
    cooperative = create_hub()
    save_patches(cooperative, "h", *patches)
    publish_plan(cooperative, 5)
    result = cooperative.read_latest("h")
    assert (result.status, result.outside_band_plan) == ("unsatisfiable", ("stuck",))
    assert result.channels == {"u": 7, "v": 8, "stuck": 1}
    saved_revision = result.revision
    cooperative.run_for(120)
    assert cooperative.agents["h"].agent.saved_revision == saved_revision
    result = save_patches(cooperative, "h", {"cells": {"stuck": {"locked": None}}})
    assert (result.channels["stuck"], result.outside_band_plan) == (6, ())
    cooperative.check_promises()


def create_requests():
    """The constraints `k1` and `k2` of f, and `k3` of g, wait for the consent of j. Only `k2` cannot hold."""
    declarer = create_document("f", [3])
    declarer["constraints"] = {"k1": create_separation("x", "j/x"), "k2": create_separation("x", "j/x", 50)}
    other = create_document("g", [1]) | {"constraints": {"k3": create_separation("x", "j/x")}}
    return Cooperative(declarer, other, create_document("j", [1, 2]))


ACCEPTANCES = {
    "f/k1": create_separation("x", "f/x"),
    "f/k2": create_separation("x", "f/x", 50),
    "g/k3": create_separation("x", "g/x"),
}


def test_acceptance_that_cannot_hold_is_held_alone():
    cooperative = create_requests()
    result = save_patches(cooperative, "j", {"accepted": ACCEPTANCES}, NEW_CELL)
    assert (result.status, result.revision, result.assignment) == ("incomplete", 3, {"x": 2, "y": 7})
    assert (result.excluded, result.held) == (("f/k2",), {"accepted.f/k2": 1})
    declarer = cooperative.read_latest("f")
    assert (declarer.status, declarer.unbound, declarer.excluded) == ("incomplete", ("k2",), ("k2",))
    assert cooperative.read_latest("g").status == "solved"
    status = cooperative.get_leader_status()
    assert (status.verdict, [each.declarers for each in status.changes]) == ("partial", [("f",)])
    save_patches(cooperative, "f", {"cells": {"x": {"channels": [60]}}})
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_acceptor_never_reads_unsatisfiable():
    cooperative = create_requests()
    result = save_patches(cooperative, "j", {"accepted": {"f/k2": ACCEPTANCES["f/k2"]}})
    assert (result.status, result.revision, result.excluded) == ("incomplete", 2, ("f/k2",))
    cooperative.check_promises()
    answers = [each for row in cooperative.history.results.values() for each in row]
    assert not any(each.status == "unsatisfiable" for each in answers)


def test_acceptor_lists_the_held_acceptance_of_a_refuted_declarer_without_a_link():
    other = create_document("g", [1]) | {"constraints": {"k": create_separation("x", "j/x", 50)}}
    cooperative = Cooperative(create_document("f", [3]), other, create_document("j", [1, 2]))
    cooperative.stop_agent("j")
    save_patches(cooperative, "f", CONTRADICTION | {"constraints": {"k1": create_separation("x", "j/x")}})
    cooperative.stop_agent("f")
    cooperative.start_agent("j")
    accepted = {"f/k1": ACCEPTANCES["f/k1"], "g/k": create_separation("x", "g/x", 50)}
    save_patches(cooperative, "j", {"accepted": accepted})
    answers = [each for row in cooperative.history.results.values() for each in row]
    holding = [each for each in answers if "accepted.f/k1" in each.held]
    assert holding and all("f/k1" in each.excluded for each in holding)
    cooperative.start_agent("f")
    cooperative.run_for(10)
    cooperative.check_promises()


def test_acceptor_lists_the_held_acceptance_before_its_link_to_the_declarer_commits():
    cooperative = Cooperative(create_document("a", [1], differs_from="b"))
    cooperative.add_member(create_document("b", [1]))
    cooperative.wait_for_commit("b", 30)
    cooperative.patch_document("b", {"accepted": {"a/b": create_separation("x", "a/x")}})
    cooperative.run_for(5)
    assert cooperative.read_latest("b").excluded == ("a/b",)
    cooperative.check_promises()


def test_acceptance_that_replaces_standing_consent_is_held_with_its_save():
    cooperative = create_pair()
    patch = {
        "cells": {"x": {"channels": [1], "shared_with": []}},
        "accepted": {"a/b": create_separation("x", "a/x")},
    }
    result = save_patches(cooperative, "b", patch, NEW_CELL)
    assert (result.status, sorted(result.held)) == ("unsatisfiable", ["accepted.a/b", "cells.x"])
    assert not cooperative.read_latest("a").unbound
    cooperative.check_promises()


def test_undone_save_is_no_longer_named_beside_another_held_one():
    cooperative = create_pair()
    second = {"cells": {"x": {"channels": [2]}}}
    assert save_patches(cooperative, "a", CONTRADICTION, second, NEW_CELL).held == TYPO_ENTRIES | {
        "cells.x": 1
    }
    assert save_patches(cooperative, "a", {"cells": {"x": {"channels": [1]}}}).held == TYPO_ENTRIES
    cooperative.check_promises()


def test_acceptor_is_incomplete_once_the_band_plan_has_the_channel_of_its_kept_cell_again():
    declarer = create_document("f", [20]) | {"constraints": {"k2": create_separation("x", "j/x", 50)}}
    acceptor = create_document("j", [10])
    acceptor["cells"]["stuck"] = {"channels": [1, 6], "locked": 1, "shared_with": ["f"]}
    cooperative = Cooperative(declarer, acceptor)
    publish_plan(cooperative, 5)
    result = save_patches(cooperative, "j", {"accepted": {"f/k2": ACCEPTANCES["f/k2"]}}, NEW_CELL)
    assert (result.status, result.outside_band_plan) == ("unsatisfiable", ("stuck",))
    publish_plan(cooperative, 0)
    result = cooperative.read_latest("j")
    assert (result.status, result.outside_band_plan, result.excluded) == ("incomplete", (), ("f/k2",))
    assert list(result.held) == ["accepted.f/k2"]
    cooperative.check_promises()
