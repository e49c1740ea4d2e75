"""One operator's mirror, as the event loop uses it."""

import asyncio
import contextlib
import logging
import sqlite3
import time
from collections.abc import Awaitable, Callable

from chanmesh.agent.mirror import disk
from chanmesh.agent.mirror.file import MirrorContent
from chanmesh.agent.mirror.writer import MirrorWriter, OutdatedStoreError, WriteKind
from chanmesh.agent.store import StorageError, Store
from chanmesh.errors import ChanmeshError
from chanmesh.model.result import SecondCopy

logger = logging.getLogger(__name__)

REFRESH_INTERVAL_S = 30.0
"""New channels and results reach the mirror after at most this time. Both copies are then verified."""
MOUNT_POLL_INTERVAL_S = 1.0
"""A missing disk may hold a later copy of the store, so the agent looks for it at this interval."""
_CLOSE_TIMEOUT_S = 2.0

StoreOpener = Callable[[], Store]


class MirrorError(ChanmeshError):
    """The mirror does not have what the store has."""


class Mirror:
    def __init__(
        self,
        operator: str,
        writer: MirrorWriter,
        mirror_disk: disk.MirrorDisk,
        restore_store: Callable[[MirrorContent], tuple[Store, MirrorWriter]],
    ) -> None:
        self.copy: SecondCopy | None = None
        """The result of the last successful write."""
        self.error = ""
        """Why the last write failed, or "" if it succeeded."""
        self._operator = operator
        self._writer = writer
        self._disk = mirror_disk
        self._restore_store = restore_store
        self._job: asyncio.Future[SecondCopy] | None = None
        self._job_kind = WriteKind.CHANGES
        self._job_urgent_count = self._copied_urgent_count = 0
        self._outdated: OutdatedStoreError | None = None
        """Set until the store is restored."""
        self._is_disk_missing = False
        self._verify_at = 0.0
        self._is_refresh_due = asyncio.Event()

    def start(self, replace_store: Callable[[StoreOpener], Awaitable[None]]) -> None:
        """`replace_store` stops the agent's core, closes its store, and calls its argument on a thread."""
        self._replace_store = replace_store
        self._refresh_task = asyncio.create_task(self._refresh_forever())

    async def stop_refreshes(self) -> None:
        """Call it before the store is closed, which a verification would take for damage."""
        self._refresh_task.cancel()
        if self._job is not None:
            await asyncio.wait([self._job], timeout=_CLOSE_TIMEOUT_S)

    async def write_last_changes(self) -> None:
        """Call it once the store is closed. Its last commits have a short time to reach a working mirror."""
        if self._job is None and self._outdated is None and self.copy is not None and not self.error:
            with contextlib.suppress(MirrorError, TimeoutError):
                async with asyncio.timeout(_CLOSE_TIMEOUT_S):
                    await self.sync(WriteKind.LAST_CHANGES)

    @property
    def notice(self) -> str:
        return self._writer.notice

    @property
    def lacks_urgent_commit(self) -> bool:
        """Whether a save or a fact about a radio is only in the store."""
        return self._writer.urgent_commit_count > self._copied_urgent_count

    async def sync(self, kind: WriteKind = WriteKind.CHANGES) -> None:
        """Return once the mirror has every commit of the store so far. Concurrent calls share one write."""
        try:
            async with asyncio.timeout(disk.TIMEOUT_S):
                if (earlier := self._job) is not None:
                    await asyncio.wait([earlier])  # It may lack the caller's commit.
                while (job := self._job) is not None and kind not in (WriteKind.CHANGES, self._job_kind):
                    await asyncio.wait([job])
                await asyncio.shield(job or self._start_job(kind))
        except (StorageError, sqlite3.Error, OSError) as error:
            self._record_error(error)
            raise MirrorError(self.error) from None

    def request_refresh(self) -> None:
        """Write the mirror without waiting for `REFRESH_INTERVAL_S`."""
        self._is_refresh_due.set()

    def request_verification(self, is_damaged: bool) -> None:
        """Check both copies soon, since the store has failed. With `is_damaged`, no core runs until then."""
        delay_s = 0.0 if is_damaged and not self.error else MOUNT_POLL_INTERVAL_S
        self._verify_at = min(self._verify_at, time.monotonic() + delay_s)
        self._is_refresh_due.set()

    def _start_job(self, kind: WriteKind) -> asyncio.Future[SecondCopy]:
        if self._outdated is not None:
            raise self._outdated.with_traceback(None)
        writer = self._writer
        self._job_kind, self._job_urgent_count = kind, writer.urgent_commit_count
        self._job = asyncio.wrap_future(self._disk.submit(lambda: writer.write_copy(kind)))
        self._job.add_done_callback(self._finish_job)
        return self._job

    async def _refresh_forever(self) -> None:
        while True:
            self._is_refresh_due.clear()
            if self._outdated is not None:
                await self._restore_outdated_store(self._outdated)
            kind = WriteKind.CHANGES
            if time.monotonic() >= self._verify_at:
                kind, self._verify_at = WriteKind.VERIFICATION, time.monotonic() + REFRESH_INTERVAL_S
            with contextlib.suppress(MirrorError):
                await self.sync(kind)
            delay_s = self._verify_at - time.monotonic()
            if self._is_disk_missing or self._outdated is not None:
                delay_s = min(delay_s, MOUNT_POLL_INTERVAL_S)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay_s):
                    await self._is_refresh_due.wait()

    async def _restore_outdated_store(self, outdated: OutdatedStoreError) -> None:
        """After a failure the agent stays stopped, and the next refresh tries again."""

        def open_restored_store() -> Store:
            store, self._writer = self._restore_store(outdated.content)
            return store

        try:
            await self._replace_store(open_restored_store)
        except (ChanmeshError, sqlite3.Error, OSError) as error:
            logger.error("cannot restore the store", extra={"operator": self._operator, "error": str(error)})
            await asyncio.sleep(MOUNT_POLL_INTERVAL_S)
        else:
            self._outdated, self._copied_urgent_count = None, 0

    def _finish_job(self, job: asyncio.Future[SecondCopy]) -> None:
        self._job, error = None, job.exception()
        if (is_missing := isinstance(error, FileNotFoundError)) and not self._is_disk_missing:
            self._is_refresh_due.set()
        self._is_disk_missing = is_missing
        if error is None:
            self.copy, self.error, self._copied_urgent_count = job.result(), "", self._job_urgent_count
            return
        self._record_error(error)
        if isinstance(error, OutdatedStoreError):
            self._outdated = error
            self._is_refresh_due.set()

    def _record_error(self, error: BaseException) -> None:
        reason = str(error) or f"the disk did not answer within {disk.TIMEOUT_S:g} s"
        message = f"the mirror in {self._disk.directory} cannot be written: {reason}"
        if message != self.error:
            logger.error("mirror failed", extra={"operator": self._operator, "error": message})
        self.error = message
