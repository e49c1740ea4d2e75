"""Reads the sheets of an .xlsx workbook as rows of text. Import it on demand: openpyxl is slow to load."""

import io
import warnings
import zipfile
from collections.abc import Collection, Iterator
from contextlib import closing
from decimal import Decimal
from typing import Any

import openpyxl

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.tables.csv_files import Record, unescape_text

UNCALCULATED = "#UNCALCULATED!"
"""Stands for a formula without a saved value, in the form of a spreadsheet's error values."""


def _format_cell(cell: Any, formula_cell: Any) -> str:
    """Return the text of `cell`. `formula_cell` is the same cell, read with its formula."""
    value = cell.value
    if value is None:
        return UNCALCULATED if formula_cell.data_type == "f" and cell.data_type != "str" else ""
    if type(value) not in (int, float):
        return unescape_text(str(value))
    # A spreadsheet has 15 significant digits: 409.75 + 0.0125 is 409.7625 there.
    number = Decimal(f"{value:.15g}")
    # It stores the typed list "100,104" as 100104 with this format, so the separators are significant.
    return f"{number:,f}" if "#,#" in cell.number_format else f"{number:f}"


def _read_sheet(sheet: Any, formula_sheet: Any) -> Iterator[tuple[int, list[str]]]:
    for each in (sheet, formula_sheet):
        each.reset_dimensions()  # Some programs save wrong dimensions, which would truncate the sheet.
    for number, (cells, formula_cells) in enumerate(zip(sheet.rows, formula_sheet.rows, strict=True), 1):
        yield number, list(map(_format_cell, cells, formula_cells))


def _read_sheets(content: bytes, sheet_names: Collection[str]) -> dict[str, list[Record]]:
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        size = sum(member.file_size for member in archive.infolist())
    if size > limits.MAX_WORKBOOK_BYTES:
        raise InputError(f"the workbook has {size} bytes unpacked; the limit is {limits.MAX_WORKBOOK_BYTES}")
    with (
        closing(openpyxl.load_workbook(io.BytesIO(content), read_only=True, data_only=True)) as values,
        closing(openpyxl.load_workbook(io.BytesIO(content), read_only=True)) as formulas,
    ):
        titles = [sheet.title for sheet in values.worksheets]
        sheets: dict[str, list[Record]] = {}
        field_count = 0
        for name in dict.fromkeys(sheet_names or titles):
            if name not in titles:
                raise InputError(f"unknown sheet {format_value(name)}; the sheets are {format_value(titles)}")
            for number, fields in _read_sheet(values[name], formulas[name]):
                field_count += len(fields) or 1
                if field_count > limits.MAX_WORKBOOK_FIELD_COUNT:
                    raise InputError(
                        f"the sheets exceed the limit of {limits.MAX_WORKBOOK_FIELD_COUNT} fields"
                    )
                if any(fields):
                    sheets.setdefault(name, []).append((number, fields))
        return sheets


def read_workbook(content: bytes, sheet_names: Collection[str]) -> dict[str, list[Record]]:
    """Return the rows of each sheet that has any, by title. Empty `sheet_names` select every sheet."""
    try:
        with warnings.catch_warnings(action="ignore"):  # They concern features that saving would drop.
            return _read_sheets(content, sheet_names)
    except InputError:
        raise
    except Exception as error:  # openpyxl passes on whatever zipfile, zlib and the XML parser raise.
        raise InputError(f"not a readable .xlsx workbook, or one with a password: {error}") from None
