"""Starts one shared search for a cut-over, once the members without a conflict have freed their cells.

It only saves retunings and failed searches, so no registry row describes it.
"""

from math import inf

from chanmesh.core.leader.batch.table import BatchTable
from chanmesh.core.leader.tables import LeaderTables
from chanmesh.wire.control import ChangeState, Sync

CHECK_INTERVAL_S = 0.5
MAX_DELAY_S = 30.0


class CutOverGate:
    def __init__(self, tables: LeaderTables, batches: BatchTable) -> None:
        self._batches = batches
        self._sessions, self._changes = tables.sessions, tables.changes
        self._waiting: dict[str, None] = {}
        self.released: set[str] = set()
        """The members that may start, until they report that they have."""
        self._awaited: dict[str, int] | None = None
        """The other members' pending revisions, from when all connected ones had heard of the mode."""
        self._check_at = self._deadline = inf

    def on_sync(self, operator: str, sync: Sync, now: float) -> None:
        if not sync.awaits_cut_over:
            self._waiting.pop(operator, None)
            self.released.discard(operator)
        elif operator not in self.released:
            self._waiting[operator] = None
            self._check_at = min(self._check_at, now + CHECK_INTERVAL_S)
            self._deadline = min(self._deadline, now + MAX_DELAY_S)

    def step(self, now: float) -> float:
        """Return when to call again."""
        if now < self._check_at:
            return self._check_at
        if self._waiting and now < self._deadline and not self._are_others_done():
            self._check_at = now + CHECK_INTERVAL_S
            return self._check_at
        self._batches.start_shared_search(list(self._waiting), now)
        self.released.update(self._waiting)
        self._sessions.add_recipients(self._waiting)
        self._waiting, self._awaited, self._check_at, self._deadline = {}, None, inf, inf
        return inf

    def _are_others_done(self) -> bool:
        sessions = self._sessions
        if self._awaited is None:
            syncs = (each.sync for each in sessions.sessions.values())
            if sessions.reconnect_deadline or any(
                each.band_plan_version < sessions.band_plan_version for each in syncs
            ):
                return False
            self._awaited = {name: each.revision.number for name, each in self._changes.pending.items()}
        self._awaited = {
            name: each for name, each in self._awaited.items() if self._is_in_progress(name, each)
        }
        return not self._awaited

    def _is_in_progress(self, operator: str, number: int) -> bool:
        sync = self._sessions.find_sync(operator)
        if sync is None or operator in self._waiting or self._changes.get_saved(operator).number != number:
            return False
        return sync.state in (ChangeState.QUEUED, ChangeState.SEARCHING)
