"""What the observation mode does to a document.

In that mode the agent gives each cell that is on the air the field `observed`, and the cell stays on that
channel. A rule or constraint that observed cells violate by themselves is a *conflict*: it binds, and is
listed, but no search enforces it among them. The cut-over is a save that removes the field.
"""

from collections.abc import Container, Iterable, Iterator, Mapping
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from chanmesh.model.channel_sets import has_channel
from chanmesh.model.derived_dict import derive_dict
from chanmesh.model.document import Cell, Document
from chanmesh.model.entries import EntryKey
from chanmesh.model.rules import Intermodulation, MaxDistinct, MaxSeparation, Rule, Separation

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


def restrict_rule(rule: Rule, names: Container[str]) -> Rule | None:
    """Return what `rule` says about the cells `names` alone. Four types apply to any number of cells."""
    cells = tuple(filter(names.__contains__, rule.cells))
    if not isinstance(rule, Separation | MaxSeparation | MaxDistinct | Intermodulation):
        return rule if len(cells) == len(rule.cells) else None
    if isinstance(rule, Intermodulation) and rule.receivers:
        if not (receivers := tuple(filter(names.__contains__, rule.receivers))):
            return None
        rule = replace(rule, receivers=receivers)
    transmitter_count = len(cells) - len(rule.receivers if isinstance(rule, Intermodulation) else ())
    return replace(rule, cells=cells) if transmitter_count >= 2 else None


def _is_violated(rule: Rule, channels: Mapping[str, int]) -> bool:
    part = restrict_rule(rule, channels)
    return part is not None and not part.holds([channels[name] for name in part.cells])


def _iterate_enforced_parts(rule: Rule, observed: Mapping[str, int]) -> Iterator[Rule]:
    """Yield the rules that bind the other cells of `rule`, which its `observed` cells violate.

    Each observed cell joins the first group with which it satisfies `rule`, and each group gives one rule.
    """
    channels = {name: observed[name] for name in rule.cells if name in observed}
    if not (others := set(rule.cells).difference(channels)):
        return
    if isinstance(rule, Separation):  # One cell stands for all on its channel.
        channels = {
            name: channel for channel, name in {each: name for name, each in channels.items()}.items()
        }
    if isinstance(rule, MaxDistinct):
        yield replace(rule, count=len(set(channels.values())))
        return
    groups: list[dict[str, int]] = []
    for name, channel in channels.items():
        for group in groups:
            if not _is_violated(replace(rule, cells=(*group, name)), group | {name: channel}):
                group[name] = channel
                break
        else:
            groups.append({name: channel})
    yield from filter(None, (restrict_rule(rule, others.union(group)) for group in groups))


def find_conflicting_cells(conflicts: Iterable[Conflict], targets: Mapping[str, int]) -> set[str]:
    """Return the observed cells of the rules among `conflicts`, and those whose `targets` add to them."""
    cells: set[str] = set()
    for conflict in conflicts:
        if (rule := conflict.terms) is not None:
            cells.update(conflict.channels)
        if isinstance(rule, Intermodulation):  # A product can come from cells of two groups.
            channels = [targets[name] for name in rule.cells]
            cells.update(
                name
                for index, name in enumerate(rule.cells)
                if name not in cells and has_channel(rule.get_conflicts(index, channels), channels[index])
            )
    return cells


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
    """Return `document` with each observed cell locked, and only the enforced parts of each conflict."""
    if not (channels := collect_observed(document)):
        return document
    cells = {
        name: replace(cell, channels=tuple(dict.fromkeys((*cell.channels, channel))), locked=channel)
        for name, channel in channels.items()
        if (cell := document.cells[name]).locked != channel
    }
    rules: dict[str, Rule | None] = {}
    for name, rule in document.rules.items():
        if _is_violated(rule, channels):
            parts = _iterate_enforced_parts(rule, channels)
            rules[name], part_name = next(parts, None), name
            for part in parts:
                while part_name in document.rules or part_name in rules:
                    part_name += "'"
                rules[part_name] = part
    return replace(
        document, cells=derive_dict(document.cells, cells), rules=derive_dict(document.rules, rules)
    )
