"""Moves a busy process's heap into huge pages.

A search that visits many cells or neighbours in turn finds none of their objects in the processor's caches,
and each miss also walks the page tables. Huge pages shorten that walk (journal/decisions/tick-cost.md).
"""

import contextlib
import ctypes
import mmap
import os
from array import array
from collections.abc import Iterator
from pathlib import Path

HUGE_PAGE_BYTES = 2 << 20
MIN_RESIDENT_FRACTION = 7 / 8
"""Of a huge page. Stacks and the buffers of libraries have less, and would multiply their memory."""
_MADV_COLLAPSE = 25
"""From Linux 6.1. It changes no content, and neither does its failure."""
_POLICY_PATH = Path("/sys/kernel/mm/transparent_hugepage/enabled")
_PRESENT_BIT = 63
_libc = ctypes.CDLL(None)


def _iterate_anonymous_addresses() -> Iterator[int]:
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        addresses, permissions, _, _, inode, *_ = line.split()
        if permissions == b"rw-p" and inode == b"0":
            start, end = (int(each, 16) for each in addresses.split(b"-"))
            yield from range(start + -start % HUGE_PAGE_BYTES, end - HUGE_PAGE_BYTES + 1, HUGE_PAGE_BYTES)


def iterate_resident_addresses() -> Iterator[int]:
    """Yield the address of each aligned range of `HUGE_PAGE_BYTES` that is anonymous and mostly resident."""
    page_count = HUGE_PAGE_BYTES // mmap.PAGESIZE
    # A filter of system calls may kill a process for `mincore`.
    with open("/proc/self/pagemap", "rb", buffering=0) as file:
        for address in _iterate_anonymous_addresses():
            entries = array("Q", os.pread(file.fileno(), 8 * page_count, 8 * address // mmap.PAGESIZE))
            if sum([each >> _PRESENT_BIT for each in entries]) >= MIN_RESIDENT_FRACTION * page_count:
                yield address


def collapse_heap() -> None:
    """Do nothing if the system has no huge pages, or its administrator has turned them off. It blocks."""
    with contextlib.suppress(OSError):
        for address in () if "[never]" in _POLICY_PATH.read_text() else iterate_resident_addresses():
            _libc.madvise(ctypes.c_void_p(address), ctypes.c_size_t(HUGE_PAGE_BYTES), _MADV_COLLAPSE)
