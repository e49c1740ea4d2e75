"""A held save can keep two cells apart through a third cell, a new cell or a list."""

import pytest

from chanmesh.core.agent.held import rule_guard
from chanmesh.core.agent.held.rule_guard import RuleGuard
from tests.support.cooperative import CONTRADICTION, Cooperative, create_document, create_separation
from tests.support.held_rules import MOVE_BESIDE_X, create_blocked_patch, create_cooperative
from tests.support.held_saves import NEW_CELL, save_patches

MOVE_ONTO_X = {"cells": {"w": {"channels": [1]}}}


def create_blocked_cooperative(cells, rules):
    """a/x is on channel 1 and may take 2, where the offline b/x is. `old` separates it from a/w."""
    document = create_document("a", [1, 2], differs_from="b")
    document["cells"]["x"]["current"] = 1
    document["cells"] |= {"w": {"channels": [8]}} | cells
    document["rules"] = {"old": create_separation("x", "w")} | rules
    neighbour = create_document("b", [2, 3], "a")
    neighbour["cells"]["x"]["current"] = 2
    cooperative = Cooperative(document, neighbour)
    cooperative.stop_agent("b")
    return cooperative


def check_rule_protects(cooperative, blocked):
    result = save_patches(cooperative, "a", blocked, {"rules": {"old": None}}, MOVE_ONTO_X, NEW_CELL)
    assert (result.channels["x"], result.channels["w"], result.channels["y"]) == (1, 8, 7)
    cooperative.start_agent("b")
    cooperative.run_for(30)
    result = cooperative.read_latest("a")
    assert (result.channels["x"], result.channels["w"]) == (2, 1)
    cooperative.check_promises()


def test_rule_protects_beside_a_blocked_list_edit_of_a_duplex_partner():
    duplex = {"type": "offset", "cells": ["x", "up"], "distance": 10, "direction": "above"}
    cooperative = create_blocked_cooperative({"up": {"channels": [11, 12]}}, {"duplex": duplex})
    check_rule_protects(cooperative, {"cells": {"up": {"channels": [12]}}})


def test_rule_protects_beside_a_blocked_cell_that_displaces_its_cell():
    blocked = {"cells": {"s": {"channels": [1]}}, "rules": {"site": create_separation("s", "x")}}
    check_rule_protects(create_blocked_cooperative({}, {}), blocked)


def test_rule_protects_beside_a_blocked_list_edit_that_displaces_its_cell():
    cooperative = create_blocked_cooperative({"s": {"channels": [5]}}, {"site": create_separation("s", "x")})
    check_rule_protects(cooperative, {"cells": {"s": {"channels": [1]}}})


@pytest.mark.parametrize("is_blocked", [False, True])
def test_rule_of_a_held_new_cell_protects_its_current_channel(is_blocked):
    cooperative = create_cooperative({}, is_blocked)
    held = {"cells": {"x": {"channels": [2]}}, "rules": {}} if is_blocked else CONTRADICTION
    patch = {
        "cells": held["cells"] | {"n": {"channels": [5], "current": 5}},
        "rules": held["rules"] | {"site": create_separation("n", "w")},
    }
    result = save_patches(cooperative, "a", patch, {"cells": {"w": {"channels": [5, 6]}}}, NEW_CELL)
    assert result.channels == {"x": 1, "w": 8, "y": 7}
    cooperative.check_promises()


def test_narrowed_list_of_a_tied_cell_is_not_held_with_a_guarded_save():
    tie = {"type": "max_separation", "cells": ["w", "up"], "distance": 20}
    cooperative = create_blocked_cooperative({"up": {"channels": [11, 12], "current": 11}}, {"tie": tie})
    patches = [{"cells": {"x": {"channels": [2], "current": None}}}, {"rules": {"old": None}}, MOVE_BESIDE_X]
    result = save_patches(cooperative, "a", *patches, {"cells": {"up": {"channels": [12], "current": None}}})
    assert result.channels == {"x": 1, "w": 8, "up": 12}


def create_linked_cooperative(is_blocked):
    """The constraint `c` separates a/x on channel 1 from c/x. Return the cooperative and a held list edit."""
    document = create_document("a", [1], differs_from="b")
    document["constraints"]["c"] = create_separation("x", "c/x")
    neighbours = create_document("b", [2, 3] if is_blocked else [2], "a"), create_document("c", [9], "a")
    neighbours[0]["cells"]["x"]["current"] = 2
    cooperative = Cooperative(document, *neighbours)
    if is_blocked:
        cooperative.stop_agent("b")
    return cooperative, {"cells": {"x": {"channels": [2]}}}


@pytest.mark.parametrize("is_blocked", [False, True])
def test_removal_of_a_constraint_waits_for_a_held_list_edit_of_its_cell(is_blocked):
    cooperative, held = create_linked_cooperative(is_blocked)
    save_patches(cooperative, "a", held, {"constraints": {"c": None}}, NEW_CELL)
    save_patches(cooperative, "c", {"cells": {"x": {"channels": [1, 7]}}})
    assert cooperative.read_latest("a").channels == {"x": 1, "y": 7}
    assert cooperative.read_latest("c").channels == {"x": 7}
    cooperative.check_promises()
    if is_blocked:
        cooperative.start_agent("b")
    else:
        cooperative.set_channels("b", [3])
    cooperative.run_for(30)
    result = cooperative.read_latest("a")
    assert (result.status, result.channels["x"]) == ("solved", 2)


def test_tightened_constraint_overtakes_a_held_list_edit_of_its_cell():
    cooperative, held = create_linked_cooperative(False)
    result = save_patches(cooperative, "a", held, {"constraints": {"c": create_separation("x", "c/x", 3)}})
    assert list(result.held) == ["cells.x"]


def test_removal_of_a_constraint_is_not_held_by_a_later_list_edit():
    cooperative, held = create_linked_cooperative(False)
    cooperative.patch_document("a", {"constraints": {"c": None}})
    assert list(save_patches(cooperative, "a", held).held) == ["cells.x"]


def test_rules_beyond_the_size_limit_count_as_lost_without_a_check(monkeypatch):
    monkeypatch.setattr(
        RuleGuard, "_rules_by_cell", property(lambda _: pytest.fail("the rules were indexed"))
    )
    monkeypatch.setattr(rule_guard, "MAX_RULE_SIZE", 1)
    cooperative = create_cooperative({}, True)
    blocked = create_blocked_patch({"new": create_separation("x", "w")})
    result = save_patches(cooperative, "a", blocked, {"cells": {"w": {"channels": [9]}}}, NEW_CELL)
    assert result.channels == {"x": 1, "w": 8, "y": 7}


def test_rule_protects_beside_a_displacement_through_an_unchanged_cell():
    cells = {"s": {"channels": [6]}, "m": {"channels": [1, 5], "current": 5}}
    rules = {"first": create_separation("s", "m"), "second": create_separation("m", "x")}
    check_rule_protects(create_blocked_cooperative(cells, rules), {"cells": {"s": {"channels": [5]}}})


@pytest.mark.parametrize("count", [3, 6])
def test_rule_protects_beside_a_displacement_that_needs_a_search(count):
    cells = {f"s{index}": {"channels": [1, *range(11, 10 + count)]} for index in range(count)}
    blocked = {
        "cells": cells,
        "rules": {"site": {"type": "separation", "cells": ["x", *cells], "distance": 1}},
    }
    check_rule_protects(create_blocked_cooperative({}, {}), blocked)


def test_rule_protects_beside_a_displacement_through_unchanged_cells_with_long_lists():
    cells = {f"m{index}": {"channels": [1, *range(11, 17)]} for index in range(6)}
    site = {"type": "separation", "cells": ["x", *cells], "distance": 1}
    rules = {f"s{name}": create_separation("s", name) for name in cells} | {"site": site}
    cooperative = create_blocked_cooperative(cells | {"s": {"channels": [20]}}, rules)
    check_rule_protects(cooperative, {"cells": {"s": {"channels": [11]}}})


def create_connected_cooperative():
    """`pair` separates a/v from a/w, and `old` connects both to a/x. No rule connects `far` to them."""
    cells = {name: {"channels": [channel, 9], "current": channel} for name, channel in (("v", 4), ("w", 8))}
    cells |= {name: {"channels": [20, 21]} for name in ("p", "q")}
    rules = {"pair": create_separation("v", "w"), "far": create_separation("p", "q")}
    return create_blocked_cooperative(cells, rules)


BLOCKED_LIST_EDIT = {"cells": {"x": {"channels": [2], "current": None}}}


@pytest.mark.parametrize(
    ("rules", "expected_held"),
    [
        ({"pair": None}, ["cells.x", "rules.pair"]),
        ({"pair": create_separation("v", "w", 2)}, ["cells.x"]),
        ({"far": None}, ["cells.x"]),
    ],
    ids=["connected_removal", "connected_tightening", "unconnected_removal"],
)
def test_only_a_connected_relaxation_waits_for_a_held_restriction(rules, expected_held):
    result = save_patches(create_connected_cooperative(), "a", BLOCKED_LIST_EDIT, {"rules": rules}, NEW_CELL)
    assert (list(result.held), result.channels["y"]) == (expected_held, 7)


def test_removal_of_a_rule_does_not_wait_for_a_later_restriction():
    cooperative = create_connected_cooperative()
    cooperative.patch_document("a", {"rules": {"pair": None}})
    assert list(save_patches(cooperative, "a", BLOCKED_LIST_EDIT, NEW_CELL).held) == ["cells.x"]


def test_save_that_shares_the_last_group_with_a_blocked_one_comes_into_force():
    cooperative = create_connected_cooperative()
    for patch in ({"cells": {"z": {"channels": [3]}}}, BLOCKED_LIST_EDIT):
        cooperative.patch_document("a", patch)
    assert list(save_patches(cooperative, "a", NEW_CELL).held) == ["cells.x"]
    cooperative.check_promises()
