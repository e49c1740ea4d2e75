"""Turns a CSV file or a workbook into tables: rows of text by column, not yet parsed."""

import re
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass
from itertools import chain, dropwhile
from pathlib import Path

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.notation import convert_full_width
from chanmesh.model.parsing import check_entry_count, prefix_errors
from chanmesh.model.tables.csv_files import DELIMITERS, Record, decode_csv, read_records
from chanmesh.model.tables.headers import (
    COLUMNS,
    IGNORED,
    MAX_TITLE_ROW_COUNT,
    NOTES,
    ColumnMapping,
    Header,
    apply_unit_row,
    describe_missing_header,
    find_header,
    has_column_names,
)
from chanmesh.model.tables.layouts import is_one_channel, join_channel_columns, merge_row_fields
from chanmesh.model.tables.number_formats import UNREADABLE

WORKBOOK_SUFFIXES = (".xlsx", ".xlsm")
TABLE_SUFFIXES = (".csv", ".tsv", ".txt", *WORKBOOK_SUFFIXES)
NO_MAPPING = ColumnMapping()

_SUMMARY_NAME = re.compile(
    r"((grand |sub-?)?totals?|sum|summe|gesamt|totale|totaal|итого|всего|[合总總総小共]\s*[计計]|总数|汇总)"
    r"\s*(:.*|\(.*\))?"
)
_CHANNEL_LIST = re.compile(r"[0-9][-0-9]*")
_ERROR_VALUE = re.compile(r"#(N/A|NAME\?|(REF|VALUE|DIV/0|NUM|NULL|SPILL|CALC|UNCALCULATED)!)")


@dataclass(frozen=True, slots=True)
class Row:
    source: str
    """The file and row number, for error messages."""
    name: str
    fields: dict[str, str]
    header: Header


@dataclass(frozen=True, slots=True)
class Table:
    header: Header
    rows: list[Row]


def _check_unquoted_list(columns: Sequence[str], values: Sequence[str], hint: str) -> None:
    """An unquoted "1-5,9" continues in the next column, where it can be a valid value."""
    for index, column in enumerate(columns[:-1]):
        if column not in ("channels", "preferred") or index + 1 >= len(values):
            continue
        following, value = columns[index + 1], values[index + 1]
        is_shifted = len(values) > len(columns) and value[:1].isdigit()
        if is_shifted or (following in ("shared_with", NOTES) and _CHANNEL_LIST.fullmatch(value)):
            name = f"column {index + 2}" if following in ("", IGNORED) else following
            raise InputError(f"{name} is {format_value(value)}, which looks like a part of {column}{hint}")


def _map_fields(columns: Sequence[str], values: Sequence[str], delimiter: str) -> dict[str, str]:
    """Return `values` by column, without the ignored ones. `delimiter` is empty for a workbook."""
    fields = {column: "" for column in columns if column not in ("", NOTES, IGNORED)}
    hint = f"; put a list that contains {delimiter!r} in quotation marks" if delimiter else ""
    for index, value in enumerate(values):
        column = columns[index] if index < len(columns) else ""
        if value and not column:
            raise InputError(f"column {index + 1} has the value {format_value(value)} but no name{hint}")
        if column in fields:
            if _ERROR_VALUE.fullmatch(value):
                raise InputError(
                    f"{column} is {value!r}: its formula has no value; recalculate and save the file"
                )
            if value == UNREADABLE:
                raise InputError(
                    f"{column} has a number format with conditions or with text between the digits; "
                    "format it as General or as text"
                )
            fields[column] = value
    if delimiter:
        _check_unquoted_list(columns, values, hint)
    return fields


def _build_row(header: Header, values: Sequence[str], delimiter: str, source: str) -> Row:
    required = COLUMNS[header.section][0]
    if header.section == "cells":
        values = join_channel_columns(header.columns, values, is_workbook=not delimiter)
    fields = _map_fields(header.columns, values, delimiter)
    name = fields[required[0]]
    for label in {name, values[0]}:
        if _SUMMARY_NAME.fullmatch(convert_full_width(label).casefold()):
            raise InputError(f"{format_value(label)} looks like a summary row; delete or rename it")
    for column in required:
        if not fields[column]:
            raise InputError(f"{column} is empty in {format_value(list(filter(None, values)))}")
    return Row(source, name, fields, header)


def _build_table(header: Header, records: Iterable[Record], delimiter: str, source: str) -> Table:
    body = dropwhile(lambda record: record[0] <= header.number, records)
    header_rows = [header.texts]
    first = next(body, None)
    if first is not None and (with_units := apply_unit_row(header, first)):
        header = with_units
        header_rows.append(first[1])
    rows: list[Row] = []
    channel_rows: dict[str, tuple[Row, list[str]]] = {}
    for number, values in chain([first] if first else [], body):
        if values in header_rows:
            continue
        with prefix_errors(f"row {number}"):
            row = _build_row(header, values, delimiter, f"{source}: row {number}")
            first_row = row
            if is_one_channel(row.fields.get("channels", "")):
                first_row, channels = channel_rows.setdefault(row.name, (row, []))
                channels.append(row.fields["channels"])
                merge_row_fields(first_row.fields, row.fields)
            if first_row is row:
                rows.append(row)
                check_entry_count(header.section, len(rows))
    for row, channels in channel_rows.values():
        row.fields["channels"] = "\n".join(channels)
    return Table(header, rows)


def parse_table(text: str, source: str, mapping: ColumnMapping = NO_MAPPING) -> Table:
    """Return the table in the CSV `text`."""
    with prefix_errors(source):
        candidates = {delimiter: read_records(text, delimiter, False) for delimiter in DELIMITERS}
        delimiter, header = find_header(candidates, mapping)
        return _build_table(header, read_records(text, delimiter, True), delimiter, source)


def _parse_sheet(records: Sequence[Record], source: str, mapping: ColumnMapping) -> Table:
    with prefix_errors(source):
        try:
            _, header = find_header({"": records}, mapping)
        except InputError as error:
            raise InputError(f"{error}. --sheet selects the sheets to read") from None
        return _build_table(header, records, "", source)


def _parse_single_column(records: Sequence[Record], source: str, mapping: ColumnMapping) -> Table | None:
    """Return the table of a sheet whose rows are lines of CSV text, or None for a sheet of prose."""
    lines = {number: "".join(values) for number, values in records}
    start = "\n".join(list(lines.values())[:MAX_TITLE_ROW_COUNT])
    if not has_column_names(re.split(f"[\n{DELIMITERS}]", start), mapping):
        return None
    text = "\n".join(lines.get(number, "") for number in range(1, max(lines) + 1))
    return parse_table(text, source, mapping)


def _read_bytes(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            content = file.read(limits.MAX_DOCUMENT_BYTES + 1)
    except OSError as error:
        raise InputError(f"cannot read the file: {error.strerror}") from None
    if len(content) > limits.MAX_DOCUMENT_BYTES:
        raise InputError(f"the file exceeds the limit of {limits.MAX_DOCUMENT_BYTES} bytes")
    return content


def load_tables(
    path: Path,
    mapping: ColumnMapping = NO_MAPPING,
    encoding: str = "UTF-8",
    sheet_names: Collection[str] = (),
    report_skipped: Callable[[str], object] = lambda source: None,
) -> list[Table]:
    """Return the table of a CSV file in `encoding`, or one for each of `sheet_names` of a workbook.

    Without `sheet_names`, every sheet is read. A sheet of prose, with one value in each row, is skipped and
    passed to `report_skipped`.
    """
    if path.suffix.lower() not in WORKBOOK_SUFFIXES:
        with prefix_errors(str(path)):
            text = decode_csv(_read_bytes(path), encoding)
        return [parse_table(text, str(path), mapping)]
    from chanmesh.model.tables.workbooks import read_workbook

    with prefix_errors(str(path)):
        sheets = read_workbook(_read_bytes(path), sheet_names)
        if not sheets:
            raise InputError("every sheet is empty")
    tables = []
    for title, records in sheets.items():
        source = f"{path}: sheet {title!r}"
        if any(sum(map(bool, values)) > 1 for _, values in records):
            tables.append(_parse_sheet(records, source, mapping))
        elif table := _parse_single_column(records, source, mapping):
            tables.append(table)
        else:
            report_skipped(source)
    if not tables:
        raise InputError(f"{path}: {describe_missing_header()}, got at most one value in each row")
    return tables
