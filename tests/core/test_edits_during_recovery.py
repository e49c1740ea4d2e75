"""A save that follows an unconfirmed replacement is no part of that replacement."""

import pytest

from chanmesh.checkers.problem import merge_patch
from chanmesh.model.parsing import apply_patch, parse_document
from tests.core.test_lost_entries import commit_patch, create_backups, get_status, restore_backups
from tests.support.cooperative import Cooperative, create_document, create_separation

ADDITION = {"constraints": {"c": create_separation("x", "c/x")}}
REMOVAL = {"constraints": {"c": None}}

pytestmark = pytest.mark.parametrize("has_backup", [False, True])


def replace_lost_disk(has_backup, replacement_patch):
    """c is no neighbour of a. The unconfirmed replacement has been checked, and is not in force yet."""
    cooperative = Cooperative(
        create_document("a", [1], differs_from="b"), create_document("b", [2], "a"), create_document("c", [3])
    )
    backup = create_backups(cooperative)[0] if has_backup else {}
    commit_patch(cooperative, "a", {"cells": {"x": {"channels": [1, 4]}}})
    restore_backups(cooperative, backup)
    driver = cooperative.agents["a"]
    document = parse_document(merge_patch(cooperative.documents["a"], replacement_patch))
    driver.agent.save_document(document, keeps_consent=True, keeps_refusals=True, is_confirmed=False)
    driver.request_step()
    cooperative.run_for(0.01)
    assert driver.agent.in_force is None or driver.agent.in_force.revision < driver.agent.saved_revision
    return cooperative


def submit_patch(cooperative, patch):
    driver = cooperative.agents["a"]
    driver.save_document(apply_patch(driver.agent.document, patch), is_replacement=False)


def test_neighbour_that_is_added_before_the_replacement_is_in_force_stops_nothing(has_backup):
    cooperative = replace_lost_disk(has_backup, {})
    submit_patch(cooperative, ADDITION)
    is_committed = cooperative.wait_for_commit("a", 10)
    assert (is_committed, get_status(cooperative).loss_cause) == (True, "")

    submit_patch(cooperative, REMOVAL)
    cooperative.run_for(0.03)
    submit_patch(cooperative, ADDITION)
    is_committed = cooperative.wait_for_commit("a", 10)
    assert (is_committed, get_status(cooperative).loss_cause) == (True, "")


def test_neighbour_that_the_replacement_adds_stops_it(has_backup):
    cooperative = replace_lost_disk(has_backup, ADDITION)
    assert not cooperative.wait_for_commit("a", 10)
    assert "gives c consent on 'x'" in get_status(cooperative).loss_cause


def test_neighbour_that_a_second_unconfirmed_file_adds_stops_it(has_backup):
    cooperative = replace_lost_disk(has_backup, {})
    driver = cooperative.agents["a"]
    driver.agent.save_document(
        apply_patch(driver.agent.document, ADDITION),
        keeps_consent=True,
        keeps_refusals=True,
        is_confirmed=False,
    )
    driver.request_step()
    cooperative.run_for(10)
    assert "gives c consent on 'x'" in get_status(cooperative).loss_cause
    assert "c" not in driver.agent.document_in_force.constraints
