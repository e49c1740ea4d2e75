"""A confirming hook starts, moves or stops a cell only in a run of the agent."""

import json
import sys
import time
from pathlib import Path

import pytest
from click.testing import CliRunner

from chanmesh.cli.main import main
from chanmesh.errors import InputError
from chanmesh.model.instructions import InstructionRequest
from tests.support.cooperative import create_separation
from tests.support.event_log import read_events, run_once, run_watch, wait_for_event
from tests.support.hook_radios import TIMEOUT_S, Radios, read_cell, wait_for_state
from tests.support.live import poll_until

CELLS = {"x": {"channels": [1, 2, 3], "current": 1}, "y": {"channels": [5, 6], "current": 5}}


def format_closed_window():
    hour = time.gmtime().tm_hour
    return f"{(hour + 6) % 24:02}:00-{(hour + 7) % 24:02}:00 UTC"


@pytest.fixture
def alder(live):
    return live.add_operator("alder", cells=CELLS)


@pytest.fixture
def radios(live):
    return Radios(Path.cwd())


def lock_cell(operator, cell, channel, **fields):
    operator.save_patch({"cells": {cell: {"locked": channel, **fields}}})


def leave_cooperative(operator):
    operator.run_command("leave --yes")
    poll_until(lambda: operator.read_json("status")["state"] == "revoked")


def list_changes(events, cell="x"):
    return [event["changes"][cell] for event in events if cell in event["changes"]]


def test_first_event_is_a_run_with_the_confirmed_channels(alder):
    run_once(alder)
    (event,) = read_events()
    assert (event["changes"], event["sequence"]) == ({"x": [1, 1], "y": [5, 5]}, 1)
    assert (read_cell(alder, "x").state, event["unchanged"]) == ("on_air", ["x", "y"])


def test_example_hook_switches_no_radio_off_at_the_first_start(alder):
    hook = Path(__file__).parents[2] / "examples" / "radios" / "retune.py"
    alder.run_command(f"watch --exec '{sys.executable} {hook}' --confirm --count 1")
    assert Path("radios.log").read_text() == "x 1\ny 5\n"


def test_failed_first_run_is_repeated_without_the_report_of_an_offline_neighbour(live):
    """A command that prints the cells' states would make the agent ask for that report."""
    birch, alder = live.add_operator("birch"), live.add_operator("alder")
    birch.send_patch({"cells": {"z": {"channels": [9], "current": 9, "shared_with": ["alder"]}}})
    poll_until(lambda: birch.get_result().status == "solved")
    alder.send_patch({"cells": CELLS, "constraints": {"k": create_separation("x", "birch/z")}})
    poll_until(lambda: alder.get_result().status == "solved")
    birch.stop_agent()
    run_once(alder, is_failing=True)
    with run_watch(alder):
        wait_for_state(alder, "x", "on_air")


@pytest.mark.parametrize("statement", ["confirm x --channel 2", "set x --current 2"])
def test_statement_in_the_observation_mode_instructs_no_radio(live, alder, statement):
    client = live.cooperative.client
    arguments = ["cooperative", "mode", "observe", "--yes", f"--url={client.url}", f"--token={client.token}"]
    assert CliRunner().invoke(main, arguments).exit_code == 0
    poll_until(lambda: alder.host.runners["alder"].core.document_in_force.cells["x"].observed)
    with run_watch(alder):
        wait_for_event(changes={})
        alder.run_command(statement)
        wait_for_state(alder, "x", "on_air", target=2)
        live.publish_plan([{"first": 1, "last": 9}])
        poll_until(lambda: "frequencies_hz" in read_events()[-1], TIMEOUT_S)
    assert list_changes(read_events()) == [] and read_events()[-1]["transmit"] == {"y": 5}


@pytest.mark.parametrize("target", [1, 3])
def test_resumed_watch_leaves_a_waiting_cell_on_the_channel_of_a_retuning_by_hand(alder, target):
    run_once(alder)
    alder.run_command("mode manual")
    lock_cell(alder, "x", 2)
    alder.run_command("confirm x --channel 2")
    lock_cell(alder, "x", target, window=format_closed_window())
    lock_cell(alder, "y", 6)
    run_once(alder)
    event = read_events()[-1]
    assert (event["changes"], event["transmit"]) == ({"y": [5, 6]}, {"x": 2, "y": 6})
    assert event["assignment"] == {"y": 6}


def test_failed_first_event_switches_no_waiting_cell_off(alder):
    run_once(alder, is_failing=True)
    lock_cell(alder, "x", 2, window=format_closed_window())
    run_once(alder)
    assert list_changes(read_events()[1:]) == [] and read_events()[-1]["transmit"] == {"x": 1, "y": 5}


def test_unknown_cell_is_in_no_field_of_an_event(alder):
    """0.7.0 wrote such a file after a failed event, and told the hook to go back to channel 3."""
    state = {"operator": "alder", "epoch": 1, "assignment": {"x": 3}, "attempted": {"x": 1}, "sequence": 9}
    Path("watch.json").write_text(json.dumps(state))
    run_once(alder)
    (event,) = read_events()
    assert (event["status"], event["changes"], event["transmit"]) == ("unconfirmed", {}, {})


def test_confirmation_by_hand_starts_no_second_hook_and_releases_no_channel_of_the_first(alder, radios):
    with radios.run_watch(alder, "--confirm --per-cell"):
        radios.wait_for_channels({"alder/x": 1, "alder/y": 5})
        radios.set_fault("alder/x", "slow")
        lock_cell(alder, "x", 2)
        radios.wait_for_event(alder, changes={"x": [1, 2]})
        alder.run_command("confirm x --channel 2")
        lock_cell(alder, "x", 3)
        lock_cell(alder, "y", 6)
        wait_for_state(alder, "y", "on_air", on_air=6)
        changes = list_changes(radios.read_events(alder))
        alder.run_command("confirm x --channel 3")
        claims = read_cell(alder, "x").claims
        radios.set_fault("alder/x", "slow", False)
        wait_for_state(alder, "x", "on_air", on_air=3)
    assert (changes[-1], claims, radios.read_channels()["alder/x"]) == ([1, 2], (2, 3), 3)


@pytest.mark.parametrize("request_body", [InstructionRequest("notifier"), None], ids=["watcher", "person"])
def test_other_client_ends_no_run_before_its_watcher_has_reconnected(alder, request_body, monkeypatch):
    monkeypatch.setattr("chanmesh.agent.watchers.LEASE_TIMEOUT_S", 600.0)
    lock_cell(alder, "x", 2)
    hook = InstructionRequest("hook", is_confirming=True)
    assert alder.call_client(lambda client: client.radios.request_instructions(hook)).run
    lock_cell(alder, "x", 3)
    alder.stop_agent()
    alder.start_agent()
    alder.get_result()
    reply = alder.call_client(lambda client: client.radios.request_instructions(request_body, 0.1))
    assert (reply.run, reply.status.cells["x"].may_transmit) == (None, False)


def test_notifier_takes_no_run(alder):
    with run_watch(alder, options="--no-confirm"):
        wait_for_event(changes={}, transmit={"x": 1, "y": 5})
        lock_cell(alder, "x", 2)
        wait_for_event(changes={"x": [1, 2]}, transmit={"x": 2, "y": 5}, sequence=None)
        status = alder.call_client(lambda client: client.radios.get_status())
    assert (status.mode, status.sequence, status.watcher) == ("manual", 0, "notifying")


def test_notifier_announces_what_is_cleared_for_a_person_in_the_mode_per_cell(alder):
    alder.run_command("get instructions")
    with run_watch(alder, options="--no-confirm"):
        wait_for_event(changes={})
        lock_cell(alder, "x", 2)
        wait_for_event(changes={"x": [1, 2]})
        assert read_cell(alder, "x").claims == (1, 2)


def test_notifier_announces_a_later_retuning_that_equals_its_last_notice(alder):
    with run_watch(alder, options="--no-confirm"):
        lock_cell(alder, "x", 2)
        wait_for_event(changes={"x": [1, 2]})
        alder.run_command("confirm x --channel 2")
        alder.run_command("confirm x --channel 1")
        poll_until(lambda: list_changes(read_events()) == [[1, 2], [1, 2]], TIMEOUT_S)


@pytest.mark.parametrize("options", ["--no-confirm", "--no-confirm --per-cell"])
def test_notice_that_fails_delays_no_other(alder, radios, options):
    radios.set_fault("alder/x", "broken")
    with radios.run_watch(alder, options):
        lock_cell(alder, "x", 2)
        radios.wait_for_event(alder, changes={"x": [1, 2]})
        lock_cell(alder, "y", 6)
        poll_until(
            lambda: {"y": [5, 6]} in [each["changes"] for each in radios.read_events(alder)], TIMEOUT_S
        )


@pytest.mark.parametrize("options", ["--confirm", "--confirm --per-cell"])
def test_revocation_is_completed_after_the_agent_has_stopped(live, radios, options):
    names = [f"c{index:02}" for index in range(18)]
    birch = live.add_operator("birch", cells={name: {"channels": [1], "current": 1} for name in names})
    with radios.run_watch(birch, options):
        radios.wait_for_channels({f"birch/{name}": 1 for name in names})
        radios.set_fault("birch/c00", "broken")
        for name in names:
            radios.set_fault(f"birch/{name}", "slow")
        leave_cooperative(birch)
        radios.wait_for_event(birch, status="revoked")
        birch.stop_agent()
        for name in names:
            radios.set_fault(f"birch/{name}", "slow", False)
        radios.wait_for_channels({f"birch/{name}": None for name in names[1:]})
        radios.set_fault("birch/c00", "broken", False)
        radios.wait_for_channels({"birch/c00": None})


def test_cells_of_a_failed_run_are_cleared_again_before_each_retry(alder, radios):
    with radios.run_watch(alder):
        radios.wait_for_channels({"alder/x": 1, "alder/y": 5})
        radios.set_fault("alder/x", "slow")
        radios.set_fault("alder/x", "broken")
        alder.save_patch({"cells": {"x": {"locked": 2}, "y": {"locked": 6}}})
        radios.wait_for_event(alder, changes={"x": [1, 2], "y": [5, 6]})
        lock_cell(alder, "y", 6, window=format_closed_window())
        event_count = len(radios.read_events(alder))
        radios.set_fault("alder/x", "slow", False)
        poll_until(lambda: len(radios.read_events(alder)) > event_count + 1, TIMEOUT_S)
    assert list_changes(radios.read_events(alder)[event_count:], "y") == []


@pytest.mark.parametrize("is_restarted_late", [False, True])
def test_revocation_switches_off_every_cell_without_a_state_file(alder, is_restarted_late):
    lock_cell(alder, "x", 2, window=format_closed_window())
    if is_restarted_late:
        leave_cooperative(alder)
    with run_watch(alder, state=None):
        if not is_restarted_late:
            poll_until(read_events, TIMEOUT_S)
            leave_cooperative(alder)
        event = wait_for_event(status="revoked")
    assert event["changes"] == {"x": [1, None], "y": [5, None]}


@pytest.mark.parametrize("options", ["--confirm", "--confirm --per-cell"])
def test_broken_radio_keeps_no_other_on_the_air_after_a_revocation(alder, options):
    command = """event=$(cat); echo "$event" | grep -q '"x":.1,null' || echo "$event" >> events.jsonl
        ! echo "$event" | grep -q '"x":.1,null'"""
    with run_watch(alder, command, options):
        poll_until(lambda: list_changes(read_events(), "y"), TIMEOUT_S)
        leave_cooperative(alder)
        wait_for_event(status="revoked", changes={"y": [5, None]})


def test_resumed_watch_keeps_a_confirmation_that_followed_the_readmission(alder):
    run_once(alder)
    leave_cooperative(alder)
    run_once(alder, exit_code=4)
    alder.stop_agent()
    alder.join_again(is_replacement=True)
    alder.start_agent()
    lock_cell(alder, "x", 2, window=format_closed_window())
    alder.run_command("confirm x --channel 1")
    with run_watch(alder):
        wait_for_state(alder, "y", "on_air")
    assert (read_cell(alder, "x").state, read_cell(alder, "x").on_air) == ("scheduled", 1)
    assert list_changes(read_events()) == [[1, 1], [1, None]]


def test_cell_that_a_replaced_store_lacks_is_switched_off(alder):
    run_once(alder)
    alder.delete_store()
    alder.start_frozen_agent()
    alder.apply_document("--force --wait", cells={"x": CELLS["x"]})
    with run_watch(alder):
        poll_until(lambda: list_changes(read_events(), "y")[1:] == [[5, None]], TIMEOUT_S)


def test_sequence_far_above_the_clock_is_refused(alder):
    request = InstructionRequest("hook", is_confirming=True, last_sequence=10**18)
    with pytest.raises(InputError, match="last_sequence"):
        alder.call_client(lambda client: client.radios.request_instructions(request))
    assert read_cell(alder, "x").state == "on_air"


def test_state_file_passes_a_result_that_retunes_nothing(alder):
    def read_channel():
        return alder.read_json_lines("watch --state targets.json --count 1")[0]["assignment"]["x"]

    read_channel()
    alder.save_patch({"cells": {"x": {"retune_cost": 5}}})
    lock_cell(alder, "x", 2)
    assert 2 in (read_channel() for _ in range(2))


def test_run_has_no_more_groups_than_free_hooks(live):
    birch = live.add_operator("birch", cells={f"c{index}": {"channels": [7]} for index in range(17)})
    birch.run_command("get instructions")
    birch.run_command("confirm --all --off")
    with run_watch(
        birch, "cat >> events.jsonl; until [ -e resume ]; do sleep 0.1; done", "--confirm --per-cell"
    ):
        try:
            poll_until(lambda: len(read_events()) == 16, TIMEOUT_S)
            claims = [read_cell(birch, f"c{index}").claims for index in range(17)]
        finally:
            Path("resume").touch()
        poll_until(lambda: len(read_events()) == 17, TIMEOUT_S)
    assert claims.count((7,)) == 16


def test_one_delivery_has_every_cell_although_the_hooks_are_fewer(live):
    birch = live.add_operator(
        "birch", cells={f"c{index}": {"channels": [7], "current": 7} for index in range(17)}
    )
    birch.run_command("watch --exec 'cat >> events.jsonl' --confirm --per-cell --count 1")
    assert len({cell for event in read_events() for cell in event["changes"]}) == 17


def test_state_file_of_a_notifier_follows_the_sequence_of_the_store(alder):
    alder.run_command("get instructions")
    with run_watch(alder, options="--no-confirm"):
        lock_cell(alder, "x", 2)
        wait_for_event(changes={"x": [1, 2]})
    assert json.loads(Path("watch.json").read_text())["sequence"] == 1


def test_one_delivery_has_the_stops_and_the_starts(alder):
    run_once(alder)
    alder.save_patch({"cells": {"x": None, "mast": {"channels": [7]}}})
    run_once(alder)
    assert [event["changes"] for event in read_events()[1:]] == [{"x": [1, None]}, {"mast": [None, 7]}]


def test_stated_channel_of_a_cell_that_was_off_is_not_transmitted_outside_a_run(live, alder):
    run_once(alder)
    alder.save_patch({"cells": {"mast": {"channels": [7], "window": format_closed_window()}}})
    alder.run_command("confirm mast --channel 8")
    lock_cell(alder, "y", 6)
    run_once(alder)
    assert read_events()[-1]["transmit"] == {"x": 1, "y": 6}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the first run has an old channel for each cell"
)
def test_hook_that_ignores_unchanged_switches_no_radio_off_at_the_first_start(alder):
    """The example hook of 0.7.0 switches a cell off if its old channel is not null, or its new one is."""
    run_once(alder)
    (event,) = read_events()
    stopped_cells = [cell for cell, (old, new) in event["changes"].items() if old is not None or new is None]
    assert stopped_cells == []
