"""Solves the public instances in the simulator: `python -m benchmarks.real_data [PATTERN...]`."""

import json
from fnmatch import fnmatch
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import click

from benchmarks.instances import INSTANCES, Instance
from benchmarks.search_measurement import TIMEOUT_S, SearchMeasurement, add_search_option
from chanmesh.errors import ChanmeshError

EASY_CADICAL_S = 1.0
Report = dict[str, Any]


def measure_instance(
    instance: Instance, seed: int, assignments: tuple[str, ...], cpu_limit_s: float
) -> Report:
    documents = instance.load_documents(seed)
    measurement = SearchMeasurement(documents, seed, assignments, cpu_limit_s)
    report = measurement.build_report(measurement.run.solve())
    if report["verdict"] not in (instance.verdict, "undecided"):
        raise ChanmeshError(
            f"{instance.name}: the verdict is {report['verdict']}; expected {instance.verdict}"
        )
    return {"name": instance.name, "seed": seed, "operator_count": len(documents), **report}


def _format_row(instance: Instance, report: Report) -> str:
    if report["verdict"] != "undecided":
        outcome = f"{report['simulated_s']}" + " †" * report.get("is_local_refutation", False)
    elif report["simulated_s"] >= TIMEOUT_S:
        outcome = "**miss**"
    else:
        outcome = f"**miss** (CPU limit at {report['simulated_s']:.0f})"
    cadical = "> 60" if instance.cadical_s is None else f"{instance.cadical_s:.2f}"
    fields = (instance.variable_count, report["operator_count"], instance.verdict, cadical, outcome)
    counts = (f"{report['nogood_count']:,}", f"{report['cpu_s']:.0f}")
    return "| " + " | ".join(map(str, (instance.name, *fields, *counts))) + " |"


def format_table(reports: dict[str, Report]) -> str:
    """Return Markdown tables: the instances that CaDiCaL decides within `EASY_CADICAL_S`, and the rest."""
    measured = [instance for instance in INSTANCES if instance.name in reports]
    easy = [each for each in measured if each.cadical_s is not None and each.cadical_s <= EASY_CADICAL_S]
    lines = []
    for instances in (easy, [instance for instance in measured if instance not in easy]):
        decided_count = sum(reports[instance.name]["verdict"] != "undecided" for instance in instances)
        lines += [
            f"Decided: {decided_count} of {len(instances)}.\n",
            "| instance | cells | operators | verdict | CaDiCaL s | simulated s | nogoods | CPU s |",
            "| --- | ---: | ---: | --- | ---: | ---: | ---: | ---: |",
            *(_format_row(instance, reports[instance.name]) for instance in instances),
            "",
        ]
    return "\n".join(lines)


@click.command(context_settings={"show_default": True})
@click.argument("patterns", metavar="[PATTERN]...", nargs=-1)
@click.option("--seed", default=1, help="Seed of the split into operators and of the network's delays.")
@click.option("--processes", "process_count", default=4)
@click.option("--cpu-limit", "cpu_limit_s", default=600.0, help="Real CPU seconds for each instance.")
@click.option("--output", type=click.Path(dir_okay=False, path_type=Path), help="JSON Lines file to resume.")
@add_search_option
def main(
    patterns: tuple[str, ...],
    seed: int,
    process_count: int,
    cpu_limit_s: float,
    output: Path | None,
    assignments: tuple[str, ...],
) -> None:
    """Print a JSON line on stderr for each instance whose name matches a PATTERN, then the tables."""
    instances = [each for each in INSTANCES if any(fnmatch(each.name, glob) for glob in patterns or ("*",))]
    if not instances:
        raise click.UsageError(f"no instance matches {' '.join(patterns)}")
    lines = output.read_text().splitlines() if output is not None and output.exists() else []
    reports = {report["name"]: report for report in map(json.loads, lines) if report["seed"] == seed}
    measure = partial(measure_instance, seed=seed, assignments=assignments, cpu_limit_s=cpu_limit_s)
    with get_context("fork").Pool(process_count, maxtasksperchild=1) as pool:
        for report in pool.imap_unordered(measure, [each for each in instances if each.name not in reports]):
            reports[report["name"]] = report
            click.echo(json.dumps(report), err=True)
            if output is not None:
                with output.open("a") as file:
                    print(json.dumps(report), file=file)
    click.echo(format_table(reports))


if __name__ == "__main__":
    main()
