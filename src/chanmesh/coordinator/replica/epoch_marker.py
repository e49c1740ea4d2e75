"""Detects a registry that was lost, or replaced by an older copy, without `cooperative restore`.

Every replica keeps the latest epoch in a file outside the registry, since any of them may lead next. The file
is written after the commit and never synced, so it can lag behind an intact registry but never exceed it.

A copy of the whole directory takes that file back too, but not the files' change times, which no program can
set. A copied or renamed directory therefore counts as behind. Only a snapshot of the file system, or a
disk that returns after another has replaced it, goes unnoticed.
"""

import contextlib
import logging
import os

from chanmesh.coordinator.directory_layout import CooperativeDirectory, Origin
from chanmesh.core.leader.rows import RESTORED_KEY
from chanmesh.files import write_private_file
from chanmesh.migration.registry import read_stored_epoch
from chanmesh.versions import get_build

logger = logging.getLogger(__name__)

_MAX_NEW_REGISTRY_AGE_S = 86_400
"""The empty registry of an older cooperative counts as lost, unless the directory is known to be new."""
_MAX_FIRST_EPOCH_AGE_S = 600
"""An older cooperative starts from the clock: its directory may be a snapshot from before the first start."""


class EpochMarker:
    def __init__(self, directory: CooperativeDirectory) -> None:
        self._directory = directory
        self._path = directory.epoch_marker_path
        self._first_start_path = directory.first_start_path
        self._origin = directory.read_origin()
        if self._origin is Origin.UNKNOWN and not self._first_start_path.exists():
            write_private_file(self._first_start_path, b"")  # This start may fail before it uses a registry.
        self._change_time = directory.create_change_time()
        try:
            self._epoch, *change_time = map(int, self._path.read_bytes().split())
            status = self._path.stat()
            # An incremental copy skips the unchanged file, but gives the marker its old modification time.
            is_copy = change_time not in ([], [self._change_time]) or status.st_mtime_ns != status.st_ctime_ns
            self._is_copy = is_copy and bool(change_time) and not directory.etcd_marker_path.exists()
            self._is_original = not is_copy
        except (OSError, ValueError):
            self._epoch, self._is_copy, self._is_original = 0, False, False
        self._saved_epoch: int | None = self._epoch
        self._has_committed = False

    def is_first_start(self, cooperative_age_s: float) -> bool:
        return self._origin is Origin.NEW and cooperative_age_s <= _MAX_NEW_REGISTRY_AGE_S

    @property
    def has_level_marker(self) -> bool:
        """Whether `init` ran at this build's highest feature level, and this replica has used no registry."""
        with contextlib.suppress(OSError):
            return self._directory.level_marker_path.read_bytes() == b"%d" % get_build().max_level
        return False

    def may_start_at_first_epoch(self, cooperative_age_s: float) -> bool:
        """Return whether an empty registry may number its epochs from 1."""
        return self._origin is Origin.NEW and cooperative_age_s <= _MAX_FIRST_EPOCH_AGE_S

    @property
    def has_committed(self) -> bool:
        """Whether this process has led, or followed a leader."""
        return self._has_committed

    def has_seen_epoch(self, epoch: int) -> bool:
        """Return whether the marker has reached `epoch`, and is neither missing nor a copy."""
        return (self._is_original or self._has_committed) and self._epoch >= epoch

    def mark_if_behind(self, stored: dict[str, bytes], cooperative_age_s: float) -> None:
        """Mark the core's rows `stored` as restored if they lack an epoch that this replica has seen."""
        stored_epoch = read_stored_epoch(stored)
        is_old = self._origin is Origin.UNKNOWN and cooperative_age_s > _MAX_NEW_REGISTRY_AGE_S
        is_lost = not stored and (is_old or self._origin is Origin.STARTED)
        if stored_epoch < self._epoch or is_lost or self._is_copy:
            fields = {
                "registry_epoch": stored_epoch,
                "committed_epoch": self._epoch,
                "is_copy": self._is_copy,
            }
            logger.warning("the registry may be behind; asking the members for their states", extra=fields)
            stored[RESTORED_KEY] = b"%d" % self._epoch

    def record_commit(self, epoch: int) -> None:
        self._epoch, self._is_copy, self._origin = max(self._epoch, epoch), False, Origin.STARTED
        if not self._has_committed:  # Even before any epoch, the registry can hold invitations.
            self._saved_epoch, self._has_committed = None, True
            self.save()

    def save(self) -> None:
        if self._epoch == self._saved_epoch:
            return
        try:
            if self._first_start_path.exists():  # An incremental restore returns that file alone.
                self._change_time = self._directory.renew_change_time()
            # A fixed width lets one write replace the number, with no truncation that a crash could expose.
            with open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(b"%020d %020d\n" % (self._epoch, self._change_time))
            self._first_start_path.unlink(missing_ok=True)
            self._directory.level_marker_path.unlink(missing_ok=True)
        except OSError as error:
            logger.error("cannot save the epoch marker", extra={"error": str(error)})
        else:
            self._saved_epoch = self._epoch
