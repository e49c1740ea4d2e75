"""The cooperative's administrator, who withdraws channels by a schedule, and sets the mode.

The agents get the product's schedule. The history gets the same steps from set arithmetic on the requests.
"""

from collections.abc import Set
from math import inf

from msgspec.structs import replace

from chanmesh.limits import MAX_CHANNEL
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.plan_schedule import ScheduledPlan
from chanmesh.testing.simulator.cluster import Cluster
from chanmesh.testing.simulator.recorder import Recorder

STEP_INTERVAL_S = 1.0
_NO_CHANNELS = frozenset[int]()


def build_plan_without(withdrawn: Set[int]) -> BandPlan:
    bounds = zip((-1, *sorted(withdrawn)), (*sorted(withdrawn), MAX_CHANNEL + 1), strict=True)
    return BandPlan(1, tuple(Band(low + 1, high - 1) for low, high in bounds if high - low > 1))


class Administrator:
    def __init__(self, cluster: Cluster, recorder: Recorder) -> None:
        self._cluster = cluster
        self._scheduler = cluster.scheduler
        self._recorder = recorder
        self._history = recorder.history
        self._announced = self._previous = _NO_CHANNELS
        self._start_at = self._announced_deadline_at = self._deadline_at = inf
        self._is_revocable = False
        """The last event was a start without a deadline."""

    @property
    def _state(self) -> ScheduledPlan:
        return ScheduledPlan(self._cluster.band_plan, self._cluster.band_plan_schedule)

    @property
    def is_idle(self) -> bool:
        return self._start_at == self._deadline_at == inf

    def publish_plan(
        self, withdrawn: frozenset[int], start_s: float | None = None, deadline_s: float | None = None
    ) -> None:
        """Publish the plan that lacks `withdrawn`. Both times count from now. A refusal raises its error."""
        now = self._scheduler.now
        start_at, deadline_at = (None if each is None else now + each for each in (start_s, deadline_s))
        state = self._state.publish_plan(build_plan_without(withdrawn), start_at, deadline_at, now)
        self._recorder.log(f"BAND PLAN without {sorted(withdrawn)} from {start_at} until {deadline_at}")
        if start_at is not None:
            self._announced, self._start_at, self._announced_deadline_at = (
                withdrawn,
                start_at,
                deadline_at or inf,
            )
        else:
            announcement = self._announced, self._start_at
            is_unchanged = withdrawn == self._history.band_plans[-1][1]
            previous, keeps_previous = self._previous, is_unchanged and self._is_revocable
            self._start_plan(withdrawn, deadline_at or self._deadline_at)
            self._previous = previous if keeps_previous else self._previous
            if is_unchanged:
                self._announced, self._start_at = announcement
        self._is_revocable = False
        self._publish_state(state)
        self._scheduler.call_later(STEP_INTERVAL_S, self._advance_schedule)

    def set_mode(self, is_observing: bool) -> None:
        plan, schedule = self._state
        if is_observing != schedule.is_observing:
            self._recorder.log(f"MODE {'observe' if is_observing else 'enforce'}")
            self._history.modes.append((self._scheduler.now, is_observing))
            self._publish_state(ScheduledPlan(plan, replace(schedule, is_observing=is_observing)))

    def cancel_withdrawal(self) -> None:
        state = self._state.cancel_withdrawal()
        self._recorder.log("CANCEL the withdrawal")
        if self._start_at < inf:
            self._announced, self._start_at = _NO_CHANNELS, inf
        else:
            self._start_plan(self._previous & self._history.band_plans[-1][1], inf)
            self._is_revocable = False
        self._publish_state(state)

    def _start_plan(self, withdrawn: frozenset[int], deadline_at: float) -> None:
        history, now = self._history, self._scheduler.now
        if self._deadline_at == inf:
            self._previous = history.band_plans[-1][1]
        self._announced, self._start_at, self._deadline_at = _NO_CHANNELS, inf, deadline_at
        history.band_plans.append((now, withdrawn))
        history.expirations.append((now, history.expirations[-1][1] & withdrawn))

    def _publish_state(self, state: ScheduledPlan) -> None:
        self._history.announcements.append((self._scheduler.now, self._announced))
        self._cluster.publish_band_plan(*state)
        if self._cluster.leader.is_running:
            self._cluster.leader.request_step()

    def _advance_schedule(self) -> None:
        """Advance the band plan's schedule, but only while a leader is serving."""
        history, now = self._history, self._scheduler.now
        for state in self._state.iterate_steps(now) if self._cluster.leader.is_serving else ():
            if self._deadline_at <= now:
                self._recorder.log("DEADLINE")
                self._deadline_at = inf
                history.expirations.append((now, history.band_plans[-1][1]))
            else:
                assert self._start_at <= now, "the schedule has taken a step before its time"
                self._recorder.log("START of the withdrawal")
                self._start_plan(self._announced, self._announced_deadline_at)
                self._is_revocable = self._deadline_at == inf
            self._publish_state(state)
        if not self.is_idle:
            self._scheduler.call_later(STEP_INTERVAL_S, self._advance_schedule)
