"""Finds the available channels of one cell. It reads only the committed links, so it sends nothing."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from itertools import groupby, islice, pairwise
from typing import TypeVar

from chanmesh.core.agent.link.state import Link, map_values
from chanmesh.core.consent.binding import bind_constraints
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.errors import InputError
from chanmesh.model.availability import (
    MAX_LISTED_BLOCKER_COUNT,
    BlockingConstraint,
    ChannelAvailability,
    ChannelGroup,
)
from chanmesh.model.band_plan import BandPlan, build_unrestricted_plan
from chanmesh.model.channel_sets import ChannelSet, complement_set, list_intervals, unite_sets
from chanmesh.model.diagnostics import format_value, suggest_name
from chanmesh.model.document import split_reference

KeyT = TypeVar("KeyT")


def _evaluate_constraints(
    index: DeclarationIndex, links: Mapping[str, Link], cell: str
) -> tuple[dict[BlockingConstraint, ChannelSet], list[str]]:
    """Return the channels of `cell` that each constraint excludes, and the entries that cannot be evaluated.

    An own constraint counts before its neighbour consents, because the cell needs a channel that fits it.
    """
    conflicts: dict[BlockingConstraint, ChannelSet] = {}
    unchecked: list[str] = []
    for peer in sorted(index.peers_by_cell.get(cell, ())):
        own = index.declarations[peer]
        values = map_values(links[peer].peer) if peer in links else {}
        relations = [
            (name, True, split_reference(terms.cells[1])[1], terms)
            for name, terms in own.constraints
            if terms.cells[0] == cell
        ]
        relations += [
            (bound.name, bound.is_own, bound.peer_cell, bound.constraint)
            for bound in (bind_constraints(own, links[peer].peer.declaration) if peer in links else ())
            if bound.own_cell == cell
        ]
        for name, is_own, peer_cell, terms in relations:
            if (channel := values.get(peer_cell)) is None:
                unchecked.append(name)
                continue
            blocker = BlockingConstraint(peer, name, is_own, peer_cell, channel)
            excluded = terms.get_conflicts(int(not is_own), (channel, channel))
            conflicts[blocker] = unite_sets([excluded, conflicts.get(blocker, ())])
        unchecked += [
            f"{peer}/{name}"
            for name, terms in own.accepted
            if terms.cells[0] == cell and split_reference(terms.cells[1])[1] not in values
        ]
    return conflicts, unchecked


def _sweep_conflicts(
    channels: Sequence[int], conflicts: Mapping[KeyT, ChannelSet]
) -> Iterator[tuple[tuple[KeyT, ...], int]]:
    """Yield, for each of the ascending `channels`, the first keys whose sets have it, and their count."""
    toggles: defaultdict[int, list[KeyT]] = defaultdict(list)
    for key, excluded in conflicts.items():
        for start, stop in list_intervals(excluded):
            toggles[bisect_left(channels, start)].append(key)
            toggles[bisect_left(channels, stop)].append(key)
    active: dict[KeyT, None] = {}
    for start, stop in pairwise(sorted({0, len(channels), *toggles})):
        for key in toggles[start]:
            if key in active:
                del active[key]
            else:
                active[key] = None
        yield from [(tuple(islice(active, MAX_LISTED_BLOCKER_COUNT)), len(active))] * (stop - start)


def find_availability(
    cell: str,
    index: DeclarationIndex,
    links: Mapping[str, Link],
    values: Mapping[str, int],
    plan: BandPlan | None,
    epoch: int,
    warning: str = "",
) -> ChannelAvailability:
    """`index` is that of the saved revision. `links` and the own `values` are those committed in `epoch`."""
    document, plan = index.document, plan or build_unrestricted_plan(1)
    if (entry := document.cells.get(cell)) is None:
        raise InputError(f"unknown cell {format_value(cell)}{suggest_name(cell, document.cells)}")
    constraints, unchecked = _evaluate_constraints(index, links, cell)
    rules = {
        name: rule.get_conflicts(rule.cells.index(cell), list(map(values.get, rule.cells)))
        for name, rule in document.rules.items()
        if cell in rule.cells
    }
    channels = sorted(entry.channels)
    states = zip(
        _sweep_conflicts(channels, constraints),
        _sweep_conflicts(channels, rules),
        map(plan.has_channel, channels),
        strict=True,
    )
    groups = tuple(
        ChannelGroup(tuple(channel for channel, _ in rows), blockers, count, rule_names, not is_valid)
        for ((blockers, count), (rule_names, _), is_valid), rows in groupby(
            zip(channels, states, strict=True), key=lambda row: row[1]
        )
    )
    blocked = unite_sets(list(constraints.values()))
    free = plan.select_bands(complement_set(blocked))
    fitting = plan.select_bands(complement_set(unite_sets([blocked, *rules.values()])))
    return ChannelAvailability(cell, epoch, groups, free, fitting, entry.locked, tuple(unchecked), warning)
