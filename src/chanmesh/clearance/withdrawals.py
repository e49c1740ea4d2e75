"""Finds the cells that a withdrawal of channels affects, and those that its deadline switches off.

The leader publishes that a deadline has passed, so a wrong clock of a connected agent stops no radio.
An agent that no leader answers follows the schedule by its own clock.
"""

from collections.abc import Callable, Collection, Iterator, Mapping
from math import inf

from chanmesh.clearance.obstacles import ObstacleFinder
from chanmesh.clearance.own_cells import OwnCells
from chanmesh.core.agent.committed_view import CommittedView
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.plan_schedule import NO_SCHEDULE, AffectedCell, PlanSchedule, ScheduledPlan, Withdrawal

ISOLATION_TIMEOUT_S = 30.0
"""Longer than a failover or a restart. After this long without a leader, the own clock decides."""
PROBE_INTERVAL_S = 5.0


class WithdrawalTracker:
    def __init__(self, view: CommittedView, cells: OwnCells, wall_clock: Callable[[], float]) -> None:
        self._view = view
        self._cells = cells
        self._wall_clock = wall_clock
        self._isolated_at = inf
        """The time from which the agent counts as cut off. It is infinite while a leader answers."""
        self._probe: tuple[int, float] | None = None
        """(answered sequence, time) of the last request for a sync, while the own clock is ahead."""
        self._local = self._binding = ScheduledPlan(None, NO_SCHEDULE)
        """The plan as the own clock advances it, and the one that switches cells off."""
        self.stops: dict[str, None] = {}
        """The cells that may be on a channel whose deadline has passed."""

    def keep_timer(self, previous: "WithdrawalTracker") -> None:
        self._isolated_at = previous._isolated_at

    def follow_session(self, now: float) -> bool:
        """Return whether `update_stops` may have another result, because a leader was lost or regained."""
        previous = self._isolated_at
        self._isolated_at = inf if self._view.has_leader else min(previous, now + ISOLATION_TIMEOUT_S)
        return previous != self._isolated_at and self._view.scheduled_plan.schedule != NO_SCHEDULE

    def update_stops(self, now: float) -> float:
        """Return the delay after which `stops` may change without an event."""
        published, wall_time = self._view.scheduled_plan, self._wall_clock()
        self._local = [published, *published.iterate_steps(wall_time)][-1]
        hung_at = self._probe_leader(self._local is not published, now)
        isolated_at = min(self._isolated_at, hung_at)
        self._binding = self._local if now >= isolated_at else published
        schedule = self._binding.schedule
        self.stops = self._find_stops(schedule) if schedule.transmit_plans else {}
        if self._local is not self._binding and isolated_at < inf:
            delay_s = isolated_at - now
        else:
            delay_s = (
                inf if (step_at := self._local.schedule.get_next_time()) is None else step_at - wall_time
            )
        return delay_s if self._probe is None else min(delay_s, PROBE_INTERVAL_S)

    def _probe_leader(self, is_step_due: bool, now: float) -> float:
        """Return the time from which a connected leader that publishes no step counts as hung."""
        if not (is_step_due and self._view.has_leader):
            self._probe = None
            return inf
        answered, probe = self._view.answered_sequence, self._probe
        if probe is None or (probe[0] != answered and now >= probe[1] + PROBE_INTERVAL_S):
            probe = self._probe = (answered, now)
            self._view.request_catch_up()
        return probe[1] + ISOLATION_TIMEOUT_S

    def is_withdrawn(self, channel: int) -> bool:
        """Return whether the leader's clock or the own one forbids a start on `channel`."""
        plans = (self._view.scheduled_plan.plan, self._local.plan)
        return any(plan is not None and not plan.has_channel(channel) for plan in plans)

    def _find_stops(self, schedule: PlanSchedule) -> dict[str, None]:
        if not self._cells.header.is_lost:
            for name, channel in self._find_pending_channels().items():
                if schedule.is_expired(channel):
                    self._cells.retire_pending_cell(name, channel)
        return {
            name: None for name, claims in self._iterate_claims() if any(map(schedule.is_expired, claims))
        }

    def _find_pending_channels(self) -> dict[str, int]:
        """Return the `current` of each saved cell that is not in force, such as a held one."""
        targets = self._get_targets()
        return {
            name: cell.current
            for name, cell in self._view.saved_document.cells.items()
            if cell.current is not None and name not in targets and not self._cells.has_record(name)
        }

    def _get_targets(self) -> Mapping[str, int]:
        return self._view.last_known_channels if self._cells.header.is_lost else self._cells.state.targets

    def _iterate_claims(self) -> Iterator[tuple[str, Collection[int]]]:
        """A cell whose channel is unknown may be on its target, its `current` or an earlier claim."""
        targets = {**self._find_pending_channels(), **self._get_targets()}
        rows = {} if self._cells.header.is_lost else self._cells.rows
        for name in sorted({*targets, *rows}):
            if (row := rows.get(name)) is not None and not row.is_unknown:
                yield name, self._cells.collect_possible_channels(name)
            elif name in targets:
                yield name, (targets[name], *(row.suspected if row else ()))

    def list_withdrawals(self) -> tuple[Withdrawal, ...]:
        """Return the ended withdrawals as one, if they affect a cell, and then the others in their order."""
        plan, schedule = self._binding
        if schedule == NO_SCHEDULE:
            return ()
        targets, wall_time = {**self._find_pending_channels(), **self._get_targets()}, self._wall_clock()
        remaining = {name: set(claims) for name, claims in self._iterate_claims()}
        for name, target in targets.items():
            remaining[name].add(target)
        rows = {} if self._cells.header.is_lost else self._cells.rows
        channels = targets | {name: row.confirmed for name, row in rows.items() if not row.is_unknown}
        on_air = {name: channel for name, channel in channels.items() if channel is not None}

        def take_cells(
            is_kept: Callable[[int], bool], next_plan: BandPlan, start_at: float, deadline_at: float | None
        ) -> dict[str, AffectedCell]:
            affected, finder = {}, None
            for name, channels in remaining.items():
                if withdrawn := sorted(each for each in channels if not is_kept(each)):
                    channels.difference_update(withdrawn)
                    document = self._view.saved_document
                    finder = finder or ObstacleFinder(document, on_air, next_plan, start_at, deadline_at)
                    affected[name] = AffectedCell(
                        tuple(withdrawn), finder.get_obstacle(name, targets.get(name))
                    )
            return affected

        withdrawals = []
        if schedule.transmit_plans:
            last_plan = schedule.transmit_plans[-1]
            if cells := take_cells(lambda each: not schedule.is_expired(each), last_plan, wall_time, None):
                withdrawals.append(Withdrawal("ended", None, None, last_plan, cells))
        if plan is not None and (deadline := schedule.deadline) is not None:
            cells = take_cells(plan.has_channel, plan, wall_time, deadline.at)
            withdrawals.append(Withdrawal("moving", None, deadline.at, plan, cells))
        if (announced := schedule.announcement) is not None:
            times = (announced.start_at, announced.deadline_at)
            cells = take_cells(announced.plan.has_channel, announced.plan, *times)
            withdrawals.append(Withdrawal("announced", *times, announced.plan, cells))
        return tuple(withdrawals)
