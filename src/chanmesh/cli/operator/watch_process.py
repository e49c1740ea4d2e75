"""Runs the command of `watch --exec`. The next `watch` waits for it, however this one ends."""

import asyncio
import contextlib
import fcntl
import itertools
import os
import signal
import sys
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from chanmesh.cli.operator import hook_supervisor, output
from chanmesh.cli.operator.hook_supervisor import COMMAND_LOCK_OFFSET
from chanmesh.errors import ChanmeshError

_LOCK_RETRY_INTERVAL_S = 0.1
_WATCH_LOCK_OFFSET = 0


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
            for offset in (_WATCH_LOCK_OFFSET, COMMAND_LOCK_OFFSET):
                await _wait_for_lock(descriptor, offset, state_path)
            _lock_byte(descriptor, COMMAND_LOCK_OFFSET, fcntl.LOCK_UN)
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


class HookCommand(NamedTuple):
    line: str
    is_confirming: bool
    """Its processes may retune radios, so those in the background are awaited too."""
    lock_descriptor: int | None


async def run_command(
    command: HookCommand, event: dict[str, object], timeout_s: float, is_killed: asyncio.Event
) -> int:
    """Return the exit code. Names reach `command` only as JSON on standard input, never through a shell.

    The command is killed once `is_killed` is set, or after `timeout_s` if this process has ended.
    """
    environment = {
        name: value
        for name, value in os.environ.items()
        if not (name.startswith("CHANMESH_") and name.endswith("_TOKEN"))
    }
    descriptors = () if command.lock_descriptor is None else (command.lock_descriptor,)
    arguments = (os.getpid(), *(descriptors or (-1,)), timeout_s, int(command.is_confirming), command.line)
    with open(os.memfd_create("event"), "w+b") as stdin:  # Unlike a pipe, it never blocks the writer.
        stdin.write(msgspec.json.encode(event) + b"\n")
        stdin.seek(0)
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-IS", hook_supervisor.__file__, *map(str, arguments)),
            stdin=stdin,
            env={**environment, "CHANMESH_EPOCH": str(event["epoch"])},
            pass_fds=descriptors,
            start_new_session=True,
        )
    ended, killed = asyncio.create_task(process.wait()), asyncio.create_task(is_killed.wait())
    try:
        await asyncio.wait((ended, killed), return_when=asyncio.FIRST_COMPLETED)
    finally:
        killed.cancel()
    if not ended.done():
        with contextlib.suppress(ProcessLookupError):
            os.kill(process.pid, hook_supervisor.KILL_SIGNAL)
    exit_code, descendants = await ended, set[int]()
    while exit_code < 0 and hook_supervisor.kill_session(process.pid, descendants):  # It was killed itself.
        await asyncio.sleep(_LOCK_RETRY_INTERVAL_S)
    return exit_code
