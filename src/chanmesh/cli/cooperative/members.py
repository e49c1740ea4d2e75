"""Commands that invite, revoke and list members."""

from typing import get_args

import click

from chanmesh import limits
from chanmesh.cli.cooperative.connection import format_date, pass_client
from chanmesh.cli.operator.output import format_time, print_json, print_line, print_table
from chanmesh.cli.parameters import NumberRange, add_json_option
from chanmesh.coordinator.admin import DEFAULT_INVITATION_LIFETIME_S, Condition
from chanmesh.coordinator.api.client import CooperativeClient
from chanmesh.net.pki import DAY_S


@click.command()
@click.argument("operators", metavar="OPERATOR...", nargs=-1, required=True)
@click.option(
    "--days",
    type=NumberRange(0, limits.MAX_INVITATION_LIFETIME_S / DAY_S, min_open=True),
    default=DEFAULT_INVITATION_LIFETIME_S / DAY_S,
    show_default=True,
    help="How long the token is valid.",
)
@click.option(
    "--replace",
    "is_replacement",
    is_flag=True,
    help="A new key for the same operator, which keeps its neighbours' consent. Joining revokes the old key.",
)
@add_json_option
@pass_client
async def invite_command(
    client: CooperativeClient, operators: tuple[str, ...], days: float, is_replacement: bool, is_json: bool
) -> None:
    """Create a one-time token for each OPERATOR. Send it over a private channel."""
    invitations = await client.invite_operators(operators, days * DAY_S, is_replacement)
    if is_json:
        print_json(invitations)
        return
    for invitation in invitations:
        print_line(f"# For {invitation.operator}, valid once until {format_time(invitation.expires_at)}")
        print_line(f"chanmesh join {invitation.token}")


@click.command()
@click.argument("operator")
@click.option("--force", "is_forced", is_flag=True, help="Also revoke a name that the registry has lost.")
@add_json_option
@pass_client
async def revoke_command(client: CooperativeClient, operator: str, is_forced: bool, is_json: bool) -> None:
    """Refuse OPERATOR's certificate and token. The next epoch drops its cells and constraints."""
    member = await client.revoke_member(operator, is_forced)
    if is_json:
        print_json(member)
    else:
        print_line(f"Revoked {operator}.")


@click.command()
@click.argument("name", default="")
@click.option("--state", type=click.Choice(["online", "offline", "invited", "revoked"], case_sensitive=False))
@click.option("--condition", type=click.Choice(get_args(Condition), case_sensitive=False))
@add_json_option
@pass_client
async def members_command(
    client: CooperativeClient, name: str, state: str | None, condition: Condition | None, is_json: bool
) -> None:
    """List members with their health, open invitations and revoked operators.

    With NAME, list only those whose name contains it.
    """
    members = [member for member in await client.list_members(name) if state in (None, member.state)]
    if condition is not None:
        affected = set((await client.get_status()).conditions.get(condition, ()))
        members = [member for member in members if member.operator in affected]
    if is_json:
        print_json(members)
        return
    print_table(
        (
            "operator",
            "state",
            "condition",
            "unbound",
            "overdue",
            "overdue since",
            "version",
            "address",
            "last seen",
            "enrolled",
            "certificate expires",
            "token expires",
        ),
        (
            (
                member.operator,
                member.state,
                member.condition,
                member.unbound_count or None,
                member.overdue.cell_count if member.overdue else None,
                format_time(member.overdue.since if member.overdue else None),
                member.version,
                member.address or None,
                "now" if member.state == "online" else format_time(member.last_seen_at),
                format_date(member.enrolled_at),
                format_date(member.certificate_expires_at),
                format_time(member.invitation_expires_at),
            )
            for member in members
        ),
    )
