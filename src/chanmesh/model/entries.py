"""A document as a set of named entries, which revisions change one by one."""

from collections.abc import Iterable, Iterator

from msgspec import Struct
from msgspec.structs import replace

from chanmesh.model.derived_dict import derive_dict, find_changed_names
from chanmesh.model.document import Document

ENTRY_SECTIONS = ("cells", "rules", "constraints", "accepted", "declined")

EntryKey = str
"""The section and the name of an entry, such as "rules.r1" or "accepted.birch/k"."""


def split_entry_key(key: EntryKey) -> tuple[str, str]:
    section, _, name = key.partition(".")
    return section, name


def find_entry(document: Document, key: EntryKey) -> Struct | None:
    section, name = split_entry_key(key)
    entry: Struct | None = getattr(document, section).get(name)
    return entry


def iterate_changed_entries(old: Document, new: Document) -> Iterator[EntryKey]:
    """Yield the added, edited and removed entries. For a recent ancestor, the cost is that of the changes."""
    for section in ENTRY_SECTIONS:
        for name in find_changed_names(getattr(old, section), getattr(new, section)):
            yield f"{section}.{name}"


def replace_entries(document: Document, keys: Iterable[EntryKey], source: Document) -> Document:
    """Return `document` with the entries `keys` as in `source`, and without those that `source` lacks."""
    changes: dict[str, dict[str, Struct | None]] = {}
    for key in keys:
        section, name = split_entry_key(key)
        changes.setdefault(section, {})[name] = find_entry(source, key)
    sections = {section: derive_dict(getattr(document, section), each) for section, each in changes.items()}
    return replace(document, **sections) if sections else document


def are_acceptances(keys: Iterable[EntryKey], document: Document) -> bool:
    """Return whether each of `keys` is an acceptance of `document`, or the refusal that one replaces."""
    names = map(split_entry_key, keys)
    return all(section in ("accepted", "declined") and name in document.accepted for section, name in names)
