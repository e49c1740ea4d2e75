"""An upper bound on the channels that each neighbour's cell may be on.

It is the cell's last report, plus every target that the log has given the cell since that report's epoch. A
target of an epoch that this agent has not applied needs no bound: its owner clears it against this agent's
claims, which have the present targets. The rows need no sync, because a lost write leaves an older bound.
"""

from msgspec.structs import replace

from chanmesh.clearance.rows import PEER_PREFIX, PeerCell, PeerRow, Tombstone
from chanmesh.core.agent.committed_view import CommittedView, LinkView
from chanmesh.core.transaction import Table, Transaction
from chanmesh.wire.clearance import ClaimReport

_NO_ROW = PeerRow()


def _list_returned_tombstones(
    report: ClaimReport, link: LinkView, known: tuple[Tombstone, ...]
) -> tuple[Tombstone, ...]:
    names = {(each.peer_cell, each.name, each.is_own) for each in known}
    return tuple(
        Tombstone(report.epoch, each.receiver_cell, each.sender_cell, each.constraint, each.name, is_own)
        for each in report.removed_constraints
        if (each.sender_cell, each.name, is_own := not each.is_declared_by_sender) not in names
        and each.sender_cell in report.claims
        and each.sender_cell not in link.peer_targets
        and each.receiver_cell in link.own_cells
    )


class NeighbourClaims:
    def __init__(self, transaction: Transaction, view: CommittedView) -> None:
        self._view = view
        self._rows = Table(transaction, PEER_PREFIX, str, PeerRow)
        self._start_epoch = view.applied_epoch
        self._change_epochs: dict[str, int] = {}

    def assume_targets(self) -> None:
        """Take every neighbour's cell to be on its target."""
        for peer in self._view.list_linked_peers():
            if (link := self._view.get_link(peer)) and link.is_verified:
                cells = dict.fromkeys(link.peer_targets, PeerCell(self._start_epoch, {}))
                self._rows.put(peer, PeerRow(cells=cells))

    def forget_reports(self, epoch: int) -> None:
        """The log before `epoch` may have had targets that this agent has not seen."""
        self._start_epoch, self._change_epochs = epoch, {}
        for peer, row in list(self._rows.items()):
            self._store_row(peer, replace(row, cells={}))
        for peer in self._view.list_linked_peers():
            self._store_row(peer, replace(self._rows.get(peer, _NO_ROW), may_lack_tombstones=True))

    def may_lack_tombstones(self, peer: str) -> bool:
        return self._rows.get(peer, _NO_ROW).may_lack_tombstones

    def get_change_epoch(self, peer: str) -> int:
        """Return an epoch after which no applied one has changed the link to `peer`."""
        return max(self._change_epochs.get(peer, self._start_epoch), self._view.certainty_epoch)

    def get_claims(self, peer: str, cell: str) -> dict[int, int] | None:
        """Return the channels that `cell` may be on, as keys, or None for any. They may lack its target."""
        known = self._rows.get(peer, _NO_ROW).cells.get(cell)
        return None if known is None or known.epoch < self._view.certainty_epoch else known.channels

    def collect_possible_channels(self, peer: str, link: LinkView, cell: str) -> tuple[int, ...] | None:
        """Return the claims of `cell` with its target, which a forced or uncleared start may have used."""
        claims, target = self.get_claims(peer, cell), link.peer_targets.get(cell)
        return None if claims is None else (*claims, *(() if target is None else (target,)))

    def get_tombstones(self, peer: str) -> tuple[Tombstone, ...]:
        return self._rows.get(peer, _NO_ROW).tombstones

    def lacks_report(self, peer: str, link: LinkView) -> bool:
        """Return whether a constrained cell of `peer` is unreported since it was added or removed."""
        row = self._rows.get(peer, _NO_ROW)
        known = {name for name in row.cells if self.get_claims(peer, name) is not None}
        if row.may_lack_tombstones:
            return True
        if any(each.peer_cell not in known or each.epoch > row.report[0] for each in row.tombstones):
            return True
        is_complete = link.peer_targets.keys() <= known
        return not is_complete and any(each.peer_cell not in known for each in link.constraints)

    def has_old_claims(self, peer: str, link: LinkView) -> bool:
        cells = self._rows.get(peer, _NO_ROW).cells
        return any(each.channels.keys() - {link.peer_targets.get(name)} for name, each in cells.items())

    def _store_row(self, peer: str, row: PeerRow) -> None:
        if not (row.cells or row.tombstones or row.may_lack_tombstones):
            self._rows.remove(peer)
        elif row != self._rows.get(peer):
            self._rows.put(peer, row)

    def apply_link(self, peer: str, old: LinkView | None, new: LinkView | None, epoch: int) -> None:
        if new is None:
            self._change_epochs.pop(peer, None)
            self._rows.remove(peer)
            return
        self._change_epochs[peer] = epoch
        row = self._rows.get(peer, _NO_ROW)
        if old is None or (old.has_same_peer_end(new) and not row.tombstones):
            return
        tombstones = list(row.tombstones)
        if not old.peer_targets.keys() <= new.peer_targets.keys():
            tombstones += [Tombstone(epoch, *each) for each in old.constraints]
        kept = [each for each in tombstones if each.peer_cell not in new.peer_targets]
        kept = [each for each in kept if each.own_cell in new.own_cells]
        removed, cells = {each.peer_cell for each in kept}, {}
        for name, known in row.cells.items() if old.has_whole_log and new.has_whole_log else ():
            old_target, target = old.peer_targets.get(name), new.peer_targets.get(name)
            channels = known.channels
            if known.epoch < epoch:
                if (target is None and name not in removed) or (old_target is None and target is not None):
                    continue  # The log lacks the targets of a cell while it is not shared.
                if old_target is not None and old_target != target:
                    channels = channels | {old_target: epoch}
            cells[name] = PeerCell(known.epoch, channels)
        self._store_row(peer, replace(row, cells=cells, tombstones=tuple(kept)))

    def apply_report(self, peer: str, link: LinkView, report: ClaimReport) -> None:
        row = self._rows.get(peer, _NO_ROW)
        if (report.epoch, report.version) < row.report or not link.is_verified:
            return
        cells = dict(row.cells)
        for name, channels in report.claims.items():
            known = cells.get(name)
            # Without a row, the targets between the report's epoch and the applied one were not kept.
            min_epoch = known.epoch if known else self.get_change_epoch(peer)
            if channels is not None and report.epoch >= min_epoch:
                later = (
                    {key: each for key, each in known.channels.items() if each > report.epoch}
                    if known
                    else {}
                )
                cells[name] = PeerCell(report.epoch, dict.fromkeys(channels, 0) | later)
        tombstones = tuple(
            each
            for each in row.tombstones
            if each.peer_cell in report.claims or report.epoch < each.epoch or not report.is_complete
        )
        may_lack_tombstones = row.may_lack_tombstones and report.epoch < self.get_change_epoch(peer)
        if row.may_lack_tombstones and not may_lack_tombstones:
            tombstones += _list_returned_tombstones(report, link, tombstones)
        named = {*report.claims, *link.peer_targets, *(each.peer_cell for each in tombstones)}
        cells = {name: each for name, each in cells.items() if name in named}
        self._store_row(peer, PeerRow((report.epoch, report.version), cells, tombstones, may_lack_tombstones))
