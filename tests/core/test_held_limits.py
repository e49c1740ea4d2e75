"""Saves that stay out of force beside an entry that cannot commit. The known issues list them."""

import pytest

from chanmesh.checkers.problem import merge_patch
from tests.support.cooperative import (
    CONTRADICTION,
    LEADER,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
)
from tests.support.held_saves import NEW_CELL, save_patches
from tests.support.losses import start_agents


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("the withdrawal and the refuted edit are one entry")
def test_neighbour_moves_a_cell_whose_unsharing_is_held_with_a_refuted_edit():
    document = create_document("a", [1, 2], "b")
    document["cells"] = {"x": document["cells"]["x"] | {"current": 1}, "p": {"channels": [9]}}
    document["rules"] = {"apart": create_separation("x", "p")}
    cooperative = Cooperative(document, create_document("b", [7], differs_from="a"))
    save_patches(cooperative, "a", {"cells": {"x": {"channels": [9], "shared_with": []}}})
    cooperative.set_channels("b", [1])
    cooperative.run_for(120)
    assert cooperative.read_latest("b").status != "pending"


@expect_failure("only removals commit on an unverified link")
def test_constraint_that_fits_commits_on_a_link_to_an_unreported_member():
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), create_document("b", [5], "a"))
    cooperative.stop_agent("b")
    cooperative.lose_registry()
    cooperative.run_for(30)
    cooperative.patch_document("a", {"constraints": {"wider": create_separation("x", "b/x", 2)}})
    assert cooperative.wait_for_commit("a", 120)


@expect_failure("a replacement has no variants")
def test_rest_of_a_refuted_replacement_comes_into_force():
    cooperative = create_pair()
    cooperative.lose_disk("a")
    start_agents(cooperative, "a")
    cooperative.confirm_document("a", merge_patch(cooperative.documents["a"], CONTRADICTION))
    cooperative.run_for(120)
    assert (cooperative.read_latest("a").channels or {}).get("x") == 1


@expect_failure("the held saves are too many to be found by their checksum")
def test_restored_store_reports_its_channels_beside_many_held_saves():
    cooperative = Cooperative(create_document("a", [1]))
    messages = cooperative.hold_messages("a", LEADER)
    for index in range(20):
        rules = {f"r{index}": create_separation("x", f"c{index}")}
        cooperative.patch_document(
            "a", {"cells": {f"c{index}": {"channels": [1 + index % 2]}}, "rules": rules}
        )
    cooperative.patch_document("a", NEW_CELL)
    cooperative.run_for(1)
    backup = cooperative.take_backup("a")
    messages.release()
    cooperative.run_for(60)
    expected = cooperative.read_latest("a").channels
    if "y" not in expected:
        pytest.fail(f"the variant is not in force: {expected}")
    cooperative.restore_backup("a", backup)
    start_agents(cooperative, "a")
    assert cooperative.read_latest("a").channels == expected


@expect_failure("the leader tries groups of up to eight blocked changes")
def test_rotation_of_nine_commits_beside_an_offline_hub():
    ring = list("abcdefgij")
    hub = create_document("h", [100, 101], ring)
    hub["cells"]["x"]["current"] = 100
    members = [
        create_document(name, [index + 1], ring[index + 1 :], [*ring[:index], "h"])
        for index, name in enumerate(ring)
    ]
    cooperative = Cooperative(hub, *members)
    cooperative.stop_agent("h")
    for index, name in enumerate(ring):
        cooperative.set_channels(name, [(index + 1) % len(ring) + 1, 100])
    assert cooperative.wait_for_commit("a", 60)
