"""Commands for what the cooperative publishes to every member."""

from typing import Literal

import click

from chanmesh.cli.cooperative.connection import pass_client
from chanmesh.cli.operator.output import format_names, format_time, print_json, print_line
from chanmesh.cli.parameters import add_json_option
from chanmesh.cli.settings import ADDRESS
from chanmesh.coordinator.admin import CooperativeStatus
from chanmesh.coordinator.api.client import CooperativeClient


def describe_authority(status: CooperativeStatus) -> str:
    authority, waiting = status.authority, status.conditions.get("old_authority")
    if authority.phase == "finished":
        return f"number {authority.number}, valid until {format_time(authority.expires_at)}"
    if authority.phase == "announced":
        return f"rotating to number {authority.number}; members renew in a few seconds"
    progress = f"not yet renewed: {format_names(waiting)}" if waiting else "run `rotate-ca finish`"
    if authority.old_invitations and not waiting:
        progress = f"earlier tokens not yet used: {format_names(authority.old_invitations)}"
    return f"rotating to number {authority.number}; {progress}"


@click.command()
@click.argument("addresses", type=ADDRESS, nargs=-1)
@add_json_option
@pass_client
async def addresses_command(client: CooperativeClient, addresses: tuple[str, ...], is_json: bool) -> None:
    """Publish the replicas' ADDRESSES to all agents and in new invitations, or show the published ones."""
    if addresses:
        settings = await client.change_settings({"addresses": addresses})
    else:
        settings = (await client.get_status()).settings
    if is_json:
        print_json(settings.addresses)
    else:
        print_line(" ".join(settings.addresses) or "None published: agents use those of their invitation.")


@click.command()
@click.argument("names", metavar="[NAME]...", nargs=-1)
@click.option("--remove", "is_removal", is_flag=True, help="Use only the replicas' embedded relays.")
@add_json_option
@pass_client
async def relays_command(
    client: CooperativeClient, names: tuple[str, ...], is_removal: bool, is_json: bool
) -> None:
    """Publish the members that run `chanmesh relay`, or show them."""
    if names and is_removal:
        raise click.UsageError("pass NAME or --remove, not both")
    if names or is_removal:
        settings = await client.change_settings({"relays": names})
    else:
        settings = (await client.get_status()).settings
    if is_json:
        print_json(settings.relays)
    else:
        print_line(" ".join(settings.relays) or "None published: agents use the replicas' embedded relays.")


@click.command()
@click.argument("action", type=click.Choice(["start", "finish"]), required=False)
@click.option(
    "--force",
    "is_forced",
    is_flag=True,
    help="Start although a replica is down, or finish although members have not renewed.",
)
@add_json_option
@pass_client
async def rotate_authority_command(
    client: CooperativeClient, action: Literal["start", "finish"] | None, is_forced: bool, is_json: bool
) -> None:
    """Replace the certificate authority without an outage, or show its state.

    After `start`, every agent renews its certificate by itself. `finish` retires the old authority.
    """
    if action is not None:
        await client.rotate_authority(action, is_forced)
    status = await client.get_status()
    if is_json:
        print_json(status.authority)
        return
    print_line(f"Authority: {describe_authority(status)}")
    if action is not None:
        print_line("The replicas' keys have changed. Replace the offline copy of a replica's directory.")
