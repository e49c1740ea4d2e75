"""Decides when a host's dials may start, so that two hosts rarely dial each other at once."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import AsyncIterator, Callable

_MAX_DIAL_COUNT = 64
_BURST_CONNECTION_COUNT = 16
_BURST_INTERVAL_S = 0.5
"""Peers are reconnecting in a burst while `_BURST_CONNECTION_COUNT` of them were accepted in this time."""
_MAX_BURST_WAIT_S = 15.0


class DialLimiter:
    def __init__(self) -> None:
        self._urgent_slots = asyncio.Semaphore(_MAX_DIAL_COUNT)
        self._background_slots = asyncio.Semaphore(_MAX_DIAL_COUNT)
        self._accept_times: deque[float] = deque(maxlen=_BURST_CONNECTION_COUNT)

    def record_accepted_peer(self) -> None:
        self._accept_times.append(time.monotonic())

    @contextlib.asynccontextmanager
    async def acquire_slot(self, is_urgent: bool, timeout_s: float) -> AsyncIterator[Callable[[], None]]:
        """Yield a function that releases the slot early. Dials that a message waits for have their own slots.

        A dial that hangs gives its slot up after `timeout_s`, so that dead peers do not hold up the others.
        """
        slots = self._urgent_slots if is_urgent else self._background_slots
        with contextlib.ExitStack() as slot:
            await slots.acquire()
            slot.callback(slots.release)
            await self._wait_for_end_of_burst()
            slot.callback(asyncio.get_running_loop().call_later(timeout_s, slot.close).cancel)
            yield slot.close

    async def _wait_for_end_of_burst(self) -> None:
        """All neighbours dial a hub that restarts. If it dialled them too, it would repeat the handshakes."""
        times, deadline = self._accept_times, time.monotonic() + _MAX_BURST_WAIT_S
        while len(times) == times.maxlen:
            delay_s = min(times[0] + _BURST_INTERVAL_S, deadline) - time.monotonic()
            if delay_s <= 0:
                return
            await asyncio.sleep(max(delay_s, 0.05))
