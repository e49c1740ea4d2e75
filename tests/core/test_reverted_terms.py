"""A revert restores the accepted terms, whatever the reverted revisions did with the constraint's name."""

import pytest

from tests.support.cooperative import create_separation
from tests.support.losses import commit_patch
from tests.support.terms import (
    CORRECTION,
    assert_earlier_distance,
    create_accepted_constraint,
    declare_distance,
    save_refuted_revision,
)


@pytest.mark.parametrize("refuted_terms", [create_separation("x", "c/x", 2), create_separation("x", "b/x")])
def test_revert_of_a_reused_name_ends_no_accepted_terms(refuted_terms):
    cooperative = create_accepted_constraint()
    declare_distance(cooperative, 2)
    if "b/x" in refuted_terms["cells"]:
        cooperative.patch_document("a", {"constraints": {"k": None}})
    save_refuted_revision(cooperative, refuted_terms)
    commit_patch(cooperative, "a", CORRECTION | {"constraints": {"k": create_separation("x", "b/x", 2)}})
    assert_earlier_distance(cooperative, 3)
    cooperative.check_promises()
