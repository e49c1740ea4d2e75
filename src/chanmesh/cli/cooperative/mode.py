"""`chanmesh cooperative mode`: the observation mode and its cut-over."""

import click

from chanmesh.cli.cooperative.connection import confirm_action, pass_client
from chanmesh.cli.operator.output import format_count, format_names, print_json, print_line
from chanmesh.cli.parameters import add_json_option
from chanmesh.coordinator.admin import CooperativeStatus
from chanmesh.coordinator.api.client import CooperativeClient
from chanmesh.model.glossary import COOPERATIVE_MODES
from chanmesh.model.observation import CooperativeMode


def describe_conflicts(status: CooperativeStatus) -> str:
    most_first = sorted(status.conflicts.items(), key=lambda item: (-item[1], item[0]))
    members = format_names([f"{name} ({count})" for name, count in most_first])
    return (
        f"{format_count(status.conflict_count, 'violated constraint')} on the air: {members}"
        if members
        else ""
    )


@click.command()
@click.argument("mode", type=click.Choice(list(COOPERATIVE_MODES)), required=False)
@click.option("--yes", "-y", "is_confirmed", is_flag=True, help="Start the cut-over without asking.")
@add_json_option
@pass_client
async def mode_command(
    client: CooperativeClient, mode: CooperativeMode | None, is_confirmed: bool, is_json: bool
) -> None:
    """Set or show the mode.

    With `observe`, constraints bind and their conflicts are listed, but no cell is retuned or started.
    `enforce` ends that with the cut-over, which retunes the cells in conflict.
    """
    status = await client.get_status()
    if mode == "enforce" and status.mode == "observe" and not is_confirmed:
        conflicts = format_count(status.conflict_count, "conflict")
        confirm_action(
            f"The cut-over retunes cells to end {conflicts} between members, and starts the new cells"
        )
    if mode is not None:
        await client.set_mode(mode)
        status = await client.get_status()
    if is_json:
        print_json(status.build_mode_status())
        return
    print_line(f"Mode: {status.mode} ({COOPERATIVE_MODES[status.mode]})")
    print_line(f"Conflicts: {describe_conflicts(status) or 'none between members'}")
