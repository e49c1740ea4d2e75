"""Estimates how many cells of the whole attempt are in conflict in the single lane, at no cost in frames.

It is linear counting (Whang et al.) on a sample. In each round, a cell in conflict sets a random bit with a
small probability, and the union of the bitmaps travels with the lane values. Conflict is *widespread* while
half of the bits are set. A population would then span the network, and backtracking diverges.
"""

from math import inf, log
from random import Random

from chanmesh.search.heuristics.messages import MAX_GENERATION, SKETCH_BIT_COUNT, Sketch
from chanmesh.search.options import LocalSearchOptions


class Census:
    def __init__(self, options: LocalSearchOptions) -> None:
        self._options = options
        self.sketch = Sketch()
        self._timed_round = -1
        self._round_ends_at = inf

    @property
    def is_widespread(self) -> bool:
        return self.sketch.was_full or self._is_full()

    @property
    def was_widespread(self) -> bool:
        """Whether conflict has been widespread at any time in this attempt."""
        return self.sketch.round > 0 or self._is_full()

    def _is_full(self) -> bool:
        return 2 * self.sketch.bits.bit_count() > SKETCH_BIT_COUNT

    def merge_sketch(self, other: Sketch) -> None:
        own = self.sketch
        if other.round > own.round:
            was_full = other.was_full or (other.round == own.round + 1 and self._is_full())
            self.sketch = Sketch(other.round, other.bits, was_full)
        elif other.round == own.round and other != own:
            self.sketch = Sketch(own.round, own.bits | other.bits, own.was_full or other.was_full)

    def advance_round(self, now: float) -> None:
        """Start the next round after `census_round_s`. Round 0 lasts until it is full."""
        if not self.was_widespread:
            return
        if self._timed_round == self.sketch.round < MAX_GENERATION and now >= self._round_ends_at:
            self.sketch = Sketch(self.sketch.round + 1, 0, self._is_full())
        if self._timed_round != self.sketch.round:
            self._timed_round, self._round_ends_at = self.sketch.round, now + self._options.census_round_s

    def count_cell(self, random: Random) -> None:
        """Count a cell, at most once in a round.

        After round 0, the threshold is lower, so that the single lane does most of the work. It rises
        with time, because the single lane does not solve hard regions.
        """
        threshold = float(self._options.widespread_cell_count)
        if self.sketch.round:
            threshold *= self.sketch.round / self._options.census_recovery_rounds
        if random.random() * threshold < SKETCH_BIT_COUNT * log(2):
            self.merge_sketch(Sketch(self.sketch.round, 1 << random.randrange(SKETCH_BIT_COUNT)))
