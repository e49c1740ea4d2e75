"""When an agent backtracks and when it runs breakout.

An attempt starts in phase 0, and most end there. Even phases backtrack and odd ones run breakout. Every frame
carries its sender's phase and a receiver adopts a later one, so a phase spreads only as far as conflicts do.
Phases grow longer, and the last one backtracks for ever, which keeps the search complete.
"""

from chanmesh.search.breakout import TICK_S, Strategy
from chanmesh.search.options import SearchOptions

_GROWTH_FACTOR = 1.5
_WEIGHT_ALLOWANCE = 300
"""Added to an agent's weight, so that a few small agents can refute a contradiction undisturbed."""
_MIN_HUB_NEIGHBOUR_COUNT = 150
_MAX_HUB_DEAD_END_COUNT = 64
_HUB_DISTURBANCE_SHARE = 0.25
_MAX_SLOWDOWN = 8
_MIN_TICK_SHARE = 0.2
"""An agent that ran fewer of a phase's ticks cannot tell how late the others' were."""
_RANDOM_RESTART_PHASE = 3
"""Only a hub starts this phase, in a cold attempt. Backtracking from the lowest channels can leave the hubs
split between a solution and its mirror image, which breakout does not resolve."""
_ORDINARY, _GENTLE = Strategy(0.28, 0.05, 0.6), Strategy(0.12, 0.25, 0.5)
_STRATEGIES = (_ORDINARY, _ORDINARY, _ORDINARY, _GENTLE)
"""Successive breakout phases take turns, because large cliques need weights that stay low."""


class PhaseSchedule:
    def __init__(self, options: SearchOptions, weight: int, neighbour_count: int, is_cold: bool) -> None:
        self.phase = 0
        self._options = options
        self._is_cold = is_cold
        self._lateness_s = 0.0
        self._is_hub = neighbour_count >= _MIN_HUB_NEIGHBOUR_COUNT
        self._max_disturbance = options.max_disturbance_ratio * (weight + _WEIGHT_ALLOWANCE)
        self._disturbance = self._dead_end_count = self._tick_count = 0
        self._started_at: float | None = None

    @property
    def is_breakout(self) -> bool:
        return self.phase % 2 == 1

    @property
    def is_random_restart(self) -> bool:
        return self._is_cold and self.phase == _RANDOM_RESTART_PHASE

    @property
    def strategy(self) -> Strategy:
        return _STRATEGIES[self.phase // 2 % len(_STRATEGIES)]

    @property
    def _length_s(self) -> float:
        """The nominal length of a breakout phase. The backtracking phase that follows it gets as long."""
        return self._options.first_breakout_s * _GROWTH_FACTOR ** ((self.phase - 1) // 2)

    @property
    def breakout_deadline(self) -> float:
        """When breakout ends at an agent that has no conflict, and so does not tick."""
        assert self._started_at is not None
        return self._started_at + _MAX_SLOWDOWN * self._length_s

    def record_move(self, arc_count: int) -> None:
        self._disturbance += arc_count

    def record_dead_end(self) -> None:
        self._dead_end_count += 1

    def record_tick(self, lateness_s: float) -> None:
        self._tick_count += 1
        self._lateness_s += lateness_s

    def adopt_phase(self, phase: int) -> None:
        if (phase := min(phase, 2 * self._options.max_breakout_phases)) > self.phase:
            self.phase, self._started_at, self._lateness_s = phase, None, 0.0
            self._disturbance = self._dead_end_count = self._tick_count = 0

    def advance_phase(self, now: float) -> None:
        """Start the next phase if this one is over."""
        if self._started_at is not None and self._is_over(now, self._started_at):
            self.adopt_phase(self._choose_next_phase())
        if self._started_at is None:
            self._started_at = now

    def _choose_next_phase(self) -> int:
        if self.is_breakout or self.phase >= _RANDOM_RESTART_PHASE:
            return self.phase + 1
        if self._is_hub and self._is_cold:
            return _RANDOM_RESTART_PHASE
        return 1 if self.phase == 0 else _RANDOM_RESTART_PHASE + 2

    def _is_over(self, now: float, started_at: float) -> bool:
        """An overloaded machine does less in a second, so late ticks, moves and dead ends are counted."""
        if self.is_breakout:
            has_ticked = self._tick_count * TICK_S >= _MIN_TICK_SHARE * self._length_s
            is_spent = now - self._lateness_s >= started_at + self._length_s
            return (has_ticked and is_spent) or now >= self.breakout_deadline
        # A hub that keeps moving undoes what breakout has found, so it does not wait for its share of time.
        if self._is_hub and (self.phase > 0 or self._dead_end_count >= _MAX_HUB_DEAD_END_COUNT):
            return self._disturbance > _HUB_DISTURBANCE_SHARE * self._max_disturbance
        has_had_share = self.phase == 0 or now >= started_at + self._length_s
        return has_had_share and self._disturbance > self._max_disturbance
