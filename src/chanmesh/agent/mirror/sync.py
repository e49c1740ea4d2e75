"""One operator's mirror, as the event loop uses it."""

import asyncio
import contextlib
import logging
import sqlite3

from chanmesh.agent.mirror import disk
from chanmesh.agent.mirror.writer import MirrorWriter
from chanmesh.agent.store import StorageError
from chanmesh.errors import ChanmeshError
from chanmesh.model.result import SecondCopy

logger = logging.getLogger(__name__)

REFRESH_INTERVAL_S = 30.0
"""Between two saves, new channels and results reach the mirror after at most this time."""
_CLOSE_TIMEOUT_S = 2.0


class MirrorError(ChanmeshError):
    """The mirror does not have what the store has."""


class Mirror:
    def __init__(self, operator: str, writer: MirrorWriter, mirror_disk: disk.MirrorDisk) -> None:
        self.copy: SecondCopy | None = None
        """The result of the last successful write."""
        self.error = ""
        """Why the last write failed, or "" if it succeeded."""
        self._operator = operator
        self._writer = writer
        self._disk = mirror_disk
        self._job: asyncio.Future[SecondCopy] | None = None
        self._is_refresh_due = asyncio.Event()

    async def __aenter__(self) -> None:
        self._refresh_task = asyncio.create_task(self._refresh_forever())

    async def __aexit__(self, *exception: object) -> None:
        self._refresh_task.cancel()
        if self._job is not None:
            await asyncio.wait([self._job], timeout=_CLOSE_TIMEOUT_S)

    async def sync(self) -> None:
        """Return once the mirror has every commit of the store so far. Concurrent calls share one write."""
        try:
            async with asyncio.timeout(disk.TIMEOUT_S):
                if (earlier := self._job) is not None:
                    await asyncio.wait([earlier])  # Its snapshot may lack the caller's commit.
                if (job := self._job) is None:
                    job = self._job = asyncio.wrap_future(self._disk.submit(self._writer.write_copy))
                    job.add_done_callback(self._finish_job)
                await asyncio.shield(job)
        except (StorageError, sqlite3.Error, OSError) as error:
            self._record_error(error)
            raise MirrorError(self.error) from None

    def request_refresh(self) -> None:
        """Write the mirror without waiting for `REFRESH_INTERVAL_S`."""
        self._is_refresh_due.set()

    async def _refresh_forever(self) -> None:
        while True:
            self._is_refresh_due.clear()
            with contextlib.suppress(MirrorError):
                await self.sync()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(REFRESH_INTERVAL_S):
                    await self._is_refresh_due.wait()

    def _finish_job(self, job: asyncio.Future[SecondCopy]) -> None:
        self._job = None
        if (error := job.exception()) is not None:
            self._record_error(error)
        else:
            self.copy, self.error = job.result(), ""

    def _record_error(self, error: BaseException) -> None:
        reason = str(error) or f"the disk did not answer within {disk.TIMEOUT_S:g} s"
        message = f"the mirror in {self._disk.directory} cannot be written: {reason}"
        if message != self.error:
            logger.error("mirror failed", extra={"operator": self._operator, "error": message})
        self.error = message
