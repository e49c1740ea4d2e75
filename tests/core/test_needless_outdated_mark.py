"""A replacement and the refuted revision after it both lack a constraint of the lost state."""

import pytest

from chanmesh.core.leader.rows import RESTORED_KEY
from tests.core.test_lost_histories import mark_open_bug
from tests.support.cooperative import CONTRADICTION, Cooperative, create_document, create_separation

NEW_CONSTRAINT = {"constraints": {"new": create_separation("x", "b/x", 3)}}


@pytest.mark.parametrize(
    "patch", [{}, pytest.param(NEW_CONSTRAINT, marks=mark_open_bug("the end is marked as outdated"))]
)
def test_confirmed_removal_leaves_no_link_unverified_beside_a_refuted_edit(patch):
    """As in loss seed 15104001305."""
    replacement = create_document("a", [1], differs_from="b")
    removed = {"constraints": replacement["constraints"] | {"removed": create_separation("x", "b/x", 2)}}
    cooperative = Cooperative(replacement | removed, create_document("b", [9], "a"))
    cooperative.stop_agent("b")
    cooperative.stop_agent("a", {})
    cooperative.replace_registry({RESTORED_KEY: b""})
    cooperative.start_agent("a")
    cooperative.documents["a"] = replacement
    cooperative.patch_document("a", {})
    cooperative.run_for(30)
    cooperative.patch_document("a", CONTRADICTION | patch)
    cooperative.run_for(30)
    cooperative.start_agent("b")
    cooperative.run_for(120)
    if cooperative.list_refuted() != "a":
        pytest.fail("the edit of a is not refuted")
    assert cooperative.read_latest("b").unverified == ()


@mark_open_bug("a copy from before the revision in force marks its end as outdated")
def test_copy_from_before_a_withdrawal_leaves_no_link_unverified():
    """As in loss seed 15440000266."""
    accepted = {"accepted": {"b/a": create_separation("x", "b/x")}}
    document = create_document("a", [1]) | NEW_CONSTRAINT | accepted
    cooperative = Cooperative(document, create_document("b", [9], differs_from="a"))
    backup = cooperative.agents["a"].store.rows | {RESTORED_KEY: b""}
    cooperative.patch_document("a", {"cells": {"x": {"retune_cost": 2}}})
    cooperative.run_for(10)
    cooperative.stop_agent("b")
    cooperative.stop_agent("a", backup)
    cooperative.start_agent("a")
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(30)
    cooperative.patch_document("a", {"accepted": None})
    cooperative.run_for(30)
    old_disk = dict(cooperative.agents["a"].store.rows)
    cooperative.replace_registry({RESTORED_KEY: b""})
    cooperative.patch_document("a", CONTRADICTION | accepted)
    cooperative.run_for(30)
    cooperative.stop_agent("a", old_disk)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(30)
    cooperative.start_agent("b")
    cooperative.run_for(120)
    if cooperative.list_refuted() != "a":
        pytest.fail("the replacement of a is not refuted")
    assert cooperative.read_latest("b").unverified == ()
