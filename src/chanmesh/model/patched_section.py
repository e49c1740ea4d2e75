"""Totals over a document's large sections, which each patch updates at the cost of its own entries."""

from collections import Counter
from collections.abc import Container, Iterable, Mapping
from typing import TypeVar

import msgspec

from chanmesh.model.derived_dict import DerivedDict, derive_dict
from chanmesh.model.document import Document

EntryT = TypeVar("EntryT", bound=msgspec.Struct)

MIN_LARGE_ENTRY_COUNT = 32


class _LargeSection(DerivedDict[EntryT]):
    __slots__ = ("byte_count", "cell_counts")

    byte_count: int
    cell_counts: Counter[str]
    """For each own cell, how often the entries name it."""


def _count_bytes(entries: Mapping[str, object]) -> int:
    """Return the JSON size of `entries` without braces, and with a comma after each entry."""
    if isinstance(entries, _LargeSection):
        return entries.byte_count
    return len(msgspec.json.encode(entries)) - 1 if entries else 0


def _count_own_cells(entries: Mapping[str, object]) -> Counter[str]:
    if isinstance(entries, _LargeSection):
        return entries.cell_counts
    names: Iterable[str] = (name for entry in entries.values() for name in getattr(entry, "cells", ()))
    return Counter([name for name in names if "/" not in name])


def patch_entries(entries: dict[str, EntryT], changes: Mapping[str, EntryT | None]) -> dict[str, EntryT]:
    """Return `entries` with `changes`, in which None removes an entry."""
    if len(entries) < MIN_LARGE_ENTRY_COUNT or not changes:
        return derive_dict(entries, changes)
    removed = {name: entries[name] for name in changes if name in entries}
    added = {name: entry for name, entry in changes.items() if entry is not None}
    section = _LargeSection(entries)
    section.apply_changes(entries, changes)
    section.byte_count = _count_bytes(entries) + _count_bytes(added) - _count_bytes(removed)
    section.cell_counts = counts = _count_own_cells(entries).copy()
    counts.update(_count_own_cells(added))
    for name, count in _count_own_cells(removed).items():
        counts[name] -= count
        if not counts[name]:
            del counts[name]
    return section or {}


def collect_named_cells(entries: Mapping[str, object]) -> Container[str]:
    """Return the own cells that `entries` name."""
    return _count_own_cells(entries)


def estimate_json_bytes(document: Document) -> int:
    """Return a close upper bound on the JSON size of `document`."""
    sections = Document.__struct_fields__[1:]
    skeleton = {"operator": document.operator} | dict.fromkeys(sections, "")
    return len(msgspec.json.encode(skeleton)) + sum(
        _count_bytes(getattr(document, name)) for name in sections
    )
