"""Long-polls every agent at once, saves their first documents, and records when each one answers.

One client process handles about 5,000 responses a second and has a limit on open files, so a large poll is
split over worker processes, which run this module.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, TypeVar

import aiohttp
import msgspec

from chanmesh.client import POLL_TIMEOUT_S, AgentClient, AgentUnreachableError, RateLimitError
from chanmesh.coordinator.api.client import CoordinatorUnreachableError
from chanmesh.errors import RevisionMismatchError, UndecidedError
from chanmesh.model.document import Document
from chanmesh.model.result import Result
from chanmesh.net.descriptors import get_open_file_limit
from chanmesh.testing.first_night import is_final
from chanmesh.testing.launcher.layout import RESERVED_DESCRIPTOR_COUNT, count_cores
from chanmesh.testing.launcher.workers import run_worker, serve_parent

T = TypeVar("T")

POLLS_PER_WORKER = 1000
SAVES_PER_WORKER = 32
"""The requests that each worker keeps in flight."""
READS_PER_SECOND = 80
"""For each worker, of the agents that are in force with deferred links."""
RETRY_INTERVAL_S = 0.2
TRANSIENT_ERRORS = (
    AgentUnreachableError,
    CoordinatorUnreachableError,
    RateLimitError,
    UndecidedError,
    aiohttp.ClientError,
    TimeoutError,
)


class Poll(msgspec.Struct, frozen=True, array_like=True):
    url: str
    operator: str
    token: str
    after: int | None
    """None reads the latest epoch, and waits only while the answer is pending."""
    document: dict[str, Any] | None = None
    """A first revision to save. Every answer is then reported, until one is final."""


class Answer(msgspec.Struct, frozen=True, array_like=True):
    result: Result
    received_at: float
    """`time.monotonic()`, which all processes of a machine share."""


async def retry_request(send_request: Callable[[], Awaitable[T]]) -> T:
    """Repeat an idempotent request until it is answered. The caller sets the timeout."""
    while True:
        with contextlib.suppress(*TRANSIENT_ERRORS):
            return await send_request()
        await asyncio.sleep(RETRY_INTERVAL_S)


async def save_first_revision(client: AgentClient, document: Document | Mapping[str, object]) -> None:
    """Save `document` as revision 1, unless the agent already has one."""
    with contextlib.suppress(RevisionMismatchError):
        await retry_request(lambda: client.replace_document(document, if_match=0))


def create_session(
    *trace_configs: aiohttp.TraceConfig, is_keeping_alive: bool = True
) -> aiohttp.ClientSession:
    """Return a session without a connection limit, so that no request waits behind a long poll."""
    # aiohttp's DNS cache holds 1,000 (host, port) keys, and raises KeyError if it evicts one under a waiter.
    connector = aiohttp.TCPConnector(limit=0, use_dns_cache=False, force_close=not is_keeping_alive)
    return aiohttp.ClientSession(connector=connector, trace_configs=list(trace_configs))


async def poll_agents(
    polls: Sequence[Poll],
    on_sent: Callable[[], None],
    on_answer: Callable[[Answer], None],
    may_save: asyncio.Event | None = None,
) -> None:
    """Wait until every poll is answered. `on_sent` is called once, when every request has been sent.

    The documents are saved in the order of `polls`, once `may_save` is set.
    """
    may_save = may_save or asyncio.Event()
    capacity = max(get_open_file_limit() - RESERVED_DESCRIPTOR_COUNT, 2) // 2
    worker_count = max(
        min(math.ceil(len(polls) / POLLS_PER_WORKER), count_cores()), math.ceil(len(polls) / capacity)
    )
    if worker_count <= 1:
        await _poll_in_process(polls, on_sent, on_answer, may_save)
        return
    count_worker = _create_countdown(worker_count, on_sent)
    tasks = [
        asyncio.create_task(_poll_in_worker(polls[index::worker_count], count_worker, on_answer, may_save))
        for index in range(worker_count)
    ]
    await join_tasks(tasks)


async def join_tasks(tasks: Sequence[asyncio.Task[None]]) -> None:
    """Wait for all `tasks`. On an exception or cancellation, cancel the others and raise it unwrapped."""
    try:
        await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


def _create_countdown(count: int, on_zero: Callable[[], None]) -> Callable[[], None]:
    def decrement_count() -> None:
        nonlocal count
        count -= 1
        if count == 0:
            on_zero()

    return decrement_count


async def _follow_first_revision(
    client: AgentClient, on_answer: Callable[[Answer], None], following: set[str]
) -> None:
    """A long poll would return at every epoch, so the agents in `following` share a rate of plain reads."""
    request = partial(client.get_assignment, revision=1, timeout_s=POLL_TIMEOUT_S)
    while True:
        if (result := await retry_request(request)).status == "pending":
            await asyncio.sleep(RETRY_INTERVAL_S)
            continue
        on_answer(Answer(result, time.monotonic()))
        if is_final(result):
            following.discard(client.operator)
            return
        following.add(client.operator)
        await asyncio.sleep(max(RETRY_INTERVAL_S, len(following) / READS_PER_SECOND))


async def _poll_in_process(
    polls: Sequence[Poll],
    on_sent: Callable[[], None],
    on_answer: Callable[[Answer], None],
    may_save: asyncio.Event,
) -> None:
    count_request = _create_countdown(len(polls), on_sent)

    async def record_request(*_: object) -> None:
        count_request()

    async def run_poll(poll: Poll) -> None:
        client = AgentClient(poll.url, poll.operator, poll.token, session)
        if poll.document is not None:
            await _follow_first_revision(client, on_answer, following)
        else:
            on_answer(Answer(await client.wait_for_assignment(after=poll.after), time.monotonic()))

    async def save_documents(queue: Iterator[Poll]) -> None:
        await may_save.wait()
        for poll in queue:
            client = AgentClient(poll.url, poll.operator, poll.token, session)
            await save_first_revision(client, poll.document or {})

    following: set[str] = set()
    unsaved = [poll for poll in polls if poll.document is not None]
    queues = [iter(unsaved)] * min(SAVES_PER_WORKER, len(unsaved))
    trace_config = aiohttp.TraceConfig()
    trace_config.on_request_headers_sent.append(record_request)
    async with create_session(trace_config) as session:
        await join_tasks(
            list(map(asyncio.create_task, (*map(run_poll, polls), *map(save_documents, queues))))
        )


async def _poll_in_worker(
    polls: Sequence[Poll],
    on_sent: Callable[[], None],
    on_answer: Callable[[Answer], None],
    may_save: asyncio.Event,
) -> None:
    async def wait_for_start() -> float:
        on_sent()
        await may_save.wait()
        return 0.0

    await run_worker("chanmesh.testing.launcher.polling", polls, Answer, wait_for_start, on_answer)


async def _poll_as_worker(
    polls: list[Poll], wait_for_start: Callable[[], Awaitable[float]], on_answer: Callable[[object], None]
) -> None:
    are_polls_sent, may_save = asyncio.Event(), asyncio.Event()

    async def forward_start() -> None:
        await are_polls_sent.wait()
        await wait_for_start()
        may_save.set()

    forwarding = asyncio.create_task(forward_start())
    await _poll_in_process(polls, are_polls_sent.set, on_answer, may_save)
    forwarding.cancel()


if __name__ == "__main__":
    serve_parent(list[Poll], _poll_as_worker)
