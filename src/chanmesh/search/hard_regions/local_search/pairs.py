"""Finds cells that can only move together, such as the two cells of a duplex pair."""

from typing import NamedTuple

from chanmesh.model.channel_sets import complement_set
from chanmesh.model.rules import BaseRule
from chanmesh.search.problem import Cell, iterate_bits

_MAX_SUPPORT_COUNT = 2


class Pair(NamedTuple):
    """An own cell that has to follow each move of another one."""

    partner: Cell
    supports: list[tuple[int, ...]]
    """By channel index of the other cell: the indices of the partner's channels that fit it."""


def list_pairs(cell: Cell) -> list[Pair]:
    """Return the own cells that a rule leaves at most two channels for each channel of `cell`.

    Those must also be at most a third of the partner's channels, or else it can follow with its own move.
    """
    pairs = []
    for rule, index, cells in cell.rules:
        if len(cells) != 2:
            continue
        partner, supports = cells[1 - index], []
        for channel in cell.channels:
            conflicts = partner.compute_mask(rule.get_conflicts(1 - index, (channel, channel)))
            mask = partner.full_mask & ~conflicts
            if not 0 < mask.bit_count() <= min(_MAX_SUPPORT_COUNT, len(partner.channels) // 3):
                break
            supports.append(tuple(iterate_bits(mask)))
        else:
            pairs.append(Pair(partner, supports))
    return pairs


def is_tie(cell: Cell, rule: BaseRule, position: int) -> bool:
    """Return whether `rule`, with `cell` at `position` of its two, leaves the other at most two channels."""
    for channel in cell.channels:
        bounds = complement_set(rule.get_conflicts(1 - position, (channel, channel)))
        if sum(bounds[1::2]) - sum(bounds[::2]) > _MAX_SUPPORT_COUNT:
            return False
    return True
