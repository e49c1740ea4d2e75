"""What the observation mode does to a document.

In that mode the agent gives each cell that is on the air the field `observed`, and the cell stays on that
channel. A rule or constraint that observed cells violate by themselves is a *conflict*: it binds, and is
listed, but no search enforces it. The cut-over is a save that removes the field.
"""

from collections.abc import Mapping
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from chanmesh.model.derived_dict import derive_dict
from chanmesh.model.document import Cell, Document
from chanmesh.model.entries import EntryKey
from chanmesh.model.rules import Intermodulation, MaxDistinct, Rule, Separation

CooperativeMode = Literal["observe", "enforce"]


class Conflict(Struct, frozen=True):
    """An entry that the channels on the air violate."""

    name: str
    """The entry's name, as `Result.conflicts` lists it."""
    channels: dict[str, int]
    """The channel of each of its cells. A neighbour's cell is "operator/cell"."""
    terms: Rule | None = None
    """The entry as its owner wrote it. None for a cell that is outside its own list, or off its lock."""
    neighbour: str | None = None


class ConflictList(Struct, frozen=True):
    epoch: int
    conflicts: tuple[Conflict, ...]


def collect_observed(document: Document) -> dict[str, int]:
    return {name: cell.observed for name, cell in document.cells.items() if cell.observed is not None}


def set_observed(document: Document, channels: Mapping[str, int | None]) -> Document:
    """Return `document` in which exactly the cells with a channel in `channels` are observed."""
    cells = {
        name: replace(cell, observed=channels.get(name))
        for name, cell in document.cells.items()
        if cell.observed != (channels.get(name) if channels else None)
    }
    return replace(document, cells=derive_dict(document.cells, cells)) if cells else document


def differs_only_in_observation(old: Cell | None, new: Cell | None) -> bool:
    return old is not None and new is not None and replace(old, observed=new.observed) == new


def _is_violated(rule: Rule, channels: Mapping[str, int]) -> bool:
    """Three types apply to any number of cells, so a subset of the cells can violate them."""
    cells = tuple(filter(channels.__contains__, rule.cells))
    if len(cells) < len(rule.cells):
        if not isinstance(rule, Separation | MaxDistinct | Intermodulation):
            return False
        if isinstance(rule, Intermodulation) and rule.receivers:
            if not (receivers := tuple(filter(channels.__contains__, rule.receivers))):
                return False
            rule = replace(rule, receivers=receivers)
        rule = replace(rule, cells=cells)
    return not rule.holds([channels[name] for name in cells])


def find_own_conflicts(document: Document) -> dict[EntryKey, Conflict]:
    """Return the conflicts with the cells' own lists and locks, and with the rules."""
    if not (channels := collect_observed(document)):
        return {}
    conflicts = [
        Conflict(f"cells.{name}", {name: channel})
        for name, channel in channels.items()
        if channel not in document.cells[name].domain
    ]
    conflicts += [
        Conflict(f"rules.{name}", {cell: channels[cell] for cell in rule.cells if cell in channels}, rule)
        for name, rule in document.rules.items()
        if _is_violated(rule, channels)
    ]
    return {each.name: each for each in conflicts}


def apply_observation(document: Document) -> Document:
    """Return `document` with each observed cell locked, and without the rules that are conflicts."""
    if not (channels := collect_observed(document)):
        return document
    cells = {
        name: replace(cell, channels=tuple(dict.fromkeys((*cell.channels, channel))), locked=channel)
        for name, channel in channels.items()
        if (cell := document.cells[name]).locked != channel
    }
    rules = {name: None for name, rule in document.rules.items() if _is_violated(rule, channels)}
    return replace(
        document, cells=derive_dict(document.cells, cells), rules=derive_dict(document.rules, rules)
    )
