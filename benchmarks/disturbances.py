"""Contradictory, undecidable and slow changes among chosen operators of a running network."""

import re
from collections.abc import Sequence
from itertools import combinations
from random import Random
from typing import NamedTuple

import msgspec

from benchmarks.session import Session
from chanmesh.checkers.problem import JsonObject
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.regions.kinds import generate_embedding

CONTRADICTION_SPAN = 5
COLOURING_SPAN = 10
COLOURS = range(1, 6)
VERTEX_COUNT, EDGE_COUNT = 200, 1_450
"""Just past the 5-colourability threshold of random graphs, which have no large cliques."""


class Disturbance(NamedTuple):
    phases: tuple[list[Change], list[Change]]
    """Satisfiable changes that add the cells and rules, and then the constraints."""
    trigger: Change


def build_contradiction(operators: Sequence[str], seed: int, prefix: str) -> Disturbance:
    """Return a `private-graph` contradiction that `operators[0]` completes. Names start with `prefix`."""
    workload, (trigger,) = generate_embedding("private-graph", None, seed, span=len(operators))
    members = dict.fromkeys([trigger.operator, *workload.solution])
    mapping = dict(zip(members, operators, strict=True))
    text = msgspec.json.encode([workload.documents, trigger.patch]).decode()
    text = re.sub(r"\b(op\d+)|\b[xrk]\d+", lambda match: mapping.get(match[1], prefix + match[0]), text)
    documents, patch = msgspec.json.decode(text)
    return Disturbance(_split_documents(documents), Change(0, operators[0], patch))


def build_undecidable(operators: Sequence[str], seed: int, prefix: str) -> Disturbance:
    """Return a graph colouring that no solver decides in minutes, which `operators[0]` enables.

    While the guard cells are on channel 0, rules keep every vertex on channel 0, which no edge forbids.
    """
    guard = f"{prefix}guard"
    documents: list[JsonObject] = [
        {"operator": operator, "cells": {guard: {"channels": [0]}}, "rules": {}, "constraints": {}}
        for operator in operators
    ]
    documents[0]["cells"][guard]["shared_with"] = list(operators[1:])
    for document in documents[1:]:
        equality = {"type": "offset", "cells": [guard, f"{operators[0]}/{guard}"], "distance": 0}
        document["constraints"][guard] = equality
    vertices = [(documents[index % len(documents)], f"{prefix}{index}") for index in range(VERTEX_COUNT)]
    for document, name in vertices:
        neighbours = [operator for operator in operators if operator != document["operator"]]
        document["cells"][name] = {"channels": [0, *COLOURS], "shared_with": neighbours}
        rows = [[0, 0], *([1, colour] for colour in COLOURS)]
        document["rules"][name] = {"type": "allowed", "cells": [guard, name], "tuples": rows}
    rows = [[colour, colour] for colour in COLOURS]
    for (document, name), (other, other_name) in Random(seed).sample(
        list(combinations(vertices, 2)), EDGE_COUNT
    ):
        section, scope = ("rules", "") if other is document else ("constraints", f"{other['operator']}/")
        edge = {"type": "forbidden", "cells": [name, scope + other_name], "tuples": rows}
        document[section][f"{name}-{other_name}"] = edge
    phases = _split_documents(documents)
    for change in phases[1][1:]:
        change.patch["cells"] = {guard: {"channels": [0, 1]}}
    return Disturbance(phases, Change(0, operators[0], {"cells": {guard: {"channels": [1]}}}))


def build_chain(operators: Sequence[str], name: str) -> Disturbance:
    """Return a chain of equal cells called `name`, which all have to follow that of `operators[0]`."""
    cells = [Change(0, operator, {"cells": {name: {"channels": [0]}}}) for operator in operators]
    links = []
    for previous, operator in zip(cells, operators[1:], strict=False):
        previous.patch["cells"][name]["shared_with"] = [operator]
        equality = {"type": "offset", "cells": [name, f"{previous.operator}/{name}"], "distance": 0}
        links.append(
            Change(0, operator, {"cells": {name: {"channels": [0, 1]}}, "constraints": {name: equality}})
        )
    return Disturbance((cells, links), Change(0, operators[0], {"cells": {name: {"channels": [1]}}}))


async def prepare_disturbances(session: Session, disturbances: Sequence[Disturbance]) -> None:
    """Apply everything but the triggers."""
    for phase in zip(*(disturbance.phases for disturbance in disturbances), strict=True):
        await session.apply_changes([change for changes in phase for change in changes])


def retract_trigger(trigger: Change) -> Change:
    """Return the change that reverts the `trigger` of `build_undecidable` or `build_chain`."""
    return Change(
        0, trigger.operator, {"cells": {guard: {"channels": [0]} for guard in trigger.patch["cells"]}}
    )


def _split_documents(documents: list[JsonObject]) -> tuple[list[Change], list[Change]]:
    def select_sections(*sections: str) -> list[Change]:
        return [
            Change(0, document["operator"], {section: document.get(section, {}) for section in sections})
            for document in documents
        ]

    return select_sections("cells", "rules"), select_sections("constraints")
