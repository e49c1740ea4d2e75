"""The threads that use the mirror directory. They are daemons, so that a hung disk cannot delay an exit."""

import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from queue import SimpleQueue
from typing import Any, TypeVar

from chanmesh.errors import InputError

T = TypeVar("T")

THREAD_COUNT = 4
TIMEOUT_S = 10.0


class MirrorDisk:
    def __init__(self, directory: Path, data_directory: Path) -> None:
        self.directory = Path(os.path.abspath(directory))  # It reads no file, since the disk may hang.
        if self.directory.is_relative_to(os.path.abspath(data_directory)):
            raise InputError(f"--mirror-dir {directory} is inside the data directory; choose another disk")
        self._has_timed_out = False
        self._jobs: SimpleQueue[tuple[Callable[[], Any], Future[Any]] | None] = SimpleQueue()
        for _ in range(THREAD_COUNT):
            threading.Thread(target=self._run_jobs, name="mirror", daemon=True).start()

    def submit(self, job: Callable[[], T]) -> Future[T]:
        future: Future[T] = Future()
        self._jobs.put((job, future))
        return future

    def run_at_start(self, job: Callable[[], T]) -> T:
        """Block until `job` has run. After one `TimeoutError`, the process's other operators do not wait."""
        if self._has_timed_out:
            raise TimeoutError
        try:
            return self.submit(job).result(TIMEOUT_S)
        except TimeoutError:
            self._has_timed_out = True
            raise

    def close(self) -> None:
        for _ in range(THREAD_COUNT):
            self._jobs.put(None)

    def _run_jobs(self) -> None:
        for job, future in iter(self._jobs.get, None):
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(job())
                except Exception as error:
                    future.set_exception(error)
