"""Mirrors, later acceptances and removed terms, when a neighbour answers only after the replacement."""

import pytest

from chanmesh.checkers.problem import merge_patch
from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.wire.control import Standing
from tests.core import test_superseded_terms
from tests.core.test_decisions_after_loss import save_patch
from tests.core.test_lost_consent import ACCEPTED, NAMING_DOCUMENT, OTHER_DOCUMENT, save_document
from tests.core.test_lost_entries import (
    commit_patch,
    create_backups,
    create_cooperative,
    get_status,
    restore_backups,
)
from tests.core.test_outdated_exports import replace_store
from tests.support.cooperative import CONTRADICTION, create_document, create_separation


@pytest.mark.parametrize("has_backup", [False, True])
@pytest.mark.parametrize("is_accepted", [False, True])
def test_copy_stops_an_export_with_a_withdrawn_mirror(has_backup, is_accepted):
    mirror = {"constraints": {"m": create_separation("x", "b/x")}}
    cooperative = create_cooperative(**mirror)
    store = create_backups(cooperative)[0] if has_backup else {}
    commit_patch(cooperative, "a", {"constraints": None, "accepted": ACCEPTED if is_accepted else None})
    replace_store(cooperative, store, None, OTHER_DOCUMENT | mirror, keeps_consent=True)
    assert cooperative.read_latest("b").unbound == (() if is_accepted else ("a",))
    assert bool(get_status(cooperative).lost_revisions) != is_accepted


def test_export_with_an_accepted_section_stops_after_both_disks_are_lost():
    cooperative = create_cooperative(cells=NAMING_DOCUMENT["cells"], accepted=ACCEPTED)
    for operator in "ab":
        cooperative.stop_agent(operator, {})
    for operator in "ab":
        cooperative.start_agent(operator)
    cooperative.clients.supply_lost_document("b")
    for is_first in (True, False):
        save_document(cooperative, NAMING_DOCUMENT | {"accepted": {}}, is_confirmed=False)
        cooperative.run_for(30)
        assert bool(get_status(cooperative).lost_revisions) == is_first


@pytest.mark.parametrize("registry", [None, {RESTORED_KEY: b""}], ids=["intact registry", "lost registry"])
@pytest.mark.parametrize(
    ("distances", "expected"), [([None, 1], None), ([2, None, 1], None), ([None, 3, 1], 3), ([2, 1], 3)]
)
def test_late_copy_returns_no_removed_terms(registry, distances, expected):
    cooperative = test_superseded_terms.create_cooperative()
    cooperative.stop_agent("b")
    restore_backups(cooperative, {}, registry)
    cooperative.clients.supply_lost_document("a")
    for distance in distances:
        cooperative.run_for(5)
        terms = distance and create_separation("x", "b/x", distance)
        patch = {"constraints": {"k": terms}}
        cooperative.documents["a"] = merge_patch(cooperative.documents["a"], patch)
        save_patch(cooperative, patch, is_replacement=False)
    cooperative.run_for(5)
    cooperative.start_agent("b")
    cooperative.run_for(30)
    earlier_terms = get_status(cooperative).earlier_terms.get("k")
    assert (earlier_terms and earlier_terms.distance) == expected
    test_superseded_terms.assert_earlier_distance(cooperative, expected)


def test_late_copy_returns_no_terms_that_a_client_removed_beside_an_intact_registry():
    cooperative = test_superseded_terms.create_cooperative()
    cooperative.stop_agent("b")
    restore_backups(cooperative, {}, None)
    cooperative.clients.supply_lost_document("a")
    for distance in (2, None, 1):
        cooperative.run_for(5)
        terms = distance and create_separation("x", "b/x", distance)
        cooperative.patch_document("a", {"constraints": {"k": terms}})
    cooperative.run_for(5)
    cooperative.start_agent("b")
    cooperative.run_for(30)
    assert get_status(cooperative).earlier_terms == {}


def edit_before_the_copy(cooperative, distances, **options):
    for distance in distances:
        terms = distance and create_separation("x", "b/x", distance)
        save_patch(cooperative, {"constraints": {"k": terms}}, **options)
        cooperative.stop_agent("a")
        cooperative.start_agent("a")


def read_earlier_distance(cooperative):
    cooperative.start_agent("b")
    cooperative.run_for(30)
    terms = get_status(cooperative).earlier_terms.get("k")
    return terms and terms.distance


@pytest.mark.parametrize("is_replacement", [False, True])
@pytest.mark.parametrize("registry", [None, {RESTORED_KEY: b""}], ids=["intact registry", "lost registry"])
@pytest.mark.parametrize(
    ("distances", "is_undone"),
    [([None, 2], True), ([None, 4, None, 2], True), ([None, 4, None, 1], False)],
)
def test_only_a_pending_removal_is_undone_by_lost_terms(is_replacement, registry, distances, is_undone):
    """Only the copy has the distance 3. Beside an intact registry, no revision commits without it."""
    cooperative = test_superseded_terms.create_cooperative()
    test_superseded_terms.declare_distance(cooperative, 2)
    cooperative.read_statuses()
    cooperative.stop_agent("b")
    restore_backups(cooperative, {}, registry)
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(10)
    edit_before_the_copy(cooperative, distances, is_replacement=is_replacement)
    assert read_earlier_distance(cooperative) == (3 if is_undone and not registry else None)


@pytest.mark.parametrize("is_edited", [False, True])
def test_removal_from_before_the_backup_does_not_end_a_later_constraint(is_edited):
    cooperative = test_superseded_terms.create_cooperative()
    cooperative.stop_agent("b")
    restore_backups(cooperative, {}, {RESTORED_KEY: b""})
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(10)
    commit_patch(cooperative, "a", {"constraints": None})
    store, _ = create_backups(cooperative)
    cooperative.start_agent("b")
    for distance in (3, 2):
        test_superseded_terms.declare_distance(cooperative, distance)
    cooperative.read_statuses()
    cooperative.stop_agent("b")
    restore_backups(cooperative, store)
    if is_edited:
        edit = {"constraints": {"k": {"distance": 1}}}
        save_document(cooperative, merge_patch(cooperative.documents["a"], edit))
    else:
        cooperative.clients.supply_lost_document("a")
    assert read_earlier_distance(cooperative) == 3


@pytest.mark.parametrize("is_restarted", [False, True])
def test_removal_that_is_undone_after_the_copy_keeps_the_lost_terms(is_restarted):
    cooperative = test_superseded_terms.create_cooperative()
    cooperative.add_member(create_document("c", [9], "a"))
    commit_patch(cooperative, "a", {"constraints": {"c": create_separation("x", "c/x")}})
    test_superseded_terms.declare_distance(cooperative, 2)
    cooperative.read_statuses()
    for operator in "bc":
        cooperative.stop_agent(operator)
    restore_backups(cooperative, {})
    save_document(cooperative, cooperative.documents["a"], keeps_consent=True)
    save_patch(cooperative, {"constraints": {"c": {"distance": 2}}}, is_replacement=False)
    edit_before_the_copy(cooperative, [None], is_replacement=False)
    cooperative.start_agent("b")
    cooperative.run_for(10)
    assert cooperative.agents["a"].agent.in_force is None
    save_patch(cooperative, {"constraints": {"k": create_separation("x", "b/x", 2)}}, is_replacement=False)
    if is_restarted:
        cooperative.stop_agent("a")
        cooperative.start_agent("a")
    cooperative.start_agent("c")
    cooperative.run_for(30)
    assert get_status(cooperative).earlier_terms["k"].distance == 3


@pytest.mark.parametrize("is_removed", [False, True])
def test_replacement_before_the_answer_to_its_report_continues_only_the_state_in_force(is_removed):
    """The lost revisions have removed k and used its name again, or the only one is refuted."""
    cooperative = test_superseded_terms.create_cooperative()
    test_superseded_terms.declare_distance(cooperative, 2)
    cooperative.read_statuses()
    store, _ = create_backups(cooperative)
    for distance in (None, 1) if is_removed else ():
        test_superseded_terms.declare_distance(cooperative, distance)
    cooperative.patch_document("a", CONTRADICTION)
    commit_patch(cooperative, "b", {"cells": {"x": {"channels": [6]}}})
    cooperative.run_for(60)
    cooperative.stop_agent("a", store)
    (driver := cooperative.agents["a"]).start()
    assert cooperative.run_until(lambda: driver.agent.get_status().lost_revisions, 5)
    assert driver.agent._committed.header.standing is Standing.UNREPORTED
    save_patch(cooperative, {"constraints": {"k": {"distance": 1}}})
    assert cooperative.wait_for_commit("a", 30)
    terms = get_status(cooperative).earlier_terms.get("k")
    assert (terms and terms.distance) == (None if is_removed else 3)
