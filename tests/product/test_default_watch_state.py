"""`watch --exec --confirm` without --state."""

from pathlib import Path

import pytest

from chanmesh.cli.operator.connection import find_endpoint
from tests.support.event_log import COMMAND, run_watch, wait_for_event
from tests.support.hook_radios import TIMEOUT_S, wait_for_state
from tests.support.live import poll_until


@pytest.mark.parametrize("is_remote", [False, True])
def test_watch_waits_for_the_command_of_a_killed_one(live, is_remote, monkeypatch):
    alder = live.add_operator("alder", cells={"x": {"channels": [1], "current": 1}})
    monkeypatch.setenv("XDG_STATE_HOME", str(Path("state").resolve()))
    endpoint, options = find_endpoint(alder.directory, None, None, None), "--confirm"
    if is_remote:
        options += f" --url={endpoint.url} --operator=alder --token={endpoint.token}"
    with run_watch(alder, f"{COMMAND}; while [ -e slow ]; do sleep 0.02; done", options, state=None) as first:
        wait_for_event(changes={"x": [1, 1]})
        alder.run_command("add cell x --channels 3 --replace --wait")
        wait_for_state(alder, "x", "on_air", on_air=3)
        Path("slow").touch()
        alder.run_command("add cell x --channels 4 --replace --wait")
        wait_for_event(changes={"x": [3, 4]})
        first.kill()
        with run_watch(alder, options=options, state=None):
            poll_until(lambda: "Waiting for another" in Path("stderr.txt").read_text(), TIMEOUT_S)
            Path("slow").unlink()
            wait_for_state(alder, "x", "on_air", on_air=4)
    with run_watch(alder, options=options, state=None):
        wait_for_event(changes={"x": [4, 4]})
    assert Path("state").exists() == is_remote
