"""Lets a merge patch give channels and distances as text, such as "409.875 MHz", in place of numbers."""

from collections.abc import Callable
from typing import Any

import msgspec

from chanmesh.model.band_plan import BandPlan
from chanmesh.model.diagnostics import format_value
from chanmesh.model.document import Document
from chanmesh.model.notation import NumberFormat, build_relation, parse_channel, parse_channels
from chanmesh.model.parsing import apply_patch, prefix_errors

_Fields = dict[str, Any]


def _convert_cell(fields: _Fields, saved: object, numbers: NumberFormat) -> _Fields:
    converted = dict(fields)
    for name, value in fields.items():
        if name in ("current", "locked") and isinstance(value, str):
            converted[name] = parse_channel(name, value, numbers)
        elif name in ("channels", "preferred") and isinstance(value, str):
            converted[name] = parse_channels(value, numbers, name)
        elif name in ("channels", "preferred") and isinstance(value, list):
            converted[name] = [
                parse_channel(name, item, numbers) if isinstance(item, str) else item for item in value
            ]
    return converted


def _convert_relation(fields: _Fields, saved: object, numbers: NumberFormat) -> _Fields:
    texts = {name: fields[name] for name in ("distance", "tuples") if isinstance(fields.get(name), str)}
    if not texts:
        return fields
    if isinstance(fields.get("direction"), str):
        texts["direction"] = fields["direction"]
    type_name = fields.get("type", msgspec.to_builtins(saved or {}).get("type"))
    converted = build_relation(str(type_name), (), texts, numbers)
    return fields | {name: value for name, value in converted.items() if name not in ("type", "cells")}


_CONVERTERS: dict[str, Callable[[_Fields, object, NumberFormat], _Fields]] = {
    "cells": _convert_cell,
    "rules": _convert_relation,
    "constraints": _convert_relation,
}


def _count_converted_channels(fields: _Fields, converted: _Fields) -> int:
    names = (name for name in ("channels", "preferred") if isinstance(fields.get(name), str))
    return sum(len(converted[name]) for name in names if not isinstance(converted[name], str))


def apply_text_patch(
    document: Document,
    patch: object,
    plan: BandPlan | None,
    check_channel_count: Callable[[int], None] = lambda channel_count: None,
) -> Document:
    """Return `apply_patch` of `patch` with its texts converted. That function refuses a malformed patch.

    A short text can name many channels, so `check_channel_count` gets their total after each such entry.
    """
    if not isinstance(patch, dict):
        return apply_patch(document, patch)
    converted, numbers, channel_count = dict(patch), NumberFormat(plan), 0
    for section, convert_entry in _CONVERTERS.items():
        if isinstance(entries := patch.get(section), dict):
            converted[section] = dict(entries)
            for name, fields in entries.items():
                if isinstance(fields, dict):
                    with prefix_errors(f"{section[:-1]} {format_value(name)}"):
                        saved = getattr(document, section).get(name)
                        entry = converted[section][name] = convert_entry(fields, saved, numbers)
                    if added_count := _count_converted_channels(fields, entry):
                        channel_count += added_count
                        check_channel_count(channel_count)
    return apply_patch(document, converted)
