"""Builds the events of a hand-written history for the history checker."""

from chanmesh.testing.history.check import check_history
from chanmesh.testing.history.format import AssignmentRead, Write

DIFFERENT = {"type": "separation", "distance": 1}
DOCUMENT_A = {
    "operator": "a",
    "cells": {"x": {"channels": [1, 2]}, "y": {"channels": [1, 2, 3]}},
    "rules": {"r": {**DIFFERENT, "cells": ["x", "y"]}},
    "constraints": {"k": {**DIFFERENT, "cells": ["x", "b/x"]}},
}
DOCUMENT_B = {"operator": "b", "cells": {"x": {"channels": [1, 2], "shared_with": ["a"]}}}
ONLY_ONE, BOTH = {"cells": {"x": {"channels": [1]}}}, {"cells": {"x": {"channels": [1, 2]}}}


def build_request(operator, at, outcome="ok"):
    return {"operator": operator, "invoked_at": at, "completed_at": at + 0.5, "outcome": outcome}


def build_write(operator, at, key, body, revision, method="PATCH"):
    request = build_request(operator, at, "ok" if revision else "unknown")
    return Write(**request, method=method, key=key, body=body, revision=revision)


def build_read(operator, at, epoch, revision, assignment=None, is_by_number=False, **fields):
    result = {"operator": operator, "epoch": epoch, "revision": revision, "status": "unsatisfiable"}
    result |= {"status": "solved", "assignment": assignment} if assignment else {}
    return AssignmentRead(
        **build_request(operator, at), epoch=epoch if is_by_number else None, result=result | fields
    )


def assert_violation(history, promise, text):
    violations = check_history(history.values()).violations
    assert any(found.promise == promise and text in found.message for found in violations), violations
