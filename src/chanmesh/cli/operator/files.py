"""Loads the files of `validate`, `apply` and `patch`, with the options that describe a spreadsheet."""

import functools
import os
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, get_args

import click
import msgspec
from msgspec.structs import replace

from chanmesh import limits
from chanmesh.cli.operator.output import format_names, print_line
from chanmesh.cli.parameters import FILE, Command
from chanmesh.errors import ChanmeshError, InputError
from chanmesh.files import resolve_output_path, write_private_file
from chanmesh.model.band_plan import BandPlan, InexactFrequencyError, build_unrestricted_plan, check_document
from chanmesh.model.document import Cell, Document
from chanmesh.model.frequencies import UNIT_EXPONENTS
from chanmesh.model.notation import BandPlanRequiredError, NumberFormat
from chanmesh.model.parsing import (
    convert_struct,
    decode_json,
    load_data,
    parse_document,
    prefix_errors,
    require_object,
)
from chanmesh.model.separators import CommaMeaning
from chanmesh.model.tables import Table, find_named_cells, merge_tables
from chanmesh.model.tables.assumed_plan import relax_mixed_rules
from chanmesh.model.tables.files import TABLE_SUFFIXES, check_suffix, parse_files, read_file
from chanmesh.model.tables.headers import is_same_header
from chanmesh.model.upload import Layout

STANDARD_INPUT = Path("-")
ASSUMED_UNITS_HZ = (1_000, 100, 25, 1)
"""Without a band plan, `validate` reads frequencies in the first of these units that is exact."""
MAX_LINK_COUNT = 40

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
    layout: Layout
    required_headers: tuple[str, ...]
    """The headers that `--column` names. A saved layout may also have the headers of other files."""
    saved_layout_path: Path | None


def _load_layout(path: Path) -> Layout:
    data = load_data(path)
    with prefix_errors(str(path)):
        return convert_struct(require_object(data, "the layout"), Layout)


def _save_layout(files: InputFiles) -> None:
    if (path := files.saved_layout_path) is not None:
        try:
            write_private_file(
                resolve_output_path(path), msgspec.json.format(msgspec.json.encode(files.layout)) + b"\n"
            )
        except OSError as error:
            raise InputError(f"{path}: cannot write the file: {error.strerror}") from None


def _find_descriptor(path: Path) -> int | None:
    """Return the open file descriptor that `path` names, as /dev/stdout and /dev/fd/3 do."""
    directory = os.path.realpath("/dev/fd")
    for _ in range(MAX_LINK_COUNT):
        if os.path.realpath(path.parent) == directory and path.name.isdecimal():
            return int(path.name)
        if not path.is_symlink():
            break
        path = path.parent / path.readlink()
    return None


def write_output(path: Path | None, content: bytes) -> None:
    """Replace a regular file with an owner-only one. Write to anything else, by default standard output."""
    try:
        if path is None or str(path) == "-":
            click.echo(content, nl=False)
        elif (descriptor := _find_descriptor(path)) is not None:
            with open(descriptor, "wb", closefd=False) as stream:
                stream.write(content)
        elif path.exists() and not path.is_file():
            path.write_bytes(content)  # A pipe or a device.
        else:
            write_private_file(resolve_output_path(path), content)
    except OSError as error:
        raise ChanmeshError(f"{path}: cannot write the file: {error.strerror}") from None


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


def _exclude_headers(names: Iterable[str], flagged: Sequence[str]) -> list[str]:
    """Return a layout's `names` without those that select the same header as one of `flagged`."""
    return [
        name
        for name in names
        if not any(is_same_header(name, other) or is_same_header(other, name) for other in flagged)
    ]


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
    @click.option("--encoding", help="The encoding of CSV files, such as gbk. The default is UTF-8.")
    @add_comma_option
    @click.option("--cell", metavar="NAME", help="Read a list without a header as the channels of this cell.")
    @click.option(
        "--unit",
        type=click.Choice(list(UNIT_EXPONENTS), case_sensitive=False),
        help="The unit of the list of --cell.",
    )
    @click.option(
        "--layout",
        "layout_path",
        type=FILE,
        envvar="CHANMESH_LAYOUT",
        help="Take the options above from this file.",
    )
    @click.option(
        "--save-layout",
        "saved_layout_path",
        type=FILE,
        help="Write the options above to this JSON file, for --layout.",
    )
    @functools.wraps(command)
    def run_command(
        *positional: Any,
        paths: tuple[Path, ...],
        columns: tuple[str, ...],
        ignored: tuple[str, ...],
        is_ignoring_unknown: bool,
        sheet_names: tuple[str, ...],
        layout_path: Path | None,
        saved_layout_path: Path | None,
        **arguments: Any,
    ) -> Any:
        if saved_layout_path is not None and (
            saved_layout_path.suffix.lower() != ".json" or saved_layout_path in paths
        ):
            raise InputError(f"--save-layout is {str(saved_layout_path)!r}; expected a .json file of its own")
        layout, renamed = (
            Layout() if layout_path is None else _load_layout(layout_path),
            _parse_column_options(columns),
        )
        stated = {
            name: value for name in ("encoding", "comma", "cell", "unit") if (value := arguments.pop(name))
        }
        for header in ignored:
            if any(is_same_header(header, name) and is_same_header(name, header) for name in renamed):
                raise InputError(f"--column maps the header {header!r}, but --ignore-column skips it")
        flagged = (*renamed, *ignored)
        layout = replace(
            layout,
            columns=renamed
            | {name: layout.columns[name] for name in _exclude_headers(layout.columns, flagged)},
            ignored_columns=tuple(
                dict.fromkeys([*_exclude_headers(layout.ignored_columns, flagged), *ignored])
            ),
            ignores_other_columns=layout.ignores_other_columns or is_ignoring_unknown,
            sheets=sheet_names or layout.sheets,
            **stated,
        )
        files = InputFiles(paths, layout, tuple(renamed), saved_layout_path)
        return command(*positional, files=files, **arguments)

    return run_command


def get_source(path: Path) -> str:
    return "standard input" if path == STANDARD_INPUT else str(path)


def load_input(path: Path) -> object:
    """Decode a JSON or TOML file, or JSON on standard input."""
    if path != STANDARD_INPUT:
        return load_data(path)
    with click.open_file("-", "rb") as stream:
        return decode_json(stream.read(limits.MAX_DOCUMENT_BYTES + 1), get_source(path))


@dataclass(frozen=True, slots=True)
class DocumentFile:
    document: Document
    sections: frozenset[str]
    """The names of the sections that the file has, even if they are empty."""


def load_files(files: InputFiles) -> DocumentFile | list[Table]:
    """Return the document of one JSON or TOML file, or the tables of CSV files and workbooks."""
    paths = files.paths
    for path in paths:
        check_suffix(str(path))
    if all(path.suffix.lower() in TABLE_SUFFIXES for path in paths):
        tables, notices = parse_files(map(read_file, paths), files.layout, files.required_headers)
        for notice in notices:
            print_line(notice, is_error=True)
        _save_layout(files)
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
        document = merge_tables(base, loaded, NumberFormat(plan, comma=files.layout.comma))
        rules = document.rules
    except BandPlanRequiredError:
        document, assumed = _merge_without_plan(base, loaded, files.layout.comma)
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
