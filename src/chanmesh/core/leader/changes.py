"""The saved revisions that are not in force. They are stored, so that a new leader knows them."""

from collections.abc import Callable, Mapping, Sequence
from operator import attrgetter
from typing import cast

from msgspec.msgpack import encode

from chanmesh.core.leader.registry_state import RegistryState
from chanmesh.core.leader.rows import PendingChange
from chanmesh.core.leader.sessions import SessionTable
from chanmesh.core.leader.status import ChangeStateName, ChangeStatus
from chanmesh.core.transaction import Table
from chanmesh.wire.control import NO_REVISION, ChangeState, Revision

_NO_CHANGE = PendingChange(NO_REVISION, 0.0)
_CHANGE_PREFIX = "change/"

DatedRevision = tuple[Revision, int]
"""A revision with its `Update.saved_epoch` or `Update.state_epoch`."""


class ChangeTable:
    def __init__(self, registry: RegistryState, sessions: SessionTable, wall_clock: Callable[[], float]):
        self._registry = registry
        self._sessions = sessions
        self._wall_clock = wall_clock
        self._stored = Table(registry.transaction, _CHANGE_PREFIX, str, PendingChange)
        self.pending = dict(self._stored)
        self._dropped = Table(registry.transaction, "dropped/", str, tuple[int, Revision, int | None])
        """The newest revision that a removal or a recovery dropped, after the `state_epoch` that it left."""

    def get_saved(self, operator: str) -> Revision:
        change = self.pending.get(operator)
        return NO_REVISION if change is None else change.revision

    def get_newest(self, operator: str) -> tuple[Revision, int | None]:
        """Return the saved revision, or a later dropped one, so that a store can tell that it lacks it.

        The second item is its `Update.saved_epoch`.
        """
        change = self.pending.get(operator, _NO_CHANGE)
        state_epoch, dropped, epoch = self._dropped.get(operator, (0, NO_REVISION, None))
        is_current = state_epoch == self._registry.get_record(operator).state_epoch
        is_later = is_current and dropped.number > change.revision.number
        return (dropped, epoch) if is_later else (change.revision, change.epoch)

    def _find_highest(self, operator: str) -> tuple[Revision, int | None]:
        """Like `get_newest`, but it may also be the refuted revision or the one in force."""
        record, (saved, epoch) = self._registry.get_record(operator), self.get_newest(operator)
        newest = max(saved, record.refuted, record.in_force, key=attrgetter("number"))
        return newest.whole, {record.in_force: record.state_epoch, saved: epoch}.get(newest)

    def select_later_rows(self, replaced: "ChangeTable") -> dict[str, bytes]:
        """Return rows that name the revisions which `replaced` received after this registry's last epoch."""
        rows = {}
        for operator in sorted({*replaced._registry.records, *replaced.pending, *replaced._dropped}):
            (revision, epoch), (known, _) = replaced._find_highest(operator), self._find_highest(operator)
            # A reported state keeps its `state_epoch`, which may be long before the report.
            received_epoch = max(epoch or 0, replaced._registry.get_record(operator).report_epoch)
            if revision.number > known.number and received_epoch > self._registry.header.epoch:
                rows[_CHANGE_PREFIX + operator] = encode(PendingChange(revision, 0.0, epoch))
        return rows

    def add_lost_revisions(self, copies: Mapping[str, DatedRevision], stored_epoch: int) -> None:
        """Name the revisions in `copies` from after `stored_epoch`, the last one of a restored registry."""
        for operator, (revision, epoch) in copies.items():
            if epoch > stored_epoch and revision.number > self._find_highest(operator)[0].number:
                state_epoch = self._registry.get_record(operator).state_epoch
                self._dropped.put(operator, (state_epoch, revision, epoch))

    def drop_change(self, operator: str, state_epoch: int) -> None:
        """Keep only the name of the newest revision, for as long as the record has `state_epoch`."""
        record, (newest, epoch) = self._registry.get_record(operator), self._find_highest(operator)
        row = (state_epoch, newest, epoch)
        if operator in self.pending or self._dropped.get(operator) != row:
            self.remove_change(operator)
            if newest.number > (record.in_force.number if state_epoch else 0):
                self._dropped.put(operator, row)

    def replace_change(self, operator: str, saved: Revision, state_epoch: int, held_epoch: int) -> None:
        """Call it before the record takes the reported `state_epoch` of a store from `held_epoch`.

        A revision from a later epoch keeps its name, because that store may be an old one.
        """
        newest, epoch = self.get_newest(operator)
        self.remove_change(operator)
        if newest != saved and (epoch or 0) > max(state_epoch, held_epoch):
            self._dropped.put(operator, (state_epoch, newest, epoch))

    def add_revision(self, operator: str, revision: Revision) -> None:
        change = self.pending.get(operator)
        known = change.revision if change else self._registry.get_record(operator).in_force
        if revision.is_newer_than(known):
            saved_at = change.saved_at if change else self._wall_clock()
            epoch = self._registry.next_epoch if self._registry.header.epoch else None
            self.pending[operator] = PendingChange(revision, saved_at, epoch)
            if not self._registry.header.is_held:
                self._stored.put(operator, self.pending[operator])

    def on_committed(self, operator: str, revision: Revision) -> None:
        if not (saved := self.get_saved(operator)).is_newer_than(revision):
            self.remove_change(operator)
        elif revision != self._registry.get_record(operator).in_force:
            self.pending[operator] = PendingChange(saved, self._wall_clock(), self.pending[operator].epoch)

    def remove_change(self, operator: str) -> None:
        self.pending.pop(operator, None)
        self._stored.remove(operator)
        self._dropped.remove(operator)

    @property
    def has_unstored(self) -> bool:
        return not self._registry.header.is_held and self.pending != self._stored

    def store_changes(self) -> None:
        if self.has_unstored:
            for operator, change in self.pending.items():
                if self._stored.get(operator) != change:
                    self._stored.put(operator, change)

    def get_status(self, operator: str, dependencies: Mapping[str, Sequence[str]]) -> ChangeStatus:
        change, sync, waiting_for = self.pending[operator], self._sessions.find_sync(operator), set()
        if self._registry.refuted.get(operator) == change.revision:
            state: ChangeStateName = "refuted"
        elif sync is None:
            state = "offline"
        elif operator in dependencies or sync.state is ChangeState.BLOCKED:
            state, waiting_for = "blocked", {*dependencies.get(operator, ()), *sync.waiting_for}
        else:
            is_outdated = sync.state in (ChangeState.REFUTED, ChangeState.COMMITTED)
            state = "queued" if is_outdated else cast(ChangeStateName, sync.state.value)
        age_s = max(self._wall_clock() - change.saved_at, 0.0)
        return ChangeStatus(operator, change.revision.number, state, age_s, tuple(sorted(waiting_for)))
