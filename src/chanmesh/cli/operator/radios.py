"""`confirm`, `clear`, `mode` and `get instructions`: retuning without a hook."""

import contextlib
from collections.abc import Awaitable, Iterable, Iterator, Mapping

import click

from chanmesh.cli.operator import output, radio_output
from chanmesh.cli.operator.connection import pass_client, refresh_local_state
from chanmesh.cli.operator.files import add_comma_option
from chanmesh.cli.parameters import add_json_option
from chanmesh.client import AgentClient
from chanmesh.errors import ChanmeshError, ExitCode, InputError, UndecidedError
from chanmesh.model import notation
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.cell_texts import describe_wait
from chanmesh.model.clearance import CellStatus
from chanmesh.model.diagnostics import format_value, suggest_name
from chanmesh.model.instructions import RadioStatus
from chanmesh.model.separators import CommaMeaning


@contextlib.contextmanager
def _fail_if_undecided() -> Iterator[None]:
    """The exit code of `UndecidedError` would mean that the write is saved."""
    try:
        yield
    except UndecidedError as error:
        raise ChanmeshError(f"{error}; repeat the command") from None


def _get_cell(radios: RadioStatus, name: str) -> CellStatus:
    if name not in radios.cells:
        raise InputError(f"cell {format_value(name)} is not in force{suggest_name(name, radios.cells)}")
    return radios.cells[name]


def _print_cells(radios: RadioStatus, names: list[str], plan: BandPlan | None) -> None:
    if cells := {name: radios.cells[name] for name in names if name in radios.cells}:
        radio_output.print_cell_states(cells, plan)
    radio_output.print_advice(radios)


def _is_cleared(cell: CellStatus, channel: int | None) -> bool:
    """A cell in the state `unknown` has no clearance to compare with."""
    if channel in (None, cell.on_air) or cell.state == "unknown":
        return True
    return cell.may_transmit if channel == cell.target else channel in cell.cleared


def _warn_of_uncleared_cells(before: RadioStatus, after: RadioStatus, plan: BandPlan | None) -> None:
    """A confirmation states a fact, so the agent takes it even if the channel was not cleared."""
    uncleared = [
        f"{name} on {radio_output.format_position(cell.on_air, plan)}"
        for name, cell in sorted(after.cells.items())
        if name in before.cells and not _is_cleared(before.cells[name], cell.on_air)
    ]
    if uncleared:
        names = output.format_names(uncleared)
        output.print_line(f"Warning: not cleared, so another cell may be disturbed: {names}.", is_error=True)


async def _warn_of_locked_cells(client: AgentClient, radios: RadioStatus, names: list[str]) -> None:
    """The observation mode follows a confirmation, except off a lock."""
    moved = {
        name: cell.target
        for name in names
        if (cell := radios.cells.get(name))
        and cell.target is not None
        and cell.on_air not in (None, cell.target)
    }
    if moved and (await client.get_status()).is_observing:
        cells = (await client.get_document())[1].cells
        if locked := [
            name for name, target in moved.items() if name in cells and cells[name].locked == target
        ]:
            output.print_line(
                f"Warning: locked on another channel, which stays the target: {output.format_names(locked)}. "
                "Unlock a cell to have it observed on its confirmed channel.",
                is_error=True,
            )


async def confirm_current(client: AgentClient, cells: Iterable[str], channel: int) -> None:
    """Confirm `channel` for those of `cells` that are in force, even if their `current` has not changed."""
    known = (await client.radios.get_status()).cells
    if not (names := [name for name in cells if name in known]):
        return
    if any({known[name].on_air, *known[name].claims} != {channel} for name in names):
        known = (await client.radios.confirm_channels(dict.fromkeys(names, channel))).cells
    summary = f"Confirmed as on the air: {output.format_names(names)}."
    if names := [name for name in names if name in known and _has_other_target(known[name], channel)]:
        summary += f" Not retuned to the target: {output.format_names(names)}."
    output.print_line(summary, is_error=True)


def _has_other_target(cell: CellStatus, channel: int) -> bool:
    """The observation mode or an undecided save may be about to replace the target."""
    is_replaced = any(each.cause in ("observation", "saved_cell") for each in cell.waiting_for)
    return cell.target != channel and not is_replaced


async def _await_confirmation(
    client: AgentClient, request: Awaitable[RadioStatus], channels: Mapping[str, int | None]
) -> RadioStatus:
    """The exit code of `UndecidedError` means that a write is saved, so the agent must have `channels`."""
    try:
        return await request
    except UndecidedError as error:
        is_recorded = False
        with contextlib.suppress(ChanmeshError):
            cells = (await client.radios.get_status()).cells
            stated = {name: cells[name] for name in channels if name in cells}
            is_recorded = all(
                cell.state != "unknown" and cell.on_air == channels[name] for name, cell in stated.items()
            )
        raise error if is_recorded else ChanmeshError(f"{error}; repeat the command") from None


@click.command("confirm")
@click.argument("cells", metavar="[CELL]...", nargs=-1)
@click.option("--channel", "channel_text", metavar="CHANNEL", help="The cells transmit on this channel.")
@click.option("--off", "is_off", is_flag=True, help="The cells do not transmit.")
@click.option("--all", "is_all", is_flag=True, help="Confirm every cell, with --epoch or --off.")
@click.option("--epoch", type=click.IntRange(min=0), help="The cells are on their channels of this epoch.")
@add_comma_option
@add_json_option
@pass_client
async def confirm_command(
    client: AgentClient,
    cells: tuple[str, ...],
    channel_text: str | None,
    is_off: bool,
    is_all: bool,
    epoch: int | None,
    comma: CommaMeaning | None,
    is_json: bool,
) -> ExitCode:
    """State what your radios transmit, which releases their old channels to the neighbours.

    The channel or epoch is always explicit, because a cell's target can change while you retune it.
    """
    if is_all == bool(cells):
        raise click.UsageError("expected either CELL or --all")
    if (channel_text is not None) + is_off + (epoch is not None) != 1:
        raise click.UsageError("expected exactly one of --channel, --off and --epoch")
    if is_all and channel_text is not None:
        raise click.UsageError("--all takes --epoch or --off, not --channel")
    with _fail_if_undecided():
        before, plan = await client.radios.get_status(), await client.get_band_plan()
        targets = {} if epoch is None else (await client.get_assignment(epoch=epoch)).channels or {}
    for name in cells if before.cells else ():  # Without any, the agent says why it has none.
        _get_cell(before, name)
    names = list(cells) or sorted(before.cells)
    channels = {name: targets.get(name) for name in names}
    if epoch is None:
        numbers = notation.NumberFormat(plan, comma=comma, allows_withdrawn=True)
        channel = None if channel_text is None else notation.parse_channel("--channel", channel_text, numbers)
        channels = dict.fromkeys(names, channel)
    elif not is_all and (missing := [name for name in names if name not in targets]):
        raise InputError(f"epoch {epoch} has no channel for {output.format_names(missing)}")
    radios = client.radios
    request = (
        radios.confirm_epoch(epoch) if epoch is not None and is_all else radios.confirm_channels(channels)
    )
    after = await _await_confirmation(client, request, channels)
    _warn_of_uncleared_cells(before, after, plan)
    await _warn_of_locked_cells(client, after, names)
    if is_json:
        output.print_json(after)
    else:
        output.print_line(f"Confirmed: {output.format_names(names) or 'no cells'}.")
        _print_cells(after, names, plan)
    return ExitCode.DONE


@click.command("clear")
@click.argument("cell")
@click.option("--force", "is_forced", is_flag=True, help="Accept that the cell may start into a conflict.")
@add_json_option
@pass_client
async def clear_command(client: AgentClient, cell: str, is_forced: bool, is_json: bool) -> ExitCode:
    """Let a waiting cell start on its target. The agent logs this.

    Use it if you know that the other cell has left the channel, and its operator cannot confirm that.
    """
    with _fail_if_undecided():
        status = _get_cell(await client.radios.get_status(), cell)
    wait = describe_wait(status)
    if not is_forced:
        raise InputError(
            f"{cell!r} is {status.state}{wait and f', and waits for {wait}'}; "
            "pass --force to clear it although it may start into a conflict"
        )
    with _fail_if_undecided():
        radios = await client.radios.force_clearance(cell, status.target)
    remaining = describe_wait(_get_cell(radios, cell))
    if is_json:
        output.print_json(radios)
    else:
        output.print_line(
            f"The clearance of {cell} is forced, but it still waits for {remaining}."
            if remaining
            else f"Cleared {cell} by force{wait and f', without waiting for {wait}'}."
        )
        _print_cells(radios, [cell], await client.get_band_plan())
    return ExitCode.UNDECIDED if remaining else ExitCode.DONE


@click.command("mode")
@click.argument("mode", required=False, type=click.Choice(["manual"]))
@add_json_option
@pass_client
async def mode_command(client: AgentClient, mode: str | None, is_json: bool) -> ExitCode:
    """Show how your radios get their channels, or return to the manual mode.

    `watch --confirm` and `get instructions` select the mode per_cell.
    """
    with _fail_if_undecided() if mode else contextlib.nullcontext():
        radios = await (client.radios.set_manual_mode() if mode else client.radios.get_status())
    if is_json:
        output.print_json({"mode": radios.mode, "watcher": radios.watcher})
    else:
        output.print_line(radio_output.describe_mode(radios))
    return ExitCode.DONE


async def print_instructions(client: AgentClient, is_json: bool) -> None:
    """Print every cleared retuning that is not confirmed, also those of earlier calls."""
    await refresh_local_state(client)
    instructions = await client.radios.request_instructions()
    radios, plan = instructions.status, instructions.band_plan
    changes = {
        name: (cell.on_air, None if cell.must_stop else cell.target)
        for name, cell in sorted(radios.cells.items())
        if cell.must_stop or (cell.may_transmit and cell.state != "on_air")
    }
    if is_json:
        transmit = {name: channel for name, (_, channel) in changes.items()}
        fields = {"operator": client.operator, "epoch": radios.epoch, "sequence": radios.sequence}
        output.print_json(
            radio_output.add_radio_fields({**fields, "transmit": transmit, "changes": changes}, radios)
        )
        return
    if not changes:
        output.print_line("No cell is cleared to retune now.")
    elif radios.watcher == "confirming":
        output.print_line("The command of `chanmesh watch` makes these changes:")
    else:
        output.print_line("Make these changes now, and run `chanmesh confirm` for each:")
    if changes:
        output.print_table(
            ("cell", "from", "to"),
            (
                (name, *(radio_output.format_position(channel, plan) for channel in pair))
                for name, pair in changes.items()
            ),
        )
    others = {
        name: cell
        for name, cell in sorted(radios.cells.items())
        if cell.state != "on_air" and name not in changes
    }
    if others:
        click.echo("\nThese cells are not cleared:")
        radio_output.print_cell_states(others, plan)
