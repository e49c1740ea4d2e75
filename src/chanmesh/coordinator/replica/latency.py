"""Ends the term of a leader whose requests to the registry stay far slower than a standby's.

Such a leader renews its lease and answers pings, while every change waits for several of its round trips. If
the registry itself is slow, the standbys are slow too, and the leader stays.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from math import inf

from chanmesh.coordinator.registry.interface import WATCH_INTERVAL_S
from chanmesh.coordinator.replica.isolation import IsolatedLeaderError

SAMPLE_COUNT = 6
MIN_SLOW_LATENCY_S = 0.25
MIN_LATENCY_RATIO = 5
CHECK_INTERVAL_S = 1.0


class LatencyMeter:
    """`on_registry_reached` runs in the registry's thread, `WATCH_INTERVAL_S` before its next request."""

    def __init__(self) -> None:
        self._reached_at = time.monotonic()
        self._samples_s: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self.bounds_s = (0.0, inf)
        """The lowest and the highest latency of the last `SAMPLE_COUNT` requests."""

    def on_registry_reached(self) -> None:
        previous_at, self._reached_at = self._reached_at, time.monotonic()
        self._samples_s.append(self._reached_at - previous_at - WATCH_INTERVAL_S)
        if len(self._samples_s) == SAMPLE_COUNT:
            self.bounds_s = min(self._samples_s), max(self._samples_s)


def is_slow(lowest_s: float, standby_highest_s: float) -> bool:
    return lowest_s > max(MIN_SLOW_LATENCY_S, MIN_LATENCY_RATIO * standby_highest_s)


async def detect_slow_leader(meter: LatencyMeter, get_standby_latency: Callable[[], float]) -> None:
    """Run until IsolatedLeaderError. `get_standby_latency` returns the highest one of the fastest standby."""
    while not is_slow(latency_s := meter.bounds_s[0], get_standby_latency()):
        await asyncio.sleep(CHECK_INTERVAL_S)
    raise IsolatedLeaderError(
        f"each request to etcd takes over {latency_s:.2f} s, and far less from a standby"
    )
