"""Refuses numbers without a unit that the rest of the input suggests are not the band plan's channels."""

from collections.abc import Sequence
from dataclasses import replace

from chanmesh.errors import InputError
from chanmesh.model.diagnostics import format_value
from chanmesh.model.document import Cell
from chanmesh.model.input_errors import ErrorCollector
from chanmesh.model.notation import NumberFormat, has_unit, is_bare_distance
from chanmesh.model.tables.header_units import check_multiplier, list_bands, states_step
from chanmesh.model.tables.headers import FREQUENCY_COLUMNS, Header
from chanmesh.model.tables.reading import Table

BAND_RATIOS = (0.97, 1.2)
"""A band's frequencies, relative to its name. The 6 GHz band has 5925 to 7125 MHz, and not 5825 MHz."""


def _has_frequencies(table: Table) -> bool:
    return bool(table.header.units) or any(
        has_unit(row.fields.get(column, "")) for row in table.rows for column in FREQUENCY_COLUMNS
    )


def _check_bare_distances(table: Table, cause: str) -> None:
    header = table.header
    if "distance" not in header.columns or "distance" in header.units or header.counts_channels:
        return
    if states_step(header.texts[header.columns.index("distance")]):
        return
    for row in table.rows:
        if is_bare_distance(text := row.fields["distance"]):
            raise InputError(
                f"{row.source}: distance is {format_value(text)}, without a unit, {cause}: it has 2 "
                "readings; name the column as in 'distance (kHz)', or 'distance (channels)' for a difference "
                "of channel numbers"
            )


def check_units(tables: Sequence[Table], numbers: NumberFormat, errors: ErrorCollector) -> None:
    """Refuse a header whose multiplier would be lost, and a distance that may be a frequency.

    A title can state a unit in any language, so under a band plan it makes a bare distance ambiguous.
    """
    has_frequencies = any(map(_has_frequencies, tables))
    for table in tables:
        header = table.header
        for text, column in zip(header.texts, header.columns, strict=True):
            if column in FREQUENCY_COLUMNS:
                with errors.catch_errors(f"{table.source}: row {header.number}"):
                    check_multiplier(text, column, replace(numbers, unit=header.units.get(column)))
        with errors.catch_errors():
            if has_frequencies:
                _check_bare_distances(table, "beside frequencies")
            elif table.has_title and numbers.plan is not None:
                _check_bare_distances(table, "below a title that may state one")


def check_bands(header: Header, cell: Cell, numbers: NumberFormat) -> None:
    """Refuse a channel outside the band that its column's header names. Each band has its own numbering."""
    if (plan := numbers.plan) is None or numbers.is_plan_assumed:
        return
    lower, upper = BAND_RATIOS
    for text, column in zip(header.texts, header.columns, strict=True):
        if column in FREQUENCY_COLUMNS and column not in header.units and (bands := list_bands(text)):
            value = getattr(cell, column, None)
            for channel in (value,) if isinstance(value, int) else value or ():
                if not any(lower * band <= plan.get_frequency(channel) <= upper * band for band in bands):
                    raise InputError(
                        f"channel {channel} is {plan.format_channel(channel)} in the band plan, which is not "
                        f"in the band of the header {format_value(text)}; write frequencies, or rename the "
                        "header"
                    )
