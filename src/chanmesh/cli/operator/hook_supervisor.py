"""The program that runs one hook, and exits only once no process of that hook can still retune a radio.

It leads a session, which the hook's processes keep when their parents exit or they change their process
group. It starts for each hook, so it imports nothing of chanmesh.
"""

import fcntl
import os
import signal
import sys
import time

KILL_SIGNAL = signal.SIGUSR1
COMMAND_LOCK_OFFSET = 1
BACKGROUND_TIMEOUT_S = 10.0
"""How long the other processes may outlast the shell. They are then killed, unless the shell has succeeded:
that says that the radios are retuned, so a process that still runs is a service."""
_CHECK_INTERVAL_S = 0.02
_PARENT_CHECK_INTERVAL_S = 0.5


def _read_process(pid: int) -> tuple[int, int] | None:
    """Return (parent, session) of `pid`, or None if it has ended."""
    try:
        with open(f"/proc/{pid}/stat", "rb") as file:
            state, parent, _, session = file.read().rpartition(b")")[2].split()[:4]
    except (OSError, ValueError):
        return None
    return None if state in b"ZX" else (int(parent), int(session))


def _list_pids() -> list[int]:
    return [int(name) for name in os.listdir("/proc") if name.isdigit()]


def _is_in_session(pid: int, session: int) -> bool:
    try:
        return os.getsid(pid) == session and _read_process(pid) is not None
    except OSError:
        return False


def has_members(session: int) -> bool:
    """Return whether `session` has a live process besides its leader."""
    return any(pid != session and _is_in_session(pid, session) for pid in _list_pids())


def kill_session(session: int, descendants: set[int]) -> bool:
    """Kill the members and their descendants, and return whether any was alive.

    `descendants` has those of the earlier calls, which may have left the session and lost their parents.
    """
    processes = {pid: each for pid in _list_pids() if pid != session and (each := _read_process(pid))}
    descendants &= processes.keys()
    added = descendants | {pid for pid, each in processes.items() if each[1] == session}
    while added:
        descendants |= added
        added = {pid for pid, each in processes.items() if each[0] in added} - descendants
    for pid in descendants:
        try:  # noqa: SIM105
            os.kill(pid, signal.SIGKILL)
        except OSError:
            pass  # It has ended, or belongs to another user. The hook runs until it ends.
    return bool(descendants)


def supervise_hook(
    watch_pid: int, lock_descriptor: int, timeout_s: float, is_confirming: bool, command: str
) -> int:
    """Return the exit code. `timeout_s` applies only once `watch_pid`, which otherwise decides, has ended."""
    signal.pthread_sigmask(signal.SIG_BLOCK, (signal.SIGCHLD, KILL_SIGNAL, signal.SIGHUP, signal.SIGTERM))
    if lock_descriptor >= 0:
        fcntl.lockf(lock_descriptor, fcntl.LOCK_SH, 1, COMMAND_LOCK_OFFSET)
        os.set_inheritable(lock_descriptor, False)
    if os.getppid() != watch_pid:  # The next `watch` may not have waited for the lock.
        return 1
    deadline, session = time.monotonic() + timeout_s, os.getpid()
    shell = os.posix_spawn(
        "/bin/sh",
        ("/bin/sh", "-c", command),
        os.environ,
        setpgroup=0,
        setsigmask=(),
        setsigdef=(signal.SIGPIPE, signal.SIGXFSZ),
    )
    exit_code, background_deadline = None, float("inf")
    while True:
        if exit_code is None and (ended := os.waitpid(shell, os.WNOHANG))[0]:
            exit_code = os.waitstatus_to_exitcode(ended[1])
            background_deadline = time.monotonic() + BACKGROUND_TIMEOUT_S
        if exit_code is not None and not (is_confirming and has_members(session)):
            return exit_code if exit_code >= 0 else 128 - exit_code
        if time.monotonic() >= background_deadline:
            if exit_code == 0:
                return 0
            break
        interval_s = _PARENT_CHECK_INTERVAL_S if exit_code is None else _CHECK_INTERVAL_S
        received = signal.sigtimedwait((signal.SIGCHLD, KILL_SIGNAL), interval_s)
        is_abandoned = os.getppid() != watch_pid and time.monotonic() >= deadline
        if is_abandoned or (received is not None and received.si_signo == KILL_SIGNAL):
            break
    descendants: set[int] = set()
    while kill_session(session, descendants):
        time.sleep(_CHECK_INTERVAL_S)
    return 128 + signal.SIGKILL


if __name__ == "__main__":
    _, pid, descriptor, timeout, confirms, line = sys.argv
    sys.exit(supervise_hook(int(pid), int(descriptor), float(timeout), confirms == "1", line))
