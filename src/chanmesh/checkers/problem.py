"""The whole problem, flattened from plain JSON documents, with the definition of each rule type.

This module restates the file format on purpose. It shares no logic with the agents, so that a mistake
in theirs cannot hide itself.
"""

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

JsonObject = dict[str, Any]


class Relation(NamedTuple):
    operator: str
    entry: str
    """The section and name in the document of `operator`, such as "rules.r1"."""
    cells: tuple[int, ...]
    definition: JsonObject


class Problem(NamedTuple):
    """Cells are indices into `cells` and `domains`. `relations` holds rules and binding constraints."""

    cells: list[tuple[str, str]]
    domains: list[Sequence[int]]
    relations: list[Relation]
    unbound: dict[str, list[str]]
    """Operator to the names of its constraints that do not bind."""


def merge_patch(target: Any, patch: Any) -> Any:
    """Apply RFC 7396 without modifying `target`."""
    if not isinstance(patch, dict):
        return patch
    merged = dict(target) if isinstance(target, dict) else {}
    for key, value in patch.items():
        if value is None:
            merged.pop(key, None)
        else:
            merged[key] = merge_patch(merged.get(key), value)
    return merged


def build_problem(documents: Iterable[JsonObject]) -> Problem:
    documents = list(documents)
    problem = Problem([], [], [], {})
    indices: dict[str, int] = {}
    consents: list[set[str]] = []
    for document in documents:
        operator = document["operator"]
        for name, cell in document["cells"].items():
            indices[f"{operator}/{name}"] = len(problem.cells)
            problem.cells.append((operator, name))
            problem.domains.append(list(dict.fromkeys(cell["channels"])))
            consents.append(set(cell.get("shared_with", ())))
        for constraint in document.get("constraints", {}).values():
            own_cell, reference = constraint["cells"]
            consents[indices[f"{operator}/{own_cell}"]].add(reference.split("/")[0])
    for document in documents:
        operator = document["operator"]
        for name, rule in document.get("rules", {}).items():
            cells = tuple([indices[f"{operator}/{cell}"] for cell in rule["cells"]])
            problem.relations.append(Relation(operator, f"rules.{name}", cells, rule))
        for name, constraint in document.get("constraints", {}).items():
            own_cell, reference = constraint["cells"]
            if reference in indices and operator in consents[indices[reference]]:
                cells = (indices[f"{operator}/{own_cell}"], indices[reference])
                problem.relations.append(Relation(operator, f"constraints.{name}", cells, constraint))
            else:
                problem.unbound.setdefault(operator, []).append(name)
    return problem


def is_satisfied(definition: JsonObject, channels: list[int]) -> bool:
    match definition["type"]:
        case "separation":
            ordered = sorted(channels)
            return all(ordered[i] - ordered[i - 1] >= definition["distance"] for i in range(1, len(ordered)))
        case "offset":
            return bool(max(channels) - min(channels) == definition["distance"])
        case "forbidden":
            return all(list(row) != channels for row in definition["tuples"])
        case "allowed":
            return any(list(row) == channels for row in definition["tuples"])
        case "max_distinct":
            return bool(len(set(channels)) <= definition["count"])
        case "intermodulation":
            # 2a - b == c says that the channel of a third cell is the mean of two others.
            return not any(
                channels[i] + channels[j] == 2 * channel and k not in (i, j)
                for i in range(len(channels))
                for j in range(i)
                for k, channel in enumerate(channels)
            )
    raise ValueError(f"the checker has no definition of rule type {definition['type']!r}")
