"""All checks of one log."""

from collections.abc import Iterator

from chanmesh.testing.air.deadlines import check_deadlines
from chanmesh.testing.air.log import AirLog
from chanmesh.testing.air.progress import StopChecker, check_targets
from chanmesh.testing.air.relations import Timeline
from chanmesh.testing.air.repetitions import check_repeated_channels
from chanmesh.testing.air.safety import check_safety


def check_air(log: AirLog | None) -> Iterator[str]:
    if log is None or not log.epochs:
        return
    timeline = Timeline(log.epochs)
    yield from check_safety(log, timeline)
    yield from check_repeated_channels(log)
    if log.is_fault_free:
        yield from StopChecker(log, timeline).check_log()
    if log.is_settled:
        yield from check_targets(log, timeline)
        yield from check_deadlines(log)
