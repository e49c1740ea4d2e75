"""Real `watch` processes, simulated radios behind them, and a check of what those radios transmit."""

import contextlib
import json
import os
import shlex
import signal
import subprocess
import sys
from pathlib import Path

from tests.support.live import poll_until

TIMEOUT_S = 20
"""Below a long poll's 30 s, so that a missed wake-up fails a test."""
HOOK_PATH = Path(__file__).with_name("radio_hook.py")


def read_json_lines(path):
    text = path.read_text() if path.exists() else ""
    return [json.loads(line) for line in text.splitlines(keepends=True) if line.endswith("\n")]


def wait_for_last_event(read_events, **fields):
    """Return the last event, once it has `fields`."""

    def find_event():
        return [each for each in read_events()[-1:] if all(each.get(key) == fields[key] for key in fields)]

    return poll_until(find_event, TIMEOUT_S)[0]


def read_cell(operator, cell):
    return operator.call_client(lambda client: client.radios.get_status()).cells.get(cell)


def wait_for_state(operator, cell, state, **fields):
    """Return the status of `cell`, once it has `state` and `fields`."""

    def find_status():
        status = read_cell(operator, cell)
        return status and all(getattr(status, key) == value for key, value in expected.items()) and status

    expected = {"state": state, **fields}
    return poll_until(find_status, TIMEOUT_S)


@contextlib.contextmanager
def run_watch(operator, command, options="--confirm", state="watch.json"):
    """Yield a `watch --exec` process, which appends its standard error to stderr.txt."""
    arguments = ["watch", f"--data-dir={operator.directory}", f"--exec={command}", *shlex.split(options)]
    with Path("stderr.txt").open("a") as stderr:
        process = subprocess.Popen(
            [sys.executable, "-m", "chanmesh", *arguments, *([f"--state={state}"] if state else [])],
            stderr=stderr,
            start_new_session=True,
        )
    try:
        yield process
        process.terminate()
        process.wait(TIMEOUT_S)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


class Radios:
    """The radios of all operators. It knows nothing of the agents, and judges only what the hooks did."""

    def __init__(self, directory):
        self._directory = directory
        self._command = shlex.join([sys.executable, "-IS", str(HOOK_PATH), str(directory)])

    def run_watch(self, operator, options="--confirm"):
        return run_watch(operator, self._command, options, f"{operator.name}.state")

    def set_fault(self, cell, fault, is_present=True):
        """`cell` is "operator/cell", and `fault` is "slow" or "broken"."""
        path = self._directory / f"{cell.replace('/', '.')}.{fault}"
        path.touch() if is_present else path.unlink()

    def read_events(self, operator):
        return read_json_lines(self._directory / f"{operator.name}.events")

    def wait_for_event(self, operator, **fields):
        return wait_for_last_event(lambda: self.read_events(operator), **fields)

    def read_log(self):
        return read_json_lines(self._directory / "air.log")

    def read_channels(self):
        return dict(self.read_log())

    def wait_for_channels(self, expected):
        poll_until(lambda: expected.items() <= self.read_channels().items(), TIMEOUT_S)

    def check_separation(self, first, second):
        """Assert that the two cells were never on one channel."""
        channels = {}
        for cell, channel in self.read_log():
            channels[cell] = channel
            assert channels.get(first) is None or channels[first] != channels.get(second), self.read_log()
