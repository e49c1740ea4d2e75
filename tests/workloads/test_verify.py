"""The verifier accepts a correct result, and rejects each kind of corruption for the expected reason."""

import copy
import json
import subprocess
import sys
from itertools import combinations

import pytest
from click.testing import CliRunner

from chanmesh.checkers.verify import verify_results
from chanmesh.cli.main import main

CHANNELS = list(range(10))
DOCUMENTS = [
    {
        "operator": "a",
        "cells": {name: {"channels": CHANNELS} for name in "pqrstuvw"},
        "rules": {
            "apart": {"type": "separation", "cells": ["p", "q", "r"], "distance": 2},
            "pair": {"type": "offset", "cells": ["p", "s"], "distance": 3},
            "banned": {"type": "forbidden", "cells": ["p", "t"], "tuples": [[0, 9]]},
            "listed": {"type": "allowed", "cells": ["p", "u"], "tuples": [[0, 1], [2, 0]]},
            "few": {"type": "max_distinct", "cells": ["p", "s", "v"], "count": 2},
            "mixing": {"type": "intermodulation", "cells": ["p", "q", "w"]},
        },
        "constraints": {
            "listed": {"type": "separation", "cells": ["r", "b/x"], "distance": 1},
            "single": {"type": "separation", "cells": ["q", "b/y"], "distance": 1},
        },
        "accepted": {"b/back": {"type": "forbidden", "cells": ["r", "b/y"], "tuples": [[5, 8]]}},
    },
    {
        "operator": "b",
        "cells": {"x": {"channels": CHANNELS, "shared_with": ["a"]}, "y": {"channels": CHANNELS}},
        "constraints": {"back": {"type": "forbidden", "cells": ["y", "a/r"], "tuples": [[8, 5]]}},
        "accepted": {"a/single": {"type": "separation", "cells": ["y", "a/q"], "distance": 1}},
    },
    {"operator": "c", "cells": {"z": {"channels": [1]}}},
]
SOLUTION = {
    "a": {"p": 0, "q": 2, "r": 5, "s": 3, "t": 0, "u": 1, "v": 3, "w": 7},
    "b": {"x": 0, "y": 0},
    "c": {"z": 1},
}
UNSHARE = {"at_s": 0, "operator": "b", "patch": {"cells": {"x": {"shared_with": None}}}}


def build_results(**fields_by_operator):
    return [
        {"operator": operator, "epoch": 3, "revision": 1, "status": "solved", "assignment": dict(assignment)}
        | fields_by_operator.get(operator, {})
        for operator, assignment in SOLUTION.items()
    ]


def build_refutation(documents):
    return [
        {"operator": document["operator"], "epoch": 1, "revision": 1, "status": "unsatisfiable"}
        for document in documents
    ]


def build_pigeonhole(cell_count):
    cells = {f"c{index}": {"channels": list(range(cell_count - 1))} for index in range(cell_count)}
    rules = {
        f"{first}-{second}": {"type": "separation", "cells": [first, second], "distance": 1}
        for first, second in combinations(cells, 2)
    }
    return [{"operator": "a", "cells": cells, "rules": rules}, DOCUMENTS[2]]


def assert_rejected(verification, expected):
    assert verification.outcome == "rejected"
    assert len(verification.violations) == 1, verification.violations
    assert expected in verification.violations[0]


def run_verify(tmp_path, documents, results, *options):
    for name, records in (("scenario", documents), ("result", results)):
        (tmp_path / name).write_text("".join(json.dumps(record) + "\n" for record in records))
    return CliRunner().invoke(
        main, ["verify", str(tmp_path / "scenario"), str(tmp_path / "result"), *options]
    )


def test_correct_result_is_accepted():
    assert verify_results(DOCUMENTS, build_results()) == ("accepted", [], "solved", 3, 3, 11, 9)


@pytest.mark.parametrize(
    ("operator", "cell", "channel", "expected"),
    [
        ("a", "r", 3, "a: rules.apart: separation is violated by p = 0, q = 2, r = 3"),
        ("a", "s", 0, "a: rules.pair"),
        ("a", "t", 9, "a: rules.banned"),
        ("a", "u", 2, "a: rules.listed"),
        ("a", "v", 4, "a: rules.few"),
        ("a", "w", 4, "a: rules.mixing"),
        ("a", "w", 1, "a: rules.mixing"),
        ("b", "x", 5, "a: constraints.listed"),
        ("b", "y", 2, "a: constraints.single"),
        ("b", "y", 8, "b: constraints.back"),
        ("c", "z", 2, "c: cells.z: channel 2 is not in its domain"),
        ("c", "z", True, "c: cells.z: channel True is not in its domain"),
        ("c", "z", None, "c: cells.z: has no channel"),
        ("c", "other", 1, "c: the assignment names 'other'"),
    ],
)
def test_wrong_channel_is_rejected(operator, cell, channel, expected):
    results = build_results(**{operator: {"assignment": SOLUTION[operator] | {cell: channel}}})
    assert_rejected(verify_results(DOCUMENTS, results), expected)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"epoch": 2}, "c: epoch is 2, but most results have epoch 3"),
        ({"revision": 2}, "c: revision is 2"),
        ({"revision": 0}, "c: revision is 0"),
        ({"status": "pending"}, "c: status is 'pending'; expected a verdict"),
        ({"status": "incomplete"}, "c: status is 'incomplete'; expected 'solved'"),
        ({"unbound": ["k"]}, "c: unbound is ['k']; expected []"),
        ({"assignment": None}, "c: cells.z: has no channel"),
    ],
)
def test_wrong_field_is_rejected(fields, expected):
    assert_rejected(verify_results(DOCUMENTS, build_results(c=fields)), expected)


def test_every_operator_must_answer_once_for_a_decided_epoch():
    results = build_results()
    assert_rejected(verify_results(DOCUMENTS, results[:2]), "c: expected 1 result, found 0")
    assert_rejected(verify_results(DOCUMENTS, [*results, results[2]]), "c: expected 1 result, found 2")
    assert_rejected(verify_results(DOCUMENTS[:2], results), "c: has a result but is not in the scenario")
    assert_rejected(verify_results(DOCUMENTS, [result | {"epoch": 0} for result in results]), "epoch is 0")
    assert verify_results(DOCUMENTS, []).outcome == "rejected"


def test_changes_are_applied_and_must_be_covered():
    original = copy.deepcopy(DOCUMENTS)
    changes = [{"operator": "c", "patch": {"cells": {"z": {"channels": [4]}}}}]
    assert_rejected(verify_results(DOCUMENTS, build_results(), changes), "c: revision is 1")
    assert (
        verify_results(DOCUMENTS, build_results(), changes, allow_earlier_revisions=True).outcome
        == "accepted"
    )
    assert_rejected(verify_results(DOCUMENTS, build_results(c={"revision": 2}), changes), "not in its domain")
    results = build_results(c={"revision": 2, "assignment": {"z": 4}})
    assert verify_results(DOCUMENTS, results, changes).outcome == "accepted"
    assert original == DOCUMENTS


def test_unbound_constraint_is_ignored_but_must_be_reported():
    b = {"revision": 2, "assignment": {"x": 5, "y": 0}}
    results = build_results(a={"status": "incomplete", "unbound": ["listed"]}, b=b)
    assert verify_results(DOCUMENTS, results, [UNSHARE])[:3] == ("accepted", [], "incomplete")
    results = build_results(a={"unbound": ["listed"]}, b=b)
    assert_rejected(verify_results(DOCUMENTS, results, [UNSHARE]), "expected 'incomplete'")
    results = build_results(a={"status": "incomplete"}, b=b)
    assert_rejected(verify_results(DOCUMENTS, results, [UNSHARE]), "unbound is []; expected ['listed']")


def test_refutation_needs_an_unsatisfiable_problem_and_every_operator():
    assert_rejected(
        verify_results(DOCUMENTS, build_refutation(DOCUMENTS), timeout_s=None), "found a solution"
    )
    documents = build_pigeonhole(4)
    results = build_refutation(documents)
    assert verify_results(documents, results, timeout_s=None).outcome == "accepted"
    for fields, expected in (
        ({"status": "solved"}, "1 of 2 results are unsatisfiable"),
        ({"assignment": {}}, "has an assignment"),
    ):
        assert_rejected(verify_results(documents, [results[0], results[1] | fields]), expected)


def test_unbound_constraint_cannot_justify_a_refutation():
    constraint = {"type": "separation", "cells": ["z", "c/z"], "distance": 1}
    documents = [DOCUMENTS[2] | {"operator": "d", "constraints": {"k": constraint}}, DOCUMENTS[2]]
    assert_rejected(
        verify_results(documents, build_refutation(documents), timeout_s=None), "found a solution"
    )


def test_command_exit_codes(tmp_path):
    accepted = run_verify(tmp_path, DOCUMENTS, build_results())
    assert (accepted.exit_code, accepted.output[:27]) == (0, "Accepted: epoch 3 is solved")
    rejected = run_verify(tmp_path, DOCUMENTS, build_results(c={"epoch": 2}), "--json")
    assert (rejected.exit_code, json.loads(rejected.output)["outcome"]) == (1, "rejected")
    assert run_verify(tmp_path, DOCUMENTS, build_results(c={"epoch": "3"})).exit_code == 2
    (tmp_path / "changes").write_text(json.dumps(UNSHARE))
    stale = run_verify(tmp_path, DOCUMENTS, build_results(), "--changes", str(tmp_path / "changes"))
    assert (stale.exit_code, "b: revision is 1" in stale.output) == (1, True)
    documents = build_pigeonhole(4)
    assert run_verify(tmp_path, documents, build_refutation(documents)).exit_code == 0


def test_timeout_is_undecided_and_never_acceptance(tmp_path):
    documents = build_pigeonhole(30)
    outcome = run_verify(tmp_path, documents, build_refutation(documents), "--timeout", "0.3")
    assert (outcome.exit_code, outcome.output[:9]) == (4, "Undecided")


def test_verifier_imports_no_model_solver_or_protocol_code():
    script = "import sys, chanmesh.checkers.verify; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert {name.split(".")[1] for name in modules if name.startswith("chanmesh.")} == {"checkers", "errors"}
