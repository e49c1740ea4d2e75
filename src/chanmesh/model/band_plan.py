"""The cooperative's band plan: the frequency that each channel number means, and the valid channels.

Documents, constraints and results hold channel numbers only. The JSON encoding of a `BandPlan` is a valid
band plan file.
"""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from heapq import merge
from itertools import chain
from operator import attrgetter
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.channel_sets import ChannelSet, list_intervals
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.diagnostics import format_value
from chanmesh.model.document import Cell, Document
from chanmesh.model.frequencies import (
    UNIT_EXPONENTS,
    UNITS_BY_FOLDED_NAME,
    FrequencyUnit,
    convert_to_hertz,
    format_frequency,
    parse_frequency,
)
from chanmesh.model.input_errors import ErrorCollector, list_errors
from chanmesh.model.parsing import (
    UnlistedChannelError,
    check_fields,
    load_data,
    prefix_errors,
    require_object,
)
from chanmesh.model.rules import Allowed, Forbidden, Rule
from chanmesh.ranges import find_uncovered, intersect_ranges

MAX_DESCRIBED_BAND_COUNT = 4


class InexactFrequencyError(InputError):
    """A frequency or a distance is not a whole multiple of the band plan's unit."""


class Band(Struct, frozen=True):
    """The channels `first`, `first + step`, ..., `last`."""

    first: int
    last: int
    step: int = 1

    @property
    def channels(self) -> range:
        return range(self.first, self.last + 1, self.step)

    def select_channels(self, first: int, last: int) -> range:
        """Return this band's channels from `first` to `last`."""
        start = max(self.first, first + (self.first - first) % self.step)
        return range(start, min(self.last, last) + 1, self.step)


class BandPlan(Struct, frozen=True, dict=True):
    """Channel n is the frequency `origin_hz + n * unit_hz`, and a distance d is `d * unit_hz`."""

    unit_hz: int
    bands: tuple[Band, ...]
    """The valid channels. The bands ascend by their first channel. They may interleave, and share none."""
    origin_hz: int = 0
    display_unit: FrequencyUnit = "MHz"
    """The default unit of frequencies in results."""

    @cached_property
    def layers(self) -> list[list[Band]]:
        """The bands in the fewest ascending lists within which none interleave."""
        layers: list[list[Band]] = []
        for band in self.bands:
            if (layer := next((each for each in layers if each[-1].last < band.first), None)) is None:
                layers.append(layer := [])
            layer.append(band)
        return layers

    @property
    def last_channel(self) -> int:
        return max(layer[-1].last for layer in self.layers)

    def has_channel(self, channel: int) -> bool:
        for layer in self.layers:
            band = layer[bisect_right(layer, channel, key=attrgetter("first")) - 1]
            if band.first <= channel <= band.last and (channel - band.first) % band.step == 0:
                return True
        return False

    def iterate_ranges(self) -> Iterator[range]:
        return (band.channels for band in self.bands)

    def list_channels(self, first: int, last: int) -> Iterator[int]:
        """Yield the valid channels from `first` to `last`, in ascending order."""
        return merge(*filter(None, (band.select_channels(first, last) for band in self.bands)))

    def select_bands(self, channels: ChannelSet) -> tuple[Band, ...]:
        """Return the valid channels that are in `channels`, by their first channel."""
        bands = []
        for band in self.bands:
            start = bisect_right(channels, band.first) // 2 * 2
            stop = (bisect_right(channels, band.last) + 1) // 2 * 2
            for low, high in list_intervals(channels[start:stop]):
                if selected := band.select_channels(low, high - 1):
                    bands.append(Band(selected[0], selected[-1], band.step))
        return tuple(sorted(bands, key=attrgetter("first")))

    def intersect_plan(self, other: "BandPlan | None") -> "BandPlan":
        """Return the plan of the channels that `other` also has. It may have no band."""
        if other is None:
            return self
        common = (
            intersect_ranges(band.channels, each.channels)
            for band in self.bands
            for each in other.bands
            if each.first <= band.last and band.first <= each.last
        )
        bands = (Band(channels[0], channels[-1], channels.step) for channels in common if channels)
        return replace(self, bands=tuple(sorted(bands, key=attrgetter("first"))))

    def get_frequency(self, channel: int) -> int:
        """Return the frequency of `channel` in hertz."""
        return self.origin_hz + channel * self.unit_hz

    def find_channel(self, frequency_hz: int) -> int | None:
        """Return the valid channel at exactly `frequency_hz`, or None."""
        channel, remainder = divmod(frequency_hz - self.origin_hz, self.unit_hz)
        return channel if not remainder and self.has_channel(channel) else None

    def convert_frequency(self, frequency_hz: int) -> int:
        """Return the valid channel at exactly `frequency_hz`, or raise `InputError`."""
        channel, remainder = divmod(frequency_hz - self.origin_hz, self.unit_hz)
        if not remainder and self.has_channel(channel):
            return channel
        text = format_frequency(frequency_hz, self.display_unit)
        if remainder and self.bands[0].first <= channel < self.last_channel:
            raise InexactFrequencyError(
                f"{text} is between {self.format_channel(channel)} and {self.format_channel(channel + 1)}; "
                f"the band plan's unit is {format_frequency(self.unit_hz)}"
            )
        raise InputError(f"{text} is outside the band plan, which has {self.describe_bands()}")

    def convert_distance(self, distance_hz: int) -> int:
        """Return `distance_hz` as a difference of channel numbers, or raise `InputError`."""
        if distance_hz % self.unit_hz:
            raise InexactFrequencyError(
                f"{format_frequency(distance_hz)} is not a multiple of the band plan's unit, "
                f"{format_frequency(self.unit_hz)}"
            )
        return distance_hz // self.unit_hz

    def find_frequency_readings(self, number: int) -> dict[FrequencyUnit, int]:
        """Return the valid channel at `number` times each unit, where that is not channel `number`."""
        readings = {unit: self.find_channel(convert_to_hertz(number, unit)) for unit in UNIT_EXPONENTS}
        return {
            unit: channel for unit, channel in readings.items() if channel is not None and channel != number
        }

    def format_channel(self, channel: int, unit: FrequencyUnit | None = None) -> str:
        """Return the frequency of `channel`, such as "409.7625 MHz"."""
        return format_frequency(self.get_frequency(channel), unit or self.display_unit)

    def describe_band(self, band: Band) -> str:
        if band.first == band.last:
            return f"{self.format_channel(band.first)} (channel {band.first})"
        return (
            f"{self.format_channel(band.first)} to {self.format_channel(band.last)} step "
            f"{format_frequency(band.step * self.unit_hz)} (channels {band.first} to {band.last})"
        )

    def describe_bands(self) -> str:
        hidden_count = len(self.bands) - MAX_DESCRIBED_BAND_COUNT
        text = ", ".join(map(self.describe_band, self.bands[:MAX_DESCRIBED_BAND_COUNT]))
        return f"{text} and {hidden_count} more bands" if hidden_count > 0 else text

    def describe_unit(self) -> str:
        origin = f"{format_frequency(self.origin_hz, self.display_unit)} + " if self.origin_hz else ""
        return f"channel n is {origin}n * {format_frequency(self.unit_hz)}"

    def find_withdrawn_channel(self, previous: "BandPlan | None") -> int | None:
        """Return the lowest channel of `previous` that this plan lacks. Without a plan, all are valid."""
        cover, old = list(self.iterate_ranges()), previous or build_unrestricted_plan(self.unit_hz)
        lowest = (find_uncovered(channels, cover) for channels in old.iterate_ranges())
        return min((channel for channel in lowest if channel is not None), default=None)

    def has_same_frequencies(self, other: "BandPlan") -> bool:
        """Return whether every channel number means the same frequency in `other`."""
        return (self.unit_hz, self.origin_hz) == (other.unit_hz, other.origin_hz)


def build_unrestricted_plan(unit_hz: int, origin_hz: int = 0) -> BandPlan:
    """Return the plan in which every channel number is valid."""
    return BandPlan(unit_hz, (Band(0, limits.MAX_CHANNEL),), origin_hz)


def describe_withdrawal(previous: BandPlan | None, plan: BandPlan, member_count: int) -> str | None:
    """Return what has to be confirmed before `plan` replaces `previous`, or None if it can retune nobody."""
    channel = plan.find_withdrawn_channel(previous)
    if channel is None or not member_count:
        return None
    example = "" if previous is None else f", such as {previous.format_channel(channel)}"
    return (
        f"the plan withdraws channels{example}. Agents will move every cell off them, which can retune "
        f"every member ({member_count:,} today)"
    )


def _check_integer(field: str, value: object, minimum: int, maximum: int) -> int:
    if type(value) is not int or not minimum <= value <= maximum:
        raise InputError(f"{field} is {format_value(value)}; expected an integer from {minimum} to {maximum}")
    return value


def _get_fields(
    data: object, cls: type[Struct], description: str, required: Iterable[str]
) -> dict[str, object]:
    fields = require_object(data, description)
    check_fields(fields, cls.__struct_fields__)
    for name in required:
        if name not in fields:
            raise InputError(f"missing required field {name!r}")
    return fields


def _parse_band(data: object, plan: BandPlan) -> Band:
    """Validate one band. Each field is a channel number, or a frequency that `plan` converts."""
    values = {}
    for name, value in _get_fields(data, Band, "a band", ("first", "last")).items():
        if isinstance(value, str):
            with prefix_errors(name):
                convert = plan.convert_distance if name == "step" else plan.convert_frequency
                value = convert(parse_frequency(value))
        values[name] = _check_integer(name, value, int(name == "step"), limits.MAX_CHANNEL)
    band = Band(**values)
    if band.first > band.last or (band.last - band.first) % band.step:
        raise InputError(f"{plan.describe_band(band)}: last must be first plus a multiple of step")
    if plan.get_frequency(band.first) < 0:
        raise InputError(f"first is the negative frequency {plan.format_channel(band.first)}")
    return band


def _check_interleaving(plan: BandPlan) -> BandPlan:
    spanning: list[Band] = []
    for band in plan.bands:
        spanning = [other for other in spanning if other.last >= band.first]
        for other in spanning:
            if common := intersect_ranges(other.channels, band.channels):
                raise InputError(
                    f"bands overlap: {plan.describe_band(other)} and {plan.describe_band(band)} both have "
                    f"{plan.format_channel(common[0])}"
                )
        spanning.append(band)
        if len(spanning) > limits.MAX_INTERLEAVED_BAND_COUNT:
            raise InputError(
                f"{len(spanning)} bands interleave at {plan.format_channel(band.first)}; "
                f"the limit is {limits.MAX_INTERLEAVED_BAND_COUNT}"
            )
    return plan


def parse_band_plan(data: object, source: str = "") -> BandPlan:
    """Validate decoded builtins as a band plan."""
    with prefix_errors(source):
        fields = _get_fields(data, BandPlan, "the band plan", ("unit_hz", "bands"))
        maximum = limits.MAX_FREQUENCY_HZ
        unit_hz = _check_integer("unit_hz", fields["unit_hz"], 1, maximum)
        origin_hz = _check_integer("origin_hz", fields.get("origin_hz", 0), -maximum, maximum)
        unit_name = fields.get("display_unit", "MHz")
        display_unit = UNITS_BY_FOLDED_NAME.get(str(unit_name).casefold())
        if display_unit is None:
            raise InputError(f"display_unit is {format_value(unit_name)}; expected Hz, kHz, MHz or GHz")
        plan = replace(build_unrestricted_plan(unit_hz, origin_hz), display_unit=display_unit)
        entries = fields["bands"]
        if not isinstance(entries, list | tuple) or not 0 < len(entries) <= limits.MAX_BAND_COUNT:
            raise InputError(f"bands is {format_value(entries)}; expected 1 to {limits.MAX_BAND_COUNT} bands")
        bands, errors = [], ErrorCollector()
        for index, entry in enumerate(entries):
            with errors.catch_errors(f"bands[{index}]"):
                bands.append(_parse_band(entry, plan))
        errors.raise_errors()
        return _check_interleaving(replace(plan, bands=tuple(sorted(bands, key=attrgetter("first")))))


def load_band_plan(path: Path) -> BandPlan:
    """Read a band plan from a JSON or TOML file."""
    return parse_band_plan(load_data(path), str(path))


def describe_channel(channel: int, plan: BandPlan | None) -> str:
    """Return text such as "36280 (453.5 MHz)"."""
    return str(channel) if plan is None else f"{channel} ({plan.format_channel(channel)})"


def add_frequencies(error: InputError, plan: BandPlan | None) -> InputError:
    """Add the frequency to each message of `error` that was written without the plan, and return `error`."""
    for each in list_errors(error):
        if plan and isinstance(each, UnlistedChannelError) and 0 <= each.channel <= limits.MAX_CHANNEL:
            number = f" {each.channel}, which"
            each.args = (str(each).replace(number, f" {describe_channel(each.channel, plan)}, which"),)
    return error


def check_channel(plan: BandPlan, channel: int) -> None:
    """Raise `InputError` if `channel` is outside `plan`. The message names a frequency that it may mean."""
    if not plan.has_channel(channel):
        readings = plan.find_frequency_readings(channel).items()
        hint = "".join(f"; {channel} {unit} is channel {reading}" for unit, reading in readings)
        raise InputError(
            f"channel {channel} ({plan.format_channel(channel)}) is outside the band plan, "
            f"which has {plan.describe_bands()}{hint}"
        )


def list_entry_channels(entry: Cell | Rule) -> Iterable[int]:
    if isinstance(entry, Cell):
        optional = (channel for channel in (entry.current, entry.locked) if channel is not None)
        return chain(entry.channels, entry.preferred, optional)
    return chain.from_iterable(entry.tuples) if isinstance(entry, Allowed | Forbidden) else ()


def _collect_known_channels(entry: Cell | Rule, old: Cell | Rule | None) -> set[int | None]:
    known: set[int | None] = set() if old is None else set(list_entry_channels(old))
    if isinstance(entry, Cell) and isinstance(old, Cell) and entry.locked != old.locked:
        known.discard(entry.locked)
    return known


def find_violations(
    plan: BandPlan, document: Document, previous: Document | None = None, in_force: Document | None = None
) -> Iterator[str]:
    """Yield a message for each entry of `document` that names a channel outside `plan`.

    A channel that the entry names in `previous` or `in_force` is skipped, unless the entry newly locks it.
    """
    valid_channels: set[int] = set()
    for section in ("cells", "rules", "constraints"):
        entries: Mapping[str, Cell | Rule] = getattr(document, section)
        old_entries = {} if previous is None else getattr(previous, section)
        for name in find_changed_names(old_entries, entries):
            if (entry := entries.get(name)) is None:
                continue
            known = _collect_known_channels(entry, old_entries.get(name))
            if in_force is not None:
                known |= _collect_known_channels(entry, getattr(in_force, section).get(name))
            try:
                for channel in list_entry_channels(entry):
                    if channel not in valid_channels and channel not in known:
                        check_channel(plan, channel)
                        valid_channels.add(channel)
            except InputError as error:
                yield f"{section}.{name}: {error}"


def check_document(
    plan: BandPlan | None,
    document: Document,
    previous: Document | None = None,
    in_force: Document | None = None,
) -> None:
    """Raise `InputError` if `document` names a channel outside `plan` where neither other document does.

    So an edit of an entry that predates `plan` passes, and so does a return to the document in force.
    """
    if plan is not None:
        ErrorCollector(map(InputError, find_violations(plan, document, previous, in_force))).raise_errors()
