"""Refutes each kind of generated contradiction in the simulator: `python -m benchmarks.contradictions`."""

import json
from itertools import product
from multiprocessing import get_context
from typing import Any

import click
from msgspec.structs import replace

from benchmarks.search_measurement import SearchMeasurement, add_search_option
from chanmesh.errors import ChanmeshError
from chanmesh.testing.workloads.contradictions import (
    CONTRADICTION_KINDS,
    add_contradiction,
    generate_contradiction_changes,
)
from chanmesh.testing.workloads.generate import generate_workload
from chanmesh.testing.workloads.network import Workload

CPU_LIMIT_S = 900.0


class Benchmark:
    """The state that the forked workers inherit, so that all changes start from one solved network."""

    workload: Workload
    solved: SearchMeasurement
    seed: int
    assignments: tuple[str, ...]


def _measure_case(case: tuple[str, str, int]) -> dict[str, Any]:
    mode, kind, span = case
    workload, seed = Benchmark.workload, Benchmark.seed
    if mode == "cold":
        documents = add_contradiction(workload, kind, seed, span)
        measurement = SearchMeasurement(documents, seed, Benchmark.assignments, CPU_LIMIT_S)
        is_decided = measurement.run.solve()
    else:
        measurement = Benchmark.solved
        *preparation, trigger, _ = generate_contradiction_changes(workload, kind, seed, span)
        if not measurement.run.apply_changes(preparation):
            raise ChanmeshError(f"{kind}, span {span}: the changes before the contradiction are undecided")
        measurement.start_interval()
        is_decided = measurement.run.apply_changes([replace(trigger, at_s=0.0)])
    report = measurement.build_report(is_decided)
    if report["verdict"] == "solved":
        raise ChanmeshError(f"{kind}, span {span}: the verdict is solved; expected unsatisfiable")
    return {"mode": mode, "kind": kind, "span": span, "seed": seed, **report}


@click.command(context_settings={"show_default": True})
@click.option("--operators", "operator_count", default=20_000)
@click.option("--seed", default=1)
@click.option("--mode", type=click.Choice(["change", "cold"]), default="change")
@click.option(
    "--kind", "kinds", type=click.Choice(list(CONTRADICTION_KINDS)), multiple=True, help="Repeatable."
)
@click.option("--span", "spans", type=int, multiple=True, default=(5, 9, 15), help="Repeatable.")
@click.option("--processes", "process_count", default=4)
@add_search_option
def main(
    operator_count: int,
    seed: int,
    mode: str,
    kinds: tuple[str, ...],
    spans: tuple[int, ...],
    process_count: int,
    assignments: tuple[str, ...],
) -> None:
    """Print a JSON line for each contradiction, added to a medium workload before or after its solve."""
    Benchmark.workload = generate_workload("medium", operator_count, seed)
    Benchmark.seed, Benchmark.assignments = seed, assignments
    if mode == "change":
        Benchmark.solved = SearchMeasurement(Benchmark.workload.documents, seed, assignments, CPU_LIMIT_S)
        if not Benchmark.solved.run.solve():
            raise ChanmeshError("the workload is undecided without a contradiction")
    with get_context("fork").Pool(process_count, maxtasksperchild=1) as pool:
        for report in pool.imap(_measure_case, product([mode], kinds or CONTRADICTION_KINDS, spans)):
            click.echo(json.dumps(report))


if __name__ == "__main__":
    main()
