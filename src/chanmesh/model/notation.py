"""The compact text notation of entries, as typed in a spreadsheet or on the command line."""

import re
from collections.abc import Callable, Container, Iterable, Mapping
from dataclasses import dataclass, replace
from fractions import Fraction
from heapq import merge
from itertools import chain, filterfalse, groupby, islice, pairwise
from math import ceil, floor
from typing import get_args
from unicodedata import normalize

import msgspec

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.band_plan import BandPlan, check_channel, list_entry_channels
from chanmesh.model.diagnostics import format_value
from chanmesh.model.document import Cell
from chanmesh.model.frequencies import (
    UNITS_BY_FOLDED_NAME,
    FrequencyUnit,
    convert_to_hertz,
    format_decimal,
    format_frequency,
)
from chanmesh.model.parsing import RULE_TYPES, prefix_errors
from chanmesh.model.rules import Direction, Forbidden, MaxSeparation, Offset, Rule
from chanmesh.model.separators import CommaMeaning, has_megahertz_reading, resolve_list, resolve_number

# NFKC of the whole text would also turn a footnote's superscript into a digit.
_ASCII_FORMS = {
    **{code: normalize("NFKC", chr(code)) for code in (*range(0xFF01, 0xFF5F), *range(0x3390, 0x3394))},
    **dict.fromkeys(map(ord, "\N{HYPHEN}\N{NON-BREAKING HYPHEN}\N{EN DASH}\N{EM DASH}\N{MINUS SIGN}"), "-"),
    ord("\N{WAVE DASH}"): "~",
    ord("\N{HORIZONTAL ELLIPSIS}"): "...",
    ord("\N{IDEOGRAPHIC COMMA}"): ";",
}
_DASH = re.compile(r" ?(?:[-~至]|\.\.\.?|\bto\b) ?")
_UNIT = re.compile(r"[kmg]?hz", re.IGNORECASE | re.ASCII)
_QUANTITY = rf"([0-9]{{1,18}}(?:\.[0-9]{{1,24}})?)(?: ?({_UNIT.pattern}))?"
_SINGLE = re.compile(_QUANTITY, _UNIT.flags)
_ITEM = re.compile(rf"{_QUANTITY}(?:-{_QUANTITY}(?: ?step ?{_QUANTITY})?)?(?:[ ,;|]+|$)", _UNIT.flags)
_CHANNEL_COUNT_UNIT = re.compile(r" ?channels?$", re.IGNORECASE)
_INTEGER = re.compile(r"([0-9]{1,18})(?:[.,]00?)?")
_INEXACT_INTEGER = re.compile(r"[0-9]+\.(0{8}|9{8})[0-9]*")
_DIRECTIONS: dict[str, Direction] = {
    **{direction: direction for direction in get_args(Direction)},
    **dict.fromkeys(("+", "plus", "up"), "above"),
    **dict.fromkeys(("-", "minus", "down"), "below"),
    "\N{PLUS-MINUS SIGN}": "either",
}
_LEADING_POINT = re.compile(r"(?<![\w.])\.(?=[0-9])")
_LEADING_COMMA = re.compile(r"^\s*,(?=[0-9])")
_EXPONENT = re.compile(r"[0-9][eE][-+]?[0-9]")
_MONTH = r"(?![kmg]?hz)[^\W\d]{3,9}"
_DATE = re.compile(
    rf"\d+([-/.])\d+\1\d+\b.*|\d\d?[-/. ]+{_MONTH}[-/. \d]*|{_MONTH}[-/.] ?\d+|\d+/\d+|(\d+年)?\d+月(\d+日)?",
    re.IGNORECASE,
)
_NOT_A_DATE = re.compile(r"(?:(?:1[3-9]|[2-9][0-9]|[1-9][0-9]{2,})(?:[-/.]|$)){2}.*|([0-9]+[-/.]){3}[0-9].*")
"""Neither of the first two numbers can be a month, or there are more than three."""
_SLASH_LIST = re.compile(r"[0-9]+(?: ?/ ?[0-9]+){2,}")
_NUMERIC_TEXT = re.compile(
    r"[(\[ ]*[-+±]?\.?[0-9](?:[-0-9.,;|~至()\[\]\s]|[kmg]?hz|step|to)*+", re.IGNORECASE
)
_PERIOD_GROUPS = re.compile(r"[1-9][0-9]{0,2}\.[0-9]{3}")
_BRACKETED_ROW = re.compile(r"[(\[]([^()\[\]]*)[)\]]")
_ROW_PART = re.compile(rf"[^ ,]+(?: {_UNIT.pattern}(?:-[^ ,]+(?: {_UNIT.pattern})?)?)?", _UNIT.flags)
_NAME_SEPARATORS = ",;\n\N{FULLWIDTH COMMA}\N{FULLWIDTH SEMICOLON}\N{IDEOGRAPHIC COMMA}"

RULE_PARAMETERS: dict[str, object] = {
    field.name: field.type
    for cls in RULE_TYPES.values()
    for field in msgspec.structs.fields(cls)
    if field.name not in ("cells", "ranges")
}
"""The type of each field of the rule types, apart from `cells`. The text of `tuples` also has `ranges`."""
_MAX_CHANNEL_WIDTH_HZ = 100_000_000
_TYPE_ALIASES = dict.fromkeys(("max_distance", "maximum_distance", "maximum_separation"), "max_separation")


class BandPlanRequiredError(InputError):
    """The text has a frequency, and no band plan converts it to a channel number."""


@dataclass(frozen=True, slots=True)
class NumberFormat:
    """How the numbers of a text are read."""

    plan: BandPlan | None = None
    unit: FrequencyUnit | None = None
    """The unit of a number that has none, from its column's header. None means a channel number."""
    comma: CommaMeaning | None = None
    """The meaning of a comma between digits. With None, a text that has several readings is refused."""
    is_plan_assumed: bool = False
    """Whether `plan` only stands in for an unknown plan, so that it says nothing about valid channels."""
    has_decimal_comma: bool = False
    """Whether other numbers of the same input have a decimal comma, although `comma` does not state it."""
    has_semicolons: bool = False
    """Whether the number is from a CSV file with semicolons, as a locale with a decimal comma saves it."""
    saved_channels: frozenset[int] = frozenset()
    """The channels that the entry names already. They stay valid after `plan` has withdrawn them."""
    allows_withdrawn: bool = False
    """Whether every multiple of the plan's unit is valid, because the saved document was lost."""

    def is_kept(self, channel: int) -> bool:
        """Return whether `channel` is valid even if `plan` lacks it."""
        return channel in self.saved_channels or (
            self.allows_withdrawn and 0 <= channel <= limits.MAX_CHANNEL
        )

    def list_channels(self, first: int, last: int) -> Iterable[int]:
        """Return the valid channels from `first` to `last`, in ascending order."""
        if self.plan is None:
            return range(first, last + 1)
        withdrawn = sorted(filterfalse(self.plan.has_channel, self.saved_channels))
        return merge(
            self.plan.list_channels(first, last), (kept for kept in withdrawn if first <= kept <= last)
        )

    def keep_channels(self, saved: Cell | Rule | None) -> "NumberFormat":
        """Return this format for the text of an entry whose saved version is `saved`."""
        if saved is None or self.plan is None:
            return self
        ranges = chain.from_iterable(saved.ranges) if isinstance(saved, Forbidden) else ()
        return replace(self, saved_channels=frozenset(chain(list_entry_channels(saved), *ranges)))

    def require_plan(self) -> BandPlan:
        if self.plan is None:
            raise BandPlanRequiredError(
                "a frequency needs the cooperative's band plan, and none is published; "
                "ask for `chanmesh cooperative band-plan`, or write channel numbers"
            )
        return self.plan


CHANNEL_NUMBERS = NumberFormat()


def convert_full_width(text: str) -> str:
    """Replace full-width characters and typographic dashes with their ASCII forms."""
    return text if text.isascii() else text.translate(_ASCII_FORMS)


def normalize_keyword(text: str) -> str:
    """Fold the letter case and word separators of a column name or a rule type."""
    return "_".join(re.findall(r"[^\W_]+", convert_full_width(text).casefold()))


def has_unit(text: str) -> bool:
    return bool(_UNIT.search(convert_full_width(text)))


def is_bare_distance(text: str) -> bool:
    """Return whether the distance `text` is not 0, and does not say whether it counts hertz or channels."""
    text = convert_full_width(text)
    return bool(re.search("[1-9]", text)) and not (
        has_unit(text) or "[" in text or _CHANNEL_COUNT_UNIT.search(text)
    )


def is_numeric_text(text: str) -> bool:
    """Return whether `text` resembles a number, or a list of channels or tuples. It need not be valid."""
    text = convert_full_width(text)
    return bool(_NUMERIC_TEXT.fullmatch(text)) and not _DATE.fullmatch(text[:64])


def _normalize_numbers(text: str) -> tuple[str, bool]:
    """Return `text` in ASCII with single spaces and without brackets, and whether it had brackets."""
    if len(text) > limits.MAX_CHANNEL_LIST_LENGTH:
        raise InputError(f"the limit is {limits.MAX_CHANNEL_LIST_LENGTH} characters")
    text = " ".join(convert_full_width(text).strip().replace("\n", ";").split())
    if _EXPONENT.search(text):
        raise InputError(
            "a spreadsheet rounds a number in scientific notation; format the column to show every digit"
        )
    return _LEADING_POINT.sub("0.", _DASH.sub("-", text.strip("[] ,;|"))), text.startswith("[")


def _normalize_number(text: str) -> tuple[str, bool]:
    """Like `_normalize_numbers`, for a text that is no list, so that ",6" has a decimal comma."""
    return _normalize_numbers(_LEADING_COMMA.sub("0,", convert_full_width(text)))


def _describe_field(field: str, text: str) -> str:
    return f"{field} is {format_value(text)}"


def parse_integer(field: str, text: str) -> int:
    match = _INTEGER.fullmatch(convert_full_width(text).strip())
    if match is None:
        raise InputError(f"{_describe_field(field, text)}; expected a non-negative integer, in digits only")
    return int(match[1])


def _get_unit(name: str | None, default: FrequencyUnit | None) -> FrequencyUnit | None:
    return UNITS_BY_FOLDED_NAME[name.casefold()] if name else default


def _parse_unitless(number: str) -> int:
    if match := _INTEGER.fullmatch(number):
        return int(match[1])
    if _INEXACT_INTEGER.fullmatch(number):
        return round(Fraction(number))
    grouped = f"{number.replace('.', '')} or " if _PERIOD_GROUPS.fullmatch(number) else ""
    raise InputError(
        f"{number} is not an integer and has no unit; write {grouped}a frequency such as '{number} MHz', "
        "or add the unit to the column's header"
    )


def _convert_frequency(frequency_hz: int, numbers: NumberFormat) -> int:
    plan = numbers.require_plan()
    channel, remainder = divmod(frequency_hz - plan.origin_hz, plan.unit_hz)
    return channel if not remainder and numbers.is_kept(channel) else plan.convert_frequency(frequency_hz)


def _convert_channel(number: str, unit: FrequencyUnit | None, numbers: NumberFormat, is_literal: bool) -> int:
    """Return the channel that `number` in `unit` names. `is_literal` says that the text had brackets."""
    if unit is not None:
        return _convert_frequency(convert_to_hertz(Fraction(number), unit), numbers)
    channel, plan = _parse_unitless(number), numbers.plan
    if plan is None and channel > limits.MAX_CHANNEL:
        raise InputError(f"channel {channel} is outside 0 to {limits.MAX_CHANNEL}")
    if plan is not None and not numbers.is_plan_assumed:
        if not numbers.is_kept(channel):
            check_channel(plan, channel)
        if not is_literal and (readings := plan.find_frequency_readings(channel)):
            raise InputError(
                f"{channel} has 2 readings; write [{channel}] for the channel at "
                f"{plan.format_channel(channel)}, or {channel} {next(iter(readings))}"
            )
    return channel


def _may_be_date(text: str) -> bool:
    return bool(_DATE.fullmatch(text[:64])) and not _NOT_A_DATE.fullmatch(text[:64])


def _split_items(text: str) -> list[tuple[str, ...]]:
    """Return (first, unit, last, unit, step, unit) of each distinct item, with "" for an absent part."""
    if _SLASH_LIST.fullmatch(text) and not _may_be_date(text):
        text = text.replace("/", ";")
    items: dict[tuple[str, ...], None] = {}
    index = 0
    while index < len(text):
        match = _ITEM.match(text, index)
        if match is None and _may_be_date(text):
            raise InputError(
                "the spreadsheet may have converted a range to a date; format the column as text, "
                "and write a list as 1, 6, 11"
            )
        if match is None and "/" in text:
            raise InputError(
                "'/' may join a duplex pair or list alternatives; separate alternatives with ';', "
                "or give each half of a pair its own cell and add an 'offset' rule"
            )
        if match is None:
            raise InputError(
                f"cannot read {format_value(text[index:])}; expected channel numbers, frequencies and "
                "ranges, such as '1-5,9', '36-64 step 4' or '409.7625 MHz'"
            )
        items[match.groups("")] = None
        index = match.end()
    return list(items)


def _find_default_unit(items: list[tuple[str, ...]], numbers: NumberFormat) -> FrequencyUnit | None:
    """Return the unit of the items that name none, as in "3550, 3560 MHz"."""
    names = [item[1] or item[3] for item in items]
    units = sorted({unit for name in names if (unit := _get_unit(name, numbers.unit))})
    if len(units) > 1 and not all(names):
        number = items[names.index("")][0]
        raise InputError(f"{number} has 2 readings; write {number} {units[0]} or {number} {units[1]}")
    return units[0] if units else None


def _convert_edge(number: str, unit: FrequencyUnit, numbers: NumberFormat, is_lower: bool) -> int:
    """Return the bound, as a channel number, of a range that ends at a channel or at the edge of a band."""
    plan, frequency_hz = numbers.require_plan(), convert_to_hertz(Fraction(number), unit)
    bound = Fraction(frequency_hz - plan.origin_hz, plan.unit_hz)
    is_near_band = any(band.first - band.step < bound < band.last + band.step for band in plan.bands)
    # The step of a withdrawn band is unknown, so it is taken from the saved channels that it had.
    withdrawn = sorted(filterfalse(plan.has_channel, numbers.saved_channels))
    step = max(band.step for band in plan.bands)
    if withdrawn and not is_near_band:
        index = min(range(len(withdrawn)), key=lambda each: abs(withdrawn[each] - bound))
        gaps = (second - first for first, second in pairwise(withdrawn[max(index - 1, 0) : index + 2]))
        step = max(step, min(gaps, default=_MAX_CHANNEL_WIDTH_HZ // plan.unit_hz))
    is_near_saved = any(abs(bound - channel) < step for channel in numbers.saved_channels)
    if not (is_near_band or is_near_saved or numbers.allows_withdrawn):
        return plan.convert_frequency(frequency_hz)  # Raises the error.
    return ceil(bound) if is_lower else floor(bound)


def _expand_frequency_range(
    item: tuple[str, ...], unit: FrequencyUnit, numbers: NumberFormat
) -> Iterable[int]:
    """Return the band plan's channels in a range of frequencies that has no step."""
    first_text, _, last_text, last_unit, _, _ = item
    description = f"the range {first_text}-{last_text}"
    if numbers.is_plan_assumed:
        raise InputError(f"{description} needs a step, such as 'step 12.5 kHz', or --band-plan")
    first = _convert_edge(first_text, unit, numbers, is_lower=True)
    last = _convert_edge(last_text, _get_unit(last_unit, None) or unit, numbers, is_lower=False)
    if next(iter(numbers.list_channels(first, last)), None) is None:
        if numbers.allows_withdrawn and 0 <= first <= last:
            return first, last  # The whole range was withdrawn, and its step is unknown.
        raise InputError(f"{description} is descending, or has no channel of the band plan")
    return numbers.list_channels(first, last)


def _expand_item(item: tuple[str, ...], numbers: NumberFormat, is_literal: bool) -> Iterable[int]:
    first_text, first_unit, last_text, last_unit, step_text, step_unit = item
    unit = _get_unit(first_unit or last_unit, numbers.unit)
    if unit is not None and last_text and not step_text:
        return _expand_frequency_range(item, unit, numbers)
    first = _convert_channel(first_text, unit, numbers, is_literal)
    if not last_text:
        return (first,)
    last = _convert_channel(last_text, _get_unit(last_unit, unit), numbers, is_literal)
    description = f"the range {first_text}-{last_text}"
    if first > last:
        raise InputError(f"{description} is descending")
    if not step_text:
        return numbers.list_channels(first, last)
    if unit is None:
        if step_unit:
            raise InputError(f"{description} has no unit, but its step has one; write both units")
        step = _parse_unitless(step_text)
    else:
        step_hz = convert_to_hertz(Fraction(step_text), _get_unit(step_unit or last_unit, None) or unit)
        step = numbers.require_plan().convert_distance(step_hz)
    if step == 0 or (last - first) % step:
        raise InputError(f"{description} is not a whole number of steps of {step_text}")
    return range(first, last + 1, step)


def parse_channels(text: str, numbers: NumberFormat = CHANNEL_NUMBERS, field: str = "channels") -> list[int]:
    """Expand a list of channels, frequencies and inclusive ranges, such as "1-5,9", to channel numbers."""
    with prefix_errors(_describe_field(field, text)):
        text, is_literal = _normalize_numbers(text)
        if not is_literal:
            plan = None if numbers.is_plan_assumed else numbers.plan
            is_frequency = bool(numbers.unit or _UNIT.search(text)) or has_megahertz_reading(text, plan)
            text = resolve_list(text, numbers.comma, is_frequency)
        items = _split_items(text)
        numbers = replace(numbers, unit=_find_default_unit(items, numbers))
        channels: dict[int, None] = {}
        listed_count = 0  # Includes repeats, to bound the time for overlapping ranges.
        for item in items:
            expanded = list(islice(_expand_item(item, numbers, is_literal), limits.MAX_CHANNEL_COUNT + 1))
            channels.update(dict.fromkeys(expanded))
            listed_count += len(expanded)
            if max(len(channels), listed_count // 4) > limits.MAX_CHANNEL_COUNT:
                raise InputError(f"the limit is {limits.MAX_CHANNEL_COUNT} channels")
        if numbers.plan is not None:
            for channel in filterfalse(numbers.is_kept, channels):
                check_channel(numbers.plan, channel)
        return list(channels)


def _split_quantity(text: str, numbers: NumberFormat) -> tuple[str, FrequencyUnit | None]:
    match = _SINGLE.fullmatch(resolve_number(text, numbers.comma))
    if match is None:
        raise InputError("expected one non-negative integer, or one frequency such as '12.5 kHz'")
    return match[1], _get_unit(match[2], numbers.unit)


def parse_channel(field: str, text: str, numbers: NumberFormat = CHANNEL_NUMBERS) -> int:
    """Return the channel number of one channel or frequency."""
    with prefix_errors(_describe_field(field, text)):
        text, is_literal = _normalize_number(text)
        return _convert_channel(*_split_quantity(text, numbers), numbers, is_literal)


def _check_period(number: str, numbers: NumberFormat, may_be_grouped: bool) -> None:
    """Refuse a distance whose period may group thousands. The band plan shows that only for a channel."""
    is_suspect = numbers.comma is None and (numbers.has_decimal_comma or may_be_grouped)
    if (is_suspect or numbers.comma == "decimal") and _PERIOD_GROUPS.fullmatch(number):
        raise InputError(f"it has 2 readings; write {number.replace('.', '')} or {number}0")


def parse_distance(text: str, numbers: NumberFormat, round_units: Callable[[Fraction], int] | None) -> int:
    """Return a difference of channel numbers. Without `round_units`, it must be exact in the plan's unit.

    Rounding a minimum up, or a maximum down, allows exactly the same channels.
    """
    with prefix_errors(_describe_field("distance", text)):
        quantity, channel_unit_count = _CHANNEL_COUNT_UNIT.subn("", _normalize_number(text)[0])
        if channel_unit_count:
            return _parse_unitless(quantity)
        number, unit = _split_quantity(quantity, numbers)
        if unit is None:
            distance = _parse_unitless(number)
            if numbers.plan is not None and distance and re.search("[.,]00?$", text.strip()):
                raise InputError(
                    f"it has 2 readings; write {distance} for a number of channels, or a frequency such as "
                    f"'{distance} MHz', or add the unit to the column's header"
                )
            return distance
        plan, distance_hz = numbers.require_plan(), convert_to_hertz(Fraction(number), unit)
        width_hz = 0 if numbers.is_plan_assumed else (plan.last_channel - plan.bands[0].first) * plan.unit_hz
        is_suspect = distance_hz < plan.unit_hz or (numbers.has_semicolons and distance_hz * 1000 <= width_hz)
        _check_period(number, numbers, may_be_grouped=is_suspect and unit in ("Hz", "kHz"))
        if round_units is None:
            return plan.convert_distance(distance_hz)
        return round_units(Fraction(distance_hz, plan.unit_hz))


def _parse_offset(distance: str, direction: str, numbers: NumberFormat) -> dict[str, object]:
    """Return the fields of an offset. A sign before `distance` is a direction too."""
    text, keyword = convert_full_width(distance).strip(), convert_full_width(direction).strip().casefold()
    sign = text[0] if text[:1] in _DIRECTIONS else ""
    if keyword and keyword not in _DIRECTIONS:
        raise InputError(f"{_describe_field('direction', direction)}; expected above, below or either")
    directions = {_DIRECTIONS[word] for word in (sign, keyword) if word}
    if len(directions) > 1:
        raise InputError(
            f"{_describe_field('distance', distance)}, but {_describe_field('direction', direction)}"
        )
    stated = {"direction": directions.pop()} if directions else {}
    return {"distance": parse_distance(text[len(sign) :], numbers, None), **stated}


def _convert_range(item: tuple[str, ...], numbers: NumberFormat, is_literal: bool) -> tuple[int, int]:
    """Return the first and the last channel number in the range `item`, whose ends need not be channels."""
    first_text, first_unit, last_text, last_unit, *_ = item
    if (unit := _get_unit(first_unit or last_unit, numbers.unit)) is None:
        first, last = (_convert_channel(text, None, numbers, is_literal) for text in (first_text, last_text))
    else:
        plan = numbers.require_plan()
        low, high = (
            Fraction(
                convert_to_hertz(Fraction(text), _get_unit(name, None) or unit) - plan.origin_hz, plan.unit_hz
            )
            for text, name in ((first_text, first_unit), (last_text, last_unit))
        )
        first, last = max(ceil(low), 0), min(floor(high), limits.MAX_CHANNEL)
        if numbers.is_plan_assumed and low < high and first > last:
            plan.convert_distance(1)  # Raises the error that selects a finer unit.
    if first > last or not (numbers.is_kept(first) or any(True for _ in numbers.list_channels(first, last))):
        raise InputError(
            f"the range {first_text}-{last_text} is descending, or has no channel of the band plan"
        )
    return first, last


def _parse_row(text: str, numbers: NumberFormat, is_literal: bool) -> list[int | tuple[int, int]]:
    """A misread separator changes the row's length, which the rule refuses, so a comma is a separator."""
    text = _normalize_numbers(text)[0]
    items = []
    if numbers.comma in ("decimal", "thousands"):
        text = re.sub(r"[^ -]+", lambda part: resolve_number(part[0], numbers.comma), text)
    for part in _ROW_PART.findall(text):
        if (match := _ITEM.fullmatch(part)) is None or match[5]:
            raise InputError(f"{format_value(part)} is not a channel number, a frequency or a range")
        items.append(match.groups(""))
    if (unit := _find_default_unit(items, numbers)) != numbers.unit:
        numbers = replace(numbers, unit=unit)
    return [
        _convert_range(item, numbers, is_literal)
        if item[2]
        else _convert_channel(item[0], _get_unit(item[1], unit), numbers, is_literal)
        for item in items
    ]


def parse_table_fields(text: str, numbers: NumberFormat, cell_count: int) -> dict[str, object]:
    """Return `tuples`, and `ranges` if there are any, of "1 2; 3-5 4" or "(1,2), (3-5,4)"."""
    text = convert_full_width(text)
    rows = _BRACKETED_ROW.findall(text)
    if not rows or _BRACKETED_ROW.sub("", text).strip("[](),; \n"):
        rows = re.split(r"[;|\n]", text)
    rows = list(filter(str.strip, rows))
    if len(rows) > limits.MAX_TUPLE_COUNT:
        raise InputError(f"tuples has {len(rows)} rows; the limit is {limits.MAX_TUPLE_COUNT}")
    tuples: list[object] = []
    ranges: list[object] = []
    for row in rows:
        with prefix_errors(_describe_field("a row of tuples", row)):
            items = _parse_row(row, numbers, text.startswith("["))
        if not (range_count := sum(isinstance(item, tuple) for item in items)):
            tuples.append(items)
        elif cell_count == 1 and range_count == len(items):
            ranges += [[item] for item in items]
        else:
            ranges.append([(item, item) if isinstance(item, int) else item for item in items])
    return {"tuples": tuples, "ranges": ranges} if ranges else {"tuples": tuples}


def split_cell_names(text: str, known_names: Container[str] = ()) -> list[str]:
    """Split a list of cell names. A name in `known_names` may contain full-width separators."""
    names: list[str] = []
    for part in map(str.strip, re.split(r"[,;\n]", text)):
        names += [part] if part in known_names else re.split(f"[{_NAME_SEPARATORS}]", part)
    return [name.strip() for name in names if name.strip()]


def split_operator_names(text: str) -> list[str]:
    return re.findall(r"[^\s,;|]+", convert_full_width(text))


def build_relation(
    type_name: str,
    cells: Iterable[str],
    parameters: Mapping[str, str],
    numbers: NumberFormat = CHANNEL_NUMBERS,
    units: Mapping[str, FrequencyUnit] | None = None,
) -> dict[str, object]:
    """Return a rule or constraint as builtins, not yet validated. Empty `parameters` are left out.

    `units` has the unit of each parameter whose column names one.
    """
    keyword, cells = normalize_keyword(type_name), list(cells)
    tag = _TYPE_ALIASES.get(keyword, keyword)
    fields: dict[str, object] = {"type": tag, "cells": cells}
    for name, text in parameters.items():
        if not text:
            continue
        column = replace(numbers, unit=units[name]) if units and name in units else numbers
        if name == "distance" and RULE_TYPES.get(tag) is Offset:
            fields |= _parse_offset(text, parameters.get("direction", ""), column)
        elif name == "distance":
            fields[name] = parse_distance(
                text, column, floor if RULE_TYPES.get(tag) is MaxSeparation else ceil
            )
        elif name == "direction":
            fields.setdefault(name, text)
        elif RULE_PARAMETERS[name] is int:
            fields[name] = parse_integer(name, text)
        elif name == "receivers":
            fields[name] = receivers = split_cell_names(text, cells)
            fields["cells"] = cells + [cell for cell in dict.fromkeys(receivers) if cell not in cells]
        else:
            fields |= parse_table_fields(text, column, len(cells))
    if "ranges" in fields and tag == "allowed":
        raise InputError("tuples has a range, which only the type 'forbidden' takes; list each combination")
    return fields


def format_channels(channels: Iterable[int], plan: BandPlan | None = None) -> str:
    """Return text that `parse_channels` reads back: channel numbers, or with `plan` frequencies."""
    if plan is not None:
        return _format_frequencies(sorted(channels), plan)
    parts: list[str] = []
    for _, run in groupby(enumerate(sorted(channels)), key=lambda pair: pair[1] - pair[0]):
        values = [channel for _, channel in run]
        parts += [f"{values[0]}-{values[-1]}"] if len(values) > 2 else map(str, values)
    text = ",".join(parts)
    is_ambiguous = re.search("[0-9]{3}", text) or has_megahertz_reading(text, None)
    return text.replace(",", ", ") if is_ambiguous else text


def _format_frequencies(channels: list[int], plan: BandPlan) -> str:
    unit = plan.display_unit
    frequencies = list(map(plan.get_frequency, channels))
    parts = []
    start = 0
    while start < len(frequencies):
        stop = min(start + 2, len(frequencies))
        step = frequencies[stop - 1] - frequencies[start]
        while stop < len(frequencies) and frequencies[stop] - frequencies[stop - 1] == step:
            stop += 1
        first = format_decimal(frequencies[start], unit)
        if stop - start > 3:
            parts.append(
                f"{first}-{format_frequency(frequencies[stop - 1], unit)} step {format_frequency(step)}"
            )
            start = stop
        else:
            start += 1
            parts.append(first if start < len(frequencies) else f"{first} {unit}")
    return ", ".join(parts)


def describe_relation(relation: Rule, plan: BandPlan | None = None) -> str:
    """Return the type and parameters, such as "separation, distance 2", with `plan` as frequencies."""
    fields = msgspec.to_builtins(relation)
    parts = [fields.pop("type")]
    format_channel = str if plan is None else plan.format_channel
    for name, value in fields.items():
        if name == "distance" and plan is not None:
            parts.append(f"{name} {format_frequency(value * plan.unit_hz)}")
        elif isinstance(value, int | str):
            parts.append(f"{name} {value}")
        elif name == "receivers":
            parts.append(f"{name} {' '.join(value)}")
        elif name == "ranges":
            rows = "; ".join(
                " ".join("-".join(map(format_channel, dict.fromkeys(ends))) for ends in row)
                for row in value[:4]
            )
            parts.append(f"{name} {rows}" if len(value) <= 4 else f"{len(value)} rows of {name}")
        elif name != "cells" and (value or "ranges" not in fields):
            rows = "; ".join(" ".join(map(format_channel, row)) for row in value[:4])
            parts.append(f"{name} {rows}" if 0 < len(value) <= 4 else f"{len(value)} {name}")
    return ", ".join(parts)
