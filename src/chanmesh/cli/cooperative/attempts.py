"""Commands that show the saved revisions that are not in force, and list and cancel their attempts."""

from collections.abc import Sequence

import click

from chanmesh.cli.cooperative.connection import pass_client
from chanmesh.cli.operator.output import format_names, print_json, print_line, print_table
from chanmesh.cli.parameters import add_json_option
from chanmesh.coordinator.admin import CHANGE_STATES
from chanmesh.coordinator.api_client import CooperativeClient
from chanmesh.core.leader.status import AttemptStatus, ChangeStatus


def format_age(age_s: float) -> str:
    for unit, unit_s in (("d", 86_400), ("h", 3_600), ("min", 60)):
        if age_s >= 2 * unit_s:
            return f"{age_s // unit_s:.0f} {unit}"
    return f"{age_s:.1f} s"


def print_changes(changes: Sequence[ChangeStatus]) -> None:
    print_table(
        ("operator", "revision", "state", "age", "waiting for"),
        (
            (
                item.operator,
                item.revision,
                item.state,
                format_age(item.age_s),
                format_names(item.waiting_for) or None,
            )
            for item in changes
        ),
    )


def print_attempts(attempts: Sequence[AttemptStatus]) -> None:
    print_table(
        ("attempt", "kind", "initiators", "age", "voted", "searching", "waiting for"),
        (
            (
                attempt.id,
                attempt.kind,
                format_names(attempt.initiators) or "all members",
                format_age(attempt.age_s),
                attempt.voter_count,
                attempt.searching_count,
                format_names(attempt.waiting_for) or None,
            )
            for attempt in attempts
        ),
    )


@click.command()
@click.option("--state", type=click.Choice(CHANGE_STATES, case_sensitive=False))
@add_json_option
@pass_client
async def changes_command(client: CooperativeClient, state: str | None, is_json: bool) -> None:
    """List every saved revision that is not in force, oldest first."""
    changes = [change for change in (await client.get_status()).changes if state in (None, change.state)]
    if is_json:
        print_json(changes)
    elif changes:
        print_changes(changes)
    else:
        print_line(f"No saved revision is {state}." if state else "Every saved revision is in force.")


@click.command()
@add_json_option
@pass_client
async def attempts_command(client: CooperativeClient, is_json: bool) -> None:
    """List the open attempts, oldest first."""
    attempts = (await client.get_status()).attempts
    if is_json:
        print_json(attempts)
    elif attempts:
        print_attempts(attempts)
    else:
        print_line("No attempt is open.")


@click.command()
@click.argument("attempt_id", metavar="ATTEMPT")
@add_json_option
@pass_client
async def cancel_command(client: CooperativeClient, attempt_id: str, is_json: bool) -> None:
    """End an open ATTEMPT. No channel changes.

    A cancelled change stays saved. Its owner retries after its next save, or in the next nightly run.
    """
    await client.cancel_attempt(attempt_id)
    if is_json:
        print_json({"id": attempt_id})
    else:
        print_line(f"Cancelled attempt {attempt_id}.")
