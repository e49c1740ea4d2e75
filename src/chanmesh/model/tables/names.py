"""Refuses a new name that a spreadsheet or an exporter may have made of another one."""

import contextlib
import re
from collections.abc import Callable, Collection, Container, Iterable, Iterator
from datetime import date, timedelta
from functools import cached_property
from unicodedata import normalize

from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.keywords import is_placeholder

SERIAL_DATE_ORIGIN = date(1899, 12, 30)
"""A spreadsheet stores a date as the number of days since then."""

_MONTH_NAMES = """
    january february march april may june july august september october november december
    januar jänner februar märz mrz mai juni juli oktober dezember
    janvier février mars avril juin juillet août septembre octobre novembre décembre
    enero febrero marzo abril mayo junio julio agosto septiembre setiembre octubre noviembre diciembre
    janeiro fevereiro março maio junho julho setembro outubro dezembro gennaio maggio giugno luglio ottobre
    maart mrt mei maj mac ogos agustus desember disember ianuarie iunie iulie noiembrie
    styczeń luty kwiecień czerwiec lipiec sierpień wrzesień październik listopad grudzień
    leden únor březen duben květen červen čvn čvc srpen září říjen prosinec
    ocak şubat nisan haziran temmuz ağustos eylül ekim kasım aralık
    tammi helmi maalis huhti touko kesä heinä elo syys loka marras joulu március április május június július
    szeptember thg январь февраль март апрель май мая июнь июль август сентябрь октябрь ноябрь декабрь
    січень лютий березень квітень травень червень липень серпень вересень жовтень листопад грудень
    ιαν φεβ μαρ απρ μαϊ ιουν ιουλ αυγ σεπ οκτ νοε δεκ
"""  # noqa: RUF001
_MONTHS = {
    name[:length] for name in _MONTH_NAMES.split() for length in (3, 4, len(name)) if length <= len(name)
} | {"márc", "szept", "сент"}
_DAY_AND_WORD = re.compile(r"(?P<day>\d\d?)(?:[-./ ]+|\. ?)(?P<word>[^\d\s]+?)\.?(?:[-./ ]+\d\d(?:\d\d)?)?")
_WORD_AND_YEAR = re.compile(r"(?P<word>[^\d\s]+?)\.?[-./ ]+(?P<day>\d\d)")
_NUMERIC_DATE = re.compile(
    r"(?:(?:19|20)\d\d(?P<a>[-./]) ?[01]?\d(?P=a) ?[0-3]?\d\.?"
    r"|[0-3]?\d(?P<b>[-./]) ?[0-3]?\d(?P=b) ?(?:19|20)\d\d)(?:[ T]\d\d?:.*)?"
    r"|(?:\d+ ?[年년] ?)?\d\d? ?[月월] ?\d\d? ?[日일]|\d+ ?[年년] ?\d\d? ?[月월]"
    r"|\d+:\d\d:\d\d(?: [AP]M)?"
)
_SCIENTIFIC_NUMBER = re.compile(r"\d(?:[.,]\d+)?E[-+]\d\d+", re.IGNORECASE)
_FORMULA_OR_COMMENT = re.compile(r"=.+|#(?!\s*\d).*|//.*|Err:\d+", re.DOTALL)
_SHORT_DATE = re.compile(r"(\d{1,4})[-./](\d\d?)(?:[-./](\d{1,4}))?")
_NUMBER = re.compile(r"[-+]?[0-9]+(?:[.,][0-9]*)?(?:e[-+]?[0-9]{1,2})?", re.IGNORECASE)
_GROUPED_NUMBER = re.compile(r"[0-9]{1,3}(?:[.,'\s][0-9]{3})+")
_LEGACY_ENCODINGS = ("cp1252", "latin-1", "cp1250", "cp1251", "mac-roman", "cp437", "gbk", "cp932", "cp949")


def _is_date(name: str) -> bool:
    match = _DAY_AND_WORD.fullmatch(name) or _WORD_AND_YEAR.fullmatch(name)
    if match is None or match["word"].casefold() not in _MONTHS:
        return bool(_NUMERIC_DATE.fullmatch(name))
    # A spreadsheet writes no month in capitals, and no day above 31.
    return not match["word"].isupper() and (match.re is _WORD_AND_YEAR or int(match["day"]) <= 31)


def _is_misdecoded(name: str) -> bool:
    """Return whether `name` is UTF-8 text that was read as Western European, or has lost characters."""
    for encoding in ("cp1252", "latin-1") if not name.isascii() else ():
        with contextlib.suppress(UnicodeError):
            return bool(name.encode(encoding).decode())
    return "\N{REPLACEMENT CHARACTER}" in name or "??" in name


def is_scientific_number(name: str) -> bool:
    return bool(_SCIENTIFIC_NUMBER.fullmatch(name))


def describe_conversion(name: str) -> str:
    """Return why `name` looks like no name that a person has typed, or ""."""
    if is_scientific_number(name) or _is_date(name[:64]):
        return "the spreadsheet seems to have converted a name to scientific notation or a date"
    if _FORMULA_OR_COMMENT.fullmatch(name):
        return "it looks like a formula, an error value or a row that is commented out"
    if is_placeholder(name):
        return "it looks like an exporter's mark for an empty field"
    if _is_misdecoded(name):
        return "it seems to have been saved or read in the wrong encoding"
    return ""


def _fold_name(name: str) -> str:
    """Return a key that is equal for the forms that a spreadsheet gives one number, boolean or text."""
    name = " ".join(normalize("NFKC", name).strip("#'\"").split())
    if _NUMBER.fullmatch(name):
        return f"{float(name.replace(',', '.')):.14e}"
    return name.casefold() if name.casefold() in ("true", "false") else name


def _iterate_converted_keys(name: str) -> Iterator[str]:
    """Yield the keys of what the saved `name` can become."""
    yield _fold_name(name)
    if _GROUPED_NUMBER.fullmatch(name):
        yield _fold_name(re.sub(r"\D", "", name))
    if (match := _SHORT_DATE.fullmatch(name)) and not 100 <= int(match[1]) < 1900:
        numbers = list(filter(None, match.groups()))
        yield from (f"\0day {number}" for number in numbers)
        yield f"\0date {sorted(numbers)}"
    for encoding in _LEGACY_ENCODINGS if not name.isascii() else ():
        yield _fold_name(name.encode().decode(encoding, "replace"))
        encoded = name.encode(encoding, "replace")
        yield from (_fold_name(encoded.decode(other, "replace")) for other in (encoding, "utf-8", "cp1252"))


def _iterate_keys(name: str) -> Iterator[str]:
    """Yield the keys of the names that `name` can be a form of."""
    yield _fold_name(name)
    if match := _DAY_AND_WORD.fullmatch(name) or _WORD_AND_YEAR.fullmatch(name):
        # `_MONTHS` has only some languages, and no script after Cyrillic. East Asian months are numbers.
        is_other_script = any(each > "\u052f" and not "\u2e80" <= each <= "\ud7ff" for each in name)
        if is_other_script or match["day"].startswith("0"):
            yield f"\0day {int(match['day'])}"
    elif (match := _SHORT_DATE.fullmatch(name.removesuffix("."))) and re.search(r"\b0|\.$", name):
        yield f"\0date {sorted(str(int(number)) for number in match.groups() if number)}"
    elif re.fullmatch("4[0-9]{4}", name):
        stored = SERIAL_DATE_ORIGIN + timedelta(days=int(name))
        yield f"\0date {sorted((str(stored.month), str(stored.day)))}"


class NameChecker:
    """Checks the names of one kind, such as cells, against the saved ones."""

    def __init__(self, saved_names: Collection[str], list_names: Callable[[], Iterable[str]]) -> None:
        """`list_names` returns the names that the tables have."""
        self._saved_names, self._list_names = saved_names, list_names

    @cached_property
    def _absent_names(self) -> dict[str, str]:
        """The saved names that the tables lack, by the keys of their converted forms."""
        listed: Container[str] = set(self._list_names())
        absent = (name for name in self._saved_names if name not in listed)
        return {key: name for name in absent for key in _iterate_converted_keys(name)}

    def check_name(self, column: str, name: str, escaped: str = "") -> None:
        """Refuse `name` unless it is saved or plausible. `escaped` is the text that would keep it."""
        if name in self._saved_names:
            return
        cause = describe_conversion(name)
        for key in () if cause else _iterate_keys(name):
            if saved_name := self._absent_names.get(key):
                cause = f"a spreadsheet may have converted the saved name {format_value(saved_name)} to it"
        if cause:
            raise InputError(
                f"{column} is {format_value(name)}: {cause}; format the column as text and retype it, "
                f"delete the row, or write {escaped or chr(39) + name} for that name"
            )
