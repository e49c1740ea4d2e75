"""Commands that show the saved revisions that are not in force, and list and cancel their attempts."""

from collections.abc import Mapping, Sequence

import click
from msgspec.structs import asdict

from chanmesh.cli.cooperative.connection import pass_client
from chanmesh.cli.operator.output import format_names, format_waiting_for, print_json, print_line, print_table
from chanmesh.cli.parameters import add_json_option
from chanmesh.coordinator.admin import CHANGE_STATES, SearchTrend
from chanmesh.coordinator.api.client import CooperativeClient
from chanmesh.core.leader.status import AttemptStatus, ChangeStatus

_PRINTED_SAMPLE_COUNT = 6


def format_age(age_s: float) -> str:
    for unit, unit_s in (("d", 86_400), ("h", 3_600), ("min", 60)):
        if age_s >= 2 * unit_s:
            return f"{age_s // unit_s:.0f} {unit}"
    return f"{age_s:.1f} s"


def _describe_state(change: ChangeStatus) -> str:
    state = f"{change.state}{', partly in force' * change.is_partly_in_force}"
    if not change.declarers:
        return state
    return (
        f"{state}: no room for the constraints that it accepted from {format_waiting_for(change.declarers)}"
    )


def print_changes(changes: Sequence[ChangeStatus]) -> None:
    print_table(
        ("operator", "revision", "state", "age", "waiting for"),
        (
            (
                item.operator,
                item.revision,
                _describe_state(item),
                format_age(item.age_s),
                format_waiting_for(item.waiting_for) or None,
            )
            for item in changes
        ),
    )


def _describe_conflicts(attempt: AttemptStatus, trend: SearchTrend | None) -> str:
    """Return a few earlier counts, oldest first, and the present one."""
    samples = trend.conflict_counts if trend else ()
    counts = (*samples[:: len(samples) // _PRINTED_SAMPLE_COUNT + 1], attempt.conflict_count)
    stall = f"; stalled for {format_age(trend.stalled_s)}" if trend and trend.stalled_s else ""
    return " ".join(map(str, counts)) + stall


def print_attempts(attempts: Sequence[AttemptStatus], trends: Mapping[str, SearchTrend]) -> None:
    print_table(
        ("attempt", "kind", "initiators", "age", "voted", "searching", "in conflict, over time"),
        (
            (
                attempt.id,
                attempt.kind,
                format_names(attempt.initiators) or "all members",
                format_age(attempt.age_s),
                attempt.voter_count,
                attempt.searching_count,
                _describe_conflicts(attempt, trends.get(attempt.id)),
            )
            for attempt in attempts
        ),
    )
    for attempt in attempts:
        if len(attempt.participants) > 1:
            names = format_names(attempt.participants, attempt.participant_count)
            print_line(f"{attempt.id} has reached {names}.")
        if attempt.waiting_for:
            names = format_names(attempt.waiting_for, attempt.waiting_count)
            print_line(f"{attempt.id} lacks the votes of {names}.")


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
@click.option(
    "--participants", "attempt_id", metavar="ATTEMPT", help="List every participant of this attempt."
)
@add_json_option
@pass_client
async def attempts_command(client: CooperativeClient, attempt_id: str | None, is_json: bool) -> None:
    """List the open attempts, oldest first."""
    if attempt_id is not None:
        names = await client.list_participants(attempt_id)
        return print_json(names) if is_json else click.echo("\n".join(names))
    status = await client.get_status()
    if is_json:
        print_json([{**asdict(item), "trend": status.trends.get(item.id)} for item in status.attempts])
    elif status.attempts:
        print_attempts(status.attempts, status.trends)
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
