"""Lists the assignments that a counting claim excludes, by enumeration over the whole problem's domains."""

from collections.abc import Iterable, Iterator, Mapping
from itertools import product

from chanmesh.search.sealing import derive_cell_alias
from chanmesh.search.wire_types import BlockClaim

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


def _list_blocks(claim: BlockClaim, channel: int) -> set[int]:
    return {
        index for index, bounds in enumerate(claim.blocks) if sum(bound <= channel for bound in bounds) % 2
    }


def iterate_violations(claim: BlockClaim, variables: Mapping[bytes, Variables]) -> Iterator[list[int]]:
    """Yield lists of variables that violate `claim` if all are true. An unknown alias gives an empty one."""
    for cell in claim.cells:
        if not variables.keys() >= {*cell.aliases, *cell.excluded}:
            yield []
            continue
        own = variables[cell.aliases[0]]
        yield from ([variable] for channel, variable in own.items() if not _list_blocks(claim, channel))
        for copy in map(variables.__getitem__, cell.aliases[1:]):
            yield from ([own[first], copy[second]] for first, second in product(own, copy) if first != second)
        for other in map(variables.__getitem__, cell.excluded):
            for first, second in product(own, other):
                if _list_blocks(claim, first) & _list_blocks(claim, second):
                    yield [own[first], other[second]]
