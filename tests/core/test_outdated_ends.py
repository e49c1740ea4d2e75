"""Both ends list a link while its lost entries wait for a revision that is not in force."""

from itertools import permutations

import pytest

from chanmesh.checkers.problem import merge_patch
from tests.core.test_lost_consent import ACCEPTED, OTHER_DOCUMENT, lose_disk_and_registry, save_document
from tests.core.test_lost_entries import (
    LOST_PATCHES,
    commit_patch,
    create_backups,
    create_cooperative,
    restore_backups,
)
from tests.support.cooperative import CONTRADICTION, Cooperative, create_document, create_separation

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


SHARED_CELL = {"channels": [9], "shared_with": ["b"]}
CONSENT = {kind: LOST_PATCHES[kind] for kind in ("accepted", "standing", "mirrored")}
WITHDRAWALS = {
    "accepted": {"accepted": None},
    "standing": {"cells": {"x": {"shared_with": []}}},
    "mirrored": {"constraints": None},
}


def restore_before_withdrawal(kind, patch, is_marked=True, is_offline=False):
    """a/x = 2 = b/x. a's store and the registry predate the withdrawal, and the replacement has `patch`."""
    cooperative = create_cooperative()
    commit_patch(cooperative, "a", merge_patch(CONSENT[kind], {"cells": {"v": SHARED_CELL}}))
    store, registry = create_backups(cooperative)
    store = store if is_marked else dict(cooperative.agents["a"].store.rows)
    commit_patch(cooperative, "a", WITHDRAWALS[kind])
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [2]}}})
    if is_offline:
        cooperative.stop_agent("b")
    restore_backups(cooperative, store, registry)
    document = cooperative.documents["a"]
    cooperative.patch_document("a", patch)
    if is_offline:
        cooperative.run_for(20)
        cooperative.start_agent("b")
    cooperative.run_for(90)
    return cooperative, document


@pytest.mark.parametrize("kind", CONSENT)
@pytest.mark.parametrize("is_marked", [False, True], ids=["old disk", "restore"])
@pytest.mark.parametrize("is_offline", [False, True])
def test_withdrawn_consent_does_not_move_a_cell_behind_a_refuted_replacement(kind, is_marked, is_offline):
    cooperative, document = restore_before_withdrawal(kind, CONTRADICTION, is_marked, is_offline)
    cooperative.replace_leader()
    for name in "ab":
        cooperative.stop_agent(name)
        cooperative.start_agent(name)
    cooperative.run_for(20)
    assert cooperative.read_latest("a").channels["x"] == 2
    assert cooperative.read_latest("b").unbound == ("a",)
    assert list_unverified(cooperative) == [{"b"}, {"a"}]
    cooperative.clients.save_document(document)
    cooperative.run_for(30)
    assert cooperative.read_latest("a").assignment["x"] == 2
    assert list_unverified(cooperative) == [set(), set()]
    cooperative.check_promises()


@pytest.mark.parametrize("kind", CONSENT)
def test_voided_consent_returns_only_with_the_vote_of_its_neighbour(kind):
    cooperative, document = restore_before_withdrawal(kind, CONTRADICTION)
    cooperative.stop_agent("b")
    cooperative.run_for(20)
    document = merge_patch(
        merge_patch(document, CONSENT[kind]), {"cells": {"v": None, "x": {"channels": [2]}}}
    )
    cooperative.clients.save_document(document)
    cooperative.run_for(30)
    assert cooperative.read_latest("a").status == "pending"
    cooperative.start_agent("b")
    cooperative.run_for(30)
    assert cooperative.list_refuted() == "a"
    cooperative.check_promises()


@pytest.mark.parametrize("kind", CONSENT)
@pytest.mark.parametrize("patch", [{}, {"cells": {"v": None}}], ids=["alone", "beside a removal"])
def test_voided_consent_does_not_return_on_an_unverified_link(kind, patch):
    cooperative, document = restore_before_withdrawal(kind, CONTRADICTION)
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [1]}}})
    cooperative.stop_agent("b")
    cooperative.replace_registry(create_backups(cooperative)[1])
    cooperative.run_for(20)
    cooperative.clients.save_document(merge_patch(merge_patch(document, CONSENT[kind]), patch))
    cooperative.run_for(30)
    assert cooperative.read_latest("a").status == "pending"
    cooperative.start_agent("b")
    cooperative.run_for(90)
    assert cooperative.read_statuses() == {"solved"}
    cooperative.check_promises()


@pytest.mark.parametrize(("old", "new"), list(permutations(CONSENT, 2)))
def test_consent_that_a_lost_revision_gave_in_another_form_still_binds(old, new):
    cooperative = create_cooperative()
    commit_patch(cooperative, "a", CONSENT[old])
    backups = create_backups(cooperative)
    commit_patch(cooperative, "a", WITHDRAWALS[old] | CONSENT[new])
    restore_backups(cooperative, *backups)
    cooperative.patch_document("a", CONTRADICTION)
    cooperative.run_for(90)
    assert cooperative.read_latest("b").unbound == ()


def test_withdrawn_mirror_stays_void_beside_a_constraint_on_another_cell():
    cooperative = create_cooperative()
    commit_patch(cooperative, "b", {"cells": {"w": {"channels": [9], "shared_with": ["a"]}}})
    other = {"constraints": {"other": create_separation("x", "b/w")}}
    commit_patch(cooperative, "a", merge_patch(CONSENT["mirrored"], other))
    backups = create_backups(cooperative)
    commit_patch(cooperative, "a", {"constraints": {"k": None}})
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [2]}}})
    restore_backups(cooperative, *backups)
    cooperative.patch_document("a", CONTRADICTION)
    cooperative.run_for(90)
    assert cooperative.read_latest("a").channels["x"] == 2
    cooperative.check_promises()
