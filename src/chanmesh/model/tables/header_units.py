"""Reads the unit of a planner's own header, which can have a multiplier, as in "Spacing (x 200 kHz)"."""

import re
from fractions import Fraction

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.frequencies import UNIT_EXPONENTS, UNITS_BY_FOLDED_NAME, FrequencyUnit
from chanmesh.model.notation import NumberFormat, convert_full_width

_PREFIXES = {"kilo": "k", "mega": "m", "giga": "g", "千": "k", "仟": "k", "兆": "m", "吉": "g", "千兆": "g"}
_UNIT_WORD = re.compile(f"(?:({'|'.join(_PREFIXES)})[-_ ]?)?(?:hertz|赫兹?)")
_TIMES = "[x*\N{MULTIPLICATION SIGN}]"
_LETTER = r"[^\W\d_\u4e00-\u9fff]"
"""A letter of any alphabet. Chinese is left out, because it has no space before a unit."""
_UNIT = re.compile(r"[kmg]?hz(?![a-wyz])")
_FREQUENCY = re.compile(r"(?<![a-wyz0-9])([0-9]+(?:[.,][0-9]+)?)[ _-]*([kmg]?hz)")
_FACTOR = re.compile(
    rf"(?:(?<![a-y]){_TIMES}|hz\W*[/÷])[ _]*[0-9]|[0-9] ?{_TIMES}(?![a-z])|10 ?(?:\^|e[-+0-9]|[⁻¹²³⁴⁵⁶⁹])"
    r"|(?<![a-z])(?:ten|hundred|thousand|million)(?:th)?s?(?![a-z])|[十百千仟万亿兆吉毫][-_. ]*[kmg]?hz"
    rf"|(?:{_LETTER}[kmg]|(?![kmg]){_LETTER})hz|(?<!{_LETTER})(?:{_LETTER}|kilo|mega|giga)[-_. ]+hz"
)
_UNCONVERTED_UNIT = re.compile(
    r"ヘルツ|\u0433(?:\u0435\u0440)?\u0446|(?<![a-z])[kmg]?c/s|[(\[] ?(?:[千仟兆吉]+周?|[kmg]c) ?[)\]]"
)
"""Japanese, Russian, cycles per second, and a prefix alone."""
_PREFIX = "(?:[km](?:cs?|h)?|gh|kilo|mega|giga)\\.?"
_BRACKETED_PREFIX = re.compile(rf"[(\[] ?(?:in )?{_PREFIX} ?[)\]]")
_SCALED_DISTANCE = re.compile(rf"(?:^|[ _/,(\[-])(?:{_PREFIX}|g|'?000s?)[ )\]]*$")
"""A header that ends in a prefix without its unit, as "Spacing (K)" does."""
_ANY_UNIT = re.compile(f"hz|{_UNCONVERTED_UNIT.pattern}")
_WHOLE_UNIT = re.compile(
    r"(?<![a-z0-9])(?<![0-9][ _-])(?:[kmg]hz|(?<=[(\[])hz|(?<=in )hz|(?<=: )hz"
    r"|hz(?![ _-]*\w)|hz(?= ?[为作计表])|(?<=以)hz|(?<=以 )hz)(?![a-z])"
)
_STEP = re.compile(r"(?:steps|units|multiples) of [0-9.,]+ ?[kmg]?hz|in [0-9.,]+ ?[kmg]?hz (?:steps|units)")
_MAX_TITLE_LENGTH = 4096
_MAX_UNIT_LENGTH = 16
_MAX_STEP_HZ = 200_000_000
"""A frequency in a header names a band if it is above this, and otherwise may be the channels' width."""
_CYRILLIC_WORD = re.compile(r"[\u0430-\u044f]+")
_TITLE_SPELLINGS = {
    "ヘルツ": "hz",
    "キロhz": "khz",
    "メガhz": "mhz",
    "ギガhz": "ghz",
}
_CYRILLIC_UNIT = re.compile(
    r"(?:(?P<k>\u043a|кило)|(?P<m>\u043c|мега)|(?P<g>\u0433|гига))?\u0433(?:\u0435\u0440)?\u0446(?:\u0430\u0445|ы)?"
)
_NAME_WITH_UNIT = re.compile(
    r"(?i:sub-? ?ghz)|Gigahertz(?=[\w ]* (?:Ltd|Inc|Co|LLC|GmbH)\b)"
    r"|\bK\w+ C\w+ \(KC\)|\bM\w+ C\w+ \(MC\)|by C/S\b"
)
"""A band, a company, the initials of a name, or a call sign."""


def _normalize_header(header: str, max_length: int = limits.MAX_NAME_LENGTH) -> str:
    text = " ".join(convert_full_width(header[:max_length]).split())
    text = re.sub("(?<=[a-z])(?=[KMG]Hz)", " ", text).casefold()
    return _UNIT_WORD.sub(lambda match: f"{_PREFIXES.get(match[1], '')}hz", text)


def find_unit(header: str) -> FrequencyUnit | None:
    """Return the unit that `header` names, unless it names several, or that unit is part of a frequency."""
    text = _FREQUENCY.sub("", _normalize_header(header))
    units = set(_UNIT.findall(text))
    return UNITS_BY_FOLDED_NAME[units.pop()] if len(units) == 1 else None


def mentions_unit(text: str, counts_frequency: bool = False) -> bool:
    """Return whether `text` has a unit in any spelling, by default apart from a frequency such as "2 MHz"."""
    text = _normalize_header(text)
    return bool(_ANY_UNIT.search(text if counts_frequency else _FREQUENCY.sub("", text)))


def is_unit_label(text: str) -> bool:
    """Return whether `text` is only a unit, as in "MHz" or "(kHz)"."""
    return bool(_UNIT.fullmatch(_normalize_header(text).strip("()[] ")))


def is_unit_text(text: str) -> bool:
    """Return whether the field `text` is only a unit, in any spelling, such as "kilohertz" or "in MHz"."""
    if len(text) > _MAX_UNIT_LENGTH:
        return False
    text = _normalize_title(text).strip("()[] .").removeprefix("in ")
    return bool(_UNIT.fullmatch(text) or _UNCONVERTED_UNIT.fullmatch(text) or re.fullmatch("[km]c", text))


def _normalize_title(title: str) -> str:
    """Like `_normalize_header`, without names that resemble a unit, and with units in Latin letters."""

    def transliterate_unit(word: re.Match[str]) -> str:
        unit = _CYRILLIC_UNIT.fullmatch(word[0])
        return f"{unit.lastgroup or ''}hz" if unit else word[0].replace("\u0446", "")

    title = title[:_MAX_TITLE_LENGTH]
    text = _normalize_header(title if title.isupper() else _NAME_WITH_UNIT.sub("", title), _MAX_TITLE_LENGTH)
    for spelling, unit in _TITLE_SPELLINGS.items():
        text = text.replace(spelling, unit)
    return _CYRILLIC_WORD.sub(transliterate_unit, text)


def _convert_to_hertz(frequency: re.Match[str]) -> Fraction:
    exponent = UNIT_EXPONENTS[UNITS_BY_FOLDED_NAME[frequency[2]]]
    return Fraction(frequency[1].replace(",", ".")) * Fraction(10) ** exponent


def states_unit(title: str, counts_step: bool) -> bool:
    """Return whether the prose `title` has a unit that is no part of a name or a frequency."""
    text = _normalize_title(title)
    return bool(
        _WHOLE_UNIT.search(text) or _UNCONVERTED_UNIT.search(text) or (counts_step and _STEP.search(text))
    )


def states_step(header: str) -> bool:
    """Return whether `header` has a frequency, which `check_multiplier` compares with the plan's unit."""
    return bool(_FREQUENCY.search(_normalize_header(header)))


def list_bands(header: str) -> list[Fraction]:
    """Return the hertz of each band that `header` names, as "6 GHz channels" does."""
    frequencies = map(_convert_to_hertz, _FREQUENCY.finditer(_normalize_header(header)))
    return [frequency_hz for frequency_hz in frequencies if frequency_hz > _MAX_STEP_HZ]


def check_multiplier(header: str, column: str, numbers: NumberFormat) -> None:
    """Refuse a `header` whose unit or multiplier would be lost if `column` were read with `numbers`."""
    text = _normalize_header(header)
    frequency, has_factor = _FREQUENCY.search(text), _UNIT.search(text) and _FACTOR.search(text)
    has_prefix = _BRACKETED_PREFIX.search(text) or (column == "distance" and _SCALED_DISTANCE.search(text))
    if column == "distance" and frequency is None:
        has_factor = has_factor or _FACTOR.search(text)
    if not has_factor and numbers.unit is None and (has_prefix or mentions_unit(header)):
        raise InputError(
            f"the header {format_value(header)} does not name exactly one unit of Hz, kHz, MHz and GHz; "
            f"rename it, as in '{column} (MHz)'"
        )
    if frequency is None or find_unit(header):
        is_exact = not has_factor
    elif column == "distance":
        plan = None if numbers.is_plan_assumed else numbers.plan
        is_exact = numbers.unit is None and (plan is None or plan.unit_hz == _convert_to_hertz(frequency))
    else:
        is_band_name = numbers.unit or re.search(r"[^\W_]", text[frequency.end() :])  # "900 MHz channels"
        is_exact = bool(is_band_name) and not has_factor
    if not is_exact:
        raise InputError(
            f"the header {format_value(header)} has a multiplier, which cannot be applied to {column}; "
            "convert the values to channel numbers or to one unit, and rename the header"
        )
