"""Garbage collection with short pauses.

Most objects that survive one collection are long-lived link state. Python would scan them twice more, and
one such scan pauses a hub for over 100 ms. So each survivor is frozen, which leaves only the collections of
young objects. Frozen cycles that have become garbage wait for a full collection, which runs when the heap
has grown: early if its pause is short or the process is idle, and otherwise late. While the young
objects hold almost no garbage, as when a cold solve builds its links, most are frozen without a scan.
"""

import asyncio
import contextlib
import gc
import sys
import threading
import time
from collections.abc import Callable

from chanmesh.huge_pages import collapse_heap

YOUNG_OBJECT_COUNT = 20_000
"""More than the messages of a time slice allocate, so that those are freed without a scan."""
MIN_GARBAGE_FRACTION = 0.05
SKIPPED_SCAN_COUNT = 7
"""After a scan that frees under `MIN_GARBAGE_FRACTION` of the young objects."""
CHECK_INTERVAL_S = 10.0
IDLE_CPU_FRACTION = 0.01
BUSY_CPU_FRACTION = 0.4
"""From this load on, a heap that is not small gets huge pages."""
SMALL_HEAP_BLOCK_COUNT = 400_000
"""A full collection of this many allocated blocks takes under 100 ms."""
LARGE_HEAP_BLOCK_COUNT = 1_500_000
BUSY_ALLOWANCE_BLOCK_COUNT = 3_000_000
"""About 250 MiB, which is more than a hub's search state."""
BLOCKS_PER_AGENT = 1_000
"""What a typical agent in force holds. A first night takes about twice that, and leaves few cycles."""


def is_full_collection_due(block_count: int, baseline_block_count: int, cpu_fraction: float) -> bool:
    """`baseline_block_count` is the smallest heap since the last full collection."""
    if block_count < SMALL_HEAP_BLOCK_COUNT:
        return block_count > 1.05 * baseline_block_count
    if cpu_fraction < IDLE_CPU_FRACTION:
        return block_count > 1.25 * baseline_block_count
    return block_count > 2 * baseline_block_count + BUSY_ALLOWANCE_BLOCK_COUNT


class GarbageCollector:
    """Applies the policy within a `with` block in the event loop."""

    def __init__(
        self, estimate_block_count: Callable[[], int] = int, announce_pause: Callable[[], object] = int
    ) -> None:
        """`estimate_block_count` returns how many blocks may be live. Growth up to that causes no scan.

        `announce_pause` is called before a full collection that may take over a second.
        """
        self._estimate_block_count, self._announce_pause = estimate_block_count, announce_pause
        self._collapse_thread = threading.Thread()

    def __enter__(self) -> None:
        self._previous_thresholds = gc.get_threshold()
        self._baseline_block_count = sys.getallocatedblocks()
        gc.freeze()
        gc.set_threshold(YOUNG_OBJECT_COUNT)
        self._skip_count = 0
        gc.callbacks.append(self._freeze_objects)
        self._schedule_check()

    def __exit__(self, *exception: object) -> None:
        self._timer.cancel()
        gc.callbacks.remove(self._freeze_objects)
        gc.set_threshold(*self._previous_thresholds)

    def _schedule_check(self) -> None:
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(CHECK_INTERVAL_S, self._check_heap, time.process_time())

    def _check_heap(self, previous_cpu_s: float) -> None:
        cpu_fraction = (time.process_time() - previous_cpu_s) / CHECK_INTERVAL_S
        block_count = sys.getallocatedblocks()
        baseline_block_count = max(self._baseline_block_count, self._estimate_block_count())
        if is_full_collection_due(block_count, baseline_block_count, cpu_fraction):
            if block_count >= LARGE_HEAP_BLOCK_COUNT:
                self._announce_pause()
            gc.unfreeze()
            gc.collect()
            self._baseline_block_count = sys.getallocatedblocks()
        else:
            self._baseline_block_count = min(self._baseline_block_count, block_count)
        self._schedule_check()
        if cpu_fraction >= BUSY_CPU_FRACTION and block_count >= SMALL_HEAP_BLOCK_COUNT:
            self._start_collapse()

    def _start_collapse(self) -> None:
        if not self._collapse_thread.is_alive():
            self._collapse_thread = threading.Thread(target=collapse_heap, name="huge-pages", daemon=True)
            with contextlib.suppress(RuntimeError):  # A limit on threads or memory.
                self._collapse_thread.start()

    def _freeze_objects(self, phase: str, info: dict[str, int]) -> None:
        is_skipped = self._skip_count > 0 and info["generation"] == 0
        if is_skipped or phase == "stop":
            gc.freeze()
        if phase == "stop" and is_skipped:
            self._skip_count -= 1
        elif phase == "stop" and info["collected"] < MIN_GARBAGE_FRACTION * YOUNG_OBJECT_COUNT:
            self._skip_count = SKIPPED_SCAN_COUNT
