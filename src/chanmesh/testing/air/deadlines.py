"""No radio stays on a channel after the deadline of its withdrawal."""

from collections.abc import Iterator

from chanmesh.testing.air.log import AirLog, Cell, Tuning


def is_past_deadline(log: AirLog, channels: set[int], time: float) -> bool:
    """Return whether a deadline up to `time` has ended one of `channels`. Its end may not have arrived."""
    return any(at <= time and not channels.isdisjoint(expired) for at, expired in log.expirations)


def check_deadlines(log: AirLog) -> Iterator[str]:
    """`log` must be settled. A frozen agent issues no run, and a revoked one follows no radio."""
    air: dict[Cell, int | None] = {each.cell: each.channel for each in log.events if isinstance(each, Tuning)}
    expired = log.expirations[-1][1] if log.expirations else frozenset()
    followed = log.epochs[-1].documents.keys() - log.frozen_operators - log.excluded_from.keys()
    for cell, channel in sorted(air.items()):
        if channel in expired and cell[0] in followed:
            yield f"deadline: {'/'.join(cell)} is still on the withdrawn channel {channel}"
