"""How publications, cancellations and time change the schedule of a withdrawal."""

import pytest

from chanmesh.errors import ConflictError, InputError
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.plan_schedule import ScheduledPlan

WIDE, NARROW, NARROWEST = (BandPlan(1, (Band(1, last),)) for last in (9, 6, 3))
ANNOUNCED = ScheduledPlan(WIDE).publish_plan(NARROW, 10, 20, 0)
MOVING, ENDED = ANNOUNCED.iterate_steps(20)


def list_expired(state):
    return [channel for channel in range(1, 10) if state.schedule.is_expired(channel)]


def test_steps_follow_the_times():
    assert (ANNOUNCED.plan, list(ANNOUNCED.iterate_steps(9.9))) == (WIDE, [])
    assert (MOVING.plan, MOVING.schedule.deadline.at, list_expired(MOVING)) == (NARROW, 20, [])
    assert (ENDED.schedule.get_next_time(), list_expired(ENDED)) == (None, [7, 8, 9])


def test_cancellation_restores_the_plan_until_the_deadline():
    extended = MOVING.publish_plan(NARROW, None, 30, 15)
    for state in (ANNOUNCED, MOVING, extended):
        assert state.cancel_withdrawal() == ScheduledPlan(WIDE)
    with pytest.raises(ConflictError):
        ENDED.cancel_withdrawal()


def test_cancellation_withdraws_no_channel_that_the_start_has_added():
    with pytest.raises(ConflictError, match="channels of both"):
        ScheduledPlan(NARROW).publish_plan(BandPlan(1, (Band(4, 9),)), None, 20, 0).cancel_withdrawal()


def test_plan_that_replaces_an_announcement_needs_a_confirmation():
    wider = ANNOUNCED.publish_plan(BandPlan(1, (Band(1, 12),)), None, None, 5)
    assert ANNOUNCED.describe_losses(wider, 1) == (
        "this drops the announced plan, which starts at 1970-01-01 00:00:10 UTC, "
        "and the announced deadline, 1970-01-01 00:00:20 UTC"
    )
    assert ANNOUNCED.publish_plan(WIDE, None, None, 5) == ANNOUNCED


def test_plan_that_only_adds_channels_keeps_the_deadline():
    (ended,) = MOVING.publish_plan(BandPlan(1, (Band(1, 7),)), None, None, 15).iterate_steps(20)
    assert list_expired(ended) == [8, 9]


def test_restored_channel_needs_a_new_deadline():
    restored = ENDED.publish_plan(BandPlan(1, (Band(1, 7),)), None, None, 30)
    assert list_expired(restored.publish_plan(NARROWEST, None, 50, 40)) == [8, 9]
    assert list_expired(ENDED.publish_plan(None, None, None, 30)) == []


def test_next_withdrawal_follows_the_pending_deadline():
    states = MOVING.publish_plan(NARROWEST, 20, 30, 15).iterate_steps(30)
    assert [list_expired(each)[0] for each in states] == [7, 7, 4]


@pytest.mark.parametrize(
    ("state", "arguments", "error_class"),
    [
        (ScheduledPlan(WIDE), (NARROW, 20, 20), InputError),
        (ScheduledPlan(WIDE), (NARROW, None, 14), InputError),
        (ScheduledPlan(WIDE), (BandPlan(2, NARROW.bands), 20, None), ConflictError),
        (ScheduledPlan(WIDE), (NARROW, 1e12, None), InputError),
        (MOVING, (NARROWEST, None, None), ConflictError),
        (MOVING, (NARROWEST, 19, 30), ConflictError),
    ],
)
def test_ambiguous_request_is_refused(state, arguments, error_class):
    with pytest.raises(error_class):
        state.publish_plan(*arguments, 15)
