"""Finds own cells that can only move together, such as the two cells of a duplex pair."""

from typing import NamedTuple

from chanmesh.model.rules import BaseRule
from chanmesh.search.problem import Cell, iterate_bits


class Pair(NamedTuple):
    partner: Cell
    rule: BaseRule
    supports: list[tuple[int, int]]
    """By channel index of the cell: the indices of the partner's channels that satisfy `rule`."""


def find_pair(cell: Cell) -> Pair | None:
    """Return a cell that a rule leaves at most two channels for each channel of `cell`.

    They must also be at most a third of its channels, or else it can follow with a move of its own.
    """
    for rule, index, cells in cell.rules:
        if len(cells) != 2:
            continue
        partner, supports = cells[1 - index], []
        for channel in cell.channels:
            conflicts = partner.compute_mask(rule.get_conflicts(1 - index, (channel, channel)))
            mask = partner.full_mask & ~conflicts
            if not 0 < mask.bit_count() <= min(2, len(partner.channels) // 3):
                break
            indices = list(iterate_bits(mask))
            supports.append((indices[0], indices[-1]))
        else:
            return Pair(partner, rule, supports)
    return None
