"""Submits changes at their scheduled times, and waits for each one's verdict.

A change costs its client about 1.3 ms, so a fast stream is split over workers, which run this module.
"""

import asyncio
import math
import secrets
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

import aiohttp
from msgspec import Struct

from chanmesh.client import AgentClient
from chanmesh.errors import ChanmeshError
from chanmesh.model.result import Result
from chanmesh.testing.launcher.layout import count_cores, partition_operators
from chanmesh.testing.launcher.polling import create_session, join_tasks, retry_request
from chanmesh.testing.launcher.workers import run_worker, serve_parent
from chanmesh.testing.workloads.files import Change

MAX_RATE_PER_PROCESS = 250
MIN_SPLIT_COUNT = 500
"""Fewer changes take less time than a worker's start."""

OutcomeCallback = Callable[[int, int, Result, float], None]
"""Gets a change's index, its revision, the answer with its verdict, and its latency."""


class Submission(Struct, frozen=True, array_like=True):
    index: int
    url: str
    token: str
    change: Change


class _Outcome(NamedTuple):
    number: int
    revision: int
    result: Result
    latency_s: float


async def submit_changes(
    submissions: Sequence[Submission],
    session: aiohttp.ClientSession,
    starts_at: float | None,
    on_outcome: OutcomeCallback,
) -> None:
    """Without `starts_at`, the stream starts when all processes are ready."""
    worker_count = _count_workers(submissions)
    if worker_count <= 1:
        await _submit_in_process(submissions, session, starts_at or time.monotonic(), on_outcome)
        return
    counts = Counter(each.change.operator for each in submissions)
    groups = [set(names) for names in partition_operators(counts, worker_count) if names]
    barrier = asyncio.Barrier(len(groups))

    async def wait_for_start() -> float:
        nonlocal starts_at
        await barrier.wait()
        starts_at = starts_at or time.monotonic()
        return starts_at

    async def submit_in_worker(operators: set[str]) -> None:
        share = [each for each in submissions if each.change.operator in operators]
        await run_worker(__name__, share, _Outcome, wait_for_start, lambda record: on_outcome(*record))

    await join_tasks([asyncio.create_task(submit_in_worker(group)) for group in groups])


def _count_workers(submissions: Sequence[Submission]) -> int:
    if len(submissions) < MIN_SPLIT_COUNT:
        return 1
    peak_rate = max(Counter(int(each.change.at_s) for each in submissions).values())
    return min(math.ceil(peak_rate / MAX_RATE_PER_PROCESS), count_cores())


async def _submit_in_process(
    submissions: Sequence[Submission],
    session: aiohttp.ClientSession,
    started_at: float,
    on_outcome: OutcomeCallback,
) -> None:
    locks = {each.change.operator: asyncio.Lock() for each in submissions}

    async def submit_change(submission: Submission) -> None:
        change, key = submission.change, secrets.token_hex(16)
        client = AgentClient(submission.url, change.operator, submission.token, session)
        async with locks[change.operator]:
            revision = await retry_request(
                lambda: client.patch_document(change.patch, idempotency_key=key, force=True)
            )
        result = await client.wait_for_assignment(revision=revision)
        on_outcome(submission.index, revision, result, time.monotonic() - started_at - change.at_s)

    try:
        async with asyncio.TaskGroup() as group:
            for submission in submissions:
                await asyncio.sleep(max(started_at + submission.change.at_s - time.monotonic(), 0))
                group.create_task(submit_change(submission))
    except* ChanmeshError as errors:
        raise errors.exceptions[0] from None


async def _submit_as_worker(
    submissions: list[Submission],
    wait_for_start: Callable[[], Awaitable[float]],
    on_record: Callable[[object], None],
) -> None:
    async with create_session() as session:
        await _submit_in_process(
            submissions, session, await wait_for_start(), lambda *record: on_record(record)
        )


if __name__ == "__main__":
    serve_parent(list[Submission], _submit_as_worker)
