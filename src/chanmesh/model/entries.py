"""A document as a set of named entries, which revisions change one by one."""

from collections.abc import Iterator

from msgspec import Struct

from chanmesh.model.derived_dict import find_changed_names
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
