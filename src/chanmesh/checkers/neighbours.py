"""The neighbours that a plain JSON document names."""

import json
from collections.abc import Collection, Iterable

from chanmesh.checkers.problem import JsonObject, build_problem, get_neighbour

_LINK_SECTIONS = ("constraints", "accepted", "declined")


def list_named_neighbours(document: JsonObject) -> set[str]:
    """A refusal shares no cell, so it needs no link."""
    entries = (
        entry for section in ("constraints", "accepted") for entry in document.get(section, {}).values()
    )
    shares = (cell.get("shared_with", ()) for cell in document["cells"].values())
    return set(map(get_neighbour, entries)).union(*shares)


def remove_neighbours(document: JsonObject, neighbours: Collection[str]) -> JsonObject:
    """Return `document` without its constraints, consent and sharing towards `neighbours`."""
    cells = {
        name: cell | {"shared_with": [each for each in cell.get("shared_with", ()) if each not in neighbours]}
        for name, cell in document["cells"].items()
    }
    sections = {
        section: {
            name: entry
            for name, entry in document.get(section, {}).items()
            if get_neighbour(entry) not in neighbours
        }
        for section in _LINK_SECTIONS
    }
    return document | {"cells": cells} | sections


def _collect_link_entries(document: JsonObject, neighbour: str) -> set[tuple[str, str, str]]:
    shared = (name for name, cell in document["cells"].items() if neighbour in cell.get("shared_with", ()))
    return {("cells", name, "") for name in shared} | {
        (section, name, json.dumps(entry, sort_keys=True))
        for section in ("constraints", "accepted")
        for name, entry in document.get(section, {}).items()
        if get_neighbour(entry) == neighbour
    }


def has_outdated_end(
    in_force: JsonObject, saved: JsonObject, lost: Iterable[JsonObject], neighbour: str
) -> bool:
    """Return whether, towards `neighbour`, `in_force` differs from `saved` and predates a revision in `lost`.

    It then lacks an entry of that revision, or gives consent that both that revision and `saved` lack.
    `lost` is in the order of the saves.
    """
    lost = list(lost)
    if in_force in lost:  # The revisions before a restored one show nothing that it lacks.
        lost = lost[lost.index(in_force) :]
    entries, saved_entries = (_collect_link_entries(each, neighbour) for each in (in_force, saved))
    withdrawn = {entry for entry in entries - saved_entries if entry[0] != "constraints"}
    return entries != saved_entries and any(
        not withdrawn <= each <= entries for each in (_collect_link_entries(row, neighbour) for row in lost)
    )


def find_withdrawn_cells(in_force: JsonObject, saved: JsonObject, others: Iterable[JsonObject]) -> set[str]:
    """Return the cells on which `in_force` gives consent that `saved` lacks, beside `others`."""

    def list_grants(document: JsonObject) -> set[tuple[str, str, str]]:
        """Return (neighbour, cell, constraint name) of each consent. Standing consent has no name."""
        cells = document["cells"].items()
        grants = {(peer, name, "") for name, cell in cells for peer in cell.get("shared_with", ())}
        for key, entry in document.get("accepted", {}).items():
            grants.add((get_neighbour(entry), entry["cells"][0], key.split("/")[1]))
        for operator, key, _, terms in build_problem([document, *others]).relations:
            if key.startswith("constraints.") and get_neighbour(terms) == document["operator"]:
                grants.add((operator, terms["cells"][1].split("/")[1], key.removeprefix("constraints.")))
        return grants

    others = list(others)
    kept = list_grants(saved)
    kept_names = {(peer, name) for peer, _, name in kept if name}
    return {
        cell
        for peer, cell, name in list_grants(in_force)
        if (peer, cell, "") not in kept and (peer, name) not in kept_names
    }


def list_private_cells(document: JsonObject) -> set[str]:
    entries = (
        entry for section in ("constraints", "accepted") for entry in document.get(section, {}).values()
    )
    private = {name for name, cell in document["cells"].items() if not cell.get("shared_with")}
    return private - {entry["cells"][0] for entry in entries}
