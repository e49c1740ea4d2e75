"""Which constraints bind, and which channels a cell may take, according to the independent checker."""

import pytest

from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.checkers.problem import build_problem, merge_patch

CELLS = {"x": {"channels": [1, 2, 3]}, "y": {"channels": [1, 2, 3]}}
DECLARED = {"type": "forbidden", "cells": ["x", "b/y"], "tuples": [[1, 2], [1, 3]]}
SAME = {"type": "forbidden", "cells": ["y", "a/x"], "tuples": [[3, 1], [2, 1]]}
EARLIER = SAME | {"tuples": [[2, 1]]}


@pytest.mark.parametrize(
    ("patch", "expected_rows", "is_unbound"),
    [
        ({}, None, True),
        ({"cells": {"y": {"shared_with": ["a"]}}}, DECLARED["tuples"], False),
        ({"cells": {"x": {"shared_with": ["a"]}}}, None, True),
        ({"accepted": {"a/k": SAME}}, DECLARED["tuples"], False),
        ({"accepted": {"a/other": SAME}}, None, True),
        ({"declined": {"a/k": SAME}}, None, True),
        ({"constraints": {"own": SAME}}, DECLARED["tuples"], False),
        ({"constraints": {"own": EARLIER}}, None, True),
        ({"accepted": {"a/k": EARLIER}}, [[1, 2]], True),
        ({"accepted": {"a/k": EARLIER | {"cells": ["y", "a/y"]}}}, None, True),
        ({"accepted": {"a/k": EARLIER}, "cells": {"y": {"shared_with": ["a"]}}}, DECLARED["tuples"], False),
    ],
)
def test_binding_terms_follow_the_neighbours_consent(patch, expected_rows, is_unbound):
    declarer = {"operator": "a", "cells": CELLS, "constraints": {"k": DECLARED}}
    problem = build_problem([declarer, merge_patch({"operator": "b", "cells": CELLS}, patch)])
    bound = [(cells, terms["tuples"]) for operator, _, cells, terms in problem.relations if operator == "a"]
    assert bound == ([((0, 3), expected_rows)] if expected_rows else [])
    assert problem.unbound.get("a") == (["k"] if is_unbound else None)


def test_only_a_lock_restricts_the_domain():
    cells = {"x": {"locked": 3}, "y": {"current": 9, "preferred": [2], "retune_cost": 5}}
    problem = build_problem([{"operator": "a", "cells": merge_patch(CELLS, cells)}])
    assert problem.domains == [[3], [1, 2, 3]]
    assert solve_with_cadical(problem).channels[0] == 3
