"""Joins the channels of a cell that a table lists one to a row, or one to a column.

Both layouts need one channel in each field. Otherwise a repeated name or a value without a header is more
likely a mistake, and stays an error.
"""

import re
from collections.abc import Mapping, Sequence
from itertools import takewhile

from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.notation import convert_full_width

_ONE_CHANNEL = re.compile(r"[0-9]+([.,][0-9]+)?( ?[kmg]?hz)?", re.IGNORECASE)


def is_one_channel(text: str) -> bool:
    return bool(_ONE_CHANNEL.fullmatch(convert_full_width(text)))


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
