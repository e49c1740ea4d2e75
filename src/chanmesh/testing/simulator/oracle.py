"""A central solver for the simulator's small instances. It shares no logic with the agents."""

from collections.abc import Collection, Iterable, Mapping

from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.checkers.neighbours import list_named_neighbours
from chanmesh.checkers.problem import JsonObject, build_problem, get_domain, merge_patch


def is_satisfiable(documents: Iterable[JsonObject]) -> bool:
    problem = build_problem(documents)
    return all(problem.domains) and solve_with_cadical(problem).status == "solved"


def is_component_satisfiable(documents: Mapping[str, JsonObject], operator: str) -> bool:
    """Solve only the documents that constraints connect to that of `operator`."""
    named = {name: list_named_neighbours(document) for name, document in documents.items()}
    component = [operator] if operator in documents else []
    for name in component:
        component += [
            peer
            for peer in documents
            if peer not in component and peer in named[name] and name in named[peer]
        ]
    return is_satisfiable(documents[name] for name in component)


def restrict_document(
    document: JsonObject,
    withdrawn: Collection[int],
    held: Mapping[str, int] | None = None,
    later: Iterable[JsonObject] = (),
) -> JsonObject:
    """Return `document` without the `withdrawn` channels.

    A revision in force keeps its `held` channels, and obeys the locks that `later` revisions put on them.
    """
    held = held or {}
    locked = {
        name
        for other in later
        for name, cell in other["cells"].items()
        if cell.get("observed", cell.get("locked")) == held.get(name, -1)
    }
    cells = {}
    for name, cell in document["cells"].items():
        domain = [held[name]] if name in locked else get_domain(cell)
        channels = [channel for channel in domain if channel not in withdrawn or channel == held.get(name)]
        cells[name] = cell | {"channels": channels, "locked": None} | ({} if channels else {"observed": None})
    return document | {"cells": cells}


def fix_channels(document: JsonObject, channels: Mapping[str, int]) -> JsonObject:
    cells = {cell: {"channels": [channel], "locked": None} for cell, channel in channels.items()}
    fixed: JsonObject = merge_patch(document, {"cells": cells})
    return fixed
