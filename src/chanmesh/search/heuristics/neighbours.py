"""The local search works on a graph of cells, in which an own cell is a neighbour like any other."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from chanmesh.model.rules import BaseRule
from chanmesh.search.heuristics.census import Census
from chanmesh.search.heuristics.messages import Adoption, Echo, HeuristicItem, LaneValues, Probe, Status
from chanmesh.search.problem import Arc, Cell, Peer
from chanmesh.search.scope import AttemptScope

CellId = tuple[str, str]
"""(operator, cell name)."""


class LaneEdge(NamedTuple):
    """A rule or constraint, seen from its cell at `position`."""

    rule: BaseRule
    position: int
    neighbours: tuple[CellId, ...]
    """Its other cells, in order."""
    is_offline: bool = False

    def compute_mask(self, cell: Cell, channels: Sequence[int | None]) -> int:
        """Return the channels of `cell` that violate the rule while `neighbours` have `channels`."""
        arguments = (*channels[: self.position], None, *channels[self.position :])
        return cell.compute_mask(self.rule.get_conflicts(self.position, arguments))


def list_edges(operator: str, cell: Cell) -> list[LaneEdge]:
    edges = [
        LaneEdge(arc.constraint, arc.index, ((arc.peer.name, arc.peer_cell),), arc.peer.is_offline)
        for arc in cell.arcs
    ]
    edges.sort(key=lambda edge: edge.neighbours)
    for rule, index, cells in cell.rules:
        edges.append(
            LaneEdge(rule, index, tuple([(operator, each.name) for each in cells if each is not cell]))
        )
    return edges


class Neighbours:
    """The latest items of the cells next to this agent's, and the delivery of its own cells' items."""

    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self._arcs: dict[Peer, dict[str, list[Arc]]] = {}
        self.values: dict[CellId, LaneValues] = {}
        self.probes: dict[CellId, Probe] = {}
        self.echoes: dict[CellId, Echo] = {}
        self.changes: dict[Cell, dict[CellId, None]] = {}
        """For each own cell, the neighbours that changed since the cell was last stepped."""
        self.wave_cells: dict[Cell, None] = {}
        """The own cells with a new probe or echo, which does not wait for a tick."""
        self.adoption_requests: dict[Cell, bool] = {}
        """The own cells that are to adopt their lane value, and whether each starts the adoption."""
        self.census = Census(scope.options.local_search)

    def is_in_population(self, neighbour: CellId) -> bool:
        probe = self.probes.get(neighbour)
        return probe is not None and probe.status is Status.RUNNING and neighbour in self.values

    def get_channel(self, neighbour: CellId) -> int | None:
        """Return a lane value of `neighbour`, or its candidate value if it is not in the local search."""
        if (item := self.values.get(neighbour)) is not None:
            return item.channels[0]
        operator, name = neighbour
        if operator == self._scope.operator:
            return self._scope.problem.cells[name].channel
        view = self._scope.problem.peers[operator].view
        return None if view is None else view.get(name)

    def get_arcs(self, peer: Peer, peer_cell: str) -> Sequence[Arc]:
        index = self._arcs.get(peer)
        if index is None:
            index = self._arcs[peer] = {}
            for arc in peer.arcs:
                index.setdefault(arc.peer_cell, []).append(arc)
        return index.get(peer_cell, ())

    def receive_item(self, peer: Peer, item: HeuristicItem) -> None:
        """Store `item`, unless no constraint names its cell. Raises PeerProtocolError if it is malformed."""
        if not isinstance(item, Adoption):
            item.validate()
        if arcs := self.get_arcs(peer, item.cell):
            self._store_item((peer.name, item.cell), item, [arc.cell for arc in arcs])

    def send_item(self, cell: Cell, item: HeuristicItem, operators: Iterable[str]) -> None:
        """Deliver `item` to the neighbours of `cell` at each of `operators`, which may include this one."""
        scope, key = self._scope, (type(item).__name__, cell.name)
        for operator in operators:
            if operator == scope.operator:
                self._store_item((operator, cell.name), item, _list_rule_cells(cell))
            elif not (peer := scope.problem.peers[operator]).is_offline:
                scope.outbox.send_item(peer, key, item)

    def record_move(self, cell: Cell) -> None:
        """`cell` is not in the local search, so its new candidate value is its value in all lanes."""
        for other in _list_rule_cells(cell):
            self.changes.setdefault(other, {})[self._scope.operator, cell.name] = None
        for arc in cell.arcs:
            if (neighbour := (arc.peer.name, arc.peer_cell)) in self.values:
                self.changes.setdefault(cell, {})[neighbour] = None

    def update_link(self, peer: Peer, has_restarted: bool = False) -> None:
        """Forget the cells of `peer` that are no longer neighbours, or all if it `has_restarted`."""
        for name in self._arcs.pop(peer, ()):
            arcs = self.get_arcs(peer, name)
            if has_restarted or not arcs:
                self._store_item((peer.name, name), LaneValues(name, ()), ())
            for arc in arcs:
                self.changes.setdefault(arc.cell, {})[peer.name, name] = None

    def _store_item(self, sender: CellId, item: HeuristicItem, receivers: Iterable[Cell]) -> None:
        if isinstance(item, LaneValues):
            self.census.merge_sketch(item.sketch)
            if item.channels:
                self.values[sender] = item
            else:
                for items in (self.values, self.probes, self.echoes):
                    items.pop(sender, None)
        elif isinstance(item, Probe):
            self.probes[sender] = item
        elif isinstance(item, Echo):
            self.echoes[sender] = item
        else:
            for cell in receivers:
                self.adoption_requests.setdefault(cell, False)
            return
        for cell in receivers:
            self.changes.setdefault(cell, {})[sender] = None
            if not isinstance(item, LaneValues):
                self.wave_cells[cell] = None


def _list_rule_cells(cell: Cell) -> list[Cell]:
    return [other for _, _, cells in cell.rules for other in cells if other is not cell]
