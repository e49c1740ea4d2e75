"""Mirrors, later acceptances and removed terms, when a neighbour answers only after the replacement."""

import pytest

from chanmesh.checkers.problem import merge_patch
from chanmesh.core.leader.rows import RESTORED_KEY
from tests.core import test_superseded_terms
from tests.core.cooperative import create_separation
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
def test_late_copy_returns_no_removed_terms(request, registry, distances, expected):
    if registry and not expected:
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason="the terms return"))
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the terms return")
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
