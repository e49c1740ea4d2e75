"""A central solver for the simulator's small instances. It shares no logic with the agents."""

from collections.abc import Iterable, Mapping

from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.checkers.problem import JsonObject, build_problem, merge_patch


def is_satisfiable(documents: Iterable[JsonObject]) -> bool:
    return solve_with_cadical(build_problem(documents)).status == "solved"


def fix_channels(document: JsonObject, channels: Mapping[str, int]) -> JsonObject:
    cells = {cell: {"channels": [channel], "locked": None} for cell, channel in channels.items()}
    fixed: JsonObject = merge_patch(document, {"cells": cells})
    return fixed
