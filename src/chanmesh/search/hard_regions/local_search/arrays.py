"""The array types of the lanes, and the operations that several modules share."""

from random import Random
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

Indices = NDArray[np.intp]
Codes = NDArray[np.uint8]
Channels = NDArray[np.int64]
Costs = NDArray[np.float32]
Flags = NDArray[np.bool_]
_Element = TypeVar("_Element", bound=np.generic)

_BYTE_POOL = np.random.default_rng(0).integers(256, size=2**16, dtype=np.uint8)
_GUMBEL_POOL = np.log(np.random.default_rng(1).standard_exponential(2**17) + 1e-30).astype(np.float32)
"""A slice of a pool at a random offset takes no time, and new numbers would take a third of a step's."""


def _draw_slice(pool: NDArray[_Element], count: int, random: Random) -> NDArray[_Element]:
    if 2 * count > len(pool):
        return np.resize(pool[random.randrange(len(pool) // 2) :], count)
    start = int(random.random() * (len(pool) - count))
    return pool[start : start + count]


def draw_flags(count: int, probability: float, random: Random) -> Flags:
    """Return `count` flags, each true with `probability`, rounded to a multiple of 1/256."""
    return _draw_slice(_BYTE_POOL, count, random) < round(256 * probability)


def draw_gumbel(count: int, random: Random) -> Costs:
    """Return `count` negated Gumbel variates, which the caller must not modify."""
    return _draw_slice(_GUMBEL_POOL, count, random)


@np.errstate(invalid="ignore")
def multiply_matrices(left: Costs, right: Costs) -> Costs:
    """OpenBLAS can set the `invalid` flag from uninitialized vector elements that are not in the result."""
    product: Costs = left @ right
    return product


def unpack_mask(mask: int, count: int) -> Flags:
    """Return the lowest `count` bits of `mask`."""
    data = np.frombuffer(mask.to_bytes((count + 7) // 8, "little"), np.uint8)
    return np.unpackbits(data, count=count, bitorder="little").view(np.bool_)
