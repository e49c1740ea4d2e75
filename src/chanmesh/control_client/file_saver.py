"""Runs the writes of `MemberFiles` one at a time, so that the event loop never waits for their disk."""

import asyncio
import logging
from collections.abc import Callable

from chanmesh.control_client.member_files import MemberFiles

logger = logging.getLogger(__name__)

_CLOSE_TIMEOUT_S = 5.0


class FileSaver:
    def __init__(
        self, files: MemberFiles, on_changes_saved: Callable[[], None], on_renewed: Callable[[str], None]
    ) -> None:
        """`on_renewed` gets each operator whose new certificate is on disk."""
        self._files = files
        self._on_changes_saved = on_changes_saved
        self._on_renewed = on_renewed
        self._certificates: dict[str, bytes] = {}
        self._is_save_due = False
        self._task: asyncio.Task[None] | None = None

    def request_save(self) -> None:
        """Call it regularly too, because it also repeats the writes that have failed."""
        self._is_save_due |= self._files.has_unsaved_changes
        if (self._is_save_due or self._certificates) and (self._task is None or self._task.done()):
            self._task = asyncio.create_task(self._save_files())

    def add_certificate(self, operator: str, certificate: bytes) -> None:
        self._certificates[operator] = certificate
        self.request_save()

    async def close(self) -> None:
        """What remains unsaved is sent again after the next start."""
        if self._task is not None:
            await asyncio.wait([self._task], timeout=_CLOSE_TIMEOUT_S)
            self._task.cancel()

    async def _save_files(self) -> None:
        while self._is_save_due or self._certificates:
            try:
                if self._is_save_due:
                    self._is_save_due = False
                    await self._files.save_changes()
                    self._on_changes_saved()
                    continue
                operator, certificate = self._certificates.popitem()
                if await asyncio.to_thread(self._files.save_certificate, operator, certificate):
                    self._on_renewed(operator)
            except Exception:
                logger.exception("cannot save the files from the coordinator")
