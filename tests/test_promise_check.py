"""The recorder and the checker of scripts/promise_check."""

import asyncio
import json
import os
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import pytest

from scripts.promise_check import corruptions
from scripts.promise_check.checks.checker import HistoryChecker
from scripts.promise_check.checks.earlier_terms import derive_earlier_terms
from scripts.promise_check.checks.guards import check_guards
from scripts.promise_check.checks.run import run_checks
from scripts.promise_check.model.documents import normalize_document
from scripts.promise_check.model.waits import list_stuck_cells
from scripts.promise_check.recording import scans

ROOT = Path(__file__).parents[1]
ACCEPTED = {"b/k": {"type": "separation", "cells": ["x", "b/x"], "distance": 1}}


@pytest.mark.slow
def test_short_run_with_radios_keeps_the_promises_and_its_corruptions_do_not(tmp_path):
    options = (
        "--operators 8 --processes 2 --watchers 2 --rounds 1 --duration-s 4 --faults pause --max-fault-s 4"
    )
    run = subprocess.run(
        [
            sys.executable,
            "-m",
            "scripts.promise_check",
            "record",
            f"--output-directory={tmp_path}",
            *options.split(),
        ],
        cwd=ROOT,
        env=os.environ | {"CHANMESH": str(Path(sys.executable).with_name("chanmesh"))},
        capture_output=True,
        text=True,
    )
    assert run.returncode == 0, run.stdout + run.stderr
    for corrupt_history in (corruptions.violate_rule, corruptions.withhold_verdicts):
        checker = run_checks(HistoryChecker(json.loads((tmp_path / "history.json").read_text())))
        assert corrupt_history(checker) in run_checks(HistoryChecker(checker.history)).violations


def test_cells_that_wait_only_for_each_other_are_stuck():
    def create_cell(operator, cause):
        return {
            "state": "waiting",
            "target": 1,
            "waiting_for": [{"operator": operator, "cell": "x", "cause": cause}],
        }

    cells = {"a": {"x": create_cell("b", "channel")}, "b": {"x": create_cell("a", "channel")}}
    assert list_stuck_cells(cells, lambda *_: True) == [("a", "x"), ("b", "x")]
    cells["b"]["x"] = create_cell("a", "consent")
    assert list_stuck_cells(cells, lambda *_: True) == []
    assert list_stuck_cells(cells, lambda *_: False) == [("a", "x"), ("b", "x")]


def list_scan_requests(monkeypatch, *replies):
    """Return the epochs that `scan_before_loss` requests, if the scans return `replies` and then nothing."""
    remaining, requests = iter(replies), []

    async def scan_epochs(recorder, operator, epochs, timeout_s):
        requests.append(epochs)
        return next(remaining, [])

    monkeypatch.setattr(scans, "scan_epochs", scan_epochs)
    recorder = SimpleNamespace(get_time=lambda: len(requests), list_epochs=lambda: [1, 2, 3])
    asyncio.run(scans.scan_before_loss(recorder, "a"))
    return requests


def test_scan_before_a_loss_is_repeated_until_it_has_every_epoch(monkeypatch):
    assert list_scan_requests(monkeypatch, [], [[1, 2, None]], [[3, 3, None]]) == [
        [1, 2, 3],
        [1, 2, 3],
        [3],
        [1, 2, 3],
    ]


def test_scan_before_a_loss_does_not_wait_for_an_epoch_that_the_store_lacks(monkeypatch):
    """Otherwise no disk would be lost while its agent is cut off or behind."""
    assert list_scan_requests(monkeypatch, [[1, 2, None]]) == [[1, 2, 3], [3], [1, 2, 3]]


def list_guard_violations(is_forced):
    """Revision 2 withdraws an acceptance. The replacement 3 has it again, after a lost disk."""
    steps = [("PUT", ACCEPTED), ("PATCH", {}), ("PUT", ACCEPTED)]
    writes = [
        {
            "operator": "a",
            "method": method,
            "target": "/document",
            "path": "/document",
            "body": {},
            "status": 200,
            "reply": {},
            "revision": revision,
            "invoked_s": revision,
            "is_recovery": revision == 3,
            "is_forced": is_forced or revision != 3,
            "document": normalize_document(
                {"operator": "a", "cells": {"x": {"channels": [1]}}, "accepted": accepted}
            ),
        }
        for revision, (method, accepted) in enumerate(steps, 1)
    ]
    segments = [[each, each, {"revision": each, "assignment": {"x": 1}}] for each in (1, 2, 3)]
    read = {"status": 200, "query": {}, "answer": {"epoch": 2}, "invoked_s": 2.1, "completed_s": 2.2}
    history = {
        "writes": writes,
        "reads": [read],
        "losses": [{"operator": "a", "time_s": 2.5}],
        "scans": {"a": [{"time_s": 9, "segments": segments}]},
    }
    checker = HistoryChecker(defaultdict(list, history))
    checker.build_table()
    derive_earlier_terms(checker, "a")
    check_guards(checker, "a")
    return list(checker.violations)


def test_withdrawn_acceptance_in_a_replacement_is_reported_unless_it_is_confirmed():
    assert list_guard_violations(is_forced=False) == ["V11 unconfirmed resharing after a loss"]
    assert list_guard_violations(is_forced=True) == []
