"""The verifier and the history checker rebuild the document in force from a result's `held`."""

import pytest

from chanmesh.checkers.verify import verify_results
from chanmesh.testing.history.check import check_history
from chanmesh.testing.history.format import Healed, Initial
from tests.support.histories import DIFFERENT, assert_violation, build_read, build_write

REQUEST = {**DIFFERENT, "cells": ["x", "b/x"]}
DOCUMENTS = [
    {"operator": "a", "cells": {"x": {"channels": [1]}}, "constraints": {"k": REQUEST}},
    {"operator": "b", "cells": {"x": {"channels": [1]}}},
]
TYPO = {"cells": {"p": {"channels": [1]}}, "rules": {"typo": {**DIFFERENT, "cells": ["x", "p"]}}}
LATER = {"cells": {"y": {"channels": [1, 2]}}, "rules": {"later": {**DIFFERENT, "cells": ["x", "y"]}}}
ACCEPTANCE = {"accepted": {"a/k": {**DIFFERENT, "cells": ["x", "a/x"]}}}


def create_history(patches, result, declarer_fields):
    """b saves `patches`, and gives `result` in epoch 3."""
    writes = [
        build_write("b", number, f"key{number}", each, number) for number, each in enumerate(patches, 2)
    ]
    declarer = build_read(
        "a", 8, 3, 1, {"x": 1}, status="incomplete", unbound=["k"], refuted_count=1, **declarer_fields
    )
    owner = build_read("b", 8, 3, len(patches) + 1, refuted_count=1, **result)
    return {each["operator"]: Initial(each) for each in DOCUMENTS} | {
        **{write.key: write for write in writes},
        "healed": Healed(7, 5),
        "declarer": declarer,
        "owner": owner,
    }


def verify_history(history):
    changes = [{"operator": "b", "patch": each.body} for name, each in history.items() if name[:3] == "key"]
    results = [history[name].result for name in ("declarer", "owner")]
    return verify_results(DOCUMENTS, results, changes, timeout_s=None)


@pytest.fixture
def variant():
    in_force = {"revision": 3, "assignment": {"x": 1, "y": 2}}
    return create_history([TYPO, LATER], {"in_force": in_force, "held": {"cells.p": 1, "rules.typo": 1}}, {})


@pytest.fixture
def acceptor():
    fields = {"status": "incomplete", "excluded": ["a/k"], "held": {"accepted.a/k": 1}}
    return create_history(
        [ACCEPTANCE, LATER], {"assignment": {"x": 1, "y": 2}, **fields}, {"excluded": ["k"]}
    )


@pytest.mark.parametrize("name", ["variant", "acceptor"])
def test_correct_held_saves_are_accepted(name, request):
    history = request.getfixturevalue(name)
    report = check_history(history.values())
    assert (report.violations, report.counts["confirmed_refutation_count"]) == ([], 1)
    assert verify_history(history)[:3] == ("accepted", [], "partial")


def test_rule_of_the_later_save_is_checked(variant):
    variant["owner"].result["in_force"]["assignment"]["y"] = 1
    assert_violation(variant, "P1", "rules.later")
    assert "rules.later" in verify_history(variant).violations[0]


@pytest.mark.parametrize("held", [{"cells.p": 1}, {"rules.typo": 1}, {"cells.p": 1, "rules.typo": 7}])
def test_incomplete_list_of_held_entries_is_rejected(variant, held):
    variant["owner"].result["held"] = held
    assert check_history(variant.values()).violations
    assert verify_history(variant).outcome == "rejected"


def test_nobody_is_solved_with_a_held_entry(acceptor):
    acceptor["owner"].result["status"] = "solved"
    assert_violation(acceptor, "P2", "with status 'solved'")
    assert verify_history(acceptor).outcome == "rejected"


def test_declarer_is_told_about_the_held_acceptance(acceptor):
    del acceptor["declarer"].result["excluded"]
    assert_violation(acceptor, "P1", "excluded omits it")
    assert verify_history(acceptor).outcome == "rejected"


def test_only_held_acceptances_leave_an_assignment(variant):
    result = variant["owner"].result
    result |= {"status": "incomplete", "assignment": result.pop("in_force")["assignment"]}
    assert "holds more than refuted acceptances" in verify_history(variant).violations[0]
