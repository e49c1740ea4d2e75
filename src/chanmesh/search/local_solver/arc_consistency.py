"""Removes the channels that an operator's own rules exclude, before the search sees them.

A literal is computed from the channels of the author's cell, so its receiver can often tell them. A channel
that the cell can never use must not be among them: no proposal would ever disclose it.
"""

from bisect import bisect_left
from collections import deque
from collections.abc import Sequence

from chanmesh.model.channel_sets import ChannelSet
from chanmesh.model.document import Document
from chanmesh.model.rules import BaseRule


def compute_mask(domain: Sequence[int], channels: ChannelSet) -> int:
    """Return the bits of the indices in the sorted `domain` whose channel is in `channels`."""
    if len(channels) == 2:
        return (1 << bisect_left(domain, channels[1])) - (1 << bisect_left(domain, channels[0]))
    mask = 0
    for boundary in channels:
        mask ^= (1 << bisect_left(domain, boundary)) - 1
    return mask


def prune_domains(document: Document) -> dict[str, list[int]]:
    """Return sorted domains that are arc consistent on every rule over two cells.

    No domain is emptied: the local solver finds that contradiction, and derives its nogood.
    """
    domains = {name: sorted(set(cell.domain)) for name, cell in document.cells.items()}
    parts = [part for rule in document.rules.values() for part in rule.split()]
    queue = deque((part, index) for part in parts for index in range(len(part.cells)))
    dependents: dict[str, list[tuple[BaseRule, int]]] | None = None
    while queue:
        part, index = queue.popleft()
        if not (unsupported := _find_unsupported(part, index, domains)):
            continue
        name = part.cells[index]
        kept = [channel for bit, channel in enumerate(domains[name]) if not unsupported >> bit & 1]
        if not kept:
            break
        domains[name] = kept
        dependents = dependents or _index_dependents(parts)
        queue += dependents.get(name, ())
    return domains


def _find_unsupported(rule: BaseRule, index: int, domains: dict[str, list[int]]) -> int:
    """Return the mask of the channels of `rule.cells[index]` that violate `rule` under all other values."""
    domain = domains[rule.cells[index]]
    if len(rule.cells) != 2:
        return compute_mask(domain, rule.get_conflicts(index, [None] * len(rule.cells)))
    others = domains[rule.cells[1 - index]]
    # The two extremes come first, because under a separation they usually support every channel.
    unsupported = compute_mask(domain, rule.get_conflicts(index, (others[-1], others[-1])))
    for other in others:
        if not unsupported:
            break
        unsupported &= compute_mask(domain, rule.get_conflicts(index, (other, other)))
    return unsupported


def _index_dependents(parts: list[BaseRule]) -> dict[str, list[tuple[BaseRule, int]]]:
    """Map each cell to the (rule, index) pairs whose support its domain provides."""
    dependents: dict[str, list[tuple[BaseRule, int]]] = {}
    for part in parts:
        if len(part.cells) == 2:
            for index, name in enumerate(part.cells):
                dependents.setdefault(name, []).append((part, 1 - index))
    return dependents
