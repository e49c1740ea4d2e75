"""The threads that run the blocking commits of a process's stores."""

import asyncio
import threading
import time
from collections import Counter, deque
from collections.abc import Callable
from queue import SimpleQueue

from chanmesh.agent.scheduler import Scheduler

THREAD_COUNT = 4
MAX_BACKGROUND_DEPTH = 6
"""Background jobs wait while this many commits are unfinished, so that other commits find a short queue."""

Completion = Callable[[Exception | None], None]


class CommitPool:
    """Unlike `run_in_executor`, it creates no futures, and wakes the event loop once for many completions."""

    def __init__(self, scheduler: Scheduler, metrics: Counter[str]) -> None:
        self._loop = asyncio.get_running_loop()
        self._metrics = metrics
        self._scheduler = scheduler
        self._requests: SimpleQueue[tuple[Callable[[], None], Completion, float] | None] = SimpleQueue()
        self._results: deque[tuple[Completion, Exception | None, float]] = deque()
        self._is_delivery_scheduled = False
        self._threads: list[threading.Thread] = []
        self._depth = 0
        self._start_times: dict[Callable[[], None], float] = {}
        """Of the commits that are running."""
        self._progress_at = 0.0
        """When a commit last started or ended."""

    def submit(self, commit: Callable[[], None], on_completion: Completion) -> None:
        """Run `commit` on a thread, and then `on_completion` on the event loop with its exception or None."""
        self._depth += 1
        self._scheduler.set_background_paused(self._depth >= MAX_BACKGROUND_DEPTH)
        if len(self._threads) < min(self._depth, THREAD_COUNT):
            self._threads.append(threading.Thread(target=self._run_commits, name="commit", daemon=True))
            self._threads[-1].start()
        self._requests.put((commit, on_completion, time.monotonic()))

    def get_progress_time(self, commit: Callable[[], None]) -> float:
        """Return when `commit` started or, unless it is running, when the queue last advanced."""
        return self._start_times.get(commit, self._progress_at)

    def close(self) -> None:
        for _ in self._threads:
            self._requests.put(None)
        for thread in self._threads:
            thread.join()

    def _run_commits(self) -> None:
        for commit, on_completion, submitted_at in iter(self._requests.get, None):
            self._start_times[commit] = self._progress_at = time.monotonic()
            failure = None
            try:
                commit()
            except Exception as error:
                failure = error
            self._progress_at = time.monotonic()
            self._start_times.pop(commit, None)
            self._results.append((on_completion, failure, submitted_at))
            if not self._is_delivery_scheduled:
                self._is_delivery_scheduled = True
                self._loop.call_soon_threadsafe(self._deliver_results)

    def _deliver_results(self) -> None:
        # The flag is cleared first, so a result that this loop misses schedules another delivery.
        self._is_delivery_scheduled = False
        now = time.monotonic()
        while self._results:
            on_completion, error, submitted_at = self._results.popleft()
            self._depth -= 1
            if error is None:
                self._metrics["commit_count"] += 1
                self._metrics["commit_microseconds"] += round((now - submitted_at) * 1e6)
            self._loop.call_soon(on_completion, error)
        self._scheduler.set_background_paused(self._depth >= MAX_BACKGROUND_DEPTH)
