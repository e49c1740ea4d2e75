"""What a held save holds of the later saves that concern a neighbour, or a cell that is on the air."""

import pytest

from chanmesh.checkers.problem import merge_patch
from tests.support.cooperative import CONTRADICTION, Cooperative, create_document, create_separation
from tests.support.held_rules import create_cooperative
from tests.support.held_saves import NEW_CELL, save_patches
from tests.support.observation import set_mode, start_observation
from tests.support.radios import create_cell_document


def create_list_edit(cell, *channels):
    return {"cells": {cell: {"channels": list(channels), "current": None}}}


def create_linked_cooperative(patch):
    """a/x is on channel 1, and its constraints separate it from b/x on channel 2 and c/x on channel 4."""
    documents = (
        create_document("a", [1, 2], differs_from="bc"),
        create_document("b", [2, 3], "a"),
        create_document("c", [1, 4], "a"),
    )
    for document, channel in zip(documents, (1, 2, 4), strict=True):
        document["cells"]["x"]["current"] = channel
    return Cooperative(merge_patch(documents[0], patch), *documents[1:])


def test_removal_of_a_constraint_waits_for_a_held_displacement_of_its_cell():
    duplex = {"type": "allowed", "cells": ["x", "up"], "tuples": [[1, 11], [2, 12]]}
    cooperative = create_linked_cooperative(create_list_edit("up", 11, 12) | {"rules": {"duplex": duplex}})
    cooperative.stop_agent("b")
    save_patches(cooperative, "a", create_list_edit("up", 12), {"constraints": {"c": None}}, NEW_CELL)
    assert save_patches(cooperative, "c", create_list_edit("x", 1)).channels == {"x": 4}
    assert cooperative.read_latest("a").channels == {"x": 1, "up": 11, "y": 7}
    cooperative.start_agent("b")
    cooperative.run_for(30)
    assert [cooperative.read_latest(name).channels["x"] for name in "ac"] == [2, 1]
    cooperative.check_promises()


def test_removal_of_a_constraint_overtakes_an_unconnected_held_save():
    result = save_patches(create_linked_cooperative({}), "a", CONTRADICTION, {"constraints": {"c": None}})
    assert list(result.held) == ["cells.p", "cells.q", "rules.typo"]


@pytest.mark.parametrize("is_tightened", [False, True])
@pytest.mark.parametrize(
    ("terms", "loose", "tight"),
    [
        ({"type": "forbidden"}, {"tuples": [[1, 3]]}, {"tuples": [[1, 3], [2, 2]]}),
        ({"type": "allowed"}, {"tuples": [[1, 2], [1, 3]]}, {"tuples": [[1, 2]]}),
        ({"type": "max_separation"}, {"distance": 5}, {"distance": 4}),
        ({"type": "offset", "distance": 1}, {"direction": "either"}, {"direction": "above"}),
    ],
    ids=["forbidden", "allowed", "max_separation", "offset"],
)
def test_only_a_relaxed_constraint_waits_for_a_held_list_edit(terms, loose, tight, is_tightened):
    old, new = (loose, tight) if is_tightened else (tight, loose)
    constraints = {"terms": terms | old | {"cells": ["x", "b/x"]}}
    rules = {"site": create_separation("x", "v")}
    cooperative = create_linked_cooperative(
        create_list_edit("v", 9) | {"rules": rules, "constraints": constraints}
    )
    result = save_patches(cooperative, "a", create_list_edit("x", 9), {"constraints": {"terms": new}})
    assert list(result.held) == ["cells.x"] + ([] if is_tightened else ["constraints.terms"])
    cooperative.check_promises()


def test_withdrawal_of_consent_does_not_wait_with_the_removal_of_a_constraint():
    cells = {"w": {"channels": [5], "shared_with": ["b"]}, "v": {"channels": [9]}}
    cooperative = create_linked_cooperative({"cells": cells, "rules": {"site": create_separation("x", "v")}})
    save_patches(cooperative, "b", {"constraints": {"w": create_separation("x", "a/w")}})
    withdrawal = {"cells": {"w": {"shared_with": []}}, "constraints": {"b": None}}
    result = save_patches(cooperative, "a", create_list_edit("x", 9), withdrawal)
    assert list(result.held) == ["cells.x", "constraints.b"]
    assert cooperative.read_latest("b").status == "incomplete"
    cooperative.check_promises()


@pytest.mark.parametrize(
    ("patch", "expected_held"),
    [
        (create_list_edit("e", 7, 9), ["cells.e"]),
        ({"rules": {"far": create_separation("e", "x", 6)}}, ["rules.far"]),
        (create_list_edit("e", 5, 7), []),
        (create_list_edit("w", 9), []),
    ],
    ids=["list_edit", "rule", "no_move", "unconnected_move"],
)
def test_no_later_save_moves_a_cell_onto_the_current_channel_of_a_held_cell(patch, expected_held):
    cooperative = create_cooperative({}, False)
    save_patches(cooperative, "a", {"cells": {"e": {"channels": [5, 7, 9], "current": 5}}})
    rules = {"site": create_separation("n", "e"), "typo": create_separation("n", "x", 50)}
    result = save_patches(
        cooperative, "a", {"cells": {"n": {"channels": [7], "current": 7}}, "rules": rules}, patch
    )
    assert result.channels["e"] == 5
    assert sorted(result.held.keys() - {"cells.n", "rules.site", "rules.typo"}) == expected_held
    cooperative.check_promises()


def test_what_if_does_not_tie_an_edit_to_a_held_save_through_an_undone_entry():
    cooperative = create_cooperative({}, False)
    typo = {"rules": {"typo": create_separation("x", "w", 50)}}
    edits = (create_list_edit("e", 5), typo | create_list_edit("e", 5, 6), create_list_edit("e", 5))
    save_patches(cooperative, "a", *edits)
    document = merge_patch(cooperative.documents["a"], create_list_edit("e", 10))
    answers = cooperative.clients.ask_what_if(document, 30)
    assert cooperative.run_until(lambda: answers, 30)
    assert save_patches(cooperative, "a", create_list_edit("e", 10)).channels["e"] == 10
    assert answers[0].status != "unsatisfiable"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each of the two saves is tried alone")
def test_list_edit_commits_with_the_removal_of_its_blocking_constraint():
    cooperative = create_linked_cooperative(create_list_edit("w", 5))
    save_patches(cooperative, "b", {"cells": {"w": {"channels": [6, 7], "current": 6, "shared_with": ["a"]}}})
    save_patches(cooperative, "a", {"constraints": {"w": create_separation("w", "b/w")}})
    cooperative.stop_agent("b")
    save_patches(
        cooperative, "a", create_list_edit("w", 6), create_list_edit("x", 2), {"constraints": {"b": None}}
    )
    cooperative.run_for(120)
    assert cooperative.read_latest("a").channels == {"x": 2, "w": 5}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cut-over's row has the keys of both cells")
def test_saves_during_a_pending_cut_over_are_held_separately():
    document = create_cell_document("a", [1], differs_from="b")
    channels = {"u": [5, 6], "v": [9], "w": [10]}
    document["cells"] |= {name: {"channels": each, "current": each[0]} for name, each in channels.items()}
    document["rules"] = {"site": create_separation("v", "w")}
    cooperative = start_observation(document, create_cell_document("b", [1, 2], "a"))
    cooperative.stop_agent("b")
    set_mode(cooperative, "enforce")
    save_patches(cooperative, "a", create_list_edit("u", 6), create_list_edit("v", 10))
    cooperative.start_agent("b")
    cooperative.run_for(120)
    assert list(cooperative.read_latest("a").held) == ["cells.v"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the search does not know the held rule")
def test_neighbour_moves_no_cell_onto_the_current_channel_of_a_held_cell():
    cooperative = create_linked_cooperative({"cells": {"x": {"channels": [1, 7]}}})
    rules = CONTRADICTION["rules"] | {"site": create_separation("n", "x")}
    cells = CONTRADICTION["cells"] | {"n": {"channels": [7], "current": 7}}
    save_patches(cooperative, "a", {"cells": cells, "rules": rules})
    save_patches(cooperative, "c", create_list_edit("x", 1))
    assert cooperative.read_latest("a").channels["x"] == 1
