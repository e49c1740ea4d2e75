"""A run of `watch --exec` ends only when no process of its hook can still retune a radio."""

import re
import signal
from pathlib import Path

import psutil
import pytest

from tests.support.event_log import COMMAND, read_events, run_once, run_watch, wait_for_event
from tests.support.hook_radios import TIMEOUT_S, read_cell, wait_for_state
from tests.support.live import poll_until

CHILD = "sh -c 'echo $$ > pid.tmp; mv pid.tmp child.pid; until [ -e resume ]; do sleep 0.05; done'"


@pytest.fixture
def alder(live):
    operator = live.add_operator("alder", cells={"x": {"channels": [1, 2, 3, 4], "current": 1}})
    run_once(operator)
    operator.save_patch({"cells": {"x": {"locked": 2}}})
    yield operator
    Path("resume").touch()


def wait_for_child():
    poll_until(Path("child.pid").exists, TIMEOUT_S)
    return int(Path("child.pid").read_text())


def is_alive(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize(
    "command",
    [f"({CHILD} &); sleep 60", f"(timeout 60 {CHILD} &); sleep 60", f"setsid {CHILD} & wait"],
    ids=["orphan", "own_group", "own_session"],
)
def test_timeout_kills_every_process_of_the_hook(alder, command):
    with run_watch(alder, command, "--confirm --exec-timeout 2 --count 1") as watch:
        pid = wait_for_child()
        assert watch.wait(TIMEOUT_S) == 1
        assert (is_alive(pid), read_cell(alder, "x").state) == (False, "failed")


def test_hook_that_has_exited_confirms_nothing_while_its_child_runs(alder):
    with run_watch(alder, f"{CHILD} > /dev/null &", "--confirm --exec-timeout 2 --count 1") as watch:
        pid = wait_for_child()
        assert watch.wait(TIMEOUT_S) == 1
        assert (is_alive(pid), read_cell(alder, "x").on_air) == (False, 1)


def test_hook_succeeds_once_its_child_has_ended(alder):
    with run_watch(alder, f"{CHILD} &"):
        wait_for_child()
        Path("resume").touch()
        wait_for_state(alder, "x", "on_air", on_air=2)


@pytest.mark.slow
@pytest.mark.parametrize(("exit_code", "state"), [(0, "on_air"), (1, "failed")])
def test_lasting_process_survives_only_a_hook_that_has_succeeded(alder, exit_code, state):
    with run_watch(alder, f"nohup {CHILD} > /dev/null & exit {exit_code}", "--confirm --count 1") as watch:
        pid = wait_for_child()
        assert watch.wait(2 * TIMEOUT_S) == exit_code
        assert (is_alive(pid), read_cell(alder, "x").state) == (exit_code == 0, state)


def test_large_event_that_a_killed_hook_has_not_read_blocks_nothing(live):
    cells = {f"{'c' * 50}{index}": {"channels": [1], "current": 1} for index in range(600)}
    birch = live.add_operator("birch", cells=cells)
    command = f"exec 3<&0; ({CHILD} <&3 &); sleep 60"
    with run_watch(birch, command, "--confirm --exec-timeout 1 --count 1") as watch:
        assert watch.wait(TIMEOUT_S) == 1


def test_hook_of_a_killed_watch_ends_at_its_timeout(alder):
    with run_watch(alder, CHILD, "--confirm --exec-timeout 3") as first:
        pid = wait_for_child()
        first.send_signal(signal.SIGKILL)
        with run_watch(alder):
            wait_for_event(changes={"x": [1, 2]})
            assert not is_alive(pid)


def test_success_resets_the_timeout(alder):
    command = f"{COMMAND}; if rm hang 2> /dev/null; then sleep 60; fi"
    Path("hang").touch()
    with run_watch(alder, command, "--confirm --exec-timeout 2"):
        wait_for_state(alder, "x", "on_air", on_air=2)
        Path("hang").touch()
        alder.save_patch({"cells": {"x": {"locked": 3}}})
        wait_for_state(alder, "x", "on_air", on_air=3)
    durations_s = re.findall(r"killed after (\d+) s", Path("stderr.txt").read_text())
    assert len(read_events()) == 5 and [int(each) < 4 for each in durations_s] == [True, True]
