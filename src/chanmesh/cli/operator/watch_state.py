"""The file that records what `watch` has delivered."""

import asyncio
import contextlib
import threading
import time
from pathlib import Path

import msgspec

from chanmesh.cli.operator import output
from chanmesh.errors import ChanmeshError, InputError
from chanmesh.files import write_private_file
from chanmesh.hooks.state import WatchState
from chanmesh.migration.watch_state import convert_watch_state

WRITE_TIMEOUT_S = 2.0
_WRITE_RETRY_INTERVAL_S = 1.0
_CHECK_INTERVAL_S = 0.002


def load_state(path: Path, operator: str) -> WatchState | None:
    try:
        state = msgspec.convert(convert_watch_state(msgspec.json.decode(path.read_bytes())), WatchState)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.MsgspecError, UnicodeError) as error:
        raise InputError(f"{path} is not a readable state file of `chanmesh watch`: {error}") from None
    if state.operator != operator:
        raise InputError(f"{path} is the state of the operator {state.operator!r}, not of {operator!r}")
    return state


def print_warning(text: str) -> None:
    """A log on a full disk must not end `watch --exec`."""
    with contextlib.suppress(OSError):
        output.print_line(text, is_error=True)


class StateFile:
    """Holds the state, and writes each new one to `path` unless that is None."""

    def __init__(self, state: WatchState, path: Path | None) -> None:
        self.state = state
        self._path = path

    def save_state(self, state: WatchState) -> None:
        if self._path is not None:
            try:
                write_private_file(self._path, msgspec.json.encode(state) + b"\n")
            except OSError as error:
                raise ChanmeshError(f"{self._path}: cannot write the file: {error.strerror}") from None
        self.state = state


class StateWriter:
    """Saves the newest state in a thread, because a full or hung disk must delay no stop."""

    def __init__(self, state_file: StateFile) -> None:
        self.state = state_file.state
        self._state_file = state_file
        self._has_failed = self._is_closed = False
        self._wake = threading.Event()
        threading.Thread(target=self._write_states, daemon=True).start()

    def submit_state(self, state: WatchState) -> None:
        if state != self.state:
            self.state = state
            self._wake.set()

    async def wait_until_saved(self) -> bool:
        """Return False after a failed write, or after `WRITE_TIMEOUT_S`."""
        deadline = time.monotonic() + WRITE_TIMEOUT_S
        while self._state_file.state is not self.state:
            if self._has_failed or time.monotonic() >= deadline:
                return False
            await asyncio.sleep(_CHECK_INTERVAL_S)
        return True

    def close(self) -> None:
        self._is_closed = True
        self._wake.set()

    def _write_states(self) -> None:
        while True:
            self._wake.wait(_WRITE_RETRY_INTERVAL_S if self._has_failed else None)
            self._wake.clear()
            if self._is_closed:
                return
            try:
                self._state_file.save_state(self.state)
                self._has_failed = False
            except ChanmeshError as error:
                if not self._has_failed:
                    print_warning(f"{error}. The write is repeated.")
                self._has_failed = True
