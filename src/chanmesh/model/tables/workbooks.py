"""Reads the sheets of an .xlsx workbook as rows of text. Import it on demand: openpyxl is slow to load."""

import io
import re
import warnings
import zipfile
from collections.abc import Collection, Iterable, Iterator
from contextlib import closing
from functools import cache
from typing import Any

import openpyxl
from openpyxl.cell.read_only import EMPTY_CELL
from openpyxl.utils import column_index_from_string
from openpyxl.worksheet._reader import WorkSheetParser

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.tables.csv_files import Record, unescape_text
from chanmesh.model.tables.number_formats import format_number, format_text

UNCALCULATED = "#UNCALCULATED!"
"""Stands for a formula without a saved value, in the form of a spreadsheet's error values."""
_MERGED_RANGE = re.compile(rb"""<(?:\w+:)?mergeCell\s+ref=["']([A-Z]+)(\d+):[A-Z]+(\d+)""")
_RECALCULATION_REQUEST = re.compile(rb"""fullCalcOnLoad=["'](?:1|true)""")
"""A library that cannot calculate sets this, and may store 0 for each formula. openpyxl always reports it."""


def _format_cell(cell: Any) -> str:
    value = cell.value
    if value is None:
        return ""
    if type(value) in (int, float):
        return format_number(value, cell.number_format)
    return format_text(unescape_text(str(value)), cell.number_format)


def _list_rows(sheet: Any) -> Iterator[tuple[Any, ...]]:
    sheet.reset_dimensions()  # Some programs save wrong dimensions, which would truncate the sheet.
    field_count = 0
    for cells in sheet.rows:
        field_count += len(cells) or 1
        if field_count > limits.MAX_SHEET_FIELD_COUNT:
            raise InputError(
                f"sheet {sheet.title!r} exceeds the limit of {limits.MAX_SHEET_FIELD_COUNT} fields"
            )
        yield cells


class _FormulaParser(WorkSheetParser):
    """openpyxl reads either formulas or values, and reports an absent value like an empty string."""

    def parse_cell(self, element: Any) -> dict[str, Any]:
        tags = {child.tag.rpartition("}")[2] for child in element}
        return {
            **super().parse_cell(element),
            "is_formula": "f" in tags,
            "has_value": bool(tags & {"v", "is"}),
        }


def _find_formulas(sheet: Any) -> dict[tuple[int, int], bool]:
    """Return, for the row and column of each formula of a sheet, whether it has a saved value."""
    with sheet._get_source() as source:
        return {
            (cell["row"], cell["column"]): cell["has_value"]
            for _, cells in _FormulaParser(source, sheet._shared_strings, data_only=True).parse()
            for cell in cells
            if cell["is_formula"]
        }


def _find_merged_ranges(sheet: Any) -> dict[int, list[tuple[int, int]]]:
    """Return (column index, last row) by first row. In read-only mode, openpyxl does not report them."""
    ranges: dict[int, list[tuple[int, int]]] = {}
    with sheet._get_source() as source:
        for column, first_row, last_row in _MERGED_RANGE.findall(source.read()):
            index = column_index_from_string(column.decode()) - 1
            ranges.setdefault(int(first_row), []).append((index, int(last_row)))
    return ranges


def _fill_merged_ranges(records: Iterable[Record], sheet: Any) -> Iterator[Record]:
    """Repeat the value of each merged range in its later rows. A workbook stores it only in the first."""
    ranges = _find_merged_ranges(sheet)
    active: dict[int, tuple[int, str]] = {}
    for number, fields in records:
        active = {index: entry for index, entry in active.items() if number <= entry[0]}
        for index, (_, value) in active.items():
            fields += [""] * (index + 1 - len(fields))
            fields[index] = value
        for index, last_row in ranges.get(number, ()):
            if index < min(len(fields), limits.MAX_COLUMN_COUNT):
                active[index] = (last_row, fields[index])
        yield number, fields


def _read_sheet(sheet: Any, is_calculated: bool) -> Iterator[Record]:
    get_formulas = cache(lambda: _find_formulas(sheet))

    def is_uncalculated(cell: Any) -> bool:
        if cell is EMPTY_CELL or cell.value or (is_calculated and cell.value is not None):
            return False
        has_value = get_formulas().get((cell.row, cell.column))
        return has_value is not None and not (has_value and is_calculated)

    for number, cells in enumerate(_list_rows(sheet), 1):
        fields = [UNCALCULATED if is_uncalculated(cell) else _format_cell(cell) for cell in cells]
        if any(fields):
            yield number, fields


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
    with closing(openpyxl.load_workbook(io.BytesIO(content), read_only=True, data_only=True)) as workbook:
        titles = [sheet.title for sheet in workbook.worksheets]
        if len(sheet_names or titles) > limits.MAX_SHEET_COUNT:
            raise InputError(f"the limit is {limits.MAX_SHEET_COUNT} sheets; select some with --sheet")
        for name in sheet_names:
            if name not in titles:
                raise InputError(f"unknown sheet {format_value(name)}; the sheets are {format_value(titles)}")
        sheets = {
            name: list(_fill_merged_ranges(_read_sheet(workbook[name], is_calculated), workbook[name]))
            for name in sheet_names or titles
        }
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
