"""Reads the tables of CSV files and workbooks, as a `Layout` describes them."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from pathlib import Path, PurePath
from typing import NamedTuple

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.diagnostics import suggest_name
from chanmesh.model.input_errors import ErrorCollector
from chanmesh.model.parsing import prefix_errors
from chanmesh.model.tables.csv_files import decode_csv
from chanmesh.model.tables.headers import (
    IGNORED,
    NOTES,
    ColumnMapping,
    describe_missing_header,
    is_same_header,
)
from chanmesh.model.tables.reading import (
    Table,
    iterate_row_errors,
    parse_channel_list,
    parse_sheet,
    parse_table,
)
from chanmesh.model.upload import Layout, TableFile

WORKBOOK_SUFFIXES = (".xlsx", ".xlsm")
TABLE_SUFFIXES = (".csv", ".tsv", ".txt", *WORKBOOK_SUFFIXES)
UNSUPPORTED_SUFFIXES = (".xls", ".xlsb", ".ods", ".numbers", ".et")


class LoadedTables(NamedTuple):
    tables: list[Table]
    notices: list[str]
    """Sentences about what was skipped or joined."""


def check_suffix(name: str) -> None:
    if PurePath(name).suffix.lower() in UNSUPPORTED_SUFFIXES:
        raise InputError(f"{name}: save the workbook as .xlsx, or each sheet as 'CSV UTF-8'")


def read_file(path: Path) -> TableFile:
    try:
        with path.open("rb") as file:
            content = file.read(limits.MAX_DOCUMENT_BYTES + 1)
    except OSError as error:
        raise InputError(f"{path}: cannot read the file: {error.strerror}") from None
    if len(content) > limits.MAX_DOCUMENT_BYTES:
        raise InputError(f"{path}: the file exceeds the limit of {limits.MAX_DOCUMENT_BYTES} bytes")
    return TableFile(str(path), content)


def _parse_file(
    file: TableFile, layout: Layout, mapping: ColumnMapping, errors: ErrorCollector, notices: list[str]
) -> Iterator[Table]:
    """Yield the table of a CSV file, or one for each sheet of a workbook."""
    check_suffix(file.name)
    if (suffix := PurePath(file.name).suffix.lower()) not in TABLE_SUFFIXES:
        raise InputError(f"{file.name}: expected one of the suffixes {', '.join(TABLE_SUFFIXES)}")
    if suffix not in WORKBOOK_SUFFIXES:
        with prefix_errors(file.name):
            text = decode_csv(file.content, layout.encoding)
        if layout.cell:
            lines = enumerate(text.splitlines(), 1)
            yield parse_channel_list(lines, file.name, layout.cell, layout.unit, layout.comma, is_csv=True)
        else:
            yield parse_table(text, file.name, mapping)
        return
    from chanmesh.model.tables.workbooks import read_workbook

    with prefix_errors(file.name):
        if not (sheets := read_workbook(file.content, layout.sheets)):
            raise InputError("every sheet is empty")
    skipped = []
    for title, records in sheets.items():
        source = f"{file.name}: sheet {title!r}"
        with errors.catch_errors():
            if layout.cell:
                if wide := [number for number, values in records if sum(map(bool, values)) > 1]:
                    raise InputError(f"{source}: row {wide[0]} has several values; --cell reads one column")
                column = ((number, next(filter(None, values))) for number, values in records)
                yield parse_channel_list(column, source, layout.cell, layout.unit)
            elif table := parse_sheet(records, source, mapping):
                yield table
            else:
                skipped.append(f"Skipped {source}, which has one column and no header")
    if len(skipped) == len(sheets):
        raise InputError(
            f"{file.name}: {describe_missing_header()}, got at most one value in each row; "
            "pass --cell NAME to read them as the channels of one cell"
        )
    notices += skipped


def parse_files(
    files: Iterable[TableFile], layout: Layout, required_headers: Sequence[str] = ()
) -> LoadedTables:
    """Return the tables of `files`, or raise if one cannot be read. `merge_tables` reports invalid rows.

    A table must have each of `required_headers`, because a misspelt one could skip a column unnoticed.
    """
    if layout.unit and not layout.cell:
        raise InputError("--unit needs --cell; give a column its unit as in --column 'Freq=channels (MHz)'")
    mapping = ColumnMapping(layout.columns, layout.ignored_columns, layout.ignores_other_columns)
    tables: list[Table] = []
    notices: list[str] = []
    errors = ErrorCollector()
    for file in files:
        with errors.catch_errors():
            tables += _parse_file(file, layout, mapping, errors, notices)
    headers = [
        pair for table in tables for pair in zip(table.header.texts, table.header.columns, strict=True)
    ]
    for name in () if errors.errors else required_headers:
        if not any(is_same_header(name, text) for text, _ in headers):
            hint = suggest_name(name, (text for text, _ in headers))
            errors.add_error(InputError(f"--column names the header {name!r}, which no table has{hint}"))
    if errors.errors:
        ErrorCollector(chain(errors.errors, iterate_row_errors(tables))).raise_errors()
    for label, kind in (("columns", IGNORED), ("notes", NOTES)):
        if skipped := dict.fromkeys(text for text, column in headers if column == kind):
            notices.append(f"Ignored {label}: {', '.join(skipped)}")
    return LoadedTables(tables, notices + [notice for table in tables for notice in table.notices])


def load_tables(path: Path) -> list[Table]:
    """Return the tables of one file in the default layout, if each of their rows is well formed."""
    tables = parse_files([read_file(path)], Layout()).tables
    ErrorCollector(iterate_row_errors(tables)).raise_errors()
    return tables
