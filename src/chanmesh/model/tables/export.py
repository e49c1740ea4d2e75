"""The targets and the cells' states as CSV."""

from collections.abc import Iterable, Sequence
from decimal import Decimal
from typing import Any

from chanmesh.errors import InputError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.cell_texts import describe_wait
from chanmesh.model.frequencies import FrequencyUnit, format_decimal
from chanmesh.model.instructions import RadioStatus
from chanmesh.model.result import Result
from chanmesh.model.tables.csv_files import format_csv


def _list_frequencies(
    channels: Iterable[int | None], plan: BandPlan, unit: FrequencyUnit
) -> list[Decimal | str]:
    return [
        "" if each is None else Decimal(format_decimal(plan.get_frequency(each), unit)) for each in channels
    ]


def format_export(
    result: Result, radios: RadioStatus | None, plan: BandPlan | None, unit: FrequencyUnit | None
) -> str:
    """A removed cell has a row without a channel until it is confirmed off."""
    channels = result.channels or {}
    names = sorted({*channels, *(radios.cells if radios else ())})
    columns: dict[str, Sequence[Any]] = {
        "cell": names,
        "channel": [channels.get(name, "") for name in names],
        "epoch": [result.epoch] * len(names),
        "status": [result.status] * len(names),
    }
    if plan is not None:
        unit = unit or plan.display_unit
        columns[f"frequency ({unit})"] = _list_frequencies(map(channels.get, names), plan, unit)
    elif unit is not None:
        raise InputError(f"--unit is {unit}, but no band plan is known for epoch {result.epoch}")
    if radios is not None:
        cells = [radios.cells[name] for name in names]
        columns |= {
            "on_air": ["" if cell.on_air is None else cell.on_air for cell in cells],
            "state": [cell.state for cell in cells],
            "may_transmit": ["yes" if cell.may_transmit else "no" for cell in cells],
            "waiting_for": ["switch it off now" if cell.must_stop else describe_wait(cell) for cell in cells],
        }
        if plan is not None and unit is not None:
            columns[f"on_air ({unit})"] = _list_frequencies((cell.on_air for cell in cells), plan, unit)
    return format_csv(list(columns), zip(*columns.values(), strict=True))
