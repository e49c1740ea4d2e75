"""The benchmarks of `benchmarks.suite`. Each starts its own local cluster and returns one run's figures."""

import asyncio
import contextlib
import time
from dataclasses import dataclass
from pathlib import Path

from benchmarks.central import SOLVERS, measure_solver
from benchmarks.roofline import compute_roofline, simulate_network_floor_s
from benchmarks.session import LocalSession, open_local_session
from chanmesh.net.conditions import NetworkConditions
from chanmesh.testing.launcher.layout import ClusterOptions, count_cores
from chanmesh.testing.launcher.report import Report, sum_counters
from chanmesh.testing.workloads.central import flatten_documents
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.generate import generate_scenario

REFERENCE_WAN = NetworkConditions(rtt_ms=100, jitter_ms=20, loss_percent=1, reorder_percent=1)
DOWNTIME_S = 2.0


@dataclass(frozen=True)
class Parameters:
    kind: str
    operator_count: int
    seed: int
    change_count: int
    timeout_s: float
    is_textbook: bool = False

    def open_session(
        self, coordinator_count: int = 1, conditions: NetworkConditions = REFERENCE_WAN
    ) -> contextlib.AbstractAsyncContextManager[LocalSession]:
        options = ClusterOptions(
            None, coordinator_count, conditions, "textbook" if self.is_textbook else "default"
        )
        return open_local_session(self.kind, self.operator_count, self.seed, options, self.timeout_s)


async def measure_cold_solve(parameters: Parameters) -> Report:
    """Start-up, the first solve beside its roofline, and a nightly run with no change."""
    async with parameters.open_session() as (session, cluster, startup_s, hub_process, _):
        before = cluster.measure_usage()
        cold = await cluster.supervise(session.measure_solve("cold"))
        usages = cluster.measure_usage()
        nightly = await cluster.supervise(session.measure_solve("nightly"))
    documents = session.workload.documents
    return {
        "startup_s": startup_s,
        "process_count": len(cluster.processes),
        "cold": cold,
        "coordinator_cpu_s": round(usages["coordinator-0"].cpu_s - before["coordinator-0"].cpu_s, 2),
        "peak_rss_mib": round(sum(usage.peak_rss_mib for usage in usages.values())),
        "roofline": compute_roofline(
            documents, REFERENCE_WAN, usages[hub_process].cpu_s - before[hub_process].cpu_s
        ),
        "nightly": nightly,
        "nightly_network_floor_s": round(simulate_network_floor_s(documents, REFERENCE_WAN, 0), 3),
    }


async def measure_central_solvers(parameters: Parameters) -> Report:
    """The central solvers on the same scenario as `cold`, while no cluster runs."""
    problem = flatten_documents(
        generate_scenario(parameters.kind, parameters.operator_count, parameters.seed)
    )
    timeout_s, worker_count = min(parameters.timeout_s, 120), min(count_cores(), 8)
    return {solver: measure_solver(problem, solver, timeout_s, worker_count) for solver in SOLVERS}


async def measure_changes(parameters: Parameters) -> Report:
    """Additions at 10 a second, a regional burst of withdrawals, and a refutation."""
    async with parameters.open_session() as (session, cluster, *_):

        async def run_phases() -> Report:
            await session.measure_solve("cold")
            return {
                "additions": await session.measure_changes(session.generate_changes(parameters.change_count)),
                "burst": await session.measure_changes(session.stream.generate_burst(300, 1.0)),
                "refutation": await session.measure_refutation("odd-cycle", span=9),
            }

        return await cluster.supervise(run_phases())


async def measure_hub_kill(parameters: Parameters) -> Report:
    """A cold solve whose largest hub is killed halfway, beside an undisturbed one on the same cluster."""
    async with parameters.open_session() as (session, cluster, _, hub_process, _):
        driver = cluster.driver
        await cluster.supervise(session.measure_solve("cold"))
        undisturbed = await cluster.supervise(session.measure_solve("cold"))
        has_started = asyncio.Event()

        async def restart_hub() -> tuple[int, float, bool]:
            await has_started.wait()
            await asyncio.sleep(undisturbed["solve_s"] / 2)
            is_open = bool((await driver.get_leader_status()).attempts)
            # The hub's counters restart at zero.
            counters = sum_counters(await driver.read_metrics([cluster.processes[hub_process]]))
            killed_at = time.monotonic()
            await cluster.restart_process(hub_process, DOWNTIME_S)
            await driver.wait_until_ready([cluster.processes[hub_process]])
            return counters["nogood_count"], time.monotonic() - killed_at, is_open

        before = sum_counters(await driver.read_metrics())
        outcome, (lost_count, downtime_s, was_open) = await cluster.supervise(
            asyncio.gather(driver.solve("cold", on_start=has_started.set), restart_hub())
        )
        after = sum_counters(await driver.read_metrics())
        await session.verify_solution(outcome.results)
        return {
            "undisturbed_solve_s": undisturbed["solve_s"],
            "undisturbed_nogood_count": undisturbed["counters"].get("nogood_count", 0),
            "was_attempt_open_at_kill": was_open,
            "downtime_s": round(downtime_s, 2),
            "solve_s": round(outcome.duration_s, 3),
            "nogood_count": after["nogood_count"] + lost_count - before["nogood_count"],
        }


async def measure_retuning(parameters: Parameters) -> Report:
    """Changes one at a time: the cells retuned, beside CP-SAT's minimum from the same previous epoch."""
    from chanmesh.testing.workloads.central.cp_sat import compute_minimum_retuning

    retuned_counts, minimum_counts, inexact_count = [], [], 0
    async with parameters.open_session() as (session, cluster, *_):
        results = await session.verify_solution(
            (await cluster.supervise(cluster.driver.solve("cold"))).results
        )
        for change in session.generate_changes(parameters.change_count, is_mixed=True):
            previous = {result.operator: result.assignment or {} for result in results}
            await cluster.supervise(session.apply_changes([Change(0, change.operator, change.patch)]))
            results = await session.verify_solution()
            retuned_counts.append(
                sum(
                    previous[result.operator].get(cell, channel) != channel
                    for result in results
                    for cell, channel in (result.assignment or {}).items()
                )
            )
            minimum_count, is_exact = 0, True
            if retuned_counts[-1]:
                problem = flatten_documents(session.documents.values())
                minimum_count, is_exact = compute_minimum_retuning(problem, previous, timeout_s=20)
            minimum_counts.append(minimum_count)
            inexact_count += not is_exact
    return {
        "change_count": len(retuned_counts),
        "retuned_cells": sum(retuned_counts),
        "minimum_cells": sum(minimum_counts),
        "lower_bound_count": inexact_count,
        "nonzero_pairs": [pair for pair in zip(retuned_counts, minimum_counts, strict=True) if pair[0]],
    }


async def measure_storage(parameters: Parameters) -> Report:
    """Sizes of the stores, the registry and the processes over one epoch per change, without delay."""
    samples = []
    async with parameters.open_session(conditions=NetworkConditions()) as (session, cluster, *_):
        await cluster.supervise(session.measure_solve("cold"))
        for _ in range(10):
            for change in session.generate_changes(parameters.change_count // 10):
                await cluster.supervise(session.apply_changes([Change(0, change.operator, change.patch)]))
            results = await session.verify_solution()
            store_sizes = [
                _measure_size_kib(cluster.get_operator_directory(name)) for name in session.documents
            ]
            samples.append(
                {
                    "epoch": results[0].epoch,
                    "registry_kib": _measure_size_kib(cluster.directory / "coordinator-0"),
                    "largest_store_kib": max(store_sizes),
                    "all_stores_kib": sum(store_sizes),
                    "peak_rss_mib": round(
                        sum(usage.peak_rss_mib for usage in cluster.measure_usage().values())
                    ),
                }
            )
    return {"samples": samples}


def _measure_size_kib(directory: Path) -> int:
    """Include the write-ahead log."""
    return sum(path.stat().st_size for path in directory.glob("*.sqlite*")) // 1024
