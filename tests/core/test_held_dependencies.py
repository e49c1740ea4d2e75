"""A variant leaves out nothing that the saves in it rely on, and hides no solution of the whole."""

import pytest

from tests.support.cooperative import (
    CONTRADICTION,
    Cooperative,
    create_document,
    create_pair,
    create_separation,
)
from tests.support.held_saves import NEW_CELL, save_patches


def test_swap_commits_although_one_half_has_a_variant_in_force():
    cooperative = create_pair()
    save_patches(cooperative, "a", {"cells": {"x": {"channels": [2]}}}, NEW_CELL)
    save_patches(cooperative, "b", {"cells": {"x": {"channels": [1]}}})
    cooperative.run_for(60)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


def test_swap_beside_an_offline_member_commits_although_one_half_has_a_variant_in_force():
    """The half of b alone could also commit if c moved, so it is blocked and has no proof."""
    cooperative = Cooperative(
        create_document("a", [1], differs_from="b"),
        create_document("b", [2], "a", "c"),
        create_document("c", [3, 4], "b")
        | {"cells": {"x": {"channels": [3, 4], "current": 3, "shared_with": ["b"]}}},
    )
    save_patches(cooperative, "a", {"cells": {"x": {"channels": [2]}}}, NEW_CELL)
    cooperative.stop_agent("c")
    save_patches(cooperative, "b", {"cells": {"x": {"channels": [1, 3]}}})
    cooperative.run_for(60)
    assert cooperative.read_latest("a").assignment == {"x": 2, "y": 7}
    cooperative.check_promises()


@pytest.mark.parametrize("cell", ["x", "y"])
def test_cell_does_not_take_its_new_channel_without_the_acceptance_of_the_same_save(cell):
    declarer = create_document("f", [3]) | {"constraints": {"k": create_separation("x", f"j/{cell}")}}
    cooperative = Cooperative(declarer, create_document("j", [1]))
    patch = {"cells": {cell: {"channels": [3]}}, "accepted": {"f/k": create_separation(cell, "f/x")}}
    result = save_patches(cooperative, "j", patch)
    assert (result.status, result.channels) == ("unsatisfiable", {"x": 1})
    cooperative.check_promises()


def test_variant_unbinds_no_constraint_that_binds_in_force_and_in_the_saved_revision():
    """The mirror in the held save replaces the standing consent that the next save ends."""
    cooperative = create_pair()
    mirror = CONTRADICTION | {"constraints": {"a": create_separation("x", "a/x")}}
    save_patches(
        cooperative,
        "b",
        mirror,
        {"cells": {"x": {"shared_with": [], "channels": [1, 2], "current": 2}}},
        NEW_CELL,
    )
    assert cooperative.read_latest("a").unbound == ()
    cooperative.check_promises()


def test_variant_unbinds_no_own_constraint_that_binds_in_force_and_in_the_saved_revision():
    """The held save has the replacement for the constraint that the next save removes."""
    cooperative = create_pair()
    renamed = CONTRADICTION | {"constraints": {"k2": create_separation("x", "b/x")}}
    save_patches(cooperative, "a", renamed, {"constraints": {"b": None}})
    assert cooperative.agents["a"].agent.document_in_force.constraints
    cooperative.check_promises()


def test_attempts_grow_linearly_with_the_number_of_impossible_acceptances():
    """The first proof has all eight contradictions."""
    distances = {f"n{index}": 500 if index < 8 else 1 for index in range(12)}
    declarers = [
        create_document(name, [100]) | {"constraints": {"k": create_separation("x", f"h/{name}", distance)}}
        for name, distance in distances.items()
    ]
    hub = {"operator": "h", "cells": {name: {"channels": [1, 2]} for name in distances}}
    cooperative = Cooperative(hub, *declarers)
    accepted = {f"{name}/k": create_separation(name, f"{name}/x", each) for name, each in distances.items()}
    assert len(save_patches(cooperative, "h", {"accepted": accepted}).held) == 8
    assert cooperative.sum_counters()["variant_attempt_count"] <= 16
    cooperative.check_promises()


def test_save_with_the_replacement_of_terms_that_a_held_save_removes_comes_into_force():
    cooperative = create_pair()
    refuted = {"constraints": {"b": {"distance": 9}}}
    later = {"cells": {"x": {"retune_cost": 2}}, "constraints": {"k2": create_separation("x", "b/x")}}
    assert save_patches(cooperative, "a", refuted, later).held == {"constraints.b": 1}
    cooperative.check_promises()


def test_no_variant_both_accepts_and_declines_a_constraint():
    terms = {"a/b": create_separation("x", "a/x")}
    accepting = create_document("b", [2]) | {"accepted": terms}
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), accepting)
    save_patches(cooperative, "b", CONTRADICTION | {"accepted": None}, {"declined": terms}, NEW_CELL)
    document = cooperative.agents["b"].agent.document_in_force
    assert ("y" in document.cells, list(document.accepted), document.declined) == (True, ["a/b"], {})
    cooperative.check_promises()


def test_refuted_deferred_link_holds_no_edit_of_its_cell():
    cooperative = Cooperative(create_document("b", [1], "a"))
    cooperative.stop_agent("b")
    cooperative.add_member(create_document("a", [1], differs_from="b"))
    assert cooperative.wait_for_commit("a", 10)
    cooperative.start_agent("b")
    assert cooperative.run_until(lambda: cooperative.list_refuted() == "a", 10)
    assert save_patches(cooperative, "a", {"cells": {"x": {"locked": 1}}}).held == {}
    cooperative.check_promises()
