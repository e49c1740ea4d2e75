"""The recorder and the checker of scripts/reproductions/history, on small histories."""

import asyncio
import importlib
from pathlib import Path
from types import SimpleNamespace

import pytest


@pytest.fixture(autouse=True)
def add_script_directory(monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[1] / "scripts/reproductions/history")


def test_scan_before_a_loss_is_repeated_until_it_has_every_epoch():
    replies, requests = iter([[], [[1, 2, None]], [[3, 3, None]], []]), []

    async def scan_epochs(operator, epochs, timeout_s):
        requests.append(epochs)
        return next(replies)

    recorder = SimpleNamespace(get_time=lambda: 0, list_epochs=lambda: [1, 2, 3], scan_epochs=scan_epochs)
    asyncio.run(importlib.import_module("history_load").Recorder.scan_before_loss(recorder, "a"))
    assert requests == [[1, 2, 3], [1, 2, 3], [3], [1, 2, 3]]
