"""An agent reports lost revisions exactly if a copy or the registry has something that it never had."""

import pytest

from tests.core.test_lost_consent import OTHER_DOCUMENT, save_document
from tests.core.test_lost_entries import (
    LOST_PATCHES,
    commit_patch,
    create_backups,
    create_cooperative,
    get_status,
    restore_backups,
)
from tests.support.cooperative import Cooperative, create_document, create_separation


def readmit_member(cooperative, operator):
    cooperative.cluster.revoke_member(operator)
    cooperative.run_for(5)
    cooperative.cluster.removed_operators.remove(operator)
    cooperative.replace_leader()
    cooperative.start_agent(operator)
    cooperative.run_for(20)


def create_backed_up_declarer():
    """Only b and c save a revision after the backups."""
    constraints = {"k": create_separation("x", "b/x"), "other": create_separation("x", "b/x", 2)}
    document = create_document("a", [5]) | {"constraints": constraints}
    cooperative = Cooperative(document, create_document("b", [1], "a"), create_document("c", [1]))
    cooperative.read_statuses()
    backups = create_backups(cooperative)
    commit_patch(cooperative, "c", {"cells": {"y": {"channels": [9]}}})
    commit_patch(cooperative, "b", {"cells": {"y": {"channels": [9]}}})
    return cooperative, backups


def test_removal_after_a_restore_is_no_loss():
    cooperative, backups = create_backed_up_declarer()
    cooperative.stop_agent("b")
    restore_backups(cooperative, *backups)
    cooperative.patch_document("a", {"constraints": {"k": None}})
    assert cooperative.wait_for_commit("a", 10)
    cooperative.run_for(5)
    cooperative.start_agent("b")
    cooperative.run_for(20)
    assert not get_status(cooperative).lost_revisions
    assert cooperative.read_statuses() == {"solved"}


def test_readmission_of_a_neighbour_is_no_loss():
    cooperative, backups = create_backed_up_declarer()
    cooperative.stop_agent("a")
    cooperative.stop_agent("b")
    readmit_member(cooperative, "b")
    restore_backups(cooperative, *backups)
    cooperative.run_for(20)
    assert not get_status(cooperative).lost_revisions
    assert cooperative.read_statuses() == {"solved"}


def replace_disk_without_copy(cooperative, *documents):
    """Save `documents` without confirmation before the copy of b arrives. Only the first is a replacement."""
    cooperative.stop_agent("a", {})
    messages = cooperative.hold_messages("b", "a")
    cooperative.start_agent("a")
    for index, document in enumerate(documents):
        save_document(cooperative, document, is_replacement=not index, is_confirmed=False)
    messages.discard()
    cooperative.run_for(60)


@pytest.mark.parametrize(
    ("kind", "sections"),
    [
        ("accepted", {}),
        ("accepted", {"accepted": {"b/a": create_separation("x", "b/x", 3)}}),
        ("mirrored", {"constraints": {"k": create_separation("x", "b/x", 3)}}),
    ],
)
def test_unconfirmed_replacement_without_the_consented_terms_is_a_loss(kind, sections):
    cooperative = create_cooperative()
    commit_patch(cooperative, "a", LOST_PATCHES[kind])
    replace_disk_without_copy(cooperative, OTHER_DOCUMENT | sections)
    assert get_status(cooperative).lost_revisions == (2, 2)
    assert cooperative.read_latest("b").unbound == ()


@pytest.mark.parametrize("kind", ["accepted", "mirrored"])
def test_removal_after_an_exact_replacement_is_no_loss(kind):
    cooperative = create_cooperative()
    commit_patch(cooperative, "a", LOST_PATCHES[kind])
    replace_disk_without_copy(cooperative, OTHER_DOCUMENT | LOST_PATCHES[kind], OTHER_DOCUMENT)
    assert not get_status(cooperative).lost_revisions
    assert cooperative.read_latest("a").status == "solved"
