"""Joins the channels of a cell that a table lists one to a row, or one to a column.

Both layouts need one channel in each field. Otherwise a repeated name or a value without a header is more
likely a mistake, and stays an error.
"""

import re
from collections.abc import Mapping, Sequence
from itertools import takewhile, zip_longest

from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.notation import convert_full_width, has_unit
from chanmesh.model.tables.headers import IGNORED, NOTES, RANGE_END, Header

_ONE_CHANNEL = re.compile(r"(?:[0-9]+([.,][0-9]+)?|\.[0-9]+)( ?[kmg]?hz)?", re.IGNORECASE)
_RANGE_END = re.compile(r"(?:[0-9]+([.,][0-9]+| [0-9]{3})*|\.[0-9]+)( ?[kmg]?hz)?", re.IGNORECASE)


def is_one_channel(text: str) -> bool:
    return bool(_ONE_CHANNEL.fullmatch(convert_full_width(text)))


def join_range_ends(fields: Mapping[str, str], header: Header) -> str:
    """Return the range from `channels` to `RANGE_END`, with the unit of each end."""
    ends = []
    for column, other in (("channels", RANGE_END), (RANGE_END, "channels")):
        if not _RANGE_END.fullmatch(text := convert_full_width(fields[column])):
            raise InputError(f"{column} is {format_value(fields[column])}; expected one end of a range")
        unit = None if has_unit(text) else header.units.get(column, header.units.get(other))
        ends.append(f"{text} {unit}" if unit else text)
    return "-".join(ends)


def join_channel_columns(columns: Sequence[str], values: Sequence[str], is_workbook: bool) -> list[str]:
    """Move the channels in the unnamed columns after `channels` into that column.

    In CSV text, the header must have those columns, or the row may be a number with an unquoted comma.
    """
    start = columns.index("channels")
    unnamed_count = len(list(takewhile(lambda column: not column, columns[start + 1 :])))
    stop = start + 1 + unnamed_count
    channels = list(
        takewhile(is_one_channel, values[start : None if is_workbook and stop == len(columns) else stop])
    )
    if len(channels) < 2:
        return list(values)
    return [
        *values[:start],
        "\n".join(channels),
        *[""] * (len(channels) - 1),
        *values[start + len(channels) :],
    ]


class RowJoiner:
    """Checks that the rows with one name and one channel each describe one cell, and not two namesakes.

    Rows that differ in a column that is not read may be different transmitters. They are refused if another
    cell's row separates them. Adjacent ones are the usual form of a list with a note for each channel.
    """

    def __init__(self, header: Header) -> None:
        self._header = header
        self._first_rows: dict[str, tuple[int, Sequence[str]]] = {}
        self._previous_name = ""
        self.notice = ""
        """Names the first adjacent rows that were joined although they differ."""

    def add_row(self, name: str, number: int, values: Sequence[str]) -> None:
        first_number, first_values = self._first_rows.setdefault(name, (number, values))
        is_adjacent, self._previous_name = name == self._previous_name, name
        columns = zip_longest(self._header.texts, self._header.columns, first_values, values)
        for text, column, first, value in columns:
            if column in (NOTES, IGNORED) and first and value and first != value:
                if not is_adjacent:
                    raise InputError(
                        f"duplicate name {format_value(name)}, also in row {first_number}, which has another "
                        f"{format_value(text)}; rename one, or make the rows of one cell adjacent"
                    )
                self.notice = self.notice or (
                    f"rows with one name were joined into one cell, such as rows {first_number} and "
                    f"{number} of {format_value(name)}, although their {format_value(text)} differs"
                )


def merge_row_fields(merged: dict[str, str], fields: Mapping[str, str]) -> None:
    """Add the `fields` of a cell's further row, apart from `channels`, to those of its earlier rows."""
    for column, value in fields.items():
        if value and column != "channels":
            if merged[column] not in ("", value):
                raise InputError(
                    f"{column} is {format_value(value)}, but {format_value(merged[column])} in an earlier "
                    f"row of the cell {format_value(fields['cell'])}"
                )
            merged[column] = value
