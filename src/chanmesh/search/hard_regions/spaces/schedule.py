"""The root's decisions about the spaces: when they run, when they reorder, and which one the lanes take."""

from math import inf
from random import Random

from chanmesh.search.problem import iterate_bits
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.regions import Plan

_DENSE_DELAY_FACTOR = 5
"""Of `space_delay_s`. The lanes solve most changes in a town by then, and their weights mark its core."""
_TOWN_CELL_COUNT = 160
"""The delay of a larger region grows with the square of its size, as the lanes' CPU time does."""
_MAX_DELAY_FACTOR = 18
_STRETCHED_TICK_S, _STRETCHED_WAVE_S, _MAX_OVERLOAD_AGE_S = 0.25, 2.5, 120.0
"""The spaces of 70 towns lengthened their waves from 3 to 20 s (journal/decisions/coupled-regions.md)."""
_PERIOD_FACTOR = 3
_MAX_ROUND_FACTOR = 16


class SpaceSchedule:
    """The spaces take about as much CPU as the lanes, and only they can refute.

    Nothing tells an overfull town from a hard one in advance (journal/decisions/refuting-full-towns.md). So
    the spaces of a dense region start late and then stay on. On a busy CPU they pause between periods.
    """

    def __init__(self, scope: AttemptScope, random: Random, now: float) -> None:
        self._scope = scope
        self._random = random
        self._advanced_at = self._import_at = now
        self._age_s = 0.0
        """The region's ticks so far, each as `SchedulerOptions.tick_s` if the region is dense."""
        self._solved_age_s = self._round_age_s = 0.0
        """The ages at the lanes' last solution, and at the next round."""
        self._round_number = 0
        self._period_s = scope.options.regions.space_period_s
        self._period_age_s = self._pause_age_s = -inf
        """The ages at which the present period and its pause end."""

    def advance_round(self, plan: Plan, is_dense: bool, is_solved: bool, now: float) -> int:
        """Return the round of the spaces in the wave after `plan`, or 0 if the lanes run alone."""
        options = self._scope.options
        tick_s = max(plan.tick_s, options.lanes.min_tick_s)
        tick_factor = tick_s / options.scheduler.tick_s if is_dense else 1.0
        self._age_s += (now - self._advanced_at) / tick_factor
        self._advanced_at = now
        if is_solved and is_dense:
            self._solved_age_s, self._period_age_s = self._age_s, -inf
        if plan.is_tentative or not options.spaces.count or self._age_s < options.regions.space_delay_s:
            return 0
        if self._is_overloaded(plan) or (is_dense and not self._advance_period(plan.cell_count)):
            return 0
        if self._age_s >= self._round_age_s:
            self._round_number += 1
            round_factor = min(1 + self._round_number / 10, _MAX_ROUND_FACTOR)
            self._round_age_s = self._age_s + options.spaces.round_s * round_factor
        return self._round_number

    def _is_overloaded(self, plan: Plan) -> bool:
        """Return whether the lanes of a global attempt lack CPU time, which the spaces would worsen."""
        is_stretched = plan.tick_s > _STRETCHED_TICK_S or plan.duration_s > _STRETCHED_WAVE_S
        return (
            is_stretched
            and self._scope.context.is_cold
            and self._age_s < self._solved_age_s + _MAX_OVERLOAD_AGE_S
        )

    def _advance_period(self, cell_count: int) -> bool:
        """Return whether the spaces of a dense region run."""
        context, options, age_s = self._scope.context, self._scope.options.regions, self._age_s
        is_busy = context.load is not None and context.load.is_cpu_busy
        if is_first := self._period_age_s == -inf:
            # In a cold attempt, the lanes start far from a solution.
            factor = max(1.0, cell_count / _TOWN_CELL_COUNT) ** 2 * (1 + context.is_cold) * (1 + is_busy)
            delay_s = _DENSE_DELAY_FACTOR * min(factor, _MAX_DELAY_FACTOR) * options.space_delay_s
            if age_s < self._solved_age_s + delay_s:
                return False
        if age_s >= self._period_age_s:
            self._pause_age_s = age_s + (is_busy and not is_first) * options.space_period_s
            self._period_age_s = self._pause_age_s + self._period_s
            self._period_s *= _PERIOD_FACTOR
        return age_s >= self._pause_age_s

    def select_space(self, solved_spaces: bytes, now: float) -> int | None:
        """Return the index of one of `solved_spaces` for the lanes, unless they were just given one."""
        if now < self._import_at or not (spaces := int.from_bytes(solved_spaces)):
            return None
        self._import_at = now + self._scope.options.regions.space_delay_s
        return self._random.choice(list(iterate_bits(spaces)))
