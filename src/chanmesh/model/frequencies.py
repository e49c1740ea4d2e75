"""Frequencies as exact decimal text and as integers of hertz. No floating-point number is involved."""

import re
from fractions import Fraction
from typing import Literal

from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value

FrequencyUnit = Literal["Hz", "kHz", "MHz", "GHz"]

UNIT_EXPONENTS: dict[FrequencyUnit, int] = {"Hz": 0, "kHz": 3, "MHz": 6, "GHz": 9}
UNITS_BY_FOLDED_NAME: dict[str, FrequencyUnit] = {unit.casefold(): unit for unit in UNIT_EXPONENTS}

ROUNDING_ERROR_HZ = Fraction(1, 100)
"""A spreadsheet's sums are off by far less than this, and no typed frequency has such a fraction."""

_FREQUENCY = re.compile(r"([0-9]{1,18}(?:\.[0-9]{1,18})?|\.[0-9]{1,18}) ?([kmg]?hz)")


def convert_to_hertz(number: Fraction | int, unit: FrequencyUnit) -> int:
    """Return `number` times `unit` in hertz. Raise `InputError` unless that is nearly an integer."""
    frequency_hz: Fraction = Fraction(number) * 10 ** UNIT_EXPONENTS[unit]
    if abs(frequency_hz - round(frequency_hz)) > ROUNDING_ERROR_HZ:
        raise InputError(f"{float(number)} {unit} is not a whole number of hertz")
    return round(frequency_hz)


def parse_frequency(text: str) -> int:
    """Return the hertz of `text`, such as "409.7625 MHz"."""
    match = _FREQUENCY.fullmatch(text.strip().casefold())
    if match is None:
        raise InputError(f"{format_value(text)} is not a frequency such as '409.7625 MHz'")
    return convert_to_hertz(Fraction(match[1]), UNITS_BY_FOLDED_NAME[match[2]])


def format_decimal(frequency_hz: int, unit: FrequencyUnit) -> str:
    """Return `frequency_hz` in `unit`, exactly, without trailing zeros and without the unit's name."""
    exponent = UNIT_EXPONENTS[unit]
    integer, fraction = divmod(abs(frequency_hz), 10**exponent)
    return f"{'-' * (frequency_hz < 0)}{integer}.{fraction:0{exponent}}".rstrip("0").rstrip(".")


def format_frequency(frequency_hz: int, unit: FrequencyUnit | None = None) -> str:
    """Return text such as "409.7625 MHz". `unit` defaults to the largest that is at most `frequency_hz`."""
    if unit is None:
        units = [name for name, exponent in UNIT_EXPONENTS.items() if 10**exponent <= abs(frequency_hz)]
        unit = units[-1] if units else "Hz"
    return f"{format_decimal(frequency_hz, unit)} {unit}"
