"""A revert restores the accepted terms, whatever the reverted revisions did with the constraint's name."""

import pytest

from tests.core.test_retained_terms import CORRECTION, save_refuted_revision
from tests.core.test_superseded_terms import (
    assert_earlier_distance,
    commit_patch,
    create_cooperative,
    declare_distance,
)
from tests.support.cooperative import create_separation


@pytest.mark.parametrize("refuted_terms", [create_separation("x", "c/x", 2), create_separation("x", "b/x")])
def test_revert_of_a_reused_name_ends_no_accepted_terms(refuted_terms):
    cooperative = create_cooperative()
    declare_distance(cooperative, 2)
    if "b/x" in refuted_terms["cells"]:
        cooperative.patch_document("a", {"constraints": {"k": None}})
    save_refuted_revision(cooperative, refuted_terms)
    commit_patch(cooperative, "a", CORRECTION | {"constraints": {"k": create_separation("x", "b/x", 2)}})
    assert_earlier_distance(cooperative, 3)
    cooperative.check_promises()
