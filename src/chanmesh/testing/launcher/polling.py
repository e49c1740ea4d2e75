"""Long-polls every agent at once, saves their first documents, and records when each one answers.

One client process handles about 5,000 responses a second and has a limit on open files, so a large poll is
split over worker processes, which run this module. A worker exits when its standard input closes.
"""

import asyncio
import contextlib
import gc
import math
import os
import sys
import threading
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any, TypeVar

import aiohttp
import msgspec
import uvloop

from chanmesh.client import POLL_TIMEOUT_S, AgentClient, AgentUnreachableError, RateLimitError
from chanmesh.coordinator.api.client import CoordinatorUnreachableError
from chanmesh.errors import ChanmeshError, RevisionMismatchError, UndecidedError
from chanmesh.limits import MAX_DOCUMENT_BYTES
from chanmesh.model.document import Document
from chanmesh.model.result import Result
from chanmesh.net.descriptors import get_open_file_limit, raise_open_file_limit
from chanmesh.testing.first_night import is_final
from chanmesh.testing.launcher.layout import RESERVED_DESCRIPTOR_COUNT, count_cores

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
    worker = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "chanmesh.testing.launcher.polling"),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        limit=MAX_DOCUMENT_BYTES,
        start_new_session=True,
        env=os.environ | {"SSL_CERT_FILE": os.devnull},  # aiohttp loads the authorities, which takes 0.1 s.
    )
    assert worker.stdin is not None and worker.stdout is not None
    decoder, stdin = msgspec.json.Decoder(Answer | None), worker.stdin

    async def forward_start() -> None:
        await may_save.wait()
        stdin.write(b"\n")

    stdin.write(msgspec.json.encode(polls) + b"\n")
    forwarding = asyncio.create_task(forward_start())
    try:
        async for line in worker.stdout:
            if (answer := decoder.decode(line)) is None:
                on_sent()
            else:
                on_answer(answer)
        if exit_code := await worker.wait():
            raise ChanmeshError(f"a polling worker exited with code {exit_code}")
    finally:
        forwarding.cancel()
        with contextlib.suppress(ProcessLookupError):
            worker.kill()
        await worker.wait()


async def _run_worker(polls: Sequence[Poll]) -> None:
    """A further line on standard input starts the saves."""
    loop, may_save = asyncio.get_running_loop(), asyncio.Event()

    def write_line(answer: Answer | None = None) -> None:
        sys.stdout.buffer.write(msgspec.json.encode(answer) + b"\n")
        sys.stdout.buffer.flush()

    def follow_parent() -> None:
        while os.read(sys.stdin.fileno(), 1):
            loop.call_soon_threadsafe(may_save.set)
        os._exit(1)

    threading.Thread(target=follow_parent, daemon=True).start()
    await _poll_in_process(polls, write_line, write_line, may_save)


def main() -> None:
    raise_open_file_limit()
    gc.disable()  # A collection would traverse the documents, and its pause would count as latency.
    polls = msgspec.json.decode(sys.stdin.buffer.readline(), type=list[Poll])
    gc.freeze()
    gc.enable()
    uvloop.run(_run_worker(polls))


if __name__ == "__main__":
    main()
