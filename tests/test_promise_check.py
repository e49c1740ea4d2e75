"""The recorder and the checker of scripts/promise_check, on small histories."""

import asyncio
import importlib
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import pytest

ACCEPTED = {"b/k": {"type": "separation", "cells": ["x", "b/x"], "distance": 1}}


@pytest.fixture(autouse=True)
def add_script_directory(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[1] / "scripts/promise_check")


def list_scan_requests(*replies):
    """Return the epochs that `scan_before_loss` requests, if the scans return `replies` and then nothing."""
    remaining, requests = iter(replies), []

    async def scan_epochs(operator, epochs, timeout_s):
        requests.append(epochs)
        return next(remaining, [])

    recorder = SimpleNamespace(
        get_time=lambda: len(requests), list_epochs=lambda: [1, 2, 3], scan_epochs=scan_epochs
    )
    asyncio.run(importlib.import_module("history_load").Recorder.scan_before_loss(recorder, "a"))
    return requests


def test_scan_before_a_loss_is_repeated_until_it_has_every_epoch():
    assert list_scan_requests([], [[1, 2, None]], [[3, 3, None]]) == [[1, 2, 3], [1, 2, 3], [3], [1, 2, 3]]


def test_scan_before_a_loss_does_not_wait_for_an_epoch_that_the_store_lacks():
    """Otherwise no disk would be lost while its agent is cut off or behind."""
    assert list_scan_requests([[1, 2, None]]) == [[1, 2, 3], [3], [1, 2, 3]]


def list_guard_violations(is_forced):
    """Revision 2 withdraws an acceptance. The replacement 3 has it again, after a lost disk."""
    module = importlib.import_module("history_checker")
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
            "document": module.normalize_document(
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
    checker = module.HistoryChecker(defaultdict(list, history))
    checker.build_table()
    checker.derive_earlier_terms("a")
    checker.check_guards("a")
    return list(checker.violations)


def test_withdrawn_acceptance_in_a_replacement_is_reported_unless_it_is_confirmed():
    assert list_guard_violations(is_forced=False) == ["V11 unconfirmed resharing after a loss"]
    assert list_guard_violations(is_forced=True) == []
