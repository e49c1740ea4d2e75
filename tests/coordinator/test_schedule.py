"""The nightly schedule."""

import time
from datetime import datetime
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import pytest

from chanmesh.coordinator.admin import Settings
from chanmesh.coordinator.leadership.schedule import Schedule, find_next_run
from chanmesh.core.leader.status import EpochSummary
from chanmesh.errors import InputError
from tests.support.control_plane import Cooperative, wait_for_solution
from tests.support.transport import run_async

DAY_S = 86_400


@pytest.mark.parametrize("nightly_time", ["00:00", "02:30", "23:59"])
def test_every_day_has_one_run_across_daylight_saving_changes(nightly_time):
    zone, settings = ZoneInfo("Europe/Oslo"), Settings(nightly_time, "Europe/Oslo")
    now, days = datetime(2027, 1, 1, tzinfo=zone).timestamp() - 1, []
    for _ in range(365):
        now = find_next_run(settings, now)
        days.append(datetime.fromtimestamp(now, zone).timetuple().tm_yday)
    assert days == list(range(1, 366))


def test_run_is_due_once_across_leaders():
    stored = {}
    Schedule({}, stored, now=0)
    due_at = 2 * 3600
    assert not Schedule(stored, {}, due_at - 1).take_due_run(due_at - 1)
    # A leader that fails before its commit leaves the run to the next one.
    assert Schedule(stored, {}, due_at).take_due_run(due_at)
    assert Schedule(stored, stored, due_at + 5).take_due_run(due_at + 5)
    for now in (due_at - 60, due_at + 6):
        assert not Schedule(stored, {}, now).take_due_run(now)
    after_outage = Schedule(stored, stored, 5 * DAY_S)
    assert [after_outage.take_due_run(5 * DAY_S) for _ in range(2)] == [True, False]


def test_clock_that_was_ahead_postpones_no_run_and_silences_no_alert():
    stored, now = {}, 5 * 3600
    schedule = Schedule({}, stored, now)
    assert schedule.take_due_run(now + 30 * DAY_S)
    schedule.record_decisions([EpochSummary(1, "solved", "nightly", 1, 1, 0.1)], now + 30 * DAY_S)
    for corrected in (Schedule(dict(stored), {}, now + 10), schedule):
        assert not corrected.take_due_run(now + 10)
        assert corrected.last_run_at == now + 10 and corrected.get_decision_times() == {1: now + 10}
        assert corrected.take_due_run(DAY_S + 2 * 3600)


def test_missing_timezone_data_falls_back_to_utc(monkeypatch):
    def fail_lookup(name):
        raise ZoneInfoNotFoundError(name)

    stored = {}
    Schedule({}, stored, now=0).change_settings({"timezone": "Europe/Oslo"}, now=0)
    monkeypatch.setattr("chanmesh.coordinator.leadership.schedule.ZoneInfo", fail_lookup)
    schedule = Schedule(stored, {}, now=0)
    assert schedule.next_run_at == 2 * 3600
    schedule.change_settings({"nightly_time": "03:00"}, now=0)
    assert schedule.take_due_run(3 * 3600)


def test_new_time_starts_no_run_for_the_past():
    schedule = Schedule({}, {}, now=3 * 3600)
    schedule.change_settings({"nightly_time": "4:00"}, now=5 * 3600)
    assert schedule.next_run_at == DAY_S + 4 * 3600
    schedule.change_settings({"nightly_time": None}, now=5 * 3600)
    assert not schedule.take_due_run(9 * DAY_S)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"nightly_time": "24:00"}, "'24:00'"),
        ({"timezone": "Europe/Olso"}, "'Europe/Olso'"),
        ({"timezone": "Europe"}, "'Europe'"),
        ({"timezone": None}, "timezone"),
        ({"addresses": ["0.0.0.0:7410"]}, "'0.0.0.0:7410'"),
        ({"nightly": "02:00"}, "unknown field"),
    ],
)
def test_bad_settings_change_nothing(changes, message):
    stored = {}
    schedule = Schedule({}, stored, now=0)
    before = dict(stored)
    with pytest.raises(InputError, match=message):
        schedule.change_settings(changes, now=1)
    assert stored == before and schedule.settings == Settings()


@run_async
async def test_scheduled_run_happens_once_and_retunes_nothing(tmp_path, monkeypatch):
    async with Cooperative(tmp_path) as cooperative:
        services = [await cooperative.start_agent(*pair) for pair in (("alder", "birch"), ("birch", "alder"))]
        await cooperative.client.change_settings({"nightly_time": f"{(time.gmtime().tm_hour + 3) % 24}:00"})
        epoch, channels = await wait_for_solution(services)
        get_time = time.time
        offset_s = (await cooperative.client.get_status()).next_nightly_at - get_time()
        monkeypatch.setattr(time, "time", lambda: get_time() + offset_s)
        epoch, nightly_channels = await wait_for_solution(services, after=epoch)
        assert nightly_channels == channels
        await cooperative.stop_replica()
        await cooperative.start_replica()
        await services[0].patch_document({"cells": {"south": {"channels": [1]}}}, None, None)
        await wait_for_solution(services, after=epoch)
        status = await cooperative.client.get_status()
        assert [summary.epoch for summary in status.history if summary.kind == "nightly"] == [epoch]
        assert status.next_nightly_at > time.time() + DAY_S / 2 and status.last_nightly_at
