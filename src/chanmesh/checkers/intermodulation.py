"""The checkers' own definition of the rule type `intermodulation`, by sums over pairs of cells.

The product a + b - c is near d exactly if the sums a + b and c + d are near each other. The product 2a - b is
the case in which one pair has the same cell twice. In a rule with `receivers`, d is one of those, and
the other three cells are not.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import combinations, combinations_with_replacement, product
from typing import Any

Pair = tuple[int, int]


def list_compared_pairs(cell_count: int, definition: Mapping[str, Any]) -> Iterator[tuple[Pair, Pair]]:
    """Yield the disjoint pairs of cell indexes whose sums must be the rule's distance apart."""
    if not (receivers := definition.get("receivers")):
        return _list_disjoint_pairs(cell_count, definition)
    is_receiver = [cell in receivers for cell in definition["cells"]]
    return (
        (left, right)
        for left, right in _list_disjoint_pairs(cell_count, definition)
        if sum([is_receiver[index] for index in (*left, *right)]) == 1
    )


def _list_disjoint_pairs(cell_count: int, definition: Mapping[str, Any]) -> Iterator[tuple[Pair, Pair]]:
    for i, j, k in combinations(range(cell_count), 3):
        yield from (((i, i), (j, k)), ((j, j), (i, k)), ((k, k), (i, j)))
    if definition.get("transmitters", 2) == 3:
        for i, j, k, m in combinations(range(cell_count), 4):
            yield from (((i, j), (k, m)), ((i, k), (j, m)), ((i, m), (j, k)))


def is_free_of_products(channels: Sequence[int], definition: Mapping[str, Any]) -> bool:
    distance = definition.get("distance", 1)
    return all(
        abs(channels[i] + channels[j] - channels[k] - channels[m]) >= distance
        for (i, j), (k, m) in list_compared_pairs(len(channels), definition)
    )


def iterate_interfering_channels(
    channels: Sequence[int], distance: int, transmitters: int
) -> Iterator[set[int]]:
    """Yield the sets of three or four different `channels` that the rule's cells cannot all use."""
    sums = sorted((a + b, a, b) for a, b in combinations_with_replacement(channels, 2))
    for index, (total, a, b) in enumerate(sums):
        if a == b or transmitters == 3:
            start = bisect_left(sums, (total - distance + 1,)) if a == b else index
            for _, c, d in sums[start : bisect_left(sums, (total + distance,))]:
                if c != d and {a, b}.isdisjoint((c, d)):
                    yield {a, b, c, d}


def encode_products(
    cells: Sequence[Mapping[int, int]], definition: Mapping[str, Any], add_variable: Callable[[], int]
) -> list[list[int]]:
    """Return the rule's clauses. `cells` has the variable of each channel of each cell."""
    clauses = []
    sums = {
        (i, i): {2 * channel: variable for channel, variable in cell.items()} for i, cell in enumerate(cells)
    }
    for i, j in combinations(range(len(cells)), 2):
        variables = sums[i, j] = defaultdict(add_variable)
        for (first, first_variable), (second, second_variable) in product(cells[i].items(), cells[j].items()):
            clauses.append([-first_variable, -second_variable, variables[first + second]])
    distance = definition.get("distance", 1)
    ordered = {pair: sorted(variables) for pair, variables in sums.items()}
    for left, right in list_compared_pairs(len(cells), definition):
        totals = ordered[right]
        for total, variable in sums[left].items():
            near = totals[bisect_right(totals, total - distance) : bisect_left(totals, total + distance)]
            clauses += [[-variable, -sums[right][other]] for other in near]
    return clauses
