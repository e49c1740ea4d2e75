"""Draws the suite's plots: `python -m benchmarks.plots RECORDS OUTPUT_DIRECTORY`."""

import json
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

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


if __name__ == "__main__":
    draw_plots(Path(sys.argv[1]), Path(sys.argv[2]))
