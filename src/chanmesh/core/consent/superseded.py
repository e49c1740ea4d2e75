"""The earlier terms of edited constraints. Only those can bind in place of the declared terms.

An *entry* is the digest of such terms, followed by the constraint's name. A neighbour that accepted the terms
has them in its document. A constraint's *history* is its entries, followed by that of its declared terms.

Invariant: a revision lists all the terms that each of its constraints has had, and no others. An edit
continues a constraint. A removal ends it, unless a save undoes the removal before the agent has applied an
epoch that brings it into force. Such a save declares any terms of the history again, or the name of a
constraint in force while a revision is refuted.
"""

from collections.abc import Iterable, Mapping
from hashlib import blake2b

from msgspec.msgpack import encode
from msgspec.structs import replace

from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.document import Document, split_reference
from chanmesh.model.rules import Allowed, Constraint, Forbidden
from chanmesh.model.terms import have_same_terms
from chanmesh.wire.declaration import Declaration

DIGEST_BYTES = 12

Entries = tuple[str, ...]
"""The superseded entries of one link, oldest first."""


def build_entry(name: str, terms: Constraint) -> str:
    """`terms` has the declarer's cell first."""
    if isinstance(terms, Allowed | Forbidden):
        terms = replace(terms, tuples=tuple(sorted(set(terms.tuples))))
    if isinstance(terms, Forbidden):
        terms = replace(terms, ranges=tuple(sorted(set(terms.ranges))))
    return blake2b(encode(terms), digest_size=DIGEST_BYTES).hexdigest() + name


def list_end_entries(end: Declaration) -> Entries:
    """Return the entries for all the terms that the constraints of `end` have had, and for their own."""
    return (*end.superseded, *(build_entry(name, terms) for name, terms in end.constraints))


def get_entry_name(entry: str) -> str:
    return entry[2 * DIGEST_BYTES :]


def get_peer(document: Document, name: str) -> str:
    return split_reference(document.constraints[name].cells[1])[0]


def is_declared(document: Document, name: str, peer: str) -> bool:
    return name in document.constraints and get_peer(document, name) == peer


def select_declared(entries: Entries, document: Document, peer: str) -> Entries:
    return tuple(each for each in entries if is_declared(document, get_entry_name(each), peer))


def collect_histories(
    entries: Mapping[str, Entries], document: Document, names: Iterable[str]
) -> dict[str, Entries]:
    """Return the history of each constraint in `names`. `entries` are those of `document`."""
    histories: dict[str, list[str]] = {name: [] for name in names}
    for peer in {get_peer(document, name) for name in histories}:
        for entry in entries.get(peer, ()):
            histories.get(get_entry_name(entry), []).append(entry)
    return {name: (*each, build_entry(name, document.constraints[name])) for name, each in histories.items()}


def list_removed_names(old: Document, new: Document) -> list[str]:
    """A constraint that `new` declares on another peer counts as removed."""
    changed = find_changed_names(old.constraints, new.constraints).keys() & old.constraints.keys()
    return sorted(name for name in changed if not is_declared(new, name, get_peer(old, name)))


def list_redefined_names(old: Document, new: Document) -> list[str]:
    """Return the constraints of `new` that `old` lacks, or has with other terms."""
    changed = find_changed_names(old.constraints, new.constraints).keys() & new.constraints.keys()
    return sorted(
        name for name in changed if not have_same_terms(old.constraints.get(name), new.constraints[name])
    )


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
