"""Runs a range of seeds over processes, checks each history and sums the counters."""

import multiprocessing
import traceback
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from random import Random
from time import perf_counter
from typing import Any, NamedTuple, Protocol, TypeVar

from chanmesh.core.options import DEFAULT_AGENT_OPTIONS, AgentOptions
from chanmesh.testing.simulator.checkers import check_history
from chanmesh.testing.simulator.cluster import Cluster
from chanmesh.testing.simulator.counters import collect_counters
from chanmesh.testing.simulator.history import History
from chanmesh.testing.simulator.liveness import CHANGE_TIMEOUT_S, LivenessRun
from chanmesh.testing.simulator.observation_runs import ObservationRadioRun, ObservationSeedRun
from chanmesh.testing.simulator.radios.run import RadioRun
from chanmesh.testing.simulator.recorder import Recorder, Trace
from chanmesh.testing.simulator.scenario import summarize_latencies
from chanmesh.testing.simulator.seed_run import SeedRun
from chanmesh.testing.simulator.streams import StreamRun
from chanmesh.testing.simulator.withdrawal_runs import WithdrawalRadioRun, WithdrawalSeedRun

Item = TypeVar("Item")
Value = TypeVar("Value")

MAX_REPORTED_FAILURES = 50
ERROR_COUNTERS = (
    "bad_message_count",
    "bad_link_update_count",
    "guard_rejection_count",
    "recheck_failure_count",
)
"""Paths that only a buggy agent can make another reach. They would otherwise mask that bug."""


class Run(Protocol):
    recorder: Recorder
    history: History
    cluster: Cluster

    def run(self) -> None: ...


class Outcome(NamedTuple):
    violations: list[str]
    counters: Counter[str]
    latencies_s: list[float]


@dataclass(slots=True)
class Summary:
    seed_count: int = 0
    duration_s: float = 0.0
    failures: dict[int, str] = field(default_factory=dict)
    """Each failed seed's first violation."""
    totals: Counter[str] = field(default_factory=Counter)
    seed_counts: Counter[str] = field(default_factory=Counter)
    """For each counter, the number of seeds that reached it."""
    latencies_s: list[float] = field(default_factory=list)

    def add_outcome(self, seed: int, outcome: Outcome) -> None:
        self.seed_count += 1
        self.latencies_s += outcome.latencies_s
        self.totals.update(outcome.counters)
        self.seed_counts.update(outcome.counters.keys())
        if outcome.violations:
            self.failures[seed] = outcome.violations[0]

    def build_report(self) -> dict[str, Any]:
        return {
            "seed_count": self.seed_count,
            "failure_count": len(self.failures),
            "duration_s": round(self.duration_s, 1),
            **({"change_latency_s": summarize_latencies(self.latencies_s)} if self.latencies_s else {}),
            "totals": dict(sorted(self.totals.items())),
            "seeds_that_reached": dict(sorted(self.seed_counts.items())),
            "failures": dict(list(self.failures.items())[:MAX_REPORTED_FAILURES]),
        }


def run_seed(
    seed: int,
    has_faults: bool = False,
    agent_options: AgentOptions = DEFAULT_AGENT_OPTIONS,
    trace: Trace | None = None,
    is_liveness: bool = False,
    has_losses: bool = False,
    has_radios: bool = False,
    has_held_saves: bool = False,
    has_withdrawals: bool = False,
    has_observation: bool = False,
    has_all_forms: bool = False,
) -> Outcome:
    arguments = (seed, has_faults, agent_options, trace)
    mix = (has_losses, has_radios, has_held_saves, has_all_forms)
    is_radio_mix = has_radios and not (has_losses or has_held_saves)
    if has_withdrawals:
        run = WithdrawalRadioRun(*arguments) if is_radio_mix else WithdrawalSeedRun(*arguments, *mix)
        return check_run(run.add_withdrawals(Random(f"{seed} withdrawals")))
    if has_observation:
        observed = ObservationRadioRun(*arguments) if is_radio_mix else ObservationSeedRun(*arguments, *mix)
        return check_run(observed.add_observation(Random(f"{seed} observation")))
    if is_radio_mix:
        return check_run(RadioRun(*arguments))
    if is_liveness:
        first, second = check_run(LivenessRun(*arguments)), check_run(StreamRun(seed, agent_options, trace))
        return Outcome(
            first.violations + second.violations, first.counters + second.counters, first.latencies_s
        )
    return check_run(SeedRun(*arguments, *mix))


def check_run(run: Run) -> Outcome:
    errors = []
    try:
        run.run()
    except Exception as error:
        run.recorder.log(traceback.format_exc())
        frame = traceback.extract_tb(error.__traceback__)[-1]
        errors.append(f"exception: {error!r} in {frame.name}")
    counters = collect_counters(run.cluster, run.history)
    errors += [f"counter: {name} is not 0" for name in ERROR_COUNTERS if counters[f"agent.{name}"]]
    latencies_s = [
        each.latency_s for each in run.history.timed_requests if each.timeout_s == CHANGE_TIMEOUT_S
    ]
    return Outcome(errors + check_history(run.history), counters, latencies_s)


def map_over_processes(
    function: Callable[[Item], Value], items: Sequence[Item], process_count: int, chunk_size: int = 8
) -> Iterator[Value]:
    if (process_count := min(process_count, len(items))) <= 1:
        yield from map(function, items)
        return
    with multiprocessing.get_context("spawn").Pool(process_count) as pool:
        yield from pool.imap(function, items, chunk_size)


def run_seeds(
    seeds: range,
    has_faults: bool = False,
    agent_options: AgentOptions = DEFAULT_AGENT_OPTIONS,
    process_count: int = 1,
    trace: Trace | None = None,
    on_progress: Callable[[int], None] = lambda seed_count: None,
    is_liveness: bool = False,
    has_losses: bool = False,
    has_radios: bool = False,
    has_held_saves: bool = False,
    has_withdrawals: bool = False,
    has_observation: bool = False,
    has_all_forms: bool = False,
) -> Summary:
    summary, started_at = Summary(), perf_counter()
    run = partial(
        run_seed,
        has_faults=has_faults,
        agent_options=agent_options,
        trace=trace,
        is_liveness=is_liveness,
        has_losses=has_losses,
        has_radios=has_radios,
        has_held_saves=has_held_saves,
        has_withdrawals=has_withdrawals,
        has_observation=has_observation,
        has_all_forms=has_all_forms,
    )
    for seed, outcome in zip(seeds, map_over_processes(run, seeds, process_count), strict=True):
        summary.add_outcome(seed, outcome)
        on_progress(summary.seed_count)
    summary.duration_s = perf_counter() - started_at
    return summary
