import gzip
import json

import pytest

from chanmesh.errors import InputError
from chanmesh.model.result import Result
from chanmesh.testing.workloads import files
from chanmesh.testing.workloads.changes import generate_changes
from chanmesh.testing.workloads.generate import generate_workload

DOCUMENT = '{"operator": "a", "cells": {"x": {"channels": [1, 2]}}}'
CHANGE = '{"at_s": 2, "operator": "a", "patch": {}}'
RESULT = '{"operator": "a", "epoch": 1, "revision": 1, "status": "solved", "assignment": {"x": 1}}'


@pytest.mark.parametrize("name", ["data.jsonl", "data.jsonl.gz"])
def test_each_format_round_trips(tmp_path, name):
    path = tmp_path / name
    workload = generate_workload("duplex", 30, 1)
    changes = generate_changes(workload, "mixed", 1, 50)
    results = [Result("a", 2, 1, "incomplete", {"x": 1}, ("k",)), Result("b", 2, 1, "unsatisfiable")]
    files.write_scenario(path, workload.documents)
    assert files.read_scenario(path) == workload.documents
    assert path.read_bytes().startswith(b"\x1f\x8b") == name.endswith(".gz")
    files.write_changes(path, changes)
    assert files.read_changes(path, workload.documents) == changes
    files.write_results(path, results)
    assert files.read_results(path) == results
    assert list(tmp_path.iterdir()) == [path]


def test_byte_order_mark_crlf_and_blank_lines_are_accepted(tmp_path):
    path = tmp_path / "scenario.jsonl"
    path.write_bytes(b"\xef\xbb\xbf" + DOCUMENT.encode() + b"\r\n\r\n  \r\n")
    assert [document.operator for document in files.read_scenario(path)] == ["a"]


@pytest.mark.parametrize(
    ("read", "text", "expected"),
    [
        (files.read_scenario, f"{DOCUMENT}\n\n{DOCUMENT}", r":3: operator: 'a' already appears at .*:1$"),
        (files.read_scenario, DOCUMENT.replace("2]", '"two"]'), r":1: cells\.x: channels\[1\] is .two."),
        (files.read_scenario, DOCUMENT[:-1], ":1: invalid JSON"),
        (files.read_scenario, "\n", ": the scenario has no operator documents"),
        (files.read_changes, f"{CHANGE}\n{CHANGE.replace('2', '1')}", ":2: at_s: 1.0 is less than .* 2.0"),
        (files.read_changes, CHANGE.replace("2", "-2"), ":1: .*at_s.* -2"),
        (files.read_changes, CHANGE.replace("2", "NaN"), ":1: .*at_s"),
        (files.read_changes, CHANGE.replace("patch", "path"), ":1: .*unknown field `path`"),
        (files.read_results, f"{RESULT}\n{RESULT}", ":2: operator: 'a' already appears"),
        (files.read_results, RESULT.replace("solved", "done"), ":1: .*'done'.*status"),
        (files.read_results, RESULT.replace('"x": 1', '"x": true'), r":1: .*assignment.*'x': True"),
        (files.read_results, RESULT.replace('"x": 1', '"x": 1, "x": 2'), ":1: duplicate key .x."),
    ],
)
def test_error_names_file_line_entry_and_value(tmp_path, read, text, expected):
    path = tmp_path / "input.jsonl"
    path.write_text(text)
    with pytest.raises(InputError, match=r"input\.jsonl" + expected):
        read(path)


@pytest.mark.parametrize(
    ("operator", "patch", "expected"),
    [("b", {}, "'b' is not in the scenario"), ("a", {"cells": {"x": {"channels": []}}}, r"patch: cells\.x")],
)
def test_changes_are_checked_against_the_scenario(tmp_path, operator, patch, expected):
    (tmp_path / "scenario").write_text(DOCUMENT)
    (tmp_path / "changes").write_text(json.dumps({"at_s": 0, "operator": operator, "patch": patch}))
    with pytest.raises(InputError, match=f"changes:1: .*{expected}"):
        files.read_changes(tmp_path / "changes", files.read_scenario(tmp_path / "scenario"))


@pytest.mark.parametrize("content", [None, DOCUMENT.encode(), gzip.compress(DOCUMENT.encode(), mtime=0)[:-9]])
def test_missing_uncompressed_or_truncated_gzip_is_an_input_error(tmp_path, content):
    path = tmp_path / "scenario.jsonl.gz"
    if content is not None:
        path.write_bytes(content)
    with pytest.raises(InputError, match=r"scenario\.jsonl\.gz: cannot read"):
        files.read_scenario(path)


def test_line_past_the_limit_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "MAX_DOCUMENT_BYTES", 20)
    (tmp_path / "scenario").write_text(DOCUMENT)
    with pytest.raises(InputError, match="scenario:1: the line exceeds 20 bytes"):
        files.read_scenario(tmp_path / "scenario")


def test_failed_write_keeps_the_previous_file(tmp_path):
    def generate_results():
        yield Result("a", 1, 1, "unsatisfiable")
        raise OSError("disk full")

    path = tmp_path / "result.jsonl"
    path.write_text(RESULT)
    with pytest.raises(InputError, match="cannot write: disk full"):
        files.write_results(path, generate_results())
    assert path.read_text() == RESULT
    assert list(tmp_path.iterdir()) == [path]
