"""The earlier terms of edited constraints. Only those can bind in place of the declared terms.

An *entry* is the digest of such terms, followed by the constraint's name. A neighbour that accepted the terms
has them in its document.
"""

from collections.abc import Mapping
from hashlib import blake2b

from msgspec.msgpack import encode
from msgspec.structs import replace

from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.document import Document, split_reference
from chanmesh.model.rules import Allowed, Constraint, Forbidden
from chanmesh.model.terms import have_same_terms

DIGEST_BYTES = 12

Entries = tuple[str, ...]
"""Those of one link, oldest first."""


def build_entry(name: str, terms: Constraint) -> str:
    """`terms` has the declarer's cell first."""
    if isinstance(terms, Allowed | Forbidden):
        terms = replace(terms, tuples=tuple(sorted(set(terms.tuples))))
    return blake2b(encode(terms), digest_size=DIGEST_BYTES).hexdigest() + name


def get_entry_name(entry: str) -> str:
    return entry[2 * DIGEST_BYTES :]


def is_declared(document: Document, name: str, peer: str) -> bool:
    constraint = document.constraints.get(name)
    return constraint is not None and split_reference(constraint.cells[1])[0] == peer


def select_declared(entries: Entries, document: Document, peer: str) -> Entries:
    return tuple(each for each in entries if is_declared(document, get_entry_name(each), peer))


def find_reinstated_entries(
    entries: Mapping[str, Entries], in_force: Document, old: Document, new: Document, is_refuted: bool
) -> dict[str, Entries]:
    """Return the entries, by peer, of the constraints of `in_force` that `new` declares again.

    `entries` are those of `in_force`. Other terms are a new constraint, unless the removal `is_refuted`.
    `old` may lack the name, or use it for a new constraint with any peer.
    """
    names_by_peer: dict[str, dict[str, bool]] = {}
    for name in sorted(find_changed_names(old.constraints, new.constraints)):
        if name in old.constraints and have_same_terms(new.constraints.get(name), old.constraints[name]):
            continue
        if (terms := in_force.constraints.get(name)) is not None:
            peer = split_reference(terms.cells[1])[0]
            is_edited = not have_same_terms(new.constraints.get(name), terms)
            if is_declared(new, name, peer) and (is_refuted or not is_edited):
                names_by_peer.setdefault(peer, {})[name] = is_edited
    return {
        peer: (
            *(each for each in entries.get(peer, ()) if get_entry_name(each) in names),
            *(
                build_entry(name, in_force.constraints[name])
                for name, is_edited in names.items()
                if is_edited
            ),
        )
        for peer, names in names_by_peer.items()
    }


def update_entries(entries: Mapping[str, Entries], old: Document, new: Document) -> dict[str, Entries]:
    """Return the entries of `new` for each peer where they differ from `entries`, those of `old`."""
    added: dict[str, dict[str, None]] = {}
    for name in sorted(find_changed_names(old.constraints, new.constraints).keys() & old.constraints.keys()):
        terms = old.constraints[name]
        additions = added.setdefault(peer := split_reference(terms.cells[1])[0], {})
        if is_declared(new, name, peer) and not have_same_terms(terms, new.constraints[name]):
            additions[build_entry(name, terms)] = None
    changes = {}
    for peer, additions in added.items():
        earlier = entries.get(peer, ())
        kept = (each for each in select_declared(earlier, new, peer) if each not in additions)
        if (updated := (*kept, *additions)) != earlier:
            changes[peer] = updated
    return changes
