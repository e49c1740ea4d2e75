"""When a member runs the spaces, relative to its lanes."""

from math import inf

import pytest

from chanmesh.search.hard_regions.spaces.pacer import SpacePacer
from chanmesh.wire.search.regions import Plan

TICK_S, TICK_COUNT = 0.075, 200


def run_member(space_cpu_s, lane_cpu_s=0.002, **fields):
    """Return the start times of the lanes' ticks and of the spaces' ticks, at a member with one core."""
    plan = Plan(1, 1, bytes(4), **{"is_dense": True, "round_number": 1, "tick_s": TICK_S} | fields)
    pacer, lane_times, space_times, now = SpacePacer(), [], [], 0.0
    while (due_at := (now // TICK_S + 1.01) * TICK_S) < TICK_COUNT * TICK_S:
        now += lane_cpu_s * bool(lane_times)
        if max(now, pacer.tick_at) < due_at and pacer.take_tick(now := max(now, pacer.tick_at)):
            space_times.append(now)
            now += space_cpu_s
        lane_times.append(now := max(now, due_at))
        if pacer.record_lane_tick(plan, now - due_at, now):
            space_times.append(now)
            now += space_cpu_s
    return lane_times, space_times


@pytest.mark.parametrize("has_yielding_spaces", [False, True])
def test_spaces_that_fit_run_between_all_ticks_of_the_lanes(has_yielding_spaces):
    lane_times, space_times = run_member(0.045, has_yielding_spaces=has_yielding_spaces)
    assert lane_times == run_member(0.0, round_number=0)[0]
    assert space_times == pytest.approx([each + TICK_S / 3 for each in lane_times[:-1]])


def test_slow_yielding_spaces_leave_the_lanes_nine_tenths_of_their_ticks():
    lane_times, space_times = run_member(0.2, has_yielding_spaces=True)
    assert len(lane_times) >= 0.89 * TICK_COUNT
    assert len(space_times) >= 9


def test_slow_spaces_in_a_period_skip_no_tick():
    lane_times, space_times = run_member(0.2)
    assert len(space_times) == len(lane_times) - 1


@pytest.mark.parametrize(("has_yielding_spaces", "has_spaces"), [(False, True), (True, False)])
def test_only_a_period_runs_the_spaces_when_the_lanes_leave_no_time(has_yielding_spaces, has_spaces):
    lane_times, space_times = run_member(0.001, lane_cpu_s=0.08, has_yielding_spaces=has_yielding_spaces)
    assert space_times == (lane_times[1:] if has_spaces else [])


def test_spaces_of_a_sparse_region_run_in_the_tick_of_the_lanes():
    pacer = SpacePacer()
    assert pacer.record_lane_tick(Plan(1, 1, bytes(4), round_number=1, tick_s=0.1), 0.0, 0.0)
    assert pacer.tick_at == inf
