"""Documents, the writes that change them, and their relations, by docs/formats.md."""

import copy
import itertools

SECTIONS = ("rules", "constraints", "accepted", "declined")
RELATION_FIELDS = {
    "separation": {"distance"},
    "max_separation": {"distance"},
    "offset": {"distance"},
    "forbidden": {"tuples"},
    "allowed": {"tuples"},
    "max_distinct": {"count"},
    "intermodulation": set(),
}
OPTIONAL_FIELDS = {"offset": {"direction"}, "forbidden": {"ranges"}, "intermodulation": {"receivers"}}


def split_reference(reference):
    return tuple(reference.split("/", 1))


def get_peer(entry):
    return split_reference(entry["cells"][1])[0]


def apply_merge_patch(target, patch):
    if not isinstance(patch, dict):
        return patch
    merged = dict(target) if isinstance(target, dict) else {}
    for key, value in patch.items():
        if value is None:
            merged.pop(key, None)
        else:
            merged[key] = apply_merge_patch(merged.get(key), value)
    return merged


def normalize_entry(entry):
    defaults = {"direction": "either", "ranges": []} | (
        {"distance": 1, "transmitters": 2} if entry["type"] == "intermodulation" else {}
    )
    entry = {key: value for key, value in entry.items() if defaults.get(key) != value}
    return entry | {field: sorted(entry[field]) for field in entry.keys() & {"tuples", "ranges"}}


def normalize_document(document):
    cells = {
        name: {
            key: sorted(value) if isinstance(value, list) else value
            for key, value in cell.items()
            if value not in ([], None) and key != "observed"
        }
        for name, cell in document.get("cells", {}).items()
    }
    sections = {
        section: {name: normalize_entry(entry) for name, entry in document.get(section, {}).items()}
        for section in SECTIONS
    }
    return {"operator": document["operator"], "cells": cells, **sections}


def mirror_constraint(entry, operator):
    """Return `entry`, whose first cell belongs to `operator`, as the other party writes it."""
    mirrored = entry | {"cells": [split_reference(entry["cells"][1])[1], f"{operator}/{entry['cells'][0]}"]}
    for field in entry.keys() & {"tuples", "ranges"}:
        mirrored[field] = [row[::-1] for row in entry[field]]
    if "direction" in entry:
        mirrored["direction"] = {"above": "below", "below": "above", "either": "either"}[entry["direction"]]
    return normalize_entry(mirrored)


def apply_write(saved, method, path, body):
    """Return the document that a PUT, a PATCH or a consent decision makes of `saved`."""
    if method == "PATCH":
        return normalize_document(apply_merge_patch(saved, body))
    if method == "PUT":
        document = normalize_document(body)
        if "accepted" not in body:
            document["accepted"] = {
                key: entry
                for key, entry in saved["accepted"].items()
                if entry["cells"][0] in document["cells"]
            }
            document["declined"] = dict(saved["declined"])
        return document
    document = copy.deepcopy(saved)
    for item in body["constraints"]:
        key, entry = (
            f"{item['operator']}/{item['name']}",
            mirror_constraint(item["constraint"], item["operator"]),
        )
        if body["decision"] == "accept":
            document["accepted"][key] = entry
            document["declined"].pop(key, None)
        else:
            document["declined"][key] = entry
            if document["accepted"].get(key) == entry:
                del document["accepted"][key]
    return document


def satisfies_relation(entry, values):
    kind, values = entry["type"], list(values)
    if kind == "separation":
        return all(abs(a - b) >= entry["distance"] for a, b in itertools.combinations(values, 2))
    if kind == "max_separation":
        return max(values) - min(values) <= entry["distance"]
    if kind == "offset":
        signs = {"above": (1,), "below": (-1,), "either": (1, -1)}[entry.get("direction", "either")]
        return any(values[1] - values[0] == sign * entry["distance"] for sign in signs)
    if kind == "max_distinct":
        return len(set(values)) <= entry["count"]
    if kind == "intermodulation":
        receivers = entry.get("receivers", ())
        return all(
            abs(2 * a - b - c) >= entry.get("distance", 1)
            for (first, a), (second, b), (third, c) in itertools.permutations(
                zip(entry["cells"], values, strict=True), 3
            )
            if not receivers or (third in receivers and first not in receivers and second not in receivers)
        )
    for row in entry.get("ranges", ()):
        if all(first <= value <= last for value, (first, last) in zip(values, row, strict=True)):
            return False
    return (values in entry["tuples"]) == (kind == "allowed")


def list_shared_cells(document, peer):
    entries = (*document["constraints"].values(), *document["accepted"].values())
    cells = {entry["cells"][0] for entry in entries if split_reference(entry["cells"][1])[0] == peer}
    return cells | {name for name, cell in document["cells"].items() if peer in cell.get("shared_with", ())}


def list_peers(document):
    entries = (*document["constraints"].values(), *document["accepted"].values())
    return set(map(get_peer, entries)).union(
        *(cell.get("shared_with", ()) for cell in document["cells"].values())
    )


def remove_peers(document, peers):
    cells = {
        name: cell | {"shared_with": sorted(set(cell.get("shared_with", ())) - peers)}
        for name, cell in document["cells"].items()
    }
    sections = {
        section: {name: entry for name, entry in document[section].items() if get_peer(entry) not in peers}
        for section in ("constraints", "accepted")
    }
    return normalize_document(document | sections | {"cells": cells})


def fix_channels(document, values):
    cells = {
        name: cell | {"channels": {values.get(name)} & set(cell["channels"])}
        for name, cell in document["cells"].items()
    }
    return document | {"cells": cells}


def is_valid_document(document):
    cells = document["cells"]
    if not all(
        cell.get("channels") and cell.get("locked") in (None, *cell["channels"]) for cell in cells.values()
    ):
        return False
    return all(
        entry.keys() - OPTIONAL_FIELDS.get(entry.get("type"), set())
        == {"type", "cells", *RELATION_FIELDS.get(entry.get("type"), ())}
        and all(cell in cells or "/" in cell for cell in entry["cells"])
        for section in ("rules", "constraints", "accepted")
        for entry in document[section].values()
    )
