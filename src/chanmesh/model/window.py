"""A cell's daily retuning window, such as "02:00-04:00 Asia/Shanghai"."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime, time, timedelta, timezone, tzinfo
from functools import lru_cache
from unicodedata import normalize

from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value

_MINUTES_PER_DAY = 24 * 60
_MAX_TEXT_LENGTH = 128
_DAY_OFFSETS = range(-1, 4)
"""The days around a timestamp that contain the current and the next window, also if one day has none."""

_TIME = r"([01]?[0-9]|2[0-4]):([0-5][0-9])(?::00)?"
_WINDOW = re.compile(
    rf"{_TIME} ?(?:[-~\N{{EN DASH}}\N{{EM DASH}}\N{{WAVE DASH}}至]|to) ?{_TIME}(?: \(?([^()]+)\)?)?"
)
_UTC_OFFSET = re.compile(r"(?:UTC|GMT)? ?([-+])(0?[0-9]|1[0-4])(?::?([0-5][0-9]))?", re.IGNORECASE)


@dataclass(frozen=True, slots=True)
class Window:
    """A range of wall-clock time that repeats daily. Timestamps are in seconds since 1970."""

    start_minute: int
    end_minute: int
    """Minutes after midnight. If it is below `start_minute`, the window ends on the next day."""
    zone: tzinfo | None
    """None is the local time zone of this process."""

    def __str__(self) -> str:
        start, end = (f"{each // 60:02}:{each % 60:02}" for each in (self.start_minute, self.end_minute))
        return f"{start}-{end}" if self.zone is None else f"{start}-{end} {self.zone}"

    def is_open(self, timestamp: float) -> bool:
        return any(start <= timestamp < end for start, end in self._iterate_intervals(timestamp))

    def get_next_opening(self, timestamp: float) -> float:
        """Return the first start of the window after `timestamp`."""
        return next(start for start, _ in self._iterate_intervals(timestamp) if start > timestamp)

    def get_next_closing(self, timestamp: float) -> float:
        """Return the first end of the window after `timestamp`."""
        return next(end for _, end in self._iterate_intervals(timestamp) if end > timestamp)

    def _iterate_intervals(self, timestamp: float) -> Iterator[tuple[float, float]]:
        """Yield (start, end) for each day. A day has none if daylight saving time skips the whole window."""
        midnight = datetime.combine(datetime.fromtimestamp(timestamp, self.zone).date(), time(), self.zone)
        end_minute = self.end_minute + _MINUTES_PER_DAY * (self.end_minute < self.start_minute)
        for days in _DAY_OFFSETS:
            start, end = (
                (midnight + timedelta(days, minutes=minutes)).timestamp()
                for minutes in (self.start_minute, end_minute)
            )
            if start < end:
                yield start, end


def _parse_zone(name: str) -> tzinfo:
    # Imported on demand, to save the memory of an agent that has no window.
    from zoneinfo import ZoneInfo, available_timezones

    if (match := _UTC_OFFSET.fullmatch(name)) is not None:
        offset = timedelta(hours=int(match[2]), minutes=int(match[3] or 0))
        return timezone(-offset if match[1] == "-" else offset)
    try:
        return ZoneInfo(name)
    except Exception:  # The `tzdata` fallback imports the components of `name` as modules.
        keys = {key.casefold(): key for key in available_timezones()}
    if (key := keys.get(name.casefold())) is None:
        raise InputError(
            f"the time zone of window is {format_value(name)}; "
            "expected an IANA name such as Asia/Shanghai, or an offset such as UTC+08:00"
        )
    return ZoneInfo(key)


@lru_cache(maxsize=256)
def parse_window(text: str) -> Window:
    """Parse "HH:MM-HH:MM", which an IANA time zone or an offset from UTC may follow."""
    match = _WINDOW.fullmatch(" ".join(normalize("NFKC", text[:_MAX_TEXT_LENGTH]).split()))
    minutes = [int(match[index]) * 60 + int(match[index + 1]) for index in (1, 3)] if match else []
    if match is None or len(text) > _MAX_TEXT_LENGTH or max(minutes) > _MINUTES_PER_DAY:
        raise InputError(
            f"window is {format_value(text)}; expected HH:MM-HH:MM on the 24-hour clock and an optional "
            "time zone, such as '02:00-04:00 Asia/Shanghai'"
        )
    start_minute, end_minute = minutes[0] % _MINUTES_PER_DAY, minutes[1]
    if start_minute == end_minute:
        raise InputError(f"window is {format_value(text)}, which ends when it starts; omit it for any time")
    return Window(start_minute, end_minute, _parse_zone(match[5]) if match[5] else None)


def describe_local_zone() -> str:
    """Return the offset from UTC that a window without a time zone has in this process now."""
    return str(timezone(datetime.now().astimezone().utcoffset() or timedelta()))
