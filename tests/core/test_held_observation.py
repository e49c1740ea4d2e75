"""A cell whose edit or removal is held enters and leaves the observation mode with the others."""

import pytest

from chanmesh.checkers.problem import merge_patch
from tests.support.cooperative import CONTRADICTION, create_separation
from tests.support.observation import read_conflicts, set_mode, start_observation
from tests.support.radios import RadioCooperative, create_cell_document


def create_pair():
    """a/x is on channel 1 and b/x on channel 2, under the constraint `a` of b."""
    documents = (create_cell_document("a", [1, 3], "b"), create_cell_document("b", [2, 1], differs_from="a"))
    return RadioCooperative(*documents, a="absent", b="absent")


def hold_edit(cooperative, edit):
    cells = {"x": edit, "p": {"channels": [7]}, "q": {"channels": [7]}}
    cooperative.patch_document("a", {"cells": cells, "rules": {"never": create_separation("p", "q")}})
    cooperative.run_for(10)
    assert "cells.x" in cooperative.read_latest("a").held


def confirm_channel(cooperative, operator, channel):
    station, epoch = cooperative.fleet.stations[operator], cooperative.agents[operator].agent.applied_epoch
    station.retune_by_hand("x", channel, epoch + 1)
    cooperative.set_client(operator, "person")
    cooperative.run_for(15)


@pytest.mark.parametrize("edit", [{"retune_cost": 2}, None], ids=["edit", "removal"])
def test_conflict_with_a_held_cell_is_listed(edit):
    cooperative = create_pair()
    hold_edit(cooperative, edit)
    set_mode(cooperative, "observe")
    confirm_channel(cooperative, "b", 1)
    assert read_conflicts(cooperative) == {"a": ("b/a",), "b": ("a",)}
    assert cooperative.read_latest("a").channels == {"x": 1}
    cooperative.check_promises()


def test_neighbour_is_told_of_a_held_cell_that_is_confirmed_on_its_channel():
    cooperative = create_pair()
    hold_edit(cooperative, {"retune_cost": 2})
    set_mode(cooperative, "observe")
    confirm_channel(cooperative, "a", 2)
    result = cooperative.read_latest("b")
    assert (result.status, result.excluded) == ("incomplete", ("a",))
    cooperative.check_promises()


def test_held_cell_without_a_conflict_can_move_after_the_cut_over():
    cooperative = create_pair()
    set_mode(cooperative, "observe")
    hold_edit(cooperative, {"retune_cost": 2})
    set_mode(cooperative, "enforce")
    cooperative.move_cell("b", 1)
    cooperative.run_for(15)
    assert (cooperative.read_latest("b").channels, cooperative.read_latest("a").channels) == (
        {"x": 1},
        {"x": 3},
    )
    cooperative.check_promises()


@pytest.mark.parametrize("has_room", [True, False])
def test_held_cell_stays_observed_only_if_its_conflict_has_no_solution(has_room):
    cooperative = create_pair()
    cooperative.move_cell("a", *([1, 3] if has_room else [1]))
    hold_edit(cooperative, {"retune_cost": 2})
    set_mode(cooperative, "observe")
    cooperative.patch_document("b", {"cells": {"x": {"channels": [1], "current": 1}}})
    cooperative.run_for(10)
    set_mode(cooperative, "enforce", 90)
    cooperative.patch_document("a", {"cells": {"later": {"channels": [9]}}})
    cooperative.run_for(30)
    assert cooperative.read_latest("a").channels == {"x": 3 if has_room else 1, "later": 9}
    assert cooperative.read_latest("b").status == ("solved" if has_room else "unsatisfiable")
    cooperative.check_promises()


def test_restored_store_derives_a_variant_that_has_inherited_marks():
    cooperative = create_pair()
    set_mode(cooperative, "observe")
    hold_edit(cooperative, {"retune_cost": 2})
    set_mode(cooperative, "enforce")
    cooperative.patch_document("b", {"cells": {"y": {"channels": [5], "shared_with": ["a"]}}})
    for name in "mn":
        patch = {"cells": {name: {"channels": [5]}}, "constraints": {name: create_separation(name, "b/y")}}
        cooperative.patch_document("a", patch)
        cooperative.run_for(15)
    cooperative.sync_store("a")
    backup = cooperative.take_backup("a")
    cooperative.move_cell("b", 6, cell="y")
    cooperative.run_for(30)
    cooperative.restore_backup("a", backup)
    cooperative.start_agent("a")
    cooperative.run_for(30)
    assert cooperative.read_latest("a").channels == {"x": 1, "m": 5, "n": 5}


@pytest.mark.parametrize("names_cell", [False, True])
def test_proof_against_a_held_save_keeps_no_cell_observed(names_cell):
    cooperative = RadioCooperative(
        create_cell_document("a", [1, 3], "b", current=1),
        create_cell_document("b", [2, 1], differs_from="a", current=2),
        create_cell_document("c", [7], "a", current=7),
        **dict.fromkeys("abc", "absent"),
    )
    patch = {
        "cells": {"s": {"channels": [2, 7] if names_cell else [7]}, "x": {"retune_cost": 3}},
        "rules": {"mast": create_separation("x", "s", 2)} if names_cell else {},
        "constraints": {"c": create_separation("s", "c/x")},
    }
    cooperative.patch_document("a", patch)
    cooperative.run_for(15)
    assert "cells.x" in cooperative.read_latest("a").held
    set_mode(cooperative, "observe")
    cooperative.patch_document("b", {"cells": {"x": {"channels": [1], "current": 1}}})
    cooperative.run_for(10)
    set_mode(cooperative, "enforce", 90)
    assert cooperative.read_latest("b").status == "solved"
    cooperative.check_promises()


def test_cell_stays_observed_if_only_another_observed_cell_keeps_it_from_moving():
    """The conflict of x has no solution, and that of v has one only if x leaves channel 1."""
    cooperative = create_pair()
    cells = {"v": {"channels": [1, 6], "current": 6, "shared_with": ["b"]}}
    cooperative.patch_document("a", {"cells": cells, "rules": {"mast": create_separation("x", "v")}})
    cooperative.run_for(10)
    set_mode(cooperative, "observe")
    constraints = {"a": create_separation("x", "a/x", 9), "v": create_separation("y", "a/v")}
    cooperative.patch_document(
        "b", {"cells": {"y": {"channels": [6], "current": 6}}, "constraints": constraints}
    )
    cooperative.run_for(10)
    set_mode(cooperative, "enforce", 90)
    cooperative.patch_document("a", {"cells": {"later": {"channels": [9]}}})
    cooperative.run_for(30)
    assert cooperative.read_latest("a").channels == {"x": 1, "v": 6, "later": 9}
    cooperative.check_promises()


def test_neighbour_is_told_of_a_correction_that_is_saved_during_a_first_variant():
    cooperative = start_observation(create_cell_document("b", [1, 2], "a"), b="absent", a="absent")
    cooperative.cluster.add_agent("a")
    cooperative.run_for(2)
    document = merge_patch(create_cell_document("a", [2, 1], differs_from="b"), CONTRADICTION)
    cooperative.documents["a"] = document
    cooperative.clients.save_document(document)
    agent = cooperative.agents["a"].agent
    committed = agent._context.committed
    cooperative.run_until(lambda: any(each.revision.variant for each in committed.candidates.values()), 30)
    cooperative.patch_document("a", {"cells": {"x": {"current": 1}}})
    cooperative.run_for(15)
    assert read_conflicts(cooperative)["b"] == ("a/b",)
    cooperative.check_promises()
