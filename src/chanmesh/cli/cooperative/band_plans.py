"""`chanmesh cooperative band-plan`: publishes, announces and takes back band plans."""

import re
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

import click

from chanmesh.cli.cooperative.connection import pass_client
from chanmesh.cli.operator import changes
from chanmesh.cli.operator.output import format_time, print_json, print_line
from chanmesh.cli.parameters import EXISTING_FILE, add_json_option
from chanmesh.coordinator.admin import CooperativeStatus
from chanmesh.coordinator.api.client import CooperativeClient
from chanmesh.model.band_plan import BandPlan, load_band_plan
from chanmesh.model.plan_schedule import PlanSchedule, ScheduledPlan

_DURATION = re.compile(r"\+(\d{1,6}(?:\.\d+)?) ?([smhd])")
_TIME = re.compile(
    r"(?P<date>[0-9]{4}-?[0-9]{2}-?[0-9]{2})"
    r"(?:[T ] *(?P<hour>[0-9][0-9]?)(?:[:.]?(?P<minute>[0-9]{2})(?::?(?P<second>[0-9]{2}(?:\.[0-9]+)?))?)?"
    r" *(?P<utc>Z|UTC|GMT)?(?P<offset>[-+][0-9]{2}(?::?[0-9]{2})?)?)?",
    re.IGNORECASE,
)
_UNIT_SECONDS = {"s": 1, "m": 60, "h": 3600, "d": 86_400}


def parse_time(text: str) -> float:
    """Return `text` in seconds since 1970. Without an offset, it is in the time zone of this machine."""
    if (match := _DURATION.fullmatch(text.strip())) is not None:
        return time.time() + float(match[1]) * _UNIT_SECONDS[match[2]]
    try:
        if (match := _TIME.fullmatch(text.strip())) is None:
            raise ValueError(text)
        parts = match.groupdict("")
        clock = ":".join(parts[name].zfill(2) for name in ("hour", "minute", "second"))
        moment = datetime.fromisoformat(
            f"{parts['date']}T{clock}{parts['offset'] or 'Z' * bool(parts['utc'])}"
        )
        timestamp, other_timestamp = moment.timestamp(), moment.replace(fold=1).timestamp()
    except (ValueError, OverflowError):
        raise click.BadParameter(
            f"{text!r} is no time; expected one such as '2031-03-01 02:00+08:00', or a delay such as +14d"
        ) from None
    if timestamp != other_timestamp:
        raise click.BadParameter(
            f"{text!r} has 2 readings, because the clocks change then; add its UTC offset"
        )
    return timestamp


def describe_schedule(schedule: PlanSchedule) -> Iterator[str]:
    if schedule.deadline is not None:
        yield f"Cells are moving. Those still outside the plan go off at {format_time(schedule.deadline.at)}."
    if (announced := schedule.announcement) is not None:
        deadline = format_time(announced.deadline_at)
        ending = f"and those left go off at {deadline}" if deadline else "without a deadline"
        yield f"A plan is announced. Cells move from {format_time(announced.start_at)}, {ending}."


def _print_plan(label: str, plan: BandPlan) -> None:
    print_line(f"{label}: {plan.describe_unit()}")
    for band in plan.bands:
        print_line(f"  {plan.describe_band(band)}")


def _print_status(status: CooperativeStatus) -> None:
    plan, schedule = status.band_plan, status.band_plan_schedule
    if plan is None:
        print_line("No band plan is published.")
    else:
        _print_plan("Band plan", plan)
    if schedule.announcement is not None:
        _print_plan("Announced", schedule.announcement.plan)
    for sentence in describe_schedule(schedule):
        print_line(sentence)
    if schedule.announcement is not None:
        print_line(
            "Until the start, `chanmesh cooperative band-plan --cancel` takes it back and retunes nothing."
        )


@click.command()
@click.argument("path", metavar="[FILE]", type=EXISTING_FILE, required=False)
@click.option(
    "--start", "start_at", type=parse_time, metavar="TIME", help="Only announce the plan until this time."
)
@click.option(
    "--deadline",
    "deadline_at",
    type=parse_time,
    metavar="TIME",
    help="Tell the cells that are still outside the plan at this time to go off.",
)
@click.option("--cancel", "is_cancellation", is_flag=True, help="Take back a withdrawal before its deadline.")
@click.option("--remove", "is_removal", is_flag=True, help="Let agents accept any channel again.")
@click.option("--force", "is_forced", is_flag=True, help="Allow another unit or origin than the present one.")
@click.option(
    "--yes",
    "-y",
    "is_confirmed",
    is_flag=True,
    help="Withdraw channels or drop a start or deadline without asking.",
)
@add_json_option
@pass_client
async def band_plan_command(
    client: CooperativeClient,
    path: Path | None,
    start_at: float | None,
    deadline_at: float | None,
    is_cancellation: bool,
    is_removal: bool,
    is_forced: bool,
    is_confirmed: bool,
    is_json: bool,
) -> None:
    """Publish the band plan in FILE, or show the published one.

    Agents then move their cells off the channels outside it, and refuse new entries with them.
    FILE is TOML or JSON. TIME is a date and time such as '2031-03-01 02:00+08:00', by default in this
    machine's time zone, or a delay such as +30m, +12h or +14d.
    """
    if bool(path) + is_removal + is_cancellation > 1:
        raise click.UsageError("pass only one of FILE, --cancel and --remove")
    if not path and (start_at, deadline_at) != (None, None):
        raise click.UsageError("--start and --deadline need FILE")
    if path or is_removal:
        new = load_band_plan(path) if path else None
        if not is_confirmed and changes.is_interactive():
            status = await client.get_status()
            state = ScheduledPlan(status.band_plan, status.band_plan_schedule)
            new_state = state.publish_plan(new, start_at, deadline_at, time.time())
            if warning := state.describe_losses(new_state, 0 if is_forced else status.member_count):
                question = "Remove the plan?" if is_removal else "Publish it?"
                is_confirmed = click.confirm(f"Warning: {warning}. {question}", abort=True, err=True)
        if new is None:
            await client.remove_band_plan(is_confirmed)
        else:
            await client.publish_band_plan(new, is_forced, is_confirmed, start_at, deadline_at)
    elif is_cancellation:
        await client.cancel_withdrawal()
    status = await client.get_status()
    if is_json:
        print_json(status.band_plan)
    else:
        _print_status(status)
