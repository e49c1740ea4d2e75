"""When an agent backtracks and when it runs breakout.

An attempt starts in phase 0, and most end there. Even phases backtrack and odd ones run breakout. Every frame
carries its sender's phase and a receiver adopts a later one, so a phase spreads only as far as conflicts do.
Phases double in length and the last one backtracks for ever, which keeps the search complete.
"""

from chanmesh.search.breakout import Weighting
from chanmesh.search.options import SearchOptions

_MAX_DISTURBANCE_RATIO = 6
_MIN_ARC_COUNT = 300
_WEIGHTINGS = (Weighting(0.5, 0.3), Weighting(0.3, 0.05), Weighting(0.3, 0.05), Weighting(0.15, 0.17))
"""No one weighting suits every instance, so successive breakout phases take turns."""


class PhaseSchedule:
    def __init__(self, options: SearchOptions, weight: int) -> None:
        self.phase = 0
        self._options = options
        self._last_phase = 2 * options.max_breakout_phases
        self._max_disturbance = _MAX_DISTURBANCE_RATIO * (weight + _MIN_ARC_COUNT)
        self._disturbance = 0
        self._started_at: float | None = None

    @property
    def is_breakout(self) -> bool:
        return self.phase % 2 == 1

    @property
    def weighting(self) -> Weighting:
        return _WEIGHTINGS[self.phase // 2 % len(_WEIGHTINGS)]

    @property
    def ends_at(self) -> float:
        """When a breakout phase ends, and the earliest that a backtracking phase can."""
        assert self._started_at is not None
        if self.phase == 0:
            return self._started_at
        return self._started_at + self._options.first_breakout_s * (1 << (self.phase - 1) // 2)

    def record_move(self, arc_count: int) -> None:
        """Backtracking is judged by the neighbours that it disturbs, which does not depend on CPU load."""
        self._disturbance += arc_count

    def adopt_phase(self, phase: int) -> None:
        if (phase := min(phase, self._last_phase)) > self.phase:
            self.phase, self._started_at, self._disturbance = phase, None, 0

    def advance_phase(self, now: float) -> None:
        """Start the next phase if this one is over."""
        is_spent = self.is_breakout or self._disturbance > self._max_disturbance
        if is_spent and self._started_at is not None and now >= self.ends_at:
            self.adopt_phase(self.phase + 1)
        if self._started_at is None:
            self._started_at = now
