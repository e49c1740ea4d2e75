"""Times the observation mode, a dispute and a withdrawal at a hub, on real processes over loopback.

    python -m benchmarks.administration [--scale N]

The hub is that of `client_paths`, with a random `current` for each cell. By default it has 50 cells, 5,000
constraints and 3,000 neighbours. The archive is timed in this process, with a year of synthetic epochs.
Prints one JSON object, with times in milliseconds.
"""

import argparse
import asyncio
import json
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from pathlib import Path
from random import Random

from msgspec.structs import replace

from benchmarks.client_paths import CHANNELS, HUB, TIMEOUT_S, Stopwatch, create_documents
from chanmesh.core.leader.archive import EpochArchive
from chanmesh.core.leader.status import EpochSummary
from chanmesh.core.transaction import IndexedRows, Transaction
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.document import Document
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster

POLL_INTERVAL_S = 0.1
READ_COUNT = 5
QUIET_PERIOD_S = 6.0
WITHDRAWN = frozenset((7, 8, 9))
DAILY_EPOCH_COUNT = 2_000


def add_currents(document: Document, random: Random) -> Document:
    """The hub and its neighbours have four channels in common, and the hub's cells have room to move."""
    channels = CHANNELS[:12] if document.operator == HUB else CHANNELS[8:]
    cells = {name: replace(cell, current=random.choice(channels)) for name, cell in document.cells.items()}
    return replace(document, cells=cells)


async def poll_until(is_done: Callable[[], Awaitable[object]]) -> None:
    async with asyncio.timeout(TIMEOUT_S):
        while not await is_done():
            await asyncio.sleep(POLL_INTERVAL_S)


class AdministrationBenchmark:
    def __init__(self, cluster: LocalCluster, documents: list[Document]) -> None:
        self.stopwatch, self.counts = Stopwatch(), dict[str, int]()
        self._driver, self._documents = cluster.driver, documents
        self._hub = cluster.driver.get_agent_client(HUB)
        self._cooperative = cluster.driver.get_cooperative_client()

    async def _measure_reads(self, name: str, read: Callable[[], Awaitable[object]]) -> None:
        for _ in range(READ_COUNT):
            with self.stopwatch.measure(name):
                await read()

    async def _is_settled(self) -> bool:
        if (await self._cooperative.get_status(lists_changes=False)).verdict != "solved":
            return False
        return not (await self._cooperative.get_status()).changes

    async def _measure_epochs(self, name: str, started_at: float) -> None:
        """Time the last epoch before a quiet period. Every member answers each band plan with a vote."""
        epoch, decided_at = 0, time.time()
        while time.time() < max(decided_at, started_at) + QUIET_PERIOD_S:
            if (latest := (await self._cooperative.get_status(lists_changes=False)).epoch) != epoch:
                epoch, decided_at = latest, time.time()
            await asyncio.sleep(POLL_INTERVAL_S)
        self.stopwatch.samples_ms[name].append((decided_at - started_at) * 1000)

    async def _count_moves(self) -> Counter[tuple[str, str]]:
        moves: Counter[tuple[str, str]] = Counter()
        for name in (each.operator for each in self._documents):
            moves.update(
                (name, each.cell) for each in await self._driver.get_agent_client(name).list_retunings()
            )
        return moves

    async def measure_observation(self) -> None:
        await self._cooperative.set_mode("observe")
        await asyncio.sleep(3)
        outcome = await self._driver.solve("cold")
        self.stopwatch.samples_ms["observed_first_night"].append(outcome.duration_s * 1000)
        self.counts["conflict_count"] = (await self._cooperative.get_status()).conflict_count
        assert len((await self._hub.radios.list_conflicts()).conflicts) == self.counts["conflict_count"]
        await self._measure_reads("get_conflicts", self._hub.radios.list_conflicts)
        with self.stopwatch.measure("observed_change"):
            revision = await self._hub.patch_document({"constraints": {"k0": {"distance": 2}}})
            await self._hub.wait_for_assignment(revision=revision, timeout_s=TIMEOUT_S)
        assert not await self._count_moves()
        with self.stopwatch.measure("cut_over"):
            await self._cooperative.set_mode("enforce")
            await poll_until(self._is_settled)
        moves = await self._count_moves()
        self.counts |= {"cut_over_moved_count": len(moves), "cut_over_max_move_count": max(moves.values())}

    async def measure_dispute(self) -> None:
        """A neighbour locks its cell to the channel of the hub's."""
        neighbour = self._driver.get_agent_client("op1")
        for _ in range(READ_COUNT):
            channel = (await self._hub.get_assignment()).assignment["c1"]
            with self.stopwatch.measure("forced_hub_move"):
                revision = await neighbour.patch_document({"cells": {"c0": {"locked": channel}}})
                await neighbour.wait_for_assignment(revision=revision, timeout_s=TIMEOUT_S)
                await self._hub.get_assignment()
        retuning = [each for each in await self._hub.list_retunings() if each.cell == "c1"][-1]
        assert retuning.neighbours["op1"] == "move"
        assert (await self._cooperative.get_epoch(retuning.epoch)).attempts[0].initiators == ("op1",)
        await self._measure_reads("get_retunings", self._hub.list_retunings)
        await self._measure_reads("get_epoch", lambda: self._cooperative.get_epoch(retuning.epoch))
        revision = await neighbour.patch_document({"cells": {"c0": {"locked": None}}})
        await neighbour.wait_for_assignment(revision=revision, timeout_s=TIMEOUT_S)

    async def measure_withdrawal(self) -> None:
        async def has_withdrawal() -> bool:
            return bool((await self._hub.radios.get_status()).withdrawals)

        async def has_no_withdrawal() -> bool:
            return not await has_withdrawal()

        cooperative, started_at = self._cooperative, time.time()
        await cooperative.publish_band_plan(BandPlan(12_500, (Band(0, CHANNELS[-1]),)), is_forced=True)
        await self._measure_epochs("unscheduled_plan_epochs", started_at)
        plan = BandPlan(12_500, (Band(0, min(WITHDRAWN) - 1), Band(max(WITHDRAWN) + 1, CHANNELS[-1])))
        before, started_at = await self._count_moves(), time.time()
        with self.stopwatch.measure("announcement_at_hub"):
            await cooperative.publish_band_plan(plan, start_at=time.time() + 3_600)
            await poll_until(has_withdrawal)
        await self._measure_epochs("announcement_epochs", started_at)
        await self._measure_reads("get_affected_cells", has_withdrawal)
        started_at = time.time()
        with self.stopwatch.measure("cancellation_at_hub"):
            await cooperative.cancel_withdrawal()
            await poll_until(has_no_withdrawal)
        await self._measure_epochs("cancellation_epochs", started_at)
        assert await self._count_moves() == before
        start_at = time.time() + 45  # After the votes for the announcement.
        await cooperative.publish_band_plan(plan, start_at=start_at, deadline_at=start_at + 3_600)
        await self._measure_epochs("withdrawal_epochs", start_at)
        assert all(WITHDRAWN.isdisjoint(each.channels.values()) for each in await self._driver.read_results())
        self.counts["withdrawal_moved_count"] = len(await self._count_moves() - before)


def measure_archive(stopwatch: Stopwatch) -> dict[str, float]:
    """Each epoch has one initiator among 20,000 members, and on average one other member that retunes."""
    random, rows, transaction, now = Random(0), {}, Transaction(IndexedRows({})), 0.0
    archive, epoch_count = EpochArchive(transaction, lambda: now), 365 * DAILY_EPOCH_COUNT
    names, duration_s = [f"operator-{index}" for index in range(20_000)], 0.0
    for epoch in range(1, epoch_count + 1):
        now, members = 1.8e9 + epoch * 86_400 / DAILY_EPOCH_COUNT, random.sample(names, random.randint(1, 3))
        started_at = time.perf_counter()
        archive.add_attempt(members[:1], members[1:])
        archive.close_epoch(EpochSummary(epoch, "solved", "change", 1, 1, 0.0), [], [])
        writes = transaction.take_writes()
        duration_s += time.perf_counter() - started_at
        for key, row in writes.items():
            if row is None:
                rows.pop(key, None)
            else:
                rows[key] = row
    with stopwatch.measure("archive_load"):
        archive = EpochArchive(Transaction(IndexedRows(rows)), lambda: now)
    with stopwatch.measure("archive_lookup"):
        assert archive.find_record(1).attempts
    return {
        "archive_mib": round(sum(map(len, rows.values())) / 2**20, 1),
        "archive_write_us": round(duration_s / epoch_count * 1e6, 1),
    }


async def measure_hub(scale: int) -> AdministrationBenchmark:
    random = Random(0)
    documents = [add_currents(each, random) for each in create_documents(scale)]
    with tempfile.TemporaryDirectory() as directory:
        options = ClusterOptions(process_count=4)
        async with LocalCluster(documents, Path(directory), options, dedicated_groups=[[HUB]]) as cluster:
            benchmark = AdministrationBenchmark(cluster, documents)
            for measure in (
                benchmark.measure_observation,
                benchmark.measure_dispute,
                benchmark.measure_withdrawal,
            ):
                await cluster.supervise(measure())
    return benchmark


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scale", type=int, default=10)
    benchmark = asyncio.run(measure_hub(parser.parse_args().scale))
    figures = benchmark.counts | measure_archive(benchmark.stopwatch)
    medians = {
        name: round(statistics.median(each), 1) for name, each in benchmark.stopwatch.samples_ms.items()
    }
    print(json.dumps(medians | figures))


if __name__ == "__main__":
    main()
