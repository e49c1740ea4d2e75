"""Only a busy, large heap gets huge pages, and only where it is resident already."""

import ctypes
import gc
import mmap
import threading
from unittest.mock import Mock

import pytest

from chanmesh import collector, huge_pages
from chanmesh.huge_pages import HUGE_PAGE_BYTES, collapse_heap, iterate_resident_addresses
from tests.support.transport import run_async


def test_sparse_range_is_left_alone_and_the_content_stays():
    buffer = mmap.mmap(-1, 3 * HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    buffer.madvise(mmap.MADV_NOHUGEPAGE)
    start = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    offset = -start % HUGE_PAGE_BYTES
    buffer[offset : offset + HUGE_PAGE_BYTES + 1] = b"x" * (HUGE_PAGE_BYTES + 1)
    addresses = set(iterate_resident_addresses())
    assert start + offset in addresses and start + offset + HUGE_PAGE_BYTES not in addresses
    buffer.madvise(mmap.MADV_HUGEPAGE)
    collapse_heap()
    assert buffer[:].count(b"x") == HUGE_PAGE_BYTES + 1


@pytest.mark.parametrize(
    ("policy", "expected_count"), [("always [madvise] never", 1), ("always madvise [never]", 0), (None, 0)]
)
def test_policy_of_the_system_is_followed(monkeypatch, tmp_path, policy, expected_count):
    if policy is not None:
        (tmp_path / "enabled").write_text(policy)
    monkeypatch.setattr(huge_pages, "_POLICY_PATH", tmp_path / "enabled")
    monkeypatch.setattr(huge_pages, "iterate_resident_addresses", lambda: [HUGE_PAGE_BYTES])
    monkeypatch.setattr(huge_pages, "_libc", libc := Mock())
    collapse_heap()
    assert libc.madvise.call_count == expected_count


@pytest.mark.parametrize(("is_busy", "is_large"), [(True, True), (False, True), (True, False)])
@run_async
async def test_only_a_busy_large_heap_is_collapsed(monkeypatch, is_busy, is_large):
    is_collapsed = threading.Event()
    monkeypatch.setattr(collector, "collapse_heap", is_collapsed.set)
    monkeypatch.setattr(collector, "is_full_collection_due", lambda *_: False)
    monkeypatch.setattr(collector, "SMALL_HEAP_BLOCK_COUNT", 0 if is_large else 2**60)
    monkeypatch.setattr(collector.time, "process_time", lambda: collector.CHECK_INTERVAL_S * is_busy)
    garbage_collector = collector.GarbageCollector()
    with garbage_collector:
        garbage_collector._timer.cancel()
        garbage_collector._check_heap(0.0)
    gc.unfreeze()
    if garbage_collector._collapse_thread.ident is not None:
        garbage_collector._collapse_thread.join()
    assert is_collapsed.is_set() == (is_busy and is_large)
