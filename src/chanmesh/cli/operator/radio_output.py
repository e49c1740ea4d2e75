"""The text about what is on the air: the cells' states, and which targets may not be used yet."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping

import click
import msgspec

from chanmesh.cli.operator import output
from chanmesh.cli.operator.withdrawals import describe_withdrawal
from chanmesh.client import AgentClient
from chanmesh.errors import ChanmeshError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.cell_texts import describe_wait, format_local_time, has_same_targets
from chanmesh.model.clearance import CellStatus
from chanmesh.model.document import Document
from chanmesh.model.glossary import CLEARANCE_MODES
from chanmesh.model.instructions import RadioStatus
from chanmesh.model.result import Result
from chanmesh.model.window import parse_window

MAX_STATUS_ROW_COUNT = 50
STATE_HEADER = ("on air", "state", "may transmit", "waiting for")


async def try_read_radios(client: AgentClient) -> RadioStatus | None:
    """Return None after a warning if the agent gives no states, so that the caller can print the rest."""
    try:
        return await client.radios.get_status()
    except ChanmeshError as error:
        output.print_line(f"Warning: no target is known to be cleared: {error}", is_error=True)
        return None


async def read_matching_radios(client: AgentClient, result: Result) -> RadioStatus | None:
    return select_matching_radios(None if result.channels is None else await try_read_radios(client), result)


def select_matching_radios(radios: RadioStatus | None, result: Result) -> RadioStatus | None:
    """Return `radios` if they are about the channels of `result`, so that no answer mixes epochs."""
    if radios is None or has_same_targets(radios, result):
        return radios
    message = f"Epoch {radios.epoch} has other targets, so do not use these. Run `chanmesh get`."
    output.print_line(message, is_error=True)
    return None


def format_position(channel: int | None, plan: BandPlan | None) -> str:
    """Return the frequency or number of `channel`, or "off" for None."""
    return "off" if channel is None else str(output.format_channel(channel, plan))


def _describe_target(cell: CellStatus, plan: BandPlan | None) -> str | None:
    """A cell of a frozen agent has no target, and must not be read as one that has to go off."""
    return None if cell.state == "unknown" and cell.target is None else format_position(cell.target, plan)


def _describe_on_air(cell: CellStatus, plan: BandPlan | None) -> str:
    if cell.state == "unknown":
        return "unknown"
    # A failed run may have moved the radio.
    channels = dict.fromkeys((cell.on_air, *(cell.claims if cell.state == "failed" else ())))
    return " or ".join(format_position(channel, plan) for channel in channels)


def _describe_permission(cell: CellStatus, plan: BandPlan | None) -> str:
    if cell.must_stop:
        return "no: switch it off"
    if cell.may_transmit:
        return "yes"
    if cell.state == "unknown":
        return "only where it is"
    if cell.on_air is None:
        return "no"
    return f"only on {format_position(cell.on_air, plan)}"


def build_state_fields(cell: CellStatus, plan: BandPlan | None) -> tuple[str, str, str, str | None]:
    """Return a value for each column of `STATE_HEADER`."""
    return (
        _describe_on_air(cell, plan),
        cell.state,
        _describe_permission(cell, plan),
        describe_wait(cell) or None,
    )


def print_cell_states(cells: Mapping[str, CellStatus], plan: BandPlan | None) -> None:
    output.print_table(
        ("cell", "target", *STATE_HEADER, "since"),
        (
            (
                name,
                _describe_target(cell, plan),
                *build_state_fields(cell, plan),
                format_local_time(cell.since),
            )
            for name, cell in cells.items()
        ),
    )


def _list_cells(radios: RadioStatus, predicate: Callable[[CellStatus], bool]) -> str:
    return output.format_names(sorted(name for name, cell in radios.cells.items() if predicate(cell)))


def list_warnings(radios: RadioStatus) -> Iterator[str]:
    """Yield a sentence for each group of cells that must not simply be put on their targets."""
    if names := _list_cells(radios, lambda cell: cell.state == "unknown"):
        yield (
            f"The agent does not know what these cells transmit: {names}. "
            "Check each radio, and run `chanmesh confirm`."
        )
    if names := _list_cells(radios, lambda cell: cell.must_stop):
        yield f"Switch these cells off now: {names}."
    if names := _list_cells(radios, lambda cell: cell.state == "failed"):
        yield f"The retuning of these cells failed, so their old channels stay reserved: {names}."
    yield from (describe_withdrawal(each) for each in radios.withdrawals if each.cells)
    if radios.outside_band_plan:
        yield f"The band plan has withdrawn the targets of: {output.format_names(radios.outside_band_plan)}."
    withheld = {
        name for name, cell in radios.cells.items() if cell.target is not None and not cell.may_transmit
    }
    if names := output.format_names(sorted(withheld.difference(radios.outside_band_plan))):
        yield f"Do not use the targets of these cells yet: {names}."


def _awaits_own_window(cell: CellStatus) -> bool:
    return cell.state == "scheduled" and any(each.cause == "own_cell" for each in cell.waiting_for)


def list_next_steps(radios: RadioStatus) -> Iterator[str]:
    """Yield what a person has to do, which includes no retuning while a confirming `watch` is connected."""
    if names := _list_cells(radios, _awaits_own_window):
        yield (
            f"Your rules make these cells retune together with others, whose windows must overlap: {names}."
        )
    if radios.watcher == "confirming":
        return
    if names := _list_cells(radios, lambda cell: cell.may_transmit and cell.state != "on_air"):
        yield f"Tune these cells to their targets now, and run `chanmesh confirm`: {names}."
    is_stalled = any(cell.state not in ("on_air", "unknown") for cell in radios.cells.values())
    if radios.mode != "manual" and radios.watcher is None and is_stalled:
        yield "No `chanmesh watch --exec` is connected, so only `chanmesh get instructions` clears a cell."


def print_advice(radios: RadioStatus) -> None:
    for sentence in (*list_warnings(radios), *list_next_steps(radios)):
        output.print_line(sentence)


def add_radio_fields(value: object, radios: RadioStatus | None) -> object:
    """Return the JSON object `value` with the mode and the cells' states."""
    if radios is None:
        return value
    withdrawals = {"withdrawals": radios.withdrawals} if radios.withdrawals else {}
    return {**msgspec.to_builtins(value), "mode": radios.mode, "cells": radios.cells, **withdrawals}


def print_cleared_result(
    result: Result,
    radios: RadioStatus | None,
    is_json: bool,
    plan: BandPlan | None,
    causes: output.UnboundCauses | None,
) -> None:
    """Print `result` with the state of each cell. `radios` must have the targets of `result`."""
    if is_json:
        output.print_json(add_radio_fields(result, radios))
    elif radios is None or not radios.cells:
        output.print_result(result, is_json, plan, causes)
    else:
        output.print_line(output.describe_result(result, causes))
        rows = (
            (
                name,
                cell.target,
                *([output.format_channel(cell.target, plan)] if plan else []),
                *build_state_fields(cell, plan),
            )
            for name, cell in sorted(radios.cells.items())
        )
        output.print_table(("cell", "channel", *(["frequency"] if plan else []), *STATE_HEADER), rows)
        print_advice(radios)


async def print_edited_currents(client: AgentClient, old: Document, new: Document) -> None:
    """Name the cells in force whose radios the agent does not take to be on their edited `current`."""
    edited = {
        name: cell.current
        for name, cell in new.cells.items()
        if name in old.cells and cell.current not in (None, old.cells[name].current)
    }
    radios = await try_read_radios(client) if edited else None
    cells = radios.cells if radios else {}
    if names := [name for name, channel in edited.items() if name in cells and cells[name].on_air != channel]:
        output.print_line(
            f"The `current` of these cells may be an exported or an old one, so it confirms nothing: "
            f"{output.format_names(names)}. If a radio is on that channel, run `chanmesh confirm`.",
            is_error=True,
        )


def describe_mode(radios: RadioStatus) -> str:
    watcher = f"; a {radios.watcher} `watch` is connected" if radios.watcher else ""
    return f"{radios.mode} ({CLEARANCE_MODES[radios.mode]}){watcher}"


def print_local_zone(radios: RadioStatus | None, windows: Iterable[str | None]) -> None:
    """Name the agent's time zone if one of `windows` has none."""
    if radios is not None and any(text and parse_window(text).zone is None for text in windows):
        output.print_line(
            f"A window without a time zone is in that of the agent's machine, now {radios.time_zone}.",
            is_error=True,
        )


def print_cell_table(radios: RadioStatus | None, plan: BandPlan | None, max_count: int | None = None) -> None:
    """Print the states after other output. The cells that are not on their targets come first."""
    if radios is None or not radios.cells:
        return
    items = sorted(radios.cells.items(), key=lambda item: (item[1].state == "on_air", item[0]))
    click.echo()
    print_cell_states(dict(items[:max_count]), plan)
    if max_count is not None and max_count < len(items):
        output.print_line(f"`chanmesh get cells` lists all {len(items)} cells.")
    print_advice(radios)


def print_radio_status(radios: RadioStatus | None, plan: BandPlan | None) -> None:
    """Print the last labelled lines of `status`, and its table of cells."""
    if radios is not None:
        counts = Counter(cell.state for cell in radios.cells.values()).most_common()
        summary = ", ".join(f"{count} {state}" for state, count in counts) or "none"
        for label, text in (("Mode", describe_mode(radios)), ("Cells", summary)):
            output.print_line(f"{label:<13}{text}")
    print_cell_table(radios, plan, MAX_STATUS_ROW_COUNT)
