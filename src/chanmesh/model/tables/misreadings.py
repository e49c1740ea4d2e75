"""Refuses rows that are valid as they stand, but that their author probably meant otherwise."""

import re
from collections.abc import Collection, Container, Iterable, Mapping, Sequence
from itertools import pairwise, zip_longest

from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.notation import (
    convert_full_width,
    has_unit,
    is_bare_distance,
    is_numeric_text,
    normalize_keyword,
    split_cell_names,
)
from chanmesh.model.parsing import RULE_TYPES
from chanmesh.model.separators import CommaMeaning
from chanmesh.model.tables.csv_files import DELIMITERS, EscapedText, Record, StyledText, read_records
from chanmesh.model.tables.header_units import (
    find_unit,
    is_unit_label,
    is_unit_text,
    mentions_unit,
    states_unit,
)
from chanmesh.model.tables.headers import (
    COLUMNS,
    FREQUENCY_COLUMNS,
    IGNORED,
    NOTES,
    ColumnMapping,
    Header,
    has_column_names,
)
from chanmesh.model.tables.names import is_scientific_number

_SUMMARY_NAME = re.compile(
    r"((grand |sub-?)?totals?|sum|summe|gesamt|totale|totaal|итого|всего|[合总總総小共]\s*[计計]|总数|汇总)"
    r"\s*(:.*|\(.*\))?"
)
_SUBTOTAL_NAME = re.compile(
    r"(?:(.+) |总|gesamt)?(?:(?:sub-?)?total|sum|count|average|(?<= )max|(?<= )min|ergebnis|anzahl"
    r"|汇总|小计|合计|计数|平均值):?"
)
"""The label that a spreadsheet gives a group's summary. It starts with the group's name, or with "Grand"."""
_FOOTER_LABELS = (
    *("version", "revision", "rev", "year", "date", "page", "updated", "last_updated"),
    *("版本", "年份", "日期", "页码"),
)
_TITLE_LABELS = {*COLUMNS, *_FOOTER_LABELS, "band", "频段"}
_BAND_NAME = re.compile(r"(1800|1900|2100|2600) ?mhz|(2\.4|3\.5|5\.8) ?ghz", re.IGNORECASE)
_MAX_FREQUENCY_RATIO = 4
_SPACED_NUMBERS = re.compile(r"[0-9z] +(?![0-9]{3}(?![0-9]))[0-9]|^[0-9]{1,2} +[0-9]{3}\.")
_FRACTION = re.compile(r"[0-9]\.0*[1-9]")
_DIGIT_GROUP = re.compile(r"[0-9.]+ ?([kmg]?hz)?", re.IGNORECASE)


def _is_band_name(channels: str, note: str) -> bool:
    """Return whether the unit of `note` cannot be that of `channels` too, as for "1-5" and "900 MHz"."""
    if has_unit(channels) or "." in channels.replace("..", "-") or not has_unit(note):
        return False
    if _BAND_NAME.fullmatch(note):
        return re.search("[-.]", channels) is not None or _is_far_above(channels, note)
    return _is_far_above(channels, note)


def _is_far_above(channels: str, note: str) -> bool:
    numbers = [list(map(int, re.findall("[0-9]{1,18}", text))) for text in (channels, note)]
    return all(numbers) and numbers[1][0] > _MAX_FREQUENCY_RATIO * max(numbers[0])


def _is_continuation(header: Header, values: Sequence[str], index: int, delimiter: str) -> bool:
    """Return whether the value after `values[index]` may be a part of it."""
    value, has_surplus = values[index + 1], len(values) > len(header.columns)
    column, following = header.columns[index : index + 2]
    is_text = following in ("shared_with", NOTES) or (has_surplus and following == IGNORED)
    is_frequency = has_unit(values[index] + value) or bool(header.units.keys() & {column, "channels"})
    if column in ("channels", "preferred", "tuples"):
        is_item = is_numeric_text(value) and (is_frequency or not _FRACTION.search(value))
        is_item = is_item and (bool(header.units) or not _is_band_name(values[index], value))
        return (has_surplus and value[0].isdigit()) or ((has_surplus or is_text) and is_item)
    if column in ("distance", "current", "locked") and delimiter == ",":
        channels = dict(zip(header.columns, values, strict=False)).get("channels", "")
        if channels and not header.units and not has_surplus and _is_band_name(channels, value):
            return False  # The cell's other numbers are no frequencies.
        return is_text and (is_frequency or has_surplus) and bool(_DIGIT_GROUP.fullmatch(value))
    return column in ("cells", "shared_with") and has_surplus and is_text


def _create_split_error(name: str, value: str, column: str) -> InputError:
    return InputError(
        f"{name} is {format_value(value)}, which looks like a part of {column}; put a value that contains "
        f"the separator in quotation marks{', or pass --ignore-column for the notes' * (name == NOTES)}"
    )


def check_split_values(header: Header, values: Sequence[str], delimiter: str) -> None:
    """An unquoted "1-5,9" continues in the next column, where it can be a valid value."""
    columns = header.columns
    for index, (first, second) in enumerate(pairwise(values[: len(columns)])):
        may_be_split = first and second and delimiter not in f"\t{first}"
        if may_be_split and _is_continuation(header, values, index, delimiter):
            name = f"column {index + 2}" if columns[index + 1] in ("", IGNORED) else columns[index + 1]
            raise _create_split_error(name, second, columns[index])


def find_note_after_cells(columns: Sequence[str], values: Sequence[str], delimiter: str) -> str:
    """Return the note that an unquoted list of a rule's cells would continue in, or ""."""
    for (column, names), (following, note) in pairwise(zip(columns, values, strict=False)):
        if (column, following) == ("cells", NOTES) and delimiter not in f"\t{names}":
            return note
    return ""


def check_note_after_cells(note: str, listed: Container[str], cells: Collection[str]) -> None:
    names = split_cell_names(note, cells)
    if names and names[0] in cells and names[0] not in listed:
        raise _create_split_error(NOTES, note, "cells")


def _is_entry(header: Header, values: Sequence[str]) -> bool:
    fields = dict(zip(header.columns, values, strict=False))
    is_complete = all(map(fields.get, COLUMNS[header.section][0]))
    is_complete = is_complete and normalize_keyword(values[0]) not in _TITLE_LABELS
    numbers = (fields.get(column, "") for column in ("channels", "distance", "count", "tuples"))
    has_type = normalize_keyword(fields.get("type", "")) in RULE_TYPES and sum(map(bool, values)) > 2
    return has_type or (is_complete and any(map(is_numeric_text, numbers)))


def _is_header(texts: Sequence[str], mapping: ColumnMapping) -> bool:
    has_name_column = len(texts) > 1 and f"{mapping.map_header(texts[0])[0]}s" in COLUMNS
    return has_name_column or has_column_names(texts, mapping)


def _lacks_unit(header: Header, column: str, rows: Iterable[Mapping[str, str]]) -> bool:
    """Return whether `column` may hold frequencies, and has a number that is read as channels."""
    if column not in FREQUENCY_COLUMNS or header.units.keys() & {column, "channels"}:
        return False
    if column == "distance":
        return not header.counts_channels and any(is_bare_distance(row[column]) for row in rows)
    return any(re.search(r"\d", row[column]) and not has_unit(row[column]) for row in rows)


def check_title_units(header: Header, titles: Sequence[Record], rows: Sequence[Mapping[str, str]]) -> None:
    """Refuse a unit or multiplier among `titles` that may be meant for a number of `rows` without one."""
    for index, column in enumerate(header.columns if titles else ()):
        if not _lacks_unit(header, column, rows):
            continue
        for number, values in titles:
            # Above an ignored column, a unit without other words is that column's.
            texts = {
                text
                for position, (text, name) in enumerate(zip_longest(values, header.columns))
                if text and not (position and name == IGNORED and is_unit_label(text))
            }
            # A merged title repeats its text in each column.
            above = values[index] if 0 < index < len(values) and values[index] != values[0] else ""
            is_distance = column == "distance"
            if mentions_unit(above, is_distance) or any(states_unit(text, is_distance) for text in texts):
                raise InputError(
                    f"row {number}: {format_value(list(filter(None, values)))} looks like a row of units, "
                    f"but is above the header in row {header.number}; put the unit of {column} in its "
                    "header, or delete the row"
                )


def check_title_rows(header: Header, titles: Sequence[Record], mapping: ColumnMapping) -> None:
    """Refuse an entry or another table among `titles`, the rows above `header`, which are not read."""
    split = [list(filter(None, re.split(f"[{DELIMITERS}]", ",".join(values)))) for _, values in titles]
    for (number, values), texts, following in zip(titles, split, [*split[1:], []], strict=False):
        if _is_entry(header, values):
            kind, remedy = "an entry", "move the header above it, or delete the row"
        elif len(following) > 1 and _is_header(texts, mapping):
            kind, remedy = "another table", "put each table in its own file or sheet"
        else:
            continue
        raise InputError(
            f"row {number}: {format_value(list(filter(None, values)))} looks like {kind}, "
            f"but is above the header in row {header.number}; {remedy}"
        )


def check_style(name: str, value: str) -> None:
    if isinstance(value, StyledText):
        raise InputError(
            f"{name} is {format_value(str(value))} and has {value.style}, so a person may read it "
            "differently; delete the text that does not apply, or clear that formatting"
        )


def check_styles(header: Header, values: Sequence[str]) -> None:
    """Refuse a workbook's value whose style changes what a person reads, in a column that is read."""
    for index, (value, column) in enumerate(zip_longest(values, header.columns)):
        if column not in (NOTES, IGNORED):
            check_style(column or f"column {index + 1}", value)


def check_summary_label(label: str, group_names: Container[str] | None) -> None:
    """Refuse a total, and with `group_names` also a subtotal of the earlier rows with such a label."""
    text = convert_full_width(label).casefold()
    match = _SUBTOTAL_NAME.fullmatch(text)
    is_subtotal = (
        match and group_names is not None and (match[1] in (None, "grand") or match[1] in group_names)
    )
    if is_subtotal or _SUMMARY_NAME.fullmatch(text):
        raise InputError(f"{format_value(label)} looks like a summary row; delete or rename it")


def check_rounded_name(column: str, name: str) -> None:
    """A spreadsheet saves distinct long numbers as one "4.60001E+14", whose rows would then be joined."""
    if is_scientific_number(name) and not isinstance(name, EscapedText):
        raise InputError(
            f"{column} is {name!r}: the spreadsheet seems to have converted a name to scientific "
            f"notation or a date; format the column as text and retype it, or write '{name} for that name"
        )


def check_footer_label(name: str) -> None:
    if normalize_keyword(name) in _FOOTER_LABELS:
        raise InputError(f"{format_value(name)} looks like the label of a footer; delete or rename the row")


def is_column_numbering(values: Sequence[str]) -> bool:
    """Return whether `values` count their columns, as the row below the header of an official form does."""
    numbers = [convert_full_width(value).strip("()-.") for value in values if value]
    return len(numbers) > 1 and numbers == [str(index + 1) for index in range(len(numbers))]


def check_skipped_units(header: Header, values: Sequence[str], fields: Mapping[str, str]) -> None:
    """Refuse a unit in a skipped column that may be meant for a number which is read without it."""
    pairs = list(zip(header.columns, values, strict=False))
    for index, (skipped, text) in enumerate(pairs):
        if skipped not in (NOTES, IGNORED) or not text or not is_unit_text(text):
            continue
        previous_column, previous_text = pairs[index - 1] if index else ("", "")
        # After a skipped number, such as a bandwidth, the unit is that number's.
        is_taken = index > 1 and previous_column in (NOTES, IGNORED) and is_numeric_text(previous_text)
        for column in filter(fields.get, FREQUENCY_COLUMNS):
            unit = header.units.get(column, header.units.get("channels"))
            if column == "distance" and unit is None:
                is_lost = _lacks_unit(header, column, [fields])
            elif is_taken or column not in ("channels", "distance", "tuples", previous_column):
                continue
            elif unit is None:
                is_lost = _lacks_unit(header, column, [fields])
            else:
                is_lost = (
                    column == previous_column and unit != find_unit(text) and not has_unit(fields[column])
                )
            if is_lost:
                raise InputError(
                    f"{column} is {format_value(fields[column])}, but the skipped column "
                    f"{format_value(header.texts[index])} has the unit {format_value(text)}; put the unit "
                    f"after the number, or in its header, as in '{column} (MHz)'"
                )


def check_single_column(lines: Sequence[tuple[int, str]], title: str, comma: CommaMeaning | None) -> None:
    """Refuse a list of channels whose numbered `lines` are the rows of a table. One line may be a list."""
    delimiters = DELIMITERS.replace(",", "") if comma in ("decimal", "thousands") else DELIMITERS
    for number, text in lines:
        counts = {
            each: sum(map(bool, next(read_records(text, each, False), (0, []))[1])) for each in delimiters
        }
        if len(lines) > 1:
            is_wide = max(counts.values()) > 1 or bool(_SPACED_NUMBERS.search(text.split('"')[0]))
        else:
            is_wide = any(1 < count == title.count(each) + 1 for each, count in counts.items())
        if is_wide:
            hint = ", or state the comma's meaning with --comma" * (counts.get(",", 0) > 1)
            raise InputError(
                f"row {number} has several values, {format_value(text)}; --cell reads one column. Delete the "
                f"other columns, or put one list on one line{hint}"
            )
