"""Lists the assignments that a counting claim excludes, by enumeration over the whole problem's domains."""

from collections.abc import Iterable, Iterator, Mapping
from itertools import product

from chanmesh.search.sealing import derive_cell_alias
from chanmesh.search.wire_types import CountingClaim, Footprint

Variables = Mapping[int, int]
"""One cell's SAT variables, by channel."""


def index_variables_by_alias(
    variables: Mapping[tuple[str, str], Variables],
    link_keys: Mapping[str, Iterable[bytes]],
    attempt_tag: bytes,
) -> dict[bytes, Variables]:
    """`variables` are by (operator, cell), and `link_keys` has the keys of each operator's links."""
    return {
        derive_cell_alias(key, attempt_tag, operator, cell): row
        for (operator, cell), row in variables.items()
        for key in link_keys.get(operator, ())
    }


def _list_units(footprint: Footprint, channel: int) -> set[int]:
    slots = enumerate(footprint.slots)
    units = {unit for unit, bounds in slots if sum(bound <= channel for bound in bounds) % 2}
    return units.union(range(2 * channel - footprint.width, 2 * channel + footprint.width))


def iterate_violations(claim: CountingClaim, variables: Mapping[bytes, Variables]) -> Iterator[list[int]]:
    """Yield lists of variables that violate `claim` if all are true. An unknown alias gives an empty one."""
    for cell in claim.cells:
        if not variables.keys() >= {*cell.aliases, *(alias for alias, _ in cell.exclusions)}:
            yield []
            continue
        own = variables[cell.aliases[0]]
        if cell.channels is not None:
            yield from ([variable] for channel, variable in own.items() if channel not in cell.channels)
        for copy in map(variables.__getitem__, cell.aliases[1:]):
            yield from ([own[first], copy[second]] for first, second in product(own, copy) if first != second)
        for alias, index in cell.exclusions:
            for first, second in product(own, variables[alias]):
                units = _list_units(claim.footprints[cell.footprint], first)
                if not units.isdisjoint(_list_units(claim.footprints[index], second)):
                    yield [own[first], variables[alias][second]]
