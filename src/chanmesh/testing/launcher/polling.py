"""Long-polls every agent at once and records when each one answers.

One client process handles about 5,000 responses a second and has a limit on open files, so a large poll is
split over worker processes, which run this module. A worker exits when its standard input closes.
"""

import asyncio
import contextlib
import math
import os
import sys
import threading
import time
from collections.abc import Callable, Sequence

import aiohttp
import msgspec
import uvloop

from chanmesh.client import AgentClient
from chanmesh.errors import ChanmeshError
from chanmesh.limits import MAX_DOCUMENT_BYTES
from chanmesh.model.result import Result
from chanmesh.net.descriptors import get_open_file_limit, raise_open_file_limit
from chanmesh.testing.launcher.layout import RESERVED_DESCRIPTOR_COUNT, count_cores

POLLS_PER_WORKER = 1000


class Poll(msgspec.Struct, frozen=True, array_like=True):
    url: str
    operator: str
    token: str
    after: int | None
    """None reads the latest epoch, and waits only while the answer is pending."""


class Answer(msgspec.Struct, frozen=True, array_like=True):
    result: Result
    received_at: float
    """`time.monotonic()`, which all processes of a machine share."""


def create_session(
    *trace_configs: aiohttp.TraceConfig, is_keeping_alive: bool = True
) -> aiohttp.ClientSession:
    """Return a session without a connection limit, so that no request waits behind a long poll."""
    # aiohttp's DNS cache holds 1,000 (host, port) keys, and raises KeyError if it evicts one under a waiter.
    connector = aiohttp.TCPConnector(limit=0, use_dns_cache=False, force_close=not is_keeping_alive)
    return aiohttp.ClientSession(connector=connector, trace_configs=list(trace_configs))


async def poll_agents(
    polls: Sequence[Poll], on_sent: Callable[[], None], on_answer: Callable[[Answer], None]
) -> None:
    """Wait until every poll is answered. `on_sent` is called once, when every request has been sent."""
    capacity = max(get_open_file_limit() - RESERVED_DESCRIPTOR_COUNT, 2) // 2
    worker_count = max(
        min(math.ceil(len(polls) / POLLS_PER_WORKER), count_cores()), math.ceil(len(polls) / capacity)
    )
    if worker_count <= 1:
        await _poll_in_process(polls, on_sent, on_answer)
        return
    count_worker = _create_countdown(worker_count, on_sent)
    tasks = [
        asyncio.create_task(_poll_in_worker(polls[index::worker_count], count_worker, on_answer))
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


async def _poll_in_process(
    polls: Sequence[Poll], on_sent: Callable[[], None], on_answer: Callable[[Answer], None]
) -> None:
    count_request = _create_countdown(len(polls), on_sent)

    async def record_request(*_: object) -> None:
        count_request()

    async def run_poll(poll: Poll) -> None:
        client = AgentClient(poll.url, poll.operator, poll.token, session)
        result = await client.wait_for_assignment(after=poll.after)
        on_answer(Answer(result, time.monotonic()))

    trace_config = aiohttp.TraceConfig()
    trace_config.on_request_headers_sent.append(record_request)
    async with create_session(trace_config) as session:
        await join_tasks([asyncio.create_task(run_poll(poll)) for poll in polls])


async def _poll_in_worker(
    polls: Sequence[Poll], on_sent: Callable[[], None], on_answer: Callable[[Answer], None]
) -> None:
    worker = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "chanmesh.testing.launcher.polling"),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        limit=MAX_DOCUMENT_BYTES,
        start_new_session=True,
    )
    assert worker.stdin is not None and worker.stdout is not None
    decoder = msgspec.json.Decoder(Answer | None)
    try:
        worker.stdin.write(msgspec.json.encode(polls) + b"\n")
        async for line in worker.stdout:
            if (answer := decoder.decode(line)) is None:
                on_sent()
            else:
                on_answer(answer)
        if exit_code := await worker.wait():
            raise ChanmeshError(f"a polling worker exited with code {exit_code}")
    finally:
        with contextlib.suppress(ProcessLookupError):
            worker.kill()
        await worker.wait()


def _exit_with_parent() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(1)


def main() -> None:
    def write_line(answer: Answer | None = None) -> None:
        sys.stdout.buffer.write(msgspec.json.encode(answer) + b"\n")
        sys.stdout.buffer.flush()

    raise_open_file_limit()
    polls = msgspec.json.decode(sys.stdin.buffer.readline(), type=list[Poll])
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    uvloop.run(_poll_in_process(polls, write_line, write_line))


if __name__ == "__main__":
    main()
