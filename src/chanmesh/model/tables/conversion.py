"""Turns tables into a change of the saved document."""

from collections.abc import Callable, Sequence

from msgspec.structs import asdict

from chanmesh.errors import InputError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.consent import keep_consent
from chanmesh.model.document import Document
from chanmesh.model.editing import CONSENT_SECTIONS, create_patch
from chanmesh.model.input_errors import MultipleInputErrors, list_errors
from chanmesh.model.notation import NumberFormat
from chanmesh.model.tables.entries import merge_tables
from chanmesh.model.tables.files import parse_files
from chanmesh.model.tables.headers import HeaderError, find_layout_name
from chanmesh.model.tables.reading import Table
from chanmesh.model.upload import Conversion, Upload


def build_replacement(
    saved: Document,
    tables: Sequence[Table],
    numbers: NumberFormat,
    check_channel_count: Callable[[int], None] = lambda channel_count: None,
) -> Document:
    """Return the document that has only the rows of `tables`."""
    document = merge_tables(Document(saved.operator, {}), tables, numbers, saved, check_channel_count)
    if not document.cells:
        raise InputError("--replace would remove every cell, because the files list none")
    return document


def convert_upload(
    upload: Upload,
    revision: int,
    saved: Document,
    plan: BandPlan | None,
    check_channel_count: Callable[[int], None],
) -> Conversion:
    """`saved` is the document of `revision`."""
    numbers, patch, replacement = NumberFormat(plan, comma=upload.layout.comma), None, None
    headers: list[str] = []
    notices: list[str] = []
    messages: list[str] = []
    try:
        tables, notices = parse_files(upload.files, upload.layout)
        headers = [] if upload.layout.cell else [text for table in tables for text in table.header.texts]
        if upload.replace:
            document = build_replacement(saved, tables, numbers, check_channel_count)
            patch = create_patch(saved, keep_consent(document, saved, CONSENT_SECTIONS))
            sections = asdict(document).items()
            replacement = {name: each for name, each in sections if name not in CONSENT_SECTIONS}
        else:
            patch = create_patch(saved, merge_tables(saved, tables, numbers, None, check_channel_count))
    except InputError as error:
        messages = list(map(str, list_errors(error)))
        headers += [
            text for each in list_errors(error) if isinstance(each, HeaderError) for text in each.texts
        ]
        if isinstance(error, MultipleInputErrors) and error.is_truncated:
            notices.append(f"The check ended after {len(messages)} errors")
    headers = list(filter(None, dict.fromkeys(headers)))
    candidates = (*upload.layout.ignored_columns, *upload.layout.columns)
    names = {header: name for header in headers if (name := find_layout_name(candidates, header))}
    return Conversion(revision, patch, tuple(messages), tuple(notices), tuple(headers), replacement, names)
