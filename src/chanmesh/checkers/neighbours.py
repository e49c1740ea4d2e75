"""The neighbours that a plain JSON document names, and what it shares with each."""

from collections.abc import Collection, Hashable, Mapping

from chanmesh.checkers.problem import JsonObject, get_domain, get_neighbour, get_terms, is_shared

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


def list_shared_cells(document: JsonObject, neighbours: Collection[str]) -> set[str]:
    return {cell for cell in document["cells"] for name in neighbours if is_shared(document, cell, name)}


def _collect_link_entries(document: JsonObject, neighbour: str) -> set[Hashable]:
    """Return the standing consent, the acceptances and the constraints of `document` towards `neighbour`."""
    entries: set[Hashable] = {
        name for name, cell in document["cells"].items() if neighbour in cell.get("shared_with", ())
    }
    for section in ("accepted", "constraints"):
        entries.update(
            (section, name, get_terms(entry))
            for name, entry in document.get(section, {}).items()
            if get_neighbour(entry) == neighbour
        )
    return entries


def is_removal(old: JsonObject, new: JsonObject, neighbour: str) -> bool:
    """Return whether every constraint with `neighbour` that can bind under `new` binds under `old`.

    Accepted terms can bind in place of later ones once the standing consent on their cell ends.
    """
    before, after = (_collect_link_entries(each, neighbour) for each in (old, new))
    accepted = [each for each in new.get("accepted", {}).values() if get_neighbour(each) == neighbour]
    return after <= before and not any(each["cells"][0] in before - after for each in accepted)


def list_withdrawn_cells(old: JsonObject, new: JsonObject) -> set[str]:
    """Return the cells of `old` on which `new` drops an entry that can give consent."""
    cells = {
        name
        for name, cell in old["cells"].items()
        if set(cell.get("shared_with", ())).difference(new["cells"].get(name, {}).get("shared_with", ()))
    }
    for section in ("accepted", "constraints"):
        kept = set(map(get_terms, new.get(section, {}).values()))
        cells.update(
            each["cells"][0] for each in old.get(section, {}).values() if get_terms(each) not in kept
        )
    return cells


def pin_cells(document: JsonObject, channels: Mapping[str, int], cells: Collection[str]) -> JsonObject:
    """Return `document` with each of `cells` restricted to its entry in `channels`, if it has one."""
    pinned = {
        name: cell
        | {"channels": [each for each in get_domain(cell) if each == channels[name]], "locked": None}
        | ({} if cell.get("observed") in (None, channels[name]) else {"observed": None})
        for name, cell in document["cells"].items()
        if name in cells and name in channels
    }
    return document | {"cells": document["cells"] | pinned}


def list_private_cells(document: JsonObject) -> set[str]:
    return set(document["cells"]) - list_shared_cells(document, list_named_neighbours(document))
