"""Exponential backoff. It reads no clock, so the sans-I/O core can use it too."""

from dataclasses import dataclass
from random import Random

_MAX_EXPONENT = 64
"""Keeps the power finite for any `failure_count`."""


@dataclass(frozen=True, slots=True)
class Backoff:
    initial_s: float
    max_s: float
    factor: float = 2.0

    def get_delay_s(self, failure_count: int, generator: Random | None = None) -> float:
        """Return the delay after `failure_count` consecutive failures: 0 after none, `initial_s` after one.

        With `generator`, the delay is drawn from its upper half, so that clients do not retry together.
        """
        if failure_count <= 0:
            return 0.0
        delay_s = min(self.initial_s * self.factor ** min(failure_count - 1, _MAX_EXPONENT), self.max_s)
        return delay_s if generator is None else delay_s * generator.uniform(0.5, 1)
