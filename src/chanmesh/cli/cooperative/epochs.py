"""Commands that show, request and schedule epochs."""

import asyncio
from collections import Counter
from collections.abc import Sequence
from typing import Literal

import click
import msgspec

from chanmesh.cli.cooperative.attempts import print_attempts, print_changes
from chanmesh.cli.cooperative.band_plans import describe_schedule
from chanmesh.cli.cooperative.connection import confirm_action, pass_client
from chanmesh.cli.cooperative.mode import describe_conflicts
from chanmesh.cli.cooperative.policy import describe_authority
from chanmesh.cli.operator.output import (
    format_count,
    format_names,
    format_time,
    print_json,
    print_line,
    print_table,
)
from chanmesh.cli.parameters import add_json_option, create_timeout_option
from chanmesh.coordinator.admin import CooperativeStatus
from chanmesh.coordinator.api.client import CooperativeClient
from chanmesh.core.leader.status import EpochSummary
from chanmesh.errors import ExitCode, UndecidedError

_STATUS_EPOCH_COUNT = 5
_STATUS_ROW_COUNT = 20
_REGISTRY_ADVICE = {
    "unconfirmed": "if the registry was not rolled back, run `chanmesh cooperative confirm-registry`",
    "behind": "the registry has lost epochs, so start their agents or revoke them",
    "confirmed": "start their agents, have them replace their documents, or revoke them",
}


def _describe_epoch(summary: EpochSummary) -> str:
    return (
        f"Epoch {summary.epoch}: {summary.verdict} ({summary.kind}, "
        f"{format_count(summary.initiator_count, 'initiator')}, "
        f"{format_count(summary.voter_count, 'voter')}, {summary.duration_s:.2f} s)"
    )


def _describe_schedule(status: CooperativeStatus) -> str:
    settings = status.settings
    if settings.nightly_time is None:
        return "off"
    next_run = format_time(status.next_nightly_at) or "none, because the leader runs with --no-nightly"
    return f"{settings.nightly_time} {settings.timezone}; next run: {next_run}"


def _describe_verdict(status: CooperativeStatus) -> str:
    if status.verdict == "partial":
        causes = [f"it leaves out {format_count(len(status.refuted), 'refuted revision')}"] * bool(
            status.refuted
        )
        causes += [f"it has {format_count(status.conflict_count, 'conflict')}"] * bool(status.conflict_count)
        return f"{status.epoch}, partial: {' and '.join(causes) or 'it leaves out held saves'}"
    return f"{status.epoch}, {status.verdict}" if status.verdict else "none decided yet"


def _describe_overdue(status: CooperativeStatus) -> str:
    oldest_first = sorted(status.overdue.items(), key=lambda item: item[1].since)
    owners = [f"{name} ({each.cell_count} since {format_time(each.since)})" for name, each in oldest_first]
    total = format_count(sum(each.cell_count for each in status.overdue.values()), "retuning")
    return f"{total} not confirmed: {format_names(owners)}" if owners else ""


def _describe_unbound(status: CooperativeStatus) -> str:
    owners = [f"{name} ({count})" for name, count in Counter(status.unbound).most_common()]
    total = format_count(sum(status.unbound.values()), "constraint")
    return f"{total} not enforced: {format_names(owners)}" if owners else ""


def _describe_replicas(status: CooperativeStatus) -> str:
    down = [f"{address} (since {format_time(down_at)})" for address, down_at in status.down_replicas.items()]
    parts = [f"{len(down)} of {len(down) + len(status.replicas)} down: {format_names(down)}"] if down else []
    parts += [f"outdated: {host} runs {build}" for host, build in status.outdated_replicas.items()]
    return "; ".join(parts)


def _describe_unreported(status: CooperativeStatus) -> str:
    advice = _REGISTRY_ADVICE[status.registry]
    names = format_names(status.unreported)
    return f"{names}; their neighbours are incomplete: {advice}" if names else ""


def _describe_versions(status: CooperativeStatus) -> str:
    return "; ".join(f"{format_count(count, 'member')} on {name}" for name, count in status.versions.items())


def _describe_changes(status: CooperativeStatus) -> str:
    counts = Counter(change.state for change in status.changes)
    return (
        ", ".join(f"{count} {state}" for state, count in counts.items()) or "every saved revision is in force"
    )


def _describe_last_run(status: CooperativeStatus) -> str:
    if status.nightly_waiting_for is not None:
        return (
            f"running; waiting for {format_names(status.nightly_waiting_for, status.nightly_waiting_count)}"
        )
    if (summary := status.find_last_run()) is None:
        return ""
    unanswered = f"; no answer from {format_names(summary.unanswered)}" if summary.unanswered else ""
    return f"{summary.verdict} at {format_time(status.last_nightly_at)}{unanswered}"


def _print_epochs(status: CooperativeStatus, summaries: Sequence[EpochSummary]) -> None:
    print_table(
        ("epoch", "verdict", "kind", "initiators", "voters", "duration", "decided"),
        (
            (
                summary.epoch,
                summary.verdict,
                summary.kind,
                summary.initiator_count,
                summary.voter_count,
                f"{summary.duration_s:.2f} s",
                format_time(status.decided_at.get(summary.epoch)),
            )
            for summary in summaries
        ),
    )


@click.command()
@add_json_option
@pass_client
async def status_command(client: CooperativeClient, is_json: bool) -> None:
    """Show the latest epochs, the changes that are not in force, the replicas and the members' health."""
    status = await client.get_status()
    if is_json:
        print_json(status)
        return
    lines = {
        "Epoch": _describe_verdict(status),
        "Refuted": format_names(status.refuted),
        "Mode": "observe; no cell is retuned or started before `mode enforce`" * (status.mode == "observe"),
        "Conflicts": describe_conflicts(status),
        "Unbound": _describe_unbound(status),
        "Overdue": _describe_overdue(status),
        "Audit": status.audit.state if status.audit else "",
        "Changes": _describe_changes(status),
        "Attempts": f"{len(status.attempts)} open",
        "Members": f"{status.online_count} of {status.member_count} online",
        "Offline": format_names(status.offline),
        "Unreported": _describe_unreported(status),
        "Unavailable": format_names(status.unavailable),
        **{
            condition.replace("_", " ").capitalize(): format_names(names)
            for condition, names in status.conditions.items()
            if condition != "old_authority"
        },
        "Replicas": _describe_replicas(status),
        "Versions": _describe_versions(status),
        "Authority": "" if status.authority.phase == "finished" else describe_authority(status),
        "Band plan": status.band_plan.describe_bands() if status.band_plan else "",
        "Withdrawal": " ".join(describe_schedule(status.band_plan_schedule)),
        "Nightly": _describe_schedule(status),
        "Last run": _describe_last_run(status),
    }
    for label, text in lines.items():
        if text:
            print_line(f"{label + ':':<10} {text}")
    if status.changes:
        print_line("")
        print_changes(status.changes[:_STATUS_ROW_COUNT])
    if status.attempts:
        print_line("")
        print_attempts(status.attempts[:_STATUS_ROW_COUNT], status.trends)
    if max(len(status.changes), len(status.attempts)) > _STATUS_ROW_COUNT:
        print_line("These are the oldest. `cooperative changes` and `cooperative attempts` list all.")
    print_line("")
    print_table(
        ("replica", "role", "version", "operators"),
        (
            (
                replica.address,
                "leader" if replica.address == status.leader else "follower",
                replica.version,
                replica.operator_count,
            )
            for replica in status.replicas
        ),
    )
    if status.history:
        print_line("")
        _print_epochs(status, status.history[-_STATUS_EPOCH_COUNT:])


@click.command()
@click.option("--watch", "is_watching", is_flag=True, help="Print the latest epoch, then each new one.")
@add_json_option
@pass_client
async def epochs_command(client: CooperativeClient, is_watching: bool, is_json: bool) -> None:
    """List the recent epochs, oldest first. With --json, one object per line."""
    status = await client.get_status()
    if is_watching:
        async for summary in client.watch_epochs(status.epoch - 1):
            click.echo(msgspec.json.encode(summary) if is_json else _describe_epoch(summary))
    elif is_json:
        for summary in status.history:
            print_json(summary)
    else:
        _print_epochs(status, status.history)


@click.command()
@click.option("--cold", "is_cold", is_flag=True, help="Start from no values. This retunes most cells.")
@click.option("--yes", "is_confirmed", is_flag=True, help="For --cold: do not ask for confirmation.")
@click.option("--wait", "is_waiting", is_flag=True, help="Wait for the verdict.")
@create_timeout_option("For --wait. The solve continues after a timeout.")
@add_json_option
@pass_client
async def solve_command(
    client: CooperativeClient,
    is_cold: bool,
    is_confirmed: bool,
    is_waiting: bool,
    timeout_s: float,
    is_json: bool,
) -> None:
    """Start a nightly run now: recheck everything and keep what is valid.

    Exit code with --wait: 0 solved, 3 partial or unsatisfiable, 4 timeout, 5 partial only by conflicts or
    blocked saves.
    """
    kind: Literal["cold", "nightly"] = "cold" if is_cold else "nightly"
    if is_cold and not is_confirmed and (status := await client.get_status()).epoch:
        confirm_action(
            f"A cold solve can retune most cells of all {format_count(status.member_count, 'member')}, "
            "and cannot be undone"
        )
    receipt = await client.request_solve(kind)
    if not is_waiting:
        click.echo(msgspec.json.encode(receipt) if is_json else f"Requested a {kind} solve.")
        return
    try:
        async with asyncio.timeout(timeout_s):
            async for summary in client.watch_epochs(receipt.after_epoch):
                if receipt.is_answered_by(summary, kind):
                    break
    except TimeoutError:
        raise UndecidedError(
            f"no verdict within {timeout_s:g} s; see `chanmesh cooperative status`"
        ) from None
    click.echo(msgspec.json.encode(summary) if is_json else _describe_epoch(summary))
    if summary.unanswered and not is_json:
        print_line(f"No answer from: {format_names(summary.unanswered)}. They keep their channels.")
    if not is_json and (unbound := _describe_unbound(await client.get_status())):
        print_line(f"Unbound: {unbound}.")
    if summary.conflict_count and not is_json:
        print_line(f"Conflicts: {describe_conflicts(await client.get_status())}.")
    if summary.verdict == "partial" and not summary.refuted_count:
        raise click.exceptions.Exit(ExitCode.INCOMPLETE)
    if summary.verdict != "solved":
        if not is_json and (refuted := (await client.get_status()).refuted):
            print_line(f"Refuted revisions that are left out: {format_names(refuted)}.")
        raise click.exceptions.Exit(ExitCode.UNSATISFIABLE)


@click.command()
@click.argument("nightly_time", metavar="[HH:MM|off]", required=False)
@click.option("--timezone", help="An IANA name, such as Europe/Oslo. Initially UTC.")
@add_json_option
@pass_client
async def nightly_command(
    client: CooperativeClient, nightly_time: str | None, timezone: str | None, is_json: bool
) -> None:
    """Set or show the time of the scheduled nightly run."""
    changes: dict[str, str | None] = {} if timezone is None else {"timezone": timezone}
    if nightly_time is not None:
        changes["nightly_time"] = None if nightly_time.lower() == "off" else nightly_time
    if changes:
        await client.change_settings(changes)
    status = await client.get_status()
    if is_json:
        settings = status.settings
        print_json(
            {
                "nightly_time": settings.nightly_time,
                "timezone": settings.timezone,
                "next_nightly_at": status.next_nightly_at,
            }
        )
    else:
        print_line(f"Nightly: {_describe_schedule(status)}")


@click.command()
@pass_client
async def page_command(client: CooperativeClient) -> None:
    """Print the address of the status page. It holds the API token, so do not share it."""
    await client.get_status()
    print_line(f"{client.url}/#token={client.token}")
