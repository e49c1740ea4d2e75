"""A refuted first revision holds only the entries that its proofs need."""

import pytest

from chanmesh.checkers.problem import merge_patch
from tests.support.cooperative import CONTRADICTION, Cooperative, create_document, create_separation
from tests.support.held_saves import NEW_CELL, save_patches
from tests.support.losses import start_agents

CORRECTION = {"cells": {"q": {"channels": [2]}}}


def add_newcomer(*patches):
    """n joins beside b/x = 2, which consents to its constraints."""
    cooperative = Cooperative(create_document("b", [2], "n"))
    document = create_document("n", [2, 3], differs_from="b")
    for patch in patches:
        document = merge_patch(document, patch)
    cooperative.add_member(document)
    cooperative.run_for(10)
    return cooperative


def test_rest_of_a_first_revision_binds_until_the_correction():
    cooperative = add_newcomer(CONTRADICTION)
    result = cooperative.read_latest("n")
    assert (result.status, result.held) == ("unsatisfiable", {"rules.typo": 0})
    assert result.channels == {"x": 3, "p": 1, "q": 1}
    assert cooperative.read_latest("b").status == "solved"
    assert save_patches(cooperative, "n", NEW_CELL).held == {"rules.typo": 0}
    assert save_patches(cooperative, "n", CORRECTION).status == "solved"
    cooperative.check_promises()


def test_each_held_entry_comes_into_force_by_itself():
    no_room = {"cells": {"z": {"channels": [2]}}, "constraints": {"k": create_separation("z", "b/x")}}
    cooperative = add_newcomer(CONTRADICTION, no_room)
    assert cooperative.read_latest("n").held == {"constraints.k": 0, "rules.typo": 0}
    assert cooperative.read_latest("b").excluded == ("n/k",)
    assert save_patches(cooperative, "n", CORRECTION).held == {"constraints.k": 0}
    cooperative.check_promises()


def test_cell_is_held_if_only_its_consent_contradicts():
    cooperative = Cooperative(create_document("b", [2], differs_from="n"))
    cooperative.add_member(merge_patch(create_document("n", [2], "b"), NEW_CELL))
    cooperative.run_for(10)
    result = cooperative.read_latest("n")
    assert (result.held, result.channels) == ({"cells.x": 0}, {"y": 7})
    cooperative.check_promises()


@pytest.mark.parametrize("is_backup_older", [False, True])
def test_restored_store_resumes_with_the_first_variant(is_backup_older):
    cooperative = Cooperative(create_document("b", [2], "n"))
    votes = cooperative.hold_messages("n")
    cooperative.add_member(merge_patch(create_document("n", [2, 3], differs_from="b"), CONTRADICTION))
    cooperative.run_for(1)
    backup = cooperative.take_backup("n")
    votes.release()
    cooperative.run_for(20)
    cooperative.restore_backup("n", backup if is_backup_older else cooperative.take_backup("n"))
    start_agents(cooperative, "n")
    result = cooperative.read_latest("n")
    assert (result.held, result.channels["x"]) == ({"rules.typo": 0}, 3)
    cooperative.check_promises()


@pytest.mark.parametrize("channels", [[2], [1, 2]])
def test_cell_on_the_air_is_not_retuned_without_its_held_constraint(channels):
    cells = {"x": {"channels": channels, "current": 1}, "p": {"channels": [1]}}
    cooperative = add_newcomer({"cells": cells, "rules": {"r": create_separation("x", "p")}}, NEW_CELL)
    result = cooperative.read_latest("n")
    assert (list(result.held), result.channels) == (["cells.x", "constraints.b", "rules.r"], {"p": 1, "y": 7})
    cooperative.check_promises()


def test_saves_behind_a_first_revision_that_commits_stay_independent():
    cooperative = Cooperative(create_document("b", [2], "n"))
    cooperative.add_member(create_document("n", [3]))
    assert cooperative.run_until(lambda: "n" in cooperative.history.epochs[-1].in_force, 5)
    assert cooperative.agents["n"].agent.in_force is None
    cooperative.patch_document("n", CONTRADICTION)
    cooperative.patch_document("n", NEW_CELL)
    cooperative.run_for(10)
    assert cooperative.read_latest("n").channels == {"x": 3, "y": 7}
