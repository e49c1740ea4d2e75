"""Runs a first night and a change stream on a started cluster, and summarizes the measurements."""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from chanmesh.errors import ExitCode
from chanmesh.model.result import Result
from chanmesh.testing.first_night import PERCENTILES, FirstNight, build_refuted_results
from chanmesh.testing.launcher.driver import ClusterDriver
from chanmesh.testing.workloads.files import Change

Report = dict[str, Any]

VERDICT_QUIET_S = 30.0
"""In a contradictory scenario, a report waits this long for each further agent's own verdict."""
UNFINISHED_READ_TIMEOUT_S = 3.0
_MESSAGE_COUNTS = ("message_count", "nogood_count")
_HOST_PREFIX = "chanmesh_host_"


def summarize_distribution(values: Iterable[float]) -> dict[str, float | None]:
    """Return nearest-rank percentiles, which are None without values."""
    ordered = sorted(values)
    return {
        name: round(ordered[math.ceil(fraction * len(ordered)) - 1], 4) if ordered else None
        for name, fraction in PERCENTILES.items()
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


async def read_message_counts(driver: ClusterDriver) -> Report:
    """Return the counts of an unfinished run, which are None if a process does not answer in time."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(UNFINISHED_READ_TIMEOUT_S):
            counters = sum_counters(await driver.read_metrics())
            return {name: counters[name] for name in _MESSAGE_COUNTS} | {"counters": dict(counters)}
    return dict.fromkeys(_MESSAGE_COUNTS)


def build_unfinished_report(night: FirstNight, results: Sequence[Result], operator_count: int) -> Report:
    """Return the report after a timeout. `results` are empty unless the scenario is contradictory."""
    return {
        "status": "unsatisfiable" if results else "undecided",
        "epoch": results[0].epoch if results else None,
        "refuted_operators": [],
        "operator_count": operator_count,
        **night.build_figures(),
        "change_latency_s": summarize_distribution(()),
        **dict.fromkeys(("startup_s", "change_count", "retuned_cells", *_MESSAGE_COUNTS)),
    }


async def _solve_first(driver: ClusterDriver, quiet_s: float) -> tuple[list[Result], Report]:
    """Run the first night. If the agents have their documents already, time a cold solve in its place."""
    if driver.unsaved_documents:
        results = (await driver.run_first_night(quiet_s=quiet_s)).results
        assert driver.first_night is not None
        return results, driver.first_night.build_figures()
    results, latencies_s = await driver.read_results(), []
    if any(each.revision == 1 and (each.status == "unsatisfiable" or each.held) for each in results):
        results = build_refuted_results(results, results[0].epoch)
    else:
        solve = await driver.solve("cold")
        results, latencies_s = solve.results, solve.latencies_s
    latency_s = summarize_distribution(latencies_s)
    return results, {"solve_s": latency_s["max"], "solve_latency_s": latency_s, "undecided_count": 0}


async def run_workload(
    driver: ClusterDriver, changes: Sequence[Change], needs_all_verdicts: bool = True
) -> tuple[list[Result], Report]:
    """Run the first night, apply `changes`, and return every agent's answer for the last epoch.

    Without `needs_all_verdicts` and `changes`, a contradictory scenario ends as soon as that is known.
    """
    initial_counters = sum_counters(await driver.read_metrics())
    results, figures = await _solve_first(driver, VERDICT_QUIET_S if needs_all_verdicts or changes else 0.0)
    is_refuted = get_verdict(results)[0] == "unsatisfiable"
    solve_counters = sum_counters(await driver.read_metrics())
    outcomes = await driver.apply_changes(changes)
    if changes:
        results = await driver.read_results()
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
        **figures,
        "change_count": len(outcomes),
        "change_latency_s": summarize_distribution(outcome.latency_s for outcome in outcomes),
        "retuned_cells": counters["retuned_cell_count"] - solve_counters["retuned_cell_count"],
        "message_count": counters["message_count"] - initial_counters["message_count"],
        "nogood_count": counters["nogood_count"] - initial_counters["nogood_count"],
        "counters": dict(sorted(counters.items())),
    }
