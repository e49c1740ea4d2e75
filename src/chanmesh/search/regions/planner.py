"""The decisions of a region's root: growth, the searches' shares of the CPU, and the handover."""

from math import inf
from random import Random

from msgspec.structs import replace

from chanmesh.search.local_search.selection import find_best_lane, select_lanes
from chanmesh.search.options import SearchOptions
from chanmesh.search.problem import iterate_bits
from chanmesh.search.regions.messages import MAX_DURATION_S, Echo, Phase, Plan
from chanmesh.search.ticker import round_interval

_DELAY_FACTOR = 0.82
"""A probe waits for its receiver's tick, so the tick settles at 1 to 1.4 one-way delays."""


class Planner:
    def __init__(self, options: SearchOptions, random: Random, now: float) -> None:
        self._options = options
        self._random = random
        self._size_factor = 1.0
        """It multiplies the size limits, and grows with each failure."""
        self._started_at = self._contested_at = self._had_room_at = self._import_at = now
        self._round_number = 0
        self._round_at = self._spaces_at = now + options.regions.space_delay_s

    def _get_size_limit(self, is_dense: bool) -> float:
        options = self._options.regions
        return self._size_factor * min(options.size_limit, inf if is_dense else options.sparse_size_limit)

    def plan_first_wave(self) -> Plan:
        return Plan(self._random.getrandbits(63), 1, bytes(4), growth=self._get_size_limit(False))

    def plan_retry(self, plan: Plan, duration_s: float) -> Plan:
        """Return the plan that follows `plan`, whose wave timed out after `duration_s`."""
        return replace(plan, wave=plan.wave + 1, duration_s=min(duration_s / 3, MAX_DURATION_S))

    def plan_wave(self, plan: Plan, total: Echo, duration_s: float, now: float) -> Plan:
        """Return the plan that follows `plan`, whose wave took `duration_s` and had the echo `total`."""
        options, cell_count = self._options.regions, max(total.cell_count, 1)
        best_lane, best_cost = find_best_lane(total.costs, total.retunings)
        phase = self._choose_phase(plan, total, best_cost, now)
        sources = best_lane
        if phase is not Phase.ADOPT:
            sources = select_lanes(total.costs, total.retunings, total.max_lane_count, self._options.lanes)
        is_growing = phase is Phase.SEARCH and best_cost > 0 and total.is_contested
        is_dense = (
            cell_count >= options.dense_cell_count and total.edge_count >= options.dense_degree * cell_count
        )
        return Plan(
            plan.region,
            plan.wave + 1,
            sources,
            phase,
            cell_count,
            is_dense,
            max(0.0, self._get_size_limit(is_dense) / cell_count - 1) * is_growing,
            self._advance_round(cell_count, is_dense, now),
            self._select_space(total, now) if is_growing else None,
            min(max(duration_s, plan.duration_s / 2), MAX_DURATION_S),
            round_interval(_DELAY_FACTOR * total.delay_s, self._options.scheduler),
        )

    def _choose_phase(self, plan: Plan, total: Echo, best_cost: int, now: float) -> Phase:
        options, phase = self._options.regions, plan.phase
        if total.is_contested:
            self._contested_at = now
        if not total.is_changing:
            if best_cost == 0:
                return Phase.ADOPT if total.is_contested else Phase.END
            if phase is Phase.COUNT and best_cost < total.conflict_count:
                return Phase.ADOPT
        if now >= self._contested_at + options.wave_timeout_s:
            return Phase.END
        if phase is Phase.COUNT:
            if total.is_changing and now < self._had_room_at + 2 * options.failure_timeout_s:
                return Phase.COUNT
            self._size_factor *= options.size_limit_factor
            self._had_room_at = now
        if total.cell_count * options.size_limit_factor**0.5 < self._get_size_limit(plan.is_dense):
            self._had_room_at = now
        return Phase.COUNT if now >= self._had_room_at + options.failure_timeout_s else Phase.SEARCH

    def _advance_round(self, cell_count: int, is_dense: bool, now: float) -> int:
        """Return the round of the spaces, or 0 while the lanes run alone.

        The lanes solve most towns with a third of the CPU, and only they solve a city.
        """
        options, spaces = self._options.regions, self._options.spaces
        if not spaces.count or now < self._spaces_at:
            return 0
        if now >= self._round_at:
            self._round_number += 1
            self._round_at = now + spaces.round_s * min(1 + self._round_number / 10, 16)
            if is_dense and self._round_number == spaces.narrow_round_count:
                self._spaces_at = now + options.lane_period_s
            elif 2 * cell_count > options.size_limit:
                self._spaces_at = now + 4 * (self._round_at - now)
                self._round_at += self._spaces_at - now
        return self._round_number

    def _select_space(self, total: Echo, now: float) -> int | None:
        if now < self._import_at or not (spaces := int.from_bytes(total.solved_spaces)):
            return None
        self._import_at = now + self._options.regions.space_delay_s
        return self._random.choice(list(iterate_bits(spaces)))
