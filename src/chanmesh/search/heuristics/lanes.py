"""One cell's values in all lanes, and the move rule: noisy min-conflicts with constraint weighting.

A lane is one local search. In each lane where the cell is in conflict, it takes with some probability the
channel whose cost plus Gumbel noise is least, and raises the weights of the edges that it still violates.
An edge has a weight in each lane, which ends local minima, and a weight that all lanes share, which learns
the constraints that are hard to satisfy. Weights decay, and never leave the agent.
"""

from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from chanmesh.search.options import LocalSearchOptions

Indices = NDArray[np.intp]


class Lanes:
    def __init__(
        self,
        channel_count: int,
        edge_count: int,
        value: int,
        options: LocalSearchOptions,
        random: np.random.Generator,
    ) -> None:
        """Start with one lane, in which the cell has the channel at index `value`."""
        self._options = options
        self._random = random
        self._channel_count = channel_count
        self._byte_count = (channel_count + 7) // 8
        self.values: Indices = np.full(1, value, np.intp)
        self._masks = np.zeros((edge_count, 1, self._byte_count), np.uint8)
        """By edge and lane: the bitmap of the channels that violate the edge."""
        self._weights = np.zeros((edge_count, 1), np.float32)
        self._shared_weights = np.zeros((edge_count, 1), np.float32)
        self._wait_ticks = np.zeros(1, np.int8)
        """By lane: how long the cell still leaves a conflict that it caused to its neighbour."""
        self.conflict_counts = np.zeros(1, np.intp)
        """By lane: the steps that began with a conflict."""
        self.has_work = True
        """False if the next step would find no conflict and make no move."""

    def __len__(self) -> int:
        return len(self.values)

    def encode_mask(self, mask: int) -> bytes:
        return mask.to_bytes(self._byte_count, "little")

    def set_masks(self, edge_index: int, masks: Sequence[bytes], indices: bytes = b"") -> None:
        """Give lane i `masks[indices[i]]`, or `masks[i]` without `indices`. Too few entries are repeated."""
        table = np.frombuffer(b"".join(masks), np.uint8).reshape(-1, self._byte_count)
        if indices:
            table = table.take(np.frombuffer(indices, np.uint8), axis=0)
        if len(table) not in (1, len(self.values)):
            table = np.resize(table, (len(self.values), self._byte_count))
        self._masks[edge_index] = table
        self.has_work = True

    def resample(self, sources: Indices) -> None:
        """Replace the lanes by copies of the lanes at `sources`, modulo the lane count."""
        sources = sources % len(self.values)
        self.values = self.values.take(sources)
        self._masks = self._masks.take(sources, axis=1)
        self._weights = self._weights.take(sources, axis=1)
        self._wait_ticks = self._wait_ticks.take(sources)
        self.conflict_counts = self.conflict_counts.take(sources)
        self.has_work = True

    def step(
        self,
        channel_costs: NDArray[np.float32],
        initial: int | None,
        is_protected: bool,
        filter_moves: Callable[[Indices, Indices], Indices],
    ) -> tuple[bool, bool]:
        """Return (whether any lane had a conflict, whether any value changed).

        The cell returns to the channel at index `initial` wherever that is free. If it `is_protected`, it
        moves only to free channels. `filter_moves(old, new)` returns the values that the cell may take.
        """
        values, lane_count = self.values, len(self.values)
        blocked = np.unpackbits(np.bitwise_or.reduce(self._masks, axis=0), bitorder="little").view(np.bool_)
        width = len(blocked) // lane_count
        is_conflicted = blocked.take(values + np.arange(0, len(blocked), width))
        has_moved = False
        if initial is not None:
            restored = ((values != initial) & ~blocked[initial::width] & ~is_conflicted).nonzero()[0]
            values[restored] = initial
            has_moved = len(restored) > 0
        self._wait_ticks *= is_conflicted
        self.has_work = bool(np.count_nonzero(is_conflicted))
        if not self.has_work:
            return False, has_moved
        self.conflict_counts += is_conflicted
        is_waiting = self._wait_ticks > 0
        self._wait_ticks -= is_waiting
        lanes = (is_conflicted ^ is_waiting).nonzero()[0]
        lanes = lanes[self._random.random(len(lanes)) < self._options.move_probability]
        if len(lanes):
            old = values.take(lanes)
            new = self._choose_values(lanes, channel_costs)
            if is_protected:
                new = np.where(blocked.take(lanes * width + new), old, new)
            values[lanes] = new = filter_moves(old, new)
            moved = lanes[old != new]
            self._wait_ticks[moved] = self._options.wait_ticks
            has_moved = has_moved or len(moved) > 0
        return True, has_moved

    def _choose_values(self, lanes: Indices, channel_costs: NDArray[np.float32]) -> Indices:
        """Return a channel index for each of `lanes`, and update the weights for that choice."""
        options, edge_count, count = self._options, len(self._masks), len(lanes)
        bits = np.unpackbits(self._masks.take(lanes, axis=1), bitorder="little")
        violations = bits.astype(np.float32).reshape(edge_count, count, -1)
        weights = self._weights.take(lanes, axis=1)
        costs = np.einsum("elc,el->lc", violations, weights + (self._shared_weights + 1))
        noise = self._random.standard_exponential((count, self._channel_count), np.float32)
        temperature = options.temperature if len(self.values) > 1 else options.single_lane_temperature
        noise = np.log(noise + np.float32(1e-30)) * temperature
        chosen: Indices = (costs[:, : self._channel_count] + channel_costs + noise).argmin(axis=1)
        offsets = np.arange(0, violations[0].size, violations.shape[2])
        violated = violations.reshape(edge_count, -1).take(chosen + offsets, axis=1)
        self._weights[:, lanes] = weights * (1 - options.weight_decay) + violated * options.weight_increment
        self._shared_weights *= 1 - options.shared_weight_decay
        increment = options.shared_weight_increment / len(self.values)
        self._shared_weights += np.add.reduce(violated, axis=1, keepdims=True) * increment
        return chosen
