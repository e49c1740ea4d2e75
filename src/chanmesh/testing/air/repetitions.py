"""Outside its `changes`, an event moves no radio off a confirmed channel, and onto no other one."""

from collections.abc import Iterator

from chanmesh.testing.air.log import AirLog, Cell, Confirmation, Tuning


def check_repeated_channels(log: AirLog) -> Iterator[str]:
    """A radio that has left its last confirmed channel, as in a failed run, may be put back on it."""
    confirmed: dict[Cell, int | None] = {}
    for event in log.events:
        if isinstance(event, Confirmation) or (isinstance(event, Tuning) and not event.epoch):
            confirmed[event.cell] = event.channel
        elif isinstance(event, Tuning) and event.is_repeated and event.channel != confirmed.get(event.cell):
            if log.excluded_from.get(event.cell[0], event.time + 1) <= event.time:
                continue
            unanswered = (
                each for each in log.statements if each.cell == event.cell and each.time <= event.time
            )
            if [each.channel for each in unanswered][-1:] != [event.channel]:
                yield (
                    f"outside a run: {'/'.join(event.cell)} is put on {event.channel} at {event.time}, "
                    f"and was last confirmed on {confirmed.get(event.cell)}"
                )
