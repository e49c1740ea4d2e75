"""Planners' own files through `validate`, `apply` and `export`."""

# ruff: noqa: RUF001
import csv
import shutil
import zipfile
from datetime import date
from pathlib import Path

import pytest

from chanmesh import limits
from tests.support.live import poll_until
from tests.support.validation import read_document, run_validate, write_workbook

PLAN_OPTION = "--band-plan band-plan.toml"
PLANNER_OPTIONS = (
    "--column 小区名称=cell --column 可用频率=channels --column 当前频率=current --ignore-other-columns"
)
PLANNER_HEADER = ["站点", "小区名称", "可用频率（MHz）", "经度", "当前频率", "备注"]


@pytest.fixture(autouse=True)
def enter_table_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(shutil.copytree(Path(__file__).parent / "tables", tmp_path / "tables"))


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("decimal_comma_integer.csv", {"north": {"channels": [7]}}),
        ("thousands_list.csv --comma thousands", {"north": {"channels": [450_125, 450_150]}}),
        ("thousands_range.csv --comma thousands", {"north": {"channels": list(range(450_125, 450_151))}}),
        ("full_width_comma.csv", {"north": {"channels": [1, 2, 3]}}),
        ("full_width_range.csv", {"north": {"channels": [1, 2, 3, 4, 5]}}),
        ("two_notes_columns.csv", {"金海港-1": {"channels": [1, 2, 3, 4, 5]}}),
        ("planner.xlsx", {"金海港-1": {"channels": [1, 2, 3, 4, 5]}}),
        ("units.csv", {"金海港-1": {"channels": [3_550_000, 3_560_000]}}),
        (f"units.csv {PLAN_OPTION}", {"金海港-1": {"channels": [284_000, 284_800]}}),
        (
            "decimal_comma.csv --comma decimal --column 'channels=channels (MHz)'",
            {"hill": {"channels": [1_456_125]}, "town": {"channels": [1_457_250]}},
        ),
        (
            f"planner_utf8.csv {PLANNER_OPTIONS}",
            {"金海港-1": {"channels": [4_097_500, 4_097_625, 4_097_750], "current": 4_097_625}},
        ),
        (
            f"planner_gbk.csv --encoding gbk {PLANNER_OPTIONS} {PLAN_OPTION}",
            {"金海港-1": {"channels": [32_780, 32_781, 32_782], "current": 32_781}},
        ),
    ],
)
def test_file_gives_the_expected_cells(arguments, expected):
    assert read_document(arguments)["cells"] == expected


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("decimal_comma.csv", "write 145.612500 or 145, 612500"),
        ("thousands_list.csv", "450125, 450150 or 450, 125, 450, 150"),
        ("thousands_range.csv", "450125-450150 or 450, 125-450, 150"),
        ("thousands_space.csv", "write 450125 or 450, 125"),
        ("date_serial.csv", "converted to the date 2011-01-06"),
        ("total_row.csv", "row 4: '合计' looks like a summary row"),
        ("planner_gbk.csv", "--encoding gbk"),
        ("planner_gbk.csv --encoding zip", "expected a text encoding"),
        ("planner_utf8.csv", "--column HEADER=COLUMN"),
        ("planner_utf8.csv --column 小区名称=cell --column 可用频率=channels", "unknown column '站点'"),
        ("planner_utf8.csv --column cell=小区名称", "maps 'cell' to the unknown column"),
        ("planner_utf8.csv --column '可用频率=channels (kHz)'", "has the unit MHz, but --column gives kHz"),
        (f"planner_utf8.csv {PLANNER_OPTIONS} --column 锁定=locked", "'锁定', which no table has"),
        ("planner.xlsx --sheet Cells", "unknown sheet 'Cells'"),
    ],
)
def test_file_is_refused_with_the_cause(arguments, expected):
    assert expected in run_validate(arguments, 2).output


def test_assumed_unit_and_ignored_columns_are_named():
    output = run_validate(f"planner_utf8.csv {PLANNER_OPTIONS}").output
    assert "Ignored columns: 站点, 扇区, 经度, 纬度\n" in output
    assert "not checked against a band plan: channel n is n * 100 Hz" in output


def test_workbook_with_only_prose_is_refused():
    write_workbook("plan.xlsx", Readme=[["One row for each cell."]], Notes=[["Spring plan"]])
    output = run_validate("plan.xlsx", 2).output
    assert "plan.xlsx: no header row found" in output and "at most one value in each row" in output


def test_workbook_has_one_table_on_each_sheet():
    write_workbook(
        "plan.xlsx",
        Rules=[
            ["rule", "type", "cells", "Distance [kHz]", "transmitters"],
            ["r1", "intermodulation", "101、east", 25, 3],
        ],
        Cells=[
            ["Spring plan"],
            [],
            [None, "Cell", "Channels (MHz)", "Current", "Locked", "Retune cost", "Preferred (Hz)"],
            [None, 101, "409.75-409.775", 409.7625 + 1e-13, True, 5, None],
            [None, "east", 3550, None, False, None, 3_550_000_000],
        ],
        Readme=[["One row for each cell."]],
        Contacts=[["Operator", "Telephone"]],
    )
    assert "sheet 'Contacts': no header row" in run_validate("plan.xlsx", 2).output
    document = read_document(f"plan.xlsx --sheet Cells --sheet Rules {PLAN_OPTION}")
    assert document["cells"] == {
        "101": {"channels": [32_780, 32_781, 32_782], "current": 32_781, "locked": 32_781, "retune_cost": 5},
        "east": {"channels": [284_000], "preferred": [284_000]},
    }
    assert document["rules"] == {
        "r1": {"type": "intermodulation", "cells": ["101", "east"], "distance": 2, "transmitters": 3}
    }


@pytest.mark.parametrize(
    ("channels", "number_format", "locked", "expected"),
    [
        (date(2011, 1, 6), "mm-dd-yy", None, "converted a range to a date"),
        (100_104, "#,##0", None, "100104 or 100, 104"),
        ("1..5", "General", "=1+1", "locked is '#UNCALCULATED!'"),
        ("#REF!", "General", None, "channels is '#REF!'"),
    ],
)
def test_value_that_the_spreadsheet_converted_is_refused(channels, number_format, locked, expected):
    workbook = write_workbook(
        "plan.xlsx", Cells=[["cell", "channels", "locked"], ["north", channels, locked]]
    )
    workbook["Cells"]["B2"].number_format = number_format
    workbook.save("plan.xlsx")
    output = run_validate("plan.xlsx", 2).output
    assert "plan.xlsx: sheet 'Cells': row 2" in output and expected in output


def test_damaged_or_oversized_workbook_is_refused(monkeypatch):
    Path("short.xlsx").write_bytes(Path("planner.xlsx").read_bytes()[:-100])
    zipfile.ZipFile("empty.xlsx", "w").close()
    for name in ("short.xlsx", "empty.xlsx"):
        assert f"{name}: not a readable .xlsx workbook" in run_validate(name, 2).output
    monkeypatch.setattr(limits, "MAX_SHEET_FIELD_COUNT", 3)
    assert "exceeds the limit of 3 fields" in run_validate("planner.xlsx", 2).output
    monkeypatch.setattr(limits, "MAX_WORKBOOK_BYTES", 10_000)
    assert "unpacked; the limit is 10000" in run_validate("planner.xlsx", 2).output


@pytest.mark.timeout(300)
def test_workbook_to_exported_megahertz_on_real_processes(shell):
    shutil.copy("band-plan.toml", shell.directory)
    shell.run_line("chanmesh cooperative init --address 127.0.0.1:7410")
    shell.run_line("chanmesh coordinator --listen 127.0.0.1:7410 2> coordinator.log &")
    shell.run_line("chanmesh cooperative invite alder birch")
    shell.run_line("chanmesh join ALDER_TOKEN --data-dir alder")
    shell.run_line("chanmesh agent --data-dir alder 2> alder.log &")
    rows = [
        ["金海港", "金海港-1", "409.750，409.7625，409.775", 121.5, 409.775, "水塔"],
        ["金海港", "金海港-2", "409.75～409.9875", 121.5, 409.9, None],
        ["东山", "东山-1", "409.8-409.9 step 25 kHz", 121, 409.85, None],
    ]
    rules = [["rule", "type", "cells", "distance"], ["同站", "separation", "金海港-1、金海港-2", "50 kHz"]]
    write_workbook(shell.directory / "planner.xlsx", 小区=[PLANNER_HEADER, *rows], 规则=rules)
    apply_line = f"chanmesh apply planner.xlsx {PLANNER_OPTIONS} --data-dir alder"
    assert "needs the cooperative's band plan" in shell.run_line(f"{apply_line} # exit code 2")

    # A running agent receives the plan, and a member that joins later has it from the start.
    shell.run_line("chanmesh cooperative band-plan band-plan.toml --yes")
    poll_until(lambda: "12.5 kHz" in shell.run_line("chanmesh get band-plan --data-dir alder"))
    shell.run_line("chanmesh join BIRCH_TOKEN --data-dir birch")
    shell.run_line("chanmesh agent --data-dir birch 2> birch.log &")
    (shell.directory / "birch.json").write_text(
        '{"operator": "birch", "cells": {"east": {"channels": [3550]}}}'
    )
    output = shell.run_line("chanmesh apply birch.json --data-dir birch # exit code 2")
    assert "3550 MHz is channel 284000" in output

    def export_frequencies(options="", column="frequency (MHz)"):
        output = shell.run_line(f"chanmesh export --data-dir alder {options}")
        return {row["cell"]: row[column] for row in csv.DictReader(output.splitlines())}

    assert "None of your cells would be retuned" in shell.run_line(f"{apply_line} --dry-run")
    assert "409.775 MHz" in shell.run_line(f"{apply_line} --wait")
    expected = {"金海港-1": "409.775", "金海港-2": "409.9", "东山-1": "409.85"}
    assert export_frequencies() == expected

    # A new cell that can use one frequency moves exactly the cell that is on it.
    rows.append(["东山", "东山-2", 409.85, 121, None, None])
    rules.append(["双工", "allowed", "东山-1、东山-2", None, "(409.8, 409.85 MHz)"])
    rules[0].append("tuples")
    write_workbook(shell.directory / "planner.xlsx", 小区=[PLANNER_HEADER, *rows], 规则=rules)
    assert "东山-1 409.85 MHz 409.8 MHz" in " ".join(shell.run_line(f"{apply_line} --dry-run").split())
    assert export_frequencies() == expected
    shell.run_line(f"{apply_line} --wait")
    assert export_frequencies() == {**expected, "东山-1": "409.8", "东山-2": "409.85"}
    assert export_frequencies("--unit Hz", "frequency (Hz)")["金海港-1"] == "409775000"

    # The plan is enforced after a restart without a coordinator.
    shell.stop_job("coordinator.log")
    shell.stop_job("birch.log")
    shell.run_line("chanmesh agent --data-dir birch 2> birch.log &")
    assert "outside the band plan" in shell.run_line(
        "chanmesh apply birch.json --data-dir birch # exit code 2"
    )


def test_merged_range_gives_its_value_to_each_of_its_rows():
    rows = [
        ["cell", "channels", "current", "locked"],
        [],
        ["a", "1 2", 1, "yes"],
        ["b", "1 2", 2],
        ["c", "3 4", 3],
    ]
    workbook = write_workbook("merged.xlsx", cells=rows)
    for merged_range in ("A1:A2", "D3:D4"):
        workbook["cells"].merge_cells(merged_range)
    workbook.save("merged.xlsx")
    cells = read_document("merged.xlsx")["cells"]
    assert {name: cell.get("locked") for name, cell in cells.items()} == {"a": 1, "b": 2, "c": None}
