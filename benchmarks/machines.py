"""Measures a cluster on separate machines: `python -m benchmarks.machines --data-dir DIRECTORY`.

DIRECTORY is the output of `chanmesh cluster prepare`, for the scenario of `chanmesh generate` with the
same kind, operator count and seed. Start this before the bundles, so that it sees the whole start-up. The
machines' clocks must agree. Each phase prints one JSON line, which names no host.
"""

import asyncio
import json
import time
from collections import Counter
from pathlib import Path

import click
import uvloop

from benchmarks.session import Session
from chanmesh.net.descriptors import raise_open_file_limit
from chanmesh.testing.launcher.driver import ClusterDriver
from chanmesh.testing.launcher.manifests import ACCESS_FILE, Access, read_manifest
from chanmesh.testing.launcher.report import Report, summarize_distribution
from chanmesh.testing.workloads.generate import generate_workload

PHASES = ("start", "cold", "nightly", "additions", "burst", "refutation", "usage")


async def measure_start(session: Session) -> Report:
    """Time each stage from the start of the first agent process, and the first cold solve."""
    driver, reached_at = session.driver, {}
    for stage, wait in (
        ("sessions_open_s", driver.wait_until_ready),
        ("documents_registered_s", driver.wait_for_requests),
        ("neighbours_connected_s", driver.wait_for_connections),
    ):
        await wait()
        reached_at[stage] = time.time()
        click.echo(f"{time.strftime('%X')} {stage}", err=True)
    metrics = (await driver.read_metrics()).values()
    start_times = [samples["process_start_time_seconds"] for samples in metrics]
    reached_at["last_process_started_s"] = max(start_times)
    cold = await session.measure_solve("cold")
    reached_at["first_epoch_reported_s"] = cold.pop("started_at") + cold["solve_s"]
    return {
        "machine_count": len({process.host for process in driver.access.processes}),
        "process_counts": Counter(process.role for process in driver.access.processes),
        **{stage: round(at - min(start_times), 2) for stage, at in reached_at.items()},
        "connections_per_process": summarize_distribution(
            samples["chanmesh_host_peer_connections"] for samples in metrics
        ),
        "cold": cold,
    }


async def measure_usage(session: Session) -> Report:
    """Return the distribution over machines of CPU time since the start, and of resident memory."""
    driver, report = session.driver, {}
    for role, processes in (("agents", driver.agent_processes), ("coordinators", driver.coordinators)):
        metrics = await driver.read_metrics(processes)
        for name, metric, scale in (
            ("cpu_s", "process_cpu_seconds_total", 1),
            ("rss_mib", "process_resident_memory_bytes", 2**20),
        ):
            totals = dict.fromkeys((process.host for process in processes), 0.0)
            for process in processes:
                totals[process.host] += metrics[process.name][metric] / scale
            report[f"{role}_{name}"] = summarize_distribution(totals.values())
    return report


async def measure_phase(session: Session, phase: str, change_count: int) -> Report:
    match phase:
        case "start":
            return await measure_start(session)
        case "cold" | "nightly":
            return await session.measure_solve("cold" if phase == "cold" else "nightly")
        case "additions":
            return await session.measure_changes(session.generate_changes(change_count))
        case "burst":
            return await session.measure_changes(session.stream.generate_burst(300, 1.0))
        case "refutation":
            return await session.measure_refutation("odd-cycle", span=9)
        case _:
            return await measure_usage(session)


@click.command()
@click.argument("phases", metavar="[PHASE]...", type=click.Choice(PHASES), nargs=-1)
@click.option("--data-dir", "directory", type=click.Path(file_okay=False, path_type=Path), required=True)
@click.option("--kind", default="medium", show_default=True)
@click.option("--seed", default=1, show_default=True)
@click.option("--changes", "change_count", default=1000, show_default=True)
@click.option("--timeout", "timeout_s", default=600.0, show_default=True, help="For each phase.")
def main(
    phases: tuple[str, ...], directory: Path, kind: str, seed: int, change_count: int, timeout_s: float
) -> None:
    """Run the phases in the given order, or all. No change may have been applied to the cluster before."""
    access = read_manifest(directory / ACCESS_FILE, Access)
    workload = generate_workload(kind, len(access.operator_tokens), seed)

    async def run_phases() -> None:
        async with ClusterDriver(access) as driver:
            session = Session(driver, workload, seed)
            for phase in phases or PHASES:
                async with asyncio.timeout(timeout_s):
                    figures = await measure_phase(session, phase, change_count)
                record = {"phase": phase, "kind": kind, "operator_count": len(driver.urls), "seed": seed}
                click.echo(json.dumps(record | {"figures": figures}))

    raise_open_file_limit()
    uvloop.run(run_phases())


if __name__ == "__main__":
    main()
