"""A model of a network path's delay, jitter, loss and reordering, for tests and benchmarks."""

import random
from dataclasses import dataclass

from chanmesh.errors import InputError

_MIN_RETRANSMISSION_TIMEOUT_MS = 200.0
"""Linux retransmits after the smoothed round trip plus at least this much, and doubles on each retry."""
_MAX_RETRANSMISSION_TIMEOUT_MS = 120_000.0
_REORDER_DELAY_MS = 10.0


@dataclass(frozen=True, slots=True)
class NetworkConditions:
    rtt_ms: float = 0.0
    jitter_ms: float = 0.0
    """Each one-way trip takes half of `rtt_ms` plus a uniform extra of up to this much."""
    loss_percent: float = 0.0
    reorder_percent: float = 0.0
    """Share of messages that arrive 10 ms late."""

    def __post_init__(self) -> None:
        limits = {"rtt_ms": 60_000, "jitter_ms": 60_000, "loss_percent": 90, "reorder_percent": 100}
        for name, maximum in limits.items():
            if not 0 <= getattr(self, name) <= maximum:
                raise InputError(f"{name} is {getattr(self, name)}, expected 0 to {maximum}")

    @property
    def is_enabled(self) -> bool:
        return bool(self.rtt_ms or self.jitter_ms or self.loss_percent or self.reorder_percent)

    def draw_delay_ms(self, generator: random.Random) -> float:
        """Return the duration of one one-way trip, with its retransmissions."""
        draw = generator.random
        delay_ms = self.rtt_ms / 2 + draw() * self.jitter_ms
        timeout_ms = self.rtt_ms + _MIN_RETRANSMISSION_TIMEOUT_MS
        while draw() * 100 < self.loss_percent:
            delay_ms += timeout_ms
            timeout_ms = min(2 * timeout_ms, _MAX_RETRANSMISSION_TIMEOUT_MS)
        if draw() * 100 < self.reorder_percent:
            delay_ms += _REORDER_DELAY_MS
        return delay_ms
