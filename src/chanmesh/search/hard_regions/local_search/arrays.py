"""The array types of the lanes, and the operations that several modules share."""

from itertools import pairwise
from math import prod
from random import Random

import numpy as np
from numpy.typing import NDArray

Indices = NDArray[np.intp]
Codes = NDArray[np.uint8]
Channels = NDArray[np.int64]
Costs = NDArray[np.float32]
Flags = NDArray[np.bool_]
Planes = NDArray[np.uint8]
"""Sets of lanes along the last axis. Each lane is one bit, the first in the highest bit of the first byte."""

NO_LANE_ROW, ALL_LANES_ROW = 0, 1
"""Every matrix of planes that an index refers to starts with these two."""

_POOL_SIZE = 2**17
_FIRST, _SECOND = np.random.default_rng(0).integers(256, size=(2, _POOL_SIZE), dtype=np.uint8)
_PLANE_POOLS = {0.5: _FIRST, 0.75: _FIRST | _SECOND}
_GUMBEL_POOL = np.log(np.random.default_rng(1).standard_exponential(_POOL_SIZE) + 1e-30).astype(np.float32)
"""A slice of a pool at a random offset takes no time, and new numbers would take a third of a step's."""
_MIN_LOOP_SIZE = 4_096
"""From this many bytes in a row, a call for each row is faster than `accumulate`, which uses no SIMD."""


def _draw_slice(pool: NDArray[np.generic], count: int, random: Random) -> NDArray[np.generic]:
    if 2 * count > len(pool):
        return np.resize(pool[random.randrange(len(pool) // 2) :], count)
    start = int(random.random() * (len(pool) - count))
    return pool[start : start + count]


def draw_planes(shape: tuple[int, ...], probability: float, random: Random) -> Planes:
    """Return planes in which each bit is set with `probability`, 0.5 or 0.75. They must not be modified."""
    return _draw_slice(_PLANE_POOLS[probability], prod(shape), random).reshape(shape)  # type: ignore[return-value]


def draw_gumbel(shape: tuple[int, ...], random: Random) -> Costs:
    """Return negated Gumbel variates, which the caller must not modify."""
    return _draw_slice(_GUMBEL_POOL, prod(shape), random).reshape(shape)  # type: ignore[return-value]


@np.errstate(invalid="ignore")
def multiply_matrices(left: Costs, right: Costs) -> Costs:
    """OpenBLAS can set the `invalid` flag from uninitialized vector elements that are not in the result."""
    product: Costs = left @ right
    return product


def unpack_mask(mask: int, count: int) -> Flags:
    """Return the lowest `count` bits of `mask`."""
    data = np.frombuffer(mask.to_bytes((count + 7) // 8, "little"), np.uint8)
    return np.unpackbits(data, count=count, bitorder="little").view(np.bool_)


def _view_words(planes: Planes) -> NDArray[np.unsignedinteger]:
    return planes if planes.shape[-1] % 8 else planes.view(np.uint64)


def unite_planes(planes: Planes) -> Planes:
    """Return the union along the first axis."""
    union: Planes = planes[0] if len(planes) == 1 else np.bitwise_or.reduce(planes)
    return union


def intersect_planes(planes: Planes) -> Planes:
    """Return the intersection along the first axis."""
    intersection: Planes = planes[0] if len(planes) == 1 else np.bitwise_and.reduce(planes)
    return intersection


def accumulate_planes(planes: Planes) -> Planes:
    """Return the union of each prefix along the first axis, in a new array."""
    if planes.size < _MIN_LOOP_SIZE * len(planes):
        unions: Planes = np.bitwise_or.accumulate(_view_words(planes)).view(np.uint8)
        return unions
    unions = np.empty_like(planes)
    unions[0] = planes[0]
    for (previous, union), row in zip(pairwise(unions), planes[1:], strict=True):
        np.bitwise_or(previous, row, union)
    return unions


def count_lanes(planes: Planes) -> Costs:
    """Return the size of each of the rows of `planes`."""
    counts = np.bitwise_count(_view_words(planes)).astype(np.float32)
    return multiply_matrices(counts, np.ones(counts.shape[-1], np.float32))


def sum_planes(weights: Costs, planes: Planes) -> Costs:
    """Return, by lane, the sum of the `weights` of the rows of `planes` that have it."""
    return multiply_matrices(weights, np.unpackbits(planes, axis=1).astype(np.float32))


def resample_planes(planes: Planes, sources: Indices) -> Planes:
    """Return rows in which each lane copies the lane at its entry of `sources`, modulo their count."""
    flags = np.unpackbits(planes, axis=1).take(sources % (8 * planes.shape[1]), axis=1)
    return np.packbits(flags, axis=1)


def index_rows(targets: Indices, target_count: int) -> tuple[Indices, int]:
    """Number the repetitions of each of the sorted `targets` from 0. Also return the most repetitions."""
    counts = np.bincount(targets, minlength=target_count)
    return np.arange(len(targets)) - (counts.cumsum() - counts).take(targets), int(counts.max())
