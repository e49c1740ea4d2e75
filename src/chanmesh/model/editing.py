"""Edits of a document as pure functions, and the merge patch between two documents."""

from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value, suggest_name
from chanmesh.model.document import Document
from chanmesh.model.observation import collect_observed
from chanmesh.model.parsing import apply_patch
from chanmesh.model.rules import Rule

SECTIONS = ("cells", "rules", "constraints")
CONSENT_SECTIONS = ("accepted", "declined")

Patch = dict[str, dict[str, object]]


def get_section(document: Document, section: str) -> Mapping[str, msgspec.Struct]:
    entries: Mapping[str, msgspec.Struct] = getattr(document, section)
    return entries


def _replace_fields(old: msgspec.Struct | None, fields: Mapping[str, object]) -> dict[str, object]:
    """Return the merge patch that turns the entry `old` into exactly `fields`."""
    return {**dict.fromkeys(() if old is None else msgspec.to_builtins(old)), **fields}


def create_patch(old: Document, new: Document) -> Patch:
    """Return the merge patch that turns `old` into `new`. It is empty if they are equal."""
    patch: Patch = {}
    for section in (*SECTIONS, *CONSENT_SECTIONS):
        old_entries, new_entries = get_section(old, section), get_section(new, section)
        changes: dict[str, object] = {name: None for name in old_entries if name not in new_entries}
        for name, entry in new_entries.items():
            if entry != old_entries.get(name):
                changes[name] = _replace_fields(old_entries.get(name), msgspec.to_builtins(entry))
        if changes:
            patch[section] = changes
    return patch


def require_entry(document: Document, section: str, name: str) -> None:
    entries = get_section(document, section)
    if name not in entries:
        raise InputError(
            f"unknown {section.removesuffix('s')} {format_value(name)}{suggest_name(name, entries)}"
        )


def add_entry(
    document: Document, section: str, name: str, fields: Mapping[str, object], is_replacing: bool
) -> Document:
    old = get_section(document, section).get(name)
    if old is not None and not is_replacing:
        raise InputError(f"{section.removesuffix('s')} {name!r} exists; pass --replace to overwrite it")
    return apply_patch(document, {section: {name: _replace_fields(old, fields)}})


def remove_entries(document: Document, section: str, names: Sequence[str], is_cascading: bool) -> Document:
    """A removed cell takes its acceptances with it and, with `is_cascading`, its rules and constraints.

    Its refusals stay, because their end would tell the neighbour that the name was a cell.
    """
    for name in names:
        require_entry(document, section, name)
    patch = {section: dict.fromkeys(names)}
    if section == "cells":
        removed = set(names)
        for other in ("rules", "constraints", "accepted") if is_cascading else ("accepted",):
            relations: Mapping[str, Rule] = getattr(document, other)
            patch[other] = {
                name: None for name, rule in relations.items() if removed.intersection(rule.cells)
            }
    return apply_patch(document, patch)


def refresh_current_channels(document: Document, channels: Mapping[str, int]) -> Document:
    """Return `document` with each outdated `current` replaced, so that a copy of it retunes no cell."""
    channels = {**channels, **collect_observed(document)}
    cells = {
        name: cell if cell.current is None else replace(cell, current=channels.get(name, cell.current))
        for name, cell in document.cells.items()
    }
    return replace(document, cells=cells)


def update_cells(document: Document, fields_by_cell: Mapping[str, Mapping[str, object]]) -> Document:
    """Set fields of existing cells. None restores a field's default."""
    for name in fields_by_cell:
        require_entry(document, "cells", name)
    return apply_patch(document, {"cells": dict(fields_by_cell)})
