"""Reduces a proof step over coded literals to one over the cells that its author can read.

A coded literal says that the cell behind a handle has one of a set of codes. Most handles in a step mean
nothing to its author, and need no solver: the conclusion must simply imply each such literal of a premise.
"""

from collections.abc import Hashable, Mapping, Sequence
from functools import lru_cache

from chanmesh.checkers.derivation_step import Membership

CodedNogood = Sequence[tuple[Hashable, int]]
"""(handle, mask of codes) pairs, which no solution makes all true."""
Codebooks = Mapping[Hashable, tuple[str, tuple[int, ...]]]
"""For each readable handle, its cell and the channel of each code."""
ReadableNogood = tuple[tuple[Membership], ...]


@lru_cache(maxsize=4_096)
def _decode_literal(cell: str, channels: tuple[int, ...], codes: int) -> tuple[Membership]:
    selected = sorted(channel for code, channel in enumerate(channels) if codes >> code & 1)
    return (Membership(cell, tuple(bound for channel in selected for bound in (channel, channel + 1))),)


def reduce_coded_step(
    conclusion: CodedNogood, premises: Sequence[CodedNogood], codebooks: Codebooks
) -> tuple[ReadableNogood, tuple[ReadableNogood, ...]]:
    """Return a conclusion and premises without handles. If that step is valid, so is the coded one."""
    assumed = dict(conclusion)
    reduced = set()
    for premise in premises:
        rest = [(handle, codes) for handle, codes in premise if assumed.get(handle, -1) & ~codes]
        if all(handle in codebooks for handle, _ in rest):
            reduced.add(tuple(_decode_literal(*codebooks[handle], codes) for handle, codes in rest))
    readable = tuple(
        _decode_literal(*codebooks[handle], codes)
        for handle, codes in conclusion
        if handle in codebooks and codes.bit_length() <= len(codebooks[handle][1])
    )
    return readable, tuple(sorted(reduced))
