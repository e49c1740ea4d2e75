"""Edits of a document as pure functions, and the merge patch between two documents."""

from collections.abc import Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value, suggest_name
from chanmesh.model.document import Document, split_reference
from chanmesh.model.parsing import apply_patch
from chanmesh.model.result import ConsentRequest

SECTIONS = ("cells", "rules", "constraints")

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
    for section in SECTIONS:
        old_entries, new_entries = get_section(old, section), get_section(new, section)
        changes: dict[str, object] = {name: None for name in old_entries if name not in new_entries}
        for name, entry in new_entries.items():
            if entry != old_entries.get(name):
                changes[name] = _replace_fields(old_entries.get(name), msgspec.to_builtins(entry))
        if changes:
            patch[section] = changes
    return patch


def _require_entry(document: Document, section: str, name: str) -> None:
    entries = get_section(document, section)
    if name not in entries:
        raise InputError(f"unknown {section[:-1]} {format_value(name)}{suggest_name(name, entries)}")


def add_entry(
    document: Document, section: str, name: str, fields: Mapping[str, object], is_replacing: bool
) -> Document:
    old = get_section(document, section).get(name)
    if old is not None and not is_replacing:
        raise InputError(f"{section[:-1]} {name!r} exists; pass --replace to overwrite it")
    return apply_patch(document, {section: {name: _replace_fields(old, fields)}})


def remove_entries(document: Document, section: str, names: Sequence[str], is_cascading: bool) -> Document:
    """With `is_cascading`, the rules and constraints that name a removed cell are removed too."""
    for name in names:
        _require_entry(document, section, name)
    patch = {section: dict.fromkeys(names)}
    if is_cascading:
        removed = set(names)
        for other, relations in (("rules", document.rules), ("constraints", document.constraints)):
            patch[other] = {
                name: None for name, rule in relations.items() if removed.intersection(rule.cells)
            }
    return apply_patch(document, patch)


def share_cell(document: Document, cell: str, operators: Iterable[str]) -> Document:
    _require_entry(document, "cells", cell)
    shared_with = [*document.cells[cell].shared_with, *operators]
    return apply_patch(document, {"cells": {cell: {"shared_with": shared_with}}})


def unshare_cell(document: Document, cell: str, operators: Sequence[str]) -> Document:
    _require_entry(document, "cells", cell)
    for name, constraint in document.constraints.items():
        neighbour = split_reference(constraint.cells[1])[0]
        if constraint.cells[0] == cell and neighbour in operators:
            raise InputError(f"constraint {name!r} shares {cell!r} with {neighbour}; remove it first")
    shared_with = document.cells[cell].shared_with
    for operator in operators:
        if operator not in shared_with:
            hint = suggest_name(operator, shared_with)
            raise InputError(f"cell {cell!r} is not shared with {format_value(operator)}{hint}")
    remaining = tuple(operator for operator in shared_with if operator not in operators)
    return replace(
        document, cells={**document.cells, cell: replace(document.cells[cell], shared_with=remaining)}
    )


def select_requests(
    requests: Sequence[ConsentRequest], operator: str, names: Sequence[str]
) -> list[ConsentRequest]:
    """Return the waiting constraints of `operator` that are in `names`, or all of them if that is empty."""
    waiting = {request.name: request for request in requests if request.operator == operator}
    if not waiting:
        hint = suggest_name(operator, (request.operator for request in requests))
        raise InputError(f"no constraint of {format_value(operator)} waits for consent{hint}")
    for name in names:
        if name not in waiting:
            hint = suggest_name(name, waiting)
            raise InputError(f"no constraint {format_value(name)} of {operator} waits for consent{hint}")
    return [waiting[name] for name in names or waiting]


def accept_requests(document: Document, requests: Iterable[ConsentRequest]) -> Document:
    """Share the cell of each request with its operator, which makes the constraint bind."""
    for request in requests:
        if request.cell not in document.cells:
            raise InputError(
                f"constraint {format_value(request.name)} of {request.operator} names the unknown cell "
                f"{format_value(request.cell)}{suggest_name(request.cell, document.cells)}"
            )
        document = share_cell(document, request.cell, [request.operator])
    return document
