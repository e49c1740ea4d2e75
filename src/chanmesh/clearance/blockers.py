"""Which neighbours keep each own cell from its target. A change of one link costs only that link."""

from collections.abc import Iterable, Iterator

from chanmesh.clearance.neighbour_claims import NeighbourClaims
from chanmesh.clearance.own_cells import OwnCells
from chanmesh.clearance.rows import CellRow, Tombstone
from chanmesh.core.agent.committed_view import BoundConstraint, CommittedView, LinkView
from chanmesh.model.clearance import Blocker
from chanmesh.model.document import split_reference


def has_conflict(bound: BoundConstraint | Tombstone, own: Iterable[int], other: Iterable[int]) -> bool:
    """Return whether a channel of `own` for the own cell violates `bound` with one of `other`."""
    return not all(bound.constraint.holds((a, b) if bound.is_own else (b, a)) for a in own for b in other)


def _may_have_left(row: CellRow, target: int | None) -> bool:
    """Return whether a run to `target` may move the radio, which may have followed an unconfirmed one."""
    return {row.confirmed, *row.manual_targets, *(each.channel for each in row.instructions)} != {target}


class BlockerTable:
    def __init__(self, view: CommittedView, cells: OwnCells, neighbours: NeighbourClaims) -> None:
        self._view = view
        self._cells = cells
        self._neighbours = neighbours
        self.by_cell: dict[str, dict[str, set[Blocker]]] = {}
        """Own cell to peer to blockers, without empty entries."""
        self._by_peer: dict[str, dict[str, set[Blocker]]] = {}

    def waits_for_report(self, peer: str) -> bool:
        blockers = self._by_peer.get(peer, {}).values()
        return any(each.cause in ("channel", "no_report") for of_cell in blockers for each in of_cell)

    def update_peer(self, peer: str, link: LinkView | None) -> bool:
        """Return whether the blockers that belong to `peer` have changed."""
        found: dict[str, set[Blocker]] = {}
        for cell, blocker in self._iterate_blockers(peer, link) if self._cells.rows else ():
            found.setdefault(cell, set()).add(blocker)
        previous = self._by_peer.pop(peer, {})
        for cell in previous.keys() - found.keys():
            del self.by_cell[cell][peer]
            if not self.by_cell[cell]:
                del self.by_cell[cell]
        for cell, blockers in found.items():
            self.by_cell.setdefault(cell, {})[peer] = blockers
            self._by_peer[peer] = found
        return found != previous

    def _iterate_blockers(self, peer: str, link: LinkView | None) -> Iterator[tuple[str, Blocker]]:
        rows, targets = self._cells.rows, self._cells.state.targets
        for name, constraint in self._view.iterate_unbound(peer, link):
            if (cell := constraint.cells[0]) in rows and rows[cell].is_new:
                yield cell, Blocker(peer, split_reference(constraint.cells[1])[1], name, "consent")
        for cell in self._view.list_unlinked_cells(peer):
            if cell in rows and _may_have_left(rows[cell], targets.get(cell)):
                yield cell, Blocker(peer, "", "", "no_link")
        if link is None:
            return
        if not link.is_verified:
            yield from ((cell, Blocker(peer, "", "", "no_report")) for cell in link.own_cells if cell in rows)
            return
        if self._neighbours.may_lack_tombstones(peer):
            constrained = {each.own_cell for each in link.constraints}  # These wait for the same report.
            unconstrained = (cell for cell in link.own_cells if cell in rows and cell not in constrained)
            yield from (
                (cell, Blocker(peer, "", "", "no_report")) for cell in unconstrained if cell in targets
            )
        constraints: list[BoundConstraint | Tombstone] = [*link.constraints]
        for bound in constraints + list(self._neighbours.get_tombstones(peer)):
            if (cell := bound.own_cell) not in rows or cell not in targets:
                continue
            name = bound.name if bound.is_own else f"{peer}/{bound.name}"
            if (claims := self._neighbours.collect_possible_channels(peer, link, bound.peer_cell)) is None:
                yield cell, Blocker(peer, bound.peer_cell, name, "no_report")
            elif has_conflict(bound, (targets[cell],), claims):
                yield cell, Blocker(peer, bound.peer_cell, name, "channel")
