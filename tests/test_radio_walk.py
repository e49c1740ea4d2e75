"""The walk of scripts/radio_walk, and its checks."""

import json
import subprocess
import sys
from pathlib import Path
from random import Random

import pytest

from scripts.radio_walk.checks import check_events, check_starts
from scripts.radio_walk.network import Network


@pytest.mark.slow
def test_walk_with_a_rename_a_notifier_a_handover_and_a_lost_store_keeps_the_air_safe():
    options = ["263", "--faults", "--round-count=1", "--step-count=15"]
    command = [sys.executable, "-m", "scripts.radio_walk", *options]
    run = subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
    assert json.loads(run.stdout)["record_counts"].keys() >= {"event", "notice", "handover", "loss", "fault"}


def create_event(pid, **fields):
    event = {"epoch": 1, "changes": {"c0": [1, 2]}, "transmit": {"c0": 2}, "sequence": 1} | fields
    return {"kind": "event", "operator": "a", "pid": pid, "event": event}


def create_tuning(channel, kind="tune", cell="c0", **fields):
    return {"kind": kind, "operator": "a", "cell": cell, "channel": channel, "time": 100.0, **fields}


REPORT = {"kind": "event", "operator": "a", "pid": 1, "event": {"changes": {}, "transmit": {"c0": 1}}}


@pytest.mark.parametrize(
    ("records", "text"),
    [
        ([create_event(1), create_tuning(2, pid=1), create_event(2), create_tuning(2, pid=2)], None),
        ([create_event(1), create_event(2), create_tuning(2, pid=1)], "overlaps"),
        ([create_tuning(1), REPORT, create_tuning(1, "repeat", pid=1)], None),
        ([create_tuning(2), REPORT, create_tuning(1, "repeat", pid=1)], "outside a run"),
        ([REPORT | {"event": {"changes": {"c0": [1, 2]}, "transmit": {}}}], "without a run"),
        ([create_event(1) | {"kind": "notice"}], "a notifier has a run"),
        ([create_event(1, assignment={"c0": 3})], "mixes epochs"),
    ],
)
def test_events_are_judged(records, text):
    violations = list(check_events(records, lambda *_: {"c0": 2}))
    assert [text in each[1] for each in violations] == [True] * bool(text)


@pytest.mark.parametrize("kind", ["tune", "repeat"])
@pytest.mark.parametrize(("channel", "violation_count"), [(1, 1), (2, 0)])
def test_start_beside_a_related_cell_is_judged(kind, channel, violation_count):
    network = Network(Random(0), "abcd", False, False)
    records = [create_tuning(1, cell="p0"), create_tuning(channel, kind)]
    assert len(list(check_starts(records, network, 2))) == violation_count
