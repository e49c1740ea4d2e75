"""Shares one event loop among the agents of a process: a time-sliced run queue and one timer."""

import asyncio
import heapq
import itertools
import math
import time
from collections import OrderedDict
from collections.abc import Callable

TIME_SLICE_S = 0.02
"""After this long, the event loop gets to use sockets and answer clients before more steps run.

Messages to one host share a write per slice. Only urgent jobs repeat in one, while others wait.
"""
SHORT_TIME_SLICE_S = 0.0005
"""While a client sends one write after another. Each takes six iterations of the event loop."""
MAX_BACKGROUND_INTERVAL_S = 0.1
"""An overloaded event loop still runs one background job this often."""
LOAD_WINDOW_S = 1.0
"""The time constant of the moving average behind `Scheduler.is_busy`."""

_IDLE, _BACKGROUND, _QUEUED, _URGENT = range(4)


class Job:
    """A callback that is in the run queue at most once and has at most one timer."""

    __slots__ = ("heap_time", "is_background", "run", "state", "wake_at")

    def __init__(self, run: Callable[[], None], is_background: bool = False) -> None:
        self.run = run
        self.is_background = is_background
        self.state = _IDLE
        self.wake_at: float | None = None
        self.heap_time: float | None = None
        """The time of this job's live heap entry. A timer that is postponed keeps its entry."""


class Scheduler:
    """Urgent jobs, which have control or client events or a long inbox, run before the others.

    Background jobs commit what a later step may supersede, so they wait for spare CPU time and an idle disk.
    Times are `time.monotonic`.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._queues: list[OrderedDict[Job, None]] = [OrderedDict() for _ in range(_URGENT + 1)]
        _, self._background, self._queued, self._urgent = self._queues
        self._is_slice_scheduled = self._is_overloaded = self._is_background_paused = False
        self._background_due_at = self._load_updated_at = self._busy_s = self._short_until = 0.0
        self._heap: list[tuple[float, int, Job]] = []
        self._sequence = itertools.count()
        self._timer: asyncio.TimerHandle | None = None

    @property
    def queue_length(self) -> int:
        return len(self._urgent) + len(self._queued)

    @property
    def has_spare_capacity(self) -> bool:
        """Whether a new background job would run without waiting."""
        return not (self._background or self._is_overloaded or self._is_background_paused)

    def is_busy(self, now: float) -> bool:
        """Return whether jobs took over a third of the recent time. Their sockets take about as much."""
        return self._get_busy_time(now) > LOAD_WINDOW_S / 3

    def _get_busy_time(self, now: float) -> float:
        return self._busy_s * math.exp((self._load_updated_at - now) / LOAD_WINDOW_S)

    def shorten_slices(self, until: float) -> None:
        self._short_until = until

    def set_background_paused(self, is_paused: bool) -> None:
        self._is_background_paused = is_paused
        self._schedule_slice()

    def enqueue(self, job: Job, is_urgent: bool = False) -> None:
        state = _URGENT if is_urgent else _BACKGROUND if job.is_background else _QUEUED
        if job.state >= state:
            return
        self._queues[job.state].pop(
            job, None
        )  # That entry would give a busy job a second turn in each round.
        job.state, self._queues[state][job] = state, None
        if not self._is_slice_scheduled:
            self._schedule_slice()

    def enqueue_first(self, job: Job) -> None:
        self.enqueue(job, is_urgent=True)
        self._urgent.move_to_end(job, last=False)

    def set_timer(self, job: Job, wake_at: float | None) -> None:
        """Enqueue `job` at `wake_at`, instead of at the time that was set before."""
        job.wake_at = wake_at
        if wake_at is None or (job.heap_time is not None and job.heap_time <= wake_at):
            return
        job.heap_time = wake_at
        heapq.heappush(self._heap, (wake_at, next(self._sequence), job))
        if self._heap[0][2] is job:
            self._start_timer()

    def _schedule_slice(self) -> None:
        has_work = self._urgent or self._queued or (self._background and not self._is_background_paused)
        if has_work and not self._is_slice_scheduled:
            self._is_slice_scheduled = True
            self._loop.call_soon(self._run_slice)

    def _run_slice(self) -> None:
        started_at = time.monotonic()
        slice_s = SHORT_TIME_SLICE_S if started_at < self._short_until else TIME_SLICE_S
        deadline = started_at + slice_s
        try:
            remaining_count = self._run_jobs(_URGENT, deadline)
            while self._urgent and self._queued and time.monotonic() < deadline:
                remaining_count = self._run_jobs(_URGENT, deadline)
            # Urgent jobs must not starve the others.
            deadline = max(deadline, time.monotonic() + slice_s / 4)
            remaining_count += self._run_jobs(_QUEUED, deadline)
            self._is_overloaded = remaining_count > 0
            if self._background and (not self._is_overloaded or deadline >= self._background_due_at):
                self._background_due_at = deadline + MAX_BACKGROUND_INTERVAL_S
                self._run_jobs(_BACKGROUND, deadline)
        finally:
            now = time.monotonic()
            self._busy_s, self._load_updated_at = self._get_busy_time(now) + now - started_at, now
            self._is_slice_scheduled = False
            self._schedule_slice()

    def _run_jobs(self, state: int, deadline: float) -> int:
        """Run as many jobs as the queue of `state` has now. Return how many of them remain."""
        remaining_count = len(queue := self._queues[state])
        while remaining_count and not (state == _BACKGROUND and self._is_background_paused):
            job, _ = queue.popitem(last=False)
            job.state = _IDLE
            job.run()
            remaining_count = min(remaining_count - 1, len(queue))
            if time.monotonic() >= deadline:
                break
        return remaining_count

    def _start_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if self._heap:
            # The event loop rounds to milliseconds, and an early wake-up would find nothing due.
            delay_s = max(self._heap[0][0] - time.monotonic(), 0.0) + 0.001
            self._timer = self._loop.call_later(delay_s, self._expire_timers)

    def _expire_timers(self) -> None:
        now = time.monotonic()
        while self._heap and self._heap[0][0] <= now:
            heap_time, _, job = heapq.heappop(self._heap)
            if job.heap_time != heap_time:
                continue
            job.heap_time = None
            if job.wake_at is not None and job.wake_at <= now:
                job.wake_at = None
                self.enqueue(job)
            else:
                self.set_timer(job, job.wake_at)
        self._start_timer()
