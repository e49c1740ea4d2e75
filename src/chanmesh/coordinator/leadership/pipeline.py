"""Commits the leader's steps in order, and publishes each one after its commit.

The leader may take further steps meanwhile. All steps that are waiting form the next transaction. Nothing of
a step leaves the process before that step and all earlier ones are durable.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from chanmesh.coordinator import uplink
from chanmesh.coordinator.leadership.links import ReplicaLink
from chanmesh.coordinator.registry.interface import Lease

MAX_WAITING_ROW_COUNT = 2_000
"""A change waits for two transactions at most, so this bounds what bulk writes add to its latency."""
MAX_WAITING_STEP_COUNT = 100


@dataclass(slots=True)
class StepResult:
    writes: dict[str, bytes | None]
    needs_fence: bool
    epoch: int
    publications: list[tuple[ReplicaLink, uplink.Publication]]
    row_calls: list[tuple[ReplicaLink, int]]
    """The link and the id of each call that reads all rows."""


class CommitPipeline:
    def __init__(
        self,
        lease: Lease,
        counters: Counter[str],
        on_committed: Callable[[int], None],
        publish: Callable[[ReplicaLink, uplink.Publication], None],
        on_progress: Callable[[], None],
    ) -> None:
        """`on_committed` gets the epoch. `on_progress` is called when `is_idle` or `has_room` may be True."""
        self._lease, self._counters = lease, counters
        self._on_committed, self._publish, self._on_progress = on_committed, publish, on_progress
        self._waiting: list[StepResult] = []
        self._waiting_row_count = 0
        self._is_publishing = False
        self._has_work = asyncio.Event()

    @property
    def is_idle(self) -> bool:
        return not self._has_work.is_set()

    @property
    def has_room(self) -> bool:
        """Committed steps are published first, or their queue would never drain."""
        is_full = (
            self._waiting_row_count >= MAX_WAITING_ROW_COUNT or len(self._waiting) >= MAX_WAITING_STEP_COUNT
        )
        return not (is_full or self._is_publishing)

    def add_step(self, step: StepResult) -> None:
        if step.writes or step.needs_fence or step.publications:
            self._waiting.append(step)
            self._waiting_row_count += len(step.writes)
            self._has_work.set()

    async def run(self) -> None:
        """Run until the registry fails. The last transaction may then have been applied."""
        while await self._has_work.wait():
            steps, self._waiting, self._waiting_row_count = self._waiting, [], 0
            self._on_progress()
            await self._commit_steps(steps)
            self._is_publishing = True
            while steps:
                await self._publish_step(steps.pop(0))
                if steps:
                    await asyncio.sleep(0)
            self._is_publishing = False
            if not self._waiting:
                self._has_work.clear()
                self._on_progress()

    async def _commit_steps(self, steps: list[StepResult]) -> None:
        writes, started_at = steps[0].writes, time.monotonic()
        for step in steps[1:]:
            writes.update(step.writes)
        if writes:
            await self._lease.commit(writes)
            self._on_committed(steps[-1].epoch)
        elif any(step.needs_fence for step in steps):
            await self._lease.confirm()
        else:
            return
        self._counters["registry_commits" if writes else "registry_fences"] += 1
        self._counters["registry_wait_microseconds"] += int((time.monotonic() - started_at) * 1e6)

    async def _publish_step(self, step: StepResult) -> None:
        for link, publication in step.publications:
            self._publish(link, publication)
        if step.row_calls:
            content = msgspec.msgpack.encode(await self._lease.read_rows())
            for link, call_id in step.row_calls:
                self._publish(link, uplink.Publication(replies=[uplink.Reply(call_id, content)]))
