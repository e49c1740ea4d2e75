"""The root's choice of the length of a tick. The figures are in journal/decisions/tick-length.md."""

from chanmesh.search.options import SearchOptions
from chanmesh.search.ticker import REGION_TICK_STEP_S, round_interval
from chanmesh.wire.search.regions import Echo

_TARGET_DELAY = 1.4
"""In ticks. About a quarter of the lanes' values then miss their receiver's next tick.

A town takes 1.08 times the ticks if 30% do, and 1.3 times if half do. Retransmissions add 0.1 to the delay.
"""
_MAX_DAMPED_CHANGE_S = 0.025
"""A smaller change is halved, because the late fraction is steep near the network's delay."""
_MIN_PROBE_COUNT = 200
"""Fewer probes measure the delay only if no cell joined, because the two ends of a new link differ."""


class TickControl:
    """A probe is read at a tick, so the delay in ticks is 1 plus the mean count of the ticks that it misses.

    The delay of a single wave can be too high. An agent takes a new length when it enters the wave, so the
    probes that answer it in that wave come from ticks that are not aligned with its own. A few lost
    segments have the same effect. So a tick grows only as far as the last two waves both call for.
    """

    def __init__(self, options: SearchOptions) -> None:
        self._options = options
        self._previous_delay_s: float | None = None

    def choose_tick(self, tick_s: float, total: Echo, is_dense: bool) -> float:
        """Return the length that follows a wave of `tick_s` with the echo `total`."""
        if total.probe_count < (_MIN_PROBE_COUNT if total.is_changing else 1):
            return tick_s
        options, previous_s, self._previous_delay_s = self._options, self._previous_delay_s, total.delay_s
        change_s = total.delay_s / _TARGET_DELAY - tick_s
        if previous_s is not None:
            change_s = min(change_s, max(0.0, previous_s / _TARGET_DELAY - tick_s))
        if abs(change_s) < _MAX_DAMPED_CHANGE_S:
            change_s /= 2
        min_tick_s = options.lanes.min_tick_s if is_dense else options.scheduler.tick_s
        max_tick_s = max(tick_s, options.regions.max_tick_s)
        return round_interval(max(min(tick_s + change_s, max_tick_s), min_tick_s), REGION_TICK_STEP_S)
