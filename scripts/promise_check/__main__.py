"""Record a history of clients and radios under faults, check one, or corrupt one to test the checks.

Exit status: 0 without a violation, 1 with one, 2 on a harness error.
"""

import argparse
import asyncio
import json
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from scripts.promise_check.checks.run import check_history
from scripts.promise_check.corruptions import check_corruptions
from scripts.promise_check.recording.actions import MIXES
from scripts.promise_check.recording.faults import ALL_FAULTS, LOSS_FAULTS, ORDINARY_FAULTS
from scripts.promise_check.recording.run import run_recorder

RECORD_OPTIONS = {
    "seed": (1, "fixes the first documents"),
    "operators": (30, "number of operators"),
    "processes": (6, "number of agent processes"),
    "coordinators": (1, "above 1, the registry is in etcd"),
    "channels": (8, "number of channels"),
    "rounds": (3, "each round ends with a checkpoint"),
    "duration-s": (20.0, "load and faults of one round"),
    "first-save-s": (0.0, "spreads the first saves over this time, under the load and the faults"),
    "contradictory-fraction": (0.0, "of first documents that contradict a neighbour's or themselves"),
    "towns": (0, "groups of 20 operators whose cells need a long search"),
    "hub-town-cells": (0, "cells of each of the two hubs in every town"),
    "rate": (20.0, "actions a second"),
    "read-rate": (40.0, "reads a second"),
    "fault-interval-s": (2.0, "mean time between two faults"),
    "control-fault-fraction": (0.32, "of faults that strike the leader, a replica or etcd"),
    "max-fault-s": (10.0, "longest fault"),
    "administration-interval-s": (5.0, "mean time between two actions of the cooperative"),
    "administration": ("plan,nightly,cold,cancel,revoke,backup", "also: rotate,withdrawal,towns"),
    "faults": (ORDINARY_FAULTS, f"also: slow-etcd,{LOSS_FAULTS}"),
    "quiet-s": (2.5, "a checkpoint needs this time without an epoch"),
    "recovery-timeout-s": (90.0, "for every verdict after the faults, and again for every retuning"),
    "outage-s": (0.0, "keeps one process dead in each round, until no epoch follows for this time"),
    "watchers": (4, "operators that run `watch --exec`; the others' radios use the HTTP API"),
    "relayed-processes": (0, "agent processes without an inbound port"),
}
RECORD_FLAGS = {
    "overlapping-losses": "also lose a disk while a neighbour or the registry recovers",
    "mirrors": "give every second agent process a mirror",
    "observation": "observe in the first round, and cut over at the start of the second",
    "on-air": "give every first cell a `current`, so that a batch of 100 begins with its checkpoint",
    "no-radios": "only the watchers have radios, and P13 is not checked",
    "wan": "inject the reference delay, loss and reordering",
}


def create_parser():
    parser = argparse.ArgumentParser("python -m scripts.promise_check", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="record a history, and check it")
    for name, (default, text) in RECORD_OPTIONS.items():
        record.add_argument(f"--{name}", type=type(default), default=default, help=f"{text} ({default})")
    for name, text in RECORD_FLAGS.items():
        record.add_argument(f"--{name}", action="store_true", help=text)
    record.add_argument("--mix", choices=MIXES, default="edits", help="the weights of the actions")
    record.add_argument(
        "--upgrade-from",
        metavar="EXECUTABLE",
        help="start on this executable of the previous release, and upgrade in the first round",
    )
    record.add_argument("--output-directory", help="keeps history.json, the stores and the logs")
    check = commands.add_parser("check", help="check a history again")
    corrupt = commands.add_parser("corrupt", help="require that each corruption of a history is reported")
    for each in (check, corrupt):
        each.add_argument("history", type=Path)
    for each in (record, check):
        each.add_argument("--examples", type=int, default=2, help="messages to print of each kind")
        each.add_argument("--strict", action="store_true", help="a KNOWN violation also fails the check")
    return parser


def record_and_check(arguments):
    directory = Path(arguments.output_directory or tempfile.mkdtemp(prefix="chanmesh-history-")).resolve()
    directory.mkdir(parents=True, exist_ok=True)
    text = json.dumps(asyncio.run(run_recorder(arguments, directory)))
    (directory / "history.json").write_text(text)
    exit_code = check_history(json.loads(text), arguments.examples, arguments.strict)
    if exit_code or arguments.output_directory:
        print("kept", directory)
    else:
        shutil.rmtree(directory)
    return exit_code


def main():
    arguments = (parser := create_parser()).parse_args()
    if arguments.command == "check":
        return check_history(json.loads(arguments.history.read_text()), arguments.examples, arguments.strict)
    if arguments.command == "corrupt":
        return check_corruptions(json.loads(arguments.history.read_text()))
    if arguments.channels < 3:  # A band plan withdraws either of the two highest channels.
        parser.error(f"--channels is {arguments.channels}; expected at least 3")
    if unknown := set(arguments.faults.split(",")) - {"", *ALL_FAULTS.split(",")}:
        parser.error(f"--faults has the unknown kinds {sorted(unknown)}")
    arguments.no_radios |= bool(arguments.upgrade_from)  # An upgrade assumes that no retuning is open.
    return record_and_check(arguments)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
