import contextlib
import threading
from collections import Counter

from chanmesh.agent.commit_pool import MAX_BACKGROUND_DEPTH, CommitPool
from chanmesh.agent.scheduler import Job, Scheduler
from tests.support.transport import run_async, wait_until


@run_async
async def test_each_commit_completes_once_with_its_own_error():
    metrics, errors = Counter(), []
    with contextlib.closing(CommitPool(Scheduler(), metrics)) as pool:
        for index in range(1000):
            pool.submit(
                lambda index=index: 1 // (index % 10),
                lambda error, index=index: errors.append((index, error is not None)),
            )
        await wait_until(lambda: len(errors) >= 1000)
    assert sorted(errors) == [(index, index % 10 == 0) for index in range(1000)]
    assert metrics["commit_count"] == 900


@run_async
async def test_full_queue_pauses_background_jobs_until_a_commit_completes():
    scheduler, is_disk_ready, order = Scheduler(), threading.Event(), []
    with contextlib.closing(CommitPool(scheduler, Counter())) as pool:
        for _ in range(MAX_BACKGROUND_DEPTH):
            pool.submit(lambda: is_disk_ready.wait(60), lambda _: None)
        scheduler.enqueue(Job(lambda: order.append(("background", is_disk_ready.is_set())), True))
        scheduler.enqueue(Job(lambda: order.append(("step", is_disk_ready.is_set()))))
        await wait_until(lambda: order)
        is_disk_ready.set()
        await wait_until(lambda: len(order) == 2)
    assert order == [("step", False), ("background", True)]


@run_async
async def test_queued_commit_shares_the_progress_of_the_queue_and_a_running_one_does_not(monkeypatch):
    monkeypatch.setattr("chanmesh.agent.commit_pool.THREAD_COUNT", 2)
    gates, started = [threading.Event() for _ in range(4)], []
    commits = [lambda gate=gate: (started.append(gate), gate.wait(60)) for gate in gates]
    with contextlib.closing(CommitPool(Scheduler(), Counter())) as pool:
        for commit in commits:
            pool.submit(commit, lambda _: None)
        await wait_until(lambda: len(started) == 2)
        hung_at, queued_at = map(pool.get_progress_time, (commits[0], commits[3]))
        gates[1].set()
        await wait_until(lambda: len(started) == 3)
        times = [pool.get_progress_time(commits[0]), pool.get_progress_time(commits[3])]
        for gate in gates:
            gate.set()
    assert times[0] == hung_at and times[1] > queued_at
