"""Runs the installed commands as a user would, and finds the processes that they leave."""

import contextlib
import json
import subprocess
import sys
import time
from pathlib import Path

import psutil

REPOSITORY = Path(__file__).parents[2]
VALLEY = REPOSITORY / "examples" / "valley.jsonl"
CHANMESH = [sys.executable, "-m", "chanmesh"]


def run_chanmesh(*arguments, expected_code=0):
    completed = subprocess.run([*CHANMESH, *map(str, arguments)], capture_output=True, text=True)
    assert completed.returncode == expected_code, completed.stdout + completed.stderr
    assert "Traceback" not in completed.stderr
    return completed


def write_lines(path, *records):
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def list_processes(directory):
    """Return the running processes whose command line names a path below `directory`."""
    processes = []
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if any(f"={directory}/" in argument for argument in process.cmdline()):
                processes.append(process)
    return processes


def wait_until(condition, timeout_s=120):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, "the condition did not hold before the timeout"
        time.sleep(0.05)
