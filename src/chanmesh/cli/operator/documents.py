"""`validate`, `apply`, `patch` and `revert`: whole documents and patches."""

import dataclasses
from collections.abc import Callable, Sequence
from pathlib import Path

import click

from chanmesh import limits
from chanmesh.cli.operator.changes import (
    ChangeOptions,
    add_change_options,
    submit_change,
)
from chanmesh.cli.operator.connection import pass_client
from chanmesh.cli.operator.output import format_count, print_json, print_line
from chanmesh.cli.operator.verdicts import ContradictionError, describe_contradiction
from chanmesh.cli.parameters import add_json_option
from chanmesh.client import AgentClient
from chanmesh.errors import ConflictError, ExitCode, InputError
from chanmesh.model.consent import keep_consent
from chanmesh.model.document import Cell, Document
from chanmesh.model.editing import CONSENT_SECTIONS, SECTIONS, get_section
from chanmesh.model.parsing import (
    apply_patch,
    decode_json,
    load_data,
    parse_document,
    prefix_errors,
    validate_operator_name,
)
from chanmesh.model.tables import Table, find_named_cells, load_table, merge_tables

TABLE_SUFFIXES = (".csv", ".tsv", ".txt")
WORKBOOK_SUFFIXES = (".xlsx", ".xls", ".ods", ".numbers")
STANDARD_INPUT = Path("-")

FILE_OR_STANDARD_INPUT = click.Path(path_type=Path, allow_dash=True)
add_files_argument = click.argument(
    "paths", metavar="FILE...", nargs=-1, required=True, type=FILE_OR_STANDARD_INPUT
)


def _get_source(path: Path) -> str:
    return "standard input" if path == STANDARD_INPUT else str(path)


def _load_data(path: Path) -> object:
    if path != STANDARD_INPUT:
        return load_data(path)
    with click.open_file("-", "rb") as stream:
        return decode_json(stream.read(limits.MAX_DOCUMENT_BYTES + 1), _get_source(path))


def load_files(paths: Sequence[Path]) -> Document | list[Table]:
    for path in paths:
        if path.suffix.lower() in WORKBOOK_SUFFIXES:
            raise InputError(f"{path}: save each sheet as 'CSV UTF-8', and pass those files")
    if all(path.suffix.lower() in TABLE_SUFFIXES for path in paths):
        return [load_table(path) for path in paths]
    if len(paths) > 1:
        raise InputError(f"expected one JSON or TOML file, or CSV files; got {', '.join(map(str, paths))}")
    return parse_document(_load_data(paths[0]), _get_source(paths[0]))


@click.command("validate")
@add_files_argument
@click.option("--operator", envvar="CHANMESH_OPERATOR", help="The operator that CSV files belong to.")
@add_json_option
def validate_command(paths: tuple[Path, ...], operator: str | None, is_json: bool) -> None:
    """Check a document or CSV tables without an agent.

    With --json, print the resulting document. To check files against the saved document, use
    `chanmesh apply --dry-run`.
    """
    document = loaded = load_files(paths)
    note = ""
    if not isinstance(loaded, Document):
        operator = validate_operator_name(operator or "unnamed")
        if any(table.section == "cells" for table in loaded):
            document = merge_tables(Document(operator, {}), loaded)
        else:
            assumed_cells = dict.fromkeys(find_named_cells(loaded), Cell((0,)))
            merged = merge_tables(Document(operator, assumed_cells), loaded)
            document = Document(operator, {}, merged.rules, merged.constraints)
            note = " Cell names were not checked, because no table of cells was given."
    assert isinstance(document, Document)
    if not note and (reason := describe_contradiction(document)):
        raise ContradictionError(f"the document contradicts itself: {reason}")
    if is_json:
        print_json(document)
    else:
        counts = (format_count(len(get_section(document, section)), section[:-1]) for section in SECTIONS)
        print_line(f"Valid: {', '.join(counts)}.{note}")


@click.command("apply")
@add_files_argument
@click.option("--replace", "is_replacing", is_flag=True, help="Make the CSV files the whole document.")
@click.option("--unshare", "is_unsharing", is_flag=True, help="Withdraw consent that the files do not list.")
@add_change_options
@pass_client
async def apply_command(
    client: AgentClient,
    paths: tuple[Path, ...],
    is_replacing: bool,
    is_unsharing: bool,
    options: ChangeOptions,
) -> ExitCode:
    """Save a document, or load CSV tables into the saved one.

    A JSON or TOML file ("-" is JSON on standard input) replaces the whole document. The rows of CSV files
    are added, or replace the entries of the same name. Accepted and declined constraints stay unless the file
    lists its own.
    """

    async def submit_document(build: Callable[[Document], Document], is_replacement: bool) -> ExitCode:
        def edit_document(saved: Document) -> Document:
            document = build(saved)
            kept = ("declined",) if is_unsharing else CONSENT_SECTIONS
            return keep_consent(document, saved, [name for name in kept if not get_section(document, name)])

        return await submit_change(
            client, options, edit_document, is_replacement, ("unbind",) if is_unsharing else ()
        )

    loaded = load_files(paths)
    if isinstance(loaded, Document):
        if loaded.operator != client.operator:
            source = _get_source(paths[0])
            raise InputError(f"{source}: operator is {loaded.operator!r}; expected {client.operator!r}")
        return await submit_document(lambda _: loaded, is_replacement=True)
    if is_replacing:
        document = merge_tables(Document(client.operator, {}), loaded)
        if not document.cells:
            raise InputError("--replace would remove every cell, because the files list none")
        return await submit_document(lambda _: document, is_replacement=True)
    return await submit_document(lambda saved: merge_tables(saved, loaded), is_replacement=False)


@click.command("patch")
@click.argument("path", metavar="FILE", type=FILE_OR_STANDARD_INPUT)
@add_change_options
@pass_client
async def patch_command(client: AgentClient, path: Path, options: ChangeOptions) -> ExitCode:
    """Apply a JSON Merge Patch atomically. FILE may be "-"."""
    patch = _load_data(path)

    def edit_document(document: Document) -> Document:
        with prefix_errors(_get_source(path)):
            return apply_patch(document, patch)

    return await submit_change(client, options, edit_document)


@click.command("revert")
@add_change_options
@pass_client
async def revert_command(client: AgentClient, options: ChangeOptions) -> ExitCode:
    """Withdraw pending or unsatisfiable changes, by saving the document in force again."""
    saved_revision = (await client.get_status()).saved_revision
    revision, document = await client.get_document(in_force=True)
    if not revision:
        raise ConflictError("no revision is in force, so there is none to return to; edit the document")
    if options.if_revision is None:
        options = dataclasses.replace(options, if_revision=saved_revision)
    return await submit_change(client, options, lambda _: document, confirmed=("unbind",))
