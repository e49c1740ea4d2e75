"""Simulated time: a calendar queue with a resolution of one millisecond."""

from collections.abc import Callable
from heapq import heappop, heappush
from typing import Any

TICKS_PER_SECOND = 1000

Event = tuple[Callable[..., object], tuple[Any, ...]]


class Scheduler:
    """Runs events in order of their tick, and in order of scheduling within a tick."""

    def __init__(self) -> None:
        self.now = 0.0
        self.event_count = 0
        self._tick = 0
        self._ticks: list[int] = [0]
        self._events: dict[int, list[Event]] = {0: []}

    def call_at(self, time: float, callback: Callable[..., object], *arguments: Any) -> None:
        """Run `callback` at the first tick after `time`, and never in the current tick."""
        tick = int(time * TICKS_PER_SECOND) + 1
        if tick <= self._tick:
            tick = self._tick + 1
        events = self._events.get(tick)
        if events is None:
            self._events[tick] = [(callback, arguments)]
            heappush(self._ticks, tick)
        else:
            events.append((callback, arguments))

    def call_later(self, delay_s: float, callback: Callable[..., object], *arguments: Any) -> None:
        self.call_at(self.now + delay_s, callback, *arguments)

    def call_soon(self, callback: Callable[..., object], *arguments: Any) -> None:
        """Run `callback` in the current tick, after the events that are already in it."""
        self._events[self._tick].append((callback, arguments))

    def run_until(self, deadline: float, is_done: Callable[[], bool] = lambda: False) -> bool:
        """Run until `is_done`, which is evaluated after every tick, or `deadline`. Return `is_done()`."""
        last_tick = max(self._tick, int(deadline * TICKS_PER_SECOND))
        ticks, calendar = self._ticks, self._events
        if last_tick not in calendar:
            calendar[last_tick] = []
            heappush(ticks, last_tick)
        while True:
            events = calendar[self._tick]
            for callback, arguments in events:
                callback(*arguments)
            self.event_count += len(events)
            events.clear()
            if is_done():
                return True
            if self._tick == last_tick:
                return False
            del calendar[heappop(ticks)]
            self._tick = ticks[0]
            self.now = self._tick / TICKS_PER_SECOND
