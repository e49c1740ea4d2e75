"""Refutes each kind of contradiction during a change stream: `python -m benchmarks.hard_changes`."""

import json
from collections.abc import Callable
from itertools import product
from multiprocessing import get_context
from typing import Any

import click
from msgspec.structs import replace

from benchmarks.search_measurement import TIMEOUT_S, SearchMeasurement
from chanmesh.core.leader.status import LeaderStatus
from chanmesh.errors import ChanmeshError
from chanmesh.testing.simulator.scenario import ScenarioRun, summarize_latencies
from chanmesh.testing.workloads.changes import generate_changes
from chanmesh.testing.workloads.contradictions import CONTRADICTION_KINDS, generate_contradiction_changes
from chanmesh.testing.workloads.generate import generate_workload

CPU_LIMIT_S = 900.0
WARM_UP_S = 10.0
"""After it, each addition of the largest hub also removes a cell."""
HOLD_S = 20.0
"""How long the stream continues after the unsatisfiable epoch, before the contradiction is retracted."""


class Benchmark:
    """Runs one contradiction beside one stream, which pauses between the calls of `run_until`."""

    def __init__(self, operator_count: int, seed: int, change_kind: str, rate: float) -> None:
        self.workload = generate_workload("medium", operator_count, seed)
        self.measurement = SearchMeasurement(self.workload.documents, seed, (), CPU_LIMIT_S)
        self.run: ScenarioRun = self.measurement.run
        self._stream = iter(generate_changes(self.workload, change_kind, seed, int(rate * TIMEOUT_S), rate))
        self._stream_at_s = 0.0

    def get_status(self) -> LeaderStatus:
        leader = self.run.cluster.leader
        return leader.leader.get_status(leader.read_clock())

    def run_stream(self, is_finished: Callable[[], bool]) -> tuple[float, float]:
        """Submit changes until `is_finished`. Return the interval that this took."""
        scheduler, started_at = self.run.scheduler, self.run.scheduler.now
        for change in self._stream:
            scheduler.run_until(scheduler.now + change.at_s - self._stream_at_s)
            self._stream_at_s = change.at_s
            self.run.submit_change(change)
            if is_finished():
                return started_at, scheduler.now
        raise ChanmeshError(f"no verdict within {TIMEOUT_S} s of the stream")

    def run_stream_for(self, duration_s: float) -> tuple[float, float]:
        deadline = self.run.scheduler.now + duration_s
        return self.run_stream(lambda: self.run.scheduler.now >= deadline)

    def summarize_interval(self, interval: tuple[float, float], operator: str) -> dict[str, float | None]:
        """Return the latencies of the changes in `interval`, except those of `operator`."""
        return summarize_latencies(
            [
                change.latency_s
                for change in self.run.covered_changes
                if interval[0] < change.submitted_at <= interval[1] and change.operator != operator
            ]
        )


def measure_case(case: tuple[int, str, float, int, int, str]) -> dict[str, Any]:
    operator_count, change_kind, rate, span, seed, kind = case
    benchmark = Benchmark(operator_count, seed, change_kind, rate)
    run, measurement = benchmark.run, benchmark.measurement
    *preparation, trigger, retraction = generate_contradiction_changes(benchmark.workload, kind, seed, span)
    if not (run.solve() and run.apply_changes(preparation)):
        raise ChanmeshError(f"{kind}, seed {seed}: the changes before the contradiction are undecided")
    benchmark.run_stream_for(WARM_UP_S)
    measurement.start_interval()
    run.submit_change(trigger)
    search = benchmark.run_stream(lambda: benchmark.get_status().verdict == "unsatisfiable")
    counters = measurement.get_counters()
    hold = benchmark.run_stream_for(HOLD_S)
    if not run.wait_for_changes():
        raise ChanmeshError(f"{kind}, seed {seed}: the changes after the refutation are undecided")
    audit = measurement.build_report(is_decided=True)
    if not run.apply_changes([replace(retraction, at_s=0.0)]):
        raise ChanmeshError(f"{kind}, seed {seed}: the retraction is undecided")
    retraction_s = run.covered_changes[-1].latency_s
    if measurement.build_report(is_decided=True)["verdict"] != "solved":
        raise ChanmeshError(f"{kind}, seed {seed}: the verdict after the retraction is not solved")
    return {
        "kind": kind,
        "seed": seed,
        "refutation_s": round(search[1] - search[0], 1),
        "latency_before_s": benchmark.summarize_interval(search, trigger.operator),
        "latency_after_s": benchmark.summarize_interval(hold, trigger.operator),
        "retraction_s": round(retraction_s, 1),
        **{name: counters[name] for name in ("nogood_count", "message_count")},
        **{name: audit[name] for name in ("audit", "audit_s")},
        "leader_counters": dict(run.cluster.leader.leader.counters),
    }


@click.command(context_settings={"show_default": True})
@click.option("--operators", "operator_count", default=1_000)
@click.option("--seed", "seeds", type=int, multiple=True, default=(1,), help="Repeatable.")
@click.option(
    "--kind", "kinds", type=click.Choice(list(CONTRADICTION_KINDS)), multiple=True, help="Repeatable."
)
@click.option("--span", default=15)
@click.option("--change-kind", type=click.Choice(["additions", "mixed"]), default="additions")
@click.option("--change-rate", "rate", default=10.0)
@click.option("--processes", "process_count", default=3)
def main(
    operator_count: int,
    seeds: tuple[int, ...],
    kinds: tuple[str, ...],
    span: int,
    change_kind: str,
    rate: float,
    process_count: int,
) -> None:
    """Print a JSON line for each contradiction: its time, and the other changes' before and after it."""
    cases = product([operator_count], [change_kind], [rate], [span], seeds, kinds or CONTRADICTION_KINDS)
    with get_context("fork").Pool(process_count, maxtasksperchild=1) as pool:
        for report in pool.imap(measure_case, cases):
            click.echo(json.dumps(report))


if __name__ == "__main__":
    main()
