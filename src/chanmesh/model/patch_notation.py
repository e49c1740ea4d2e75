"""Lets a merge patch give channels and distances as text, such as "409.875 MHz", in place of numbers."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import msgspec

from chanmesh.errors import InputError
from chanmesh.model.band_plan import BandPlan, add_frequencies
from chanmesh.model.diagnostics import format_value
from chanmesh.model.document import Document
from chanmesh.model.input_errors import ErrorCollector
from chanmesh.model.notation import NumberFormat, build_relation, parse_channel, parse_channels
from chanmesh.model.parsing import apply_patch, check_entry_count, prefix_errors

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
    type_name = fields.get("type", saved.__struct_config__.tag if isinstance(saved, msgspec.Struct) else None)
    cells = fields.get("cells", getattr(saved, "cells", ()))
    converted = build_relation(
        str(type_name), cells if isinstance(cells, list | tuple) else (), texts, numbers
    )
    if "tuples" in texts and "ranges" not in fields:
        converted.setdefault("ranges", None)  # The text has all rows.
    return fields | {name: value for name, value in converted.items() if name not in ("type", "cells")}


_CONVERTERS: dict[str, Callable[[_Fields, object, NumberFormat], _Fields]] = {
    "cells": _convert_cell,
    "rules": _convert_relation,
    "constraints": _convert_relation,
}


def _count_converted_channels(fields: _Fields, converted: _Fields) -> int:
    names = (name for name in ("channels", "preferred") if isinstance(fields.get(name), str))
    return sum(len(converted[name]) for name in names if not isinstance(converted[name], str))


@dataclass(eq=False)
class TextPatch:
    """A merge patch whose texts are converted once, however often it is applied."""

    _patch: object
    _plan: BandPlan | None
    _check_channel_count: Callable[[int], None] = lambda channel_count: None
    """A short text can name many channels, so this gets their total after each such entry."""

    def __post_init__(self) -> None:
        self._converted: dict[tuple[str, str, type], _Fields] = {}
        self._channel_count = 0

    def apply_to(self, document: Document) -> Document:
        """Return `apply_patch` of the converted patch. That function refuses a malformed patch."""
        if not isinstance(patch := self._patch, dict):
            return apply_patch(document, patch)
        sections = [section for section in _CONVERTERS if isinstance(patch.get(section), dict)]
        for section in sections:
            names = getattr(document, section)
            growth = sum([(fields is not None) - (name in names) for name, fields in patch[section].items()])
            check_entry_count(section, len(names) + growth)
        converted: dict[str, _Fields] = {section: {} for section in sections}
        errors = ErrorCollector()
        for section, entries in converted.items():
            for name, fields in patch[section].items():
                try:
                    entries[name] = self._convert_entry(document, section, name, fields)
                except InputError as error:
                    errors.add_error(error)
        errors.raise_errors()
        try:
            return apply_patch(document, patch | converted)
        except InputError as error:
            raise add_frequencies(error, self._plan) from None

    def _convert_entry(self, document: Document, section: str, name: str, fields: object) -> object:
        if not isinstance(fields, dict):
            return fields
        saved = getattr(document, section).get(name)
        if (key := (section, name, type(saved))) not in self._converted:
            if isinstance(text := fields.get("tuples"), str):
                self._add_channels(min(len(text) // 2, sum(map(text.count, " ,;|\n")) + 1))
            with prefix_errors(f"{section[:-1]} {format_value(name)}"):
                entry = _CONVERTERS[section](fields, saved, NumberFormat(self._plan).keep_channels(saved))
            self._add_channels(_count_converted_channels(fields, entry))
            self._converted[key] = entry
        return self._converted[key]

    def _add_channels(self, channel_count: int) -> None:
        if channel_count:
            self._channel_count += channel_count
            self._check_channel_count(self._channel_count)


def apply_text_patch(document: Document, patch: object, plan: BandPlan | None) -> Document:
    return TextPatch(patch, plan).apply_to(document)
