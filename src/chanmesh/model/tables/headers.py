"""Finds a table's header row, and maps its headers to columns."""

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import islice

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value, suggest_name
from chanmesh.model.frequencies import UNITS_BY_FOLDED_NAME, FrequencyUnit
from chanmesh.model.input_errors import ErrorCollector
from chanmesh.model.notation import RULE_PARAMETERS, normalize_keyword
from chanmesh.model.tables.csv_files import Record
from chanmesh.model.tables.header_units import find_unit

MAX_TITLE_ROW_COUNT = 100
RANGE_END = "channels_to"
"""The column with the upper end of a range whose lower end is in `channels`."""

# For each section: the required columns, of which the first holds the entry's name, and the optional ones.
COLUMNS = {
    "constraints": (("constraint", "type", "cell", "neighbour_cell"), ("neighbour", *RULE_PARAMETERS)),
    "rules": (("rule", "type", "cells"), tuple(RULE_PARAMETERS)),
    "cells": (
        ("cell", "channels"),
        ("shared_with", "current", "locked", "retune_cost", "preferred", "window", RANGE_END),
    ),
}
FREQUENCY_COLUMNS = ("channels", RANGE_END, "current", "locked", "preferred", "distance", "tuples")
NOTE_HEADERS = ("note", "notes", "comment", "comments", "remark", "remarks", "description", "备注")
NOTES = "notes"
IGNORED = "(ignored)"

_ALL_COLUMNS = sorted({column for groups in COLUMNS.values() for group in groups for column in group})
_UNIT_ROW_LABELS = ("", "unit", "units", "单位")
_UNIT_SUFFIX = re.compile(r"(.+?)(?:_in)?(?:_|(?<![a-z]))([kmg]?hz)")
_LOWER_END = re.compile(
    r"(?<![a-z])(low(er|est)?|min(imum)?|start|from|first|bottom)(?![a-z])|起始|下限|最低"
)
_UPPER_END = re.compile(
    r"(?<![a-z])(high(er|est)?|upper|max(imum)?|end|stop|to|last|top)(?![a-z])|终止|截止|上限|最高"
)
_CHANNEL_COUNT_SUFFIX = re.compile(r"(?:_in)?_(?:channels|steps)$")


class HeaderError(InputError):
    """A table's header is missing or invalid. `texts` are those of the row that resembles one most."""

    texts: Sequence[str] = ()


def _split_unit(header: str) -> tuple[str, FrequencyUnit | None]:
    """Split "Channels (MHz)" into ("channels", "MHz")."""
    keyword = normalize_keyword(header[: limits.MAX_NAME_LENGTH]).replace("neighbor", "neighbour")
    keyword = re.sub("^channels_from(?![a-z])", "channels", keyword)
    if _CHANNEL_COUNT_SUFFIX.sub("", keyword) == "distance":
        return "distance", None
    match = _UNIT_SUFFIX.fullmatch(keyword)
    return (match[1], UNITS_BY_FOLDED_NAME[match[2]]) if match else (keyword or header.strip(), None)


def is_same_header(name: str, header: str) -> bool:
    """Return whether the option's `name` selects `header`. `name` may leave the unit out."""
    keyword, unit = _split_unit(header)
    return _split_unit(name) in ((keyword, unit), (keyword, None))


def find_layout_name(names: Iterable[str], header: str) -> str | None:
    """Return the one of a layout's `names` that selects `header`. The most exact one wins."""
    matches = (name for name in names if is_same_header(name, header))
    return min(matches, key=lambda name: (name != header, _split_unit(name)[1] is None), default=None)


@dataclass(frozen=True, slots=True)
class ColumnMapping:
    """How a planner's own headers are read."""

    renamed: Mapping[str, str] = field(default_factory=dict)
    """A header to its column, which may name a unit, as in "channels (MHz)"."""
    ignored: Sequence[str] = ()
    is_ignoring_unknown: bool = False

    def __post_init__(self) -> None:
        for header, target in self.renamed.items():
            if header in self.ignored:
                raise InputError(f"--column maps the header {header!r}, but --ignore-column skips it")
            if _split_unit(target)[0] not in (*_ALL_COLUMNS, "name", NOTES):
                hint = suggest_name(target, _ALL_COLUMNS) or f"; the columns are {', '.join(_ALL_COLUMNS)}"
                raise InputError(f"--column maps {header!r} to the unknown column {target!r}{hint}")

    def find_name(self, header: str) -> str | None:
        return find_layout_name((*self.ignored, *self.renamed), header)

    def map_header(self, header: str) -> tuple[str, FrequencyUnit | None]:
        """Return the column that `header` names, not yet validated, and its unit."""
        keyword, unit = _split_unit(header)
        if (name := self.find_name(header)) is None:
            return (NOTES, None) if keyword in NOTE_HEADERS else (keyword, unit)
        if name not in self.renamed:
            return IGNORED, None
        column, target_unit = _split_unit(self.renamed[name])
        if column in FREQUENCY_COLUMNS:
            unit = find_unit(header)
        if unit and target_unit and unit != target_unit:
            raise InputError(f"the header {header!r} has the unit {unit}, but --column gives {target_unit}")
        return column, unit or target_unit

    def counts_channels(self, header: str) -> bool:
        """Return whether `header`, or the column that it is mapped to, ends as "distance (channels)" does."""
        target = self.renamed.get(self.find_name(header) or "", "")
        return any(_CHANNEL_COUNT_SUFFIX.search(normalize_keyword(text)) for text in (header, target))


@dataclass(frozen=True, slots=True)
class Header:
    number: int
    section: str
    texts: list[str]
    columns: list[str]
    """For each of `texts`: its column, `NOTES`, `IGNORED`, or "" if the text is empty."""
    units: dict[str, FrequencyUnit]
    counts_channels: bool
    """Whether the header of `distance` states that it is a difference of channel numbers."""

    def list_missing_columns(self) -> list[str]:
        return [column for column in COLUMNS[self.section][0] if column not in self.columns]

    def get_score(self) -> tuple[int, int]:
        """Return a key that is greater for a row that resembles a header more."""
        required, optional = COLUMNS[self.section]
        return len({*required, *optional}.intersection(self.columns)), -len(self.list_missing_columns())


def _mark_range_end(texts: Sequence[str], columns: list[str]) -> None:
    """Read two columns of `channels` as one range, if their headers name its lower and its upper end."""
    if columns.count("channels") == 2:
        indices = [index for index, column in enumerate(columns) if column == "channels"]
        for low, high in (indices, indices[::-1]):
            words = [re.sub("(?<=[a-z])(?=[A-Z])", " ", texts[index]).casefold() for index in (low, high)]
            if _LOWER_END.search(words[0]) and _UPPER_END.search(words[1]) and RANGE_END not in columns:
                columns[high] = RANGE_END


def _list_candidates(record: Record, mapping: ColumnMapping) -> Iterable[Header]:
    """Yield `record` as the header of each section."""
    number, texts = record[0], record[1][: limits.MAX_COLUMN_COUNT]
    mapped = [mapping.map_header(text) for text in texts]
    for section, (required, optional) in COLUMNS.items():
        aliases = ("name", "id", f"{required[0]}_name", f"{required[0]}_id")
        columns = [column for column, _ in mapped]
        _mark_range_end(texts, columns)
        if required[0] not in columns:
            columns = [required[0] if column in aliases else column for column in columns]
        if mapping.is_ignoring_unknown:
            known = (*required, *optional, NOTES, "")
            columns = [column if column in known else IGNORED for column in columns]
        units = {column: unit for column, (_, unit) in zip(columns, mapped, strict=True) if unit}
        counts_channels = "distance" in columns and mapping.counts_channels(texts[columns.index("distance")])
        yield Header(number, section, texts, columns, units, counts_channels)


def find_header(records: Mapping[str, Iterable[Record]], mapping: ColumnMapping) -> tuple[str, Header]:
    """Return the delimiter and the valid header of a table. `records` has the rows under each delimiter.

    The header is the first row with all required columns of a section. The error describes the closest row.
    """
    closest: Header | None = None
    widest: list[str] = []
    for delimiter, rows in records.items():
        for record in islice(rows, MAX_TITLE_ROW_COUNT):
            texts = list(filter(None, record[1]))
            widest = max(widest, texts, key=len)
            for header in _list_candidates(record, mapping) if len(texts) > 1 else ():
                if not header.list_missing_columns():
                    _check_header(header)
                    return delimiter, header
                if header.get_score() > (closest.get_score() if closest else (0, 0)):
                    closest = header
    if closest is not None:
        _check_header(closest)
    remedy = "map your own headers with --column HEADER=COLUMN"
    if len(widest) == 1 or not any(text[0].isalpha() for text in widest):
        remedy = "pass --cell NAME to read the file as the channels of one cell"
    error = HeaderError(f"{describe_missing_header()}, got {format_value(widest)}; {remedy}")
    error.texts = widest[: limits.MAX_COLUMN_COUNT]
    raise error


def describe_missing_header() -> str:
    choices = "; ".join(f"{section}: {', '.join(required)}" for section, (required, _) in COLUMNS.items())
    return f"no header row found; expected the columns of one table ({choices})"


def has_column_names(texts: Iterable[str], mapping: ColumnMapping) -> bool:
    """Return whether `texts` name at least two columns."""
    return len({mapping.map_header(text)[0] for text in texts}.intersection(_ALL_COLUMNS)) > 1


def apply_unit_row(header: Header, record: Record) -> Header | None:
    """Return `header` with the units in `record`, the row below it, or None if that is no row of units."""
    number, values = record
    units = dict(header.units)
    has_unit = False
    for text, column, value in zip(header.texts, header.columns, values, strict=False):
        keyword = normalize_keyword(value).removeprefix("in_")
        if column in (NOTES, IGNORED) or value == text or keyword in _UNIT_ROW_LABELS:
            continue
        if (unit := UNITS_BY_FOLDED_NAME.get(keyword)) is None:
            return None
        if units.setdefault(column, unit) != unit:
            raise InputError(
                f"row {number}: the unit is {unit}, but {format_value(text)} has {units[column]}"
            )
        has_unit = True
    if not has_unit:
        return None
    header = replace(header, number=number, units=units)
    _check_header(header)
    return header


def _describe_header_errors(header: Header) -> Iterator[str]:
    required, optional = COLUMNS[header.section]
    known, has_unknown = (*required, *optional), False
    for index, (text, column) in enumerate(zip(header.texts, header.columns, strict=True)):
        if column in ("", NOTES, IGNORED):
            continue
        if column not in known:
            has_unknown, hint = True, suggest_name(column, known) or f"; expected {', '.join(known)}."
            yield (
                f"unknown column {format_value(text)} in a table of {header.section}{hint} "
                "Map it with --column, or pass --ignore-column or --ignore-other-columns"
            )
        elif column in header.columns[:index]:
            hint = f"; if it ends a range, map it to {RANGE_END}" * (column == "channels")
            yield f"duplicate column {column!r}{hint}"
        elif column in header.units and column not in FREQUENCY_COLUMNS:
            yield f"the header {format_value(text)} has a unit, but {column} takes none"
    for column in () if has_unknown else header.list_missing_columns():
        yield f"a table of {header.section} needs the column {column!r}"


def _check_header(header: Header) -> None:
    errors = [HeaderError(f"row {header.number}: {text}") for text in _describe_header_errors(header)]
    for error in errors:
        error.texts = header.texts
    ErrorCollector(errors).raise_errors()
