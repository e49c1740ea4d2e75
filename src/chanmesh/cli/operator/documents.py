"""`validate`, `apply`, `patch` and `revert`: whole documents and patches."""

import dataclasses
from collections.abc import Callable, Collection
from pathlib import Path

import click

from chanmesh.cli.operator.changes import (
    ChangeOptions,
    add_change_options,
    read_settled_status,
    submit_change,
)
from chanmesh.cli.operator.connection import pass_client
from chanmesh.cli.operator.files import (
    FILE_OR_STANDARD_INPUT,
    DocumentFile,
    InputFiles,
    add_file_parameters,
    build_document,
    get_source,
    load_files,
    load_input,
)
from chanmesh.cli.operator.output import format_count, format_names, print_json, print_line
from chanmesh.cli.operator.verdicts import ContradictionError, check_distances, describe_contradiction
from chanmesh.cli.parameters import FILE, add_json_option
from chanmesh.client import AgentClient
from chanmesh.errors import ConflictError, ExitCode, InputError
from chanmesh.model.band_plan import load_band_plan
from chanmesh.model.consent import ChangeKind, keep_consent
from chanmesh.model.document import Document
from chanmesh.model.editing import CONSENT_SECTIONS, SECTIONS, get_section
from chanmesh.model.notation import NumberFormat
from chanmesh.model.parsing import prefix_errors, validate_operator_name
from chanmesh.model.patch_notation import apply_text_patch
from chanmesh.model.tables import merge_tables
from chanmesh.model.tables.conversion import build_replacement


@click.command("validate")
@add_file_parameters
@click.option("--operator", envvar="CHANMESH_OPERATOR", help="The operator that the tables belong to.")
@click.option(
    "--band-plan", "plan_path", type=FILE, help="The band plan, as `chanmesh get band-plan --json` prints it."
)
@add_json_option
def validate_command(files: InputFiles, operator: str | None, plan_path: Path | None, is_json: bool) -> None:
    """Check a document, or CSV and .xlsx tables, without an agent.

    With --json, print the resulting document. To check files against the saved document, use
    `chanmesh apply --dry-run`.
    """
    plan = None if plan_path is None else load_band_plan(plan_path)
    document, checkable, notes = build_document(files, validate_operator_name(operator or "unnamed"), plan)
    if document.cells and (reason := describe_contradiction(checkable)):
        raise ContradictionError(f"the document contradicts itself: {reason}")
    check_distances(document.constraints, plan)
    if moved := [name for name, cell in document.cells.items() if cell.current not in (None, *cell.domain)]:
        notes.append(
            f"The first save retunes these cells, whose `current` is not allowed: {format_names(moved)}."
        )
    if is_json:
        print_json(document)
        for note in notes:
            print_line(note, is_error=True)
    else:
        counts = (format_count(len(get_section(document, section)), section[:-1]) for section in SECTIONS)
        print_line(" ".join([f"Valid: {', '.join(counts)}.", *notes]))


@click.command("apply")
@add_file_parameters
@click.option("--replace", "is_replacing", is_flag=True, help="Make the tables the whole document.")
@click.option("--unshare", "is_unsharing", is_flag=True, help="Withdraw consent that the files do not list.")
@click.option(
    "--defer-offline",
    "defers_offline",
    is_flag=True,
    help="If the agent is frozen, do not wait for offline neighbours, whose channels may then conflict.",
)
@add_change_options
@pass_client
async def apply_command(
    client: AgentClient,
    files: InputFiles,
    is_replacing: bool,
    is_unsharing: bool,
    defers_offline: bool,
    options: ChangeOptions,
) -> ExitCode:
    """Save a document, or load CSV and .xlsx tables into the saved one.

    A JSON or TOML file ("-" is JSON on standard input) replaces the whole document. The rows of tables
    are added, or update the entries of the same name. Accepted and declined constraints stay unless the file
    has that section, even an empty one.
    """

    async def submit_document(
        build: Callable[[Document], Document], is_replacement: bool, stated: Collection[str] = ()
    ) -> ExitCode:
        kept = tuple(
            name for name in (("declined",) if is_unsharing else CONSENT_SECTIONS) if name not in stated
        )

        def edit_document(saved: Document) -> Document:
            document = build(saved)
            return keep_consent(document, saved, kept) if is_replacement else document

        confirmed: tuple[ChangeKind, ...] = ("unbind",) if is_unsharing else ()
        return await submit_change(
            client,
            options,
            edit_document,
            is_replacement,
            confirmed,
            kept,
            may_withdraw=True,
            defers_offline=defers_offline,
        )

    loaded = load_files(files)
    if isinstance(loaded, DocumentFile):
        document = loaded.document
        if document.operator != client.operator:
            source = get_source(files.paths[0])
            raise InputError(f"{source}: operator is {document.operator!r}; expected {client.operator!r}")
        return await submit_document(lambda _: document, is_replacement=True, stated=loaded.sections)
    if is_unsharing and not is_replacing:
        raise InputError("--unshare needs the whole document; pass --replace, or run `chanmesh unshare`")
    if defers_offline and not is_replacing:
        raise InputError("--defer-offline needs the whole document; pass --replace")
    is_frozen = is_replacing and (await read_settled_status(client)).is_frozen
    numbers = NumberFormat(await client.get_band_plan(), comma=files.layout.comma, allows_withdrawn=is_frozen)

    if is_replacing:
        return await submit_document(
            lambda saved: build_replacement(saved, loaded, numbers), is_replacement=True
        )
    return await submit_document(lambda saved: merge_tables(saved, loaded, numbers), is_replacement=False)


def _may_withdraw_consent(patch: object) -> bool:
    """Return whether `patch` names a field that holds consent. It may be invalid."""
    if not isinstance(patch, dict):
        return False
    cells = patch.get("cells")
    return not patch.keys().isdisjoint(("constraints", *CONSENT_SECTIONS)) or any(
        not isinstance(fields, dict) or "shared_with" in fields
        for fields in (cells.values() if isinstance(cells, dict) else ())
    )


@click.command("patch")
@click.argument("path", metavar="FILE", type=FILE_OR_STANDARD_INPUT)
@add_change_options
@pass_client
async def patch_command(client: AgentClient, path: Path, options: ChangeOptions) -> ExitCode:
    """Apply a JSON Merge Patch atomically. FILE may be "-"."""
    patch, plan = load_input(path), await client.get_band_plan()

    def edit_document(document: Document) -> Document:
        with prefix_errors(get_source(path)):
            return apply_text_patch(document, patch, plan)

    return await submit_change(client, options, edit_document, may_withdraw=_may_withdraw_consent(patch))


@click.command("revert")
@add_change_options
@pass_client
async def revert_command(client: AgentClient, options: ChangeOptions) -> ExitCode:
    """Withdraw pending or held changes, by saving the document in force again."""
    saved_revision = (await client.get_status()).saved_revision
    revision, document = await client.get_document(in_force=True)
    if not revision:
        raise ConflictError("no revision is in force, so there is none to return to; edit the document")
    if options.if_revision is None:
        options = dataclasses.replace(options, if_revision=saved_revision)
    return await submit_change(
        client, options, lambda _: document, confirmed=("unbind",), reverted_to=revision
    )
