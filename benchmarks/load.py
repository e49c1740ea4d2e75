"""Submits changes from several processes, because one client saturates below 1,000 changes a second."""

import asyncio
import gc
import math
import multiprocessing
import time
from collections import Counter
from collections.abc import Sequence

import uvloop

from chanmesh.testing.launcher.driver import ChangeOutcome, ClusterDriver
from chanmesh.testing.launcher.layout import partition_operators
from chanmesh.testing.launcher.manifests import Access
from chanmesh.testing.workloads.files import Change

MAX_RATE_PER_PROCESS = 250
START_DELAY_S = 5.0
"""Time for the processes to start. A later start would count as latency."""


def _apply_share(access: Access, changes: list[Change], starts_at: float) -> list[ChangeOutcome]:
    async def apply_changes() -> list[ChangeOutcome]:
        async with ClusterDriver(access) as driver:
            return await driver.apply_changes(changes, starts_at)

    gc.disable()
    return uvloop.run(apply_changes())


async def apply_stream(driver: ClusterDriver, changes: Sequence[Change], rate: float) -> list[ChangeOutcome]:
    """Return the outcomes of `changes`, which arrive at `rate` a second, in any order."""
    if rate <= MAX_RATE_PER_PROCESS:
        return await driver.apply_changes(changes)
    counts = Counter(change.operator for change in changes)
    groups = map(set, partition_operators(counts, math.ceil(rate / MAX_RATE_PER_PROCESS)))
    starts_at = time.monotonic() + START_DELAY_S
    shares = [
        (driver.access, [each for each in changes if each.operator in group], starts_at) for group in groups
    ]
    with multiprocessing.get_context("spawn").Pool(len(shares)) as pool:
        result = pool.starmap_async(_apply_share, shares, chunksize=1)
        while not result.ready():
            await asyncio.sleep(0.1)
        return [outcome for outcomes in result.get() for outcome in outcomes]
