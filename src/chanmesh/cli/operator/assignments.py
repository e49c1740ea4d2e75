"""`get`, `diff` and `export`: what is saved and what was decided."""

import json
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import click
import msgspec

from chanmesh.cli.operator import output, radio_output
from chanmesh.cli.operator.changes import print_pending_protections
from chanmesh.cli.operator.conflicts import print_conflicts, read_conflicts
from chanmesh.cli.operator.connection import (
    STATUS_EXIT_CODES,
    add_epoch_option,
    add_timeout_option,
    add_wait_option,
    pass_client,
    read_display_plan,
    read_epoch_plan,
    read_unbound_causes,
    refresh_local_state,
    wait_for_revision,
)
from chanmesh.cli.operator.files import write_output
from chanmesh.cli.operator.radios import print_instructions
from chanmesh.cli.operator.withdrawals import print_withdrawals, read_withdrawals
from chanmesh.cli.parameters import FILE, add_json_option
from chanmesh.client import AgentClient
from chanmesh.errors import ExitCode, InputError, UndecidedError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.cell_texts import has_same_targets
from chanmesh.model.editing import CONSENT_SECTIONS, SECTIONS, get_section, refresh_current_channels
from chanmesh.model.frequencies import UNIT_EXPONENTS, FrequencyUnit
from chanmesh.model.glossary import FROZEN_REASON, MARKED_REASON
from chanmesh.model.instructions import RadioStatus
from chanmesh.model.result import ConsentRequest, Result, compare_assignments
from chanmesh.model.tables.export import format_export
from chanmesh.model.tables.files import UNSUPPORTED_SUFFIXES, WORKBOOK_SUFFIXES

MAX_READ_ATTEMPT_COUNT = 3


async def read_last_known(client: AgentClient, timeout_s: float | None = None) -> Result:
    """Return the latest result or, if that cannot be established, the channels that the agent has."""
    try:
        return await client.get_assignment(timeout_s=timeout_s)
    except UndecidedError as error:
        status = await client.get_status()
        if status.is_restored:
            raise UndecidedError(f"{MARKED_REASON}, so its channels are unknown: {error}") from None
        if (known := status.last_known) is None:
            raise
        output.print_line(f"Warning: {error}", is_error=True)
        return Result(status.operator, status.epoch, known.revision, "unconfirmed", in_force=known)


async def _read_result(client: AgentClient, epoch: int | None, is_waiting: bool, timeout_s: float) -> Result:
    if not is_waiting:
        return await (read_last_known(client) if epoch is None else client.get_assignment(epoch=epoch))
    if epoch is not None:
        raise click.UsageError("--wait cannot be combined with --epoch")
    return await wait_for_revision(client, (await client.get_status()).saved_revision, timeout_s)


async def _read_cleared_result(
    client: AgentClient, epoch: int | None, is_waiting: bool, timeout_s: float
) -> tuple[Result, RadioStatus | None]:
    """Return a result and, without `epoch`, the states of its targets. A commit in between repeats both."""
    for _ in range(MAX_READ_ATTEMPT_COUNT):
        result = await _read_result(client, epoch, is_waiting, timeout_s)
        has_states = epoch is None and result.channels is not None
        radios = await radio_output.try_read_radios(client) if has_states else None
        if radios is None or has_same_targets(radios, result):
            break
    return result, radio_output.select_matching_radios(radios, result)


async def _list_requests(client: AgentClient) -> tuple[ConsentRequest, ...]:
    return (await client.get_status()).consent_requests


def _print_indented(data: object) -> None:
    click.echo(json.dumps(data, indent=2, ensure_ascii=False).encode())


_LISTINGS: dict[
    str, tuple[Callable[[AgentClient], Awaitable[Any]], Callable[[Any, BandPlan | None], None]]
] = {
    "requests": (_list_requests, output.print_requests),
    "neighbour-constraints": (AgentClient.list_neighbour_constraints, output.print_neighbour_constraints),
    "retunings": (AgentClient.list_retunings, output.print_retunings),
    "disclosure": (AgentClient.get_disclosure, lambda disclosure, _: output.print_disclosure(disclosure)),
    "draft": (AgentClient.get_draft, lambda draft, _: _print_indented(msgspec.to_builtins(draft))),
    "conflicts": (read_conflicts, print_conflicts),
    "withdrawals": (read_withdrawals, print_withdrawals),
    "band-plan": (AgentClient.get_band_plan, lambda plan, _: output.print_band_plan(plan)),
}
"""The resources of `get` that are no part of the document, each with its reader and its printer."""


async def _confirm_latest_epoch(client: AgentClient) -> str:
    """Bring the agent up to the latest epoch. Return "", or why that failed."""
    try:
        await client.get_assignment()
    except UndecidedError as error:
        status = await client.get_status()
        is_connected = status.connectivity is not None and status.connectivity.coordinator == "connected"
        return "" if status.state == "frozen" and is_connected else str(error)
    return ""


async def _print_resource(client: AgentClient, resource: str, is_json: bool) -> None:
    plan = await read_display_plan(client, is_json)
    if resource in _LISTINGS:
        read_listing, print_listing = _LISTINGS[resource]
        doubt = "" if resource == "disclosure" else await _confirm_latest_epoch(client)
        listing = await read_listing(client)
        if is_json:
            output.print_json(listing)
        elif resource == "retunings":
            output.print_retunings(
                listing, plan, (await client.get_status()).replay_bounds.replaced_plan_epoch
            )
        else:
            print_listing(listing, plan)
        if resource == "retunings":
            output.print_history_gaps((await client.get_status()).history_gaps)
        if resource == "neighbour-constraints" and (peers := (await client.get_status()).unverified):
            output.print_line(
                f"Constraints of {output.format_names(peers)} may be missing: the link is unverified.",
                is_error=True,
            )
        if doubt:
            raise UndecidedError(f"this listing may be outdated: {doubt}")
        return
    doubt = await _confirm_latest_epoch(client) if resource == "constraints" and not is_json else ""
    if (await client.get_status()).is_restored:
        await refresh_local_state(client)
    _, document = await client.get_document()
    await print_pending_protections(client)
    status = await client.get_status()
    if resource == "document":
        if status.last_known is not None:
            document = refresh_current_channels(document, status.last_known.assignment)
        data = msgspec.to_builtins(document)
        if status.has_withdrawn_acceptance:
            data.setdefault("accepted", {})
        if is_json:
            output.print_json(data)
        else:
            _print_indented(data)
    elif is_json:
        output.print_json(get_section(document, resource))
    elif resource == "cells":
        output.print_cells(
            document.cells, plan, [*document.constraints.values(), *document.accepted.values()]
        )
        radios = await radio_output.try_read_radios(client)
        radio_output.print_local_zone(radios, [cell.window for cell in document.cells.values()])
        radio_output.print_cell_table(radios, plan)
    else:
        output.print_relations(resource.removesuffix("s"), getattr(document, resource).items(), plan)
        if resource == "constraints" and (incoming := await client.list_neighbour_constraints()):
            click.echo("\nThe neighbours' constraints on your cells:")
            output.print_neighbour_constraints(incoming, plan)
    if status.needs_replacement:
        raise UndecidedError(f"this document may be outdated: {FROZEN_REASON}")
    if status.is_restored:
        raise UndecidedError(f"this document may be outdated: {MARKED_REASON}")
    if doubt:
        raise UndecidedError(f"the neighbours' constraints may be outdated: {doubt}")


@click.command("get")
@click.argument(
    "resource",
    default="assignment",
    type=click.Choice(["assignment", "instructions", "document", *SECTIONS, *CONSENT_SECTIONS, *_LISTINGS]),
)
@add_epoch_option
@add_wait_option
@add_timeout_option
@add_json_option
@pass_client
async def get_command(
    client: AgentClient, resource: str, epoch: int | None, is_waiting: bool, timeout_s: float, is_json: bool
) -> ExitCode:
    """Show the channels in force and on the air, the saved document, or what the neighbours ask and see.

    `instructions` clears the cells that you can retune now, and lists them until you confirm them.
    """
    if resource != "assignment":
        if epoch is not None or is_waiting:
            raise click.UsageError(f"--epoch and --wait apply to the assignment, not to the {resource}")
        if resource == "instructions":
            await print_instructions(client, is_json)
        else:
            await _print_resource(client, resource, is_json)
        return ExitCode.DONE
    result, radios = await _read_cleared_result(client, epoch, is_waiting, timeout_s)
    plan, causes = await read_epoch_plan(client, epoch, is_json), await read_unbound_causes(client, result)
    radio_output.print_cleared_result(result, radios, is_json, plan, causes)
    if epoch is not None and result.channels and not is_json:
        output.print_line(
            f"These are the targets of epoch {epoch}. `chanmesh get` says which may be used now."
        )
    return STATUS_EXIT_CODES[result.status]


async def _print_last_retuning(client: AgentClient, is_json: bool) -> None:
    await client.get_assignment()  # Brings the history up to the latest epoch.
    history = await client.list_retunings()
    epoch = history[-1].epoch if history else None
    retunings = [item for item in history if item.epoch == epoch]
    changes = {item.cell: (item.previous_channel, item.channel) for item in retunings}
    causes = {item.cell: item.causes for item in retunings if item.causes}
    first_epoch = (status := await client.get_status()).first_epoch
    output.print_history_gaps(gap for gap in status.history_gaps if gap[1] >= (epoch or 0))
    if is_json:
        epochs = {"first_epoch": first_epoch, "from_epoch": None, "to_epoch": epoch}
        output.print_json({**epochs, "changes": changes, "causes": causes, "retunings": retunings})
        return
    output.print_line(f"Epoch {epoch} retuned:" if changes else "The agent's history has no retuning.")
    output.print_channel_changes(changes, await read_epoch_plan(client, epoch))
    for item in retunings:
        output.print_line(f"{item.cell} moved because of {output.describe_cause(item)}.")
    if first_epoch is not None and epoch in (None, first_epoch):
        output.print_line(
            f"History starts at epoch {first_epoch}. Earlier channels are not known, apart from `current`."
        )


@click.command("diff")
@click.argument("from_epoch", metavar="[FROM_EPOCH", required=False, type=click.IntRange(min=0))
@click.argument("to_epoch", metavar="[TO_EPOCH]]", required=False, type=click.IntRange(min=0))
@add_json_option
@pass_client
async def diff_command(
    client: AgentClient, from_epoch: int | None, to_epoch: int | None, is_json: bool
) -> ExitCode:
    """Show the cells whose channel differs between two epochs.

    TO_EPOCH defaults to the latest. Without epochs, show the last retuning.
    """
    if from_epoch is None:
        await _print_last_retuning(client, is_json)
        return ExitCode.DONE
    old, new = await client.get_assignment(epoch=from_epoch), await client.get_assignment(epoch=to_epoch)
    if old.channels is None or new.channels is None:
        result = old if old.channels is None else new
        output.print_line(output.describe_result(result), is_error=True)
        return STATUS_EXIT_CODES[result.status]
    changes = compare_assignments(old.channels, new.channels)
    if is_json:
        output.print_json({"from_epoch": from_epoch, "to_epoch": new.epoch, "changes": changes})
    else:
        output.print_line(f"Epoch {from_epoch} to {new.epoch}:{'' if changes else ' no difference.'}")
        output.print_channel_changes(changes, await read_epoch_plan(client, min(from_epoch, new.epoch)))
    return ExitCode.DONE


@click.command("export")
@click.option(
    "--output",
    "-o",
    "output_path",
    type=FILE,
    help="The file to write, instead of standard output. The suffix .json implies --json.",
)
@click.option(
    "--unit",
    type=click.Choice(list(UNIT_EXPONENTS)),
    help="The unit of the frequency column. The default is the band plan's.",
)
@add_epoch_option
@add_wait_option
@add_timeout_option
@add_json_option
@pass_client
async def export_command(
    client: AgentClient,
    output_path: Path | None,
    unit: FrequencyUnit | None,
    epoch: int | None,
    is_waiting: bool,
    timeout_s: float,
    is_json: bool,
) -> ExitCode:
    """Write the targets and the cells' states as CSV. Nothing is written if no revision is in force."""
    if output_path is not None and output_path.suffix.lower() in (*WORKBOOK_SUFFIXES, *UNSUPPORTED_SUFFIXES):
        raise InputError(f"--output is {str(output_path)!r}, but the export is no workbook; name a .csv file")
    result, radios = await _read_cleared_result(client, epoch, is_waiting, timeout_s)
    if result.status != "solved" or result.refuted_count:
        output.print_line(
            output.describe_result(result, await read_unbound_causes(client, result)), is_error=True
        )
    if result.channels is None:
        return STATUS_EXIT_CODES[result.status]
    for sentence in radio_output.list_warnings(radios) if radios else ():
        output.print_line(sentence, is_error=True)
    if is_json or (output_path is not None and output_path.suffix.lower() in (".json", ".jsonl")):
        content = msgspec.json.encode(radio_output.add_radio_fields(result, radios)) + b"\n"
    else:
        # Excel needs the byte order mark to read a file as UTF-8.
        encoding = "utf-8" if output_path is None else "utf-8-sig"
        content = format_export(result, radios, await read_epoch_plan(client, epoch), unit).encode(encoding)
    write_output(output_path, content)
    return STATUS_EXIT_CODES[result.status]
