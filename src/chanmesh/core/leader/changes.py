"""The saved revisions that are not in force. They are stored, so that a new leader knows them."""

from collections.abc import Callable, Mapping, Sequence
from typing import cast

from chanmesh.core.leader.registry_state import RegistryState
from chanmesh.core.leader.rows import PendingChange
from chanmesh.core.leader.sessions import SessionTable
from chanmesh.core.leader.status import ChangeStateName, ChangeStatus
from chanmesh.core.leader.term_start import DatedRevision
from chanmesh.core.transaction import Table
from chanmesh.wire.control import MAX_WAITING_FOR_COUNT, NO_REVISION, ChangeState, Revision


class ChangeTable:
    def __init__(self, registry: RegistryState, sessions: SessionTable, wall_clock: Callable[[], float]):
        self._registry = registry
        self._sessions = sessions
        self._wall_clock = wall_clock
        self._stored = Table(registry.transaction, "change/", str, PendingChange)
        self.pending = dict(self._stored)
        self._unstored: set[str] = set()
        """The operators whose entries in `pending` may differ from their rows."""
        self._dropped = Table(registry.transaction, "last_saved/", str, DatedRevision)
        """A member's last saved revision, if it is neither pending nor in force, as after a removal."""

    def get_saved(self, operator: str) -> Revision:
        change = self.pending.get(operator)
        return NO_REVISION if change is None else change.revision

    def get_last_saved(self, operator: str) -> DatedRevision:
        """Return the revision by which a store can tell that it lacks a save."""
        if (dropped := self._dropped.get(operator)) is not None:
            return dropped
        if (change := self.pending.get(operator)) is not None:
            return DatedRevision(change.revision, change.epoch)
        record = self._registry.get_record(operator)
        return DatedRevision(record.in_force.whole, record.state_epoch)

    def add_lost_revisions(self, copies: Mapping[str, DatedRevision]) -> None:
        """Take the revisions in `copies` that are later than those of this registry.

        A copy can predate the registry's last epoch, because a reported revision keeps its original date.
        """
        for operator, copy in copies.items():
            known = self.get_last_saved(operator)
            is_later = (copy.epoch, copy.revision.number) > (known.epoch, known.revision.number)
            if is_later and copy.revision != known.revision:
                self._dropped.put(operator, copy)

    def drop_change(self, operator: str) -> None:
        """Keep only the name of the last saved revision. Call it while `operator` still has its record."""
        last_saved = self.get_last_saved(operator)
        self.remove_change(operator)
        if last_saved.revision.number:
            self._dropped.put(operator, last_saved)

    def replace_change(self, operator: str, saved: Revision, epoch: int) -> None:
        """Make `saved` the last saved revision, whatever its number. With `epoch` 0, it is dated now."""
        self._dropped.remove(operator)
        if not saved.is_newer_than(self._registry.get_record(operator).in_force):
            self.remove_change(operator)
        elif saved != self.get_saved(operator):
            self._set_pending(operator, saved, epoch)

    def add_revision(self, operator: str, revision: Revision) -> None:
        change = self.pending.get(operator)
        known = change.revision if change else self._registry.get_record(operator).in_force
        is_renumbered = change is not None and revision.number == known.number and revision != known
        if is_renumbered or revision.is_newer_than(known):
            last, epoch = self.get_last_saved(operator)
            if revision.number >= last.number:
                self._set_pending(operator, revision, epoch if revision.identifier == last.identifier else 0)

    def _set_pending(self, operator: str, revision: Revision, epoch: int) -> None:
        change = self.pending.get(operator)
        saved_at = change.saved_at if change else self._wall_clock()
        self.pending[operator] = PendingChange(revision, saved_at, epoch or self._registry.next_epoch)
        self._dropped.remove(operator)
        self._stored.put(operator, self.pending[operator])

    def on_committed(self, operator: str, revision: Revision) -> None:
        if not (saved := self.get_saved(operator)).is_newer_than(revision):
            self.remove_change(operator)
        elif revision != self._registry.get_record(operator).in_force:
            self.pending[operator] = PendingChange(saved, self._wall_clock(), self.pending[operator].epoch)
            self._unstored.add(operator)

    def remove_change(self, operator: str) -> None:
        self.pending.pop(operator, None)
        self._stored.remove(operator)
        self._dropped.remove(operator)

    @property
    def has_unstored(self) -> bool:
        return bool(self._unstored)

    def store_changes(self) -> None:
        operators, self._unstored = self._unstored, set()
        for operator in sorted(operators):
            if self.pending.get(operator) not in (None, self._stored.get(operator)):
                self._stored.put(operator, self.pending[operator])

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
        number, has_declarers = (
            change.revision.number,
            state == "refuted" and sync and sync.holds_only_acceptances,
        )
        declarers = sorted(self._registry.exclusions.get(operator, ()) if has_declarers else ())
        return ChangeStatus(
            operator,
            number,
            state,
            age_s,
            tuple(sorted(waiting_for)),
            self._registry.get_record(operator).in_force.number == number,
            tuple(declarers[:MAX_WAITING_FOR_COUNT]),
        )
