"""The cooperative's settings, the nightly schedule, and the wall-clock times of epochs."""

import re
from collections.abc import Mapping, Sequence
from datetime import datetime, time, timedelta
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import msgspec

from chanmesh.coordinator.admin import Settings
from chanmesh.coordinator.tables import Table
from chanmesh.coordinator.wire import validate_addresses
from chanmesh.core.leader.status import EpochSummary
from chanmesh.errors import InputError


def parse_time_of_day(text: str) -> time:
    match = re.fullmatch(r"([01]?[0-9]|2[0-3]):([0-5][0-9])", text)
    if match is None:
        raise InputError(f"nightly_time is {text!r}, expected HH:MM from 00:00 to 23:59")
    return time(int(match[1]), int(match[2]))


def load_timezone(name: str) -> ZoneInfo:
    try:
        return ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, OSError) as error:
        raise InputError(f"timezone is {name!r}, expected an IANA name such as Europe/Oslo") from error


def find_next_run(settings: Settings, after: float) -> float | None:
    """Return the first nightly time after `after`. A day with a daylight saving change has exactly one."""
    if settings.nightly_time is None:
        return None
    zone, time_of_day = load_timezone(settings.timezone), parse_time_of_day(settings.nightly_time)
    today = datetime.fromtimestamp(after, zone).date()
    runs = (datetime.combine(today + timedelta(days), time_of_day, zone).timestamp() for days in range(-1, 3))
    return next(run_at for run_at in runs if run_at > after)


class Schedule:
    """A nightly run is recorded in the commit that requests it, so it happens once across failovers."""

    def __init__(self, stored: Mapping[str, bytes], writes: dict[str, bytes | None], now: float) -> None:
        self._settings = Table("settings", Settings, stored, writes)
        self._times = Table("schedule", float, stored, writes)
        self._decision_times = Table("decision", float, stored, writes)
        self.settings = self._settings.get("current", Settings())
        self.next_run_at = find_next_run(self.settings, self._times.setdefault("checked_at", now))

    @property
    def last_run_at(self) -> float | None:
        return self._times.get("decided_at")

    def change_settings(self, changes: Mapping[str, object], now: float) -> None:
        try:
            settings = msgspec.convert({**msgspec.structs.asdict(self.settings), **changes}, Settings)
        except msgspec.ValidationError as error:
            raise InputError(f"invalid settings: {error}") from error
        load_timezone(settings.timezone)
        validate_addresses(settings.addresses)
        find_next_run(settings, now)
        self.settings = self._settings["current"] = settings
        if changes.keys() & {"nightly_time", "timezone"}:
            self._skip_runs_until(now)

    def take_due_run(self, now: float) -> bool:
        """Return whether a run is due. Several that were missed during an outage count as one."""
        if self.next_run_at is None or now < self.next_run_at:
            return False
        self._skip_runs_until(now)
        return True

    def record_decisions(self, history: Sequence[EpochSummary], now: float) -> list[EpochSummary]:
        """Record `now` for the epochs that have no time yet, and return them."""
        summaries = {str(summary.epoch): summary for summary in history}
        for key in self._decision_times.keys() - summaries.keys():
            del self._decision_times[key]
        recorded = [summary for key, summary in summaries.items() if key not in self._decision_times]
        for summary in recorded:
            self._decision_times[str(summary.epoch)] = now
            if summary.kind != "change":
                self._times["decided_at"] = now
        return recorded

    def get_decision_times(self) -> dict[int, float]:
        return {int(key): decided_at for key, decided_at in self._decision_times.items()}

    def _skip_runs_until(self, now: float) -> None:
        self._times["checked_at"] = now
        self.next_run_at = find_next_run(self.settings, now)
