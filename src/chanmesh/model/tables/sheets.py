"""Turns one worksheet into the text that a person sees, and marks each field that may be seen otherwise."""

import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from datetime import datetime
from functools import lru_cache
from typing import IO, Any, NamedTuple
from xml.etree.ElementTree import Element

import numpy as np
from openpyxl.styles.numbers import is_date_format
from openpyxl.utils.cell import range_boundaries
from openpyxl.utils.datetime import from_excel
from openpyxl.utils.escape import unescape
from openpyxl.worksheet._reader import WorkSheetParser
from openpyxl.xml.functions import iterparse

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.tables.csv_files import CONDITIONAL_PREFIX, EscapedText, Record, StyledText, unescape_text
from chanmesh.model.tables.number_formats import find_format_color, format_number, format_text
from chanmesh.model.tables.text_styles import BLACK, WHITE, Style, Stylesheet, is_true

UNCALCULATED = "#UNCALCULATED!"
"""Stands for a formula without a saved value, in the form of a spreadsheet's error values."""

_MAX_ROW_NUMBER, _MAX_COLUMN_NUMBER = 1 << 20, 1 << 14
_HIDING_STYLE = Style(number_format=";;;")
_DARK_TABLE_STYLE = re.compile("TableStyleDark[1-7]")
_LIGHT_HEADER_STYLE = re.compile("TableStyleLight([1-7]|1[5-9]|2[01])|TableStyleMedium2[2-8]|")
_PADDING_ZEROS = re.compile(r"(\.[0-9]*?)0+(?![0-9])")

Runs = tuple[tuple[str, Style], ...]
"""The parts of a text that has several fonts."""


class _Area(NamedTuple):
    """Inclusive bounds, from 1."""

    first_column: int
    first_row: int
    last_column: int
    last_row: int


def _parse_area(reference: str) -> _Area:
    bounds = zip(range_boundaries(reference), (1, 1, _MAX_COLUMN_NUMBER, _MAX_ROW_NUMBER), strict=True)
    return _Area(*(bound or default for bound, default in bounds))


def _decode_escapes(text: str) -> str:
    """Decode ST_Xstring, in which "_x000D_" is a carriage return. Each escape is a UTF-16 code unit."""
    if "_x" not in text:
        return text
    return unescape(text).encode("utf-16", "surrogatepass").decode("utf-16", "replace")


def parse_runs(element: Element, stylesheet: Stylesheet) -> str | Runs:
    """Return a shared or inline string, without its phonetic guide."""
    text = _decode_escapes(element.findtext("{*}t", ""))
    runs = []
    for run in element.iterfind("{*}r"):
        font = run.find("{*}rPr")
        # A run's font replaces that of its cell.
        style = Style() if font is None else Style(None, False, "").override(stylesheet.parse_font(font))
        runs.append((_decode_escapes(run.findtext("{*}t", "")), style))
    return ((text, Style()), *runs) if runs else text


_describe_effect = lru_cache(maxsize=1024)(Style.describe_effect)
_is_date_format = lru_cache(maxsize=256)(is_date_format)


def _describe_style(value: object, style: Style) -> str:
    if color := find_format_color(value, style.number_format or "General"):
        style = style.apply_format_color(color)
    if not isinstance(value, tuple):
        return _describe_effect(style)
    effects = (_describe_effect(style.override(font)) for text, font in value if text.strip())
    return next(filter(None, effects), "")


def _remove_padding(text: str) -> str:
    return _PADDING_ZEROS.sub(lambda match: match[1].rstrip("."), text.replace(",", ""))


def _may_change_reading(differential: Style, styles: Iterable[Style]) -> bool:
    """Return whether a conditional format can matter to a cell that has one of `styles`."""
    return differential.number_format is not None or any(
        style.override(differential).describe_effect() for style in styles
    )


class _Cells(NamedTuple):
    """The cells that have a value, in the order of their rows."""

    rows: list[int]
    columns: list[int]
    values: list[Any]
    styles: list[Style]


class SheetReader:
    """openpyxl parses the rows. Its sheets omit or reject much of what decides how they are shown."""

    def __init__(
        self,
        title: str,
        strings: Sequence[str | Runs],
        stylesheet: Stylesheet,
        epoch: datetime,
        is_calculated: bool,
    ) -> None:
        self._title, self._stylesheet, self._epoch = title, stylesheet, epoch
        self._is_calculated = is_calculated
        self._parser: Any = WorkSheetParser(None, strings, data_only=True, epoch=epoch)  # type: ignore[arg-type]
        self._cells = _Cells([], [], [], [])
        self._rows = self._columns = np.zeros(0, dtype=int)
        self._field_count = 0
        self._shows_zeros = True
        self._is_column_hidden = np.zeros(_MAX_COLUMN_NUMBER + 1, dtype=bool)
        self._merged_areas: list[_Area] = []
        self._conditional_areas: dict[Style, set[_Area]] = defaultdict(set)

    def _read_row(self, row: Element) -> None:
        elements = row.findall("{*}c")
        row[:] = elements
        strings = {}
        for element in elements:
            if (inline := element.find("{*}is")) is not None:
                strings[element] = parse_runs(inline, self._stylesheet)
                element.remove(inline)
        number, cells = self._parser.parse_row(row)
        self._field_count += max((cell["column"] for cell in cells), default=1)
        if self._field_count > limits.MAX_SHEET_FIELD_COUNT:
            raise InputError(
                f"sheet {self._title!r} exceeds the limit of {limits.MAX_SHEET_FIELD_COUNT} fields"
            )
        for element, cell in zip(elements, cells, strict=True):
            value: Any = strings.get(element, cell["value"])
            if value and element.get("t") == "str" and element not in strings:
                value = _decode_escapes(value)
            elif not value and element.find("{*}f") is not None:
                has_value = element in strings or element.find("{*}v") is not None
                value = value if has_value and self._is_calculated else UNCALCULATED
            if value is not None and value != "":
                self._cells.rows.append(number)
                self._cells.columns.append(cell["column"])
                self._cells.values.append(value)
                self._cells.styles.append(self._stylesheet.get_cell_style(cell["style_id"] or 0))

    def _read_conditional_format(self, element: Element) -> None:
        """A rule that refers to another sheet is in an extension, and has its style and its area inline."""
        areas = list(map(_parse_area, (element.get("sqref") or element.findtext("{*}sqref", "")).split()))
        for rule in element.iterfind("{*}cfRule"):
            styles = list(map(self._stylesheet.parse_differential_style, rule.iterfind("{*}dxf")))
            if style_id := rule.get("dxfId"):
                styles.append(self._stylesheet.get_differential_style(style_id))
            if not all(is_true(graphic.get("showValue", "1")) for graphic in rule):
                styles.append(_HIDING_STYLE)  # An icon or a bar replaces the number.
            for style in styles:
                self._conditional_areas[style].update(areas)

    def _read_elements(self, source: IO[bytes]) -> None:
        for _, element in iterparse(source):
            match element.tag.rpartition("}")[2]:
                case "row" if element.tag.endswith("/2006/main}row"):
                    self._read_row(element)
                case "conditionalFormatting":
                    self._read_conditional_format(element)
                case "mergeCell":
                    self._merged_areas.append(_parse_area(element.attrib["ref"]))
                case "sheetView":
                    self._shows_zeros &= is_true(element.get("showZeros", "1"))
                case "col" if is_true(element.get("hidden")) or float(element.get("width", 1)) == 0:
                    self._is_column_hidden[int(element.attrib["min"]) : int(element.attrib["max"]) + 1] = True
                case _:
                    continue
            element.clear()

    def _format_value(self, value: Any, style: Style) -> str:
        number_format = style.number_format or "General"
        if isinstance(value, str) and value == UNCALCULATED:
            return value
        if type(value) not in (int, float):
            text = "".join(text for text, _ in value) if isinstance(value, tuple) else str(value)
            text = unescape_text(text)
            return format_text(EscapedText(text) if style.has_apostrophe else text, number_format)
        if not _is_date_format(number_format):
            return format_number(value, number_format, self._shows_zeros)
        try:
            return str(from_excel(value, self._epoch))
        except (OverflowError, ValueError):
            return "#VALUE!"

    def _find_cells(self, areas: Iterable[_Area]) -> list[int]:
        """Return the index of each cell that is in one of `areas`."""
        is_covered = np.zeros(len(self._rows), dtype=bool)
        for area in areas:
            rows = slice(*np.searchsorted(self._rows, (area.first_row, area.last_row + 1)))
            is_covered[rows] |= (area.first_column <= self._columns[rows]) & (
                self._columns[rows] <= area.last_column
            )
        return list(map(int, np.flatnonzero(is_covered)))

    def _apply_table_styles(self, tables: Iterable[Element]) -> None:
        """White text is visible on the dark parts of a table's style, which the cells do not store."""
        areas = []
        for table in tables:
            area = _parse_area(table.attrib["ref"])
            name = "".join(info.get("name", "") for info in table.iterfind("{*}tableStyleInfo"))
            if _DARK_TABLE_STYLE.fullmatch(name):
                areas.append(area)
            elif not _LIGHT_HEADER_STYLE.fullmatch(name) and table.get("headerRowCount") != "0":
                areas.append(area._replace(last_row=area.first_row))
        styles = self._cells.styles
        for index in self._find_cells(areas):
            styles[index] = Style(background=(BLACK, WHITE)).override(styles[index])

    def _describe_condition(self, index: int, text: str, differential: Style) -> str:
        """Return what a conditional format can do to a cell. A workbook does not store if it applies."""
        value, style = self._cells.values[index], self._cells.styles[index].override(differential)
        if effect := _describe_style(value, style):
            return CONDITIONAL_PREFIX + effect
        is_icon = differential is _HIDING_STYLE and type(value) not in (int, float)
        if not is_icon and _remove_padding(self._format_value(value, style)) != _remove_padding(text):
            return "a conditional format that can hide it or show another value"
        return ""

    def _format_cells(self) -> list[str]:
        cells = self._cells
        texts = list(map(self._format_value, cells.values, cells.styles))
        effects = list(map(_describe_style, cells.values, cells.styles))
        for index in map(int, np.flatnonzero(self._is_column_hidden[self._columns])):
            effects[index] = "a hidden column"
        styles, check_count = set(cells.styles), 0
        for differential, areas in self._conditional_areas.items():
            indices = self._find_cells(areas) if _may_change_reading(differential, styles) else []
            if (check_count := check_count + len(indices) + len(styles)) > limits.MAX_SHEET_FIELD_COUNT:
                raise InputError(
                    f"sheet {self._title!r} exceeds the limit of {limits.MAX_SHEET_FIELD_COUNT} fields "
                    "under conditional formats; clear those formats"
                )
            for index in indices:
                effects[index] = effects[index] or self._describe_condition(index, texts[index], differential)
        return [
            StyledText(text, effect) if text and effect else text
            for text, effect in zip(texts, effects, strict=True)
        ]

    def _fill_merged_areas(self, records: Iterable[Record]) -> None:
        """Repeat the value of each merged range in its later rows. A workbook stores it only in the first."""
        areas_by_row = defaultdict(list)
        for area in self._merged_areas:
            areas_by_row[area.first_row].append((area.first_column - 1, area.last_row))
        active: dict[int, tuple[int, str]] = {}
        for number, fields in records:
            active = {index: entry for index, entry in active.items() if number <= entry[0]}
            for index, (_, value) in active.items():
                fields += [""] * (index + 1 - len(fields))
                fields[index] = value
            for index, last_row in areas_by_row.get(number, ()):
                if index < min(len(fields), limits.MAX_COLUMN_COUNT):
                    active[index] = (last_row, fields[index])

    def read_records(self, source: IO[bytes], tables: Iterable[Element]) -> list[Record]:
        """Return the rows of the sheet's XML `source`. `tables` are the sheet's formatted tables."""
        self._read_elements(source)
        self._rows, self._columns = (np.array(each, dtype=int) for each in self._cells[:2])
        self._apply_table_styles(tables)
        texts = self._format_cells()
        # LibreOffice keeps the values that a merged range covers.
        origins = {(area.first_row, area.first_column) for area in self._merged_areas}
        for index in self._find_cells(self._merged_areas):
            if (self._cells.rows[index], self._cells.columns[index]) not in origins:
                texts[index] = ""
        rows: dict[int, list[str]] = defaultdict(list)
        for number, column, text in zip(self._cells.rows, self._cells.columns, texts, strict=True):
            if text:
                rows[number] += [""] * (column - len(rows[number]))
                rows[number][column - 1] = text
        self._fill_merged_areas(rows.items())
        return list(rows.items())
