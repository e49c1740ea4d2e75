"""The saved revisions that are not in force. Those that last are stored, so that a new leader knows them."""

from collections.abc import Callable, Mapping, Sequence

from chanmesh.core.leader.registry_state import RegistryState
from chanmesh.core.leader.rows import PendingChange
from chanmesh.core.leader.sessions import SessionTable
from chanmesh.core.leader.status import ChangeStateName, ChangeStatus
from chanmesh.core.transaction import Table
from chanmesh.wire.control import NO_REVISION, ChangeState, Revision

_STATE_NAMES: dict[ChangeState, ChangeStateName] = {
    ChangeState.SEARCHING: "searching",
    ChangeState.CANCELLED: "cancelled",
}


class ChangeTable:
    def __init__(self, registry: RegistryState, wall_clock: Callable[[], float]) -> None:
        self._registry = registry
        self._wall_clock = wall_clock
        self._stored = Table(registry.transaction, "change/", str, PendingChange)
        self._changes = dict(self._stored)

    def list_owners(self) -> list[str]:
        return list(self._changes)

    def get_saved(self, operator: str) -> Revision:
        change = self._changes.get(operator)
        return NO_REVISION if change is None else change.revision

    def add_revision(self, operator: str, revision: Revision) -> None:
        change = self._changes.get(operator)
        known = change.revision if change else self._registry.get_record(operator).in_force
        if revision.is_newer_than(known):
            self._changes[operator] = PendingChange(
                revision, change.saved_at if change else self._wall_clock()
            )

    def on_committed(self, operator: str, revision: Revision) -> None:
        if not (saved := self.get_saved(operator)).is_newer_than(revision):
            self.remove_change(operator)
        elif revision != self._registry.get_record(operator).in_force:
            self._changes[operator] = PendingChange(saved, self._wall_clock())

    def remove_change(self, operator: str) -> None:
        self._changes.pop(operator, None)
        self._stored.remove(operator)

    @property
    def has_unstored(self) -> bool:
        return not self._registry.header.is_held and self._changes != self._stored

    def store_changes(self) -> None:
        if self.has_unstored:
            for operator, change in self._changes.items():
                if self._stored.get(operator) != change:
                    self._stored.put(operator, change)

    def list_statuses(
        self, sessions: SessionTable, dependencies: Mapping[str, Sequence[str]]
    ) -> list[ChangeStatus]:
        statuses, now = [], self._wall_clock()
        for operator, change in self._changes.items():
            sync, fields = sessions.find_sync(operator), (operator, change.revision.number)
            age_s = max(now - change.saved_at, 0.0)
            if self._registry.refuted.get(operator) == change.revision:
                statuses.append(ChangeStatus(*fields, "refuted", age_s))
            elif sync is None:
                statuses.append(ChangeStatus(*fields, "offline", age_s))
            elif operator in dependencies or sync.state is ChangeState.BLOCKED:
                waiting_for = tuple(sorted({*dependencies.get(operator, ()), *sync.waiting_for}))
                statuses.append(ChangeStatus(*fields, "blocked", age_s, waiting_for))
            else:
                statuses.append(ChangeStatus(*fields, _STATE_NAMES.get(sync.state, "queued"), age_s))
        return statuses
