"""Random sequences of the operations page's commands, against a model on plain sets of channels."""

import contextlib
import random
import time as clock
from dataclasses import dataclass, replace

import pytest

from chanmesh.coordinator.admin import PublishBandPlan
from chanmesh.coordinator.leadership.band_plans import BandPlanRecord
from chanmesh.errors import ConflictError
from chanmesh.model.band_plan import Band, BandPlan
from tests.support.control_plane import Cooperative
from tests.support.transport import run_async

CHANNELS = frozenset(range(1, 6))
UNRESTRICTED = CHANNELS | {99}
"""The channels without a plan. No plan has channel 99."""


@dataclass(frozen=True)
class Model:
    plan: frozenset = UNRESTRICTED
    deadline_at: int | None = None
    plan_before_deadline: frozenset | None = None
    announced_plan: frozenset | None = None
    start_at: int | None = None
    announced_deadline_at: int | None = None
    expired: frozenset = frozenset()
    plan_before_start: frozenset | None = None

    def put_in_force(self, plan, deadline_at):
        before = self.plan_before_deadline if self.deadline_at else self.plan
        return replace(
            self,
            plan=plan,
            expired=self.expired - plan,
            deadline_at=deadline_at,
            plan_before_deadline=before if deadline_at else None,
        )

    def drop_announcement(self):
        return replace(self, announced_plan=None, start_at=None, announced_deadline_at=None)

    def advance_time(self, time):
        if self.deadline_at and self.deadline_at <= time:
            ended = replace(self.put_in_force(self.plan, None), expired=UNRESTRICTED - self.plan)
            return ended.advance_time(time)
        if self.start_at and self.start_at <= time:
            started = self.put_in_force(self.announced_plan, self.announced_deadline_at)
            if not self.announced_deadline_at and self.plan != UNRESTRICTED:
                started = replace(started, plan_before_start=self.plan)
            return started.drop_announcement().advance_time(time)
        return self

    def publish_plan(self, plan, start_at, deadline_at, is_confirmed):
        """Return the next model, or None for a refusal."""
        if plan == UNRESTRICTED:
            new, needs_confirmation = Model(), self.deadline_at or self.start_at
        elif start_at:
            new = replace(self, announced_plan=plan, start_at=start_at, announced_deadline_at=deadline_at)
            needs_confirmation = self.announced_deadline_at and not deadline_at
        elif self.deadline_at and not deadline_at and self.plan - plan:
            return None
        else:
            new = self.put_in_force(plan, deadline_at or self.deadline_at)
            if deadline_at and plan == self.plan and self.plan_before_start:
                new = replace(new, plan_before_deadline=self.plan_before_start)
            new = new if plan == self.plan else new.drop_announcement()
            needs_confirmation = self.plan - plan or new.start_at != self.start_at
        is_out_of_order = new.start_at and new.deadline_at and new.start_at < new.deadline_at
        return (
            None
            if is_out_of_order or (needs_confirmation and not is_confirmed)
            else replace(new, plan_before_start=None)
        )

    def cancel_withdrawal(self):
        if self.start_at:
            return self.drop_announcement()
        if self.deadline_at and (both := self.plan | self.plan_before_deadline):
            return self.put_in_force(both, None) if both in (self.plan, self.plan_before_deadline) else None
        if self.plan_before_start and self.plan <= self.plan_before_start:
            return replace(self.put_in_force(self.plan_before_start, None), plan_before_start=None)
        return None


def build_plan(channels):
    return None if channels == UNRESTRICTED else BandPlan(1, tuple(Band(n, n) for n in sorted(channels)))


def read_model(record):
    def list_channels(plan):
        return UNRESTRICTED if plan is None else frozenset(filter(plan.has_channel, UNRESTRICTED))

    schedule = record.latest.schedule
    deadline, announcement = schedule.deadline, schedule.announcement
    return Model(
        list_channels(record.latest.plan),
        deadline and deadline.at,
        deadline and list_channels(deadline.previous_plan),
        announcement and list_channels(announcement.plan),
        announcement and announcement.start_at,
        announcement and announcement.deadline_at,
        frozenset(filter(schedule.is_expired, UNRESTRICTED)),
        schedule.revocable_plan and list_channels(schedule.revocable_plan),
    )


def draw_request(rng, model, time):
    if rng.random() < 0.05:
        return UNRESTRICTED, None, None, rng.random() < 0.5
    edited = (model.plan & CHANNELS) ^ set(rng.sample(sorted(CHANNELS), rng.choice([0, 0, 1, 1, 2])))
    start_at = rng.choice([None, None, time + rng.randint(1, 12)])
    deadline_at = rng.choice([None, (start_at or time) + rng.randint(1, 12)])
    return edited or CHANNELS, start_at, deadline_at, rng.random() < 0.5


@pytest.mark.parametrize("seed", range(20))
def test_command_changes_only_what_it_names_or_has_had_confirmed(seed):
    rng, model, record = random.Random(seed), Model(), BandPlanRecord({}, {}, -100)
    for time in range(1, 300):
        record.advance_schedule(time, time)
        model = model.advance_time(time)
        try:
            if rng.random() < 0.15:
                request, expected = "cancel", model.cancel_withdrawal()
                record.cancel_withdrawal(time)
            else:
                request = plan, start_at, deadline_at, is_confirmed = draw_request(rng, model, time)
                expected = model.publish_plan(*request)
                command = PublishBandPlan(build_plan(plan), False, is_confirmed, start_at, deadline_at)
                record.publish_plan(command, 1, time)
        except ConflictError:
            assert expected is None, (model, request)
        else:
            assert expected is not None, (model, request)
        model = expected or model
        assert read_model(record) == model, request


def test_force_does_not_confirm_the_loss_of_an_announcement():
    record = BandPlanRecord({}, {}, 0)
    record.publish_plan(PublishBandPlan(build_plan(CHANNELS), is_forced=True), 1, 0)
    record.publish_plan(PublishBandPlan(build_plan({1}), start_at=60), 1, 0)
    with pytest.raises(ConflictError, match="drops the announced plan"):
        record.publish_plan(PublishBandPlan(build_plan({2}), is_forced=True), 1, 0)


@run_async
async def test_cancellation_that_is_sent_twice_takes_back_one_withdrawal(tmp_path, monkeypatch):
    async with Cooperative(tmp_path) as cooperative:
        client, deadline_at = cooperative.client, clock.time() + 3600
        await client.publish_band_plan(build_plan(CHANNELS))
        await client.publish_band_plan(build_plan({1, 2}), deadline_at=deadline_at)
        await client.publish_band_plan(build_plan({1}), start_at=deadline_at + 1)
        send_request = client._send_request

        async def send_twice(*arguments):
            await send_request(*arguments)
            return await send_request(*arguments)

        monkeypatch.setattr(client, "_send_request", send_twice)
        with contextlib.suppress(ConflictError):
            await client.cancel_withdrawal()
        schedule = (await client.get_status()).band_plan_schedule
        assert schedule.announcement is None and schedule.deadline is not None
