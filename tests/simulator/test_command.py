"""`chanmesh simulate` as a user runs it."""

import json

import pytest
from click.testing import CliRunner

from chanmesh.cli.main import main
from chanmesh.core.recovery.stamps import StampLog
from chanmesh.testing.simulator.sweep import cases
from chanmesh.testing.workloads.files import Change, read_results, write_changes, write_scenario
from chanmesh.testing.workloads.generate import generate_scenario

DOCUMENTS = generate_scenario("tight", 60, 1)
OPERATOR = DOCUMENTS[0].operator


@pytest.fixture
def scenario_path(tmp_path):
    write_scenario(tmp_path / "scenario.jsonl", DOCUMENTS)
    return tmp_path / "scenario.jsonl"


def run_simulate(*arguments):
    return CliRunner().invoke(main, ["simulate", *map(str, arguments)], catch_exceptions=False)


def test_scenario_with_changes_gives_a_result_that_verify_accepts(scenario_path, tmp_path):
    changes, output, report = (tmp_path / name for name in ("changes.jsonl", "result.jsonl", "report.json"))
    write_changes(
        changes, [Change(0.1 * n, OPERATOR, {"cells": {f"new{n}": {"channels": [n]}}}) for n in range(3)]
    )
    outcome = run_simulate(
        scenario_path, "--changes", changes, "--nightly", "--output", output, "--report", report
    )
    assert outcome.exit_code == 0
    figures = json.loads(report.read_text())
    assert (figures["status"], figures["retuned_cells"]) == ("solved", 0)
    assert min(figures["solve_s"], figures["nightly_s"], figures["change_latency_s"]["p50"]) > 0.1
    assert {result.operator: result.revision for result in read_results(output)}[OPERATOR] == 4
    verify = ["verify", str(scenario_path), str(output), "--changes", str(changes)]
    assert CliRunner().invoke(main, verify).exit_code == 0


def test_seed_and_search_options_determine_the_figures(scenario_path):
    def get_figures(*flags):
        report = json.loads(run_simulate(scenario_path, *flags).stdout)
        return report["solve_s"], report["message_bytes"]

    assert get_figures("--seed", 1) == get_figures("--seed", 1) != get_figures("--seed", 2)
    assert get_figures("--search-option", "max_level=0") != get_figures()


def test_unsatisfiable_change_exits_with_3(scenario_path, tmp_path):
    patch = {
        "cells": {"p": {"channels": [1]}, "q": {"channels": [1]}},
        "rules": {"pq": {"type": "separation", "cells": ["p", "q"], "distance": 1}},
    }
    write_changes(tmp_path / "changes.jsonl", [Change(0.0, OPERATOR, patch)])
    outcome = run_simulate(scenario_path, "--changes", tmp_path / "changes.jsonl")
    assert (outcome.exit_code, json.loads(outcome.stdout)["status"]) == (3, "unsatisfiable")


def test_timeout_exits_with_4_and_writes_no_result(scenario_path, tmp_path):
    outcome = run_simulate(scenario_path, "--timeout", 0.2, "--output", tmp_path / "result.jsonl")
    assert (outcome.exit_code, json.loads(outcome.stdout)["status"]) == (4, "undecided")
    assert not (tmp_path / "result.jsonl").exists()


def test_seeds_give_the_same_report_on_one_process_and_on_two():
    reports = [json.loads(run_simulate("--seeds", "1..10", "--processes", count).stdout) for count in (1, 2)]
    assert reports[0]["totals"] == reports[1]["totals"]
    assert (reports[0]["seed_count"], reports[0]["failure_count"]) == (10, 0)


def test_failed_sweep_prints_a_script_that_reproduces_the_violation(monkeypatch):
    few_cases = [case for case in cases.iterate_cases(range(1), 1) if case.faults[0].action == "rollback"][
        ::32
    ]
    monkeypatch.setattr(cases, "iterate_cases", lambda seeds: few_cases)
    arguments = ("--seeds", "1", "--sweep", "--processes", 1)
    assert json.loads(run_simulate(*arguments).stdout)["failure_count"] == 0
    monkeypatch.setattr(StampLog, "is_foreign", lambda *_: False)
    outcome = run_simulate(*arguments)
    script, violation = next(iter(json.loads(outcome.stdout)["failures"].items()))
    assert outcome.exit_code == 1
    repeated = run_simulate("--script", script)
    assert (repeated.exit_code, json.loads(repeated.stdout)["violations"][0]) == (1, violation)


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ([], "either SCENARIO or --seeds"),
        (["--script", "a.lose", "--seeds", "1"], "or else --script"),
        (["--script", "a.explode"], "the action is 'explode'"),
        (["--script", "a.claim"], "claim needs another member"),
        (["--script", "a.lose", "--faults"], "--faults does not apply with --script"),
        (["--seeds", "1", "--sweep", "--losses"], "--losses does not apply with --sweep"),
        (["--seeds", "9..1"], "--seeds is '9..1'"),
        (["--seeds", "1", "--nightly"], "--nightly does not apply"),
        (["--seeds", "1", "--search-option", "max_levl=1"], "did you mean 'max_level'"),
        (["--seeds", "1", "--search-option", "max_level=many"], "max_level is 'many'"),
    ],
)
def test_bad_usage_exits_with_2_and_names_the_cause(arguments, expected_message):
    outcome = run_simulate(*arguments)
    assert outcome.exit_code == 2
    assert expected_message in outcome.output
