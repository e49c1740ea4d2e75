"""Worker processes for the clients' load, which can exceed one core.

A worker reads its items as one line. It writes `null` when it is ready, reads its start time as a second
line, and writes a line for each record. It exits when its standard input closes.
"""

import asyncio
import contextlib
import gc
import os
import sys
import threading
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

import msgspec
import uvloop

from chanmesh.errors import ChanmeshError
from chanmesh.limits import MAX_DOCUMENT_BYTES
from chanmesh.net.descriptors import raise_open_file_limit

Items = TypeVar("Items")
Record = TypeVar("Record")


async def run_worker(
    module: str,
    items: object,
    record_type: type[Record],
    wait_for_start: Callable[[], Awaitable[float]],
    on_record: Callable[[Record], None],
) -> None:
    """Run `module` to its end. `wait_for_start` is called once it is ready, and returns its start time."""
    worker = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", module),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        limit=MAX_DOCUMENT_BYTES,
        start_new_session=True,
        env=os.environ | {"SSL_CERT_FILE": os.devnull},  # aiohttp loads the authorities, which takes 0.1 s.
    )
    assert worker.stdin is not None and worker.stdout is not None
    decoder, stdin, forwarding = msgspec.json.Decoder(record_type), worker.stdin, None

    async def forward_start() -> None:
        stdin.write(b"%r\n" % await wait_for_start())

    stdin.write(msgspec.json.encode(items) + b"\n")
    try:
        async for line in worker.stdout:
            if line == b"null\n":
                forwarding = asyncio.create_task(forward_start())
            else:
                on_record(decoder.decode(line))
        if exit_code := await worker.wait():
            raise ChanmeshError(f"the worker {module} exited with code {exit_code}")
    finally:
        if forwarding is not None:
            forwarding.cancel()
        with contextlib.suppress(ProcessLookupError):
            worker.kill()
        await worker.wait()


def serve_parent(
    items_type: type[Items],
    run_items: Callable[
        [Items, Callable[[], Awaitable[float]], Callable[[object], None]], Coroutine[Any, Any, None]
    ],
) -> None:
    """The worker's side. `run_items` also gets a function that waits for the start, and one for records."""
    raise_open_file_limit()
    gc.disable()  # A collection would traverse the items, and its pause would count as latency.
    items = msgspec.json.decode(sys.stdin.buffer.readline(), type=items_type)
    gc.freeze()
    gc.enable()

    def write_record(record: object) -> None:
        sys.stdout.buffer.write(msgspec.json.encode(record) + b"\n")
        sys.stdout.buffer.flush()

    async def run_items_in_loop() -> None:
        loop = asyncio.get_running_loop()
        start: asyncio.Future[float] = loop.create_future()

        def follow_parent() -> None:
            while line := os.read(sys.stdin.fileno(), 100):
                loop.call_soon_threadsafe(start.set_result, float(line))
            os._exit(1)

        async def wait_for_start() -> float:
            write_record(None)
            return await asyncio.shield(start)

        threading.Thread(target=follow_parent, daemon=True).start()
        await run_items(items, wait_for_start, write_record)

    uvloop.run(run_items_in_loop())
