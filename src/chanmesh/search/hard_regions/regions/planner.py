"""The decisions of a region's root: growth, the searches' shares of the CPU, and the handover."""

from random import Random

from msgspec.structs import replace

from chanmesh.search.hard_regions.local_search.lane_planner import LanePlanner
from chanmesh.search.hard_regions.local_search.selection import find_best_lane
from chanmesh.search.hard_regions.regions.tick_control import TickControl
from chanmesh.search.hard_regions.spaces.schedule import SpaceSchedule
from chanmesh.search.scope import AttemptScope
from chanmesh.search.ticker import round_interval
from chanmesh.wire.search.regions import MAX_DURATION_S, Echo, Phase, Plan, Reach

_HANDOVER_FACTOR = 4
"""A handover discards the weights, and the candidate soon has twice an unfinished lane's conflicts."""
_GROWTH_FACTOR = 1.25
"""A region counts as growing when it reaches this multiple of its cell count at the last such time."""


class Planner:
    def __init__(self, scope: AttemptScope, random: Random, now: float) -> None:
        options = self._options = scope.options
        self._random = random
        self._size_limit: float = options.regions.size_limit
        """The most cells that the region may have. The limit grows with each failure."""
        self._contested_at = self._had_room_at = now
        self._spaces = SpaceSchedule(scope, random, now)
        self._lanes = LanePlanner(options.lanes)
        self._ticks = TickControl(options)
        self._growth_wave = self._grown_cell_count = 1
        """The last wave in which the region counted as growing, and its cell count then."""
        self._flooded_cell_count = 0
        self._may_improve = bool(scope.preferred) or not scope.context.is_cold
        """False in a solve from nothing, in which a repair changes only channels that nobody uses yet."""

    def plan_first_wave(self, cluster: int | None, is_tentative: bool) -> Plan:
        """`cluster` is that which has solved the root's cell, 0 for none, or None to start a new one."""
        region = self._random.getrandbits(63)
        cluster = region if cluster is None else cluster
        return Plan(
            region,
            1,
            bytes(4),
            is_dense=bool(cluster),
            growth=self._size_limit,
            tick_s=self._options.scheduler.tick_s,
            cluster=cluster,
            is_tentative=is_tentative,
        )

    def plan_retry(self, plan: Plan, duration_s: float) -> Plan:
        """Return the plan that follows `plan`, whose wave timed out after `duration_s`.

        An overloaded region never completes a wave, so each retry halves its load and stops the spaces.
        """
        duration_s = min(2 * duration_s / 3, MAX_DURATION_S)
        tick_s = round_interval(2 * plan.tick_s)
        return replace(
            plan,
            wave=plan.wave + 1,
            duration_s=duration_s,
            growth=0.0,
            tick_s=tick_s,
            round_number=0,
            is_flooding=True,
            return_probability=0.0,
        )

    def plan_wave(self, plan: Plan, total: Echo, duration_s: float, now: float) -> Plan:
        """Return the plan that follows `plan`, whose wave took `duration_s` and had the echo `total`."""
        options, cell_count = self._options.regions, max(total.cell_count, 1)
        best_lane, best_cost, _ = find_best_lane(total.costs, total.retunings)
        phase = self._choose_phase(plan, total, best_cost, now)
        is_growing = phase is Phase.SEARCH and best_cost > 0 and total.is_contested
        is_dense = plan.is_dense or (
            cell_count >= options.dense_cell_count
            and total.edge_count >= options.dense_degree * min(cell_count, 3 * options.dense_cell_count)
        )
        is_connected = total.edge_count >= options.dense_degree * cell_count
        cluster = plan.cluster or (is_dense and is_connected) * plan.region
        tick_s = self._ticks.choose_tick(plan.tick_s, total, is_dense)
        round_number = self._spaces.advance_round(plan, is_dense, best_cost == 0, now)
        # Nogoods do not coalesce, so the spaces would fill the queues of a region whose waves timed out.
        is_overloaded = tick_s > 2 * options.max_tick_s
        is_solved = best_cost == 0 and phase >= Phase.ADOPT
        self._lanes.record_wave(total, is_solved, phase is Phase.ADOPT and self._may_improve, is_dense)
        if is_solved and self._lanes.is_improving:
            phase = Phase.SEARCH
        lanes = self._lanes.plan_lanes(total, is_narrow=self._spaces.has_priority)
        sources = best_lane if phase is Phase.ADOPT else lanes.sources
        return Plan(
            plan.region,
            plan.wave + 1,
            sources,
            phase,
            cell_count,
            is_dense,
            max(0.0, self._size_limit / cell_count - 1) * is_growing,
            0 if is_overloaded else round_number,
            self._spaces.select_space(total.solved_spaces, now) if is_growing else None,
            min(max(duration_s, plan.duration_s / 2), MAX_DURATION_S),
            tick_s,
            lanes.restart_count,
            lanes.is_restoring,
            cluster,
            self._choose_reach(plan.wave, cell_count, bool(cluster) or is_solved),
            len(sources) // 4,
            self._take_flood(total) or phase >= Phase.ADOPT,
            plan.is_tentative and not is_connected,
            lanes.return_probability,
            has_yielding_spaces=self._spaces.is_yielding,
        )

    def _take_flood(self, total: Echo) -> bool:
        """Return whether the next wave builds a new tree. One that grew with the region is too deep."""
        if is_due := total.has_lost_link or total.cell_count >= _GROWTH_FACTOR * self._flooded_cell_count:
            self._flooded_cell_count = total.cell_count
        return is_due

    def _choose_reach(self, wave: int, cell_count: int, is_complete: bool) -> Reach:
        """Return the reach after `wave`. A root alone gives no support, so it starts at `Reach.FREE`."""
        if is_complete or cell_count >= _GROWTH_FACTOR * self._grown_cell_count:
            self._growth_wave, self._grown_cell_count = wave, cell_count
        level = (wave - self._growth_wave) // self._options.regions.waves_per_reach
        return Reach(min(max(level, Reach.FREE if cell_count == 1 else Reach.SUPPORTED), Reach.BLOCKERS))

    def _choose_phase(self, plan: Plan, total: Echo, best_cost: int, now: float) -> Phase:
        options, phase = self._options.regions, plan.phase
        if total.is_contested:
            self._contested_at = now
        if best_cost == 0 and not (total.is_changing and plan.growth):
            return Phase.ADOPT if total.is_contested else Phase.END
        if (
            phase is Phase.COUNT
            and _HANDOVER_FACTOR * best_cost < total.conflict_count
            and not total.is_changing
        ):
            return Phase.ADOPT
        if now >= self._contested_at + options.wave_timeout_s or (
            plan.is_tentative and plan.reach > Reach.FREE
        ):
            return Phase.END
        if phase is Phase.COUNT:
            if total.is_changing and now < self._had_room_at + 2 * options.failure_timeout_s:
                return Phase.COUNT
            self._size_limit *= options.size_limit_factor
            self._had_room_at = now
        if total.cell_count * options.size_limit_factor**0.5 < self._size_limit:
            self._had_room_at = now
        return Phase.COUNT if now >= self._had_room_at + options.failure_timeout_s else Phase.SEARCH
