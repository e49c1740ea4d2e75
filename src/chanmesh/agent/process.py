"""Process-wide settings of `chanmesh agent`. journal/decisions/transport.md has what each one gains."""

import asyncio
import contextlib
import gc
import os
import signal
import sys
import threading
from collections.abc import Iterator

_STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT)


def tune_interpreter() -> None:
    # A commit thread waits this long for the GIL while the event loop is busy. The default is 5 ms.
    sys.setswitchinterval(0.001)
    # For start-up, whose objects are long-lived. `chanmesh.collector` takes over afterwards.
    gc.set_threshold(10_000, 10, 10)


def disable_system_certificates() -> None:
    """Call it before importing aiohttp, which loads them twice. An agent trusts only its cooperative."""
    os.environ["SSL_CERT_FILE"] = os.devnull


@contextlib.contextmanager
def catch_stop_signals() -> Iterator[asyncio.Event]:
    """Yield an event that SIGTERM or SIGINT sets. Enter it in the event loop, before any thread starts.

    python-sat installs its own SIGINT handler during each call, which raises an error in the caller. So
    the signals are blocked in all threads, where no handler can run, and one thread waits for them.
    """
    loop, is_stopping, is_finished = asyncio.get_running_loop(), asyncio.Event(), threading.Event()

    def wait_for_signals() -> None:
        while signal.sigwait(_STOP_SIGNALS) and not is_finished.is_set():
            loop.call_soon_threadsafe(is_stopping.set)

    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)
    thread = threading.Thread(target=wait_for_signals, name="signals")
    thread.start()
    try:
        yield is_stopping
    finally:
        is_finished.set()
        assert thread.ident is not None
        signal.pthread_kill(thread.ident, signal.SIGTERM)
        thread.join()
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
