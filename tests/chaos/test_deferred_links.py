"""After the last repair, a link stays unverified only if a refuted or blocked revision defers it."""

import pytest

from chanmesh.testing.history.check import check_history
from chanmesh.testing.history.format import Decision, Fault, Healed, InForce, Initial, QuietNightly
from tests.support.histories import DIFFERENT, build_read, build_write


@pytest.fixture
def history():
    """Revision 2 of `a` is in force with `b` deferred, and its constraint on `b` is refuted."""
    constraint = {"constraints": {"k": {**DIFFERENT, "cells": ["x", "b/x"]}}}
    in_force = {"revision": 2, "assignment": {"x": 1}}
    return {
        "initial_a": Initial({"operator": "a", "cells": {"x": {"channels": [1]}}}),
        "initial_b": Initial({"operator": "b", "cells": {"x": {"channels": [1], "shared_with": ["a"]}}}),
        "write": build_write("a", 1, "first", constraint, 2),
        "healed": Healed(2, 10),
        "nightly": QuietNightly(3, 2),
        "decision": Decision(
            4, 3, {"a": InForce(2, "a2", deferred=("b",)), "b": InForce(1, "b1")}, is_first=True
        ),
        "a": build_read("a", 5, 3, 2, in_force=in_force, unbound=["k"], unverified=["b"], refuted_count=1),
        "b": build_read(
            "b", 5, 3, 1, {"x": 1}, status="incomplete", excluded=["a/k"], unverified=["a"], refuted_count=1
        ),
    }


def list_messages(history):
    return [each.message for each in check_history(history.values()).violations]


def test_both_ends_list_a_link_that_a_refuted_revision_defers(history):
    assert list_messages(history) == []


def test_link_that_the_leader_did_not_defer_must_be_verified(history):
    history["decision"].members["a"] = InForce(2, "a2")
    assert "b: epoch 3 still has 'a' unverified" in list_messages(history)


def test_deferral_without_a_refutation_must_end(history):
    history["a"] = build_read("a", 5, 3, 2, {"x": 1}, status="incomplete", unbound=["k"], unverified=["b"])
    assert "b: epoch 3 still has 'a' unverified" in list_messages(history)


def test_end_that_shares_no_cell_must_not_list_the_link(history):
    history["initial_b"].document["cells"]["x"]["shared_with"] = []
    assert "b: epoch 3 still has 'a' unverified" in list_messages(history)


def test_lost_disk_excuses_no_listing_once_both_ends_have_channels(history):
    constraint = {"constraints": {"k": {**DIFFERENT, "cells": ["x", "b/x"]}}}
    history["write"] = build_write("a", 0, "first", constraint, 2)
    history["loss"] = Fault(1.2, "restore", lost_disks=("a",), is_registry_lost=True)
    history["replacement"] = build_write(
        "a", 1.5, "second", history["initial_a"].document | constraint, 3, "PUT"
    )
    history["decision"].members["a"] = InForce(1, "a1")
    in_force = {"revision": 1, "assignment": {"x": 1}}
    history["a"] = build_read("a", 5, 3, 3, in_force=in_force, unverified=["b"], refuted_count=1)
    assert "b: epoch 3 still has 'a' unverified" in list_messages(history)
