"""Lists the assignments that a counting claim excludes, by enumeration over the whole problem's domains."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import product

from chanmesh.search.sealing import derive_cell_alias, derive_slot_alias
from chanmesh.wire.fields import BlockClaim, Slots

Variables = Mapping[int, int]
"""One cell's SAT variables, by channel."""
AliasIndex = Mapping[bytes, tuple[bytes, Variables]]
"""The link key and the variables of each cell alias."""


def index_variables_by_alias(
    variables: Mapping[tuple[str, str], Variables],
    link_keys: Mapping[str, Iterable[bytes]],
    attempt_tag: bytes,
) -> AliasIndex:
    """`variables` are by (operator, cell), and `link_keys` has the keys of each operator's links."""
    return {
        derive_cell_alias(key, attempt_tag, operator, cell): (key, row)
        for (operator, cell), row in variables.items()
        for key in link_keys.get(operator, ())
    }


def _list_units(slots: Slots, channel: int) -> set[int]:
    return {index for index, bounds in enumerate(slots) if sum(bound <= channel for bound in bounds) % 2}


def iterate_violations(
    claim: BlockClaim, claim_slots: Sequence[Slots], index: AliasIndex
) -> Iterator[list[int]]:
    """Yield lists of variables that violate `claim` if all are true. An unknown alias gives an empty one."""
    opened = {alias: (row, claim.blocks) for alias, (_, row) in index.items()}
    for slots, (alias, (key, row)) in product(claim_slots, index.items()):
        opened[derive_slot_alias(key, alias, claim.blocks, slots)] = (row, slots)
    for cell in claim.cells:
        if not opened.keys() >= {*cell.aliases, *cell.excluded}:
            yield []
            continue
        own, own_slots = opened[cell.aliases[0]]
        units = {channel: _list_units(own_slots, channel) for channel in own}
        yield from ([variable] for channel, variable in own.items() if len(units[channel]) < cell.demand)
        for copy, slots in map(opened.__getitem__, cell.aliases[1:]):
            for first, second in product(own, copy):
                if first != second or slots != own_slots:
                    yield [own[first], copy[second]]
        for other, slots in map(opened.__getitem__, cell.excluded):
            for first, second in product(own, other):
                if units[first] & _list_units(slots, second):
                    yield [own[first], other[second]]
