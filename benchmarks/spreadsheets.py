"""Times the reading of spreadsheets with frequencies, at a tenth of a hub, a hub, and ten hubs.

    python -m benchmarks.spreadsheets [--repeats N]

Prints the median and the maximum of each case, in milliseconds. Every result is checked.
"""

import argparse
import statistics
import tempfile
from collections.abc import Sequence
from pathlib import Path

import openpyxl

from benchmarks.client_paths import HUB, Stopwatch, create_documents
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.document import Document
from chanmesh.model.notation import NumberFormat
from chanmesh.model.tables import format_csv, load_tables, merge_tables

PLAN = BandPlan(12_500, (Band(0, 99),), origin_hz=409_750_000)


def write_tables(hub: Document, directory: Path) -> dict[str, list[Path]]:
    """Write `hub` with frequencies as CSV files and as a workbook, and return the paths of each form."""
    cells = [(name, ", ".join(map(PLAN.format_channel, cell.channels))) for name, cell in hub.cells.items()]
    constraints = [(name, "separation", *item.cells, "12.5 kHz") for name, item in hub.constraints.items()]
    tables: dict[str, Sequence[Sequence[str]]] = {
        "cells": [("cell", "channels"), *cells],
        "constraints": [("constraint", "type", "cell", "neighbour_cell", "distance"), *constraints],
    }
    workbook = openpyxl.Workbook()
    for name, rows in tables.items():
        (directory / f"{name}.csv").write_text(format_csv(rows[0], rows[1:]))
        sheet = workbook.create_sheet(name)
        for row in rows:
            sheet.append(list(row))
    workbook.save(directory / "hub.xlsx")
    return {"csv": [directory / f"{name}.csv" for name in tables], "xlsx": [directory / "hub.xlsx"]}


def measure_tables(stopwatch: Stopwatch, scale: int, repeat_count: int) -> None:
    hub = create_documents(scale)[0]
    with tempfile.TemporaryDirectory() as directory:
        forms = write_tables(hub, Path(directory))
        for form, paths in list(forms.items()) * repeat_count:
            with stopwatch.measure(f"{form}, {len(hub.cells)} cells, {len(hub.constraints)} constraints"):
                tables = [table for path in paths for table in load_tables(path)]
                document = merge_tables(Document(HUB, {}), tables, NumberFormat(PLAN))
            assert document == hub


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--repeats", type=int, default=3)
    repeat_count, stopwatch = parser.parse_args().repeats, Stopwatch()
    for scale in (1, 10, 100):
        measure_tables(stopwatch, scale, repeat_count)
    for name, samples in stopwatch.samples_ms.items():
        print(f"{name:<48}{statistics.median(samples):>9.0f}{max(samples):>9.0f}")


if __name__ == "__main__":
    main()
