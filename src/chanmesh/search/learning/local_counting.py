"""Refutes an operator's own overfull cliques, on which the SAT solver needs exponential time."""

from collections import deque
from collections.abc import Mapping, Sequence
from itertools import combinations
from typing import NamedTuple

from chanmesh.model.channel_sets import has_channel
from chanmesh.search.derivation import Certificate, CountedCell
from chanmesh.search.learning.conflict_graph import Vertex, build_vertices
from chanmesh.search.learning.conjectures import NO_FOOTPRINT, iterate_conjectures
from chanmesh.search.learning.footprints import compute_capacity, compute_max_demand, compute_units
from chanmesh.search.learning.overfull_clique import Candidate, OverfullClique, find_overfull_clique
from chanmesh.search.problem import Cell, LocalProblem
from chanmesh.search.wire_types import Footprint


class CountingCore(NamedTuple):
    """By `certificate`, the rules have no solution that avoids the channels in `masks`."""

    masks: dict[Cell, int]
    certificate: Certificate


class LocalCounting:
    """Valid while the document of `problem` is unchanged."""

    def __init__(self, problem: LocalProblem, max_node_count: int) -> None:
        vertices = dict.fromkeys(build_vertices(problem).values())
        self._roots = deque(sorted(vertices, key=lambda vertex: -len(vertex.edges) / len(vertex.channels)))
        self._max_node_count = max_node_count

    def find_core(self, blocked: Mapping[Cell, int]) -> CountingCore | None:
        """Search the cliques of one vertex, without the channels in each cell's mask in `blocked`.

        Calls alternate with the SAT solver's slices, and each failure moves on to the next vertex.
        """
        root = self._roots[0]
        vertices = [root, *root.edges]
        blockers = [_find_blockers(vertex, blocked) for vertex in vertices]
        lists = [
            [channel for channel in vertex.channels if channel not in blocker]
            for vertex, blocker in zip(vertices, blockers, strict=True)
        ]
        for footprints in iterate_conjectures(root.channels, list(root.edges.values())):
            if sum(map(compute_max_demand, footprints)) > compute_capacity(footprints[0], lists[0]):
                candidates = list(map(Candidate, footprints, lists))
                adjacency = _build_adjacency(vertices, footprints)
                if clique := find_overfull_clique(candidates, adjacency, self._max_node_count):
                    return _build_core(clique, vertices, candidates, blockers)
        self._roots.rotate(-1)
        return None


def _find_blockers(vertex: Vertex, blocked: Mapping[Cell, int]) -> dict[int, tuple[Cell, int]]:
    """Map each channel that `blocked` takes from `vertex` to the cell and the mask that it blocks."""
    return {
        channel: (cell, value)
        for linked in vertex.linked
        for cell in linked.cells
        if blocked.get(cell)
        for channel, image in zip(vertex.channels, linked.channels, strict=True)
        if (value := cell.find_value(image) & blocked[cell])
    }


def _build_adjacency(vertices: Sequence[Vertex], footprints: Sequence[Footprint]) -> list[int]:
    adjacency = [0] * len(vertices)
    indices = [index for index, footprint in enumerate(footprints) if footprint != NO_FOOTPRINT]
    for first, second in combinations(indices, 2):
        edge = vertices[first].edges.get(vertices[second])
        if edge is not None and edge.prevents_overlap(footprints[first], footprints[second]):
            adjacency[first] |= 1 << second
            adjacency[second] |= 1 << first
    return adjacency


def _build_core(
    clique: OverfullClique,
    vertices: Sequence[Vertex],
    candidates: Sequence[Candidate],
    blockers: Sequence[Mapping[int, tuple[Cell, int]]],
) -> CountingCore:
    """Keep only the blocked channels on which a member would occupy less than it does on the others."""
    masks: dict[Cell, int] = {}
    counted = []
    for index in clique.members:
        vertex, (footprint, channels) = vertices[index], candidates[index]
        demands = {}
        for channel in vertex.channels:
            units = compute_units(footprint, channel)
            demands[channel] = sum([weight for unit, weight in clique.weights if has_channel(units, unit)])
        least = min([demands[channel] for channel in channels])
        for channel, (cell, value) in blockers[index].items():
            if demands[channel] < least:
                masks[cell] = masks.get(cell, 0) | value
                del demands[channel]
        counted.append(CountedCell(vertex.cells[0].name, footprint, tuple(demands)))
    return CountingCore(masks, Certificate(tuple(counted), clique.weights))
