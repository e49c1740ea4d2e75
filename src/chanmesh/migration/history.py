"""Converts the past results of a store of formats 1 to 3, so that each epoch keeps the answer that it had."""

from msgspec import Struct
from msgspec.structs import replace

from chanmesh.core.agent.storage.bounds_tracker import BOUNDS_KEY, BoundsRow
from chanmesh.core.agent.storage.history import HISTORY_PREFIX, Entry
from chanmesh.core.transaction import Transaction
from chanmesh.model.result import ReplayBounds
from chanmesh.model.retuning import Move


class _OldEntry(Struct, array_like=True):
    epoch: int
    revision: int = 0
    values: dict[str, int] | None = None
    unbound: tuple[str, ...] = ()
    excluded: tuple[str, ...] = ()
    unverified: tuple[str, ...] = ()
    refuted_revision: int = 0
    moves: tuple[Move, ...] | None = None
    """None in format 1. Releases before 0.4.0 recorded only constraints, and no `cause`."""
    time: float | None = None
    refuted_count: int | None = 0
    has_refuted_lists: bool = False
    """Releases before 0.6.0 gave an `unsatisfiable` result neither `unbound` nor `excluded`."""


def _convert_moves(old: _OldEntry, previous: dict[str, int]) -> tuple[Move, ...]:
    if old.moves is None:
        values = old.values or {}
        return tuple(Move(cell, each) for cell, each in previous.items() if values.get(cell, each) != each)
    return tuple(
        replace(each, cause="constraint") if each.cause == "unknown" and each.names else each
        for each in old.moves
    )


def convert_history(transaction: Transaction) -> None:
    previous: dict[str, int] = {}
    gap_epoch = 0
    for name, old in transaction.load_all(HISTORY_PREFIX, _OldEntry):
        lists = (old.unbound, old.excluded) if old.has_refuted_lists or not old.refuted_revision else ((), ())
        state = (old.epoch, old.revision, old.values, *lists, old.unverified, old.refuted_revision)
        entry = Entry(*state, _convert_moves(old, previous), old.time, old.refuted_count)
        transaction.put(HISTORY_PREFIX + name, entry)
        previous, gap_epoch = (previous, old.epoch) if old.values is None else (old.values, gap_epoch)
    if transaction.store.get(BOUNDS_KEY) is None:  # The last interruption may have been a removal.
        transaction.put(BOUNDS_KEY, BoundsRow(ReplayBounds(removal_epoch=gap_epoch)))
