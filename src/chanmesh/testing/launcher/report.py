"""Runs a cold solve and a change stream on a started cluster, and summarizes the measurements."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from chanmesh.errors import ExitCode
from chanmesh.model.result import Result
from chanmesh.testing.first_night import build_refuted_results
from chanmesh.testing.launcher.driver import ClusterDriver
from chanmesh.testing.workloads.files import Change

Report = dict[str, Any]

_HOST_PREFIX = "chanmesh_host_"


def summarize_distribution(values: Iterable[float]) -> dict[str, float | None]:
    """Return nearest-rank percentiles, which are None without values."""
    ordered = sorted(values)
    return {
        name: round(ordered[math.ceil(fraction * len(ordered)) - 1], 4) if ordered else None
        for name, fraction in (("p50", 0.5), ("p99", 0.99), ("max", 1.0))
    }


def sum_counters(metrics: Mapping[str, Mapping[str, float]]) -> Counter[str]:
    """Return the agent processes' counters, summed, under names such as `message_count`."""
    totals: Counter[str] = Counter()
    for samples in metrics.values():
        for name, value in samples.items():
            if name.startswith(_HOST_PREFIX) and name.endswith("_total") and "_seconds" not in name:
                totals[name.removeprefix(_HOST_PREFIX).removesuffix("_total") + "_count"] += int(value)
    return totals


def get_verdict(results: Sequence[Result]) -> tuple[str, ExitCode]:
    """Return the cooperative's verdict on the epoch of `results`, with its exit code."""
    statuses = {result.status for result in results}
    if statuses == {"unsatisfiable"} and not any(result.in_force for result in results):
        return "unsatisfiable", ExitCode.UNSATISFIABLE
    if "unsatisfiable" in statuses or any(result.refuted_count for result in results):
        return "partial", ExitCode.UNSATISFIABLE
    if "incomplete" in statuses:
        return "incomplete", ExitCode.INCOMPLETE
    return ("solved", ExitCode.DONE) if statuses == {"solved"} else ("pending", ExitCode.UNDECIDED)


async def run_workload(driver: ClusterDriver, changes: Sequence[Change]) -> tuple[list[Result], Report]:
    """Solve from no values, apply `changes`, and return every agent's answer for the last epoch."""
    initial_counters = sum_counters(await driver.read_metrics())
    solve = await driver.solve("cold")
    solve_counters = sum_counters(await driver.read_metrics())
    outcomes = await driver.apply_changes(changes)
    is_refuted = get_verdict(solve.results)[0] == "unsatisfiable"
    results = solve.results if is_refuted and not changes else await driver.read_results()
    if is_refuted and results[0].refuted_count:
        results = build_refuted_results(results, results[0].epoch)
    counters = sum_counters(await driver.read_metrics())
    verdict, _ = get_verdict(results)
    return results, {
        "status": verdict,
        "epoch": results[0].epoch,
        "refuted_operators": [
            result.operator
            for result in results
            if (result.status == "unsatisfiable" or result.held) and verdict == "partial"
        ],
        "operator_count": len(results),
        "process_count": len(driver.agent_processes),
        "solve_s": round(solve.duration_s, 4),
        "solve_latency_s": summarize_distribution(solve.latencies_s),
        "change_count": len(outcomes),
        "change_latency_s": summarize_distribution(outcome.latency_s for outcome in outcomes),
        "retuned_cells": counters["retuned_cell_count"] - solve_counters["retuned_cell_count"],
        "message_count": counters["message_count"] - initial_counters["message_count"],
        "nogood_count": counters["nogood_count"] - initial_counters["nogood_count"],
        "counters": dict(sorted(counters.items())),
    }
