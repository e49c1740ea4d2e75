import asyncio
import time
from functools import partial

from chanmesh.agent.scheduler import LOAD_WINDOW_S, TIME_SLICE_S, Job, Scheduler
from tests.support.transport import run_async, wait_until


@run_async
async def test_urgent_job_runs_first_and_no_job_runs_twice():
    scheduler, order = Scheduler(), []
    jobs = [Job(lambda index=index: order.append(index)) for index in range(3)]
    for job in jobs + jobs:
        scheduler.enqueue(job)
    scheduler.enqueue(jobs[2], is_urgent=True)
    await wait_until(lambda: scheduler.queue_length == 0)
    assert order == [2, 0, 1]


@run_async
async def test_scheduler_is_busy_only_while_its_jobs_take_much_of_the_time():
    scheduler = Scheduler()
    assert not scheduler.is_busy(time.monotonic())
    scheduler.enqueue(Job(lambda: time.sleep(LOAD_WINDOW_S / 2)))
    await asyncio.sleep(0)
    now = time.monotonic()
    assert scheduler.is_busy(now)
    assert not scheduler.is_busy(now + 3 * LOAD_WINDOW_S)


@run_async
async def test_event_loop_runs_between_slices():
    scheduler, order = Scheduler(), []

    def run_long_step():
        time.sleep(TIME_SLICE_S)
        order.append("step")
        asyncio.get_running_loop().call_soon(order.append, "callback")

    for _ in range(2):
        scheduler.enqueue(Job(run_long_step))
    await wait_until(lambda: len(order) == 4)
    assert order == ["step", "callback", "step", "callback"]


@run_async
async def test_timer_can_be_advanced_postponed_and_cancelled():
    scheduler, run_times = Scheduler(), {}
    jobs = {
        name: Job(lambda name=name: run_times.setdefault(name, time.monotonic()))
        for name in ("advanced", "postponed", "cancelled")
    }
    now = time.monotonic()
    for name, first, second in (
        ("advanced", 3600, 0.01),
        ("postponed", 0.01, 0.1),
        ("cancelled", 0.01, None),
    ):
        scheduler.set_timer(jobs[name], now + first)
        scheduler.set_timer(jobs[name], second and now + second)
    await wait_until(lambda: len(run_times) == 2)
    assert run_times.keys() == {"advanced", "postponed"}
    assert run_times["postponed"] >= now + 0.1


@run_async
async def test_background_job_waits_for_the_other_jobs_and_for_the_end_of_a_pause():
    scheduler, order = Scheduler(), []
    scheduler.set_background_paused(True)
    scheduler.enqueue(Job(lambda: order.append("background"), is_background=True))
    scheduler.enqueue(Job(lambda: order.append("during the pause")))
    await wait_until(lambda: order)
    assert order == ["during the pause"] and not scheduler.has_spare_capacity
    scheduler.set_background_paused(False)
    scheduler.enqueue(Job(lambda: order.append("after the pause")))
    await wait_until(lambda: len(order) == 3)
    assert order[1:] == ["after the pause", "background"] and scheduler.has_spare_capacity


@run_async
async def test_permanent_overload_does_not_starve_background_jobs():
    scheduler, finished = Scheduler(), []

    def run_long_step(index):
        time.sleep(TIME_SLICE_S)
        scheduler.enqueue(steps[index])

    steps = [Job(lambda index=index: run_long_step(index)) for index in range(2)]
    for job in (*steps, *(Job(lambda: finished.append(True), is_background=True) for _ in range(3))):
        scheduler.enqueue(job)
    await wait_until(lambda: len(finished) == 3)
    assert not scheduler.has_spare_capacity


@run_async
async def test_urgent_job_repeats_within_a_slice_before_waiting_jobs(monkeypatch):
    monkeypatch.setattr("chanmesh.agent.scheduler.TIME_SLICE_S", 3600)
    scheduler, order = Scheduler(), []

    def receive_batch():
        order.append("receive")
        if len(order) < 3:
            scheduler.enqueue(receive_job, is_urgent=True)

    receive_job = Job(receive_batch)
    scheduler.enqueue(Job(lambda: order.append("search")))
    scheduler.enqueue(receive_job, is_urgent=True)
    await wait_until(lambda: len(order) == 4)
    assert order == ["receive", "receive", "receive", "search"]


@run_async
async def test_busy_job_gains_no_turns_from_having_been_urgent():
    scheduler, order = Scheduler(), []

    def run_busy(job_name, is_urgent):
        order.append(job_name)
        if len(order) < 40:
            scheduler.enqueue(jobs[job_name])
            scheduler.enqueue(jobs[job_name], is_urgent and len(order) < 10)

    jobs = {"hub": Job(lambda: run_busy("hub", True)), "other": Job(lambda: run_busy("other", False))}
    for job in jobs.values():
        scheduler.enqueue(job)
    await wait_until(lambda: len(order) >= 40)
    assert order[20:40].count("other") == 10


@run_async
async def test_job_that_is_enqueued_first_precedes_the_urgent_ones():
    scheduler, order = Scheduler(), []
    for name in "ab":
        scheduler.enqueue(Job(partial(order.append, name)), is_urgent=True)
    scheduler.enqueue_first(Job(partial(order.append, "save")))
    await asyncio.sleep(0.05)
    assert order == ["save", "a", "b"]


@run_async
async def test_short_slice_returns_to_the_event_loop_after_one_slow_job():
    scheduler, results = Scheduler(), []
    scheduler.shorten_slices(time.monotonic() + 60)
    for _ in range(3):
        scheduler.enqueue(Job(lambda: results.append(time.sleep(0.002))))
    await asyncio.sleep(0)
    assert len(results) == 1
