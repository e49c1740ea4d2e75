"""The compact text notation of entries, as typed in a spreadsheet or on the command line."""

import re
from collections.abc import Iterable, Mapping
from itertools import groupby

import msgspec

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.parsing import RULE_TYPES
from chanmesh.model.rules import Rule

_DASH = re.compile(r"\s*(?:[-\N{EN DASH}\N{EM DASH}\N{MINUS SIGN}]|\.\.)\s*")
_INTEGER = re.compile(r"([0-9]{1,18})(?:[.,]00?)?")
_CHANNEL_RANGE = re.compile(r"([0-9]{1,18})(?:\.00?|-([0-9]{1,18}))?")
_DATE = re.compile(r"\d+([-/.])\d+\1\d+.*|\d+[-/. ]+[^\W\d]{3,}.*|[^\W\d]{3}[-/. ]+\d+.*|\d+/\d+")
_BRACKETED_ROW = re.compile(r"[(\[]([^()\[\]]*)[)\]]")

RULE_PARAMETERS: dict[str, object] = {
    field.name: field.type
    for cls in RULE_TYPES.values()
    for field in msgspec.structs.fields(cls)
    if field.name != "cells"
}
"""The fields of all rule types, apart from `cells`, with their types: an integer or a table of channels."""


def normalize_keyword(text: str) -> str:
    """Fold the letter case and word separators of a column name or a rule type."""
    return "_".join(re.findall(r"[^\W_]+", text.casefold()))


def parse_integer(field: str, text: str) -> int:
    match = _INTEGER.fullmatch(text.strip())
    if match is None:
        raise InputError(f"{field} is {format_value(text)}; expected a non-negative integer, in digits only")
    return int(match[1])


def parse_channels(text: str) -> list[int]:
    """Expand a list of channels and inclusive ranges, such as "1-5,9"."""
    channels: dict[int, None] = {}
    for part in dict.fromkeys(re.findall(r"[^\s,;|]+", _DASH.sub("-", " ".join(text.strip("[]").split())))):
        match = _CHANNEL_RANGE.fullmatch(part)
        if match is None:
            hint = "expected integers and ranges such as 1-5,9"
            if _DATE.fullmatch(text[:64]):
                hint = "the spreadsheet seems to have converted a range to a date; format the column as text"
            raise InputError(f"channels is {format_value(text)}: {hint}")
        first, last = int(match[1]), int(match[2] or match[1])
        if first > last:
            raise InputError(f"channels is {format_value(text)}: the range {part} is descending")
        if last - first < limits.MAX_CHANNEL_COUNT:
            channels.update(dict.fromkeys(range(first, last + 1)))
        if max(last - first + 1, len(channels)) > limits.MAX_CHANNEL_COUNT:
            raise InputError(f"channels is {format_value(text)}: the limit is {limits.MAX_CHANNEL_COUNT}")
    return list(channels)


def format_channels(channels: Iterable[int]) -> str:
    parts: list[str] = []
    for _, run in groupby(enumerate(sorted(channels)), key=lambda pair: pair[1] - pair[0]):
        values = [channel for _, channel in run]
        parts += [f"{values[0]}-{values[-1]}"] if len(values) > 2 else map(str, values)
    return ",".join(parts)


def parse_tuples(field: str, text: str) -> list[list[int]]:
    """Parse "1 2; 3 4" or "(1,2), (3,4)"."""
    rows = _BRACKETED_ROW.findall(text)
    if not rows or _BRACKETED_ROW.sub("", text).strip("[](),; \n"):
        rows = re.split(r"[;|\n]", text)
    return [
        [parse_integer(f"a channel of {field}", part) for part in re.findall(r"[^\s,]+", row)]
        for row in rows
        if row.strip()
    ]


def split_cell_names(text: str) -> list[str]:
    return [name.strip() for name in re.split(r"[,;\n]", text) if name.strip()]


def split_operator_names(text: str) -> list[str]:
    return re.findall(r"[^\s,;|]+", text)


def build_relation(type_name: str, cells: Iterable[str], parameters: Mapping[str, str]) -> dict[str, object]:
    """Return a rule or constraint as builtins, not yet validated. Empty `parameters` are left out."""
    fields: dict[str, object] = {"type": normalize_keyword(type_name), "cells": list(cells)}
    for name, text in parameters.items():
        if text:
            fields[name] = (parse_integer if RULE_PARAMETERS[name] is int else parse_tuples)(name, text)
    return fields


def describe_relation(relation: Rule) -> str:
    """Return the type and parameters, such as "separation, distance 2"."""
    parts = [str(relation.__struct_config__.tag)]
    for name, value in msgspec.structs.asdict(relation).items():
        if isinstance(value, int):
            parts.append(f"{name} {value}")
        elif name != "cells":
            rows = "; ".join(" ".join(map(str, row)) for row in value)
            parts.append(f"{name} {rows}" if 0 < len(value) <= 4 else f"{len(value)} {name}")
    return ", ".join(parts)
