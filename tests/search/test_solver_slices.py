"""One call of a SAT solver does a bounded amount of work, also with long channel lists."""

import sys
from itertools import combinations

import pytest
from pysat.solvers import Cadical195, Minisat22, Solver

from chanmesh.checkers.derivation_step import CONFLICT_BUDGET
from chanmesh.search.local_solver import sat
from tests.support.band_plans import publish_band_plan
from tests.support.cooperative import Cooperative, create_separation

MAX_PROPAGATION_COUNTS = {Minisat22: 100_000, Cadical195: 5_000_000}
"""With lists of this length, one propagation has taken up to 15 and about 0.2 to 1 microseconds."""


@pytest.mark.parametrize(
    ("north", "south", "rule", "distance"),
    [
        (range(457, 2975), range(686, 2053), {"type": "max_distinct", "count": 1}, 59),
        (range(600, 2400), range(900, 2200), {"type": "max_separation", "distance": 2}, 3),
    ],
)
def test_contradiction_between_long_lists_is_refuted_in_slices(monkeypatch, north, south, rule, distance):
    solve_limited, call_counts = Solver.solve_limited, []

    def solve_and_check(solver, assumptions):
        previous_count = solver.accum_stats()["propagations"]
        result = solve_limited(solver, assumptions)
        if sys._getframe(1).f_code.co_filename == sat.__file__:
            call_counts.append(solver.accum_stats()["propagations"] - previous_count)
            assert call_counts[-1] <= MAX_PROPAGATION_COUNTS[type(solver.solver)]
        return result

    cells = {
        "north": {"channels": [*north], "current": 2000},
        "south": {"channels": [*south], "current": 2000},
    }
    cooperative = Cooperative(
        {"operator": "b", "cells": {"hill": {"channels": [800], "shared_with": ["a"]}}},
        {
            "operator": "a",
            "cells": cells,
            "rules": {"near": rule | {"cells": ["north", "south"]}},
            "constraints": {"ridge": create_separation("north", "b/hill", 300)},
        },
    )
    monkeypatch.setattr(Solver, "solve_limited", solve_and_check)
    cooperative.patch_document("a", {"rules": {"apart": create_separation("south", "north", distance)}})
    assert cooperative.run_until(cooperative.list_refuted, 60)
    assert call_counts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`model.restrictions` solves within a step")
def test_private_cells_are_moved_into_a_band_plan_in_slices(monkeypatch):
    """The plan leaves nine channels to ten private cells that all differ."""
    names = [f"c{index}" for index in range(1, 11)]
    cells = {name: {"channels": [*range(1, 11)], "current": index} for index, name in enumerate(names, 1)}
    rules = {"-".join(pair): create_separation(*pair) for pair in combinations(names, 2)}
    cooperative = Cooperative({"operator": "a", "cells": cells, "rules": rules})
    solve_limited = Solver.solve_limited

    def solve_and_check(solver, *arguments, **options):
        previous_count = solver.accum_stats()["conflicts"]
        result = solve_limited(solver, *arguments, **options)
        assert solver.accum_stats()["conflicts"] - previous_count <= 2 * CONFLICT_BUDGET
        return result

    monkeypatch.setattr(Solver, "solve_limited", solve_and_check)
    publish_band_plan(cooperative, 9)
