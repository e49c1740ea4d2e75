"""Runs the command of `watch --exec`. The next `watch` waits for it, however this one ends."""

import asyncio
import contextlib
import fcntl
import itertools
import os
import signal
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterator
from functools import partial
from pathlib import Path

import msgspec
import psutil

from chanmesh.cli.operator import output
from chanmesh.errors import ChanmeshError

_LOCK_RETRY_INTERVAL_S = 0.1
_TIMEOUT_CHECK_INTERVAL_S = 0.2
_WATCH_LOCK_OFFSET = 0
_COMMAND_LOCK_OFFSET = 1
_WRAPPER_SCRIPT = 'trap : HUP INT TERM; /bin/sh -c "$1"; exit $?'
"""The wrapper holds a shared record lock until the command ends. No background process inherits it."""


def _lock_byte(descriptor: int, offset: int, operation: int) -> None:
    fcntl.lockf(descriptor, operation, 1, offset)


async def _wait_for_lock(descriptor: int, offset: int, state_path: Path) -> None:
    for failure_count in itertools.count():
        with contextlib.suppress(BlockingIOError, PermissionError):
            return _lock_byte(descriptor, offset, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if not failure_count:
            message = f"Waiting for another `watch` of {state_path}, or its command, to end."
            output.print_line(message, is_error=True)
        await asyncio.sleep(_LOCK_RETRY_INTERVAL_S)


@contextlib.asynccontextmanager
async def lock_state_file(state_path: Path) -> AsyncIterator[int]:
    """Wait until any other `watch` of `state_path` and its command have ended. Yield the lock file."""
    path = state_path.with_name(f".{state_path.name}.lock")
    with contextlib.ExitStack() as resources:
        try:
            descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
            resources.callback(os.close, descriptor)
            for offset in (_WATCH_LOCK_OFFSET, _COMMAND_LOCK_OFFSET):
                await _wait_for_lock(descriptor, offset, state_path)
            _lock_byte(descriptor, _COMMAND_LOCK_OFFSET, fcntl.LOCK_UN)
        except OSError as error:
            raise ChanmeshError(f"{path}: cannot write the file: {error.strerror}") from None
        yield descriptor


@contextlib.contextmanager
def defer_signals(on_signal: Callable[[], object]) -> Iterator[list[int]]:
    """Postpone the first SIGTERM, SIGINT or SIGHUP until the block ends. A second one acts at once.

    The yielded list gets the number of the postponed signal.
    """
    is_main_thread = threading.current_thread() is threading.main_thread()
    numbers = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP) if is_main_thread else ()
    handlers = {number: signal.getsignal(number) for number in numbers}
    received: list[int] = []

    def restore_handlers() -> None:
        for number, handler in handlers.items():
            signal.signal(number, handler)

    def record_signal(number: int, frame: object) -> None:
        received.append(number)
        restore_handlers()
        on_signal()

    for number, handler in handlers.items():
        if handler is not signal.SIG_IGN:
            signal.signal(number, record_signal)
    try:
        yield received
    finally:
        restore_handlers()
        if received:
            signal.raise_signal(received[0])


def _kill_process_tree(pid: int) -> None:
    """Each process is stopped before its children are listed, so that it starts no other."""
    pids, processes = [pid], []
    for each in pids:
        with contextlib.suppress(psutil.Error):
            processes.append(process := psutil.Process(each))
            process.suspend()
            pids += [child.pid for child in process.children()]
    for process in processes:
        with contextlib.suppress(psutil.Error):
            process.kill()


async def run_command(
    command: str, event: dict[str, object], lock_descriptor: int | None, is_overdue: Callable[[float], bool]
) -> int:
    """Return the exit code. Names reach `command` only as JSON on standard input, never through a shell.

    The command is killed once `is_overdue` is true of its duration in seconds.
    """
    epoch = event["epoch"]
    environment = {
        name: value
        for name, value in os.environ.items()
        if not (name.startswith("CHANMESH_") and name.endswith("_TOKEN"))
    }
    process = await asyncio.create_subprocess_exec(
        *("/bin/sh", "-c", _WRAPPER_SCRIPT, "sh", command),
        stdin=asyncio.subprocess.PIPE,
        env={**environment, "CHANMESH_EPOCH": str(epoch)},
        pass_fds=() if lock_descriptor is None else (lock_descriptor,),
        preexec_fn=None
        if lock_descriptor is None
        else partial(_lock_byte, lock_descriptor, _COMMAND_LOCK_OFFSET, fcntl.LOCK_SH),
    )
    started_at = time.monotonic()
    ended = asyncio.ensure_future(process.communicate(msgspec.json.encode(event) + b"\n"))
    while not (await asyncio.wait([ended], timeout=_TIMEOUT_CHECK_INTERVAL_S))[0]:
        if is_overdue(duration_s := time.monotonic() - started_at):
            output.print_line(
                f"The command is killed after {duration_s:.0f} s (--exec-timeout).", is_error=True
            )
            _kill_process_tree(process.pid)
            ended.cancel()
            break
    return await process.wait()
