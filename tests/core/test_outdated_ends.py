"""Both ends list a link while its lost entries wait for a revision that is not in force."""

import pytest

from chanmesh.checkers.problem import merge_patch
from tests.core.cooperative import CONTRADICTION, Cooperative, create_document, create_separation
from tests.core.test_documented_limits import parametrize_trigger
from tests.core.test_lost_consent import ACCEPTED, OTHER_DOCUMENT, lose_disk_and_registry, save_document
from tests.core.test_lost_entries import (
    LOST_PATCHES,
    commit_patch,
    create_backups,
    create_cooperative,
    restore_backups,
)

NEEDS_OFFLINE_MEMBER = {"cells": {"z": {"channels": [7]}}}
PATCHES = {kind: LOST_PATCHES[kind] for kind in ("accepted", "standing")} | {
    "declared": {"constraints": {"k": create_separation("x", "b/x")}}
}


def list_unverified(cooperative):
    return [set(cooperative.read_latest(name).unverified) - {"c"} for name in "ab"]


def restore_before(kind, is_marked):
    """Return a cooperative whose member a lacks the revision that keeps a/x off b/x = 1, and its file."""
    document = merge_patch(OTHER_DOCUMENT, {"cells": {"z": {"channels": [8], "shared_with": ["c"]}}})
    cooperative = Cooperative(
        document,
        create_document("b", [1], "a", "" if kind == "declared" else "a"),
        {
            "operator": "c",
            "cells": {"x": {"channels": [7, 9], "current": 7}},
            "constraints": {"a": create_separation("x", "a/z")},
        },
    )
    store, registry = create_backups(cooperative)
    store = store if is_marked else dict(cooperative.agents["a"].store.rows)
    commit_patch(cooperative, "a", PATCHES[kind])
    restore_backups(cooperative, store, registry)
    cooperative.run_for(10)
    assert cooperative.agents["a"].agent.get_status().lost_revisions
    return cooperative, cooperative.documents["a"]


@pytest.mark.parametrize("kind", PATCHES)
@pytest.mark.parametrize("is_marked", [False, True], ids=["old disk", "restore"])
@pytest.mark.parametrize("state", ["refuted", "blocked"])
def test_link_stays_listed_until_the_replacement_is_in_force(kind, is_marked, state):
    cooperative, document = restore_before(kind, is_marked)
    cooperative.stop_agent("c")
    patch = CONTRADICTION if state == "refuted" else NEEDS_OFFLINE_MEMBER
    cooperative.clients.save_document(merge_patch(document, patch))
    cooperative.run_for(90)
    assert cooperative.agents["a"].agent.get_status().state == state
    assert list_unverified(cooperative) == [{"b"}, {"a"}]
    cooperative.replace_leader()
    for name in "ab":
        cooperative.stop_agent(name)
        cooperative.start_agent(name)
    commit_patch(cooperative, "b", {"cells": {"private": {"channels": [9]}}})
    assert list_unverified(cooperative) == [{"b"}, {"a"}]
    cooperative.start_agent("c")
    cooperative.clients.save_document(document)
    cooperative.run_for(30)
    assert cooperative.read_statuses() == {"solved"}
    assert cooperative.read_latest("a").channels["x"] == 2
    cooperative.check_promises()


def test_replacement_that_removes_the_lost_entry_ends_the_listing():
    cooperative, document = restore_before("declared", True)
    cooperative.clients.save_document(merge_patch(document, CONTRADICTION))
    cooperative.run_for(90)
    assert list_unverified(cooperative) == [{"b"}, {"a"}]
    cooperative.stop_agent("b")
    cooperative.clients.save_document(merge_patch(document, {"constraints": {"k": None}}))
    cooperative.run_for(10)
    cooperative.start_agent("b")
    assert cooperative.read_statuses() == {"solved"}


def test_link_stays_listed_while_its_returned_acceptance_is_refuted():
    document = OTHER_DOCUMENT
    cooperative = lose_disk_and_registry(document)
    save_document(
        cooperative, merge_patch(document, {"cells": {"x": {"channels": [1]}}}), is_replacement=False
    )
    cooperative.start_agent("b")
    cooperative.run_for(90)
    assert cooperative.list_refuted() == "a"
    assert list_unverified(cooperative) == [{"b"}, {"a"}]
    save_document(cooperative, document | {"accepted": ACCEPTED}, is_replacement=False)
    assert cooperative.read_statuses() == {"solved"}


@parametrize_trigger("is_refuted", "the repair binds the consent of the old revision in force")
def test_withdrawn_consent_does_not_move_a_cell_behind_a_refuted_replacement(is_refuted):
    cooperative = create_cooperative(accepted=ACCEPTED)
    backups = create_backups(cooperative)
    commit_patch(cooperative, "a", {"accepted": None})
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [2]}}})
    restore_backups(cooperative, *backups)
    cooperative.patch_document("a", CONTRADICTION if is_refuted else {})
    cooperative.run_for(90)
    assert cooperative.read_latest("a").channels["x"] == 2
