"""A replica's copy of each member's latest revision number, which outlives a lost registry.

The file is written after the commit and never synced. It can therefore lag, but it names only revisions
that the member has saved.
"""

import logging
from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec

from chanmesh.core.leader.changes import DatedRevision
from chanmesh.files import write_private_file
from chanmesh.wire.control import Update

logger = logging.getLogger(__name__)


class ReplicaRevisions:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._is_unsaved = self._has_failed_save = False
        self.rows: dict[str, DatedRevision] = {}
        try:
            self.rows = msgspec.json.decode(path.read_bytes(), type=dict[str, DatedRevision])
        except FileNotFoundError:
            pass
        except (OSError, ValueError, msgspec.DecodeError) as error:
            logger.error("cannot load the copy of the revision numbers", extra={"error": str(error)})

    def _put_row(self, operator: str, row: DatedRevision) -> bool:
        """Return whether `row` is new. Only the epochs order two revisions, because numbers can repeat."""
        known = self.rows.get(operator)
        if not row[0].number or (known is not None and (known == row or known[1] > row[1])):
            return False
        self.rows[operator], self._is_unsaved = row, True
        return True

    def record_updates(self, updates: Iterable[tuple[str, Update]]) -> dict[str, DatedRevision]:
        """Return the rows that the leader's `updates` have changed."""
        changed = {}
        for operator, update in updates:
            if update.saved.number > update.in_force.number:
                row = (update.saved.whole, update.saved_epoch or 0)
            else:
                row = (update.in_force.whole, update.state_epoch)
            if self._put_row(operator, row):
                changed[operator] = row
        return changed

    def merge_rows(self, rows: Mapping[str, DatedRevision]) -> None:
        for operator, row in rows.items():
            self._put_row(operator, row)

    def save_changes(self) -> None:
        """Call it regularly, since it also repeats a write that has failed."""
        if not self._is_unsaved:
            return
        try:
            write_private_file(self._path, msgspec.json.encode(self.rows), is_durable=False)
        except OSError as error:
            if not self._has_failed_save:
                logger.error("cannot save the copy of the revision numbers", extra={"error": str(error)})
            self._has_failed_save = True
        else:
            self._is_unsaved = self._has_failed_save = False
