"""The events and the timeouts of `watch --exec`, with scripted replies of the agent."""

import pytest

from chanmesh.hooks.events import Verdict
from chanmesh.hooks.run_selection import RunSelector
from chanmesh.hooks.scheduler import HookScheduler, HookSettings
from chanmesh.hooks.state import WatchState
from chanmesh.model.clearance import CellStatus, Run
from chanmesh.model.instructions import HookQueue, HookStatus, Instructions, RadioStatus

SOLVED = Verdict("solved", ())
CELLS = {name: CellStatus("retune_due", 2, 1, False, claims=(1,)) for name in ("slow", "other")}


def create_scheduler(is_per_cell=False, **fields):
    state = WatchState("alder", 9, {"slow": 1, "other": 1}, **fields)
    return HookScheduler(HookSettings("watcher", True, is_per_cell, 60.0), state)


def create_reply(changes=None, epoch=9, **queue):
    run = changes and Run(1, changes, tuple((cell,) for cell in changes), epoch)
    return Instructions(RadioStatus("per_cell", epoch, 1, CELLS, "UTC"), "1", run, queue=HookQueue(**queue))


def find_kill_time(scheduler, started_at=0):
    return next(time for time in range(1000) if scheduler.take_overdue_hooks(started_at + time))


@pytest.mark.parametrize("is_per_cell", [False, True])
@pytest.mark.parametrize(("run_epoch", "expected_epoch"), [(5, 9), (12, 12)])
def test_stop_has_no_epoch_before_the_delivered_one(is_per_cell, run_epoch, expected_epoch):
    reply = create_reply({"slow": (1, None)}, run_epoch)
    (hook,) = create_scheduler(is_per_cell).receive_reply(reply, SOLVED, 0)
    assert (hook.event.epoch, hook.event.changes) == (expected_epoch, {"slow": (1, None)})


def test_stale_event_without_an_agent_names_no_channel():
    """The state file may be outdated, and only the agent knows which channels are still reserved."""
    hook = create_scheduler().start_report(Verdict("unconfirmed", (), "stale", is_stale=True), None, 0)
    body = hook.event.build_body("alder", is_per_cell=False)
    assert (body["is_stale"], body["changes"], body["transmit"], body["assignment"]) == (True, {}, {}, {})


ONE_HOOK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="one hook runs at a time")


@pytest.mark.parametrize("is_per_cell", [True, pytest.param(False, marks=ONE_HOOK)])
def test_slow_hook_delays_no_other_cell(is_per_cell):
    scheduler = create_scheduler(is_per_cell)
    scheduler.receive_reply(create_reply({"slow": (1, 2)}), SOLVED, 0)
    assert scheduler.build_request(is_paused=False).hooks.free_slot_count > 0


@pytest.mark.parametrize(("longest_hook_s", "expected_s"), [(0, 5), (10, 20), (50, 60)])
@pytest.mark.parametrize(("is_per_cell", "stopped"), [(False, "other"), (False, "slow"), (True, "slow")])
def test_hook_that_delays_a_stop_is_killed_early(is_per_cell, stopped, longest_hook_s, expected_s):
    scheduler = create_scheduler(is_per_cell, longest_hook_s=longest_hook_s)
    scheduler.receive_reply(create_reply({"slow": (1, 2)}), SOLVED, 0)
    scheduler.receive_reply(create_reply(waiting_stops=(stopped,)), SOLVED, 0)
    assert find_kill_time(scheduler) == expected_s


@pytest.mark.parametrize("is_per_cell", [True, pytest.param(False, marks=ONE_HOOK)])
def test_stop_that_hangs_delays_no_stop_of_its_run(is_per_cell):
    hooks = create_scheduler(is_per_cell).receive_reply(
        create_reply(dict.fromkeys(CELLS, (1, None))), SOLVED, 0
    )
    assert [list(hook.event.changes) for hook in hooks] == [["slow"], ["other"]]


def test_hook_with_several_stops_has_its_whole_timeout():
    scheduler = create_scheduler()
    scheduler.receive_reply(create_reply(dict.fromkeys(CELLS, (1, None))), SOLVED, 0)
    assert find_kill_time(scheduler) == 60


def test_slow_stops_that_wait_for_each_other_get_twice_as_long_until_one_succeeds():
    scheduler, durations_s = create_scheduler(), []
    for _ in range(3):
        (hook,) = scheduler.receive_reply(
            create_reply({"slow": (1, None)}, waiting_stops=("other",)), SOLVED, 0
        )
        durations_s.append(find_kill_time(scheduler))
        scheduler.finish_hook(hook, False, 0)
    assert durations_s == [5, 10, 20]


def test_stop_shares_no_hook_with_a_start():
    selection = RunSelector().select_groups(
        [("a",), ("b",), ("c",)], {"a": 1, "b": None, "c": None}, HookStatus(1)
    )
    assert selection == ((("b",), ("c",)), ["a"])


def test_timeout_doubles_until_a_success_and_only_while_no_cell_waits():
    scheduler, durations_s = create_scheduler(), []
    for step in ("hangs", "hangs", "delays", "succeeds", "hangs"):
        reply = create_reply({"slow": (1, 2)}, has_waiting_run=step == "delays")
        (hook,) = scheduler.receive_reply(reply, SOLVED, 0)
        if step != "succeeds":
            durations_s.append(find_kill_time(scheduler))
        scheduler.finish_hook(hook, step == "succeeds", 0)
    assert durations_s == [60, 120, 60, 60]
