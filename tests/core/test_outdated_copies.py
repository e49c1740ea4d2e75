"""A neighbour with an old disk returns an own end from before the lost state."""

import pytest

from chanmesh.core.agent.storage.rows import RESTORED_KEY
from tests.core.test_lost_consent import ACCEPTED, NAMING_DOCUMENT, assert_bound, save_document
from tests.core.test_lost_entries import commit_patch, get_status
from tests.support.cooperative import Cooperative, create_document, create_separation

for_both_stores = pytest.mark.parametrize("marker", [{}, {RESTORED_KEY: b""}], ids=["old disk", "backup"])
ABSENT = {"constraints": {"absent": create_separation("x", "z/x")}}


def lose_both_disks(document, patch, marker):
    """The disk of b returns to before `patch` of a, whose own disk is empty. b is not started."""
    cooperative = Cooperative(document, create_document("b", [1], differs_from="a"))
    cooperative.read_statuses()
    snapshot = cooperative.agents["b"].store.rows | marker
    commit_patch(cooperative, "a", patch)
    cooperative.run_for(60)
    cooperative.stop_agent("a", {})
    cooperative.stop_agent("b", snapshot)
    cooperative.start_agent("a")
    return cooperative


@for_both_stores
@pytest.mark.parametrize("is_accepted", [False, True])
@pytest.mark.parametrize("is_confirmed", [False, True])
@pytest.mark.parametrize("is_offline", [False, True])
@pytest.mark.parametrize("sections", [{}, ABSENT], ids=["only members", "absent name"])
def test_outdated_copy_neither_returns_nor_drops_consent(
    marker, is_accepted, is_confirmed, is_offline, sections
):
    document = NAMING_DOCUMENT | sections
    old, new = ({}, ACCEPTED) if is_accepted else (ACCEPTED, None)
    cooperative = lose_both_disks(document | {"accepted": old}, {"accepted": new}, marker)
    if not is_offline:
        cooperative.start_agent("b")
    save_document(cooperative, document, keeps_consent=True, is_confirmed=is_confirmed)
    if is_offline:
        cooperative.start_agent("b")
    cooperative.run_for(60)
    assert get_status(cooperative).lost_revisions
    assert not cooperative.agents["a"].agent.document.accepted
    save_document(cooperative, document | {"accepted": new or {}})
    cooperative.run_for(60)
    assert_bound(cooperative, is_accepted)


@for_both_stores
def test_replacement_stops_only_once(marker):
    cooperative = lose_both_disks(NAMING_DOCUMENT, {"accepted": ACCEPTED}, marker)
    cooperative.start_agent("b")
    for is_first in (True, False):
        save_document(cooperative, NAMING_DOCUMENT, keeps_consent=True, is_confirmed=False)
        cooperative.stop_agent("a")
        cooperative.start_agent("a")
        cooperative.run_for(30)
        assert bool(get_status(cooperative).lost_revisions) == is_first
    assert cooperative.read_latest("a").status == "solved"


@for_both_stores
def test_old_copy_that_the_fingerprint_confirms_returns_its_consent(marker):
    patch = {"cells": {"private": {"channels": [9]}}}
    cooperative = lose_both_disks(NAMING_DOCUMENT | {"accepted": ACCEPTED}, patch, marker)
    cooperative.start_agent("b")
    save_document(cooperative, NAMING_DOCUMENT, keeps_consent=True, is_confirmed=False)
    assert_bound(cooperative, True)
