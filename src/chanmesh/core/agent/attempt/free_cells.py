"""Puts the cells of a neighbour without a state into a relaxed search, as own cells with any channel.

Such a neighbour cannot search, and may stay so for days. Omitting its link would miss a contradiction among
the constraints on one of its cells. The step checker reads a foreign cell as having any channel too, so it
verifies these searches as they are.
"""

from collections.abc import Mapping, Sequence
from itertools import chain, starmap

from msgspec.structs import replace

from chanmesh.limits import MAX_CHANNEL_COUNT
from chanmesh.model.channel_sets import ChannelSet, complement_set, intersect_sets, list_intervals, unite_sets
from chanmesh.model.document import Cell, Document
from chanmesh.search.interface import BoundConstraint


def _find_support(bound: BoundConstraint, domain: Sequence[int]) -> ChannelSet:
    """Return the channels of the foreign cell that satisfy `bound` with some own channel in `domain`."""
    index = int(bound.is_own)
    conflicts = (bound.constraint.get_conflicts(index, (channel, channel)) for channel in domain)
    return unite_sets(list(map(complement_set, conflicts)))


def add_free_cells(document: Document, links: Mapping[str, Sequence[BoundConstraint]]) -> Document:
    """Return `document` with a cell "peer/cell" for the foreign cells of `links`, and their constraints.

    A cell is left out if over `MAX_CHANNEL_COUNT` channels remain for it, as they do with only separations.
    """
    constraints: dict[str, list[BoundConstraint]] = {}
    for peer, link in links.items():
        for bound in link:
            constraints.setdefault(f"{peer}/{bound.peer_cell}", []).append(bound)
    cells, rules = {}, {}
    for name, row in constraints.items():
        supports = [_find_support(bound, document.cells[bound.own_cell].domain) for bound in row]
        ranges = list(starmap(range, list_intervals(intersect_sets(supports))))
        if sum(map(len, ranges)) <= MAX_CHANNEL_COUNT:
            cells[name] = Cell(tuple(chain(*ranges)) or (0,))  # Without a support, every channel violates.
            for index, bound in enumerate(row):
                pair = (bound.own_cell, name) if bound.is_own else (name, bound.own_cell)
                rules[f"{name}/{index}"] = replace(bound.constraint, cells=pair)
    if not cells:
        return document
    return replace(document, cells={**document.cells, **cells}, rules={**document.rules, **rules})
