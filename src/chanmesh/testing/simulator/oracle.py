"""A central solver for the simulator's small instances. It shares no logic with the agents."""

from collections.abc import Iterable

from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.checkers.problem import JsonObject, build_problem


def is_satisfiable(documents: Iterable[JsonObject]) -> bool:
    return solve_with_cadical(build_problem(documents)).status == "solved"
