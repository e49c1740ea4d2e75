"""Writes a workbook's number as its number format shows it, but without rounding.

The format is part of what the planner reads: it can add a unit, a sign, thousands separators, or the zeros of
a name such as 007.
"""

import re
from decimal import Decimal
from functools import lru_cache
from typing import Any, NamedTuple

UNREADABLE = "#FORMAT!"
"""Stands for a value whose number format hides it, or has conditions or text between the digits."""

_TOKEN = re.compile(
    r"""(?P<separator>;)
    | (?P<condition>\[[<>=][^]]*\])
    | \[\$(?P<quoted_symbol>[^]-]*)[^]]*\]
    | \[(?P<color>[a-z]+\ ?[0-9]*)\]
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
    color: str = ""


@lru_cache(maxsize=256)
def _parse_section(number_format: str, sign: int | None) -> _Section | None:
    """Return the section for a number of that `sign`, or with None for text. None means it is unreadable."""
    sections: list[list[str]] = [[""]]
    colors = [""]
    has_condition = False
    for token in _TOKEN.finditer(number_format):
        if token.lastgroup == "separator":
            sections.append([""])
            colors.append("")
        elif token.lastgroup == "digits":
            sections[-1] += [token[0], ""]
        elif token.lastgroup == "color":
            colors[-1] = token["color"].casefold().replace(" ", "")
        elif token.lastgroup in ("quoted", "quoted_symbol", "literal"):
            sections[-1][-1] += token[token.lastgroup]
        has_condition |= token.lastgroup == "condition"
    if sign is None:
        if len(sections) == 4 and len(sections[3]) == 1:
            return None  # The format hides the text, or shows another one.
        for parts, color in zip(sections, colors, strict=True):
            if parts[1:-1] == ["@"]:
                return _Section(parts[0], "@", parts[2], color)
        return _Section("", "@", "")
    if has_condition and any(parts != sections[0] for parts in sections):
        return None
    index = {1: 0, -1: 1, 0: 2}[sign]
    if index >= len(sections) or "@" in sections[index]:
        index = 0
    color = "white" if has_condition and "white" in colors else colors[index]
    parts = sections[index]
    if len(parts) == 1:  # A text such as "yes" replaces the number. Only a zero may be left out.
        is_shown = parts[0].strip() or (sign == 0 and any(map(any, sections[:2])))
        return _Section(parts[0], "", "", color) if is_shown and not has_condition else None
    if sign < 0:
        parts = sections[0]  # Another section only has its own form of the sign.
    return _Section(parts[0], parts[1], parts[2], color) if len(parts) == 3 else None


def _get_sign(value: float) -> int:
    return (value > 0) - (value < 0)


def find_format_color(value: Any, number_format: str) -> str:
    """Return the colour that `number_format` gives `value`, such as "white", or ""."""
    section = _parse_section(number_format, _get_sign(value) if type(value) in (int, float) else None)
    return section.color if section else ""


def format_text(text: str, number_format: str) -> str:
    section = _parse_section(number_format, None)
    if not text:
        return text
    if section is None:
        return UNREADABLE
    return f"{section.prefix}{text}{section.suffix}" if section.prefix or section.suffix else text


def format_number(value: float, number_format: str, shows_zeros: bool = True) -> str:
    """`shows_zeros` is the sheet's option, which a format's section for zero overrides."""
    if value == 0 and not shows_zeros and number_format.count(";") < 2:
        return ""
    section = _parse_section(number_format, _get_sign(value))
    if section is None:
        return UNREADABLE
    if abs(value) >= 10**15:
        return f"{value:.14E}"  # The spreadsheet has dropped the further digits.
    prefix, digits, suffix, _ = section
    # The format may hide a zero, which a formula makes of an empty field.
    if not digits or (value == 0 and not digits.strip("#?,. ")):
        return f"{prefix}{suffix}".strip()
    # A spreadsheet has 15 significant digits: 409.75 + 0.0125 is 409.7625 there.
    number = Decimal(f"{abs(value):.15g}")
    if re.search("[e/]", digits, re.IGNORECASE):
        digits = ""  # General, scientific notation and fractions only round.
    # Each trailing comma divides by 1,000.
    exponent = 2 * (prefix + suffix).count("%") - 3 * (len(digits) - len(digits.rstrip(",")))
    integer_digits, _, fraction_digits = digits.rstrip(",").partition(".")
    integer, _, fraction = f"{number.scaleb(exponent).normalize():f}".partition(".")
    if ("," in integer_digits or " " in integer_digits) and not fraction_digits:
        # The typed list "100,104" is stored as 100104 with this format, so the separators are significant.
        integer = f"{int(integer):,}"
    text = f"{integer.zfill(integer_digits.count('0'))}.{fraction.ljust(fraction_digits.count('0'), '0')}"
    text = f"{'-' + prefix.lstrip('+') if value < 0 else prefix}{text.rstrip('.')}{suffix}".strip()
    return GroupedNumber(text) if "," in integer else text
