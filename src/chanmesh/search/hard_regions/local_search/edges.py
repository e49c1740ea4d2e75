"""The lanes work on a graph of cells, in which an own cell is a neighbour like any other."""

from collections.abc import Sequence
from typing import NamedTuple

from chanmesh.model.rules import BaseRule
from chanmesh.search.problem import Cell

CellId = tuple[str, str]
"""(operator, cell name)."""


class LaneEdge(NamedTuple):
    """A rule or constraint, seen from its cell at `position`."""

    rule: BaseRule
    position: int
    neighbours: tuple[CellId, ...]
    """The other cells of `rule`, in order."""

    def compute_mask(self, cell: Cell, channels: Sequence[int | None]) -> int:
        """Return the channels of `cell` that violate the rule while `neighbours` have `channels`."""
        arguments = (*channels[: self.position], None, *channels[self.position :])
        return cell.compute_mask(self.rule.get_conflicts(self.position, arguments))


def list_edges(operator: str, cell: Cell) -> list[LaneEdge]:
    edges = [LaneEdge(arc.constraint, arc.index, ((arc.peer.name, arc.peer_cell),)) for arc in cell.arcs]
    edges.sort(key=lambda edge: edge.neighbours)
    for rule, index, cells in cell.rules:
        edges.append(
            LaneEdge(rule, index, tuple([(operator, each.name) for each in cells if each is not cell]))
        )
    return edges
