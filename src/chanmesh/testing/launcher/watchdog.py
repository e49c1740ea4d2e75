"""Kills a launcher's processes if the launcher dies without stopping them, even by SIGKILL.

The launcher holds this process's standard input and writes one `pid creation_time` line per process.
"""

import contextlib
import sys

import psutil


def find_process(pid: int, created_at: float) -> psutil.Process | None:
    """Return the process unless it has exited. `created_at` detects a reused `pid`."""
    with contextlib.suppress(psutil.Error):
        process = psutil.Process(pid)
        if abs(get_creation_time(process) - created_at) < 0.1 and process.status() != psutil.STATUS_ZOMBIE:
            return process
    return None


def get_creation_time(process: psutil.Process) -> float:
    """Return seconds since boot, which a step of the wall clock does not change."""
    return process.create_time() - psutil.boot_time()


def main() -> None:
    for line in sys.stdin.readlines():
        pid, created_at = line.split()
        if process := find_process(int(pid), float(created_at)):
            with contextlib.suppress(psutil.Error):
                process.kill()


if __name__ == "__main__":
    main()
