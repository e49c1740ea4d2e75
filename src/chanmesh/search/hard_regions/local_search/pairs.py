"""Finds cells that can only move together, such as the two cells of a duplex pair."""

from collections.abc import Iterator
from typing import NamedTuple

from chanmesh.model.channel_sets import complement_set
from chanmesh.model.rules import BaseRule
from chanmesh.search.problem import Cell, iterate_bits

_MAX_SUPPORT_COUNT = 2
_MAX_FOLLOWER_COUNT = 7


class Pair(NamedTuple):
    """An own cell that follows each move of the leading cell, through `rule` with `parent`."""

    partner: Cell
    parent: Cell
    rule: BaseRule
    supports: list[tuple[int, int]]
    """By channel index of the leading cell: the indices of the partner's channels that fit it."""
    is_covered: bool = False
    """Whether the leading cell's moves reach all of the partner's channels, so that it needs no step."""


def _iterate_pairs(cell: Cell) -> Iterator[Pair]:
    """Yield the cells that a rule leaves at most two channels for each channel of `cell`.

    They must also be at most a third of its channels, or else it can follow with a move of its own.
    """
    for rule, index, cells in cell.rules:
        if len(cells) != 2:
            continue
        partner, supports = cells[1 - index], []
        for channel in cell.channels:
            conflicts = partner.compute_mask(rule.get_conflicts(1 - index, (channel, channel)))
            mask = partner.full_mask & ~conflicts
            if not 0 < mask.bit_count() <= min(_MAX_SUPPORT_COUNT, len(partner.channels) // 3):
                break
            indices = list(iterate_bits(mask))
            supports.append((indices[0], indices[-1]))
        else:
            yield Pair(partner, cell, rule, supports)


def list_pairs(cell: Cell) -> list[Pair]:
    """Return the followers of `cell`, each after its parent. A parent has one channel for each of `cell`."""
    pairs: dict[Cell, Pair] = {}
    parents = [(cell, list(range(len(cell.channels))))]
    for parent, indices in parents:
        for pair in _iterate_pairs(parent):
            if pair.partner is not cell and pair.partner not in pairs and len(pairs) < _MAX_FOLLOWER_COUNT:
                supports = [pair.supports[index] for index in indices]
                images = [first for first, last in supports if first == last]
                is_determined = len(images) == len(supports)
                # Only a cell with an initial channel returns to it, and takes its followers along.
                is_covered = (
                    is_determined
                    and len(set(images)) == len(pair.partner.channels)
                    and bool(cell.initial_value or not pair.partner.initial_value)
                )
                pairs[pair.partner] = pair._replace(supports=supports, is_covered=is_covered)
                if is_determined:
                    parents.append((pair.partner, images))
    return list(pairs.values())


def is_tie(cell: Cell, rule: BaseRule, position: int) -> bool:
    """Return whether `rule`, with `cell` at `position` of its two, leaves the other at most two channels."""
    for channel in cell.channels:
        bounds = complement_set(rule.get_conflicts(1 - position, (channel, channel)))
        if sum(bounds[1::2]) - sum(bounds[::2]) > _MAX_SUPPORT_COUNT:
            return False
    return True
