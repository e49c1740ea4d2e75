"""Reads and writes CSV text."""

import codecs
import csv
import io
import re
from collections.abc import Iterable, Iterator, Sequence
from decimal import Decimal
from typing import Self

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.tables.names import describe_conversion

DELIMITERS = ",;\t|"

Record = tuple[int, list[str]]
"""The number of a row that is not empty, from 1, and its fields."""

_MONTHS = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec"
_CONVERTED_WORD = re.compile(rf"true|false|({_MONTHS})[a-z]*[-/. ]*[0-9].*", re.IGNORECASE)
_TEXT_FORMULA = re.compile(r'="((?:[^"]|"")*)"')
_BYTE_ORDER_MARKS = {
    codecs.BOM_UTF8: "UTF-8",
    codecs.BOM_UTF32_LE: "UTF-32",
    codecs.BOM_UTF32_BE: "UTF-32",
    codecs.BOM_UTF16_LE: "UTF-16",
    codecs.BOM_UTF16_BE: "UTF-16",
}
_EMBEDDED_FORMULA_START = re.compile(r'(?<=;)(?=[\s"]*[-=+@])')


class EscapedText(str):
    """Text that had the apostrophe of `escape_text`, so that no spreadsheet has converted it."""


FAINT_TEXT = "text in the colour of its background"
CONDITIONAL_PREFIX = "a conditional format that can give it "


class StyledText(str):
    """A workbook's text with a `style` that changes what a person reads, such as "struck-through text"."""

    style: str

    def __new__(cls, text: str, style: str) -> Self:
        styled = super().__new__(cls, text)
        styled.style = style
        return styled

    @property
    def may_be_faint(self) -> bool:
        return self.style == CONDITIONAL_PREFIX + FAINT_TEXT


def escape_text(text: str) -> str:
    """Prefix an apostrophe if a spreadsheet would read `text` as a formula, number, date or boolean."""
    is_plain = text[:1].isalpha() and not (_CONVERTED_WORD.fullmatch(text) or describe_conversion(text))
    return text if not text or is_plain else f"'{text}"


def unescape_text(text: str) -> str:
    """Remove surrounding whitespace, and the apostrophe of `escape_text` or an exporter's ="007"."""
    text = text.strip()
    if match := _TEXT_FORMULA.fullmatch(text):
        return EscapedText(match[1].replace('""', '"').strip())
    return EscapedText(text[1:]) if text.startswith("'") and escape_text(text[1:]) == text else text


def _escape_embedded_formulas(text: str) -> str:
    """Insert an apostrophe after each semicolon of `text` that a formula follows."""
    return _EMBEDDED_FORMULA_START.sub("'", text)


def format_csv(header: Sequence[str], rows: Iterable[Sequence[str | int | Decimal]]) -> str:
    """A reader that splits at semicolons applies the quotes of the first field only, which starts its line.

    The first field of each row therefore keeps its semicolons unescaped, and still identifies the row.
    """
    output = io.StringIO()
    writer = csv.writer(output, quoting=csv.QUOTE_NONNUMERIC)
    for row in (header, *rows):
        fields = [escape_text(value) if isinstance(value, str) else value for value in row]
        fields[1:] = [
            _escape_embedded_formulas(each) if isinstance(each, str) else each for each in fields[1:]
        ]
        writer.writerow(fields)
    return output.getvalue()


def decode_csv(content: bytes, encoding: str) -> str:
    """A byte order mark overrides `encoding`."""
    encoding = next((name for mark, name in _BYTE_ORDER_MARKS.items() if content.startswith(mark)), encoding)
    try:
        text = content.decode(encoding)
    except UnicodeDecodeError as error:
        raise InputError(
            f"byte {error.start} is not valid {encoding}; save the file as 'CSV UTF-8', "
            "or pass its encoding, such as --encoding gbk, cp1252 or utf-16"
        ) from None
    except (LookupError, ValueError):
        raise InputError(f"--encoding is {encoding!r}; expected a text encoding such as gbk") from None
    try:
        text.encode()  # Codecs such as utf-7 and unicode_escape accept surrogates, which JSON cannot contain.
    except UnicodeEncodeError as error:
        line_number = len(text[: error.start + 1].splitlines())
        raise InputError(
            f"line {line_number}: {encoding} decodes to the surrogate U+{ord(text[error.start]):04X}, "
            "which is not a character; save the file as 'CSV UTF-8'"
        ) from None
    return text.removeprefix("\N{BYTE ORDER MARK}")


def _spans_rows(field: str, delimiter: str) -> bool:
    """Return whether both quotation marks around `field` stand alone in a column, in different lines."""
    if delimiter not in field or not ("\n" in field or "\r" in field):
        return False
    text = field.strip(" ")
    return {text[0], text[-1]} <= {delimiter, "\r", "\n"}


def read_records(text: str, delimiter: str, is_strict: bool) -> Iterator[Record]:
    """Yield the rows of `text`. With `is_strict`, a stray quotation mark is an error."""
    csv.field_size_limit(limits.MAX_DOCUMENT_BYTES)
    file = io.StringIO(text, newline="")
    number = 0
    try:
        reader = csv.reader(file, delimiter=delimiter, skipinitialspace=True, strict=is_strict)
        for number, record in enumerate(reader, 1):
            if is_strict and any(_spans_rows(field, delimiter) for field in record):
                raise InputError(
                    f"row {number}: a lone quotation mark, such as a ditto mark, makes the text up to the "
                    "next one a single value; remove both"
                )
            fields = [unescape_text(field) for field in record]
            if any(fields):
                yield number, fields
    except csv.Error as error:
        raise InputError(f"row {number + 1}: invalid CSV, check the quotation marks: {error}") from None
