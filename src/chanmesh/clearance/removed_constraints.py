"""The constraints that bound an own cell until its removal, which a neighbour may lose with its store."""

from collections.abc import Collection

from chanmesh.clearance.own_cells import OwnCells
from chanmesh.clearance.rows import PREFIX
from chanmesh.core.agent.committed_view import LinkView
from chanmesh.core.transaction import Table, Transaction
from chanmesh.wire.clearance import RemovedConstraint

_PREFIX = f"{PREFIX}removed_constraint/"


class RemovedConstraints:
    def __init__(self, transaction: Transaction, cells: OwnCells) -> None:
        self._cells = cells
        self._rows = Table(transaction, _PREFIX, str, tuple[RemovedConstraint, ...])

    def apply_link(self, peer: str, old: LinkView | None, new: LinkView | None) -> None:
        """Call it after the cells have taken the state of the same epoch."""
        if old is None or new is None:
            self._rows.remove(peer)
        elif peer in self._rows or old.own_cells != new.own_cells:
            added = (RemovedConstraint(*each) for each in old.constraints)
            self._store_row(peer, new, (*self._rows.get(peer, ()), *added))

    def list_constraints(self, peer: str, link: LinkView) -> tuple[RemovedConstraint, ...]:
        """Return those whose cell may still be on the air, and delete the others."""
        self._store_row(peer, link, self._rows.get(peer, ()))
        return self._rows.get(peer, ())

    def _store_row(self, peer: str, link: LinkView, entries: Collection[RemovedConstraint]) -> None:
        rows, shared = self._cells.rows, set(link.own_cells) if entries else ()
        kept = tuple(
            each
            for each in entries
            if each.sender_cell in rows
            and peer in rows[each.sender_cell].peers
            and each.sender_cell not in shared
            and each.receiver_cell in link.peer_targets
        )
        if not kept:
            self._rows.remove(peer)
        elif kept != self._rows.get(peer):
            self._rows.put(peer, kept)
