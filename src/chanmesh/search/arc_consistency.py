"""Removes the channels that an operator's own rules exclude, before the search sees them.

A literal is computed from the channels of the author's cell, so its receiver can often tell them. A channel
that the cell can never use must not be among them: no proposal would ever disclose it.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Sequence

from chanmesh.model.channel_sets import ChannelSet
from chanmesh.model.rules import BaseRule


def compute_mask(domain: Sequence[int], channels: ChannelSet) -> int:
    """Return the bits of the indices in the sorted `domain` whose channel is in `channels`."""
    if len(channels) == 2:
        return (1 << bisect_left(domain, channels[1])) - (1 << bisect_left(domain, channels[0]))
    if len(channels) > 2 * len(domain):
        return sum([(bisect_right(channels, channel) & 1) << bit for bit, channel in enumerate(domain)])
    mask = 0
    for boundary in channels:
        mask ^= (1 << bisect_left(domain, boundary)) - 1
    return mask


def estimate_mask_cost(domain: Sequence[int]) -> int:
    """Return the cost of an operation on a mask of `domain`, relative to that on a short one."""
    return 1 + len(domain) // 2_048


def prune_domains(
    domains: dict[str, list[int]],
    list_rules: Callable[[str], Iterable[BaseRule]],
    changed: Iterable[str],
    max_work: int,
) -> None:
    """Make the sorted `domains` arc consistent again, after those of the `changed` cells were replaced.

    `list_rules` returns the split rules on a cell. No domain is emptied: the local solver finds that
    contradiction, and derives its nogood. It also finds what remains after `max_work`.
    """
    queue = dict.fromkeys(changed)
    while queue:
        rules, queue = {id(rule): rule for name in queue for rule in list_rules(name)}, {}
        for rule in rules.values():
            for index, name in enumerate(rule.cells):
                if max_work < 0:
                    return
                unsupported, call_count = _find_unsupported(rule, index, domains)
                call_cost = rule.conflict_cost if len(rule.cells) == 2 else len(rule.cells)
                max_work -= call_count * call_cost * estimate_mask_cost(domains[name])
                if 0 < unsupported.bit_count() < len(domains[name]):
                    max_work -= len(domains[name])
                    domains[name] = [
                        each for bit, each in enumerate(domains[name]) if not unsupported >> bit & 1
                    ]
                    queue[name] = None


def _find_unsupported(rule: BaseRule, index: int, domains: dict[str, list[int]]) -> tuple[int, int]:
    """Return the mask of the channels of `rule.cells[index]` without a support, and the evaluations."""
    domain = domains[rule.cells[index]]
    if len(rule.cells) != 2:
        return compute_mask(domain, rule.get_conflicts(index, [None] * len(rule.cells))), 1
    others = domains[rule.cells[1 - index]]
    # The two extremes come first, because under a separation they usually support every channel.
    unsupported = compute_mask(domain, rule.get_conflicts(index, (others[-1], others[-1])))
    for call_count, other in enumerate(others, 1):
        if not unsupported:
            return 0, call_count
        unsupported &= compute_mask(domain, rule.get_conflicts(index, (other, other)))
    return unsupported, len(others)
