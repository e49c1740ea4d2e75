"""Runs the scripts of a sweep over processes, and minimizes the failed ones."""

import re
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from time import perf_counter
from typing import Any

from chanmesh.core.options import DEFAULT_AGENT_OPTIONS, AgentOptions
from chanmesh.testing.simulator.recorder import Trace
from chanmesh.testing.simulator.seeds import Outcome, check_run, map_over_processes
from chanmesh.testing.simulator.sweep.cases import Case, build_script
from chanmesh.testing.simulator.sweep.run import ScriptRun
from chanmesh.testing.simulator.sweep.scripts import Script, format_script

MAX_MINIMIZED_COUNT = 4
"""For each kind of violation, this many of the shortest failed scripts are minimized and reported."""


@dataclass(slots=True)
class SweepSummary:
    script_count: int = 0
    sequence_count: int = 0
    duration_s: float = 0.0
    failure_counts: Counter[str] = field(default_factory=Counter)
    """The number of failed scripts for each kind of first violation."""
    failures: dict[str, str] = field(default_factory=dict)
    """Minimized scripts, each with its first violation."""
    script_counts: Counter[str] = field(default_factory=Counter)
    """For each counter, the number of scripts that reached it."""

    def build_report(self) -> dict[str, Any]:
        return {
            "script_count": self.script_count,
            "fault_sequence_count": self.sequence_count,
            "failure_count": self.failure_counts.total(),
            "duration_s": round(self.duration_s, 1),
            "scripts_that_reached": dict(sorted(self.script_counts.items())),
            "failures_by_kind": dict(self.failure_counts.most_common()),
            "failures": self.failures,
        }


def run_script(
    script: Script, agent_options: AgentOptions = DEFAULT_AGENT_OPTIONS, trace: Trace | None = None
) -> Outcome:
    return check_run(ScriptRun(script, agent_options, trace))


def classify_violation(violation: str) -> str:
    """Return `violation` without its results, names and numbers."""
    text = re.sub(r"Result\(.*\)|\[.*\]|\{.*\}|\(.*\)|'[^']*'", "_", violation)
    return re.sub(r"\b([a-d]|\d+(\.\d+)?)\b", "_", text)


def minimize_script(
    script: Script, agent_options: AgentOptions = DEFAULT_AGENT_OPTIONS
) -> tuple[Script, str]:
    """Return a script from which no step, option or delay can be removed, and its violation of that kind."""
    violation = run_script(script, agent_options).violations[0]
    kind = classify_violation(violation)
    while True:
        for candidate in _iterate_simplifications(script):
            violations = run_script(candidate, agent_options).violations[:1]
            if violations and classify_violation(violations[0]) == kind:
                script, violation = candidate, violations[0]
                break
        else:
            return script, violation


def _iterate_simplifications(script: Script) -> Iterable[Script]:
    for index in reversed(range(len(script))):
        yield script[:index] + script[index + 1 :]
    for index, step in enumerate(script):
        simpler = [step._replace(delay_s=None)] if step.delay_s is not None else []
        if step.action == "confirm":
            simpler += [
                step._replace(arguments=tuple(each for each in step.arguments if each != option))
                for option in step.arguments
            ]
        for each in simpler:
            yield (*script[:index], each, *script[index + 1 :])


def _run_case(case: Case, agent_options: AgentOptions) -> Outcome:
    return run_script(build_script(case), agent_options)


def run_sweep(
    cases: Sequence[Case],
    agent_options: AgentOptions = DEFAULT_AGENT_OPTIONS,
    process_count: int = 1,
    on_progress: Callable[[int], None] = lambda script_count: None,
) -> SweepSummary:
    summary, started_at = SweepSummary(sequence_count=len({case.faults for case in cases})), perf_counter()
    failed: dict[str, list[Script]] = {}
    outcomes = map_over_processes(partial(_run_case, agent_options=agent_options), cases, process_count)
    for case, outcome in zip(cases, outcomes, strict=True):
        summary.script_count += 1
        summary.script_counts.update(outcome.counters.keys())
        if outcome.violations:
            kind = classify_violation(outcome.violations[0])
            summary.failure_counts[kind] += 1
            failed.setdefault(kind, []).append(build_script(case))
        on_progress(summary.script_count)
    shortest = [
        script for scripts in failed.values() for script in sorted(scripts, key=len)[:MAX_MINIMIZED_COUNT]
    ]
    minimize = partial(minimize_script, agent_options=agent_options)
    for script, violation in map_over_processes(minimize, shortest, process_count, chunk_size=1):
        summary.failures[format_script(script)] = violation
    summary.duration_s = perf_counter() - started_at
    return summary
