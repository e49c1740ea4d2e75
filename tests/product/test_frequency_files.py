"""Frequency lists, number formats and layouts as planners' spreadsheets save them."""

import shutil
import zipfile
from pathlib import Path

import pytest

from tests.support.validation import read_document, run_validate, write_workbook

VHF = "--band-plan vhf.toml"
CELLS = [["cell", "channels (MHz)"], ["out", "438-439"], ["in", "433-440"]]


@pytest.fixture(autouse=True)
def enter_frequency_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(shutil.copytree(Path(__file__).parent / "frequencies", tmp_path / "frequencies"))


def read_channels(arguments):
    return {name: cell["channels"] for name, cell in read_document(arguments)["cells"].items()}


def write_offset(distance, number_format="General"):
    rules = [["rule", "type", "cells", "distance"], ["shift", "offset", "out, in", distance]]
    cells = [["cell", "channels"], ["out", "11600..11680"], ["in", "11600..11680"]]
    workbook = write_workbook("plan.xlsx", cells=cells, rules=rules)
    workbook["rules"]["D2"].number_format = number_format
    workbook.save("plan.xlsx")


def replace_in_workbook(old, new):
    with zipfile.ZipFile("plan.xlsx") as archive:
        members = {name: archive.read(name) for name in archive.namelist()}
    assert any(old in content for content in members.values())
    with zipfile.ZipFile("plan.xlsx", "w") as archive:
        for name, content in members.items():
            archive.writestr(name, content.replace(old, new))


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (f"noise.xlsx {VHF}", {"hill": [11_649]}),
        (f"noise1.csv {VHF}", {"hill": [11_649]}),
        (f"filldown.csv {VHF}", {f"rv{index}": [11_648 + index] for index in range(16)}),
        (f"unit_row.xlsx {VHF}", {"hill": [11_649]}),
        ("wifi1.csv --band-plan wifi.toml", {"roof": [100, 104, 108, 112, 116, 132, 136, 140]}),
        ("cbrs_edges.csv --band-plan cbrs.toml", {"c": list(range(711, 740, 2))}),
        ("tv_long.csv", {"501": [14, 15], "502": [14]}),
        ("tv_wide.csv", {"501": [14, 15, 16, 19], "502": [14, 15, 20]}),
    ],
)
def test_file_gives_the_expected_channels(arguments, expected):
    assert read_channels(arguments) == expected


def test_negative_offset_puts_the_second_cell_below_the_first():
    assert read_document(f"rep_cells.csv rep_minus.csv {VHF}")["rules"] == {
        "shift": {"type": "offset", "cells": ["out", "in"], "distance": 48, "direction": "below"}
    }


@pytest.mark.parametrize(
    ("distance", "number_format", "expected"),
    [
        (5, "General", (5, None)),
        (1, '0 "MHz"', (80, None)),
        (0.6, r"0.0\ \M\H\z", (48, None)),
        (0.0125, '0.0" MHz"', (1, None)),
        (25, 'General" kHz"', (2, None)),
        (600_000, '0.000,," MHz"', (48, None)),
        ("25", '@" kHz"', (2, None)),
        (0.6, '+0.000" MHz";[Red]-0.000" MHz"', (48, "above")),
        (-0.6, '+0.000" MHz";[Red]-0.000" MHz"', (48, "below")),
        (3, r'_(* #,##0_);_(* \(#,##0\);_(* "-"??_);_(@_)', (3, None)),
        (0.0375 / 0.0125, "0.00E+00", (3, None)),
    ],
)
def test_distance_is_read_as_its_number_format_shows_it(distance, number_format, expected):
    write_offset(distance, number_format)
    rule = read_document(f"plan.xlsx {VHF}")["rules"]["shift"]
    assert (rule["distance"], rule.get("direction")) == expected


@pytest.mark.parametrize(
    ("number_format", "expected"),
    [
        ("0.000", "'5.000 MHz'"),
        ("0.0", "write 5 for a number of channels, or a frequency such as '5 MHz'"),
        ("0%", "distance is '500%'"),
        ('0" channels of 25 kHz"', "distance is '5 channels of 25 kHz'"),
        ('[<1]0" kHz";0" MHz"', "has a number format that hides it, or has conditions"),
        ('0"."0', "has conditions or text between the digits"),
    ],
)
def test_distance_with_an_ambiguous_number_format_is_refused(number_format, expected):
    write_offset(5, number_format)
    assert expected in run_validate(f"plan.xlsx {VHF}", 2).output


def test_zero_of_a_formula_is_a_value_only_in_a_calculated_workbook():
    write_offset("=2+1")
    replace_in_workbook(b"<f>2+1</f><v />", b"<f>2+1</f><v>0</v>")
    assert "distance is '#UNCALCULATED!'" in run_validate(f"plan.xlsx {VHF}", 2).output
    replace_in_workbook(b'fullCalcOnLoad="1"', b"")
    assert read_document(f"plan.xlsx {VHF}")["rules"]["shift"]["distance"] == 0


def test_names_keep_the_digits_that_their_format_shows():
    names = {"007": (7, "000"), "1.10": (1.1, "0.00"), "1.1": (1.1, "General"), "S-02": (2, '"S-"00')}
    workbook = write_workbook(
        "plan.xlsx", cells=[["cell", "channels"], *([each, 1] for each, _ in names.values())]
    )
    for row, (_, number_format) in enumerate(names.values(), 2):
        workbook["cells"].cell(row, 1).number_format = number_format
    workbook.save("plan.xlsx")
    assert list(read_channels("plan.xlsx")) == list(names)


def test_sheet_with_its_table_in_one_column_is_read_and_a_skipped_sheet_is_named():
    rules = [["rule,type,cells,distance (channels)"], [], ['apart,separation,"out, in",2']]
    write_workbook("plan.xlsx", cells=CELLS, rules=rules, readme=[["One row for each cell."]])
    assert read_document(f"plan.xlsx {VHF}")["rules"]["apart"]["distance"] == 2
    assert "Skipped plan.xlsx: sheet 'readme'" in run_validate(f"plan.xlsx {VHF}").stderr
    write_workbook("plan.xlsx", cells=CELLS, rules=[["rule;type;cels"], ["apart;separation;out"]])
    assert "sheet 'rules': row 1: unknown column 'cels'" in run_validate(f"plan.xlsx {VHF}", 2).output


def test_workbook_may_have_one_channel_in_each_column():
    write_workbook(
        "plan.xlsx", cells=[["cell", "current", "channels"], ["a", 15, 14, 15, 16], ["b", None, 20]]
    )
    assert read_channels("plan.xlsx") == {"a": [14, 15, 16], "b": [20]}


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("cell,channels,shared_with\na,1,No\n", {"channels": [1]}),
        ("cell,channels,shared_with\na,1,[no]\n", {"channels": [1], "shared_with": ["no"]}),
        ("cell,channels,current\na,1,\nb,1,\na,2,2\n", {"channels": [1, 2], "current": 2}),
        ("cell,channels,,notes\na,1,2,roof\n", {"channels": [1, 2]}),
        ("cell,channels,notes\nunit,(kHz),free text\na,145600\n", {"channels": [145_600]}),
    ],
)
def test_table_gives_the_expected_cell(text, expected):
    Path("plan.csv").write_text(text)
    assert read_document("plan.csv")["cells"]["a"] == expected


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("cell,channels,shared_with\na,1,yes\n", "shared_with is 'yes'; list the operators"),
        ("cell,channels\na,1-5\na,7\n", "row 3: duplicate name 'a'"),
        ("cell,channels,current\na,1,1\na,2,2\n", "row 3: current is '2', but '1' in an earlier row"),
        ("cell,channels,,\na,1-5,7,\n", "row 2: column 3 has the value '7' but no name"),
        ("cell,channels\na,145,6125\n", "row 2: column 3 has the value '6125' but no name"),
        ("cell,channels\na,1\na,46392\n", "converted to the date 2027-01-05"),
        ("cell,channels (kHz)\n,MHz\na,145.6\n", "row 2: the unit is MHz, but 'channels (kHz)' has kHz"),
        (
            "rule,type,cells,distance\nr,offset,a;b,-4\ns,offset,c;d,4\n",
            "row 3: distance is '4', beside a negative",
        ),
        (
            "rule,type,cells,distance,direction\nr,offset,a;b,-4,above\n",
            "distance is '-4', but direction is 'above'",
        ),
        ("rule,type,cells,distance,direction\nr,offset,a;b,4,left\n", "expected above, below or either"),
        ("rule,type,cells,distance,direction\nr,separation,a;b,4,above\n", "unknown field 'direction'"),
        ("rule,type,cells,distance\nr,separation,a;b,-4\n", "distance is '-4'"),
    ],
)
def test_ambiguous_table_is_refused(text, expected):
    Path("plan.csv").write_text(text)
    assert expected in run_validate("plan.csv", 2).output
