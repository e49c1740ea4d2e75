"""Decides whether a comma or a space between digits separates two numbers, or refuses the text.

It can also group thousands, and a comma can be a decimal mark.
"""

import re
from itertools import pairwise
from typing import Literal

from chanmesh.errors import InputError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.diagnostics import format_value

CommaMeaning = Literal["list", "decimal", "thousands"]

RASTER_HZ = 25
"""Every common channel raster, down to 3.125 kHz, is a multiple of this."""
MIN_MOBILE_BAND_MHZ = 26
"""From there to 99.99 MHz, a frequency with a decimal comma has the form of a list of two channels."""
WIFI_CHANNELS = range(36, 65, 4)
"""Two of these are a list, such as "36,40"."""

_SHORT_PAIR = re.compile(r"(?<![-0-9.,])([1-9][0-9]?),([0-9][0-9]?)(?![-0-9.]|,[0-9])")
_COMMA_RUN = re.compile(r"(?<![0-9.])[0-9]++(?:,[0-9]++)++")
_SPACE_RUN = re.compile(r"(?<![0-9.])[0-9]++(?: [0-9]++)++")
_NUMBER = re.compile(r"[0-9]+(?:\.[0-9]+)?")
_MALFORMED = re.compile(r"-[0-9.]++-|\.[0-9]++\.")


def _is_ascending(text: str) -> bool:
    return all(first < second for first, second in pairwise(map(float, _NUMBER.findall(text))))


def _join_thousands(groups: list[str]) -> list[str]:
    """Return the numbers that `groups` spell with thousands separators, or [] if they spell none."""
    numbers: list[list[str]] = []
    for group in groups:
        if len(group) == 3 and numbers:
            numbers[-1].append(group)
        elif len(group) > 3 or group[0] == "0":
            return []
        else:
            numbers.append([group])
    return ["".join(number) for number in numbers] if all(len(number) > 1 for number in numbers) else []


def _is_one_number(groups: list[str]) -> bool:
    """Return whether `groups` have a leading zero, and are too few for two numbers."""
    is_padded = any(group[0] == "0" for group in groups)
    return is_padded and len(_join_thousands(groups)) == 1 and sum(map(len, groups)) < 12


def _may_be_padded_list(groups: list[str], is_frequency: bool) -> bool:
    """Return whether `groups` can be channels of three digits each, as "101 087 093" can."""
    return not is_frequency and all(len(group) == 3 and group != "000" for group in groups)


def _is_decimal(groups: list[str], is_frequency: bool) -> bool:
    """Return whether `groups` can be a decimal fraction, unlike the ascending pairs "1,6" and "3550,3560"."""
    if len(groups) != 2 or (len(groups[0]) > 1 and groups[0][0] == "0"):
        return False
    first, second = groups
    if second[0] == "0" or float(first) >= float(second):
        return True
    return is_frequency if len(second) < 3 else len(first) < max(len(second), 4)


def has_megahertz_reading(text: str, plan: BandPlan | None) -> bool:
    """Return whether a pair in `text`, as MHz, is in `plan`, or without a plan in the mobile bands."""
    return any(
        int(whole) >= MIN_MOBILE_BAND_MHZ and not {int(whole), int(fraction)}.issubset(WIFI_CHANNELS)
        if plan is None
        else plan.find_channel(int(whole + fraction.ljust(6, "0"))) is not None
        for whole, fraction in _SHORT_PAIR.findall(text)
    )


def _apply_comma_meaning(run: str, comma: CommaMeaning | None, is_frequency: bool = True) -> str:
    """Rewrite `run` if `comma` states its meaning, or if it has one reading only."""
    groups = run.split(",")
    if comma == "list":
        return ";".join(groups)
    if comma == "decimal":
        if len(groups) > 2:
            raise InputError(
                f"{format_value(run)} has more than one decimal comma; separate numbers with ';'"
            )
        return ".".join(groups)
    if comma == "thousands" and len(_join_thousands(groups)) != 1:
        raise InputError(
            f"the commas of {format_value(run)} do not group thousands; separate numbers with ';'"
        )
    is_grouped = len(groups) > 2 and _is_one_number(groups) and not _may_be_padded_list(groups, is_frequency)
    if comma == "thousands" or is_grouped:
        return "".join(groups)
    return groups[0] if groups[1:] == ["00"] else run


def _join_padded_groups(match: re.Match[str], is_frequency: bool = True) -> str:
    groups = match[0].split(" ")
    return (
        "".join(groups)
        if _is_one_number(groups) and not _may_be_padded_list(groups, is_frequency)
        else match[0]
    )


def _find_other_readings(text: str, is_frequency: bool) -> list[str]:
    """Return the plausible readings of `text` in which a comma or a space is a part of a number."""
    is_ascending_list = not is_frequency and _is_ascending(text)

    def rewrite_run(match: re.Match[str], is_grouping: bool) -> str:
        run, groups = match[0], re.split("[, ]", match[0])
        is_beside_range = "-" in match.string[max(match.start() - 1, 0) : match.end() + 1]
        if is_ascending_list and is_beside_range and not _is_one_number(groups):
            return run  # "100-110,120"
        if not is_grouping:
            return ".".join(groups) if _is_decimal(groups, is_frequency) else run
        if not (numbers := _join_thousands(groups)):
            return run
        is_off_raster = len(groups) == len(groups[0]) == 3 and int(groups[2]) % RASTER_HZ != 0
        if (is_off_raster or len(groups) > 3) and _is_ascending(run):
            return run  # "149,153,157"
        return "; ".join(numbers)

    decimal = _COMMA_RUN.sub(lambda match: rewrite_run(match, False), text)
    grouped = _COMMA_RUN.sub(lambda match: rewrite_run(match, True), text)
    grouped = _SPACE_RUN.sub(lambda match: rewrite_run(match, True), grouped)
    return [reading for reading in (decimal, grouped) if reading != text and not _MALFORMED.search(reading)]


def resolve_list(text: str, comma: CommaMeaning | None, is_frequency: bool) -> str:
    """Return `text` such that every comma and space separates two numbers.

    Raise `InputError`, with every reading, if there are several. With `is_frequency`, "36,40" has two.
    """
    text = _COMMA_RUN.sub(lambda match: _apply_comma_meaning(match[0], comma, is_frequency), text)
    text = _SPACE_RUN.sub(lambda match: _join_padded_groups(match, is_frequency), text)
    if readings := _find_other_readings(text, is_frequency):
        readings.append(re.sub("(?<=[0-9])[, ](?=[0-9])", ", ", text))
        choices = " or ".join(format_value(reading)[1:-1] for reading in readings)
        option = ", or state the comma's meaning with --comma" if _COMMA_RUN.search(text) else ""
        raise InputError(f"it has {len(readings)} readings; write {choices}{option}")
    return text


def resolve_number(text: str, comma: CommaMeaning | None) -> str:
    """Return `text`, which holds one number, without a decimal comma and thousands separators."""

    def rewrite_run(match: re.Match[str]) -> str:
        if comma in ("decimal", "thousands"):
            return _apply_comma_meaning(match[0], comma)
        groups = match[0].split(",")
        if len(groups) > 2:
            return _apply_comma_meaning(match[0], None)
        if _join_thousands(groups):
            raise InputError(
                f"it has 2 readings; write {'.'.join(groups)} or {''.join(groups)}, "
                "or state the comma's meaning with --comma"
            )
        return ".".join(groups)

    return _SPACE_RUN.sub(_join_padded_groups, _COMMA_RUN.sub(rewrite_run, text))
