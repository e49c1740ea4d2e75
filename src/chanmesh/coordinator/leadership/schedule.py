"""The cooperative's settings, the nightly schedule, and the wall-clock times of epochs."""

import logging
import re
from collections.abc import Container, Mapping, Sequence
from datetime import UTC, datetime, time, timedelta, tzinfo
from zoneinfo import ZoneInfo

import msgspec

from chanmesh.control_protocol.policy import VersionedSettings
from chanmesh.control_protocol.wire import validate_addresses
from chanmesh.coordinator.admin import Settings
from chanmesh.coordinator.leadership.membership import MICROSECONDS_PER_S
from chanmesh.coordinator.leadership.tables import Table
from chanmesh.core.leader.status import EpochSummary
from chanmesh.errors import InputError

logger = logging.getLogger(__name__)

_MAX_RELAY_COUNT = 256
_CLOCK_TOLERANCE_S = 600
"""A clock that is set back by less than this does not repeat a nightly run."""


def parse_time_of_day(text: str) -> time:
    match = re.fullmatch(r"([01]?[0-9]|2[0-3]):([0-5][0-9])", text)
    if match is None:
        raise InputError(f"nightly_time is {text!r}, expected HH:MM from 00:00 to 23:59")
    return time(int(match[1]), int(match[2]))


def load_timezone(name: str) -> ZoneInfo:
    try:
        return ZoneInfo(name)
    except Exception as error:  # The `tzdata` fallback imports the components of `name` as modules.
        raise InputError(f"timezone is {name!r}, expected an IANA name such as Europe/Oslo") from error


def find_next_run(settings: Settings, after: float) -> float | None:
    """Return the first nightly time after `after`. A day with a daylight saving change has exactly one."""
    if settings.nightly_time is None:
        return None
    try:
        zone: tzinfo = load_timezone(settings.timezone)
    except InputError:
        # Another replica validated the name. Without a leader, the setting could not be corrected.
        logger.error("no data for the timezone; scheduling in UTC", extra={"timezone": settings.timezone})
        zone = UTC
    time_of_day = parse_time_of_day(settings.nightly_time)
    today = datetime.fromtimestamp(after, zone).date()
    runs = (datetime.combine(today + timedelta(days), time_of_day, zone).timestamp() for days in range(-1, 3))
    return next(run_at for run_at in runs if run_at > after)


class Schedule:
    """A nightly run is recorded in the commit that requests it, so it happens once across failovers."""

    def __init__(self, stored: Mapping[str, bytes], writes: dict[str, bytes | None], now: float) -> None:
        self._settings = Table("settings", Settings, stored, writes)
        self._versions = Table("settings-version", int, stored, writes)
        self._times = Table("schedule", float, stored, writes)
        self._decision_times = Table("decision", float, stored, writes)
        self.settings = self._settings.get("current", Settings())
        self.next_run_at = find_next_run(self.settings, self._times.setdefault("checked_at", now))

    @property
    def last_run_at(self) -> float | None:
        return self._times.get("decided_at")

    def change_settings(
        self, changes: Mapping[str, object], now: float, members: Container[str] = ()
    ) -> None:
        """Apply `changes`. New relays must be among `members`."""
        try:
            settings = msgspec.convert({**msgspec.structs.asdict(self.settings), **changes}, Settings)
        except msgspec.ValidationError as error:
            raise InputError(f"invalid settings: {error}") from error
        if "timezone" in changes:
            load_timezone(settings.timezone)
        validate_addresses(settings.addresses)
        if len(settings.relays) > _MAX_RELAY_COUNT:
            raise InputError(f"there are {len(settings.relays)} relays, expected at most {_MAX_RELAY_COUNT}")
        for name in settings.relays if "relays" in changes else ():
            if name not in members:
                raise InputError(f"relay {name!r} is not a member; enrol it with `invite` and `join` first")
        find_next_run(settings, now)
        self.settings = self._settings["current"] = settings
        self._versions["current"] = max(int(now * MICROSECONDS_PER_S), self.build_copy().version + 1)
        if changes.keys() & {"nightly_time", "timezone"}:
            self._skip_runs_until(now)

    def build_copy(self) -> VersionedSettings:
        """Settings that 0.7.0 or an earlier release has stored count as version 1."""
        version = self._versions.get("current", len(self._settings))
        return VersionedSettings(version, *msgspec.structs.astuple(self.settings))

    def assign_missing_version(self, is_from_backup: bool) -> None:
        """Order the settings that 0.7.0 stored: those of a registry in use are later than a backup's."""
        if self._settings:
            self._versions.setdefault("current", 1 if is_from_backup else 2)

    def merge_copy(self, copy: VersionedSettings, now: float) -> None:
        """Take the settings of `copy`, if the registry has lost them."""
        if copy.version > self.build_copy().version:
            self.settings = self._settings["current"] = Settings(*msgspec.structs.astuple(copy)[1:])
            self._versions["current"] = copy.version
            self._skip_runs_until(now)

    def take_due_run(self, now: float) -> bool:
        """Return whether a run is due. Several that were missed during an outage count as one."""
        self._correct_future_times(now)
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
            if summary.kind in ("nightly", "cold"):
                self._times["decided_at"] = now
        return recorded

    def get_decision_times(self) -> dict[int, float]:
        return {int(key): decided_at for key, decided_at in self._decision_times.items()}

    def _correct_future_times(self, now: float) -> None:
        """Replace the times that were stored while a leader's clock was ahead."""
        latest = now + _CLOCK_TOLERANCE_S
        if self._times["checked_at"] > latest:
            logger.warning("the clock went back", extra={"difference_s": self._times["checked_at"] - now})
            self._skip_runs_until(now)
        for table in (self._times, self._decision_times):
            table.update({key: now for key, stored_at in table.items() if stored_at > latest})

    def _skip_runs_until(self, now: float) -> None:
        self._times["checked_at"] = now
        self.next_run_at = find_next_run(self.settings, now)
