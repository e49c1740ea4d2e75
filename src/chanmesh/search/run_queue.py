"""The regions that are running on one agent's cells, in all its attempts.

Concurrent attempts in one town would otherwise saturate the CPU, and each tick of each would be late.
"""

from collections import Counter
from collections.abc import Iterable


class RunQueue:
    __slots__ = ("_regions",)

    def __init__(self) -> None:
        self._regions: dict[tuple[bytes, int], tuple[float, frozenset[str]]] = {}
        """By (attempt tag, region): its virtual time, and the names of its members."""

    def set_region(self, tag: bytes, region: int, virtual_time: float, cells: Iterable[str]) -> None:
        self._regions[tag, region] = virtual_time, frozenset(cells)

    def remove_region(self, tag: bytes, region: int) -> None:
        self._regions.pop((tag, region), None)

    def remove_attempt(self, tag: bytes) -> None:
        if self._regions:
            self._regions = {key: entry for key, entry in self._regions.items() if key[0] != tag}

    def count_busy_cells(self, tag: bytes, virtual_time: float, cells: Iterable[str], limit: int) -> int:
        """Count the `cells` in at least `limit` regions of other attempts with an earlier `virtual_time`."""
        counts = Counter(
            cell
            for (other_tag, _), (other_time, members) in self._regions.items()
            if other_tag != tag and other_time < virtual_time
            for cell in members
        )
        return sum(counts[cell] >= limit for cell in cells)
