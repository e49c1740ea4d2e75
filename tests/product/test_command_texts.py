"""Options mean what columns mean, and what a command prints is complete and can be used again."""

import csv
import json
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from chanmesh.errors import InputError
from chanmesh.model.notation import parse_channels
from tests.support.live import poll_until
from tests.support.validation import read_document, run_validate

CELLS = {name: {"channels": [1, 2]} for name in "abcd"}


def run_process(operator, *arguments, environment=None, **options):
    command = [Path(sys.executable).with_name("chanmesh"), *arguments, "--data-dir", operator.directory]
    return subprocess.run(command, env={**os.environ, **(environment or {})}, check=True, **options)


@pytest.mark.parametrize(
    ("saved_options", "options", "locked"),
    [
        ("--ignore-column Fixed", "--column fixed=locked", 3),
        ("--column fixed=notes", "--column Fixed=locked", 3),
        ("--column Fixed=locked", "--ignore-column fixed", None),
        ("--ignore-column Fixed", "", None),
    ],
)
def test_flag_overrides_a_layout_and_a_skipped_column_is_named(
    tmp_path, monkeypatch, saved_options, options, locked
):
    monkeypatch.chdir(tmp_path)
    Path("a.csv").write_text("cell,Fixed,channels\nnorth,3,1-3\n")
    run_validate(f"a.csv {saved_options} --save-layout a.json")
    arguments = f"a.csv --layout a.json {options}"
    assert read_document(arguments)["cells"]["north"].get("locked") == locked
    assert ("Ignored columns: Fixed" in run_validate(arguments).output) == (locked is None)
    assert "skips it" in run_validate("a.csv --column Fixed=locked --ignore-column fixed", 2).output


def test_options_read_operators_as_the_column_does(live):
    alder = live.add_operator("alder", cells=CELLS)
    alder.run_command("add cell e --channels 1 --share-with no")
    for line in ("add cell f --channels 1 --share-with all", "share a all", "share a NULL"):
        assert "list the operators" in alder.run_command(line, 2)
    assert not any("shared_with" in cell for cell in alder.read_json("get cells").values())
    alder.run_command("share a y [all]")
    assert set(alder.read_json("get cells")["a"]["shared_with"]) == {"y", "all"}


def test_document_is_printed_in_utf8_in_any_locale(live):
    alder = live.add_operator("alder", cells={"一楼": {"channels": [1]}})
    result = run_process(
        alder, "get", "document", environment={"PYTHONIOENCODING": "gbk"}, capture_output=True
    )
    assert list(json.loads(result.stdout.decode())["cells"]) == ["一楼"]


def test_name_that_the_locale_lacks_is_printed_as_an_escape(live):
    alder = live.add_operator("alder", cells={"一楼": {"channels": [1]}})
    result = run_process(
        alder, "get", "cells", environment={"PYTHONIOENCODING": "latin-1"}, capture_output=True
    )
    assert rb"\u4e00\u697c" in result.stdout


def test_export_goes_only_where_it_was_asked_to_go(live):
    alder = live.add_operator("alder", cells=CELLS)
    (path := Path("plan.xlsx")).write_text("earlier\n")
    assert "no workbook" in alder.run_command(f"export --output {path}", 2)
    with path.open("a") as log_file:
        run_process(alder, "export", "--output", "/dev/stdout", stdout=log_file)
    assert re.match('earlier\n.?"cell"', path.read_text())


@pytest.mark.parametrize("name", ["Smith & Sons (roof)", "-1"])
def test_advised_command_runs_as_printed(live, name):
    alder = live.add_operator("alder", cells={name: {"channels": [1], "shared_with": ["birch"]}})
    constraint = {"type": "separation", "cells": ["east", f"alder/{name}"], "distance": 1}
    live.add_operator("birch", cells={"east": {"channels": [2]}}, constraints={"k": constraint})
    advice = re.search("`chanmesh (unshare [^`]*)`", alder.run_command("decline birch k", 2))[1]
    assert name in shlex.split(advice)
    alder.run_command(advice)


def test_contradiction_beside_a_held_one_needs_force(live):
    alder = live.add_operator("alder", cells=CELLS)
    alder.run_command("add rule r1 a b --distance 5 --force --wait", 3)
    assert "satisfy rule r2" in alder.run_command("add rule r2 c d --distance 5", 3)
    assert "Saved revision 3" in alder.run_command("add rule r2 c d --distance 1")


def test_cells_list_the_neighbours_of_their_constraints_and_acceptances(live):
    alder, birch = live.add_flexible_pair()
    assert re.search(r"^y +2 +alder$", birch.run_command("get cells"), re.MULTILINE)
    alder.run_command("unshare x birch --keep-constraints --wait")
    assert re.search(r"^x +1,9 +birch\b", alder.run_command("get cells"), re.MULTILINE)


@pytest.fixture
def planned_operator(live):
    alder = live.add_operator("alder", cells={"a": {"channels": [18_000, 18_001], "locked": 18_000}})
    assert live.publish_plan([{"first": 18_000, "last": 18_020}]).exit_code == 0
    poll_until(lambda: alder.read_json("get band-plan"))
    return alder


def test_apply_refuses_the_distance_that_validate_refuses(planned_operator):
    Path("k.csv").write_text(
        "constraint,type,cell,neighbour_cell,distance\nk,separation,a,birch/x,2500 kHz\n"
    )
    message = "(2.5 MHz), but no two channels of the band plan are more than 20 (500 kHz) apart"
    Path("plan.json").write_text(json.dumps(planned_operator.read_json("get band-plan")))
    assert message in run_validate("k.csv --band-plan plan.json", 2).output
    assert message in planned_operator.run_command("apply k.csv", 2)


def test_lock_outside_the_list_is_named_by_its_frequency(planned_operator):
    Path("a.csv").write_text("cell,channels,locked\na,450 MHz,450.1 MHz\n")
    for line in ("apply a.csv", "set a --locked '450.1 MHz'"):
        assert "locked is 18004 (450.1 MHz), which" in planned_operator.run_command(line, 2)


def test_dropped_lock_and_exported_radio_are_named_by_their_frequencies(planned_operator):
    planned_operator.run_command("confirm a --channel 18000")
    (row,) = csv.DictReader(planned_operator.run_command("export").splitlines()[-2:])
    assert (row["on_air"], row["on_air (MHz)"]) == ("18000", "450")
    output = planned_operator.apply_document(cells={"a": {"channels": [18_000]}})
    assert "drops the lock of 'a' on channel 18000 (450 MHz)" in output


def test_number_above_the_highest_channel_is_refused_as_text():
    with pytest.raises(InputError, match="channel 99999999999 is outside 0 to"):
        parse_channels("99999999999")
