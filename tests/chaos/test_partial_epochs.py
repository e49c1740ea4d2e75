"""The verifier and the history checker on epochs that leave out a refuted revision, with seeded bugs."""

import msgspec
import pytest

from chanmesh.checkers.verify import verify_results
from chanmesh.model.result import Result
from chanmesh.testing.history.check import check_history
from chanmesh.testing.history.format import Healed, Initial, QuietNightly
from chanmesh.testing.launcher.report import get_verdict
from tests.support.histories import DIFFERENT, assert_violation, build_read, build_write

DOCUMENTS = [
    {
        "operator": "a",
        "cells": {"x": {"channels": [1, 2, 3]}},
        "constraints": {"k": {**DIFFERENT, "cells": ["x", "b/x"]}},
    },
    {"operator": "b", "cells": {"x": {"channels": [1], "shared_with": ["a"]}}},
    {"operator": "c", "cells": {"x": {"channels": [1, 2]}}},
]
CONTRADICTION = {
    "cells": {"y": {"channels": [1]}},
    "constraints": {"new": {**DIFFERENT, "cells": ["y", "b/x"]}},
}
RESTRICTION = {"cells": {"x": {"channels": [2]}}}


def build_in_force(channel, revision=1):
    return {"revision": revision, "assignment": {"x": channel}}


@pytest.fixture
def history():
    """Epoch 2 refutes the change of `a`, 3 commits that of `c`, and 4 is the nightly run."""
    return {document["operator"]: Initial(document) for document in DOCUMENTS} | {
        "a1": build_read("a", 1, 1, 1, {"x": 2}),
        "contradiction": build_write("a", 2, "first", CONTRADICTION, 2),
        "pending": build_read("a", 3, 1, 1, status="pending", saved_revision=2, in_force=build_in_force(2)),
        "a2": build_read("a", 4, 2, 2, in_force=build_in_force(2), refuted_count=1),
        "restriction": build_write("c", 5, "second", RESTRICTION, 2),
        "c2": build_read(
            "c", 6, 2, 1, status="pending", saved_revision=2, in_force=build_in_force(1), refuted_count=1
        ),
        "healed": Healed(7, 5),
        "a3": build_read("a", 8, 3, 2, in_force=build_in_force(2), refuted_count=1),
        "b3": build_read("b", 8, 3, 1, {"x": 1}, status="incomplete", excluded=["a/new"], refuted_count=1),
        "c3": build_read("c", 8, 3, 2, {"x": 2}, refuted_count=1),
        "nightly": QuietNightly(9, 3),
        "a4": build_read("a", 10, 4, 2, in_force=build_in_force(2), refuted_count=1),
    }


def verify_third_epoch(history):
    changes = [
        {"operator": history[name].operator, "patch": history[name].body}
        for name in ("contradiction", "restriction")
    ]
    return verify_results(DOCUMENTS, [history[f"{name}3"].result for name in "abc"], changes, timeout_s=None)


def test_correct_partial_epochs_are_accepted(history):
    report = check_history(history.values())
    assert report.violations == []
    assert report.counts["confirmed_refutation_count"] == report.counts["partial_epoch_count"] == 3
    assert verify_third_epoch(history)[:3] == ("accepted", [], "partial")


def test_wildcard_stands_for_the_excluded_constraints_of_a_neighbour(history):
    history["b3"].result["excluded"] = ["a/*"]
    assert check_history(history.values()).violations == verify_third_epoch(history).violations == []


def test_wildcard_must_be_gone_once_all_members_are_online(history):
    history["b4"] = build_read(
        "b", 10, 4, 1, {"x": 1}, status="incomplete", excluded=["a/*"], refuted_count=1
    )
    assert_violation(history, "P1", "does not name what is excluded")


@pytest.mark.parametrize("names", ["abc", "a", "c"])
def test_launcher_verdict_is_partial_at_any_subset_of_agents(history, names):
    results = msgspec.convert([history[f"{name}3"].result for name in names], list[Result])
    assert get_verdict(results) == ("partial", 3)


@pytest.mark.parametrize(
    ("name", "fields", "promise", "text"),
    [
        ("a3", {"in_force": build_in_force(1)}, "P1", "constraints.k: separation is violated"),
        ("a3", {"in_force": build_in_force(9)}, "P1", "not in its domain"),
        ("a3", {"in_force": build_in_force(2, revision=2)}, "P2", "has revision 2 in force"),
        ("a3", {"assignment": {"x": 2}}, "P2", "has an assignment"),
        ("b3", {"status": "solved", "excluded": []}, "P1", "excluded"),
        ("b3", {"status": "solved"}, "P1", "status is 'solved'"),
        ("b3", {"excluded": ["a/new", "a/k"]}, "P1", "excluded"),
        ("c3", {"status": "incomplete", "excluded": ["a/new"]}, "P1", "excluded"),
        ("c3", {"status": "incomplete", "excluded": ["a/*"]}, "P1", "excluded"),
        ("c3", {"refuted_count": 0}, "P2", "c: refuted_count is 0"),
        ("c3", {"in_force": build_in_force(2)}, "P2", "has in_force"),
    ],
)
def test_wrong_answer_is_reported_by_both_checkers(history, name, fields, promise, text):
    history[name].result.update(fields)
    assert_violation(history, promise, text)
    assert any(text in violation for violation in verify_third_epoch(history).violations)


@pytest.mark.parametrize("refuted_count", [0, 2])
def test_unanimous_wrong_count_is_reported(history, refuted_count):
    for name in "abc":
        history[f"{name}3"].result["refuted_count"] = refuted_count
    assert_violation(history, "P2", "1 of 3 results are unsatisfiable")
    assert "1 of 3 results are unsatisfiable" in verify_third_epoch(history).violations[0]


def test_refutation_of_a_satisfiable_revision_is_reported(history):
    history["contradiction"].body = CONTRADICTION | {"cells": {"y": {"channels": [1, 2]}}}
    assert_violation(history, "P3", "found a solution")
    assert "found a solution" in verify_third_epoch(history).violations[0]


def test_refutation_that_outlasts_its_proof_is_reported(history):
    history["relaxation"] = build_write("b", 6, "third", {"cells": {"x": {"channels": [1, 5]}}}, 2)
    history["b3"].result["revision"] = 2
    assert_violation(history, "P3", "epoch 3")


@pytest.mark.parametrize(
    ("name", "fields", "promise", "text"),
    [
        ("pending", {"in_force": build_in_force(3)}, "P2", "and an earlier one"),
        ("pending", {"refuted_count": 1}, "P2", "and an earlier one"),
        ("c2", {"in_force": build_in_force(3)}, "P1", "not in its domain"),
        ("c2", {"in_force": build_in_force(1, revision=3)}, "P1", "which was not written"),
        ("c2", {"refuted_count": 0}, "P2", "c: refuted_count is 0"),
        (
            "a3",
            {"status": "solved", "revision": 1, "assignment": {"x": 2}, "in_force": None},
            "P4",
            "acknowledged",
        ),
        ("a4", {"in_force": build_in_force(3)}, "P9", "retunes cells"),
    ],
)
def test_wrong_history_is_reported(history, name, fields, promise, text):
    history[name].result.update(fields)
    assert_violation(history, promise, text)
