"""Loads the files of `validate`, `apply` and `patch`, with the options that describe a spreadsheet."""

import functools
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, get_args

import click

from chanmesh import limits
from chanmesh.cli.operator.output import escape_controls, format_names
from chanmesh.cli.parameters import Command
from chanmesh.errors import InputError
from chanmesh.model.band_plan import BandPlan, InexactFrequencyError, build_unrestricted_plan, check_document
from chanmesh.model.diagnostics import suggest_name
from chanmesh.model.document import Cell, Document
from chanmesh.model.notation import BandPlanRequiredError, NumberFormat
from chanmesh.model.parsing import decode_json, load_data, parse_document, prefix_errors, require_object
from chanmesh.model.separators import CommaMeaning
from chanmesh.model.tables import ColumnMapping, Table, find_named_cells, load_tables, merge_tables
from chanmesh.model.tables.assumed_plan import relax_mixed_rules
from chanmesh.model.tables.headers import IGNORED, is_same_header
from chanmesh.model.tables.reading import TABLE_SUFFIXES

UNSUPPORTED_SUFFIXES = (".xls", ".xlsb", ".ods", ".numbers", ".et")
STANDARD_INPUT = Path("-")
ASSUMED_UNITS_HZ = (1_000, 100, 25, 1)
"""Without a band plan, `validate` reads frequencies in the first of these units that is exact."""

FILE_OR_STANDARD_INPUT = click.Path(path_type=Path, allow_dash=True)

add_comma_option = click.option(
    "--comma",
    type=click.Choice(get_args(CommaMeaning)),
    envvar="CHANMESH_COMMA",
    help="The meaning of a comma between digits. By default, a number with two readings is refused.",
)


@dataclass(frozen=True, slots=True)
class InputFiles:
    paths: tuple[Path, ...]
    mapping: ColumnMapping
    encoding: str
    sheet_names: tuple[str, ...]
    comma: CommaMeaning | None


def _parse_column_options(values: Sequence[str]) -> dict[str, str]:
    renamed: dict[str, str] = {}
    for value in values:
        header, _, column = value.rpartition("=")
        if not header.strip():
            raise InputError(f"--column is {value!r}; expected HEADER=COLUMN, such as 'Site name=cell'")
        if any(is_same_header(other, header) or is_same_header(header, other) for other in renamed):
            raise InputError(f"--column maps the header {header!r} twice")
        renamed[header] = column
    return renamed


def add_file_parameters(command: Command) -> Command:
    """Add the argument FILE... and the options for spreadsheets, passed to `command` as `files`."""

    @click.argument("paths", metavar="FILE...", nargs=-1, required=True, type=FILE_OR_STANDARD_INPUT)
    @click.option(
        "--column",
        "columns",
        multiple=True,
        metavar="HEADER=COLUMN",
        help="Read your own header as a column, such as 'Freq=channels (MHz)'. Repeatable.",
    )
    @click.option(
        "--ignore-column", "ignored", multiple=True, metavar="HEADER", help="Skip a column. Repeatable."
    )
    @click.option(
        "--ignore-other-columns", "is_ignoring_unknown", is_flag=True, help="Skip all unknown columns."
    )
    @click.option(
        "--sheet", "sheet_names", multiple=True, metavar="NAME", help="Read only this sheet. Repeatable."
    )
    @click.option(
        "--encoding", default="UTF-8", show_default=True, help="The encoding of CSV files, such as gbk."
    )
    @add_comma_option
    @functools.wraps(command)
    def run_command(
        *positional: Any,
        paths: tuple[Path, ...],
        columns: tuple[str, ...],
        ignored: tuple[str, ...],
        is_ignoring_unknown: bool,
        sheet_names: tuple[str, ...],
        encoding: str,
        comma: CommaMeaning | None,
        **arguments: Any,
    ) -> Any:
        mapping = ColumnMapping(_parse_column_options(columns), ignored, is_ignoring_unknown)
        return command(
            *positional, files=InputFiles(paths, mapping, encoding, sheet_names, comma), **arguments
        )

    return run_command


def get_source(path: Path) -> str:
    return "standard input" if path == STANDARD_INPUT else str(path)


def load_input(path: Path) -> object:
    """Decode a JSON or TOML file, or JSON on standard input."""
    if path != STANDARD_INPUT:
        return load_data(path)
    with click.open_file("-", "rb") as stream:
        return decode_json(stream.read(limits.MAX_DOCUMENT_BYTES + 1), get_source(path))


def _check_mapping(mapping: ColumnMapping, tables: Sequence[Table]) -> None:
    """Refuse a --column that matches no header, and name the columns that --ignore-other-columns skips."""
    headers = [
        pair for table in tables for pair in zip(table.header.texts, table.header.columns, strict=True)
    ]
    for name in mapping.renamed:
        if not any(is_same_header(name, text) for text, _ in headers):
            hint = suggest_name(name, (text for text, _ in headers))
            raise InputError(f"--column names the header {name!r}, which no table has{hint}")
    skipped = dict.fromkeys(text for text, column in headers if column == IGNORED)
    if mapping.is_ignoring_unknown and skipped:
        click.echo(escape_controls(f"Ignored columns: {', '.join(skipped)}"), err=True)


def _report_skipped_sheet(source: str) -> None:
    click.echo(escape_controls(f"Skipped {source}, which has one column and no header"), err=True)


@dataclass(frozen=True, slots=True)
class DocumentFile:
    document: Document
    sections: frozenset[str]
    """Those that the file has, even if they are empty."""


def load_files(files: InputFiles) -> DocumentFile | list[Table]:
    """Return the document of one JSON or TOML file, or the tables of CSV files and workbooks."""
    paths = files.paths
    for path in paths:
        if path.suffix.lower() in UNSUPPORTED_SUFFIXES:
            raise InputError(f"{path}: save the workbook as .xlsx, or each sheet as 'CSV UTF-8'")
    if all(path.suffix.lower() in TABLE_SUFFIXES for path in paths):
        tables = [
            table
            for path in paths
            for table in load_tables(
                path, files.mapping, files.encoding, files.sheet_names, _report_skipped_sheet
            )
        ]
        _check_mapping(files.mapping, tables)
        for notice in (notice for table in tables for notice in table.notices):
            click.echo(escape_controls(notice), err=True)
        return tables
    if len(paths) > 1:
        raise InputError(
            f"expected one JSON or TOML file, or CSV and .xlsx files; got {', '.join(map(str, paths))}"
        )
    data = load_input(paths[0])
    return DocumentFile(
        parse_document(data, get_source(paths[0])), frozenset(require_object(data, "the document"))
    )


def _merge_without_plan(
    base: Document, tables: Sequence[Table], comma: CommaMeaning | None
) -> tuple[Document, BandPlan]:
    """Return the merged document, and the assumed plan in which every frequency of `tables` is exact."""
    for unit_hz in ASSUMED_UNITS_HZ:
        plan = build_unrestricted_plan(unit_hz)
        try:
            return merge_tables(base, tables, NumberFormat(plan, None, comma, is_plan_assumed=True)), plan
        except InexactFrequencyError:
            continue
    raise AssertionError("every frequency is a multiple of 1 Hz")


def build_document(
    files: InputFiles, operator: str, plan: BandPlan | None
) -> tuple[Document, Document, list[str]]:
    """Return the document of `files` without an agent, the part of it that can be searched for a
    contradiction, and a sentence for each check that was left out."""
    loaded = load_files(files)
    if isinstance(loaded, DocumentFile):
        with prefix_errors(get_source(files.paths[0])):
            check_document(plan, loaded.document)
        return loaded.document, loaded.document, []
    notes = []
    has_cells = any(table.header.section == "cells" for table in loaded)
    base = Document(operator, {} if has_cells else dict.fromkeys(find_named_cells(loaded), Cell((0,))))
    try:
        document = merge_tables(base, loaded, NumberFormat(plan, comma=files.comma))
        rules = document.rules
    except BandPlanRequiredError:
        document, assumed = _merge_without_plan(base, loaded, files.comma)
        notes.append(
            f"Frequencies were not checked against a band plan: {assumed.describe_unit()} here. "
            "Pass --band-plan for the cooperative's channel numbers."
        )
        rules = relax_mixed_rules(document, loaded) if has_cells else document.rules
        if mixed := [name for name, rule in document.rules.items() if rules.get(name) != rule]:
            notes.append(
                f"Not fully checked, for mixing frequencies and channel numbers: {format_names(mixed)}."
            )
    if not has_cells:
        document = Document(operator, {}, document.rules, document.constraints)
        notes.append("Cell names were not checked, because no table of cells was given.")
    return document, Document(operator, document.cells, rules), notes
