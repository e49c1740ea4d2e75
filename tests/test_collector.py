import gc
import sys
import weakref

import pytest

from chanmesh import collector
from chanmesh.collector import GarbageCollector, is_full_collection_due
from tests.support.transport import run_async, wait_until


class Cycle:
    def __init__(self):
        self.reference = self


@pytest.fixture(autouse=True)
def unfreeze_objects():
    yield
    gc.unfreeze()


@pytest.mark.parametrize(
    ("block_count", "baseline_block_count", "cpu_fraction", "is_due"),
    [
        (300_000, 300_000, 0.0, False),
        (330_000, 300_000, 1.0, True),
        (2_600_000, 2_000_000, 0.0, True),
        (4_000_000, 2_000_000, 1.0, False),
        (7_100_000, 2_000_000, 1.0, True),
    ],
)
def test_only_a_busy_large_heap_postpones_collection(block_count, baseline_block_count, cpu_fraction, is_due):
    assert is_full_collection_due(block_count, baseline_block_count, cpu_fraction) == is_due


@run_async
async def test_frozen_cycle_is_collected_after_the_heap_grows(monkeypatch):
    monkeypatch.setattr(collector, "CHECK_INTERVAL_S", 0.01)
    monkeypatch.setattr(collector, "SMALL_HEAP_BLOCK_COUNT", 2**60)
    with GarbageCollector():
        young, survivor = weakref.ref(Cycle()), Cycle()
        gc.collect()
        frozen = weakref.ref(survivor)
        del survivor
        gc.collect()
        assert young() is None
        assert frozen() is not None
        allocations = [[] for _ in range(sys.getallocatedblocks() // 10)]
        await wait_until(lambda: frozen() is None)
        del allocations


@run_async
async def test_young_scans_stop_without_garbage_and_resume_with_it():
    def is_young_cycle_collected():
        reference = weakref.ref(Cycle())
        gc.collect(0)
        return reference() is None

    with GarbageCollector():
        assert is_young_cycle_collected()
        assert not is_young_cycle_collected()
        for _ in range(collector.YOUNG_OBJECT_COUNT * (collector.SKIPPED_SCAN_COUNT + 1)):
            Cycle()
        assert is_young_cycle_collected()
