"""What `watch --exec` and the feed tell the radios, from real agents."""

import asyncio
import contextlib
import errno
import json
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from chanmesh.agent.store import StorageError, Store
from chanmesh.control_client.enrolment import join_cooperative
from chanmesh.control_protocol import band_plan_file
from chanmesh.errors import ConflictError, UndecidedError
from chanmesh.model.band_plan import Band, BandPlan
from tests.coordinator.test_rotation import rotate_authority
from tests.support.control_plane import create_token
from tests.support.live import poll_until

TIMEOUT_S = 20
"""Below a long poll's 30 s."""
COMMAND = "cat >> events.jsonl"


def read_events():
    text = Path("events.jsonl").read_text() if Path("events.jsonl").exists() else ""
    return [json.loads(line) for line in text.splitlines(keepends=True) if line.endswith("\n")]


def wait_for_event(**fields):
    """Return the last event, once it has `fields`."""
    (event,) = poll_until(
        lambda: [each for each in read_events()[-1:] if all(each.get(key) == fields[key] for key in fields)],
        TIMEOUT_S,
    )
    return event


@contextlib.contextmanager
def run_watch(operator, command=COMMAND):
    arguments = ["watch", f"--data-dir={operator.directory}", "--state=watch.json", f"--exec={command}"]
    with Path("stderr.txt").open("a") as stderr:
        process = subprocess.Popen(
            [sys.executable, "-m", "chanmesh", *arguments], stderr=stderr, start_new_session=True
        )
    try:
        yield process
        process.terminate()
        process.wait(TIMEOUT_S)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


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


def test_failed_change_is_repeated_before_any_earlier_epoch(alder, birch, save_blocked_change):
    birch.run_command("unshare v alder --wait")
    save_blocked_change()
    with run_watch(alder, """cat >> events.jsonl; ! grep -q '"x":2' events.jsonl""") as watch:
        wait_for_event(status="pending")
        birch.run_command("accept alder xv --wait")
        wait_for_event(unenforced=[], is_latest=True)
        retune_neighbour(birch)
        assert watch.wait(TIMEOUT_S) == 1
    *earlier, failed = read_events()
    alder.run_command("revert --wait")
    with run_watch(alder):
        wait_for_event(status="solved", is_latest=True)
    assert read_events()[len(earlier) + 1] == failed | {"is_latest": False}


def test_failed_first_run_is_repeated(alder):
    alder.run_command("add cell n --channels 5 --wait")
    alder.run_command("watch --state watch.json --exec false", exit_code=1)
    alder.run_command("remove cell n --wait")
    with run_watch(alder):
        wait_for_event(is_latest=True)
    assert [event["changes"] for event in read_events()] == [
        {"n": [None, 5], "x": [None, 1]},
        {"n": [5, None]},
    ]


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


def test_catch_up_from_a_state_file_of_0_5_0_ends_on_the_latest(alder):
    state = {"operator": "alder", "epoch": alder.get_result().epoch, "assignment": {"x": 1}}
    Path("watch.json").write_text(json.dumps(state | {"is_enforced": True, "unenforced": []}))
    set_channel(alder, "x", 2)
    alder.run_command("lock x --wait")
    with run_watch(alder):
        wait_for_event(is_latest=True, assignment={"x": 2})
    assert [event["changes"] for event in read_events()] == [{"x": [1, 2]}, {}]


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_command_of_a_stopped_watch_ends_before_the_next_run(alder, signal_number):
    command = """
        event=$(cat)
        if rm slow 2>/dev/null; then until test -e resume; do sleep 0.05; done; fi
        sleep 600 > /dev/null &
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
    expected = [1, 2] if signal_number == signal.SIGTERM else [1, 1, 2]
    assert [event["assignment"]["x"] for event in read_events()] == expected


def test_leave_withdraws_the_channels(alder):
    async def read_feed(client):
        async with asyncio.timeout(TIMEOUT_S):
            return await anext(client.watch_assignments())

    with run_watch(alder):
        wait_for_event(is_enforced=True)
        alder.run_command("leave --yes")
        event = wait_for_event(status="revoked", assignment={}, changes={"x": [1, None]}, is_enforced=False)
    assert "has left" in event["reason"] and event["reason"] in Path("stderr.txt").read_text()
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
        poll_until(lambda: "lacks revision 1" in Path("stderr.txt").read_text(), TIMEOUT_S)
    assert all(event["assignment"] == {"x": 1} for event in read_events())


def test_readmission_replays_nothing_from_before_the_revocation(live, alder):
    alder.run_command(f"watch --state watch.json --exec '{COMMAND}' --count 1")
    for channel in (4, 5):
        set_channel(alder, "x", channel)
    alder.run_command("leave --yes")
    poll_until(lambda: alder.read_json("status")["state"] == "revoked")
    alder.run_command(f"watch --state watch.json --exec '{COMMAND}' --count 1", exit_code=4)
    alder.stop_agent()
    join_again(live, alder, is_replacement=True)
    alder.start_agent()
    with run_watch(alder):
        wait_for_event(status="solved", is_latest=True)
    assert [event["changes"] for event in read_events() if event["changes"]] == [
        {"x": [None, 1]},
        {"x": [1, None]},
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


def run_once(operator, is_failing=False):
    command = f"{COMMAND}; exit {int(is_failing)}"
    operator.run_command(f"watch --state watch.json --exec '{command}' --count 1", exit_code=int(is_failing))


@pytest.mark.parametrize("is_failing", [False, True])
def test_replay_never_gets_the_frequencies_of_a_later_plan(live, alder, is_failing):
    def set_origin(origin_hz):
        plan = publish_plan(live, origin_hz, is_forced=True)
        poll_until(lambda: alder.host.runners["alder"].band_plan.plan == plan)

    set_origin(1000)
    run_once(alder, is_failing)
    set_channel(alder, "x", 4)
    set_origin(2000)
    set_channel(alder, "x", 5)
    with run_watch(alder):
        wait_for_event(assignment={"x": 5}, is_latest=True)
    assert [event["frequencies_hz"]["x"] for event in read_events()] == [1100] * (1 + is_failing) + [2500]


def test_replay_moves_no_cell_outside_the_plan(live, alder):
    run_once(alder)
    for channel in (40, 4, 5):
        set_channel(alder, "x", channel)
    publish_plan(live, 1000, is_forced=True)
    poll_until(lambda: alder.host.runners["alder"].band_plan.plan)
    with run_watch(alder):
        wait_for_event(assignment={"x": 5}, is_latest=True)
    assert [event["assignment"]["x"] for event in read_events() if event["changes"]] == [1, 4, 5]


@pytest.fixture
def failed_replay(alder):
    """x has moved from 1 to 4, 5 and 6, and the run for 4 has failed."""
    run_once(alder)
    for channel in (4, 5, 6):
        set_channel(alder, "x", channel)
    run_once(alder, is_failing=True)


def test_unconfirmed_run_has_the_last_known_channels(live, alder, failed_replay):
    live.run_coroutine(live.cooperative.stop_replica())
    alder.run_command("add constraint far x birch/y --distance 2")
    with run_watch(alder):
        assert wait_for_event(status="unconfirmed", is_latest=True)["assignment"] == {"x": 6}
        live.run_coroutine(live.cooperative.start_replica())
        wait_for_event(status="solved", is_latest=True)
    assert [event["assignment"]["x"] for event in read_events() if event["changes"]] == [1, 4, 4, 6]


def test_catch_up_that_a_lost_store_interrupts_is_not_latest(alder, failed_replay):
    alder.delete_store()
    alder.start_agent(is_connected=False)
    with run_watch(alder):
        assert not wait_for_event(status="unconfirmed")["is_latest"]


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
    assert failed["status"] == "revoked" and repeated | {"is_latest": True} == failed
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
        wait_for_event(assignment={"x": 6}, is_latest=True)
    assert {"x": 4} not in [event["assignment"] for event in read_events()]


def test_replay_is_not_converted_with_a_unit_that_changed_back(live, alder):
    def set_unit(unit_hz):
        plan = BandPlan(unit_hz, (Band(1, 20),), 1000)
        live.run_coroutine(live.cooperative.client.publish_band_plan(plan, is_forced=True))
        poll_until(lambda: alder.host.runners["alder"].band_plan.plan == plan)

    set_unit(100)
    run_once(alder)
    set_unit(200)
    for channel in (4, 5):
        set_channel(alder, "x", channel)
    set_unit(100)
    with run_watch(alder):
        wait_for_event(assignment={"x": 5}, is_latest=True)
    assigned_frequencies_hz = {1100, 1200, 1800, 2000, 1500}
    assert {event["frequencies_hz"]["x"] for event in read_events()} <= assigned_frequencies_hz


def test_replay_from_before_the_first_plan_is_not_converted_with_a_later_one(live, alder):
    run_once(alder)
    publish_plan(live, 1000, is_forced=True)
    for channel in (4, 5):
        set_channel(alder, "x", channel)
    plan = publish_plan(live, 2000, is_forced=True)
    poll_until(lambda: alder.host.runners["alder"].band_plan.plan == plan)
    with run_watch(alder):
        wait_for_event(assignment={"x": 5}, is_latest=True)
    assert {"x": 2400} not in [event.get("frequencies_hz") for event in read_events()]


def test_replay_from_before_the_only_plan_has_no_frequencies(live, alder):
    run_once(alder)
    for channel in (4, 5):
        set_channel(alder, "x", channel)
    publish_plan(live, 1000, is_forced=True)
    poll_until(lambda: alder.host.runners["alder"].band_plan.plan)
    for channel in (6, 7):
        set_channel(alder, "x", channel)
    alder.stop_agent()
    alder.start_agent()
    with run_watch(alder):
        wait_for_event(assignment={"x": 7}, is_latest=True)
    frequencies = {event["assignment"]["x"]: event.get("frequencies_hz") for event in read_events()}
    assert (frequencies[4], frequencies[6]) == (None, {"x": 1600})


def test_failed_run_is_not_repeated_after_an_unseen_removal(live, alder, failed_replay):
    set_channel(alder, "x", 1)
    alder.run_command("leave --yes")
    alder.stop_agent()
    join_again(live, alder, is_replacement=True)
    alder.start_agent()
    alder.call_client(lambda client: client.wait_for_assignment(timeout_s=TIMEOUT_S))
    for channel in (7, 8):
        set_channel(alder, "x", channel)
    with run_watch(alder):
        wait_for_event(assignment={"x": 8}, is_latest=True)
    moves = [event["changes"]["x"] for event in read_events() if event["changes"]]
    assert moves == [[None, 1], [1, 4], [4, 1], [1, 7], [7, 8]]


@pytest.mark.parametrize(
    "status",
    [
        "unconfirmed",
        pytest.param(
            "revoked",
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="the agent trusts no replica"
            ),
            id="told_after_a_rotation",
        ),
    ],
)
def test_member_that_was_revoked_while_offline_is_not_enforced(live, alder, status):
    with run_watch(alder):
        wait_for_event(is_enforced=True)
        alder.stop_agent()
        live.run_coroutine(live.cooperative.client.revoke_member("alder", is_forced=True))
        live.run_coroutine(rotate_authority(live.cooperative))
        alder.start_agent(is_connected=False)
        if (event := wait_for_event(is_enforced=False))["status"] not in (status, "revoked"):
            pytest.fail(f"the command got status={event['status']!r}")


def test_state_file_with_an_epoch_of_another_cooperative_skips_no_change(alder, birch):
    alder.run_command(f"watch --state watch.json --exec '{COMMAND}' --count 1")
    state = json.loads(Path("watch.json").read_text())
    Path("watch.json").write_text(json.dumps(state | {"epoch": 10**6, "assignment": {"x": 7}}))
    with run_watch(alder):
        wait_for_event(changes={"x": [7, 1]})
        for channel in (4, 5, 6):
            set_channel(alder, "x", channel)
        wait_for_event(assignment={"x": 6})
    assert [event["assignment"]["x"] for event in read_events() if event["changes"]][-3:] == [4, 5, 6]
