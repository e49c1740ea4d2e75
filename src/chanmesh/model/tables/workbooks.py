"""Reads the sheets of an .xlsx workbook as rows of text. Import it on demand: openpyxl is slow to load."""

import io
import re
import warnings
import zipfile
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import closing
from typing import Any

import numpy as np
import openpyxl
from openpyxl.cell.read_only import ReadOnlyCell
from openpyxl.cell.rich_text import CellRichText
from openpyxl.worksheet._reader import WorkSheetParser

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.tables.csv_files import Record, StyledText, unescape_text
from chanmesh.model.tables.number_formats import format_number, format_text
from chanmesh.model.tables.text_styles import CONDITIONAL_STYLE, changes_reading, describe_style

UNCALCULATED = "#UNCALCULATED!"
"""Stands for a formula without a saved value, in the form of a spreadsheet's error values."""
_RECALCULATION_REQUEST = re.compile(rb"""fullCalcOnLoad=["'](?:1|true)""")
"""A library that cannot calculate sets this, and may store 0 for each formula. openpyxl always reports it."""


class _SheetParser(WorkSheetParser):
    """openpyxl reads either formulas or values, and reports an absent value like an empty string.

    Its read-only sheets also omit runs of text, merged ranges and conditional formats, which this parser has.
    """

    def parse_cell(self, element: Any) -> dict[str, Any]:
        tags = {child.tag.rpartition("}")[2] for child in element}
        return {
            **super().parse_cell(element),
            "is_formula": "f" in tags,
            "has_value": bool(tags & {"v", "is"}),
        }


def _format_cell(cell: ReadOnlyCell, styles: dict[int, str]) -> str:
    """`styles` caches `describe_style` by the id of the cell's style."""
    value: Any = cell.value
    if value is None:
        return ""
    if type(value) in (int, float):
        text = format_number(value, cell.number_format)
    else:
        text = format_text(unescape_text(str(value)), cell.number_format)
    if isinstance(value, CellRichText):
        style = describe_style(cell)
    elif (style_id := cell._style_id) in styles:  # type: ignore[attr-defined]
        style = styles[style_id]
    else:
        style = styles[style_id] = describe_style(cell)
    return StyledText(text, style) if text and style else text


def _read_records(sheet: Any, parser: _SheetParser, is_calculated: bool) -> Iterator[Record]:
    field_count = 0
    styles: dict[int, str] = {}
    for number, cells in parser.parse():
        fields = [""] * max((cell["column"] for cell in cells), default=0)
        field_count += len(fields) or 1
        if field_count > limits.MAX_SHEET_FIELD_COUNT:
            raise InputError(
                f"sheet {sheet.title!r} exceeds the limit of {limits.MAX_SHEET_FIELD_COUNT} fields"
            )
        for cell in cells:
            is_formula, has_value = cell.pop("is_formula"), cell.pop("has_value")
            is_uncalculated = is_formula and not cell["value"] and not (has_value and is_calculated)
            fields[cell["column"] - 1] = (
                UNCALCULATED if is_uncalculated else _format_cell(ReadOnlyCell(sheet, **cell), styles)
            )
        if any(fields):
            yield number, fields


def _mark_conditional_styles(records: Sequence[Record], ranges: Sequence[Any]) -> None:
    is_covered = np.zeros((len(records), limits.MAX_COLUMN_COUNT), dtype=bool)
    numbers = [number for number, _ in records]
    for area in ranges:
        rows = slice(bisect_left(numbers, area.min_row), bisect_right(numbers, area.max_row))
        is_covered[rows, area.min_col - 1 : area.max_col] = True
    for (_, fields), flags in zip(records, is_covered, strict=True):
        for index, text in enumerate(fields[: limits.MAX_COLUMN_COUNT]):
            if text and flags[index]:
                fields[index] = StyledText(text, CONDITIONAL_STYLE)


def _fill_merged_ranges(records: Iterable[Record], ranges: Iterable[Any]) -> None:
    """Repeat the value of each merged range in its later rows. A workbook stores it only in the first."""
    ranges_by_row = defaultdict(list)
    for area in ranges:
        ranges_by_row[area.min_row].append((area.min_col - 1, area.max_row))
    active: dict[int, tuple[int, str]] = {}
    for number, fields in records:
        active = {index: entry for index, entry in active.items() if number <= entry[0]}
        for index, (_, value) in active.items():
            fields += [""] * (index + 1 - len(fields))
            fields[index] = value
        for index, last_row in ranges_by_row.get(number, ()):
            if index < min(len(fields), limits.MAX_COLUMN_COUNT):
                active[index] = (last_row, fields[index])


def _read_sheet(sheet: Any, is_calculated: bool) -> list[Record]:
    workbook = sheet.parent
    with sheet._get_source() as source:
        parser = _SheetParser(
            source,
            sheet._shared_strings,
            data_only=True,
            epoch=workbook.epoch,
            date_formats=workbook._date_formats,
            timedelta_formats=workbook._timedelta_formats,
            rich_text=True,
        )
        records = list(_read_records(sheet, parser, is_calculated))
    if conditional_ranges := [
        area
        for formatting in parser.formatting
        if any(
            rule.dxfId is not None and changes_reading(workbook._differential_styles[rule.dxfId])
            for rule in formatting.rules
        )
        for area in formatting.sqref.ranges
    ]:
        _mark_conditional_styles(records, conditional_ranges)
    _fill_merged_ranges(records, parser.merged_cells.mergeCell if parser.merged_cells else ())
    return records


def _read_sheets(content: bytes, sheet_names: Collection[str]) -> dict[str, list[Record]]:
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        size = sum(member.file_size for member in archive.infolist())
        if size > limits.MAX_WORKBOOK_BYTES:
            raise InputError(
                f"the workbook has {size} bytes unpacked; the limit is {limits.MAX_WORKBOOK_BYTES}"
            )
        is_calculated = not any(
            _RECALCULATION_REQUEST.search(archive.read(name))
            for name in archive.namelist()
            if name.endswith("workbook.xml")
        )
    workbook = openpyxl.load_workbook(io.BytesIO(content), read_only=True, data_only=True, rich_text=True)
    with closing(workbook):
        titles = [sheet.title for sheet in workbook.worksheets]
        if len(sheet_names or titles) > limits.MAX_SHEET_COUNT:
            raise InputError(f"the limit is {limits.MAX_SHEET_COUNT} sheets; select some with --sheet")
        for name in sheet_names:
            if name not in titles:
                raise InputError(f"unknown sheet {format_value(name)}; the sheets are {format_value(titles)}")
        sheets = {name: _read_sheet(workbook[name], is_calculated) for name in sheet_names or titles}
    return {name: records for name, records in sheets.items() if records}


def read_workbook(content: bytes, sheet_names: Collection[str]) -> dict[str, list[Record]]:
    """Return the rows of each sheet that has any, by title. Empty `sheet_names` select every sheet."""
    try:
        with warnings.catch_warnings(action="ignore"):  # They concern features that saving would drop.
            return _read_sheets(content, sheet_names)
    except InputError:
        raise
    except Exception as error:  # openpyxl passes on whatever zipfile, zlib and the XML parser raise.
        raise InputError(f"not a readable .xlsx workbook, or one with a password: {error}") from None
