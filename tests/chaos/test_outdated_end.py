"""The checkers' exemption for a link that waits for a lost revision's entries."""

import pytest

from chanmesh.checkers.neighbours import has_outdated_end

UNSHARED = {"cells": {"x": {"channels": [1]}}}
SHARED = {"cells": {"x": {"channels": [1], "shared_with": ["b"]}}}


@pytest.mark.parametrize(("in_force", "saved"), [(SHARED, UNSHARED), (UNSHARED, SHARED)])
def test_only_a_revision_after_the_restored_one_excuses_a_listing(in_force, saved):
    assert has_outdated_end(in_force, saved, [in_force, saved], "b")
    assert not has_outdated_end(in_force, saved, [saved, in_force], "b")
