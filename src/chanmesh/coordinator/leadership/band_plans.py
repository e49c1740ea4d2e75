"""The registry's band plan, the steps of its schedule, and the mode, which is published with it."""

import logging
from collections.abc import Mapping

from msgspec.structs import replace

from chanmesh.control_protocol.band_plan_file import VersionedBandPlan
from chanmesh.coordinator import admin
from chanmesh.coordinator.leadership.membership import MICROSECONDS_PER_S
from chanmesh.coordinator.leadership.tables import Table
from chanmesh.errors import ConflictError
from chanmesh.model.observation import CooperativeMode
from chanmesh.model.plan_schedule import ScheduledPlan, SchedulePart

logger = logging.getLogger(__name__)

MAX_STEP_COUNT = 3
"""A schedule has at most a deadline, a start and the deadline of that start."""
FIRST_STEP_DELAY_S = 3.0
"""A restored registry may lack a cancellation. The replicas' copies of it arrive within this time."""


class BandPlanRecord:
    def __init__(self, stored: Mapping[str, bytes], writes: dict[str, bytes | None], now: float) -> None:
        self._rows = Table("band-plan", VersionedBandPlan, stored, writes)
        self._first_step_at = now + FIRST_STEP_DELAY_S

    @property
    def latest(self) -> VersionedBandPlan:
        return self._rows["current"] if self._rows else VersionedBandPlan()

    @property
    def _state(self) -> ScheduledPlan:
        return ScheduledPlan(self.latest.plan, self.latest.schedule)

    def merge_copy(self, copy: VersionedBandPlan) -> None:
        if copy.version > self.latest.version:
            self._rows["current"] = copy

    def advance_schedule(self, now: float, wall_time: float) -> None:
        """Each step adds only 1 to the version, so it replaces no request that a lost registry had."""
        for state in self._state.iterate_steps(wall_time) if now >= self._first_step_at else ():
            logger.info("withdrawal started" if self.latest.schedule.deadline is None else "deadline passed")
            self._store_state(state, self.latest.version + 1)

    def publish_plan(self, request: admin.PublishBandPlan, member_count: int, wall_time: float) -> None:
        old, new = self.latest.plan, request.plan
        last = old or self.latest.removed_plan
        if last and new and not last.has_same_frequencies(new) and not request.is_forced:
            raise ConflictError(
                f"every saved channel would change its frequency: {last.describe_unit()} today, and "
                f"{new.describe_unit()} in the new plan; to publish it anyway, use --force"
            )
        state = self._state.publish_plan(new, request.start_at, request.deadline_at, wall_time)
        # --force also confirms a withdrawal of channels, but not the loss of a start or a deadline.
        warning = self._state.describe_losses(state, 0 if request.is_forced else member_count)
        if warning and not request.is_confirmed:
            advice = "announce it with --start or, " if new and new == state.plan != old else ""
            raise ConflictError(f"{warning}; {advice}to go ahead now, use --yes (confirm=1 in the API)")
        self._store_request(state, wall_time)

    def cancel_withdrawal(self, wall_time: float, part: SchedulePart | None = None) -> None:
        self._store_request(self._state.cancel_withdrawal(part), wall_time)

    def set_mode(self, mode: CooperativeMode, wall_time: float) -> None:
        if (
            schedule := replace(self.latest.schedule, is_observing=mode == "observe")
        ) != self.latest.schedule:
            self._store_request(ScheduledPlan(self.latest.plan, schedule), wall_time)

    def _store_request(self, state: ScheduledPlan, wall_time: float) -> None:
        version = max(int(wall_time * MICROSECONDS_PER_S), self.latest.version + MAX_STEP_COUNT + 1)
        self._store_state(state, version)

    def _store_state(self, state: ScheduledPlan, version: int) -> None:
        removed_plan = None if state.plan else self.latest.plan or self.latest.removed_plan
        self._rows["current"] = VersionedBandPlan(version, state.plan, removed_plan, state.schedule)
