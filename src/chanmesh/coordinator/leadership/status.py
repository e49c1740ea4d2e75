"""Lists the changes that are not in force between the leader's steps, because every member may have one."""

import asyncio
import time

from chanmesh.core.leader import Leader
from chanmesh.core.leader.status import ChangeStatus

PART_CHANGE_COUNT = 2_000
IDLE_FACTOR = 3
"""After a part, the listing waits this many times as long as that part took."""


class ChangeLister:
    """Lists the changes for one request at a time, so that it takes a quarter of the leader at most."""

    def __init__(self, core: Leader, core_lock: asyncio.Lock) -> None:
        self._core, self._core_lock = core, core_lock
        self._lock = asyncio.Lock()

    async def list_changes(self) -> list[ChangeStatus]:
        """Return the changes that were pending at the start, unless they came into force meanwhile."""
        changes: list[ChangeStatus] = []
        async with self._lock:
            async with self._core_lock:
                owners = self._core.list_change_owners()
            for start in range(0, len(owners), PART_CHANGE_COUNT):
                async with self._core_lock:
                    started_at = time.monotonic()
                    changes += self._core.list_changes(owners[start : start + PART_CHANGE_COUNT])
                if start + PART_CHANGE_COUNT < len(owners):
                    await asyncio.sleep(IDLE_FACTOR * (time.monotonic() - started_at))
        return changes
