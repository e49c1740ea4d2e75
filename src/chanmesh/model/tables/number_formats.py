"""Writes a workbook's number as its number format shows it, but without rounding.

The format is part of what the planner reads: it can add a unit, a sign, thousands separators, or the zeros of
a name such as 007.
"""

import re
from decimal import Decimal
from functools import lru_cache
from typing import NamedTuple

UNREADABLE = "#FORMAT!"
"""Stands for a value whose number format hides it, or has conditions or text between the digits."""

_TOKEN = re.compile(
    r"""(?P<separator>;)
    | (?P<condition>\[[<>=][^]]*\])
    | \[\$(?P<quoted_symbol>[^]-]*)[^]]*\]
    | (?P<padding>\[[^]]*\]|[_*].)
    | (?P<digits>(?:general|@|[0#?](?:[0#?,./]|\\?\ (?=[0#?]))*|\.[0#?]+,*)(?:e[-+][0#]+)?)
    | "(?P<quoted>[^"]*)" | \\?(?P<literal>.)""",
    re.IGNORECASE | re.VERBOSE,
)


class GroupedNumber(str):
    """A number whose commas come from its format, so that they are no decimal mark."""


class _Section(NamedTuple):
    prefix: str
    digits: str
    suffix: str


@lru_cache(maxsize=256)
def _parse_section(number_format: str, is_text: bool, is_zero: bool = False) -> _Section | None:
    """Return the section for text, zero or positive numbers, or None if the format is unreadable."""
    sections: list[list[str]] = [[""]]
    has_condition = False
    for token in _TOKEN.finditer(number_format):
        if token.lastgroup == "separator":
            sections.append([""])
        elif token.lastgroup == "digits":
            sections[-1] += [token[0], ""]
        elif token.lastgroup in ("quoted", "quoted_symbol", "literal"):
            sections[-1][-1] += token[token.lastgroup]
        has_condition |= token.lastgroup == "condition"
    if is_text and len(sections) == 4 and len(sections[3]) == 1:
        return None  # The format hides the text, or shows another one.
    if is_text:
        return _Section(*next((parts for parts in sections if parts[1:-1] == ["@"]), ("", "@", "")))
    if len(sections[0]) != 3 or (has_condition and any(parts != sections[0] for parts in sections)):
        return None
    if is_zero and len(sections) > 2 and "@" not in sections[2]:
        return _Section(*[*sections[2], "", ""][:3]) if len(sections[2]) <= 3 else None
    return _Section(*sections[0])


def format_text(text: str, number_format: str) -> str:
    section = _parse_section(number_format, True)
    if not text:
        return text
    if section is None:
        return UNREADABLE
    return f"{section.prefix}{text}{section.suffix}" if section.prefix or section.suffix else text


def format_number(value: float, number_format: str) -> str:
    section = _parse_section(number_format, False, value == 0)
    if section is None:
        return UNREADABLE
    if abs(value) >= 10**15:
        return f"{value:.14E}"  # The spreadsheet has dropped the further digits.
    prefix, digits, suffix = section
    if value == 0 and not digits.strip("#?,. "):
        return (
            f"{prefix}{suffix}".strip()
        )  # The format hides a zero, which a formula makes of an empty field.
    # A spreadsheet has 15 significant digits: 409.75 + 0.0125 is 409.7625 there.
    number = Decimal(f"{abs(value):.15g}")
    if re.search("[e/]", digits, re.IGNORECASE):
        digits = ""  # General, scientific notation and fractions only round.
    # Each trailing comma divides by 1,000.
    exponent = 2 * (prefix + suffix).count("%") - 3 * (len(digits) - len(digits.rstrip(",")))
    integer_digits, _, fraction_digits = digits.rstrip(",").partition(".")
    integer, _, fraction = f"{number.scaleb(exponent).normalize():f}".partition(".")
    if "," in integer_digits or " " in integer_digits:
        # The typed list "100,104" is stored as 100104 with this format, so the separators are significant.
        integer = f"{int(integer):,}"
    text = f"{integer.zfill(integer_digits.count('0'))}.{fraction.ljust(fraction_digits.count('0'), '0')}"
    text = f"{'-' + prefix.lstrip('+') if value < 0 else prefix}{text.rstrip('.')}{suffix}".strip()
    return GroupedNumber(text) if "," in integer else text
