"""Undoing a removal that never came into force keeps the accepted terms."""

import pytest

from tests.core.cooperative import create_separation
from tests.core.test_superseded_terms import assert_earlier_distance, create_cooperative


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the undo counts as a new constraint")
def test_undone_removal_of_a_pending_edit_keeps_the_accepted_terms():
    cooperative, edited = create_cooperative(), create_separation("x", "b/x")
    for terms in (edited, None, edited):
        cooperative.patch_document("a", {"constraints": {"k": terms}})
    assert_earlier_distance(cooperative, 3)
    cooperative.check_promises()
