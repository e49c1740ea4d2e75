"""Rebuilds the document in force from the saved documents and the `held` entries of a result."""

from collections.abc import Callable, Iterable, Mapping

from chanmesh.checkers.problem import SUPERSEDED, JsonObject

SECTIONS = ("cells", "rules", "constraints", "accepted", "declined")


def rebuild_document(
    document: JsonObject, held: Mapping[str, int], get_document: Callable[[int], JsonObject]
) -> JsonObject:
    """Return `document` with each entry of `held` as in `get_document` of its value.

    A constraint brings its earlier terms along.
    """
    rebuilt = {key: dict(value) if isinstance(value, dict) else value for key, value in document.items()}
    for key, number in held.items():
        section, _, name = key.partition(".")
        has_history = section == "constraints" and SUPERSEDED in rebuilt
        for each in (section, SUPERSEDED) if has_history else (section,):
            if (entry := get_document(number).get(each, {}).get(name)) is None:
                rebuilt.get(each, {}).pop(name, None)
            else:
                rebuilt.setdefault(each, {})[name] = entry
    return rebuilt


def _find_entry(document: JsonObject, section: str, name: str) -> JsonObject | None:
    """Return the entry without its optional fields that are empty."""
    entry = document.get(section, {}).get(name)
    return entry and {key: value for key, value in entry.items() if value not in ([], None)}


def list_changed_entries(old: JsonObject, new: JsonObject) -> set[str]:
    return {
        f"{section}.{name}"
        for section in SECTIONS
        for name in {*old.get(section, ()), *new.get(section, ())}
        if _find_entry(old, section, name) != _find_entry(new, section, name)
    }


def are_acceptances(keys: Iterable[str], saved: JsonObject) -> bool:
    """Return whether there are `keys`, and each is an acceptance of `saved` or the refusal that it ends."""
    names = [key.partition(".") for key in keys]
    accepted = saved.get("accepted", {})
    return bool(names) and all(
        section in ("accepted", "declined") and name in accepted for section, _, name in names
    )


def has_all_cells(document: JsonObject) -> bool:
    """Return whether `document` has each own cell that its entries name."""
    named = {cell for rule in document.get("rules", {}).values() for cell in rule["cells"]}
    for section in ("constraints", "accepted"):
        named.update(entry["cells"][0] for entry in document.get(section, {}).values())
    return named.issubset(document["cells"])
