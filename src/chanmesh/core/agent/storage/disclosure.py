"""The channels of each cell that each neighbour has been shown, and the askers' what-if budgets."""

from collections.abc import Collection, Iterable, Mapping

from msgspec import DecodeError, Struct
from msgspec.msgpack import encode

from chanmesh.core.agent.link.state import Link, map_values
from chanmesh.core.agent.storage.revisions import IDENTIFIER_PREFIX
from chanmesh.core.agent.storage.rows import (
    HEADER_KEY,
    LINK_PREFIX,
    VOTE_PREFIX,
    Candidate,
    Header,
)
from chanmesh.core.io import StoreReader
from chanmesh.core.recovery.stamps import StampLog
from chanmesh.core.recovery.states import MARK_KEY
from chanmesh.core.transaction import Table, Transaction
from chanmesh.model.document import Document
from chanmesh.model.ties import TieIndex
from chanmesh.model.what_if import BUDGET_WINDOW_S, WhatIfBudget
from chanmesh.wire.control import Update

RESTORED_WITH_DISCLOSURE = b"disclosure"
"""The value of `MARK_KEY` if the store has the rows of `collect_disclosure_rows`."""
_CELL_PREFIX, _BUDGET_PREFIX, _LOSS_KEY = "disclosure/", "what-if/", "disclosure-loss"
_ORIGIN_KEY, _STAMP_KEY = "disclosure-origin", "what-if-stamp"
_UNKNOWN_ANSWER_COUNT = 1 << 40
"""An answer count above every limit of the what-if budget."""
KEPT_REMOVED_CELL_COUNT = 1_000
"""A cell that is added again under the name of one of so many removed cells continues its counts."""
_PRUNE_INTERVAL_CELL_COUNT = 100


class _ShownChannels(Struct, array_like=True, gc=False):
    indexes: dict[int, int] = {}
    """Channel to its bit in `masks`."""
    masks: dict[str, bytes] = {}


class DisclosureOrigin(Struct, frozen=True, array_like=True, gc=False):
    """The store whose rows a restore has kept. It may itself have been an old disk."""

    epoch: int
    saved_number: int
    vote_ids: frozenset[bytes] = frozenset()

    def is_latest(self, update: Update) -> bool:
        """Return whether an intact registry knows of no later disk."""
        numbers = (update.in_force.number, update.refuted.number, update.saved.number)
        is_intact = bool(update.epoch) and update.is_certain
        entries = (each for each in update.entries if each.epoch > self.epoch)
        has_votes = all(each.votes.keys() <= self.vote_ids for each in entries)
        has_epochs = update.truncated_epoch <= self.epoch
        return is_intact and max(numbers) <= self.saved_number and has_epochs and has_votes


def find_origin(transaction: Transaction) -> DisclosureOrigin | None:
    """Return None unless the store is a restored one with the rows of `collect_disclosure_rows`."""
    has_rows = transaction.store.get(MARK_KEY) == RESTORED_WITH_DISCLOSURE
    return transaction.load(_ORIGIN_KEY, DisclosureOrigin) if has_rows else None


def collect_disclosure_rows(store: StoreReader, backup: StoreReader) -> dict[str, bytes] | None:
    """Return the counts and budgets of `store`, or None unless it is an intact successor of `backup`."""
    transaction = Transaction(store)
    try:
        new, old = transaction.load(HEADER_KEY, Header), Transaction(backup).load(HEADER_KEY, Header)
        log = DisclosureLog(transaction)
        for peer, link in transaction.load_all(LINK_PREFIX, Link):
            log.on_link_replaced(peer, link, None)
        Table(transaction, _BUDGET_PREFIX, str, WhatIfBudget)
        saved_number = max(Table(transaction, IDENTIFIER_PREFIX, int, bytes), default=0)
        vote_ids = frozenset(Table(transaction, VOTE_PREFIX, bytes.fromhex, Candidate))
        epoch = new.applied_epoch if new else 0
        origin = find_origin(transaction) or DisclosureOrigin(epoch, saved_number, vote_ids)
    except (DecodeError, ValueError):
        return None
    is_successor = new and old and new.secret == old.secret and new.applied_epoch >= old.applied_epoch
    if not is_successor or store.get(MARK_KEY) not in (None, RESTORED_WITH_DISCLOSURE):
        return None
    prefixes = (_CELL_PREFIX, _BUDGET_PREFIX, _LOSS_KEY, _STAMP_KEY)
    rows = dict(row for prefix in prefixes for row in store.scan(prefix))
    return rows | transaction.take_disclosure_writes() | {_ORIGIN_KEY: encode(origin)}


def build_loss_rows(wall_time: float) -> dict[str, bytes]:
    """Return the rows that mark the counts of a restored store as lower bounds from its first start."""
    return {_LOSS_KEY: encode(wall_time)}


class BudgetStamp:
    """A what-if's charge and a statement about a radio commit nothing, so the registry keeps their stamp.

    It reveals a store that lacks either, and the leader cannot tell which of them it stands for.
    """

    def __init__(self, transaction: Transaction, stamps: StampLog) -> None:
        self._transaction, self._stamps = transaction, stamps
        self.value = transaction.load(_STAMP_KEY, bytes) or b""
        self._checked = self.value
        """The registry's last stamp. A restore may have kept `value` from a store that issued it."""
        self._attempt_number: int | None = None

    def on_budget_charged(self, attempt_number: int) -> None:
        """Issue one stamp for each attempt, so that the registry does not learn the number of answers."""
        if attempt_number != self._attempt_number:
            self._attempt_number = attempt_number
            self.issue_stamp()

    def check_stamp(self, stamp: bytes) -> bool:
        """Return whether the registry's `stamp` is of a charge that this store lacks. Each counts once."""
        is_foreign = stamp != self._checked and not self._stamps.contains(stamp)
        self._checked = stamp
        if is_foreign:
            self.issue_stamp()  # Otherwise the next sync would put an old stamp into the registry.
        return is_foreign

    def issue_stamp(self) -> None:
        self.value = self._stamps.issue()
        self._transaction.put(_STAMP_KEY, self.value)
        self._transaction.require_sync(delays_report=True)


class DisclosureLog:
    def __init__(self, transaction: Transaction) -> None:
        self._cells = dict(transaction.load_all(_CELL_PREFIX, _ShownChannels))
        """The shown channels of each cell. These may omit the channels of the committed links."""
        self._prune_at_count = KEPT_REMOVED_CELL_COUNT
        self._transaction = transaction
        self.lost_at = transaction.load(_LOSS_KEY, float)
        """The wall time at which this store last replaced one whose rows were lost."""

    def add_channel(self, peer: str, cell: str, channel: int) -> None:
        shown = self._cells.pop(cell) if cell in self._cells else _ShownChannels()
        self._cells[cell] = shown
        bit = 1 << shown.indexes.setdefault(channel, len(shown.indexes))
        mask = int.from_bytes(shown.masks.get(peer, b""))
        if not mask & bit:
            shown.masks[peer] = (mask | bit).to_bytes(((mask | bit).bit_length() + 7) // 8)
            self._transaction.disclosure_rows[_CELL_PREFIX + cell] = shown

    def on_link_replaced(self, peer: str, old: Link, new: Link | None) -> None:
        """Record the own channels that only `old` has."""
        if new is None or new.own is not old.own:
            kept = map_values(new.own) if new else {}
            for cell, channel in map_values(old.own).items():
                if kept.get(cell) != channel:
                    self.add_channel(peer, cell, channel)

    def prune_removed_cells(self, documents: Iterable[Document]) -> None:
        """Delete the rows of the cells outside `documents` that were shown longest ago."""
        if len(self._cells) <= self._prune_at_count:
            return
        present = set(self._transaction.disclosure_rows).union(
            _CELL_PREFIX + cell for document in documents for cell in document.cells
        )
        removed = [cell for cell in self._cells if _CELL_PREFIX + cell not in present]
        for cell in removed[:-KEPT_REMOVED_CELL_COUNT]:
            del self._cells[cell]
            self._transaction.delete(_CELL_PREFIX + cell)
        self._prune_at_count = len(self._cells) + _PRUNE_INTERVAL_CELL_COUNT

    def record_loss(self, wall_time: float) -> None:
        self.lost_at = wall_time
        self._transaction.put(_LOSS_KEY, wall_time)

    def load_budget(self, asker: str, wall_time: float) -> WhatIfBudget:
        """For one window after a loss, the budget is spent, because it may have been on the lost store."""
        budget = self._transaction.load(_BUDGET_PREFIX + asker, WhatIfBudget) or WhatIfBudget()
        if self.lost_at is None or wall_time >= self.lost_at + BUDGET_WINDOW_S:
            return budget
        if budget.started_at < self.lost_at or not budget.is_exhausted:
            budget = WhatIfBudget(self.lost_at, {}, _UNKNOWN_ANSWER_COUNT, is_exhausted=True)
            self.save_budget(asker, budget)
        return budget

    def save_budget(self, asker: str, budget: WhatIfBudget) -> None:
        self._transaction.put(_BUDGET_PREFIX + asker, budget)
        self._transaction.require_sync()

    def count_channels(
        self, channels: Mapping[str, Collection[int]], links: Mapping[str, Link], document: Document
    ) -> dict[str, dict[str, int]]:
        """Return, for each cell and neighbour, how many `channels` it knows, also by ties of `document`."""
        shown = {peer: set(map_values(link.own).items()) for peer, link in links.items()}
        for cell, row in self._cells.items():
            for peer, data in row.masks.items():
                mask = int.from_bytes(data)
                pairs = shown.setdefault(peer, set())
                pairs.update((cell, each) for each, index in row.indexes.items() if mask >> index & 1)
        ties = TieIndex(document)
        counts: dict[str, dict[str, int]] = {cell: {} for cell in channels}
        for peer, pairs in sorted(shown.items()):
            for cell, channel in ties.add_implied_channels(pairs):
                if cell in counts:
                    counts[cell][peer] = counts[cell].get(peer, 0) + (channel in channels[cell])
        return {cell: row for cell, row in counts.items() if row}
