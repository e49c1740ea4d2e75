"""The stop at a deadline reaches the hook beside a failing disk or a radio that hangs."""

import contextlib
import os
import threading
import time
from pathlib import Path

import pytest

from chanmesh.agent.store import StorageError, Store
from tests.support.hook_radios import TIMEOUT_S, Radios, read_cell, run_watch, wait_for_state
from tests.support.live import poll_until

CHANNELS = {"alder/broken": 1, "alder/x": 9}


@pytest.fixture
def alder(live):
    live.publish_plan([{"first": 1, "last": 9}])
    cells = {"broken": {"channels": [1, 2], "current": 1}, "x": {"channels": [9], "current": 9}}
    return live.add_operator("alder", cells=cells)


@pytest.fixture
def radios(live):
    return Radios(Path.cwd())


def withdraw_nine(live):
    result = live.publish_plan([{"first": 1, "last": 8}], ("--yes", "--deadline", "+2s"))
    assert result.exit_code == 0, result.output


@contextlib.contextmanager
def break_disk(alder, monkeypatch, fault):
    commit, is_repaired = Store.commit, threading.Event()

    def commit_to_broken_disk(store):
        if store.path.parent == alder.directory and not is_repaired.is_set():
            if fault == "full":
                raise StorageError("database or disk is full")
            is_repaired.wait(60)
        commit(store)

    monkeypatch.setattr(Store, "commit", commit_to_broken_disk)
    try:
        yield
    finally:
        is_repaired.set()


@pytest.mark.parametrize("fault", ["full", "hung"])
def test_notifier_announces_a_stop_without_a_disk(live, alder, radios, monkeypatch, fault):
    with radios.run_watch(alder, "--no-confirm"):
        radios.wait_for_event(alder, changes={})
        with break_disk(alder, monkeypatch, fault):
            withdraw_nine(live)
            radios.wait_for_channels({"alder/x": None})


def test_revocation_needs_no_sync(live, alder, radios, monkeypatch):
    fsync, is_repaired = os.fsync, threading.Event()

    def sync_to_hung_disk(descriptor):
        if Path(f"/proc/self/fd/{descriptor}").readlink().is_relative_to(alder.directory):
            is_repaired.wait(60)
        fsync(descriptor)

    with radios.run_watch(alder):
        radios.wait_for_channels(CHANNELS)
        monkeypatch.setattr(os, "fsync", sync_to_hung_disk)
        timer = threading.Timer(TIMEOUT_S, is_repaired.set)
        timer.start()
        try:
            live.run_coroutine(live.cooperative.client.revoke_member("alder"))
            radios.wait_for_channels(dict.fromkeys(CHANNELS))
            assert not is_repaired.is_set()
        finally:
            timer.cancel()
            is_repaired.set()


def test_run_waits_for_a_slow_disk(alder, radios, monkeypatch):
    commit = Store.commit
    monkeypatch.setattr("chanmesh.agent.watcher_service.STORE_TIMEOUT_S", 0.05)
    with radios.run_watch(alder):
        radios.wait_for_channels(CHANNELS)
        monkeypatch.setattr(Store, "commit", lambda store: time.sleep(0.3) or commit(store))
        alder.save_patch({"cells": {"broken": {"locked": 2}}})
        radios.wait_for_channels({"alder/broken": 2})


@pytest.mark.parametrize("fault", ["full", "hung"])
def test_stop_needs_no_disk_and_is_recorded_later(live, alder, radios, monkeypatch, fault):
    with radios.run_watch(alder):
        radios.wait_for_channels(CHANNELS)
        wait_for_state(alder, "x", "on_air")
        with break_disk(alder, monkeypatch, fault):
            withdraw_nine(live)
            radios.wait_for_channels({"alder/x": None})
        poll_until(lambda: alder.read_json("status", None)["state"] != "unavailable", TIMEOUT_S)
        wait_for_state(alder, "x", "off")
    assert radios.read_channels() == {"alder/broken": 1, "alder/x": None}
    assert read_cell(alder, "broken").state == "on_air"


def test_stop_needs_no_state_file(live, alder):
    Path("disk").mkdir()
    with run_watch(alder, "cat >> events.jsonl", state="disk/watch.json"):
        poll_until(Path("events.jsonl").exists, TIMEOUT_S)
        Path("disk").rename("detached")
        withdraw_nine(live)
        wait_for_state(alder, "x", "off")


@pytest.mark.parametrize("options", ["--confirm", "--confirm --per-cell"])
@pytest.mark.parametrize("is_first_start", [False, True])
def test_radio_that_hangs_delays_no_stop_until_its_timeout(live, alder, radios, options, is_first_start):
    if is_first_start:
        radios.set_fault("alder/broken", "slow")
    with radios.run_watch(alder, f"{options} --exec-timeout 600"):
        try:
            if not is_first_start:
                radios.wait_for_channels(CHANNELS)
                radios.set_fault("alder/broken", "slow")
                alder.save_patch({"cells": {"broken": {"locked": 2}}})
                radios.wait_for_event(alder, changes={"broken": [1, 2]})
            poll_until(lambda: radios.read_events(alder), TIMEOUT_S)
            withdraw_nine(live)
            radios.wait_for_channels({"alder/x": None})
        finally:
            radios.set_fault("alder/broken", "slow", False)


def test_cell_that_lacked_a_free_hook_does_not_start_after_the_deadline(live, radios):
    live.publish_plan([{"first": 1, "last": 9}])
    names = [f"c{index:02}" for index in range(17)]
    birch = live.add_operator("birch", cells={"mast": {"channels": [1], "current": 1}})
    with radios.run_watch(birch, "--confirm --per-cell"):
        radios.wait_for_channels({"birch/mast": 1})
        for name in names:
            radios.set_fault(f"birch/{name}", "slow")
        try:
            birch.save_patch({"cells": {name: {"channels": [9]} for name in names}})
            poll_until(lambda: len(radios.read_events(birch)) == 17, TIMEOUT_S)
            started = [name for event in radios.read_events(birch)[1:] for name in event["changes"]]
            withdraw_nine(live)
            poll_until(lambda: read_cell(birch, started[0]).must_stop, TIMEOUT_S)
        finally:
            for name in names:
                radios.set_fault(f"birch/{name}", "slow", False)
        poll_until(lambda: not any(read_cell(birch, name).claims for name in names), TIMEOUT_S)
    later = [change for event in radios.read_events(birch)[17:] for change in event["changes"].values()]
    assert [new for _, new in later] == [None] * 16
