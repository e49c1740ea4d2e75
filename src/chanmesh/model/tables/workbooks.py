"""Reads the sheets of an .xlsx workbook as rows of text. Import it on demand: openpyxl is slow to load."""

import io
import re
import zipfile
from collections.abc import Collection, Iterator
from typing import Any
from xml.etree.ElementTree import Element

from openpyxl.packaging.relationship import get_dependents, get_rels_path
from openpyxl.reader.excel import ExcelReader
from openpyxl.xml.constants import SHARED_STRINGS, SHEET_MAIN_NS
from openpyxl.xml.functions import fromstring, iterparse

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.tables.csv_files import Record
from chanmesh.model.tables.sheets import Runs, SheetReader, parse_runs
from chanmesh.model.tables.text_styles import Stylesheet

_RECALCULATION_REQUEST = re.compile(rb"""fullCalcOnLoad=["'](?:1|true)""")
"""A library that cannot calculate sets this, and may store 0 for each formula. openpyxl always reports it."""
_STRICT_NAMESPACES = {
    b"http://purl.oclc.org/ooxml/spreadsheetml/main": SHEET_MAIN_NS.encode(),
    b"http://purl.oclc.org/ooxml/officeDocument/relationships": (
        b"http://schemas.openxmlformats.org/officeDocument/2006/relationships"
    ),
}
"""The namespaces of "Strict Open XML Spreadsheet", each with the transitional one that openpyxl reads."""


def _convert_strict_workbook(archive: zipfile.ZipFile) -> bytes:
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as converted:
        for name in dict.fromkeys(archive.namelist()):
            content = archive.read(name)
            for strict, transitional in _STRICT_NAMESPACES.items():
                content = content.replace(strict, transitional)
            converted.writestr(name, content)
    return output.getvalue()


def _parse_related_parts(archive: zipfile.ZipFile, part_name: str, kind: str) -> Iterator[Element]:
    """Yield the XML of each part of the type `kind`, such as "styles", that `part_name` refers to."""
    names = set(archive.namelist())
    if (path := get_rels_path(part_name)) in names:  # type: ignore[no-untyped-call]
        targets = (each.target for each in get_dependents(archive, path) if each.Type.endswith(f"/{kind}"))
        yield from (fromstring(archive.read(name)) for name in dict.fromkeys(targets) if name in names)


def _read_shared_strings(reader: Any, stylesheet: Stylesheet) -> list[str | Runs]:
    strings = []
    if (part := reader.package.find(SHARED_STRINGS)) is not None:
        with reader.archive.open(part.PartName[1:]) as source:
            for _, element in iterparse(source):
                if element.tag == f"{{{SHEET_MAIN_NS}}}si":
                    strings.append(parse_runs(element, stylesheet))
                    element.clear()
    return strings


def _read_package(reader: Any, sheet_names: Collection[str], is_calculated: bool) -> dict[str, list[Record]]:
    """`reader` loads only the list of sheets, so a part that holds no values cannot fail the workbook."""
    reader.read_manifest()
    reader.read_workbook()
    archive, parser = reader.archive, reader.parser
    relations = {sheet.name: parser.rels[sheet.id] for sheet in parser.sheets if sheet.id}
    paths = {title: each.target for title, each in relations.items() if each.Type.endswith("/worksheet")}
    if len(sheet_names or paths) > limits.MAX_SHEET_COUNT:
        raise InputError(f"the limit is {limits.MAX_SHEET_COUNT} sheets; select some with --sheet")
    for name in sheet_names:
        if name not in paths:
            raise InputError(
                f"unknown sheet {format_value(name)}; the sheets are {format_value(list(paths))}"
            )
    styles, theme = (
        next(_parse_related_parts(archive, parser.workbook_part_name, kind), Element(kind))
        for kind in ("styles", "theme")
    )
    stylesheet = Stylesheet(styles, theme)
    strings = _read_shared_strings(reader, stylesheet)
    sheets = {}
    for title in sheet_names or paths:
        with archive.open(paths[title]) as source:
            sheet = SheetReader(title, strings, stylesheet, reader.wb.epoch, is_calculated)
            sheets[title] = sheet.read_records(source, _parse_related_parts(archive, paths[title], "table"))
    return {title: records for title, records in sheets.items() if records}


def _read_sheets(content: bytes, sheet_names: Collection[str]) -> dict[str, list[Record]]:
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        size = sum(member.file_size for member in archive.infolist())
        if size > limits.MAX_WORKBOOK_BYTES:
            raise InputError(
                f"the workbook has {size} bytes unpacked; the limit is {limits.MAX_WORKBOOK_BYTES}"
            )
        root = b"".join(archive.read(name) for name in archive.namelist() if name.endswith("workbook.xml"))
        if any(namespace in root for namespace in _STRICT_NAMESPACES):
            content = _convert_strict_workbook(archive)
    reader = ExcelReader(io.BytesIO(content), read_only=True, data_only=True, keep_links=False)
    with reader.archive:
        return _read_package(reader, sheet_names, not _RECALCULATION_REQUEST.search(root))


def read_workbook(content: bytes, sheet_names: Collection[str]) -> dict[str, list[Record]]:
    """Return the rows of each sheet that has any, by title. Empty `sheet_names` select every sheet."""
    try:
        return _read_sheets(content, sheet_names)
    except InputError:
        raise
    except zipfile.BadZipFile as error:
        raise InputError(f"not a readable .xlsx workbook, or one with a password: {error}") from None
    except Exception as error:  # openpyxl passes on whatever zlib and the XML parser raise.
        raise InputError(
            f"not a readable .xlsx workbook: {error}; save it again as 'Excel Workbook (.xlsx)'"
        ) from None
