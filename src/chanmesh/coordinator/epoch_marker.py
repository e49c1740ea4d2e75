"""Detects a registry that was lost, or replaced by an older copy, without `cooperative restore`.

A file outside the registry holds the latest epoch that this replica committed. It is written after the
commit and never synced, so it can lag behind an intact registry but never exceed it.
"""

import logging
import os
from pathlib import Path

from chanmesh.core.leader.migration import read_stored_epoch
from chanmesh.core.leader.rows import RESTORED_KEY

logger = logging.getLogger(__name__)

_MAX_NEW_REGISTRY_AGE_S = 86_400
"""The empty registry of an older cooperative counts as lost, even without the file."""


class EpochMarker:
    def __init__(self, path: Path) -> None:
        self._path = path
        try:
            self._epoch = self._saved_epoch = int(path.read_bytes())
        except (OSError, ValueError):
            self._epoch = self._saved_epoch = 0

    def mark_if_behind(self, stored: dict[str, bytes], cooperative_age_s: float) -> None:
        """Mark the core's rows `stored` as restored if they lack an epoch that this replica committed."""
        stored_epoch = read_stored_epoch(stored)
        if stored_epoch < self._epoch or (not stored and cooperative_age_s > _MAX_NEW_REGISTRY_AGE_S):
            fields = {"registry_epoch": stored_epoch, "committed_epoch": self._epoch}
            logger.warning("the registry is behind; starting a new history", extra=fields)
            stored[RESTORED_KEY] = b"%d" % self._epoch

    def record_commit(self, epoch: int) -> None:
        self._epoch = max(self._epoch, epoch)

    def save(self) -> None:
        if self._epoch == self._saved_epoch:
            return
        try:
            # A fixed width lets one write replace the number, with no truncation that a crash could expose.
            with open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(b"%020d\n" % self._epoch)
        except OSError as error:
            logger.error("cannot save the epoch marker", extra={"error": str(error)})
        self._saved_epoch = self._epoch
