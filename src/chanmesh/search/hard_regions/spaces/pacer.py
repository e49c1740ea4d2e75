"""When one agent runs its ticks of a region's spaces. The figures are in journal/decisions/idle-spaces.md."""

from math import inf

from chanmesh.wire.search.regions import Plan

_PHASE = 1 / 3
"""The fraction of a tick by which the spaces follow the lanes, whose values are sent by then."""
_LATENESS_FACTOR = 10
"""The least interval between two ticks of yielding spaces, as a multiple of the lanes' lateness between."""


class SpacePacer:
    """A tick of the spaces costs several times one of the lanes, which mostly wait for the network.

    So in a dense region the spaces run during that wait, and the lanes' values do not wait for them.
    """

    def __init__(self) -> None:
        self.tick_at = inf
        """The time of the spaces' next tick, if it precedes that of the lanes."""
        self._ticked_at: float | None = None
        """The time of the spaces' tick since the last one of the lanes, if any."""
        self._resume_at = -inf

    def record_lane_tick(self, plan: Plan, lateness_s: float, now: float) -> bool:
        """Set `tick_at` after a tick of the lanes. Return whether the spaces must also run in that tick."""
        was_missed, self.tick_at = self.tick_at < inf, inf
        if self._ticked_at is not None:
            self._resume_at, self._ticked_at = self._ticked_at + _LATENESS_FACTOR * lateness_s, None
        if not (plan.is_dense and plan.round_number):
            return True
        tick_at = now + _PHASE * plan.tick_s
        if tick_at >= self._resume_at or not plan.has_yielding_spaces:
            self.tick_at = tick_at
        return was_missed and not plan.has_yielding_spaces

    def take_tick(self, now: float) -> bool:
        """Return whether the tick at `tick_at` is due."""
        if now < self.tick_at:
            return False
        self.tick_at, self._ticked_at = inf, now
        return True
