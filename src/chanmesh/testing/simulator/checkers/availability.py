"""P8: a nightly run, or a change that does not need the offline operator, is decided without it."""

from collections.abc import Iterator

from chanmesh.testing.simulator.checkers.completeness import check_coverage
from chanmesh.testing.simulator.history import History, Probe


def check_availability(history: History) -> Iterator[str]:
    for probe in history.probes:
        for violation in check_progress(probe):
            yield f"{probe.action} with {probe.offline or 'nobody'} offline: {violation}"


def check_progress(probe: Probe) -> Iterator[str]:
    yield from check_coverage(probe.after)
    for operator, result in probe.after.results.items():
        earlier = probe.before.results.get(operator)
        if earlier is not None and result.epoch <= earlier.epoch:
            yield f"{operator} still reports epoch {result.epoch}"
