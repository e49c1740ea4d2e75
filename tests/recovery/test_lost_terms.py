"""The accepted terms of an edited constraint bind through every loss, and removed terms never return."""

import pytest

from chanmesh.model.rules import Separation
from tests.support.cooperative import create_separation
from tests.support.losses import (
    STORE_FAULTS,
    commit_patch,
    confirm_frozen_members,
    damage_registry,
    damage_store,
    restart_agent,
    start_agents,
)
from tests.support.terms import create_accepted_constraint

HISTORIES = [([2], 3), ([2, 1], 3), ([None, 2], None), ([2, None, 1], None)]
"""The distances that a declares after b has accepted 3, with None for a removal, and the terms that bind."""


def declare_distances(cooperative, distances):
    for distance in distances:
        commit_patch(
            cooperative, "a", {"constraints": {"k": distance and create_separation("x", "b/x", distance)}}
        )


def assert_earlier_distance(cooperative, distance):
    """Check the listing of a, and whether it can take the channel of b."""
    expected = {"k": Separation(("x", "b/x"), distance)} if distance else {}
    assert cooperative.agents["a"].agent.get_status().earlier_terms == expected
    cooperative.set_channels("a", [5])
    assert cooperative.wait_for_commit("a", 10) == (not distance)
    assert cooperative.list_refuted() == ("a" if distance else "")
    cooperative.check_promises()


@pytest.mark.parametrize(("distances", "expected"), HISTORIES)
@pytest.mark.parametrize("store_fault", ["lost", "restored", "rolled back"])
@pytest.mark.parametrize("neighbour_fault", ["intact", "lost", "restored"])
@pytest.mark.parametrize("order", ["ab", "ba"])
def test_record_has_the_earlier_terms(distances, expected, store_fault, neighbour_fault, order):
    cooperative = create_accepted_constraint()
    backups = {operator: cooperative.take_backup(operator) for operator in "ab"}
    declare_distances(cooperative, distances)
    damage_store(cooperative, "a", store_fault, backups["a"])
    damage_store(cooperative, "b", neighbour_fault, backups["b"])
    cooperative.replace_leader()
    for operator in order:
        start_agents(cooperative, operator)
        confirm_frozen_members(cooperative, operator)
        restart_agent(cooperative, operator)
    assert_earlier_distance(cooperative, expected)


@pytest.mark.parametrize(("distances", "expected"), HISTORIES)
@pytest.mark.parametrize("store_fault", STORE_FAULTS)
@pytest.mark.parametrize("registry_fault", ["intact", "lost", "restored"])
@pytest.mark.parametrize("offline", ["", "b"])
def test_neighbour_has_the_earlier_terms(distances, expected, store_fault, registry_fault, offline):
    cooperative = create_accepted_constraint()
    backup, registry_backup = cooperative.take_backup("a"), cooperative.take_registry_backup()
    declare_distances(cooperative, distances)
    for operator in offline:
        cooperative.stop_agent(operator)
    damage_store(cooperative, "a", store_fault, backup)
    damage_registry(cooperative, registry_fault, registry_backup)
    for operator in ("a", *offline):
        start_agents(cooperative, operator)
        confirm_frozen_members(cooperative, "a")
    assert_earlier_distance(cooperative, expected)


@pytest.mark.parametrize(("distances", "expected"), [([1], 3), ([None, 1], None), ([1, None, 2], None)])
@pytest.mark.parametrize("registry_fault", ["intact", "lost"])
def test_neighbour_that_returns_late_revives_no_terms_that_were_removed_since(
    distances, expected, registry_fault
):
    cooperative = create_accepted_constraint()
    declare_distances(cooperative, [2])
    cooperative.stop_agent("b")
    cooperative.lose_disk("a")
    damage_registry(cooperative, registry_fault, None)
    start_agents(cooperative, "a")
    cooperative.confirm_document("a", defers_offline=True)
    assert cooperative.wait_for_commit("a", 30)
    for distance in distances:
        terms = distance and create_separation("x", "b/x", distance)
        cooperative.patch_document("a", {"constraints": {"k": terms}})
        cooperative.run_for(10)
    start_agents(cooperative, "b")
    cooperative.run_for(30)
    assert_earlier_distance(cooperative, expected)


def test_acceptance_of_terms_that_were_never_declared_does_not_bind_after_both_disks_are_lost():
    cooperative = create_accepted_constraint()
    commit_patch(cooperative, "b", {"accepted": {"a/k": {"distance": 2}}})
    for operator in "ab":
        cooperative.lose_disk(operator)
    start_agents(cooperative, "ab")
    confirm_frozen_members(cooperative, "ab")
    assert_earlier_distance(cooperative, None)


@pytest.mark.parametrize(("in_force_distance", "new_distance"), [(2, 2), (2, 1), (3, 1)])
def test_refuted_removal_ends_no_accepted_terms(in_force_distance, new_distance):
    cooperative = create_accepted_constraint()
    declare_distances(cooperative, [in_force_distance])
    cells, rules = {name: {"channels": [7]} for name in "pq"}, {"bad": create_separation("p", "q")}
    cooperative.patch_document("a", {"cells": cells, "rules": rules, "constraints": {"k": None}})
    cooperative.run_for(5)
    assert cooperative.list_refuted() == "a"
    constraints = {"k": create_separation("x", "b/x", new_distance)}
    commit_patch(cooperative, "a", {"cells": dict.fromkeys("pq"), "rules": None, "constraints": constraints})
    assert_earlier_distance(cooperative, 3)


@pytest.mark.parametrize("store_fault", ["lost", "lost with its key", "restored"])
def test_terms_end_with_a_replacement_whose_commit_the_next_save_has_not_seen(store_fault):
    cooperative = create_accepted_constraint()
    backup = cooperative.take_backup("a")
    commit_patch(cooperative, "a", {"cells": {"x": {"channels": [1, 9]}}})
    damage_store(cooperative, "a", store_fault, backup)
    start_agents(cooperative, "a")
    cooperative.confirm_document("a", cooperative.documents["a"] | {"constraints": {}})
    epoch_count = len(cooperative.history.epochs)
    assert cooperative.run_until(lambda: len(cooperative.history.epochs) > epoch_count, 5)
    assert cooperative.is_frozen("a")
    declare_distances(cooperative, [2])
    assert_earlier_distance(cooperative, None)
