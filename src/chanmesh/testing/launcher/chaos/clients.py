"""The clients of a fault test: a change stream, concurrent reads, and the final reads after the repair.

They need only the agents' HTTP APIs, so the faults can come from anywhere.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise
from random import Random
from typing import TypeVar

import msgspec

from chanmesh.checkers.problem import JsonObject, merge_patch
from chanmesh.limits import MAX_CHANNEL
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.document import Document
from chanmesh.model.result import Result
from chanmesh.testing.launcher.chaos.recorder import RETRY_INTERVAL_S, Recorder
from chanmesh.testing.launcher.chaos.workload import create_claim
from chanmesh.testing.launcher.polling import join_tasks
from chanmesh.testing.stored_results import StoredResults
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.network import list_neighbours

T = TypeVar("T")

MAX_CONCURRENT_READ_COUNT = 500
MAX_FOLLOWER_COUNT = 20
BLOCKED_WAIT_FRACTION = 0.75
"""After this share of the recovery timeout, a change that is still blocked is left to the checker."""
DEFERRAL_DELAY_S = 8.0
"""After the last repair, a replacement stays blocked this long before its operator defers neighbours."""
LISTING_COUNT = 300
NEIGHBOUR_READ_COUNT = 8
"""How many neighbours are asked for the epoch that covered a change, so that its links can be checked."""
FINAL_READ_BUDGET = 20_000
"""Reads by number after the repair: this many for whole epochs, and as many for the epochs of refutations."""


class ChangeTiming(msgspec.Struct):
    operator: str
    due_at: float
    covered_at: float | None = None


@dataclass(slots=True)
class _Writer:
    document: JsonObject
    """The operator's own copy, with every change that was due."""
    revision: int = 1
    backlog: deque[tuple[JsonObject, ChangeTiming]] = field(default_factory=deque)
    needs_replacement: bool = False
    defers_offline: bool = False
    """Whether the replacement has waited for another frozen member, and is now applied without its vote."""
    blocked_at: float = math.inf
    """Since when its replacement has been blocked, after the last repair."""
    is_suspended: bool = False
    """While its disk is replaced, so that no second task starts."""
    task: asyncio.Task[None] | None = None


class ClientLoad:
    def __init__(
        self,
        recorder: Recorder,
        documents: Sequence[Document],
        seed: int,
        earlier_changes: Iterable[Change] = (),
    ) -> None:
        self.timings: list[ChangeTiming] = []
        self._epochs: dict[int, None] = {}
        self._refuted_epochs: dict[tuple[str, int], int] = {}
        """For each refuted (operator, revision), the first epoch in which it was read."""
        self._last_epochs: dict[str, int] = {}
        self._revisions: dict[str, dict[int, tuple[int, dict[str, int]]]] = {}
        """For each operator, the revision in force and the held entries in each epoch that it was read at."""
        self._endangered: list[tuple[str, int]] = []
        """Each operator with the last epoch that it had reported when a registry was lost."""
        self._recorder = recorder
        self._random = Random(seed)
        self._documents = {document.operator: document for document in documents}
        self._operators = list(self._documents)
        self._writers: dict[str, _Writer] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._failure: BaseException | None = None
        self._followed: set[str] = set()
        self._stream_ended = asyncio.Event()
        self._healed_at = self._blocked_after = math.inf
        for change in earlier_changes:
            writer = self._get_writer(change.operator)
            writer.document, writer.revision = merge_patch(writer.document, change.patch), writer.revision + 1

    async def run_changes(self, changes: Sequence[Change], read_rate: float, duration_s: float = 0.0) -> None:
        """Submit `changes` at their times, with `read_rate` reads a second, for at least `duration_s`."""
        self._start_task(_map_concurrently(self._read_assignment, list(self._writers)))
        started_at = self._recorder.get_time()
        reader = self._start_task(self._generate_reads(read_rate))
        try:
            for change in changes:
                await asyncio.sleep(started_at + change.at_s - self._recorder.get_time())
                self._submit_change(change, started_at + change.at_s)
            await asyncio.sleep(started_at + duration_s - self._recorder.get_time())
        finally:
            reader.cancel()
            self._stream_ended.set()

    async def run_what_ifs(self, what_ifs: Sequence[tuple[Change, bool]]) -> None:
        """Try each change at its time. The second item says whether it is satisfiable."""
        started_at = self._recorder.get_time()
        for change, is_satisfiable in what_ifs:
            await asyncio.sleep(started_at + change.at_s - self._recorder.get_time())
            self._start_task(self._recorder.run_what_if(change.operator, change.patch, is_satisfiable))

    async def run_withdrawal(self, at_s: float, publish: Callable[[BandPlan], Awaitable[object]]) -> None:
        """Withdraw the other channel of a cell after `at_s`, and have a neighbour claim its present one."""
        recorder, (holder, claimant) = self._recorder, self._random.sample(self._operators, 2)
        for change in create_claim(0.0, holder, claimant, "plan"):
            self._submit_change(change, recorder.get_time())
        # The operator's own copy lacks the channel, because a replacement with it would be refused later.
        entry = (
            {"cells": {"plan": {"channels": [1, MAX_CHANNEL]}}},
            ChangeTiming(holder, recorder.get_time()),
        )
        self._writers[holder].backlog.append(entry)
        await asyncio.sleep(at_s)
        while entry in self._writers[holder].backlog:
            await asyncio.sleep(RETRY_INTERVAL_S)
        invoked_at = recorder.get_time()
        await publish(BandPlan(1, (Band(0, MAX_CHANNEL - 1),)))
        recorder.record_withdrawal(invoked_at, MAX_CHANNEL)
        for channel, delay_s in ((1, at_s), (2, 0.0)):
            self._submit_change(
                Change(0.0, claimant, {"cells": {"plan": {"channels": [channel]}}}), recorder.get_time()
            )
            await asyncio.sleep(delay_s)

    def list_epochs(self) -> list[int]:
        """Return the epochs that any agent has reported."""
        return list(self._epochs)

    async def handle_disk_loss(
        self, operators: Sequence[str], read_store: Callable[[str, list[int]], StoredResults], is_silent: bool
    ) -> None:
        """Call while `operators` are stopped. Each then restores its document from its own copy."""
        writers = [self._get_writer(operator) for operator in operators]
        tasks = [writer.task for writer in writers if writer.task is not None]
        for writer in writers:
            writer.needs_replacement = writer.is_suspended = True
            writer.defers_offline = False
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        self._recorder.record_disk_loss(
            {name: read_store(name, self.list_epochs()) for name in operators}, is_silent
        )
        for operator, writer in zip(operators, writers, strict=True):
            writer.is_suspended = False
            writer.task = self._start_task(self._write_backlog(operator, writer))

    def handle_registry_loss(self) -> None:
        self._recorder.record_registry_loss()
        self._endangered += self._last_epochs.items()

    async def finish(
        self,
        timeout_s: float,
        request_nightly: Callable[[], Awaitable[object]] | None = None,
        wait_for_solves: Callable[[], Awaitable[object]] | None = None,
        run_audit: Callable[[], Awaitable[str]] | None = None,
    ) -> None:
        """Call once every fault is repaired. A missed `timeout_s` is for the checker to report."""
        self._recorder.record_healing(timeout_s)
        self._healed_at = self._recorder.get_time()
        deadline = self._healed_at + timeout_s
        self._blocked_after = self._recorder.get_time() + BLOCKED_WAIT_FRACTION * timeout_s
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await join_tasks([writer.task for writer in self._writers.values() if writer.task])
                # The last change can reopen a refuted revision, so the writers are read twice.
                await _map_concurrently(self._wait_for_coverage, self._writers)
                await _map_concurrently(self._wait_for_coverage, self._operators)
            await _map_concurrently(partial(self._wait_for_links, deadline), self._operators)
            if wait_for_solves is not None:
                await wait_for_solves()
            await _map_concurrently(self._recorder.read_document, self._writers)
            await self._read_past_epochs()
            if request_nightly is not None:
                async with asyncio.timeout(timeout_s):
                    result = await self._run_quiet_nightly(request_nightly)
                await self._read_listings(result.epoch)
                if result.refuted_count and run_audit is not None:
                    self._recorder.record_audit(await run_audit())
        await self.close()

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        if self._failure is not None:
            raise self._failure

    def _start_task(self, awaitable: Awaitable[object]) -> asyncio.Task[None]:
        task: asyncio.Task[None] = asyncio.ensure_future(awaitable)  # type: ignore[arg-type]
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled():
            self._failure = self._failure or task.exception()

    def _get_writer(self, operator: str) -> _Writer:
        if operator not in self._writers:
            self._writers[operator] = _Writer(msgspec.to_builtins(self._documents[operator]))
        return self._writers[operator]

    def _submit_change(self, change: Change, due_at: float) -> None:
        writer, timing = self._get_writer(change.operator), ChangeTiming(change.operator, due_at)
        writer.document = merge_patch(writer.document, change.patch)
        writer.backlog.append((change.patch, timing))
        self.timings.append(timing)
        if not writer.is_suspended and (writer.task is None or writer.task.done()):
            writer.task = self._start_task(self._write_backlog(change.operator, writer))

    async def _write_backlog(self, operator: str, writer: _Writer) -> None:
        while writer.needs_replacement or writer.backlog:
            if writer.needs_replacement:
                await self._wait_for_session(operator)
                change_count = len(writer.backlog)
                write = await self._recorder.write_document(
                    operator, "PUT", {"accepted": {}, "declined": {}} | writer.document, writer.defers_offline
                )
            else:
                change_count = 1
                write = await self._recorder.write_document(operator, "PATCH", writer.backlog[0][0])
            if write.revision is None:
                writer.needs_replacement = True  # The checker reports the refusal.
                await asyncio.sleep(RETRY_INTERVAL_S)
                continue
            writer.revision, writer.needs_replacement = write.revision, False
            timings = [writer.backlog.popleft()[1] for _ in range(change_count)]
            self._start_task(self._follow_change(operator, write.revision, timings))

    async def _wait_for_session(self, operator: str) -> None:
        """Wait until the agent is frozen, or has resumed and gives a result without the operator's help."""
        while True:
            status = await self._recorder.read_status(operator)
            is_compared = status is not None and status.state not in ("connecting", "recovering")
            if status and is_compared and (status.state == "frozen" or await self._read_assignment(operator)):
                return
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _read_assignment(self, operator: str, **query: int) -> Result | None:
        result = await self._recorder.read_assignment(operator, **query)
        if result is not None and result.channels is not None:
            revision = (result.in_force or result).revision
            self._revisions.setdefault(operator, {})[result.epoch] = (revision, result.held)
        if result is not None and result.status != "pending":
            self._epochs[result.epoch] = None
            self._last_epochs[operator] = max(result.epoch, self._last_epochs.get(operator, 0))
            if result.status == "unsatisfiable" or result.held:
                self._refuted_epochs.setdefault((operator, result.revision), result.epoch)
        return result

    async def _wait_for_result(self, operator: str, get_revision: Callable[[], int], **query: int) -> Result:
        while True:
            revision = get_revision()
            result = await self._read_assignment(operator, revision=revision, **query)
            is_decided = result is not None and result.status != "pending"
            if result and is_decided and result.revision >= revision and result.epoch > query.get("after", 0):
                return result
            if result and result.channels is None:
                await self._defer_frozen_neighbours(operator, result.epoch)
            if (
                result
                and result.epoch > query.get("after", 0)
                and self._recorder.get_time() > self._blocked_after
                and await self._recorder.read_blockers(operator, result.epoch)
            ):
                return result
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _defer_frozen_neighbours(self, operator: str, epoch: int) -> None:
        """Frozen members can wait for each other's votes. Their operators end that with `--defer-offline`."""
        writer = self._writers.get(operator)
        if writer is None or self._recorder.get_time() < self._healed_at:
            return
        blocked = await self._recorder.read_blocked(operator, epoch)
        writer.blocked_at = math.inf if blocked is None else min(writer.blocked_at, blocked.at)
        is_idle = not writer.defers_offline and (writer.task is None or writer.task.done())
        if is_idle and blocked is not None and blocked.at >= writer.blocked_at + DEFERRAL_DELAY_S:
            writer.needs_replacement = writer.defers_offline = True
            await self._recorder.record_deferral(blocked)
            writer.task = self._start_task(self._write_backlog(operator, writer))
            await asyncio.wait([writer.task])

    async def _wait_for_coverage(self, operator: str) -> Result:
        return await self._wait_for_result(
            operator, lambda: self._writers[operator].revision if operator in self._writers else 1
        )

    async def _wait_for_links(self, deadline: float, operator: str) -> None:
        """The repair of a link is an attempt too. The checker reports one that remains at `deadline`."""
        while self._recorder.get_time() < deadline:
            result = await self._read_assignment(operator)
            if result is not None:
                names = [name for name in result.unverified if name in self._recorder.clients]
                others = [await self._read_assignment(name) for name in names]
                if result.assignment is None or all(each and each.assignment is None for each in others):
                    return
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _follow_change(self, operator: str, revision: int, timings: list[ChangeTiming]) -> None:
        writer = self._writers[operator]
        result = await self._wait_for_result(operator, lambda: min(revision, writer.revision))
        if result.status == "pending":
            return
        for timing in timings:
            timing.covered_at = self._recorder.get_time()
        # The newest constraints are the likeliest to be violated, and they come last.
        references = [entry["cells"][1] for entry in writer.document.get("constraints", {}).values()]
        neighbours = [reference.split("/")[0] for reference in references[-NEIGHBOUR_READ_COUNT // 2 :]]
        neighbours += self._sample_neighbours(operator, NEIGHBOUR_READ_COUNT // 2)
        for neighbour in dict.fromkeys(neighbours):
            if neighbour in self._documents:
                self._start_task(self._read_assignment(neighbour, epoch=result.epoch))

    def _sample_neighbours(self, operator: str, count: int) -> list[str]:
        neighbours = list(list_neighbours(self._documents[operator]))
        return self._random.sample(neighbours, min(count, len(neighbours)))

    async def _generate_reads(self, rate: float) -> None:
        """Open loop, so that a paused agent does not slow the reads of the others."""
        random, due_at = self._random, self._recorder.get_time()
        while rate > 0:
            due_at += random.expovariate(rate)
            await asyncio.sleep(due_at - self._recorder.get_time())
            is_writer = bool(self._writers) and random.random() < 0.5
            operator = random.choice(list(self._writers) if is_writer else self._operators)
            draw = random.random()
            # The first writers are followed at once, because a busy CPU sends far fewer reads than `rate`.
            is_first_writer = is_writer and len(self._followed) < MAX_FOLLOWER_COUNT // 2
            is_drawn = draw < 0.01 and len(self._followed) < MAX_FOLLOWER_COUNT
            if (is_first_writer or is_drawn) and operator not in self._followed:
                self._followed.add(operator)
                self._start_task(self._follow_feed(operator))
            elif draw < 0.1:
                self._start_task(self._recorder.read_document(operator))
            elif draw < 0.2 and self._epochs:
                self._start_task(self._read_assignment(operator, after=max(self._epochs)))
            elif draw < 0.4 and self._epochs:
                self._start_task(self._read_assignment(operator, epoch=random.choice(list(self._epochs))))
            else:
                self._start_task(self._read_assignment(operator))

    async def _follow_feed(self, operator: str) -> None:
        """Pause between reads, so that the feed has to replay changes. The last pause ends in a read too."""
        epoch = 0
        while True:
            if result := await self._read_assignment(operator, after=epoch):
                epoch = max(epoch, result.epoch)
            if self._stream_ended.is_set():
                return
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._random.choice((0.05, 0.05, 0.25, 2))):
                    await self._stream_ended.wait()

    async def _read_listings(self, epoch: int) -> None:
        """Read a sample of operators, the owners of refuted revisions, and those that explanations name."""
        operators = set(self._random.sample(self._operators, min(LISTING_COUNT, len(self._operators))))
        operators.update(operator for operator, _ in self._refuted_epochs)
        visited: set[str] = set()

        async def read_listing(operator: str) -> None:
            visited.add(operator)
            operators.update(await self._recorder.read_listing(operator, epoch))

        while remaining := operators - visited:
            await _map_concurrently(read_listing, remaining)

    async def _read_epoch(self, epoch: int, operators: Iterable[str]) -> None:
        await _map_concurrently(lambda operator: self._read_assignment(operator, epoch=epoch), operators)

    async def _read_past_epochs(self) -> None:
        """Read sampled epochs at every agent, and those of refutations at every agent that made a change."""
        await _map_concurrently(lambda each: self._read_assignment(each[0], epoch=each[1]), self._endangered)
        for epochs, operators in (
            (sorted(self._epochs), self._operators),
            (sorted(set(self._refuted_epochs.values())), list(self._writers)),
        ):
            count = min(len(epochs), math.ceil(FINAL_READ_BUDGET / max(len(operators), 1)))
            for epoch in self._random.sample(epochs, count):
                await self._read_epoch(epoch, operators)
        await _map_concurrently(self._locate_commits, self._writers)

    async def _locate_commits(self, operator: str) -> None:
        """Bisect the epochs between two reads of different revisions, so that each epoch's one is known."""
        revisions = self._revisions.get(operator, {})
        epochs = sorted(self._epochs.keys() | revisions.keys())
        indexes = [index for index, epoch in enumerate(epochs) if epoch in revisions]
        gaps = [epochs[first : last + 1] for first, last in pairwise(indexes)]
        while gaps:
            gap = gaps.pop()
            if len(gap) > 2 and revisions[gap[0]] != revisions[gap[-1]]:
                middle = len(gap) // 2
                await self._read_assignment(operator, epoch=gap[middle])
                is_known = gap[middle] in revisions
                gaps += [gap[: middle + 1], gap[middle:]] if is_known else [gap[:middle] + gap[middle + 1 :]]

    async def _run_quiet_nightly(self, request_nightly: Callable[[], Awaitable[object]]) -> Result:
        epoch = (await self._wait_for_coverage(self._operators[0])).epoch
        await self._read_epoch(epoch, self._operators)
        self._recorder.record_quiet_nightly(epoch)
        await request_nightly()
        result = await self._wait_for_result(self._operators[0], lambda: 1, after=epoch)
        await self._read_epoch(result.epoch, self._operators)
        return result


async def _map_concurrently(function: Callable[[T], Awaitable[object]], items: Iterable[T]) -> None:
    remaining = deque(items)

    async def run_worker() -> None:
        while remaining:
            await function(remaining.popleft())

    worker_count = min(len(remaining), MAX_CONCURRENT_READ_COUNT)
    await join_tasks([asyncio.create_task(run_worker()) for _ in range(worker_count)])
