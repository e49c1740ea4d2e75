"""The text of `explain --channels`."""

from collections.abc import Sequence

from chanmesh import limits
from chanmesh.cli.operator import output
from chanmesh.model.availability import BlockingConstraint, ChannelAvailability, ChannelGroup
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.frequencies import format_decimal, format_frequency
from chanmesh.model.notation import format_channels


def _format_band(band: Band, plan: BandPlan | None) -> str:
    """Return text that `--channels` takes, unless `band` has no upper limit."""
    if band.first == band.last:
        return str(output.format_channel(band.first, plan))
    if plan is None:
        return f"{band.first} and above" if band.last == limits.MAX_CHANNEL else f"{band.first}-{band.last}"
    first = format_decimal(plan.get_frequency(band.first), plan.display_unit)
    return f"{first}-{plan.format_channel(band.last)} step {format_frequency(band.step * plan.unit_hz)}"


def _format_bands(bands: Sequence[Band], plan: BandPlan | None) -> str:
    return output.format_names([_format_band(band, plan) for band in bands]) or "none"


def _describe_blocker(blocker: BlockingConstraint, plan: BandPlan | None) -> str:
    name = blocker.name if blocker.is_own else f"{blocker.name} of {blocker.operator}"
    return f"{name} ({blocker.operator}/{blocker.cell} is on {output.format_channel(blocker.channel, plan)})"


def _describe_group(group: ChannelGroup, plan: BandPlan | None, has_unchecked: bool) -> str:
    blockers = [_describe_blocker(blocker, plan) for blocker in group.constraints]
    causes = [
        "the band plan" * group.is_withdrawn,
        output.format_names(blockers, group.constraint_count),
        *(f"your rule {name}" for name in group.rules),
    ]
    return ", ".join(filter(None, causes)) or "nothing" + " that was checked" * has_unchecked


def print_availability(availability: ChannelAvailability, plan: BandPlan | None) -> None:
    output.print_line(
        f"Cell {availability.cell}, while all other cells stay as in epoch {availability.epoch}:"
    )
    output.print_table(
        ("channels", "blocked by"),
        (
            (format_channels(each.channels, plan), _describe_group(each, plan, bool(availability.unchecked)))
            for each in availability.groups
        ),
    )
    subject = "Channels" if plan is None else "Channels of the band plan"
    output.print_line(f"{subject} that no constraint blocks: {_format_bands(availability.free, plan)}.")
    if availability.fitting != availability.free:
        output.print_line(f"Of those, your rules allow: {_format_bands(availability.fitting, plan)}.")
    if availability.locked is not None:
        channel = output.format_channel(availability.locked, plan)
        output.print_line(f"The cell is locked to {channel}. `chanmesh unlock` lifts the lock.")
    if availability.unchecked:
        output.print_line(
            "Not checked, because the neighbour has not shared its cell's channel: "
            f"{output.format_names(availability.unchecked)}."
        )
    if availability.warning:
        output.print_line(f"The answer may be wrong, because {availability.warning}.")
