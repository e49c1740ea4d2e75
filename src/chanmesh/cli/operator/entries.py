"""`add` and `remove`: changes to single entries."""

from collections.abc import Mapping

import click
import msgspec

from chanmesh.cli.operator.changes import ChangeOptions, add_change_options, submit_change
from chanmesh.cli.operator.connection import pass_client
from chanmesh.cli.operator.files import add_comma_option
from chanmesh.cli.operator.retuning import add_retuning_options, create_confirmation, parse_retuning_fields
from chanmesh.cli.parameters import Command
from chanmesh.client import AgentClient
from chanmesh.errors import ExitCode
from chanmesh.model import editing, notation
from chanmesh.model.document import Document
from chanmesh.model.keywords import parse_operators
from chanmesh.model.parsing import CONSTRAINT_TYPES, RULE_TYPES
from chanmesh.model.rules import Rule
from chanmesh.model.separators import CommaMeaning

_SECTIONS_BY_KIND = {
    section.removesuffix("s"): section for section in (*editing.SECTIONS, *editing.CONSENT_SECTIONS)
}
_METAVARS = {"direction": "above|below", "tuples": '"1 2; 3-5 4"', "receivers": "CELL,CELL"}

replace_option = click.option("--replace", "is_replacing", is_flag=True, help="Overwrite an existing entry.")


def add_relation_options(types: Mapping[str, type[Rule]]) -> Command:
    """Add --type, and one option for each field of `types`."""

    def decorate_command(command: Command) -> Command:
        for name in reversed(notation.RULE_PARAMETERS):
            users = ", ".join(tag for tag, cls in types.items() if name in cls.__struct_fields__)
            if users:
                metavar = _METAVARS.get(name, name.upper())
                command = click.option(f"--{name}", default="", metavar=metavar, help=f"For {users}.")(
                    command
                )
        return click.option(
            "--type", "type_name", default="separation", show_default=True, help=f"{', '.join(types)}."
        )(command)

    return decorate_command


@click.group("add")
def add_command() -> None:
    """Add a cell, rule or constraint."""


@add_command.command("cell")
@click.argument("name")
@click.option(
    "--channels",
    required=True,
    help="The channels that the cell can use, such as 1-5,9 or '3550-3600 MHz step 10 MHz'.",
)
@click.option(
    "--share-with",
    "neighbours",
    multiple=True,
    metavar="OPERATOR",
    help="Standing consent, or none. Repeatable.",
)
@add_retuning_options
@add_comma_option
@replace_option
@add_change_options
@pass_client
async def add_cell(
    client: AgentClient,
    name: str,
    channels: str,
    neighbours: tuple[str, ...],
    comma: CommaMeaning | None,
    is_replacing: bool,
    options: ChangeOptions,
    **retuning_texts: str | None,
) -> ExitCode:
    """Add a cell. With --replace, the fields that no option names stay as they are."""
    numbers = notation.NumberFormat(await client.get_band_plan(), comma=comma)
    if is_replacing:
        numbers = numbers.keep_channels((await client.get_document())[1].cells.get(name))
    fields = {
        "channels": notation.parse_channels(channels, numbers),
        **parse_retuning_fields(retuning_texts, numbers),
    }
    if neighbours:
        fields["shared_with"] = parse_operators("--share-with", " ".join(neighbours))

    def edit_document(document: Document) -> Document:
        kept = msgspec.to_builtins(document.cells.get(name, {}))
        return editing.add_entry(document, "cells", name, {**kept, **fields}, is_replacing)

    return await submit_change(
        client,
        options,
        edit_document,
        confirmed=("reshare",),
        may_withdraw=is_replacing and bool(neighbours),
        on_saved=create_confirmation(client, [name], fields) if is_replacing else None,
    )


def _register_add_relation(section: str, types: Mapping[str, type[Rule]], metavar: str, summary: str) -> None:
    @add_command.command(section[:-1], help=summary)
    @click.argument("name")
    @click.argument("cells", metavar=metavar, nargs=-1, required=True)
    @add_relation_options(types)
    @add_comma_option
    @replace_option
    @add_change_options
    @pass_client
    async def add_relation(
        client: AgentClient,
        name: str,
        cells: tuple[str, ...],
        type_name: str,
        comma: CommaMeaning | None,
        is_replacing: bool,
        options: ChangeOptions,
        **parameters: str,
    ) -> ExitCode:
        numbers = notation.NumberFormat(await client.get_band_plan(), comma=comma)
        if is_replacing:
            numbers = numbers.keep_channels(getattr((await client.get_document())[1], section).get(name))
        fields = notation.build_relation(type_name, cells, parameters, numbers)
        return await submit_change(
            client,
            options,
            lambda document: editing.add_entry(document, section, name, fields, is_replacing),
            confirmed=("reshare",),
            may_withdraw=is_replacing and section == "constraints",
        )


_register_add_relation("rules", RULE_TYPES, "CELL...", "Add a secret rule between your own cells.")
_register_add_relation(
    "constraints", CONSTRAINT_TYPES, "CELL OPERATOR/CELL", "Add a constraint with a neighbour's cell."
)


@click.command("remove")
@click.argument("kind", type=click.Choice(list(_SECTIONS_BY_KIND)))
@click.argument("names", metavar="NAME...", nargs=-1, required=True)
@click.option("--cascade", "is_cascading", is_flag=True, help="Also remove a cell's rules and constraints.")
@add_change_options
@pass_client
async def remove_command(
    client: AgentClient, kind: str, names: tuple[str, ...], is_cascading: bool, options: ChangeOptions
) -> ExitCode:
    """Remove cells, rules or constraints, or the decisions on neighbours' constraints (OPERATOR/NAME)."""
    if is_cascading and kind != "cell":
        raise click.UsageError(f"--cascade applies to cells, not to {_SECTIONS_BY_KIND[kind]}")
    return await submit_change(
        client,
        options,
        lambda document: editing.remove_entries(document, _SECTIONS_BY_KIND[kind], names, is_cascading),
        confirmed=("unbind",) if kind in ("cell", "accepted") else (),
        may_withdraw=kind in ("cell", "accepted", "constraint"),
    )
