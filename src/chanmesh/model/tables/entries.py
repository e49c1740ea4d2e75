"""Turns the rows of tables into the entries of a document."""

import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from datetime import timedelta
from functools import cache, partial

import msgspec

from chanmesh.errors import InputError
from chanmesh.model import notation
from chanmesh.model.band_plan import InexactFrequencyError, add_frequencies
from chanmesh.model.diagnostics import format_value
from chanmesh.model.document import Cell, Document
from chanmesh.model.frequencies import FrequencyUnit
from chanmesh.model.input_errors import ErrorCollector, add_prefix, list_errors
from chanmesh.model.keywords import (
    FALSE_WORDS,
    NOBODY_WORDS,
    TICK_MARKS,
    TRUE_WORDS,
    parse_numeric_flag,
    parse_operators,
)
from chanmesh.model.notation import CHANNEL_NUMBERS, BandPlanRequiredError, NumberFormat
from chanmesh.model.parsing import (
    RULE_TYPES,
    check_entry_count,
    check_size,
    parse_cell,
    parse_constraint,
    parse_rule,
    prefix_errors,
)
from chanmesh.model.rules import Constraint, Offset, Rule
from chanmesh.model.tables.misreadings import check_note_after_cells
from chanmesh.model.tables.names import SERIAL_DATE_ORIGIN, NameChecker
from chanmesh.model.tables.reading import Row, Table, iterate_row_errors
from chanmesh.model.tables.unit_checks import check_bands, check_units
from chanmesh.model.window import parse_window

_ANY_TIME_WORDS = ("any", "any time", "anytime", "always")
_SINGLE_NUMBER = re.compile(r"([0-9]{5})([.,]00?)?")
_DECIMAL_COMMA = re.compile(r"[^,.]*[0-9],[0-9][^,.]*")


def _check_serial_date(text: str) -> None:
    """Refuse a number that is the stored form of a range or a list which a spreadsheet took for a date.

    It stores "1-5" as a day of the current year, "1-40" as 1 January 1940, and "1-6-11" as a day of 2011.
    """
    if (match := _SINGLE_NUMBER.fullmatch(text)) is None:
        return
    stored = SERIAL_DATE_ORIGIN + timedelta(days=int(match[1]))
    year, month, day = stored.year % 100, stored.month, stored.day
    is_ascending_list = month < day < year or day < month < year or year < month < day
    if 1930 <= stored.year < 2050 and (stored.year >= 2020 or day == 1 or is_ascending_list):
        raise InputError(
            f"channels is {format_value(text)}, which is either one channel or a range that the spreadsheet "
            f"converted to the date {stored}; write [{match[1]}], or retype the range as text"
        )


def _parse_lock(text: str, current: object, numbers: NumberFormat) -> object:
    """Return the channel that `text` names, `current` for "yes", or None for "no"."""
    word = notation.convert_full_width(text).casefold()
    if word in FALSE_WORDS:
        return None
    if word in TRUE_WORDS:
        if current is None:
            raise InputError(
                f"locked is {text!r}, but current is not given; give the channel in either field"
            )
        return current
    if (flag := parse_numeric_flag(word)) is not None and not (flag and current == 1):
        raise InputError(
            f"locked is {text!r}: it has 2 readings; write {'yes' if flag else 'no'}, "
            f"or [{flag:d}] for that channel"
        )
    return notation.parse_channel("locked", text, numbers)


def build_cell(
    texts: Mapping[str, str],
    saved: Cell | None,
    numbers: NumberFormat,
    units: Mapping[str, FrequencyUnit] | None = None,
) -> dict[str, object]:
    """Return a cell as builtins, not yet validated, from the text of its fields.

    A field that `texts` lacks keeps its value in `saved`, and an empty text resets it. A field that is not
    in `units` has the unit of `channels`.
    """
    units = units or {}
    fields: dict[str, object] = {}
    errors = ErrorCollector()
    for name in filter(texts.get, Cell.__struct_fields__):
        text, column = texts[name], replace(numbers, unit=units.get(name, units.get("channels")))
        with errors.catch_errors():
            if name == "shared_with":
                fields[name] = parse_operators(name, text, saved.shared_with if saved else (), TICK_MARKS)
            elif name == "retune_cost":
                fields[name] = notation.parse_integer(name, text)
            elif name == "window":
                is_any_time = text.casefold() in (*NOBODY_WORDS, *_ANY_TIME_WORDS)
                fields[name] = None if is_any_time else str(parse_window(text))
            elif name == "current":
                fields[name] = 1  # If it is invalid, that causes no second error in `locked`.
                fields[name] = notation.parse_channel(name, text, column)
            elif name == "locked":
                fields[name] = _parse_lock(text, fields.get("current"), column)
            else:
                fields[name] = notation.parse_channels(text, column, name)
    errors.raise_errors()
    kept = {} if saved is None else msgspec.to_builtins(saved)
    return {name: value for name, value in kept.items() if name not in texts} | fields


def _parse_cell_row(row: Row, document: Document, numbers: NumberFormat) -> Cell:
    if "channels" not in row.header.units:
        for text in row.fields["channels"].splitlines():
            _check_serial_date(text)
    for text in row.channel_texts if len(row.channel_texts) > 1 else ():
        if (
            "," in text
            and len(notation.parse_channels(text, replace(numbers, unit=row.header.units.get("channels"))))
            > 1
        ):
            raise InputError(f"duplicate name, with the list {format_value(text)} in one of its rows")
    fields = build_cell(row.fields, document.cells.get(row.name), numbers, row.header.units)
    return parse_cell(row.name, fields, document.operator)


def _build_relation(
    row: Row, cells: Sequence[str], saved: Rule | None, numbers: NumberFormat
) -> dict[str, object]:
    """A field of the row's type that has no column keeps its value in `saved`."""
    parameters = {name: row.fields.get(name, "") for name in notation.RULE_PARAMETERS}
    fields = notation.build_relation(row.fields["type"], cells, parameters, numbers, row.header.units)
    if saved is not None and (rule_type := RULE_TYPES.get(str(fields["type"]))):
        is_reordered = any(
            new != old and new in saved.cells for new, old in zip(cells, saved.cells, strict=False)
        )
        for name, value in msgspec.to_builtins(saved).items():
            column = "tuples" if name == "ranges" else name
            if name in rule_type.__struct_fields__ and column not in row.fields and name not in fields:
                if is_reordered and value and column in ("tuples", "direction"):
                    raise InputError(
                        f"cells is {format_value(list(cells))}, but the saved field {name!r} refers to the "
                        f"order {format_value(list(saved.cells))}; keep that order, or add a "
                        f"column {column!r}"
                    )
                fields[name] = value
    return fields


def _parse_rule_row(row: Row, document: Document, cells: Collection[str], numbers: NumberFormat) -> Rule:
    names = notation.split_cell_names(row.fields["cells"], cells)
    check_note_after_cells(row.note_after_cells, names, cells)
    return parse_rule(row.name, _build_relation(row, names, document.rules.get(row.name), numbers), cells)


def _get_reference(row: Row) -> str:
    return "/".join(filter(None, (row.fields.get("neighbour"), row.fields["neighbour_cell"])))


def _parse_constraint_row(
    row: Row, document: Document, cells: Collection[str], numbers: NumberFormat
) -> Constraint:
    reference = _get_reference(row)
    fields = _build_relation(
        row, (row.fields["cell"], reference), document.constraints.get(row.name), numbers
    )
    return parse_constraint(row.name, fields, document.operator, cells)


def _get_rows(tables: Iterable[Table], section: str) -> Iterable[Row]:
    return (row for table in tables if table.header.section == section for row in table.rows)


def _list_names(row: Row) -> Iterator[tuple[str, str, str]]:
    """Yield the kind, the column and the text of each name that `row` can introduce."""
    section = row.header.section
    yield section, section[:-1], row.name
    if section == "constraints":
        operator, _, cell = _get_reference(row).partition("/")
        yield "operators", "neighbour" if row.fields.get("neighbour") else "neighbour_cell", operator
        yield f"{operator}/cells", "neighbour_cell", cell
    elif (text := row.fields.get("shared_with", "")).casefold() not in NOBODY_WORDS and "[" not in text:
        yield from (("operators", "shared_with", name) for name in notation.split_operator_names(text))


def _create_name_checkers(saved: Document, tables: Sequence[Table]) -> dict[str, NameChecker]:
    references = [entry.cells[1].partition("/") for entry in saved.constraints.values()]
    names: dict[str, Collection[str]] = {
        "cells": saved.cells,
        "rules": saved.rules,
        "constraints": saved.constraints,
        "operators": {each[0] for each in references}.union(
            *(each.shared_with for each in saved.cells.values())
        ),
    }
    cells_by_neighbour: defaultdict[str, set[str]] = defaultdict(set)
    for operator, _, cell in references:
        cells_by_neighbour[f"{operator}/cells"].add(cell)
    names |= cells_by_neighbour

    @cache
    def group_listed_names() -> Mapping[str, list[str]]:
        listed = defaultdict(list)
        for kind, _, name in (each for table in tables for row in table.rows for each in _list_names(row)):
            listed[kind].append(name)
        return listed

    def list_names(kind: str) -> list[str]:
        return group_listed_names().get(kind, [])

    checkers = {kind: NameChecker(names[kind], partial(list_names, kind)) for kind in names}
    return defaultdict(lambda: NameChecker((), list), checkers)


def _check_names(row: Row, checkers: Mapping[str, NameChecker]) -> None:
    for kind, column, name in _list_names(row):
        is_in_reference = column == "neighbour_cell" and not row.fields.get("neighbour")
        # A spreadsheet converts no part of "birch/02-Jan", but its author may have joined converted fields.
        if name and column not in row.escaped_columns:
            escaped = f"[{name}]" if column == "shared_with" else ""
            if is_in_reference:
                escaped = f"the operator in a column 'neighbour', and '{name}"
            checkers[kind].check_name(column, name, escaped)


def _check_offset_signs(table: Table, entries: Mapping[str, Cell | Rule], errors: ErrorCollector) -> None:
    """A spreadsheet drops the sign of "+0.6", so an unsigned offset is ambiguous beside or over "-0.6"."""
    offsets = [
        (row, entry)
        for row in table.rows
        if isinstance(entry := entries.get(row.name), Offset)
        and entry.distance
        and not row.fields.get("direction")
    ]
    signs = [notation.convert_full_width(row.fields.get("distance", ""))[:1] for row, _ in offsets]
    has_negative = "-" in signs
    for (row, entry), sign in zip(offsets, signs, strict=True):
        if (
            sign not in ("", "+", "-", "\N{PLUS-MINUS SIGN}")
            and entry.direction != "above"
            and (has_negative or entry.direction == "below")
        ):
            message = (
                f"{row.source}: distance is {format_value(row.fields['distance'])}, "
                f"{'beside' if has_negative else 'in place of'} a negative offset: it has 2 readings; "
                "write 'above', 'below' or 'either' in a column 'direction'"
            )
            errors.add_error(InputError(message))


def _has_decimal_comma(tables: Iterable[Table]) -> bool:
    """Return whether a field that holds one number has a decimal comma."""
    return any(
        _DECIMAL_COMMA.fullmatch(row.fields.get(column, ""))
        for table in tables
        for row in table.rows
        for column in ("distance", "current", "locked")
    )


def find_named_cells(tables: Sequence[Table]) -> set[str]:
    """Return the own cells that the rules and constraints of `tables` refer to."""
    names = {row.fields["cell"] for row in _get_rows(tables, "constraints")}
    return names.union(
        *(
            notation.split_cell_names(row.fields.get(column, ""))
            for row in _get_rows(tables, "rules")
            for column in ("cells", "receivers")
        )
    )


def _raise_plan_error(error: InputError, numbers: NumberFormat, source: str) -> None:
    """Raise the part of `error` that concerns the band plan itself, and that every row would repeat."""
    for each in list_errors(error):
        if isinstance(each, InexactFrequencyError if numbers.is_plan_assumed else BandPlanRequiredError):
            raise add_prefix(source, each) from None


def merge_tables(
    document: Document,
    tables: Sequence[Table],
    numbers: NumberFormat = CHANNEL_NUMBERS,
    replaced: Document | None = None,
    check_channel_count: Callable[[int], None] = lambda channel_count: None,
) -> Document:
    """Return `document` with each row added, or updating the entry of the same name. Raise every row's error.

    An existing entry keeps the fields for which its table has no column. It may also keep the channels
    that the band plan has withdrawn, as may an entry of `replaced`, the document that the result replaces.
    A short text can name many channels, so `check_channel_count` gets their total after each cell.
    """
    numbers = replace(numbers, has_decimal_comma=_has_decimal_comma(tables))
    errors = ErrorCollector(iterate_row_errors(tables))
    check_units(tables, numbers, errors)
    for table in tables if numbers.comma == "decimal" else ():
        for number, text in table.grouped_numbers.items():
            message = (
                f"the number {text!r} has thousands separators, but --comma is decimal; "
                "format it without them"
            )
            errors.add_error(InputError(message), f"{table.source}: row {number}")
    cells, rules, constraints = dict(document.cells), dict(document.rules), dict(document.constraints)
    sections: dict[str, Collection[str]] = {"cells": cells, "rules": rules, "constraints": constraints}
    # An invalid cell is no error of the rows that name it.
    names = dict.fromkeys([*cells, *(row.name for row in _get_rows(tables, "cells"))])
    names |= {
        name: None for table in tables if table.header.section == "cells" for name in table.invalid_names
    }
    channel_count, name_checkers = 0, _create_name_checkers(replaced or document, tables)
    for section in sections:
        first_rows: dict[str, Row] = {}
        for row in _get_rows(tables, section):
            if (first := first_rows.setdefault(row.name, row)) is not row:
                errors.add_error(
                    InputError(f"duplicate name {format_value(row.name)}, also in {first.source}"), row.source
                )
                continue
            row_numbers = numbers.keep_channels(getattr(replaced or document, section).get(row.name))
            if row.delimiter == ";":
                row_numbers = replace(row_numbers, has_semicolons=True)
            try:
                _check_names(row, name_checkers)
                if section == "cells":
                    cells[row.name] = _parse_cell_row(row, document, row_numbers)
                    check_bands(row.header, cells[row.name], numbers)
                elif section == "rules":
                    rules[row.name] = _parse_rule_row(row, document, names, row_numbers)
                else:
                    constraints[row.name] = _parse_constraint_row(row, document, names, row_numbers)
            except InputError as error:
                _raise_plan_error(error, numbers, source := f"{row.source} ({format_value(row.name)})")
                errors.add_error(add_frequencies(error, numbers.plan), source)
                continue
            if section == "cells":
                check_channel_count(channel_count := channel_count + len(cells[row.name].channels))
            with prefix_errors(row.source):
                check_entry_count(section, len(sections[section]))
    document = msgspec.structs.replace(document, cells=cells, rules=rules, constraints=constraints)
    for table in tables:
        _check_offset_signs(table, getattr(document, table.header.section), errors)
    errors.raise_errors()
    return check_size(document)
