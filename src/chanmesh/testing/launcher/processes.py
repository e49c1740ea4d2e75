"""Starts, signals and measures named child processes."""

import asyncio
import contextlib
import re
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import msgspec
import psutil

from chanmesh.errors import ChanmeshError
from chanmesh.testing.launcher.watchdog import find_process, get_creation_time

POLL_INTERVAL_S = 0.02
LOG_TAIL_BYTES = 2000


class ResourceUsage(msgspec.Struct, frozen=True):
    cpu_s: float
    peak_rss_mib: float


def measure_usage(process: psutil.Process) -> ResourceUsage:
    """Return the CPU time and peak memory so far. Outside Linux, the memory is the current value."""
    times = process.cpu_times()
    rss_bytes = process.memory_info().rss
    with contextlib.suppress(OSError):
        if match := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text()):
            rss_bytes = int(match[1]) * 1024
    return ResourceUsage(times.user + times.system, rss_bytes / 2**20)


class ProcessTable:
    """The processes that should be running. A file in `directory` lets a later command find them.

    Unless `is_detached`, a watchdog kills the processes that this object started when its process exits.
    """

    def __init__(self, directory: Path, is_detached: bool = False) -> None:
        self._directory = directory
        self._is_detached = is_detached
        self._path = directory / "processes.json"
        self._identities: dict[str, tuple[int, float]] = {}
        self._children: dict[str, subprocess.Popen[bytes]] = {}
        self._watchdog: subprocess.Popen[bytes] | None = None
        self._stopped_cpu_s: dict[str, float] = {}
        # The file is not synced, and no process survives the power loss that would truncate it.
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            self._identities = msgspec.json.decode(self._path.read_bytes(), type=dict[str, tuple[int, float]])

    def get_log_path(self, name: str) -> Path:
        return self._directory / "logs" / f"{name}.log"

    def find_process(self, name: str) -> psutil.Process | None:
        return find_process(*self._identities[name]) if name in self._identities else None

    def start_process(self, name: str, command: Sequence[str], environment: Mapping[str, str]) -> None:
        if self.find_process(name):
            raise ChanmeshError(f"process {name} is already running")
        log_path = self.get_log_path(name)
        log_path.parent.mkdir(mode=0o700, exist_ok=True)
        with log_path.open("ab") as log_file:
            # A session of its own keeps the terminal's SIGINT from the child, so that shutdown is ordered.
            child = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=environment,
                start_new_session=True,
            )
        self._children[name] = child
        self._identities[name] = child.pid, get_creation_time(psutil.Process(child.pid))
        if not self._is_detached:
            self._register_with_watchdog(*self._identities[name])
        self._save_identities()

    def send_signal(self, name: str, signal_number: signal.Signals) -> None:
        if process := self.find_process(name):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)

    async def stop_processes(self, names: Iterable[str], grace_s: float) -> None:
        """Send SIGTERM, and SIGKILL after `grace_s`. With `grace_s` 0, send only SIGKILL, as in a crash."""
        names = [name for name in names if name in self._identities]
        self._stopped_cpu_s.update({name: usage.cpu_s for name, usage in self.measure_usage(names).items()})
        for name in names if grace_s else ():
            self.send_signal(name, signal.SIGTERM)
            self.send_signal(name, signal.SIGCONT)
        deadline = time.monotonic() + grace_s
        processes = {name: process for name in names if (process := self.find_process(name))}
        for name in names:
            del self._identities[name]
        while processes:
            for name, process in list(processes.items()):
                if self._has_exited(name, process):
                    del processes[name]
                elif time.monotonic() >= deadline:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.kill()
            await asyncio.sleep(POLL_INTERVAL_S if processes else 0)
        self._save_identities()

    def check_processes(self) -> None:
        """Raise `ChanmeshError` if a process that this object started has exited without being stopped."""
        for name, child in self._children.items():
            if name in self._identities and child.poll() is not None:
                log_tail = self.get_log_path(name).read_bytes()[-LOG_TAIL_BYTES:].decode(errors="replace")
                raise ChanmeshError(f"{name} exited with code {child.returncode}; its log ends:\n{log_tail}")

    def measure_usage(self, names: Iterable[str]) -> dict[str, ResourceUsage]:
        """Return the usage of each running process of `names`. CPU time includes its earlier runs."""
        usages = {}
        for name in names:
            if process := self.find_process(name):
                with contextlib.suppress(psutil.Error):
                    usage = measure_usage(process)
                    cpu_s = usage.cpu_s + self._stopped_cpu_s.get(name, 0)
                    usages[name] = ResourceUsage(cpu_s, usage.peak_rss_mib)
        return usages

    def close(self) -> None:
        """End the watchdog, which kills every process that is still running."""
        if self._watchdog is not None:
            self._watchdog.communicate()
            self._watchdog = None
            for child in self._children.values():
                child.wait()

    def _has_exited(self, name: str, process: psutil.Process) -> bool:
        """A zombie can still have threads that hold its ports and file locks."""
        if name in self._children:
            return self._children[name].poll() is not None
        try:
            return not process.is_running() or (
                process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1
            )
        except psutil.Error:
            return True

    def _register_with_watchdog(self, pid: int, created_at: float) -> None:
        if self._watchdog is None:
            command = [sys.executable, "-m", "chanmesh.testing.launcher.watchdog"]
            self._watchdog = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0, start_new_session=True
            )
        assert self._watchdog.stdin is not None
        self._watchdog.stdin.write(f"{pid} {created_at}\n".encode())

    def _save_identities(self) -> None:
        temporary_path = self._path.with_suffix(".tmp")
        temporary_path.write_bytes(msgspec.json.encode(self._identities))
        temporary_path.replace(self._path)
