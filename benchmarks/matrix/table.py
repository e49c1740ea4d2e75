"""Judges records against their rows' limits, and formats them beside the last accepted ones."""

import json
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import groupby
from pathlib import Path

from benchmarks.matrix.rows import ORDINARY_AIM_S, ORDINARY_MUST_S, Case, Row
from chanmesh.testing.launcher.report import Report

ACCEPTED_PATH = Path(__file__).resolve().parents[1] / "results" / "matrix.jsonl"
GRADES = ("aim", "must", "MISS", "FAILED")
"""From best to worst. FAILED is a wrong answer or a crash, which no row allows."""
VERDICTS = ("solved", "unsatisfiable")


def read_records(paths: Iterable[Path]) -> list[Report]:
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def get_figure(row: Row, record: Report) -> float:
    return record[row.metric] if record["outcome"] in VERDICTS else math.inf


def grade_record(row: Row, record: Report) -> str:
    if record["outcome"] not in VERDICTS:
        return "MISS" if record["outcome"] == "timeout" else "FAILED"
    is_retuning_excessive = row.retuning_factor is not None and (
        record["retuned_count"] > row.retuning_factor * record.get("minimum_retuned_count", 0)
    )
    if (
        record[row.metric] > row.must_s
        or (row.must_median_s is not None and record["median_s"] > row.must_median_s)
        or (is_retuning_excessive and row.retuning_factor == 0)
    ):
        return "MISS"
    return "must" if is_retuning_excessive or record[row.aim_metric or row.metric] > row.aim_s else "aim"


def grade_ordinary(p99_s: float) -> str:
    return "MISS" if p99_s > ORDINARY_MUST_S else "must" if p99_s > ORDINARY_AIM_S else "aim"


def format_figures(row: Row, records: Sequence[Report]) -> str:
    """Return the figure of each seed, worst first."""
    return ", ".join(
        f"{each[row.metric]:.1f}" if each["outcome"] in VERDICTS else each["outcome"]
        for each in sorted(records, key=lambda record: -get_figure(row, record))
    )


def describe_record(row: Row, record: Report) -> str:
    details = [record[field] for field in ("progress", "error") if field in record]
    if record["outcome"] == "timeout":
        details.insert(0, f"no verdict in {record['timeout_s']:g} s")
    if record.get("change_count", 0) > 1:
        details.append(f"median {record['median_s']:.1f} s, all after {record['all_decided_s']:.0f} s")
    if row.retuning_factor is not None and "retuned_count" in record:
        relation = "" if record.get("is_minimum_exact", True) else "at least "
        minimum_count = record.get("minimum_retuned_count", 0)
        details.append(f"retuned {record['retuned_count']}, minimum {relation}{minimum_count}")
    if "ordinary_p99_s" in record:
        details.append(f"ordinary p99 {record['ordinary_p99_s']:.2f} s")
    if record["outcome"] in VERDICTS:
        details.append(
            f"{record['time_s']:.1f} s" if row.metric == "cpu_s" else f"{record['cpu_s']:.0f} CPU s"
        )
    return "; ".join(details).replace("\n", " ").replace("|", "/")


def format_table(
    cases: Sequence[Case], records: Sequence[Report], accepted: Sequence[Report]
) -> tuple[str, bool]:
    """Return a Markdown table with a line for each measured case, and whether every row meets its must."""
    by_case, accepted_by_case = defaultdict(list), defaultdict(list)
    for groups, source in ((by_case, records), (accepted_by_case, accepted)):
        for record in source:
            groups[record["case"]].append(record)
    lines = [
        "| case | s, worst seed first | must | aim | accepted | meets | worst seed |",
        "| --- " * 7 + "|",
    ]
    summaries, is_passing = [], True
    measured = [case for case in cases if case.name in by_case]
    for name, row_cases in groupby(measured, lambda case: case.row.name):
        grades = []
        for case in row_cases:
            row = case.row
            worst = max(
                by_case[case.name],
                key=lambda record: (GRADES.index(grade_record(row, record)), get_figure(row, record)),
            )
            grades.append(grade_record(row, worst))
            fields = (
                case.name + " (held out)" * case.is_held_out,
                format_figures(row, by_case[case.name]),
                f"{row.must_s:.3g}",
                f"{row.aim_s:.3g}",
                format_figures(row, accepted_by_case[case.name]) or "-",
                grades[-1],
                describe_record(row, worst),
            )
            lines.append(f"| {' | '.join(fields)} |")
        is_met = "FAILED" not in grades and grades.count("MISS") <= row.allowed_miss_count
        is_passing &= is_met
        counts = ", ".join(f"{grades.count(grade)} {grade}" for grade in GRADES if grade in grades)
        summaries.append(f"{name}: {'meets' if is_met else 'MISSES'} its must ({counts})")
    if beside := [(each["ordinary_p99_s"], each["case"]) for each in records if "ordinary_p99_s" in each]:
        (p99_s, name), names = max(beside), {name for _, name in beside}
        previous = [each.get("ordinary_p99_s", 0) for each in accepted if each["case"] in names]
        fields = ("ordinary additions, p99", f"{p99_s:.2f}", f"{ORDINARY_MUST_S:g}", f"{ORDINARY_AIM_S:g}")
        fields += (f"{max(previous):.2f}" if previous else "-", grade_ordinary(p99_s), f"beside {name}")
        lines.append(f"| {' | '.join(fields)} |")
        is_passing &= grade_ordinary(p99_s) != "MISS"
    return "\n".join([*lines, "", *summaries]), is_passing
