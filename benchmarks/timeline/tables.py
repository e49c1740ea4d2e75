"""Turns the probes' samples into Markdown tables."""

import bisect
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from chanmesh.model.document import Document

Samples = list[dict[str, float]]

PHASES = {
    "saved": "Document saved",
    "started": "First frame sent",
    "voted": "Last vote sent",
    "applied": "Epoch applied",
    "answered": "Verdict read",
}
COLUMNS = {
    "Search": ("backtracking", "regions", "lanes", "spaces"),
    "Protocol": ("protocol", "runner", "probe"),
    "Sending": ("network", "injection", "http", "kernel"),
    "Disk": ("store", "wait_disk"),
    "Waits for a core": ("wait_core",),
    "For neighbours": ("wait_neighbours",),
    "For the decision": ("wait_decision",),
    "No work": ("wait_no_work",),
}
REGION_CELL = re.compile(r"x(\d+)_\d+")


class Timeline(NamedTuple):
    started_at: float
    samples: list[Samples]
    """One list for each agent process."""
    other_samples: Samples
    """The CPU seconds of the `coordinator` and the `launcher`."""
    phases: list[dict[str, dict[str, float]]]
    """For each agent process and operator, the monotonic time at which each phase ended."""

    def list_times_s(self, phase: str) -> list[dict[str, float]]:
        return [
            {name: times[phase] - self.started_at for name, times in process.items() if phase in times}
            for process in self.phases
        ]

    def merge_times_s(self, phase: str) -> dict[str, float]:
        return {name: time_s for times_s in self.list_times_s(phase) for name, time_s in times_s.items()}

    def sum_increments(self, sources: Iterable[Samples], start_s: float, end_s: float) -> Counter[str]:
        totals: Counter[str] = Counter()
        for samples in sources:
            totals.update(interpolate_sample(samples, self.started_at + end_s))
            totals.subtract(interpolate_sample(samples, self.started_at + start_s))
        return totals


def interpolate_sample(samples: Samples, at: float) -> dict[str, float]:
    index = min(max(bisect.bisect(samples, at, key=lambda sample: sample["time"]), 1), len(samples) - 1)
    before, after = defaultdict(float, samples[index - 1]), samples[index]
    weight = min((at - before["time"]) / (after["time"] - before["time"]), 1)
    return {name: before[name] + weight * (value - before[name]) for name, value in after.items()}


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(fraction * len(ordered)), len(ordered) - 1)]


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    lines = (header, ["---"] * len(header), *rows)
    return "\n".join(f"| {' | '.join(map(str, line))} |" for line in lines) + "\n"


def format_phases(timeline: Timeline) -> str:
    def format_row(phase: str) -> list[str]:
        operators_s = timeline.merge_times_s(phase).values()
        processes_s = [max(times_s.values()) for times_s in timeline.list_times_s(phase) if times_s]
        quantiles = [get_quantile(operators_s, fraction) for fraction in (0.5, 0.9, 0.99, 1)]
        quantiles += [get_quantile(processes_s, fraction) for fraction in (0.5, 0.9)]
        return [PHASES[phase], *(f"{value:.1f}" for value in quantiles)]

    header = ("Seconds", "50% of operators", "90%", "99%", "Last", "50% of processes", "90%")
    return format_table(header, map(format_row, filter(timeline.merge_times_s, PHASES)))


def format_activities(timeline: Timeline, interval_count: int) -> Iterator[str]:
    """The event loops' time before and after 90% of the operators had a verdict, and in equal intervals."""
    answers_s = timeline.merge_times_s("answered").values()
    bulk_s, end_s = get_quantile(answers_s, 0.9), max(answers_s)

    def format_row(start_s: float, stop_s: float) -> list[str]:
        totals = timeline.sum_increments(timeline.samples, start_s, stop_s)
        others = timeline.sum_increments([timeline.other_samples], start_s, stop_s)
        loops_s = [timeline.sum_increments([each], start_s, stop_s)["loop"] for each in timeline.samples]
        cores_s = (max(loops_s), totals["threads"], others["coordinator"], others["launcher"])
        return [
            f"{start_s:.1f} to {stop_s:.1f}",
            *(f"{sum(totals[name] for name in names) / totals['time']:.0%}" for names in COLUMNS.values()),
            *(f"{cpu_s / (stop_s - start_s):.2f}" for cpu_s in cores_s),
        ]

    header = ("Seconds", *COLUMNS, "Cores: busiest loop", "Commit threads", "Coordinator", "Launcher")
    yield format_table(header, [format_row(0, bulk_s), format_row(bulk_s, end_s + 1e-3)])
    if interval_count:
        step_s = end_s / interval_count
        yield format_table(header, (format_row(i * step_s, (i + 1) * step_s) for i in range(interval_count)))
    totals = timeline.sum_increments(timeline.samples, 0, end_s)
    totals.update(timeline.sum_increments([timeline.other_samples], 0, end_s))
    names = [name for name, _ in totals.most_common() if not name.startswith(("wait_", "time", "loop"))]
    yield "CPU seconds: " + ", ".join(f"{name} {totals[name]:.0f}" for name in names) + ".\n"


def format_last_operators(timeline: Timeline, documents: Sequence[Document]) -> str:
    """The last 1% of the operators to vote, by the generated region in which they have cells."""
    end_s = max(timeline.merge_times_s("answered").values())
    votes_s = dict.fromkeys((each.operator for each in documents), end_s) | timeline.merge_times_s("voted")
    threshold_s = get_quantile(votes_s.values(), 0.99)
    groups: defaultdict[str, list[float]] = defaultdict(list)
    for document in documents:
        if votes_s[document.operator] >= threshold_s:
            regions = {match[1] for name in document.cells if (match := REGION_CELL.fullmatch(name))}
            group = "Several regions" if len(regions) > 1 else f"Region {min(regions)}" if regions else "None"
            groups[group].append(votes_s[document.operator])
    ordered = sorted(groups.items(), key=lambda item: -len(item[1]))[:8]
    rows = ([name, len(times_s), f"{get_quantile(times_s, 0.5):.1f}"] for name, times_s in ordered)
    return format_table(("Cells in", "Operators among the last 1% to vote", "Their median vote, s"), rows)
