"""Turns CSV text or a workbook's sheet into a table: rows of text by column, not yet parsed."""

import re
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import chain, takewhile, zip_longest

from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.frequencies import FrequencyUnit
from chanmesh.model.input_errors import ErrorCollector, list_errors
from chanmesh.model.notation import convert_full_width, has_unit
from chanmesh.model.parsing import check_entry_count, prefix_errors
from chanmesh.model.separators import CommaMeaning
from chanmesh.model.tables import misreadings
from chanmesh.model.tables.csv_files import DELIMITERS, EscapedText, Record, StyledText, read_records
from chanmesh.model.tables.header_units import find_unit
from chanmesh.model.tables.headers import (
    COLUMNS,
    IGNORED,
    MAX_TITLE_ROW_COUNT,
    NOTES,
    RANGE_END,
    ColumnMapping,
    Header,
    apply_unit_row,
    find_header,
    has_column_names,
)
from chanmesh.model.tables.layouts import (
    RowJoiner,
    is_one_channel,
    join_channel_columns,
    join_range_ends,
    merge_row_fields,
)
from chanmesh.model.tables.number_formats import UNREADABLE, GroupedNumber

NO_MAPPING = ColumnMapping()

_ERROR_VALUE = re.compile(r"#(N/A|NAME\?|(REF|VALUE|DIV/0|NUM|NULL|SPILL|CALC|UNCALCULATED)!)")


@dataclass(frozen=True, slots=True)
class Row:
    source: str
    """The file and row number, for error messages."""
    name: str
    fields: dict[str, str]
    header: Header
    note_after_cells: str
    channel_texts: list[str] = field(default_factory=list)
    """The parts of `channels`, if it joins rows that each seem to have one channel."""
    escaped_columns: Collection[str] = ()
    """The columns whose text was protected from a spreadsheet's conversion."""
    delimiter: str = ""


@dataclass(frozen=True, slots=True)
class Table:
    header: Header
    rows: list[Row]
    source: str
    grouped_numbers: dict[int, str]
    """For each row that has one: a workbook's number with thousands separators."""
    has_title: bool
    """Whether any row is above the header."""
    notices: list[str]
    """Sentences about readings that the table's author should check."""
    errors: Sequence[str] = ()
    """A message for each row that is not in `rows`, because it is invalid."""
    invalid_names: Collection[str] = ()


def iterate_row_errors(tables: Iterable[Table]) -> Iterator[InputError]:
    return (InputError(message) for table in tables for message in table.errors)


def _map_fields(columns: Sequence[str], values: Sequence[str], delimiter: str) -> dict[str, str]:
    """Return `values` by column, without the ignored ones. `delimiter` is empty for a workbook."""
    fields = {column: "" for column in columns if column not in ("", NOTES, IGNORED)}
    hint = f"; put a list that contains {delimiter!r} in quotation marks" if delimiter else ""
    for index, value in enumerate(values):
        column = columns[index] if index < len(columns) else ""
        if value and not column:
            raise InputError(f"column {index + 1} has the value {format_value(value)} but no name{hint}")
        if column in fields:
            if _ERROR_VALUE.fullmatch(value):
                raise InputError(
                    f"{column} is {value!r}: its formula has no value; recalculate and save the file"
                )
            if value == UNREADABLE:
                raise InputError(
                    f"{column} has a number format that hides it, or has conditions or text between "
                    "the digits; format it as General or as text"
                )
            fields[column] = value
    return fields


def _build_row(header: Header, values: Sequence[str], delimiter: str, source: str, labels: set[str]) -> Row:
    """`labels` has the folded names and first values of the earlier rows, and gains those of this one."""
    required = COLUMNS[header.section][0]
    if header.section == "cells":
        values = join_channel_columns(header.columns, values, is_workbook=not delimiter)
    fields = _map_fields(header.columns, values, delimiter)
    note = ""
    if delimiter:
        misreadings.check_split_values(header, values, delimiter)
        note = misreadings.find_note_after_cells(header.columns, values, delimiter)
    misreadings.check_skipped_units(header, values, fields)
    name = fields[required[0]]
    misreadings.check_rounded_name(required[0], name)
    if not delimiter and not labels and name == header.texts[header.columns.index(required[0])]:
        raise InputError(f"{format_value(name)} repeats the header; give the header one row, and unmerge it")
    for label in (name, values[0]):
        # A subtotal of rules or constraints lacks a required value.
        misreadings.check_summary_label(label, labels if header.section == "cells" else None)
    if header.section == "cells" and labels:
        misreadings.check_footer_label(name)
    labels.update(convert_full_width(label).casefold() for label in (name, values[0]))
    for column in required:
        if not fields[column]:
            raise InputError(f"{column} is empty in {format_value(list(filter(None, values)))}")
    if fields.get(RANGE_END):
        fields["channels"] = join_range_ends(fields, header)
    escaped = tuple(column for column, text in fields.items() if isinstance(text, EscapedText))
    texts = {column: str(text) for column, text in fields.items()}
    return Row(source, str(name), texts, header, note, [], escaped, delimiter)


def _build_table(
    header: Header, records: Iterable[Record], delimiter: str, source: str, mapping: ColumnMapping
) -> Table:
    body = iter(records)
    # This also consumes the header's row.
    titles = list(takewhile(lambda record: record[0] < header.number, body))
    misreadings.check_title_rows(header, titles, mapping)
    header_rows = [header.texts]
    with prefix_errors(f"row {header.number}"):
        # Row banding often includes the header's row. A faint header changes no value of its column.
        texts = [
            str(each) if isinstance(each, StyledText) and each.may_be_faint else each for each in header.texts
        ]
        misreadings.check_styles(header, texts)
    first = next(body, None)
    if first is not None and (with_units := apply_unit_row(header, first)):
        header = with_units
        header_rows.append(first[1])
        first = next(body, None)
    rows: list[Row] = []
    channel_rows: dict[str, Row] = {}
    labels: set[str] = set()
    grouped_numbers: dict[int, str] = {}
    joiner, errors, invalid_names = RowJoiner(header), ErrorCollector(), set[str]()
    name_index = header.columns.index(COLUMNS[header.section][0][0])
    for number, values in chain([first] if first else [], body):
        if not any(
            value and column not in (NOTES, IGNORED) for column, value in zip_longest(header.columns, values)
        ):
            continue
        try:
            if not delimiter:
                misreadings.check_styles(header, values)
            if values in header_rows:
                continue
            for column, value in zip_longest(header.columns, values):
                if isinstance(value, GroupedNumber) and column not in (NOTES, IGNORED):
                    grouped_numbers[number] = str(value)
            first_row = row = _build_row(header, values, delimiter, f"{source}: row {number}", labels)
            if is_one_channel(row.fields.get("channels", "")):
                first_row = channel_rows.setdefault(row.name, row)
                joiner.add_row(row.name, number, values)
                first_row.channel_texts.append(row.fields["channels"])
                merge_row_fields(first_row.fields, row.fields)
        except InputError as error:
            errors.add_error(error, f"row {number}")
            invalid_names.update(values[name_index : name_index + 1])
            continue
        if first_row is row:
            rows.append(row)
            with prefix_errors(f"row {number}"):
                check_entry_count(header.section, len(rows))
    is_numbering = first and rows and misreadings.is_column_numbering(first[1])
    if first and is_numbering and not all(row.name.strip("()-.").isdigit() for row in rows):
        message = f"{format_value(first[1])} seems to number the columns; delete the row"
        errors.add_error(InputError(message), f"row {first[0]}")
    for row in channel_rows.values():
        row.fields["channels"] = "\n".join(row.channel_texts)
    with errors.catch_errors():
        misreadings.check_title_units(header, titles, [row.fields for row in rows])
    notices = [f"{source}: {joiner.notice}"] if joiner.notice else []
    messages = [f"{source}: {error}" for error in errors.errors]
    return Table(header, rows, source, grouped_numbers, bool(titles), notices, messages, invalid_names)


def parse_table(text: str, source: str, mapping: ColumnMapping = NO_MAPPING) -> Table:
    """Return the table in the CSV `text`. `merge_tables` reports its invalid rows."""
    with prefix_errors(source):
        candidates = {delimiter: read_records(text, delimiter, False) for delimiter in DELIMITERS}
        delimiter, header = find_header(candidates, mapping)
        return _build_table(header, read_records(text, delimiter, True), delimiter, source, mapping)


def _parse_columns(records: Sequence[Record], source: str, mapping: ColumnMapping) -> Table:
    with prefix_errors(source):
        try:
            _, header = find_header({"": records}, mapping)
        except InputError as error:
            last = list_errors(error)[-1]
            last.args = (f"{last}. --sheet selects the sheets to read",)
            raise
        return _build_table(header, records, "", source, mapping)


def _parse_single_column(records: Sequence[Record], source: str, mapping: ColumnMapping) -> Table | None:
    """Return the table of a sheet whose rows are lines of CSV text, or None for a sheet of prose."""
    lines = {number: "".join(values) for number, values in records}
    start = "\n".join(list(lines.values())[:MAX_TITLE_ROW_COUNT])
    if not has_column_names(re.split(f"[\n{DELIMITERS}]", start), mapping):
        return None
    text = "\n".join(lines.get(number, "") for number in range(1, max(lines) + 1))
    table = parse_table(text, source, mapping)
    for number, values in records:
        if number >= table.header.number:
            with prefix_errors(f"{source}: row {number}"):
                misreadings.check_style("the line", next(filter(None, values)))
    return table


def parse_sheet(records: Sequence[Record], source: str, mapping: ColumnMapping) -> Table | None:
    """Return the table of a workbook's sheet, or None for a sheet of prose, with one value in each row."""
    if any(sum(map(bool, values)) > 1 for _, values in records):
        return _parse_columns(records, source, mapping)
    return _parse_single_column(records, source, mapping)


def parse_channel_list(
    records: Iterable[tuple[int, str]],
    source: str,
    cell: str,
    unit: FrequencyUnit | None,
    comma: CommaMeaning | None = None,
    is_csv: bool = False,
) -> Table:
    """Return a table of one `cell`, with the channels in the numbered `records`. A title may name a unit."""
    raw_texts = dict(records)
    lines = [(number, text.strip(' \t",;') if is_csv else text) for number, text in raw_texts.items()]
    lines = [(number, text) for number, text in lines if text]
    titles = [text for _, text in takewhile(lambda line: line[1][0].isalpha() or line[1][0] == "#", lines)]
    with prefix_errors(source):
        for number, text in lines[len(titles) :]:
            misreadings.check_style(f"row {number}", text)
        if is_csv:
            body = [(number, raw_texts[number]) for number, _ in lines[len(titles) :]]
            misreadings.check_single_column(body, "".join(titles[-1:]), comma)
        channels = "\n".join(text for _, text in lines[len(titles) :])
        units = {each for each in (unit, *map(find_unit, titles)) if each}
        if len(units) > 1:
            raise InputError(
                f"the title and --unit name the units {' and '.join(sorted(units))}; expected one"
            )
        if not channels:
            raise InputError("no row starts with a channel or a frequency")
        if not (units or has_unit(channels)) and re.search(r"\d\.\d", channels):
            raise InputError("the frequencies have no unit; pass it, as in --unit MHz")
    texts = ["cell", titles[-1] if titles else "channels"]
    header = Header(
        len(titles), "cells", texts, ["cell", "channels"], {"channels": units.pop()} if units else {}, False
    )
    row = Row(source, cell, {"cell": cell, "channels": channels}, header, "", escaped_columns=("cell",))
    notices = [f"{source}: skipped the title {format_value(titles)}"] if titles else []
    return Table(header, [row], source, {}, bool(titles), notices)
