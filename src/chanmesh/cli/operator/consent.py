"""`share`, `unshare`, `accept` and `decline`: consent to the neighbours' constraints."""

import dataclasses
from collections.abc import Sequence

import click

from chanmesh.cli.operator.changes import (
    ChangeOptions,
    add_change_options,
    is_interactive,
    print_pending_protections,
    submit_change,
    wait_behind_revision,
)
from chanmesh.cli.operator.connection import pass_client, refresh_local_state
from chanmesh.cli.operator.output import format_count, format_names, print_line, print_requests
from chanmesh.client import AgentClient
from chanmesh.errors import ExitCode, InputError
from chanmesh.model import consent
from chanmesh.model.document import Document, split_reference
from chanmesh.model.explanation import NeighbourConstraint
from chanmesh.model.glossary import CONSENT_STATES
from chanmesh.model.keywords import parse_operators


@click.command("share")
@click.argument("cell")
@click.argument("neighbours", metavar="OPERATOR...", nargs=-1, required=True)
@add_change_options
@pass_client
async def share_command(
    client: AgentClient, cell: str, neighbours: tuple[str, ...], options: ChangeOptions
) -> ExitCode:
    """Give standing consent to all of a neighbour's constraints on a cell.

    Later constraints bind too, unasked, and the neighbour can use them to find out which channels the cell
    can take. `chanmesh accept` consents to single constraints.
    """
    if not (operators := parse_operators("OPERATOR", " ".join(neighbours))):
        raise InputError(f"OPERATOR is {' '.join(neighbours)!r}; to withdraw consent, run `chanmesh unshare`")
    return await submit_change(
        client, options, lambda saved: consent.share_cell(saved, cell, operators), confirmed=("reshare",)
    )


@click.command("unshare")
@click.argument("cell")
@click.argument("neighbours", metavar="OPERATOR...", nargs=-1, required=True)
@click.option(
    "--keep-constraints",
    "is_keeping",
    is_flag=True,
    help="Accept the constraints that bind now, but no later one.",
)
@add_change_options
@pass_client
async def unshare_command(
    client: AgentClient, cell: str, neighbours: tuple[str, ...], is_keeping: bool, options: ChangeOptions
) -> ExitCode:
    """Withdraw all consent on a cell. The neighbours' constraints on it become unbound."""
    kept = []
    if is_keeping:
        await client.get_assignment()  # Fails if the agent may lack a constraint that binds.
        kept = [
            NeighbourConstraint(item.operator, item.name, terms)
            for item in await client.list_neighbour_constraints()
            if item.operator in neighbours
            and item.consent != "withdrawing"
            and (terms := item.constraint if item.is_consented else item.bound)
            and split_reference(terms.cells[1])[1] == cell
        ]

    pending = (await client.get_status()).pending_withdrawals
    withdrawing = {peer for peer, pending_cell, _ in pending if pending_cell == cell}

    def edit_document(saved: Document) -> Document:
        return consent.accept_constraints(consent.unshare_cell(saved, cell, neighbours, withdrawing), kept)

    exit_code = await submit_change(
        client,
        options,
        edit_document,
        confirmed=() if is_keeping else ("unbind",),
        may_withdraw=True,
    )
    for item in () if is_keeping else await client.list_neighbour_constraints():
        if item.consent == "mirrored" and item.cell == cell and item.operator in neighbours:
            print_line(
                f"{item.operator}/{item.name} still binds, because you declare the same terms.", is_error=True
            )
    return exit_code


async def _select_constraints(
    client: AgentClient, neighbour: str | None, names: Sequence[str], options: ChangeOptions
) -> list[consent.IncomingConstraint]:
    await refresh_local_state(client)
    selected = consent.select_constraints(await client.list_neighbour_constraints(), neighbour, names)
    if selected and not options.is_json:
        print_requests(selected, await client.get_band_plan())
    return selected


@click.command("accept")
@click.argument("neighbour", metavar="[OPERATOR", required=False)
@click.argument("names", metavar="[CONSTRAINT]...]", nargs=-1)
@click.option("--all", "is_all", is_flag=True, help="Accept every neighbour's requests, after a preview.")
@add_change_options
@pass_client
async def accept_command(
    client: AgentClient, neighbour: str | None, names: tuple[str, ...], is_all: bool, options: ChangeOptions
) -> ExitCode:
    """Consent to a neighbour's constraints, on their present terms.

    Without CONSTRAINT, accept all that wait. `chanmesh get requests` lists them. If the neighbour edits one
    later, the accepted terms bind until you accept the new ones.
    """
    if is_all != (neighbour is None):
        raise click.UsageError("expected either OPERATOR or --all")
    selected = await _select_constraints(client, neighbour, names, options)
    valid = [item for item in selected if item.consent != "unknown_cell"]
    # If nothing else is left to accept of one neighbour, the edit fails and suggests a cell's name.
    if not names and (valid or is_all) and len(valid) < len(selected):
        skipped = [f"{item.operator}/{item.name}" for item in selected if item.consent == "unknown_cell"]
        print_line(
            f"Skipped, because {CONSENT_STATES['unknown_cell']}: {format_names(skipped)}.", is_error=True
        )
        selected = valid

    def accept_selected(saved: Document) -> Document:
        return consent.accept_constraints(saved, selected)

    if is_all and selected and not (options.is_dry_run or options.is_forced):
        await submit_change(
            client, dataclasses.replace(options, is_dry_run=True, is_local=True), accept_selected
        )
        operator_count = format_count(len({item.operator for item in selected}), "neighbour")
        subject = f"{format_count(len(selected), 'constraint')} of {operator_count}"
        if not is_interactive():
            raise InputError(f"nothing was saved; pass --yes to accept {subject}")
        click.confirm(f"Accept {subject}?", abort=True, err=True)
    exit_code = await submit_change(client, options, accept_selected, confirmed=("reshare",))
    if not (options.is_dry_run or options.is_waiting):
        status = await client.get_status()
        # Behind another revision that is not in force, the acceptance may never take effect.
        is_behind = await wait_behind_revision(client, status, status.saved_revision)
        if is_behind or status.solved_revision < status.saved_revision - 1:
            await print_pending_protections(client)
    return exit_code


@click.command("decline")
@click.argument("neighbour", metavar="OPERATOR")
@click.argument("names", metavar="[CONSTRAINT]...", nargs=-1)
@add_change_options
@pass_client
async def decline_command(
    client: AgentClient, neighbour: str, names: tuple[str, ...], options: ChangeOptions
) -> ExitCode:
    """Refuse a neighbour's constraints. The neighbour sees the refusal.

    Without CONSTRAINT, decline all that wait. Declining an accepted constraint unbinds it. Declining an edit
    leaves the terms that were accepted before.
    """
    selected = await _select_constraints(client, neighbour, names, options)
    return await submit_change(
        client, options, lambda saved: consent.decline_constraints(saved, selected), confirmed=("unbind",)
    )
