"""P8: a nightly run, or a change that does not need a faulty operator, is decided without it."""

from collections.abc import Iterator

from chanmesh.testing.simulator.checkers.completeness import check_coverage
from chanmesh.testing.simulator.history import History, Probe


def check_availability(history: History) -> Iterator[str]:
    for request in history.timed_requests:
        if request.latency_s > request.timeout_s:
            yield f"{request.description} at {request.started_at} s took over {request.timeout_s} s"
    for probe in history.probes:
        for violation in check_progress(probe):
            yield f"{probe.action} with {probe.offline or 'nobody'} offline: {violation}"


def check_progress(probe: Probe) -> Iterator[str]:
    yield from check_coverage(probe.after)
    for operator, result in probe.after.results.items():
        earlier = probe.before.results.get(operator)
        if earlier is not None and result.epoch <= earlier.epoch:
            yield f"{operator} still reports epoch {result.epoch}"
