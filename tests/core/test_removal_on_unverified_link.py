"""A member removes a constraint while its link to the offline neighbour is unverified."""

import pytest

from tests.core.test_lost_histories import mark_open_bug
from tests.support.cooperative import create_pair


@pytest.mark.parametrize(
    "is_link_verified", [True, pytest.param(False, marks=mark_open_bug("b holds the end before the removal"))]
)
def test_removed_constraint_of_a_lost_member_blocks_no_change(is_link_verified):
    """As in loss seed 15100000889."""
    cooperative = create_pair()
    old_disk = dict(cooperative.agents["a"].store.rows)
    cooperative.set_channels("b", [3])
    cooperative.run_for(30)  # The log of a is truncated past `old_disk`.
    cooperative.stop_agent("b")
    if not is_link_verified:
        cooperative.stop_agent("a", old_disk)
        cooperative.start_agent("a")
    cooperative.patch_document("a", {"constraints": {"b": None}})
    if not cooperative.wait_for_commit("a", 30):
        pytest.fail("the removal has not committed")
    cooperative.stop_agent("a", {})
    cooperative.start_agent("b")
    cooperative.start_agent("a")
    cooperative.set_channels("b", [1])
    assert cooperative.wait_for_commit("b", 120)
