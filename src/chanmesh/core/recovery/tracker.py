"""The only writer of a store's `StoreState`.

| From | Event | To |
| --- | --- | --- |
| any | a mark, a foreign stamp, or a state that is not the record's | `Suspect` |
| `Suspect` by a mark | the record is certain, and no stamp is foreign | the previous state |
| `Suspect` | the answer has a certain record that opens, and the last saved revision is here | `Resuming` |
| `Suspect` | the answer is certain of no state, and the last saved revision is here | `Intact` |
| `Suspect` | any other answer | `Frozen` |
| `Resuming`, `Frozen` | a vote that locks the state commits | `Intact` |
| `Resuming` | the member is taken out of force | `Intact` |
"""

from msgspec.structs import replace

from chanmesh.core.recovery.record import RecordedState, open_record
from chanmesh.core.recovery.stamps import StampLog, get_operator_stamp
from chanmesh.core.recovery.states import (
    MARK_KEY,
    STATE_KEY,
    Adoption,
    Frozen,
    Intact,
    Resuming,
    StoreState,
    Suspect,
)
from chanmesh.core.transaction import Transaction
from chanmesh.wire.control import ReportAnswer, ReportKind, StateSummary, Update

_INTACT = Intact()


class StoreTracker:
    def __init__(
        self, transaction: Transaction, stamps: StampLog, recovery_key: bytes, is_empty: bool
    ) -> None:
        """An `is_empty` store counts as marked, because a first `join` writes its header."""
        self._transaction = transaction
        self._stamps = stamps
        self._recovery_key = recovery_key
        (stored,) = transaction.load(STATE_KEY, tuple[StoreState]) or (_INTACT,)
        self.is_marked = is_empty or transaction.store.get(MARK_KEY) is not None
        """The store has a mark that no leader has seen yet."""
        if is_empty:
            transaction.put(MARK_KEY, True)
        self._was_suspect = isinstance(stored, Suspect)
        self.state: StoreState = stored
        if self.is_marked and not isinstance(stored, Suspect):
            self.state = Suspect(stored)
        self._opened: tuple[Adoption, RecordedState | None] | None = None

    @property
    def _trusted_state(self) -> Intact | Resuming | Frozen:
        return self.state.previous if isinstance(self.state, Suspect) else self.state

    @property
    def is_intact(self) -> bool:
        return isinstance(self.state, Intact)

    @property
    def is_suspect(self) -> bool:
        return isinstance(self.state, Suspect)

    @property
    def frozen(self) -> Frozen | None:
        return state if isinstance(state := self._trusted_state, Frozen) else None

    @property
    def lacks_state(self) -> bool:
        """Whether the store is resuming or frozen."""
        return not isinstance(self._trusted_state, Intact)

    @property
    def is_certain(self) -> bool:
        """False if the store is frozen beside an uncertain record, so that any member may be a neighbour."""
        return (frozen := self.frozen) is None or frozen.is_certain

    @property
    def needs_replacement(self) -> bool:
        return (frozen := self.frozen) is not None and not frozen.replacement

    @property
    def adoption(self) -> Adoption | None:
        return None if isinstance(state := self._trusted_state, Intact) else state.adoption

    @property
    def recorded(self) -> RecordedState | None:
        """The content of the adopted record."""
        return None if (adoption := self.adoption) is None else self._open_adoption(adoption)

    def _open_adoption(self, adoption: Adoption) -> RecordedState | None:
        if self._opened is None or self._opened[0] is not adoption:
            sealed = adoption.summary.record
            self._opened = (adoption, None if sealed is None else open_record(sealed, self._recovery_key))
        return self._opened[1]

    def get_report_kind(self, has_state: bool) -> ReportKind:
        """`has_state` is whether the store has a state in force, if it is intact."""
        if isinstance(state := self.state, Suspect):
            return ReportKind.CONTRADICTED if state.is_contradicted else ReportKind.UNKNOWN
        if isinstance(state, Intact):
            return ReportKind.HELD if has_state else ReportKind.ABSENT
        if state.adoption is not None:
            return ReportKind.ADOPTED
        is_absent = isinstance(state, Frozen) and state.is_certain and not has_state
        return ReportKind.ABSENT if is_absent else ReportKind.UNKNOWN

    def lacks_saved_revision(self, update: Update) -> bool:
        """Return whether the store lacks the operator's last save. The agent repeats its own."""
        stamps = (update.saved.identifier, get_operator_stamp(update.saved.identifier))
        return all(self._stamps.is_foreign(stamp, update.saved_epoch) for stamp in stamps)

    def has_foreign_stamp(self, update: Update) -> bool:
        stamps = ((update.saved.identifier, update.saved_epoch), (update.stamp, update.stamp_epoch))
        return any(self._stamps.is_foreign(stamp, epoch) for stamp, epoch in stamps)

    # Transitions

    def _set_state(self, state: StoreState) -> None:
        self.state = state
        self._transaction.put(STATE_KEY, None if isinstance(state, Intact) else (state,))
        self._transaction.require_sync(delays_report=True)
        if isinstance(state, Intact):
            self._opened = None

    def _set_trusted_state(self, state: Intact | Resuming | Frozen) -> None:
        if state != self._trusted_state:
            self._set_state(replace(self.state, previous=state) if isinstance(self.state, Suspect) else state)

    def check_update(self, update: Update) -> bool:
        """Compare the stamps of `update`, and end a mark. Return whether the store now awaits an answer."""
        if self.is_marked:
            self.is_marked = False
            self._transaction.delete(MARK_KEY)
            if self._was_suspect or not update.is_certain or self.has_foreign_stamp(update):
                self._set_state(self.state)
                return True
            self._stamps.adopt_stamps(update.epoch)
            self._set_state(self._trusted_state)
        elif not self.is_suspect and self.has_foreign_stamp(update):
            self.suspect_store()
            return True
        return False

    def suspect_store(self, is_contradicted: bool = False, lacks_revision: bool = False) -> None:
        old = self.state if isinstance(self.state, Suspect) else Suspect(self.state)
        self._set_state(
            Suspect(
                old.previous, old.is_contradicted or is_contradicted, old.lacks_revision or lacks_revision
            )
        )

    def apply_answer(
        self, answer: ReportAnswer, epoch: int, update: Update, draft_epoch: int, has_pending_save: bool
    ) -> None:
        """Decide what a store without a state may do. `update` carries `answer`, and the record's rows."""
        adoption, has_other_key = None, False
        if answer.state_epoch and update.record is not None:
            summary = StateSummary(answer.in_force, answer.stamp, update.record, None)
            adoption = Adoption(summary, update.stamp_epoch)
            has_other_key = self._open_adoption(adoption) is None
            adoption = adoption if answer.is_certain and not has_other_key else None
        lacks_revision = isinstance(self.state, Suspect) and self.state.lacks_revision
        is_complete = answer.is_certain and not (lacks_revision or self.lacks_saved_revision(update))
        frozen = self.frozen
        if frozen is None and is_complete and (adoption or not answer.state_epoch):
            self._set_state(Resuming(adoption) if adoption else _INTACT)
        elif frozen is not None and (is_complete or not self.is_suspect):
            self._set_state(
                replace(frozen, adoption=adoption, is_certain=answer.is_certain, has_other_key=has_other_key)
            )
        else:
            known = frozen if frozen and not update.saved.number else None
            lost = (
                (known.lost_revision, known.lost_revision_epoch)
                if known
                else (update.saved, update.saved_epoch)
            )
            if frozen is not None and not frozen.replacement:
                has_pending_save = frozen.has_pending_save
            state = Frozen(adoption, answer.is_certain, *lost, has_other_key=has_other_key)
            self._set_state(replace(state, draft_epoch=draft_epoch, has_pending_save=has_pending_save))
        self._stamps.adopt_stamps(epoch, answer.stamp, update.saved.identifier)

    def record_replacement(self, number: int, defers_offline: bool | None = None) -> None:
        """The operator has saved revision `number`. None keeps the present `defers_offline`."""
        if (frozen := self.frozen) is not None:
            defers_offline = frozen.defers_offline if defers_offline is None else defers_offline
            self._set_trusted_state(replace(frozen, replacement=number, defers_offline=defers_offline))

    def on_state_committed(self) -> None:
        """A vote of this store has locked the state."""
        self._set_trusted_state(_INTACT)

    def on_state_removed(self) -> None:
        """An epoch has taken the member out of force. A lost document stays lost."""
        frozen = self.frozen
        self._set_trusted_state(
            _INTACT
            if frozen is None
            else replace(frozen, adoption=None, is_certain=True, has_other_key=False)
        )
