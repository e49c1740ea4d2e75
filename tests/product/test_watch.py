"""What `watch --exec` and the feed tell the radios, from real agents."""

import asyncio
import errno
import json
import os
import signal
import threading
import time
from pathlib import Path

import pytest

from chanmesh.agent.store import StorageError, Store
from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.control_protocol import band_plan_file
from chanmesh.core.agent.storage.bounds_tracker import BoundsTracker
from chanmesh.errors import ConflictError, UndecidedError
from chanmesh.hooks.events import list_unenforced
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.result import Result
from tests.support.control_plane import create_token
from tests.support.coordinator import rotate_authority
from tests.support.event_log import COMMAND, list_moves, read_events, run_once, run_watch, wait_for_event
from tests.support.hook_radios import TIMEOUT_S, Radios, read_cell, read_json_lines, wait_for_state
from tests.support.live import poll_until


def set_channel(operator, cell, channel):
    return operator.read_json(f"add cell {cell} --channels [{channel}] --replace --wait")["epoch"]


@pytest.fixture
def birch(live):
    cells = {"y": {"channels": [3]}, "v": {"channels": [9]}}
    return live.add_operator(
        "birch", cells={name: cell | {"shared_with": ["alder"]} for name, cell in cells.items()}
    )


@pytest.fixture
def alder(live, birch):
    """Its x is on 1, and moves to 2 when birch/y takes 1."""
    constraints = {
        f"x{cell}": {"type": "separation", "cells": ["x", f"birch/{cell}"], "distance": 1} for cell in "yv"
    }
    return live.add_operator(
        "alder", cells={"x": {"channels": [1, 2], "current": 1}}, constraints=constraints
    )


@pytest.fixture
def save_blocked_change(live, alder):
    cedar = live.add_operator(
        "cedar", cells={"z": {"channels": [7, 8], "current": 7, "shared_with": ["alder"]}}
    )
    alder.run_command("add cell w --channels 6")
    alder.run_command("add constraint wz w cedar/z --distance 1 --wait")
    cedar.stop_agent()
    return lambda: alder.read_json("add cell w --channels 7 --replace")["revision"]


def retune_neighbour(birch):
    birch.run_command("patch - --wait", stdin='{"cells": {"y": {"channels": [1]}}}')


def test_blocked_save_ends_enforcement_without_an_epoch(alder, save_blocked_change):
    with run_watch(alder):
        wait_for_event(is_enforced=True)
        save_blocked_change()
        wait_for_event(is_enforced=False, status="pending", changes={}, is_latest=True)


def test_enforcement_that_ended_while_the_agent_was_stopped_is_delivered_after_a_cold_start(
    live, alder, birch
):
    """The first reply has no result, because the leader answers the report only after birch's timeout."""
    with run_watch(alder):
        wait_for_event(is_enforced=True)
        alder.stop_agent()
        birch.run_command("unshare v alder --wait")
        birch.stop_agent()
        live.stop_coordinator()
        live.start_coordinator()
        alder.start_agent(is_connected=False)
        wait_for_event(is_enforced=False, status="incomplete", changes={})


def test_save_without_a_coordinator_ends_enforcement(live, alder):
    with run_watch(alder):
        wait_for_event(is_enforced=True)
        live.run_coroutine(live.cooperative.stop_replica())
        alder.run_command("add constraint far x birch/y --distance 5")
        wait_for_event(is_enforced=False, status="unconfirmed", assignment={"x": 1}, changes={})


@pytest.mark.parametrize("status", ["pending", "unsatisfiable"])
def test_unbound_constraint_is_delivered_whatever_the_saved_revision(
    alder, birch, save_blocked_change, status
):
    if status == "pending":
        save_blocked_change()
    else:
        alder.run_command("add rule never x --type forbidden --tuples '1;2' --force --wait", exit_code=3)
    with run_watch(alder):
        wait_for_event(status=status, unenforced=[])
        birch.run_command("unshare v alder --wait")
        wait_for_event(status=status, unenforced=["xv"], is_latest=True)
        birch.run_command("accept alder xv --wait")
        wait_for_event(status=status, unenforced=[], is_latest=True)
    assert not any(event["is_enforced"] for event in read_events())


def test_feed_delivers_the_verdict_that_a_pending_revision_follows(alder, save_blocked_change):
    after = alder.get_result().epoch
    solved = alder.read_json("add cell n --channels 5 --wait")
    save_blocked_change()

    async def read_feed(client):
        feed = client.watch_assignments(after)
        async with asyncio.timeout(TIMEOUT_S):
            return await anext(feed), await anext(feed)

    replay, latest = alder.call_client(read_feed)
    assert (replay.status, replay.revision, replay.epoch) == ("solved", solved["revision"], solved["epoch"])
    assert replay.latest_epoch and (latest.status, latest.latest_epoch) == ("pending", None)


def test_wait_for_a_covered_revision_ends_beside_a_later_pending_one(alder, save_blocked_change):
    revision = save_blocked_change() - 1
    started_at = time.monotonic()
    latest = alder.get_result(revision=revision, timeout_s=TIMEOUT_S)
    assert (latest.status, latest.revision) == ("pending", revision)
    assert time.monotonic() - started_at < TIMEOUT_S
    verdict = alder.call_client(
        lambda client: client.wait_for_assignment(revision=revision, timeout_s=TIMEOUT_S)
    )
    assert (verdict.status, verdict.revision) == ("solved", revision)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_command_of_a_stopped_watch_ends_before_the_next_run(alder, signal_number):
    command = """
        event=$(cat)
        if rm slow 2>/dev/null; then until test -e resume; do sleep 0.05; done; fi
        setsid sleep 30 > /dev/null 2>&1 &
        echo "$event" >> events.jsonl
    """
    Path("slow").touch()
    with run_watch(alder, command) as first:
        poll_until(lambda: not Path("slow").exists())
        first.send_signal(signal_number)
        set_channel(alder, "x", 2)
        with run_watch(alder, command):
            poll_until(lambda: "Waiting for" in Path("stderr.txt").read_text() or read_events())
            assert not read_events()
            Path("resume").touch()
            wait_for_event(assignment={"x": 2}, is_latest=True)
        assert first.wait(TIMEOUT_S) == -signal_number
    assert [event["assignment"]["x"] for event in read_events()] == [1, 2]


def test_leave_withdraws_the_channels(alder):
    async def read_feed(client):
        async with asyncio.timeout(TIMEOUT_S):
            return await anext(client.watch_assignments())

    with run_watch(alder):
        wait_for_event(is_enforced=True)
        alder.run_command("leave --yes")
        event = wait_for_event(status="revoked", assignment={}, changes={"x": [1, None]}, is_enforced=False)
        poll_until(lambda: event["reason"] in Path("stderr.txt").read_text(), TIMEOUT_S)
    assert "has left" in event["reason"]
    assert "has left" in alder.run_command("watch --count 1", exit_code=4)
    with pytest.raises(UndecidedError, match="has left"):
        alder.call_client(read_feed)


def join_again(live, operator, **options):
    token = live.run_coroutine(create_token(live.cooperative, operator.name, **options))
    live.run_coroutine(join_cooperative(token, operator.directory))


def test_replaced_key_and_lost_store_switch_no_radio_off(live, alder):
    with run_watch(alder):
        wait_for_event(is_enforced=True)
        token = live.run_coroutine(create_token(live.cooperative, "alder", is_replacement=True))
        live.run_coroutine(join_cooperative(token, Path("replacement")))
        assert "new one" in wait_for_event(status="unconfirmed", is_enforced=False)["reason"]
        alder.delete_store()
        Path("replacement/identity.pem").replace(alder.directory / "identity.pem")
        alder.start_agent(is_connected=False)
        poll_until(lambda: "the agent is frozen" in Path("stderr.txt").read_text(), TIMEOUT_S)
    assert list_moves() == [[1, 1]] and all(event["transmit"] in ({}, {"x": 1}) for event in read_events())


def test_readmission_replays_nothing_from_before_the_revocation(live, alder):
    run_once(alder)
    for channel in (4, 5):
        set_channel(alder, "x", channel)
    alder.run_command("leave --yes")
    poll_until(lambda: alder.read_json("status")["state"] == "revoked")
    run_once(alder, exit_code=4)
    alder.stop_agent()
    join_again(live, alder, is_replacement=True)
    alder.start_agent()
    with run_watch(alder):
        wait_for_event(status="solved", assignment={"x": 5})
    assert [event["changes"] for event in read_events() if event["changes"]] == [
        {"x": [1, 1]},
        {"x": [1, None]},
        {"x": [None, None]},
        {"x": [None, 5]},
    ]


@pytest.mark.parametrize("is_revoked", [False, True], ids=["leave", "revoke"])
def test_removed_operator_gets_no_channels_without_a_coordinator(live, alder, monkeypatch, is_revoked):
    if is_revoked:
        live.run_coroutine(live.cooperative.client.revoke_member("alder"))
        poll_until(lambda: alder.read_json("status")["state"] == "revoked")
    alder.stop_agent()
    if not is_revoked:
        alder.run_command("leave --yes")
    live.run_coroutine(live.cooperative.stop_replica())
    alder.start_agent(is_connected=False)
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.05)
    for command in ("get", "export"):
        assert alder.run_command(command, exit_code=4).startswith("Error: the coordinator refuses")


def publish_plan(live, origin_hz, **options):
    plan = BandPlan(100, (Band(1, 20),), origin_hz)
    live.run_coroutine(live.cooperative.client.publish_band_plan(plan, **options))
    return plan


def test_new_origin_is_delivered_to_a_running_and_to_a_restarted_watch(live, alder):
    with run_watch(alder):
        wait_for_event(frequencies_hz=None)
        for origin_hz in (1000, 2000):
            publish_plan(live, origin_hz, is_forced=True)
            wait_for_event(frequencies_hz={"x": origin_hz + 100}, changes={})
    publish_plan(live, 3000, is_forced=True)
    with run_watch(alder):
        wait_for_event(frequencies_hz={"x": 3100})


def test_removal_of_the_plan_keeps_the_guard_of_its_origin(live):
    publish_plan(live, 1000)
    for _ in range(2):
        live.run_coroutine(live.cooperative.client.remove_band_plan())
    live.run_coroutine(live.cooperative.stop_replica())
    live.run_coroutine(live.cooperative.start_replica())
    with pytest.raises(ConflictError, match="--force"):
        publish_plan(live, 2000, is_confirmed=True)
    publish_plan(live, 1000, is_confirmed=True)


def test_plan_that_a_full_disk_refused_is_used_and_saved_later(live, alder, monkeypatch):
    def refuse_write(path, content):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    with monkeypatch.context() as patch:
        patch.setattr(band_plan_file, "write_private_file", refuse_write)
        plan = publish_plan(live, 1000, is_forced=True)
        poll_until(lambda: alder.host.runners["alder"].band_plan.plan)
        assert alder.read_json("get band-plan")["origin_hz"] == 1000
    assert poll_until(lambda: band_plan_file.read_band_plan(alder.directory), TIMEOUT_S) == plan


def test_unconfirmed_channels_have_their_own_epoch_while_the_disk_stalls(alder, birch, monkeypatch):
    runner, commit = alder.host.runners["alder"], Store.commit
    is_stalled, is_released = threading.Event(), threading.Event()

    def stall_commit_of_retuning(store):
        if store.path.parent == alder.directory and runner.core and runner.core.in_force.assignment["x"] == 2:
            is_stalled.set()
            is_released.wait(60)
        commit(store)

    with monkeypatch.context() as patch:
        patch.setattr(Store, "commit", stall_commit_of_retuning)
        try:
            retune_neighbour(birch)
            assert is_stalled.wait(TIMEOUT_S)
            patch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.05)
            result, status = alder.read_json("get", exit_code=4), alder.read_json("status")
        finally:
            is_released.set()
    assert (result["status"], status["retuned"]) == ("unconfirmed", {})
    assert result["in_force"]["assignment"] == alder.get_result(epoch=result["epoch"]).channels == {"x": 1}


def test_retuning_that_the_agent_cannot_store_ends_enforcement(alder, birch, monkeypatch):
    runner, commit = alder.host.runners["alder"], Store.commit

    def refuse_commit_of_retuning(store):
        core = runner.core
        if store.path.parent == alder.directory and core and core.in_force.assignment["x"] == 2:
            raise StorageError("database or disk is full")
        commit(store)

    with run_watch(alder):
        wait_for_event(is_enforced=True)
        with monkeypatch.context() as patch:
            patch.setattr(Store, "commit", refuse_commit_of_retuning)
            retune_neighbour(birch)
            wait_for_event(is_enforced=False, status="unconfirmed", assignment={"x": 1})
        wait_for_event(is_enforced=True, assignment={"x": 2})


@pytest.mark.parametrize("is_store_lost", [False, True])
def test_failed_revoked_run_is_repeated_after_a_readmission(live, alder, is_store_lost):
    run_once(alder)
    alder.run_command("leave --yes")
    poll_until(lambda: alder.read_json("status")["state"] == "revoked")
    run_once(alder, is_failing=True)
    if is_store_lost:
        alder.delete_store()
    else:
        alder.stop_agent()
    join_again(live, alder, is_replacement=True)
    alder.start_agent(is_connected=not is_store_lost)
    with run_watch(alder):
        poll_until(lambda: read_events()[2:], TIMEOUT_S)
        if not is_store_lost:
            wait_for_event(status="solved", assignment={"x": 1}, is_latest=True)
    _, failed, repeated, *later = read_events()
    assert failed["status"] == "revoked" and failed["transmit"] == repeated["transmit"] == {"x": None}
    assert (repeated["changes"].keys(), repeated["assignment"], repeated["is_enforced"]) == ({"x"}, {}, False)
    assert bool(later) != is_store_lost


def test_readmitted_operator_without_channels_gets_no_replay(live, alder, birch):
    run_once(alder)
    for channel in (4, 5):
        set_channel(alder, "x", channel)
    alder.run_command("leave --yes")
    alder.stop_agent()
    birch.run_command("patch - --wait", stdin='{"cells": {"y": {"channels": [5]}}}')
    join_again(live, alder, is_replacement=True)
    alder.start_agent()
    poll_until(lambda: alder.read_json("status")["state"] == "refuted", TIMEOUT_S)
    with run_watch(alder):
        wait_for_event(status="revoked")
    assert [event["assignment"] for event in read_events()] == [{"x": 1}, {}]


def test_readmission_with_channels_replays_nothing_from_before_an_unseen_removal(live, alder, birch):
    run_once(alder)
    for channel in (4, 5):
        set_channel(alder, "x", channel)
    alder.run_command("leave --yes")
    alder.stop_agent()
    birch.run_command("patch - --wait", stdin='{"cells": {"y": {"channels": [4]}}}')
    join_again(live, alder, is_replacement=True)
    alder.start_agent()
    set_channel(alder, "x", 6)
    with run_watch(alder):
        assert "chanmesh confirm" in wait_for_event(status="unconfirmed", transmit={})["reason"]
        alder.run_command("confirm x --channel 1")
        wait_for_event(assignment={"x": 6})
    assert list_moves() == [[1, 1], [1, 6]]


def test_member_that_was_revoked_while_offline_is_told_after_a_rotation(live, alder):
    with run_watch(alder):
        wait_for_event(is_enforced=True)
        alder.stop_agent()
        live.run_coroutine(live.cooperative.client.revoke_member("alder", is_forced=True))
        live.run_coroutine(rotate_authority(live.cooperative))
        alder.start_agent(is_connected=False)
        wait_for_event(status="revoked", assignment={}, is_enforced=False)


def test_restart_goes_straight_to_the_latest_channels(alder):
    run_once(alder)
    for channel in (4, 5, 6):
        set_channel(alder, "x", channel)
    alder.stop_agent()
    alder.start_agent()
    run_once(alder)
    assert list_moves() == [[1, 1], [1, 6]]
    assert read_cell(alder, "x").state == "on_air" and all(event["is_latest"] for event in read_events())


@pytest.mark.parametrize("next_channel", [1, 4, 5])
def test_cell_of_a_failed_run_is_listed_until_it_is_confirmed(alder, next_channel):
    run_once(alder)
    set_channel(alder, "x", 4)
    run_once(alder, is_failing=True)
    assert (read_cell(alder, "x").state, read_cell(alder, "x").claims) == ("failed", (1, 4))
    set_channel(alder, "x", next_channel)
    run_once(alder)
    assert list_moves() == [[1, 1], [1, 4], [1, next_channel]]
    assert read_cell(alder, "x").claims == (next_channel,)


def test_failed_first_delivery_is_repeated_and_undone(alder):
    alder.run_command("add cell n --channels 5 --wait")
    run_once(alder, is_failing=True)
    alder.run_command("remove cell n --wait")
    run_once(alder)
    run_once(alder)
    assert [event["changes"] for event in read_events()] == [
        {"n": [None, 5], "x": [1, 1]},
        {"n": [None, None]},
        {"x": [1, 1]},
    ]
    assert read_cell(alder, "n") is None


def test_failed_report_is_repeated_and_delays_no_retuning(live, alder):
    run_once(alder)
    publish_plan(live, 1000, is_forced=True)
    with run_watch(
        alder, """event=$(cat); echo "$event" >> events.jsonl; echo "$event" | grep -q sequence"""
    ):
        poll_until(lambda: read_events()[2:], TIMEOUT_S)
        set_channel(alder, "x", 4)
        wait_for_state(alder, "x", "on_air", on_air=4)
    failed, repeated = (event | {"epoch": None} for event in read_events()[1:3])
    assert failed == repeated and "exited with 1" in Path("stderr.txt").read_text()


def test_channel_that_a_person_has_left_is_not_repeated_to_the_command(live, alder):
    run_once(alder)
    set_channel(alder, "x", 4)
    alder.run_command("confirm x --channel 4")
    publish_plan(live, 1000, is_forced=True)
    poll_until(lambda: alder.host.runners["alder"].band_plan.plan)
    run_once(alder)
    assert (read_events()[-1]["frequencies_hz"], list_moves()) == ({"x": 1400}, [[1, 1]])


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"assignment": {"x": 2}}, [2, 1]),
        (
            {
                "assignment": {"x": 1},
                "is_latest": False,
                "undelivered": {
                    "operator": "alder",
                    "epoch": 1,
                    "revision": 1,
                    "status": "solved",
                    "assignment": {"x": 4},
                },
                "is_replay": True,
                "band_plan": None,
                "is_plan_unknown": False,
            },
            [1, 1],
        ),
        ({"epoch": 10**6, "assignment": {"x": 7}}, [7, 1]),
    ],
    ids=["behind", "failed_run", "other_cooperative"],
)
def test_state_file_of_a_release_yields_the_moves_to_the_channels_in_force(alder, fields, expected):
    Path("watch.json").write_text(json.dumps({"operator": "alder", "epoch": 1, **fields}))
    run_once(alder)
    set_channel(alder, "x", 5)
    run_once(alder)
    assert list_moves() == [expected, [1, 5]]


def test_state_file_ahead_of_the_store_makes_the_cells_unknown(alder):
    run_once(alder)
    state = json.loads(Path("watch.json").read_text())
    Path("watch.json").write_text(json.dumps(state | {"sequence": 5, "assignment": {"x": 2}}))
    with run_watch(alder):
        event = wait_for_event(status="unconfirmed", transmit={}, changes={})
        assert "chanmesh confirm" in event["reason"] and read_cell(alder, "x").state == "unknown"
        alder.run_command("confirm x --channel 2")
        assert wait_for_event(status="solved", changes={"x": [2, 1]})["sequence"] > 5


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--exec true", "--exec needs --confirm"),
        ("--exec ' ' --confirm", "--exec is empty"),
        ("--confirm", "only to --exec"),
        ("--per-cell", "only to --exec"),
        ("--stale-after 5", "only to --exec"),
        ("--exec true --confirm --stale-after 0", "--stale-after"),
    ],
)
def test_options_of_the_command_are_explicit(alder, options, message):
    assert message in alder.run_command(f"watch {options}", exit_code=2)


def test_command_that_only_notifies_confirms_nothing(alder):
    with run_watch(alder, options="--no-confirm"):
        wait_for_event(assignment={"x": 1})
        set_channel(alder, "x", 4)
        wait_for_event(changes={"x": [1, 4]})
        wait_for_state(alder, "x", "retune_due", on_air=1, may_transmit=True)
        alder.run_command("confirm x --channel 4")
        set_channel(alder, "x", 5)
        wait_for_event(changes={"x": [4, 5]})
    assert len(read_events()) == 3


def test_confirming_command_gets_what_a_notifier_was_told_and_the_notifier_follows_it(alder):
    with run_watch(alder, options="--no-confirm", state="notifier.json"):
        wait_for_event(assignment={"x": 1})
        set_channel(alder, "x", 4)
        wait_for_event(changes={"x": [1, 4]})
        with run_watch(alder, "cat >> retunings.jsonl"):
            wait_for_state(alder, "x", "on_air", on_air=4)
            set_channel(alder, "x", 5)
            wait_for_state(alder, "x", "on_air", on_air=5)
            wait_for_event(changes={"x": [4, 5]})
    assert [event["changes"]["x"] for event in read_json_lines(Path("retunings.jsonl"))] == [[1, 4], [4, 5]]


def test_second_confirming_watch_is_refused_until_the_lease_of_the_first_ends(alder, monkeypatch):
    monkeypatch.setattr("chanmesh.agent.watchers.LEASE_TIMEOUT_S", 1.0)
    line = f"watch --exec '{COMMAND}' --confirm --state second.json --count 1"
    with run_watch(alder), monkeypatch.context() as patch:
        wait_for_event(assignment={"x": 1})
        patch.setattr("chanmesh.cli.operator.watch_connection.TAKEOVER_TIMEOUT_S", 0.1)
        assert "another `chanmesh watch --exec --confirm` is running" in alder.run_command(line, exit_code=1)
        assert "stop it first" in alder.run_command("mode manual", exit_code=1)
    assert len(read_events()) == 1
    alder.run_command(line)
    assert alder.read_json("mode manual") == {"mode": "manual", "watcher": None}


@pytest.mark.parametrize("stopped", ["coordinator", "agent"])
def test_command_is_told_when_its_channels_are_stale_and_when_they_are_confirmed_again(live, alder, stopped):
    stop, start = {
        "agent": (alder.stop_agent, alder.start_agent),
        "coordinator": (
            lambda: live.run_coroutine(live.cooperative.stop_replica()),
            lambda: live.run_coroutine(live.cooperative.start_replica()),
        ),
    }[stopped]
    with run_watch(alder, options="--confirm --stale-after 3"):
        wait_for_event(is_enforced=True)
        wait_for_state(alder, "x", "on_air")
        stop()
        event = wait_for_event(is_stale=True, status="unconfirmed", assignment={"x": 1}, changes={})
        assert "for 3 s" in event["reason"] and not event["is_enforced"]
        start()
        wait_for_event(is_stale=None, assignment={"x": 1}, changes={})
    assert read_cell(alder, "x").state == "on_air"


def test_staleness_counts_from_before_a_restart_without_an_agent(alder):
    line = f"watch --state watch.json --exec '{COMMAND}' --confirm --count 1 --stale-after 600"
    alder.run_command(line)
    alder.stop_agent()
    state = json.loads(Path("watch.json").read_text())
    Path("watch.json").write_text(json.dumps(state | {"confirmed_at": state["confirmed_at"] - 600}))
    alder.run_command(line)
    assert [event.get("is_stale") for event in read_events()] == [None, True]
    assert read_events()[-1]["transmit"] == {}


def test_stale_event_repeats_no_channel_that_was_released_while_watch_was_stopped(live, alder):
    alder.run_command("add cell w --channels 7 --wait")
    with run_watch(alder):
        wait_for_event(assignment={"w": 7, "x": 1})
    set_channel(alder, "x", 4)
    alder.run_command("remove cell w --wait")
    alder.run_command("confirm x --channel 4")
    alder.run_command("confirm w --off")
    live.stop_coordinator()
    event_count = len(read_events())
    with run_watch(alder, options="--confirm --stale-after 1"):
        wait_for_event(is_stale=True, changes={})
    assert [event["assignment"] for event in read_events()[event_count:]] == [{"x": 4}]


def test_added_cell_gets_its_current_channel_only_once_the_neighbour_has_left_it(alder, birch):
    birch.run_command("add cell u --channels 5,6 --current 5 --share-with alder --wait")
    constraints = {"wu": {"type": "separation", "cells": ["w", "birch/u"], "distance": 1}}
    with run_watch(alder):
        wait_for_event(assignment={"x": 1})
        alder.save_patch({"cells": {"w": {"channels": [5], "current": 5}}, "constraints": constraints})
        wait_for_state(alder, "w", "waiting", may_transmit=False)
        birch.run_command("confirm u --channel 6")
        wait_for_state(alder, "w", "on_air")
    assert ["sequence" in event for event in read_events() if "w" in event["assignment"]] == [True]


def test_idle_cooperative_is_not_stale(alder):
    with run_watch(alder, options="--confirm --stale-after 3"):
        wait_for_event(is_enforced=True)
        started_at = time.time()
        poll_until(
            lambda: json.loads(Path("watch.json").read_text())["confirmed_at"] > started_at + 3, TIMEOUT_S
        )
    assert len(read_events()) == 1


@pytest.mark.parametrize(
    ("first_plans", "later_plans", "expected"),
    [
        ([(100, 1000)], [(100, 2000)], "x 4 0.0024 MHz"),
        ([(100, 1000), (200, 1000)], [(100, 1000)], "x 4 0.0014 MHz"),
        ([], [(100, 1000)], "x 2"),
    ],
    ids=["origin", "unit_changed_back", "first_plan"],
)
@pytest.mark.parametrize("is_recorded_late", [False, True])
def test_printed_replay_never_has_the_frequencies_of_a_later_plan(
    live, alder, monkeypatch, first_plans, later_plans, expected, is_recorded_late
):
    def publish_plans(plans):
        for unit_hz, origin_hz in plans:
            plan = BandPlan(unit_hz, (Band(1, 20),), origin_hz)
            live.run_coroutine(live.cooperative.client.publish_band_plan(plan, is_forced=True))
            poll_until(lambda plan=plan: alder.host.runners["alder"].band_plan.plan == plan)

    after = alder.get_result().epoch
    publish_plans(first_plans)
    set_channel(alder, "x", 2)
    epoch, record_plan = set_channel(alder, "x", 4), BoundsTracker.record_plan
    if is_recorded_late:  # The first update after the plan already has the plan's own epoch.
        monkeypatch.setattr(
            BoundsTracker, "record_plan", lambda self, plan, at: at > epoch and record_plan(self, plan, at)
        )
    publish_plans(later_plans)
    if is_recorded_late:
        poll_until(lambda: alder.get_result().epoch > epoch)
    set_channel(alder, "x", 5)
    *_, first_row = alder.run_command(f"watch --after {after} --count 1").splitlines()
    assert first_row.split() == expected.split()  # Channel 4 was still in force under the later plan.


def test_frozen_agent_switches_no_radio_off_even_if_its_replacement_is_refuted(alder):
    document = alder.read_json("get document")
    with run_watch(alder):
        wait_for_event(is_enforced=True)
        alder.delete_store()
        alder.start_frozen_agent()
        assert "frozen" in wait_for_event(status="unconfirmed")["reason"]
        rules = {"never": {"type": "forbidden", "cells": ["x"], "tuples": [[1], [2]]}}
        alder.run_command("apply - --force --wait", 3, json.dumps(document | {"rules": rules}))
        poll_until(lambda: "until its new document" in Path("stderr.txt").read_text(), TIMEOUT_S)
        alder.run_command("apply - --force --wait", stdin=json.dumps(document))
        poll_until(lambda: "chanmesh confirm" in read_events()[-1]["reason"], TIMEOUT_S)
        alder.run_command("confirm x --channel 1")
        wait_for_event(is_enforced=True)
    assert list_moves() == [[1, 1]] and all(event["transmit"] in ({}, {"x": 1}) for event in read_events())


def test_radio_that_fails_from_the_first_start_keeps_no_other_cell_unconfirmed(alder):
    alder.run_command("add cell broken --channels 7 --current 7 --wait")
    simulated = Radios(Path.cwd())
    simulated.set_fault("alder/broken", "broken")
    with simulated.run_watch(alder):
        assert poll_until(lambda: simulated.read_events(alder))[0]["changes"] == {
            "broken": [7, 7],
            "x": [1, 1],
        }
        set_channel(alder, "x", 4)
        wait_for_state(alder, "x", "on_air", on_air=4)


def test_cell_that_takes_the_channel_of_a_failed_own_cell_is_not_retried_alone(live):
    cells = {"p": {"channels": [1, 2], "current": 1}, "q": {"channels": [2, 3], "current": 2}}
    rules = {"apart": {"type": "separation", "cells": ["p", "q"], "distance": 1}}
    alder = live.add_operator("alder", cells=cells | {"r": {"channels": [7, 8], "current": 7}}, rules=rules)
    run_once(alder)
    alder.save_patch({"cells": {"p": {"locked": 2}, "r": {"locked": 8}}})
    alder.run_command(f"watch --state watch.json --exec '{COMMAND}; false' --confirm --count 2", exit_code=1)
    assert [sorted(event["changes"]) for event in read_events()[1:]] == [["p", "q", "r"], ["q"], ["r"]]


def test_constraint_that_is_both_unbound_and_excluded_is_unenforced_once():
    result = Result("alder", 1, 1, "incomplete", {}, unbound=("k",), excluded=("k", "birch/j"))
    assert list_unenforced(result) == ("k", "birch/j")
