"""Later saves end no attempt, and an entry that cannot commit holds back only itself."""

from itertools import permutations

import pytest

from chanmesh.checkers.problem import merge_patch
from chanmesh.core.agent.audit.unsat_core import UnsatCore
from chanmesh.core.agent.held.selector import VariantSelector
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.parsing import parse_document
from tests.support.cooperative import (
    CONTRADICTION,
    LEADER,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
)
from tests.support.held_saves import NEW_CELL, save_patches

MOVE = {"cells": {"x": {"channels": [1]}}}


def create_chain(length, is_solvable=True):
    """If a/x moves from channel 0 to channel 1, each of `length` members has to move up by one channel."""
    names = ["a", *(f"n{index}" for index in range(1, length + 1))]
    documents = [create_document("a", [0], ["n1"])]
    for index, name in enumerate(names[1:], 1):
        channels = [index, index + 1] if is_solvable or index < length else [index]
        documents.append(create_document(name, channels, names[index + 1 : index + 2], [names[index - 1]]))
        documents[-1]["cells"]["x"]["current"] = index
    return documents


def save_until(cooperative, is_done, interval_s=0.2, timeout_s=20):
    """Return whether `is_done` holds within `timeout_s` of edits of the private cell a/spare."""
    for index in range(int(timeout_s / interval_s)):
        cooperative.patch_document("a", {"cells": {"spare": {"channels": [100 + index]}}})
        if cooperative.run_until(is_done, interval_s):
            return True
    return False


def get_channels(cooperative, operator="a"):
    return cooperative.agents[operator].agent.in_force.assignment


def test_variant_that_searches_longer_than_the_save_interval_commits():
    cooperative = Cooperative(*create_chain(4))
    save_patches(cooperative, "a", CONTRADICTION)
    cooperative.network.delays_s = {f"n{index}": 0.3 for index in range(1, 5)}
    cooperative.patch_document("a", MOVE)
    assert save_until(cooperative, lambda: get_channels(cooperative)["x"] == 1)
    cooperative.check_promises()


def test_saves_that_overtake_their_refutations_come_into_force_and_stay_refuted():
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [1], "a"))
    save_patches(cooperative, "a", {"constraints": {"k": create_separation("x", "b/x")}})
    first_index = len(cooperative.history.epochs)
    cooperative.network.delays_s = {"a": 0.25}
    assert save_until(cooperative, lambda: get_channels(cooperative).get("spare", 0) >= 130, 0.1)
    assert all("a" in epoch.refuted for epoch in cooperative.history.epochs[first_index:])
    cooperative.check_promises()


def test_variant_is_left_if_a_later_save_restores_a_constraint_that_it_removes():
    """No exclusion of the later save would name that constraint."""
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), create_document("b", [2], "a"))
    save_patches(cooperative, "a", CONTRADICTION)
    messages = cooperative.hold_messages("a", LEADER)
    for constraint in (None, create_separation("x", "b/x")):
        cooperative.patch_document("a", {"constraints": {"b": constraint}})
        cooperative.run_for(0.1)
    messages.deliveries.reverse()
    messages.release()
    cooperative.run_for(10)
    assert all(each.in_force["a"].document["constraints"] for each in cooperative.history.epochs)
    cooperative.check_promises()


@pytest.mark.parametrize("interval_s", [0.1, 1.0])
def test_blocked_contradiction_is_refuted_during_a_stream_of_saves(interval_s):
    hub, *chain = create_chain(4, is_solvable=False)
    hub["cells"]["x"]["shared_with"].append("offline")
    offline = create_document("offline", [1, 50], differs_from="a")
    offline["cells"]["x"]["current"] = 1
    cooperative = Cooperative(hub, offline, *chain)
    cooperative.stop_agent("offline")
    cooperative.network.delays_s = {f"n{index}": 0.3 for index in range(1, 5)}
    cooperative.patch_document("a", MOVE)
    assert save_until(cooperative, cooperative.list_refuted, interval_s)
    cooperative.check_promises()


@pytest.mark.parametrize("first_channels", [[1, 3], [1]], ids=["blocked", "contradictory"])
def test_deferred_links_bind_together_beside_one_that_fails(first_channels):
    peers = [f"n{index:02d}" for index in range(30)]
    first = create_document(peers[0], first_channels, ["a", "offline"])
    cooperative = Cooperative(
        first,
        create_document("offline", [3], differs_from=peers[:1]),
        *(create_document(peer, [2], "a") for peer in peers[1:]),
    )
    for peer in (*peers, "offline"):
        cooperative.stop_agent(peer)
    cooperative.add_member(create_document("a", [1], differs_from=peers))
    assert cooperative.wait_for_commit("a", 30)
    for peer in peers:
        cooperative.agents[peer].start()
    agent = cooperative.agents["a"].agent
    assert cooperative.run_until(lambda: agent.get_status().unverified == ("n00",), 10)
    assert sum("a" in each.committed for each in cooperative.history.epochs) <= 3
    cooperative.check_promises()


def test_refuted_constraint_on_a_deferred_link_holds_only_itself():
    cooperative = Cooperative(create_document("b", [1], "a"))
    cooperative.stop_agent("b")
    document = create_document("a", [1], differs_from="b")
    document["cells"]["y"] = {"channels": [1, 2], "current": 1}
    cooperative.add_member(document)
    assert cooperative.wait_for_commit("a", 30)
    cooperative.start_agent("b")
    cooperative.run_for(10)
    result = save_patches(cooperative, "a", {"constraints": {"later": create_separation("y", "b/x")}})
    assert (result.channels, result.held, result.unverified) == ({"x": 1, "y": 2}, {"constraints.b": 0}, ())
    assert cooperative.read_latest("b").excluded == ("a/b",)
    cooperative.check_promises()


def test_withdrawal_and_a_save_that_moves_its_cell_both_commit_beside_a_held_save():
    document = create_document("a", [1, 2], "b")
    document["cells"]["x"]["current"] = 1
    cooperative = Cooperative(document, create_document("b", [7], differs_from="a"))
    wide = {"cells": {"w": {"channels": [1]}}, "rules": {"wide": create_separation("w", "x", 5)}}
    save_patches(cooperative, "a", wide)
    messages = cooperative.hold_messages("a", LEADER)
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": []}}})
    cooperative.patch_document(
        "a", {"cells": {"s": {"channels": [1]}}, "rules": {"r": create_separation("s", "x")}}
    )
    cooperative.run_for(0.1)
    messages.release()
    cooperative.run_for(20)
    result = cooperative.read_latest("a")
    assert (result.channels, sorted(result.held)) == ({"x": 2, "s": 1}, ["cells.w", "rules.wide"])
    cooperative.check_promises()


def test_entries_in_force_tie_no_later_saves_to_a_held_acceptance():
    document = create_document("a", [1])
    document["cells"] |= {"east": {"channels": [3]}, "south": {"channels": [5]}}
    document["rules"] = {"apart": create_separation("east", "x")}
    cooperative = Cooperative(document, create_document("b", [1], differs_from="a"))
    first = {"cells": {"east": {"channels": [4]}, "south": {"channels": [6]}}}
    result = save_patches(
        cooperative,
        "a",
        first | {"accepted": {"b/a": create_separation("x", "b/x")}},
        {"cells": {"east": {"channels": [1]}}},
        {"cells": {"south": {"channels": [7]}}},
    )
    assert (result.channels["south"], sorted(result.held)) == (7, ["accepted.b/a", "cells.east"])
    cooperative.check_promises()


def test_every_refutation_of_a_burst_of_saves_names_the_held_entries():
    cooperative = Cooperative(create_document("a", [1]))
    first_epoch = save_patches(cooperative, "a", CONTRADICTION).epoch
    cooperative.network.delays_s = {"a": 2.0}
    for index in range(40):
        cooperative.patch_document("a", {"cells": {"x": {"retune_cost": index + 2}}})
        cooperative.run_for(0.02)
    cooperative.run_for(10)
    agent = cooperative.agents["a"].agent
    results = [
        agent.get_result(each.number) for each in cooperative.history.epochs if each.number > first_epoch
    ]
    assert len(results) > 30
    assert all("rules.typo" in each.held for each in results)
    cooperative.check_promises()


def block_move():
    """a/x moves to the channel of b/x, which could give way if b were online."""
    cooperative = Cooperative(create_document("a", [0], differs_from="b"), create_document("b", [1, 2], "a"))
    cooperative.stop_agent("b")
    save_patches(cooperative, "a", MOVE)
    return cooperative


def test_later_save_commits_beside_a_blocked_one_which_follows_when_its_blocker_returns():
    cooperative = block_move()
    result = save_patches(cooperative, "a", NEW_CELL)
    assert (result.status, result.channels, result.held) == ("pending", {"x": 0, "y": 7}, {"cells.x": 1})
    status = cooperative.agents["a"].agent.get_status()
    assert (status.state, status.waiting_for) == ("blocked", ("b",))
    cooperative.start_agent("b")
    cooperative.run_for(5)
    assert cooperative.read_latest("a").assignment == {"x": 1, "y": 7}
    cooperative.check_promises()


def test_preview_leaves_out_the_blocked_save_that_a_later_save_would():
    cooperative = block_move()
    document = parse_document(merge_patch(cooperative.documents["a"], NEW_CELL))
    assert cooperative.agents["a"].agent.preview_save(document).held == ("cells.x",)


def test_blocked_move_off_a_withdrawn_channel_delays_no_other_cell():
    document = create_document("a", [1, 2], differs_from="b")
    document["cells"] = {"x": {"channels": [1, 2], "current": 1}, "y": {"channels": [1, 6], "current": 1}}
    document["constraints"]["c"] = create_separation("y", "c/x")
    cooperative = Cooperative(document, create_document("b", [2, 3], "a"), create_document("c", [8], "a"))
    cooperative.stop_agent("b")
    cooperative.cluster.publish_band_plan(BandPlan(12_500, (Band(2, 99),)))
    cooperative.run_for(5)
    result = cooperative.read_latest("a")
    assert (result.channels, result.outside_band_plan) == ({"x": 1, "y": 6}, ("x",))
    cooperative.start_agent("b")
    cooperative.run_for(5)
    assert cooperative.read_latest("a").assignment == {"x": 2, "y": 6}
    cooperative.check_promises()


def test_later_save_commits_while_a_held_one_waits_for_the_blocked_save_of_a_neighbour():
    cooperative = Cooperative(
        create_document("a", [0], differs_from="b"),
        create_document("b", [1], "a", differs_from="c"),
        create_document("c", [2, 3], "b"),
    )
    assert save_patches(cooperative, "a", MOVE).status == "unsatisfiable"
    cooperative.stop_agent("c")
    assert save_patches(cooperative, "b", {"cells": {"x": {"channels": [2]}}}).status == "pending"
    assert save_patches(cooperative, "a", NEW_CELL).channels == {"x": 0, "y": 7}
    cooperative.start_agent("c")
    cooperative.run_for(10)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_swap_whose_half_is_tied_to_a_contradiction_starts_no_joint_attempts():
    cooperative = create_pair()
    save_patches(cooperative, "a", merge_patch(CONTRADICTION, {"cells": {"x": {"channels": [2]}}}))
    cooperative.set_channels("b", [1])
    cooperative.run_for(300)
    assert (cooperative.list_refuted(), cooperative.sum_counters()["joint_attempt_count"]) == ("ab", 0)
    cooperative.check_promises()


def test_save_that_is_separated_from_a_blocked_one_commits_during_faster_saves():
    hub, *chain = create_chain(2)
    hub["cells"]["z"] = {"channels": [0]}
    hub["constraints"]["b"] = create_separation("z", "b/x")
    cooperative = Cooperative(hub, create_document("b", [1, 2], "a"), *chain)
    cooperative.stop_agent("b")
    cooperative.network.delays_s = {"a": 0.25}
    for patch in ({"cells": {"z": {"channels": [1]}}}, MOVE):
        cooperative.patch_document("a", patch)
    assert save_until(cooperative, lambda: get_channels(cooperative)["x"] == 1, 0.1)
    cooperative.check_promises()


def test_acceptances_without_links_are_excluded_until_their_constraints_are_removed(monkeypatch):
    """Only the acceptance of b takes part in the proof. That of c stays held, because no variant is tried."""
    monkeypatch.setattr(VariantSelector, "select_variant", lambda *_: None)
    cooperative = Cooperative(
        *(create_document(name, [each], differs_from="a") for name, each in [("b", 1), ("c", 2)])
    )
    cooperative.add_member(create_document("a", [1]))
    assert cooperative.wait_for_commit("a", 30)
    accepted = {f"{peer}/a": create_separation("x", f"{peer}/x") for peer in "bc"}
    cooperative.patch_document("a", {"accepted": accepted})
    history = cooperative.agents["a"].agent.history
    assert cooperative.run_until(lambda: history.last_entry.held, 5)
    assert history.last_entry.excluded == ("b/a", "c/a")
    cooperative.run_for(10)
    save_patches(cooperative, "c", {"constraints": {"a": None}})
    assert cooperative.read_latest("a").excluded == ("b/a",)


def block_constraint():
    """a/x and c/x are both on channel 1. The saved constraint between them needs the offline b to move."""
    document = create_document("a", [1, 2], differs_from="b")
    document["cells"]["x"]["current"] = 1
    cooperative = Cooperative(document, create_document("b", [2, 3], "a"), create_document("c", [1], "a"))
    cooperative.stop_agent("b")
    save_patches(cooperative, "a", {"constraints": {"c": create_separation("x", "c/x")}})
    return cooperative


def test_no_epoch_covers_a_blocked_constraint_of_which_the_neighbour_is_not_told():
    cooperative = block_constraint()
    document = parse_document(merge_patch(cooperative.documents["a"], NEW_CELL))
    assert cooperative.agents["a"].agent.preview_save(document).held == ()
    result = save_patches(cooperative, "a", NEW_CELL)
    assert result.revision == 1 or cooperative.read_latest("c").excluded == ("a/c",)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a refutation has exclusions")
def test_later_save_commits_beside_a_blocked_constraint_on_a_cell_in_force():
    assert "y" in save_patches(block_constraint(), "a", NEW_CELL).channels


def test_preview_keeps_a_blocked_save_that_the_edit_may_release():
    cooperative = block_move()
    cooperative.patch_document("a", NEW_CELL)
    cooperative.run_for(3)
    document = parse_document(merge_patch(cooperative.documents["a"], {"constraints": {"b": None}}))
    assert cooperative.agents["a"].agent.preview_save(document).held == ()


def block_beside_a_rule(patch, w_channels=(8,)):
    """The rule `old` separates a/x and a/w. `patch` needs the offline b to leave channel 2."""
    document = create_document("a", [1], differs_from="b")
    document["cells"]["w"] = {"channels": list(w_channels), "current": 8}
    document["rules"] = {"old": create_separation("x", "w")}
    cooperative = Cooperative(document, create_document("b", [2, 3], "a"))
    cooperative.stop_agent("b")
    save_patches(cooperative, "a", merge_patch({"cells": {"x": {"channels": [2]}}}, patch))
    return cooperative


VACATED = {"cells": {"w": {"channels": [1], "current": None}}}


def test_rule_that_a_blocked_save_replaces_stays_in_force():
    cooperative = block_beside_a_rule({"rules": {"new": create_separation("x", "w", 2)}}, [1, 8])
    result = save_patches(cooperative, "a", {"rules": {"old": None}}, NEW_CELL)
    assert ("y" in result.channels, "rules.old" in result.held) == (True, True)
    cooperative.check_promises()


def test_replaced_rule_stays_in_force_after_an_edit_of_the_blocked_save():
    cooperative = block_beside_a_rule({"rules": {"new": create_separation("x", "w", 2)}}, [1, 8])
    edit = {"rules": {"new": create_separation("x", "w", 3)}}
    result = save_patches(cooperative, "a", {"rules": {"old": None}}, edit, NEW_CELL)
    assert ("y" in result.channels, "rules.old" in result.held) == (True, True)
    cooperative.check_promises()


def test_replaced_rule_stays_in_force_beside_an_unrelated_refuted_save():
    cooperative = block_beside_a_rule({"rules": {"new": create_separation("x", "w", 2)}}, [1, 8])
    cells = {"p": {"channels": [9]}, "q": {"channels": [9]}}
    refuted = {"cells": cells, "rules": {"typo": create_separation("p", "q")}}
    result = save_patches(cooperative, "a", refuted, {"rules": {"old": None}}, NEW_CELL)
    assert ("y" in result.channels, "rules.old" in result.held) == (True, True)
    cooperative.check_promises()


def test_save_that_needs_a_blocked_one_holds_back_no_later_save():
    cooperative = block_beside_a_rule({})
    assert save_patches(cooperative, "a", VACATED, NEW_CELL).channels == {"x": 1, "w": 8, "y": 7}
    cooperative.start_agent("b")
    cooperative.run_for(10)
    assert cooperative.read_latest("a").assignment == {"x": 2, "w": 1, "y": 7}
    cooperative.check_promises()


def test_preview_keeps_a_blocked_save_without_which_the_edit_is_contradictory():
    cooperative = block_beside_a_rule({})
    agent = cooperative.agents["a"].agent
    patch = {"cells": {"v": {"channels": [1]}}, "rules": {"next": create_separation("x", "v")}}
    document = parse_document(merge_patch(cooperative.documents["a"], patch))
    first = agent.preview_save(document)
    core = UnsatCore({name: first.document.cells[name] for name in "xv"}, {"next": document.rules["next"]})
    assert (first.held, agent.preview_save(document, [core]).held) == (("cells.x",), ())


@pytest.mark.parametrize("is_refuted", [False, True])
@pytest.mark.parametrize("order", list(permutations(range(3))), ids=str)
def test_swap_commits_beside_a_blocked_save(order, is_refuted):
    document = create_document("a", [1], differs_from="b")
    document["cells"]["w"] = {"channels": [8]}
    document["constraints"]["c"] = create_separation("w", "c/x")
    cooperative = Cooperative(document, create_document("b", [2, 3], "a"), create_document("c", [9], "a"))
    cooperative.stop_agent("b")
    if is_refuted:
        save_patches(cooperative, "a", CONTRADICTION)
    saves = [("a", "x", 2), ("a", "w", 9), ("c", "x", 8)]
    for operator, cell, channel in map(saves.__getitem__, order):
        save_patches(cooperative, operator, {"cells": {cell: {"channels": [channel]}}})
    cooperative.run_for(30)
    assert cooperative.read_latest("c").channels == {"x": 8}
    cooperative.start_agent("b")
    cooperative.run_for(30)
    assert cooperative.read_latest("a").channels == {"x": 2, "w": 9}
    cooperative.check_promises()


def test_cooperative_is_partial_while_an_epoch_leaves_out_a_blocked_save():
    cooperative = block_move()
    assert cooperative.get_leader_status().verdict == "solved"
    save_patches(cooperative, "a", NEW_CELL)
    status = cooperative.get_leader_status()
    assert (status.verdict, status.history[-1].verdict, status.refuted) == ("partial", "partial", ())
    cooperative.replace_leader()
    cooperative.run_for(5)
    assert cooperative.get_leader_status().verdict == "partial"
    cooperative.start_agent("b")
    cooperative.run_for(10)
    assert cooperative.get_leader_status().verdict == "solved"
    cooperative.check_promises()


def test_second_swap_commits_when_both_members_have_a_blocked_save():
    first, second = (create_document(name, [1], differs_from="b") for name in "ac")
    first["cells"]["w"], second["cells"]["w"] = {"channels": [8]}, {"channels": [9], "shared_with": ["a"]}
    first["constraints"]["c"] = create_separation("w", "c/w")
    neighbour = create_document("b", [2, 3], "a")
    neighbour["cells"]["x"] |= {"shared_with": ["a", "c"], "current": 2}
    cooperative = Cooperative(first, neighbour, second)
    cooperative.stop_agent("b")
    for operator, channels in (("a", (9, 8)), ("c", (8, 9))):
        save_patches(cooperative, operator, {"cells": {"x": {"channels": [2]}}})
        for name, channel in zip("ac", channels, strict=True):
            save_patches(cooperative, name, {"cells": {"w": {"channels": [channel]}}})
        cooperative.run_for(60)
        assert tuple(cooperative.read_latest(name).channels["w"] for name in "ac") == channels
    cooperative.check_promises()
