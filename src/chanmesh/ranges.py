"""Arithmetic on ascending ranges with steps. Its cost does not depend on their lengths."""

from bisect import bisect_left
from collections.abc import Sequence
from math import gcd


def intersect_ranges(first: range, second: range) -> range:
    divisor = gcd(first.step, second.step)
    quotient, remainder = divmod(second.start - first.start, divisor)
    if remainder:
        return range(0)
    period = second.step // divisor
    common = first.start + first.step * quotient * pow(first.step // divisor, -1, period)
    start, step = max(first.start, second.start), first.step * period
    return range(start + (common - start) % step, min(first.stop, second.stop), step)


def find_uncovered(values: range, cover: Sequence[range]) -> int | None:
    """Return the lowest of `values` that is in no range of `cover`. Those ranges share no value."""
    start, stop = values.start, values.stop
    parts = [intersect_ranges(values, each) for each in cover if each.start < stop and start < each.stop]

    def has_gap(last_index: int) -> bool:
        end = values[last_index] + 1
        return sum(len(range(part.start, min(part.stop, end), part.step)) for part in parts) <= last_index

    if sum(map(len, parts)) == len(values):
        return None
    return values[bisect_left(range(len(values)), True, key=has_gap)]
