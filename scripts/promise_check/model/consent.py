"""Which terms bind between two documents, by docs/guide.md."""

from scripts.promise_check.model.documents import (
    get_peer,
    list_shared_cells,
    mirror_constraint,
    split_reference,
)


def list_grants(document):
    """Return (peer, cell, key of the acceptance) for each consent. Standing consent has the key ""."""
    grants = {
        (peer, name, "") for name, cell in document["cells"].items() for peer in cell.get("shared_with", ())
    }
    return grants | {(get_peer(entry), entry["cells"][0], key) for key, entry in document["accepted"].items()}


def list_withdrawn_cells(in_force, saved):
    """Return the cells on which `saved` may lack consent that `in_force` gives, mirrored consent too."""
    terms = [*saved["constraints"].values(), *saved["accepted"].values()]
    entries = (*in_force["constraints"].values(), *in_force["accepted"].values())
    cells = {entry["cells"][0] for entry in entries if entry not in terms}
    return cells | {cell for _, cell, _ in list_grants(in_force) - list_grants(saved)}


def list_bound_terms(declarer, other, is_certain=True):
    """Return the terms that bind by the constraints of the document `declarer` on `other`, by name."""
    names = (
        [name for name, entry in declarer["constraints"].items() if get_peer(entry) == other["operator"]]
        if declarer and other
        else []
    )
    return {name: terms for name in names if (terms := find_bound_terms(declarer, name, other, is_certain))}


def find_bound_terms(declarer, name, other, is_certain=True):
    """Return the terms that bind under constraint `name` of the document `declarer`, by docs/guide.md.

    A client cannot always know whether a removal came into force before the name was used again. Earlier
    terms that depend on that bind only without `is_certain`.
    """
    declared, operator = declarer["constraints"][name], declarer["operator"]
    if other is None:
        return None
    if operator in other["cells"].get(split_reference(declared["cells"][1])[1], {}).get("shared_with", ()):
        return declared
    mirrored, accepted = mirror_constraint(declared, operator), other["accepted"].get(f"{operator}/{name}")
    if accepted == mirrored or mirrored in other["constraints"].values():
        return declared
    terms = accepted and mirror_constraint(accepted, other["operator"])
    earlier = declarer.get("certain_terms" if is_certain else "possible_terms", {}).get(
        name, [] if is_certain else None
    )
    if earlier is not None and terms not in earlier:
        return None
    return terms if terms and terms["cells"][0] in list_shared_cells(declarer, other["operator"]) else None
