"""`set`, `lock` and `unlock`: private control over which cells are retuned."""

import contextlib
import functools
from collections.abc import Awaitable, Callable, Mapping, Sequence

import click

from chanmesh.cli.operator.assignments import read_last_known
from chanmesh.cli.operator.changes import ChangeOptions, add_change_options, submit_change
from chanmesh.cli.operator.connection import REFRESH_TIMEOUT_S, pass_client
from chanmesh.cli.operator.files import add_comma_option
from chanmesh.cli.operator.output import print_line
from chanmesh.cli.operator.radio_output import print_local_zone, try_read_radios
from chanmesh.cli.operator.radios import confirm_current
from chanmesh.cli.parameters import Command
from chanmesh.client import AgentClient
from chanmesh.errors import ConflictError, ExitCode, InputError, UndecidedError
from chanmesh.model import editing, notation
from chanmesh.model.document import Document
from chanmesh.model.feasibility import find_start_values
from chanmesh.model.separators import CommaMeaning

_FIELD_OPTIONS = {
    "current": (
        "CHANNEL",
        "The channel on the air. A new cell starts from it, and for another it is a confirmation.",
    ),
    "locked": ("CHANNEL", "The only channel that the cell may take."),
    "retune_cost": ("INTEGER", "The weight of retuning this cell, relative to your others (1)."),
    "preferred": ("CHANNELS", "The channels to try first when the cell has to move."),
    "window": (
        "'HH:MM-HH:MM [ZONE]'",
        "Retune only at this time of day. ZONE is a name such as Asia/Shanghai, by default the agent's.",
    ),
}

add_cells_argument = click.argument("cells", metavar="CELL...", nargs=-1, required=True)


def add_retuning_options(command: Command) -> Command:
    for field, (metavar, text) in reversed(_FIELD_OPTIONS.items()):
        command = click.option(f"--{field.replace('_', '-')}", metavar=metavar, help=text)(command)
    return command


def parse_retuning_fields(
    texts: Mapping[str, str | None], numbers: notation.NumberFormat
) -> dict[str, object]:
    """Return the cell fields for the options of `add_retuning_options` that were given. "none" is None."""
    fields: dict[str, object] = {}
    for field, text in texts.items():
        if text is None:
            continue
        if text.casefold() == "none":
            fields[field] = None
        elif field == "preferred":
            fields[field] = notation.parse_channels(text, numbers, field)
        elif field == "window":
            fields[field] = text
        elif field == "retune_cost":
            fields[field] = notation.parse_integer(field, text)
        else:
            fields[field] = notation.parse_channel(field, text, numbers)
    return fields


def create_confirmation(
    client: AgentClient, cells: Sequence[str], fields: Mapping[str, object]
) -> Callable[[], Awaitable[None]] | None:
    """Return the `on_saved` that confirms the `current` among `fields`."""
    channel = fields.get("current")
    return functools.partial(confirm_current, client, cells, channel) if isinstance(channel, int) else None


@click.command("set")
@add_cells_argument
@add_retuning_options
@add_comma_option
@add_change_options
@pass_client
async def set_command(
    client: AgentClient,
    cells: tuple[str, ...],
    comma: CommaMeaning | None,
    options: ChangeOptions,
    **texts: str | None,
) -> ExitCode:
    """Set cells' current channel, lock, retuning cost, preferred channels or window. "none" clears one."""
    fields = parse_retuning_fields(texts, notation.NumberFormat(await client.get_band_plan(), comma=comma))
    if not fields:
        raise click.UsageError(
            "pass at least one of --current, --locked, --retune-cost, --preferred and --window"
        )
    exit_code = await submit_change(
        client,
        options,
        lambda saved: editing.update_cells(saved, dict.fromkeys(cells, fields)),
        on_saved=create_confirmation(client, cells, fields),
    )
    if isinstance(window := fields.get("window"), str):
        print_local_zone(await try_read_radios(client), [window])
    return exit_code


async def _read_channels_in_force(client: AgentClient) -> dict[str, int]:
    """Without a coordinator, return the last known channels, but never those of a backup."""
    if (await client.get_status()).has_unknown_channels:
        with contextlib.suppress(UndecidedError):
            if channels := (await client.get_assignment()).channels:
                return dict(channels)
    else:
        channels = (await read_last_known(client, REFRESH_TIMEOUT_S)).channels
        if channels:
            return dict(channels)
        status = await client.get_status()
        if not status.has_unknown_channels and (status.last_known or not status.solved_revision):
            return dict(status.last_known.assignment) if status.last_known else {}
    raise ConflictError(
        "the agent is recovering and does not know its channels in force, so nothing was saved; "
        "repeat the command later, or use `chanmesh set --locked CHANNEL`"
    )


@click.command("lock")
@add_cells_argument
@add_change_options
@pass_client
async def lock_command(client: AgentClient, cells: tuple[str, ...], options: ChangeOptions) -> ExitCode:
    """Keep cells on their channels in force. A change that needs to move one is unsatisfiable."""
    in_force = await _read_channels_in_force(client)

    def edit_document(saved: Document) -> Document:
        channels = find_start_values(saved, in_force)
        for cell in cells:
            editing.require_entry(saved, "cells", cell)
            if cell not in channels:
                raise InputError(f"cell {cell!r} has no channel yet; use `chanmesh set --locked CHANNEL`")
        return editing.update_cells(saved, {cell: {"locked": channels[cell]} for cell in cells})

    async def refresh_channels() -> bool:
        """Return whether a cell was retuned between the last read and the lock."""
        channels = (await read_last_known(client, REFRESH_TIMEOUT_S)).channels or {}
        moved = {
            cell: channels[cell] for cell in cells if channels.get(cell) not in (None, in_force.get(cell))
        }
        for cell, channel in moved.items():
            print_line(f"{cell!r} has just moved to channel {channel}, and is locked there.", is_error=True)
        in_force.update(moved)
        return bool(moved)

    return await submit_change(client, options, edit_document, refresh_input=refresh_channels)


@click.command("unlock")
@add_cells_argument
@add_change_options
@pass_client
async def unlock_command(client: AgentClient, cells: tuple[str, ...], options: ChangeOptions) -> ExitCode:
    """Let locked cells be retuned again."""
    fields = {cell: {"locked": None} for cell in cells}
    return await submit_change(client, options, lambda saved: editing.update_cells(saved, fields))
