"""The whole problem, flattened from plain JSON documents, with the definition of each rule type.

This module restates the file format on purpose. It shares no logic with the agents, so that a mistake
in theirs cannot hide itself.
"""

from collections.abc import Hashable, Iterable, Iterator, Sequence
from itertools import chain
from typing import Any, NamedTuple

from chanmesh.checkers.intermodulation import is_free_of_products

JsonObject = dict[str, Any]

SUPERSEDED = "superseded"
"""A key that only checkers add to a document: for each constraint, the other terms that it has had.

A document without it has an unknown history, in which any accepted terms may have been declared.
"""
CONFLICT = "is_conflict"
"""A key that only checkers add to a definition: observed cells violate it, so a solution need not hold it."""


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


def add_history(previous: JsonObject, document: JsonObject) -> JsonObject:
    """Return `document` as the revision after `previous`. Removing a constraint ends its history."""
    superseded = {}
    for name, old in previous.get("constraints", {}).items():
        new = document.get("constraints", {}).get(name)
        if new is not None and get_neighbour(new) == get_neighbour(old):
            earlier = (*previous.get(SUPERSEDED, {}).get(name, ()), old)
            if others := [each for each in earlier if get_terms(each) != get_terms(new)]:
                superseded[name] = others
    return document | {SUPERSEDED: superseded}


def undo_removals(
    document: JsonObject, revisions: Sequence[JsonObject], refuted_base: JsonObject
) -> JsonObject:
    """Return `document` as the successor of `revisions`, which are those since the one in force.

    A constraint that it adds or edits continues each one in `revisions` with which it has terms in common.
    It also continues that of `refuted_base`: the document in force if a later one is refuted, or else empty.
    """
    previous = revisions[-1] if revisions else {}
    superseded = add_history(previous, document)[SUPERSEDED]
    for name, new in document.get("constraints", {}).items():
        if (old := previous.get("constraints", {}).get(name)) and get_terms(old) == get_terms(new):
            continue
        continued = {get_terms(new): new}
        for index, revision in reversed(list(enumerate((refuted_base, *revisions)))):
            old = revision.get("constraints", {}).get(name)
            if old is not None and get_neighbour(old) == get_neighbour(new):
                history = {get_terms(each): each for each in (*revision[SUPERSEDED].get(name, ()), old)}
                if index == 0 or continued.keys() & history.keys():
                    continued |= history
        continued |= {get_terms(each): each for each in superseded.get(name, ())}
        del continued[get_terms(new)]
        if continued:
            superseded[name] = list(continued.values())
    return document | {SUPERSEDED: superseded}


def remove_history(document: JsonObject) -> JsonObject:
    return {key: section for key, section in document.items() if key != SUPERSEDED}


def patch_revision(document: JsonObject, patch: JsonObject) -> JsonObject:
    return add_history(document, merge_patch(document, patch))


def get_domain(cell: JsonObject) -> list[int]:
    locked = cell.get("locked") if cell.get("observed") is None else cell["observed"]
    return list(dict.fromkeys(cell["channels"])) if locked is None else [locked]


def build_problem(documents: Iterable[JsonObject]) -> Problem:
    by_operator = {document["operator"]: document for document in documents}
    problem = Problem([], [], [], {})
    indices: dict[str, int] = {}
    standing_consents: list[set[str]] = []
    for operator, document in by_operator.items():
        for name, cell in document["cells"].items():
            indices[f"{operator}/{name}"] = len(problem.cells)
            problem.cells.append((operator, name))
            problem.domains.append(get_domain(cell))
            standing_consents.append(set(cell.get("shared_with", ())))
    consents = _Consents(by_operator)
    for operator, document in by_operator.items():
        for name, rule in document.get("rules", {}).items():
            cells = tuple([indices[f"{operator}/{cell}"] for cell in rule["cells"]])
            problem.relations.append(Relation(operator, f"rules.{name}", cells, rule))
        for name, constraint in document.get("constraints", {}).items():
            binding, reference = constraint, constraint["cells"][1]
            if reference not in indices or operator not in standing_consents[indices[reference]]:
                binding = consents.find_binding_terms(operator, name, constraint)
            if binding is not constraint:
                problem.unbound.setdefault(operator, []).append(name)
            if binding is not None:
                cells = (indices[f"{operator}/{binding['cells'][0]}"], indices[binding["cells"][1]])
                problem.relations.append(Relation(operator, f"constraints.{name}", cells, binding))
    channels = (cell.get("observed") for each in by_operator.values() for cell in each["cells"].values())
    if observed := {index: channel for index, channel in enumerate(channels) if channel is not None}:
        problem.relations[:] = [_mark_conflict(each, observed) for each in problem.relations]
        conflicts = [each for each in problem.relations if CONFLICT in each.definition]
        problem.relations.extend(part for each in conflicts for part in _split_conflict(each, observed))
    return problem


def _mark_conflict(relation: Relation, observed: dict[int, int]) -> Relation:
    """The rules about any number of cells are violated if their observed cells alone violate them."""
    definition = relation.definition
    if "band plan for " in relation.entry:  # The documents of an attempt have the band plan as rules.
        return relation
    channels = {
        name: observed[cell]
        for name, cell in zip(definition["cells"], relation.cells, strict=True)
        if cell in observed
    }
    is_decided = len(channels) == len(relation.cells) or definition["type"] in (
        "separation",
        "max_separation",
        "max_distinct",
        "intermodulation",
    )
    if not is_decided or is_satisfied(definition | {"cells": list(channels)}, list(channels.values())):
        return relation
    return relation._replace(definition=definition | {CONFLICT: True})


def _split_conflict(relation: Relation, observed: dict[int, int]) -> Iterator[Relation]:
    """A violated rule still binds its other cells, together with each group of observed cells that holds it.

    Each observed cell is in the first such group. Under `max_distinct`, the others add no channel.
    """
    definition = {key: each for key, each in relation.definition.items() if key != CONFLICT}
    indices = dict(zip(definition["cells"], relation.cells, strict=True))
    channels = {name: observed[index] for name, index in indices.items() if index in observed}
    if len(channels) == len(indices):
        return
    if definition["type"] == "max_distinct":
        yield relation._replace(definition=definition | {"count": len(set(channels.values()))})
        return
    groups: list[list[str]] = [[]]
    for name in channels:
        for group in groups:
            if is_satisfied(
                definition | {"cells": [*group, name]}, [channels[each] for each in (*group, name)]
            ):
                group.append(name)
                break
        else:
            groups.append([name])
    for group in groups:
        names = [name for name in indices if name in group or name not in channels]
        yield relation._replace(
            cells=tuple(map(indices.__getitem__, names)), definition=definition | {"cells": names}
        )


def list_conflicts(problem: Problem, document: JsonObject) -> list[str]:
    """Return the conflicts of the operator of `document`, as its result names them."""
    operator = document["operator"]
    names = [
        f"cells.{name}"
        for name, cell in document["cells"].items()
        if cell.get("observed") not in (None, *get_domain(cell | {"observed": None}))
    ]
    for owner, entry, _, definition in problem.relations:
        if CONFLICT in definition and owner == operator:
            names.append(entry.removeprefix("constraints."))
        elif (
            CONFLICT in definition
            and entry.startswith("constraints.")
            and get_neighbour(definition) == operator
        ):
            names.append(f"{owner}/{entry.removeprefix('constraints.')}")
    return sorted(names)


class _Consents:
    """Decides the constraints that have no standing consent."""

    def __init__(self, documents: dict[str, JsonObject]) -> None:
        self._documents = documents
        self._declared_terms: dict[str, set[Hashable]] = {}

    def find_binding_terms(self, operator: str, name: str, constraint: JsonObject) -> JsonObject | None:
        """Return `constraint` if its neighbour consents to it, else the accepted terms that bind, or None."""
        neighbour = get_neighbour(constraint)
        if (document := self._documents.get(neighbour)) is None:
            return None
        if neighbour not in self._declared_terms:
            self._declared_terms[neighbour] = set(map(get_terms, document.get("constraints", {}).values()))
        terms = get_terms(reverse_constraint(operator, constraint))
        accepted = document.get("accepted", {}).get(f"{operator}/{name}")
        if terms in self._declared_terms[neighbour] or (accepted and get_terms(accepted) == terms):
            return constraint
        if accepted:
            earlier, declarer = reverse_constraint(neighbour, accepted), self._documents[operator]
            superseded = map(get_terms, declarer.get(SUPERSEDED, {name: [earlier]}).get(name, ()))
            if get_terms(earlier) in superseded and is_shared(declarer, earlier["cells"][0], neighbour):
                return earlier
        return None


def is_shared(document: JsonObject, cell: str, neighbour: str) -> bool:
    """Return whether `document` has `cell` and lets `neighbour` see its channel."""
    entries = chain(document.get("constraints", {}).values(), document.get("accepted", {}).values())
    return cell in document["cells"] and (
        neighbour in document["cells"][cell].get("shared_with", ())
        or any(entry["cells"][0] == cell and get_neighbour(entry) == neighbour for entry in entries)
    )


def get_neighbour(constraint: JsonObject) -> str:
    return str(constraint["cells"][1].split("/")[0])


def get_terms(constraint: JsonObject) -> Hashable:
    """Return a value that is equal for two constraints of one operator exactly if their terms are."""
    rows = frozenset(map(tuple, constraint.get("tuples", ())))
    rows |= {tuple(map(tuple, row)) for row in constraint.get("ranges", ())}
    direction = constraint.get("direction", "either")
    return constraint["type"], tuple(constraint["cells"]), constraint.get("distance"), direction, rows


def reverse_constraint(operator: str, constraint: JsonObject) -> JsonObject:
    """Return `constraint` of `operator` as its neighbour writes it."""
    own_cell, reference = constraint["cells"]
    reverse = {**constraint, "cells": [reference.split("/")[1], f"{operator}/{own_cell}"]}
    for field in constraint.keys() & {"tuples", "ranges"}:
        reverse[field] = [row[::-1] for row in constraint[field]]
    if "direction" in constraint:
        reverse["direction"] = {"above": "below", "below": "above"}.get(constraint["direction"], "either")
    return reverse


def list_shifts(offset: JsonObject) -> list[int]:
    """Return what `offset` allows for the second cell's channel minus the first's."""
    signs = {"either": (-1, 1), "above": (1,), "below": (-1,)}[offset.get("direction", "either")]
    return sorted({sign * offset["distance"] for sign in signs})


def find_range_row(definition: JsonObject, channels: Sequence[int]) -> Sequence[Sequence[int]] | None:
    """Return the first row of the `ranges` of a `forbidden` entry that has each of `channels`."""
    for row in definition.get("ranges", ()):
        if not any(
            channel < first or channel > last for channel, (first, last) in zip(channels, row, strict=True)
        ):
            return list(row)
    return None


def is_satisfied(definition: JsonObject, channels: list[int]) -> bool:
    if CONFLICT in definition:
        return True
    match definition["type"]:
        case "separation":
            ordered = sorted(channels)
            return all(ordered[i] - ordered[i - 1] >= definition["distance"] for i in range(1, len(ordered)))
        case "max_separation":
            return bool(max(channels, default=0) <= min(channels, default=0) + definition["distance"])
        case "offset":
            return channels[1] - channels[0] in list_shifts(definition)
        case "forbidden":
            is_listed = any(list(row) == channels for row in definition.get("tuples", ()))
            return not is_listed and find_range_row(definition, channels) is None
        case "allowed":
            return any(list(row) == channels for row in definition["tuples"])
        case "max_distinct":
            return bool(len(set(channels)) <= definition["count"])
        case "intermodulation":
            return is_free_of_products(channels, definition)
    raise ValueError(f"the checker has no definition of rule type {definition['type']!r}")
