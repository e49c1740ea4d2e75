import json
import signal
import subprocess

import pytest

from benchmarks.instances import DATA_DIRECTORY, INSTANCES
from chanmesh.testing.workloads.files import write_scenario
from tests.support.commands import (
    CHANMESH,
    VALLEY,
    list_processes,
    read_lines,
    run_chanmesh,
    wait_until,
    write_lines,
)

LATE_CHANGE = {"at_s": 3600, "operator": "elm", "patch": {"cells": {"late": {"channels": [1]}}}}


def create_pair(first_channels, second_channels, shared_with=("a",)):
    constraint = {"type": "separation", "cells": ["x", "b/y"], "distance": 1}
    return (
        {"operator": "a", "cells": {"x": {"channels": first_channels}}, "constraints": {"k": constraint}},
        {"operator": "b", "cells": {"y": {"channels": second_channels, "shared_with": shared_with}}},
    )


def test_run_solves_a_stream_under_injected_conditions(tmp_path):
    scenario, changes, output = (tmp_path / name for name in ("s.jsonl.gz", "c.jsonl", "r.jsonl"))
    run_chanmesh(
        *("generate", "tight", "--operators", 60, "--output", scenario, "--changes", changes),
        *("--change-kind", "mixed", "--change-count", 40, "--change-rate", 50),
    )
    run_chanmesh(
        *("run", scenario, "--changes", changes, "--output", output, "--report", tmp_path / "report.json"),
        *("--rtt-ms", 20, "--jitter-ms", 5, "--loss-percent", 1, "--reorder-percent", 1),
        *("--processes", 3, "--data-dir", tmp_path / "data"),
    )
    run_chanmesh("verify", scenario, output, "--changes", changes)
    report = json.loads((tmp_path / "report.json").read_text())
    assert {result["epoch"] for result in read_lines(output)} == {report["epoch"]}
    assert report["change_count"] == 40
    assert 0 < report["change_latency_s"]["p50"] <= report["change_latency_s"]["p99"]
    assert (
        min(report[name] for name in ("startup_s", "solve_s", "message_count", "cpu_s", "peak_rss_mib")) > 0
    )
    assert list_processes(tmp_path) == []


def test_report_of_a_contradictory_scenario_has_each_agents_own_verdict(tmp_path):
    scenario, output, report = (tmp_path / name for name in ("s.jsonl", "r.jsonl", "report.json"))
    run_chanmesh("generate", "loose", "--operators", 40, "--contradiction", "odd-cycle", "--output", scenario)
    run_chanmesh("run", scenario, "--output", output, "--report", report, expected_code=3)
    assert {row["status"] for row in read_lines(output)} == {"unsatisfiable"}
    run_chanmesh("verify", scenario, output)
    figures = json.loads(report.read_text())
    assert figures["undecided_count"] == 0
    assert 0 < figures["refutation_s"] <= figures["solve_s"] == figures["solve_latency_s"]["max"]


def test_report_counts_a_forced_retune(tmp_path):
    scenario = write_lines(tmp_path / "s.jsonl", *create_pair([1], [1, 2]))
    change = {"at_s": 0, "operator": "a", "patch": {"cells": {"x": {"channels": [2]}}}}
    changes = write_lines(tmp_path / "c.jsonl", change)
    output, report = tmp_path / "r.jsonl", tmp_path / "report.json"
    run_chanmesh("run", scenario, "--changes", changes, "--output", output, "--report", report)
    assert {row["operator"]: row["assignment"] for row in read_lines(output)} == {
        "a": {"x": 2},
        "b": {"y": 1},
    }
    assert json.loads(report.read_text())["retuned_cells"] == 2


@pytest.mark.parametrize(
    ("documents", "options", "expected_code", "expected_statuses"),
    [
        (create_pair([1], [1]), ["--search", "textbook"], 3, {"a": "unsatisfiable", "b": "unsatisfiable"}),
        (create_pair([1], [1], shared_with=()), [], 5, {"a": "incomplete", "b": "solved"}),
    ],
)
def test_exit_code_states_the_verdict(tmp_path, documents, options, expected_code, expected_statuses):
    scenario, output = write_lines(tmp_path / "s.jsonl", *documents), tmp_path / "r.jsonl"
    run_chanmesh("run", scenario, "--output", output, *options, expected_code=expected_code)
    assert {row["operator"]: row["status"] for row in read_lines(output)} == expected_statuses


@pytest.mark.skipif(not DATA_DIRECTORY.exists(), reason="the public instances are not installed")
@pytest.mark.parametrize(("name", "expected_code"), [("scen02", 0), ("7-w1-f5", 3)])
def test_public_instance(tmp_path, name, expected_code):
    (instance,) = (instance for instance in INSTANCES if instance.name.endswith(name))
    write_scenario(tmp_path / "s.jsonl", instance.load_documents())
    run_chanmesh("run", tmp_path / "s.jsonl", "--output", tmp_path / "r.jsonl", expected_code=expected_code)
    run_chanmesh("verify", tmp_path / "s.jsonl", tmp_path / "r.jsonl")


@pytest.mark.parametrize(
    ("document", "change", "options", "message"),
    [
        ({"operator": "a", "cells": {"x": {"chanels": [1]}}}, None, [], "chanels"),
        (None, {**LATE_CHANGE, "operator": "oak"}, [], "c.jsonl:1: operator: 'oak'"),
        (None, {**LATE_CHANGE, "patch": {"cells": {"hill": {"channels": [-1]}}}}, [], "hill"),
        (None, None, ["--loss-percent", 101], "loss_percent"),
        (None, None, ["--report", VALLEY], "already uses this file"),
        (None, None, ["--report", VALLEY / "missing" / "report.json"], "cannot write"),
    ],
)
def test_bad_input_is_refused_before_anything_starts(tmp_path, document, change, options, message):
    scenario = write_lines(tmp_path / "s.jsonl", document) if document else VALLEY
    if change:
        options = ["--changes", write_lines(tmp_path / "c.jsonl", change)]
    output, directory = tmp_path / "r.jsonl", tmp_path / "data"
    completed = run_chanmesh(
        "run", scenario, "--output", output, "--data-dir", directory, *options, expected_code=2
    )
    assert message in completed.stderr
    assert not output.exists() and not directory.exists()


def test_directory_with_content_is_refused(tmp_path):
    (tmp_path / "store").write_text("kept")
    run_chanmesh("run", VALLEY, "--output", tmp_path / "r.jsonl", "--data-dir", tmp_path, expected_code=2)
    assert [path.name for path in tmp_path.iterdir()] == ["store"]


def test_timeout_exits_with_code_4(tmp_path):
    changes, output = write_lines(tmp_path / "c.jsonl", LATE_CHANGE), tmp_path / "r.jsonl"
    arguments = ("--changes", changes, "--output", output, "--data-dir", tmp_path / "data", "--timeout", 2)
    completed = run_chanmesh("run", VALLEY, *arguments, "--report", tmp_path / "report.json", expected_code=4)
    assert "--timeout 2 s" in completed.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["status"] == "undecided" and (report["undecided_count"] > 0) == (report["solve_s"] is None)
    assert not output.exists()
    assert list_processes(tmp_path) == []


@pytest.fixture
def launcher(tmp_path):
    """A `chanmesh run` that has started its three processes and waits for a change an hour later."""
    changes = write_lines(tmp_path / "c.jsonl", LATE_CHANGE)
    arguments = ["--changes", changes, "--output", tmp_path / "r.jsonl", "--data-dir", tmp_path / "data"]
    with subprocess.Popen(
        [*CHANMESH, "run", VALLEY, *arguments], stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            assert any(line.startswith("Solving") for line in process.stderr)
            assert len(list_processes(tmp_path)) == 3
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_launcher(tmp_path, launcher, signal_number):
    launcher.send_signal(signal_number)
    assert launcher.wait() != 0
    wait_until(lambda: not list_processes(tmp_path))


def test_crashed_process_fails_the_run(tmp_path, launcher):
    list_processes(tmp_path)[0].kill()
    assert "exited with code -9" in launcher.stderr.read()
    assert launcher.wait() == 1
    assert list_processes(tmp_path) == []
