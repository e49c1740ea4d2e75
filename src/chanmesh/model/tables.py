"""CSV files as spreadsheets save them: tables of cells, rules or constraints in, and safe text out."""

import csv
import io
import re
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from datetime import date, timedelta
from itertools import islice
from pathlib import Path

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model import notation
from chanmesh.model.diagnostics import format_value, suggest_name
from chanmesh.model.document import Cell, Document
from chanmesh.model.parsing import (
    check_entry_count,
    parse_cell,
    parse_constraint,
    parse_rule,
    prefix_errors,
    read_text,
)
from chanmesh.model.rules import Constraint, Rule

DELIMITERS = ",;\t|"
MAX_TITLE_ROW_COUNT = 100

# For each section: the required columns, of which the first holds the entry's name, and the optional ones.
COLUMNS = {
    "constraints": (
        ("constraint", "type", "cell", "neighbour_cell"),
        ("neighbour", *notation.RULE_PARAMETERS),
    ),
    "rules": (("rule", "type", "cells"), tuple(notation.RULE_PARAMETERS)),
    "cells": (("cell", "channels"), ("shared_with",)),
}
IGNORED_COLUMNS = ("note", "notes", "comment", "comments", "remark", "remarks", "description")
SUMMARY_NAMES = ("total", "totals", "subtotal", "grand total", "sum")

_GROUPED_NUMBER = re.compile(r"[0-9]{1,3}([,\N{NO-BREAK SPACE}\N{NARROW NO-BREAK SPACE}][0-9]{3}){1,3}")
_CHANNEL_LIST = re.compile(r"[0-9][-0-9]*")
_SINGLE_NUMBER = re.compile(r"[0-9]{5}(\.00?)?")
_SERIAL_DATE_ORIGIN = date(1899, 12, 30)
_MONTH = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*"
_CONVERTED_WORD = re.compile(rf"true|false|{_MONTH}[-/. ]*[0-9].*", re.IGNORECASE)


@dataclass(frozen=True, slots=True)
class Row:
    source: str
    """The file and row number, for error messages."""
    name: str
    fields: dict[str, str]


@dataclass(frozen=True, slots=True)
class Table:
    section: str
    rows: list[Row]


def escape_text(text: str) -> str:
    """Prefix an apostrophe if a spreadsheet would read `text` as a formula, number, date or boolean."""
    return text if not text or (text[0].isalpha() and not _CONVERTED_WORD.fullmatch(text)) else f"'{text}"


def format_csv(header: Sequence[str], rows: Iterable[Sequence[str | int]]) -> str:
    output = io.StringIO()
    writer = csv.writer(output, quoting=csv.QUOTE_NONNUMERIC)
    for row in (header, *rows):
        writer.writerow([escape_text(value) if isinstance(value, str) else value for value in row])
    return output.getvalue()


def _clean_field(text: str) -> str:
    text = text.strip()
    return text[1:] if text.startswith("'") and escape_text(text[1:]) == text else text


def _read_records(text: str, delimiter: str, is_strict: bool) -> Iterator[tuple[int, list[str]]]:
    """Yield (row number, fields) for the rows that are not empty."""
    csv.field_size_limit(limits.MAX_DOCUMENT_BYTES)
    file = io.StringIO(text, newline="")
    number = 0
    try:
        reader = csv.reader(file, delimiter=delimiter, skipinitialspace=True, strict=is_strict)
        for number, record in enumerate(reader, 1):
            fields = [_clean_field(field) for field in record]
            if any(fields):
                yield number, fields
    except csv.Error as error:
        raise InputError(f"row {number + 1}: invalid CSV, check the quotation marks: {error}") from None


def _normalize_header(fields: Sequence[str], section: str) -> list[str]:
    name_column = COLUMNS[section][0][0]
    aliases = dict.fromkeys(("name", "id", f"{name_column}_name", f"{name_column}_id"), name_column)
    columns = (notation.normalize_keyword(field).replace("neighbor", "neighbour") for field in fields)
    return [aliases.get(column, column) for column in columns]


def _find_header(text: str) -> tuple[str, int, str, list[str]]:
    """Return (delimiter, row number, section, columns) of the header.

    That is the first row with all required columns of a table, or else the closest to one, for the error.
    """
    best_score, best = (0, 0), None
    for delimiter in DELIMITERS:
        for number, fields in islice(_read_records(text, delimiter, False), MAX_TITLE_ROW_COUNT):
            for section, (required, optional) in COLUMNS.items():
                columns = _normalize_header(fields[:256], section)
                missing_count = len(set(required) - set(columns))
                score = (len({*required, *optional}.intersection(columns)), -missing_count)
                if not missing_count:
                    return delimiter, number, section, columns
                if score > best_score and sum(map(bool, columns)) > 1:
                    best_score, best = score, (delimiter, number, section, columns)
    if best is None:
        choices = "; ".join(f"{section}: {', '.join(required)}" for section, (required, _) in COLUMNS.items())
        raise InputError(f"no header row found; expected the columns of one table ({choices})")
    return best


def _check_header(section: str, columns: Sequence[str]) -> None:
    required, optional = COLUMNS[section]
    known = (*required, *optional)
    for column in columns:
        if column and column not in (*known, *IGNORED_COLUMNS):
            hint = suggest_name(column, known) or f"; expected {', '.join(known)}, or notes to ignore it"
            raise InputError(f"unknown column {format_value(column)} in a table of {section}{hint}")
        if column and columns.count(column) > 1:
            raise InputError(f"duplicate column {column!r}")
    for column in required:
        if column not in columns:
            raise InputError(f"a table of {section} needs the column {column!r}")


def _map_fields(columns: Sequence[str], values: Sequence[str], delimiter: str) -> dict[str, str]:
    fields = dict.fromkeys(filter(None, columns), "")
    hint = f"put a list that contains {delimiter!r} in quotation marks"
    for index, value in enumerate(values):
        if index < len(columns) and columns[index]:
            fields[columns[index]] = value
        elif value:
            raise InputError(f"column {index + 1} has the value {format_value(value)} but no name; {hint}")
    if "channels" in columns[:-1]:
        # An unquoted "1-5,9" spills into the next column, where it would be a valid name or a note.
        following = columns[columns.index("channels") + 1]
        if following not in ("", "cell") and _CHANNEL_LIST.fullmatch(fields[following]):
            value = format_value(fields[following])
            raise InputError(f"{following} is {value}, which looks like a part of channels; {hint}")
    return fields


def parse_table(text: str, source: str) -> Table:
    with prefix_errors(source):
        delimiter, header_number, section, columns = _find_header(text)
        with prefix_errors(f"row {header_number}"):
            _check_header(section, columns)
        name_column = COLUMNS[section][0][0]
        rows: list[Row] = []
        header: list[str] = []
        for number, values in _read_records(text, delimiter, True):
            if number == header_number:
                header = values
            if number <= header_number or values == header:
                continue
            with prefix_errors(f"row {number}"):
                fields = _map_fields(columns, values, delimiter)
                if fields[name_column].casefold().rstrip(":") in SUMMARY_NAMES:
                    raise InputError(f"{fields[name_column]!r} looks like a summary row; delete or rename it")
                for column in COLUMNS[section][0]:
                    if not fields[column]:
                        raise InputError(f"{column} is empty in {format_value(list(filter(None, values)))}")
                rows.append(Row(f"{source}: row {number}", fields[name_column], fields))
                check_entry_count(section, len(rows))
        return Table(section, rows)


def load_table(path: Path) -> Table:
    return parse_table(read_text(path), str(path))


def _check_serial_date(text: str, number: int) -> None:
    """A spreadsheet stores "1-5" as a day of the current year, and "1-40" as 1 January 1940."""
    day = _SERIAL_DATE_ORIGIN + timedelta(days=number)
    if 2020 <= day.year < 2050 or (day.day == 1 and 1930 <= day.year < 2020):
        raise InputError(
            f"channels is {format_value(text)}, which is either one channel or a range that the spreadsheet "
            f"converted to the date {day}; write [{number}], or retype the range as text"
        )


def _parse_channels(text: str) -> list[int]:
    channels = notation.parse_channels(text)
    if _SINGLE_NUMBER.fullmatch(text):
        _check_serial_date(text, channels[0])
    is_ascending_list = len(channels) > 2 and channels == sorted(channels)
    if _GROUPED_NUMBER.fullmatch(text) and not is_ascending_list:
        raise InputError(
            f"channels is {format_value(text)}, which is either one number or a list; "
            f"write {re.sub(r'[^0-9]', '', text)} or {', '.join(map(str, channels))}"
        )
    return channels


def _parse_cell_row(row: Row, document: Document) -> Cell:
    if "shared_with" in row.fields:
        shared_with = notation.split_operator_names(row.fields["shared_with"])
    else:
        shared_with = list(document.cells[row.name].shared_with) if row.name in document.cells else []
    fields = {"channels": _parse_channels(row.fields["channels"]), "shared_with": shared_with}
    return parse_cell(row.name, fields, document.operator)


def _build_relation(row: Row, cells: Sequence[str]) -> dict[str, object]:
    parameters = {name: row.fields.get(name, "") for name in notation.RULE_PARAMETERS}
    return notation.build_relation(row.fields["type"], cells, parameters)


def _parse_rule_row(row: Row, cells: Collection[str]) -> Rule:
    return parse_rule(row.name, _build_relation(row, notation.split_cell_names(row.fields["cells"])), cells)


def _parse_constraint_row(row: Row, operator: str, cells: Collection[str]) -> Constraint:
    reference = "/".join(filter(None, (row.fields.get("neighbour"), row.fields["neighbour_cell"])))
    return parse_constraint(row.name, _build_relation(row, (row.fields["cell"], reference)), operator, cells)


def _get_rows(tables: Iterable[Table], section: str) -> Iterable[Row]:
    rows: dict[str, Row] = {}
    for row in (row for table in tables if table.section == section for row in table.rows):
        if (first := rows.setdefault(row.name, row)) is not row:
            raise InputError(f"{row.source}: duplicate name {format_value(row.name)}, also in {first.source}")
    return rows.values()


def find_named_cells(tables: Iterable[Table]) -> set[str]:
    """Return the own cells that the rules and constraints of `tables` refer to."""
    names = set()
    for table in tables:
        for row in table.rows:
            if table.section == "rules":
                names.update(notation.split_cell_names(row.fields["cells"]))
            elif table.section == "constraints":
                names.add(row.fields["cell"])
    return names


def merge_tables(document: Document, tables: Sequence[Table]) -> Document:
    """Return `document` with each row added, or replacing the entry of the same name.

    A table of cells without the column `shared_with` keeps the sharing of existing cells.
    """
    cells, rules, constraints = dict(document.cells), dict(document.rules), dict(document.constraints)
    for section in ("cells", "rules", "constraints"):
        for row in _get_rows(tables, section):
            with prefix_errors(f"{row.source} ({format_value(row.name)})"):
                if section == "cells":
                    cells[row.name] = _parse_cell_row(row, document)
                elif section == "rules":
                    rules[row.name] = _parse_rule_row(row, cells)
                else:
                    constraints[row.name] = _parse_constraint_row(row, document.operator, cells)
    return Document(document.operator, cells, rules, constraints)
