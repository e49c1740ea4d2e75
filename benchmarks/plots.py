"""Draws plots from benchmark results: `python -m benchmarks.plots RESULTS OUTPUT_DIRECTORY`.

A `.jsonl` file holds the records of `benchmarks.suite`. A `.csv` file, such as
`benchmarks/results/scaling.csv`, holds one run in each row, and gives the plot of time against size in
docs/performance.md. Its columns are `panel`, `series`, `operators` and `seconds`. A series whose name starts
with "Target" or "Roofline" is drawn as horizontal marks.
"""

import csv
import json
import statistics
import sys
from collections import defaultdict
from collections.abc import Iterator
from itertools import cycle
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator

from chanmesh.testing.launcher.report import Report

STREAM_LABELS = {
    "changes": "no fault",
    "changes-small": "no fault",
}


def _list_solve_times(record: Report) -> Iterator[tuple[str, float]]:
    figures = record["figures"]
    if record["benchmark"].startswith("cold"):
        yield "chanmesh, textbook search" if record["is_textbook"] else "chanmesh", figures["cold"]["solve_s"]
        yield "roofline", figures["roofline"]["total_s"]
    elif record["benchmark"].startswith("central"):
        for solver, report in figures.items():
            if report["status"] == "undecided":
                yield f"central {solver} (timeout)", report["timeout_s"]
            else:
                yield f"central {solver}", report["encode_s"] + report["search_s"]


def draw_solve_times(axes: Axes, records: list[Report]) -> None:
    rows: dict[str, list[float]] = defaultdict(list)
    for record in sorted(records, key=lambda record: record["kind"]):
        for label, duration_s in _list_solve_times(record):
            rows[f"{record['kind']} {record['operator_count']:,}: {label}"].append(duration_s)
    for label, durations_s in rows.items():
        bars = axes.barh(label, max(durations_s), color="tab:blue" if "chanmesh" in label else "silver")
        axes.bar_label(bars, fmt="%.1f", padding=6)
        axes.plot(durations_s, [label] * len(durations_s), "k.")
    axes.invert_yaxis()
    axes.margins(x=0.12)
    axes.set(title="Cold solve: worst run (bar) and each run (dot)", xlabel="seconds")


def draw_latencies(axes: Axes, records: list[Report]) -> None:
    streams: dict[str, list[float]] = defaultdict(list)
    for record in records:
        if label := STREAM_LABELS.get(record["benchmark"]):
            samples = record["figures"]["additions"]["samples"].split()
            streams[f"{record['operator_count']:,} operators, {label}"] += (
                float(sample.split(",")[1]) for sample in samples
            )
    for label, latencies_s in streams.items():
        axes.ecdf(latencies_s, complementary=True, label=label)
    axes.set(title="Cell additions at 10 a second", xlabel="time to epoch (seconds)", ylabel="share slower")
    if streams:
        axes.set(xscale="log", yscale="log")
        axes.grid(which="both", alpha=0.3)
        axes.legend()


def draw_storage(axes: Axes, records: list[Report]) -> None:
    for record in [record for record in records if record["benchmark"] == "storage"][-1:]:
        samples = record["figures"]["samples"]
        for name, label in (("registry_kib", "registry"), ("largest_store_kib", "largest agent store")):
            axes.plot([row["epoch"] for row in samples], [row[name] for row in samples], ".-", label=label)
        axes.legend()
    axes.set(title="Disk use, with write-ahead logs", xlabel="epoch", ylabel="KiB", ylim=(0, None))


def draw_plots(records_path: Path, output_directory: Path) -> None:
    """Write one PNG file for each plot that has data."""
    records = [json.loads(line) for line in records_path.read_text().splitlines()]
    for name, draw in (("solve", draw_solve_times), ("changes", draw_latencies), ("storage", draw_storage)):
        figure = Figure((8, 4.5), dpi=100, layout="constrained")
        axes = figure.subplots()
        draw(axes, [record for record in records if "figures" in record])
        if axes.has_data():
            figure.savefig(output_directory / f"{name}.png")


def _draw_scaling_series(axes: Axes, name: str, marker: str, durations_s: dict[int, list[float]]) -> None:
    """Draw a dot for each run in `durations_s`, which is keyed by operator count, and join the medians."""
    counts = sorted(durations_s)
    medians_s = [statistics.median(durations_s[count]) for count in counts]
    if name.startswith(("Target", "Roofline")):
        axes.plot(counts, medians_s, "_", markersize=24, markeredgewidth=2, label=name)
        return
    (line,) = axes.plot(counts, medians_s, f"{marker}-", markersize=9, fillstyle="none", label=name)
    for count in counts:
        axes.plot([count] * len(durations_s[count]), durations_s[count], ".", color=line.get_color())


def draw_scaling_plot(results_path: Path, output_directory: Path) -> None:
    """Write the plot of time against operator count, as a PNG file with the stem of `results_path`."""
    panels: dict[str, dict[str, dict[int, list[float]]]] = defaultdict(lambda: defaultdict(dict))
    with results_path.open(newline="", encoding="utf-8") as file:
        for row in csv.DictReader(file):
            durations_s = panels[row["panel"]][row["series"]]
            durations_s.setdefault(int(row["operators"]), []).append(float(row["seconds"]))
    figure = Figure((5.5 * len(panels), 5.5), dpi=100, layout="constrained")
    for index, (title, series) in enumerate(panels.items(), start=1):
        axes = figure.add_subplot(1, len(panels), index)
        axes.set(title=title, xlabel="operators", ylabel="seconds", xscale="log", yscale="log")
        for (name, durations_s), marker in zip(series.items(), cycle("os^Dv")):
            _draw_scaling_series(axes, name, marker, durations_s)
        counts = sorted({count for durations_s in series.values() for count in durations_s})
        axes.set_xticks(counts, [f"{count:,}" for count in counts])
        axes.tick_params(axis="x", labelrotation=45)
        axes.set_xticks([], minor=True)
        axes.tick_params(axis="x", labelrotation=45)
        axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
        axes.yaxis.set_major_formatter("{x:g}")
        axes.yaxis.set_minor_formatter("")
        axes.margins(0.12)
        axes.grid(alpha=0.3)
        axes.legend(loc="upper center", bbox_to_anchor=(0.5, -0.14), fontsize="small", frameon=False)
    figure.savefig(output_directory / f"{results_path.stem}.png")


if __name__ == "__main__":
    input_path = Path(sys.argv[1])
    (draw_scaling_plot if input_path.suffix == ".csv" else draw_plots)(input_path, Path(sys.argv[2]))
