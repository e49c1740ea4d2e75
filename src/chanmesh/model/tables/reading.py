"""Turns a CSV file or a workbook into tables: rows of text by column, not yet parsed."""

import re
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import chain, takewhile, zip_longest
from pathlib import Path

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.notation import convert_full_width
from chanmesh.model.parsing import check_entry_count, prefix_errors
from chanmesh.model.tables import misreadings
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
from chanmesh.model.tables.layouts import RowJoiner, is_one_channel, join_channel_columns, merge_row_fields
from chanmesh.model.tables.number_formats import UNREADABLE, GroupedNumber

WORKBOOK_SUFFIXES = (".xlsx", ".xlsm")
TABLE_SUFFIXES = (".csv", ".tsv", ".txt", *WORKBOOK_SUFFIXES)
NO_MAPPING = ColumnMapping()

_ERROR_VALUE = re.compile(r"#(N/A|NAME\?|(REF|VALUE|DIV/0|NUM|NULL|SPILL|CALC|UNCALCULATED)!)")


@dataclass(frozen=True, slots=True)
class Row:
    source: str
    """The file and row number, for error messages."""
    name: str
    fields: dict[str, str]
    header: Header
    note_after_cells: str
    channel_texts: list[str] = field(default_factory=list)
    """The parts of `channels`, if it joins rows that each seem to have one channel."""


@dataclass(frozen=True, slots=True)
class Table:
    header: Header
    rows: list[Row]
    source: str
    grouped_numbers: dict[int, str]
    """For each row that has one: a workbook's number with thousands separators."""
    has_title: bool
    """Whether any row is above the header."""
    notices: list[str]
    """Sentences about readings that the table's author should check."""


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
                    f"{column} has a number format that hides it, or has conditions or text between "
                    "the digits; format it as General or as text"
                )
            fields[column] = value
    return fields


def _build_row(header: Header, values: Sequence[str], delimiter: str, source: str, labels: set[str]) -> Row:
    """`labels` has the folded names and first values of the earlier rows, and gains those of this one."""
    required = COLUMNS[header.section][0]
    if header.section == "cells":
        values = join_channel_columns(header.columns, values, is_workbook=not delimiter)
    fields = _map_fields(header.columns, values, delimiter)
    note = ""
    if delimiter:
        misreadings.check_split_values(header, values, delimiter)
        note = misreadings.find_note_after_cells(header.columns, values, delimiter)
    misreadings.check_converted_names(fields)
    name = fields[required[0]]
    if not delimiter and not labels and name == header.texts[header.columns.index(required[0])]:
        raise InputError(f"{format_value(name)} repeats the header; give the header one row, and unmerge it")
    for label in (name, values[0]):
        # A subtotal of rules or constraints lacks a required value.
        misreadings.check_summary_label(label, labels if header.section == "cells" else None)
    labels.update(convert_full_width(label).casefold() for label in (name, values[0]))
    for column in required:
        if not fields[column]:
            raise InputError(f"{column} is empty in {format_value(list(filter(None, values)))}")
    return Row(source, str(name), {column: str(text) for column, text in fields.items()}, header, note)


def _build_table(
    header: Header, records: Iterable[Record], delimiter: str, source: str, mapping: ColumnMapping
) -> Table:
    body = iter(records)
    # This also consumes the header's row.
    titles = list(takewhile(lambda record: record[0] < header.number, body))
    misreadings.check_title_rows(header, titles, mapping)
    header_rows = [header.texts]
    with prefix_errors(f"row {header.number}"):
        misreadings.check_styles(header, header.texts)
    first = next(body, None)
    if first is not None and (with_units := apply_unit_row(header, first)):
        header = with_units
        header_rows.append(first[1])
    rows: list[Row] = []
    channel_rows: dict[str, Row] = {}
    labels: set[str] = set()
    grouped_numbers: dict[int, str] = {}
    joiner = RowJoiner(header)
    for number, values in chain([first] if first else [], body):
        if not delimiter:
            with prefix_errors(f"row {number}"):
                misreadings.check_styles(header, values)
        if values in header_rows:
            continue
        for column, value in zip_longest(header.columns, values):
            if isinstance(value, GroupedNumber) and column not in (NOTES, IGNORED):
                grouped_numbers[number] = str(value)
        with prefix_errors(f"row {number}"):
            row = _build_row(header, values, delimiter, f"{source}: row {number}", labels)
            first_row = row
            if is_one_channel(row.fields.get("channels", "")):
                first_row = channel_rows.setdefault(row.name, row)
                joiner.add_row(row.name, number, values)
                first_row.channel_texts.append(row.fields["channels"])
                merge_row_fields(first_row.fields, row.fields)
            if first_row is row:
                rows.append(row)
                check_entry_count(header.section, len(rows))
    for row in channel_rows.values():
        row.fields["channels"] = "\n".join(row.channel_texts)
    row_fields = [row.fields for row in rows]
    misreadings.check_title_units(header, titles, row_fields)
    notices = [f"{source}: {joiner.notice}"] if joiner.notice else []
    return Table(header, rows, source, grouped_numbers, bool(titles), notices)


def parse_table(text: str, source: str, mapping: ColumnMapping = NO_MAPPING) -> Table:
    """Return the table in the CSV `text`."""
    with prefix_errors(source):
        candidates = {delimiter: read_records(text, delimiter, False) for delimiter in DELIMITERS}
        delimiter, header = find_header(candidates, mapping)
        return _build_table(header, read_records(text, delimiter, True), delimiter, source, mapping)


def _parse_sheet(records: Sequence[Record], source: str, mapping: ColumnMapping) -> Table:
    with prefix_errors(source):
        try:
            _, header = find_header({"": records}, mapping)
        except InputError as error:
            raise InputError(f"{error}. --sheet selects the sheets to read") from None
        return _build_table(header, records, "", source, mapping)


def _parse_single_column(records: Sequence[Record], source: str, mapping: ColumnMapping) -> Table | None:
    """Return the table of a sheet whose rows are lines of CSV text, or None for a sheet of prose."""
    lines = {number: "".join(values) for number, values in records}
    start = "\n".join(list(lines.values())[:MAX_TITLE_ROW_COUNT])
    if not has_column_names(re.split(f"[\n{DELIMITERS}]", start), mapping):
        return None
    text = "\n".join(lines.get(number, "") for number in range(1, max(lines) + 1))
    table = parse_table(text, source, mapping)
    for number, values in records:
        if number >= table.header.number:
            with prefix_errors(f"{source}: row {number}"):
                misreadings.check_style("the line", next(filter(None, values)))
    return table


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
