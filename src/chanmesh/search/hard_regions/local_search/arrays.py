"""The array types of the lanes, and the operations that several modules share."""

from random import Random

import numpy as np
from numpy.typing import NDArray

Indices = NDArray[np.intp]
Codes = NDArray[np.uint8]
Channels = NDArray[np.int64]
Costs = NDArray[np.float32]
Flags = NDArray[np.bool_]

_POOL_SIZE = 2**18
_UNIFORM_POOL = np.random.default_rng(0).random(_POOL_SIZE, np.float32)
_GUMBEL_POOL = np.log(np.random.default_rng(1).standard_exponential(_POOL_SIZE) + 1e-30).astype(np.float32)
"""A slice of a pool at a random offset takes no time, and new numbers would take a third of a step's."""


def _draw_slice(pool: Costs, count: int, random: Random) -> Costs:
    if 2 * count > len(pool):
        return np.resize(pool[random.randrange(len(pool) // 2) :], count)
    start = int(random.random() * (len(pool) - count))
    return pool[start : start + count]


def draw_uniform(count: int, random: Random) -> Costs:
    """Return `count` numbers from 0 to 1, which the caller must not modify."""
    return _draw_slice(_UNIFORM_POOL, count, random)


def draw_gumbel(count: int, random: Random) -> Costs:
    """Return `count` negated Gumbel variates, which the caller must not modify."""
    return _draw_slice(_GUMBEL_POOL, count, random)


@np.errstate(invalid="ignore")
def multiply_matrices(left: Costs | Flags, right: Costs | Flags) -> Costs:
    """OpenBLAS can set the `invalid` flag from uninitialized vector elements that are not in the result."""
    product: Costs = np.matmul(left, right, dtype=np.float32)
    return product


def unpack_mask(mask: int, count: int) -> Flags:
    """Return the lowest `count` bits of `mask`."""
    data = np.frombuffer(mask.to_bytes((count + 7) // 8, "little"), np.uint8)
    return np.unpackbits(data, count=count, bitorder="little").view(np.bool_)
