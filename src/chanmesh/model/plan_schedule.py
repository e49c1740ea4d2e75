"""The schedule of a withdrawal of channels: its announcement, its start and its deadline.

The leader's clock advances the schedule, and each step is published as a new version of the band plan.
Times are in seconds since 1970.
"""

from collections.abc import Iterator
from datetime import UTC, datetime
from typing import Literal, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from chanmesh.errors import ConflictError, InputError
from chanmesh.model.band_plan import BandPlan, describe_withdrawal

MAX_DELAY_S = 100 * 365 * 86_400

WithdrawalPhase = Literal["announced", "moving", "ended"]
SchedulePart = Literal["announcement", "withdrawal"]
"""What a cancellation takes back: the announced withdrawal, or the one that has started."""
Obstacle = Literal["locked", "no_channel", "window"]


class Announcement(Struct, frozen=True):
    """A plan that is not in force yet. No cell may move onto a channel that it lacks."""

    plan: BandPlan
    start_at: float
    deadline_at: float | None = None


class Deadline(Struct, frozen=True):
    """The time at which the cells outside the plan in force must go off."""

    at: float
    previous_plan: BandPlan | None
    """The plan before the withdrawal, which a cancellation restores."""


class PlanSchedule(Struct, frozen=True, omit_defaults=True):
    announcement: Announcement | None = None
    deadline: Deadline | None = None
    """The pending deadline, which precedes the start of `announcement`."""
    transmit_plans: tuple[BandPlan, ...] = ()
    """The plans in force since the last deadline that has passed. Empty if none has passed."""
    is_observing: bool = False
    """The cooperative is in the observation mode. It is published with the plan, for which votes wait."""
    revocable_plan: BandPlan | None = None
    """The plan before a start without a deadline. A cancellation restores it, until the next publication."""

    def is_expired(self, channel: int) -> bool:
        """Return whether a deadline has ended all transmission on `channel`."""
        return bool(self.transmit_plans) and not any(
            each.has_channel(channel) for each in self.transmit_plans
        )

    def get_next_time(self) -> float | None:
        """Return the time of the next step, if there is one."""
        if self.deadline is not None:
            return self.deadline.at
        return None if self.announcement is None else self.announcement.start_at


NO_SCHEDULE = PlanSchedule()


class AffectedCell(Struct, frozen=True):
    channels: tuple[int, ...]
    """The withdrawn channels that are the cell's target, or that its radio may be on."""
    obstacle: Obstacle | None = None
    """What in the saved document keeps the cell from moving in time. `model.glossary` describes each."""


class Withdrawal(Struct, frozen=True):
    """One withdrawal as it concerns one operator. Only that operator's agent knows `cells`."""

    phase: WithdrawalPhase
    start_at: float | None
    """None once it has started."""
    deadline_at: float | None
    """None if it has no deadline, or that has passed."""
    plan: BandPlan
    """The band plan with the channels that remain."""
    cells: dict[str, AffectedCell]


class ScheduledPlan(NamedTuple):
    """The plan in force with its schedule."""

    plan: BandPlan | None
    schedule: PlanSchedule = NO_SCHEDULE

    def iterate_steps(self, time: float) -> Iterator["ScheduledPlan"]:
        """Yield the state after each start and each deadline that is due at `time`."""
        state = self
        while (step_at := state.schedule.get_next_time()) is not None and step_at <= time:
            plan, schedule = state
            if schedule.deadline is not None and plan is not None:
                state = ScheduledPlan(plan, replace(schedule, deadline=None, transmit_plans=(plan,)))
            else:
                announced = schedule.announcement
                assert announced is not None
                state = state._set_announcement(None)._set_deadline(announced.deadline_at)
                state = state._set_plan(announced.plan)._set_revocable(
                    None if announced.deadline_at else plan
                )
            yield state

    def _set_plan(self, plan: BandPlan | None) -> "ScheduledPlan":
        """The channels of `plan` are no longer expired."""
        schedule, previous = self.schedule, self.plan
        transmit_plans: tuple[BandPlan, ...] = ()
        if plan is not None and previous is not None and previous.has_same_frequencies(plan):
            kept = (each for each in schedule.transmit_plans if plan.find_withdrawn_channel(each) is not None)
            transmit_plans = (*kept, plan) if schedule.transmit_plans else ()
        return ScheduledPlan(plan, replace(schedule, transmit_plans=transmit_plans))

    def _set_deadline(self, deadline_at: float | None) -> "ScheduledPlan":
        """Call it before `_set_plan`: a new deadline records the plan that a cancellation restores."""
        previous = self.plan if self.schedule.deadline is None else self.schedule.deadline.previous_plan
        deadline = None if deadline_at is None else Deadline(deadline_at, previous)
        return ScheduledPlan(self.plan, replace(self.schedule, deadline=deadline))

    def _set_announcement(self, announcement: Announcement | None) -> "ScheduledPlan":
        return ScheduledPlan(self.plan, replace(self.schedule, announcement=announcement))

    def _set_revocable(self, plan: BandPlan | None) -> "ScheduledPlan":
        return ScheduledPlan(self.plan, replace(self.schedule, revocable_plan=plan))

    def publish_plan(
        self, plan: BandPlan | None, start_at: float | None, deadline_at: float | None, time: float
    ) -> "ScheduledPlan":
        """Return the state after a publication at `time`. `describe_losses` says what it has dropped."""
        return self._apply_publication(plan, start_at, deadline_at, time)._set_revocable(None)

    def _apply_publication(
        self, plan: BandPlan | None, start_at: float | None, deadline_at: float | None, time: float
    ) -> "ScheduledPlan":
        pending, is_announced = self.schedule.deadline, start_at is not None and start_at > time
        if plan is None:
            return self._set_announcement(None)._set_deadline(None)._set_plan(None)
        if deadline_at is not None and deadline_at <= max(start_at or time, time):
            raise InputError(
                f"the deadline must be after {'the start' if is_announced else 'the present time'}"
            )
        if max(start_at or time, deadline_at or time) > time + MAX_DELAY_S:
            raise InputError("the start and the deadline must be within 100 years")
        is_renumbered = self.plan is not None and not self.plan.has_same_frequencies(plan)
        if is_renumbered and (is_announced or deadline_at is not None or pending is not None):
            raise ConflictError(
                "a plan with another unit or origin cannot be combined with a start or deadline"
            )
        if start_at is not None and is_announced:
            return self._set_announcement(Announcement(plan, start_at, deadline_at))._check_order()
        if deadline_at is None and pending is not None and not _has_all_channels(plan, self.plan):
            raise ConflictError(
                "the deadline of the withdrawal in progress would apply to further channels; state it, "
                "or another one, with --deadline"
            )
        # An announced plan was derived from the plan in force, so its start would undo a change of that.
        is_unchanged = (
            not is_renumbered and _has_all_channels(plan, self.plan) and _has_all_channels(self.plan, plan)
        )
        state = self if is_unchanged else self._set_announcement(None)
        if deadline_at is not None:
            if is_unchanged and self.schedule.revocable_plan is not None:  # The withdrawal began earlier.
                state = state._replace(plan=self.schedule.revocable_plan)
            state = state._set_deadline(deadline_at)._replace(plan=self.plan)._check_order()
        return state._set_plan(plan)

    def _check_order(self) -> "ScheduledPlan":
        announced, pending = self.schedule.announcement, self.schedule.deadline
        if announced is not None and pending is not None and announced.start_at < pending.at:
            raise ConflictError(
                f"the announced start, {_format_time(announced.start_at)}, would precede the deadline of the "
                f"withdrawal in progress, {_format_time(pending.at)}; announce a later start, or set an "
                "earlier deadline"
            )
        return self

    def describe_losses(self, new: "ScheduledPlan", member_count: int) -> str | None:
        """Return the channels and times that `new` drops, for which the administrator is asked first."""
        old_announced, new_announced = self.schedule.announcement, new.schedule.announcement
        dropped = []
        if self.schedule.deadline is not None and new.schedule.deadline is None:
            dropped.append(f"the pending deadline, {_format_time(self.schedule.deadline.at)}")
        if old_announced is not None and new_announced is None:
            dropped.append(f"the announced plan, which starts at {_format_time(old_announced.start_at)}")
        old_deadline_at, new_deadline_at = (
            each and each.deadline_at for each in (old_announced, new_announced)
        )
        if old_deadline_at and not new_deadline_at:
            dropped.append(f"the announced deadline, {_format_time(old_deadline_at)}")
        losses = [describe_withdrawal(self.plan, new.plan, member_count)] if new.plan else []
        losses.append(f"this drops {', and '.join(dropped)}" if dropped else None)
        return "; ".join(filter(None, losses)) or None

    def cancel_withdrawal(self, part: SchedulePart | None = None) -> "ScheduledPlan":
        """Take back the announcement or, if there is none, the withdrawal in progress.

        A request that may be repeated names the `part`, so that it cannot take back both.
        """
        announced, pending = self.schedule.announcement, self.schedule.deadline
        if part is not None and (announced is not None) != (part == "announcement"):
            raise ConflictError(
                "no plan is announced any more: it has started, or an earlier try has taken it back"
                if announced is None
                else "a plan has been announced meanwhile; nothing was taken back"
            )
        if announced is not None:
            return self._set_announcement(None)
        if pending is None and self.schedule.revocable_plan is None:
            raise ConflictError("no withdrawal is announced or in progress; publish a plan instead")
        previous = self.schedule.revocable_plan if pending is None else pending.previous_plan
        if previous is None or (channel := previous.find_withdrawn_channel(self.plan)) is None:
            return self._set_deadline(None)._set_revocable(None)._set_plan(previous)
        if pending is not None and _has_all_channels(self.plan, previous):
            return self._set_deadline(None)
        raise ConflictError(
            f"the previous plan lacks channels that cells may have taken since the start, such as "
            f"{previous.format_channel(channel)}; publish a plan that has the channels of both"
            + ", then cancel"
            * (pending is not None)
        )


def _has_all_channels(plan: BandPlan | None, other: BandPlan | None) -> bool:
    """Return whether `plan` has every channel of `other`. None has all channels."""
    return plan is None or plan.find_withdrawn_channel(other) is None


def _format_time(time: float) -> str:
    return f"{datetime.fromtimestamp(time, UTC):%Y-%m-%d %H:%M:%S} UTC"
