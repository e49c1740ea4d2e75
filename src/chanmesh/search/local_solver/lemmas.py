"""Finds the full cliques among an operator's own cells, on which the SAT solver needs exponential time.

Each becomes a lemma for the solver. In an overfull clique, some cell has a channel outside the counted ones.
In an exactly full one, that holds or every unit is occupied, which also keeps other cells off those units.
"""

from bisect import bisect_left
from collections import deque
from collections.abc import Collection, Mapping, Sequence
from itertools import accumulate, combinations
from typing import NamedTuple

from chanmesh.model.channel_sets import NO_CHANNELS, list_intervals
from chanmesh.search.cliques.conflict_graph import Vertex, build_vertices
from chanmesh.search.cliques.conjectures import NO_FOOTPRINT, guess_further_slots, iterate_conjectures
from chanmesh.search.cliques.footprints import compute_capacity, compute_max_demand, compute_units
from chanmesh.search.cliques.full_cliques import Candidate, FullClique, iterate_full_cliques
from chanmesh.search.derivation import Certificate, CountedCell, Footprint
from chanmesh.search.local_solver.usage_bounds import UsageBounds
from chanmesh.search.options import MAX_COUNTING_WORK, SearchOptions
from chanmesh.search.problem import Cell, LocalProblem


class Lemma(NamedTuple):
    """By `certificate`, every solution of the rules has a channel in each of the wide masks `clauses`.

    A usage bound has none, and is encoded by `encode_usage_bound`.
    """

    clauses: list[int]
    certificate: Certificate


class LocalCounting:
    def __init__(self, problem: LocalProblem, options: SearchOptions) -> None:
        self._problem = problem
        self._options = options
        self._roots = deque[Vertex]()
        self._usage_bounds = UsageBounds(problem, options.min_clique_size)
        self.update_cells(set(problem.cells.values()))

    def update_cells(self, cells: Collection[Cell]) -> None:
        """Replace the vertices of `cells`, which no rule connects to another cell. Their turns come last."""
        by_cell = {cell: each for cell, each in build_vertices(self._problem).items() if cell in cells}
        self._usage_bounds.update_cells({cell.name for cell in cells}, by_cell)
        vertices = dict.fromkeys(by_cell.values())
        self._roots = deque(root for root in self._roots if root.cells[0] not in cells)
        self._roots += sorted(vertices, key=lambda vertex: -len(vertex.rules) / (len(vertex.channels) or 1))

    def prioritize_cell(self, cell: Cell) -> None:
        """Make the vertex of `cell` the next one of `find_lemmas`."""
        self._roots = deque(sorted(self._roots, key=lambda root: cell not in root.cells))

    def find_lemmas(self, blocked: Mapping[Cell, int]) -> list[Lemma]:
        """Search the next usage bound, and the cliques of the next vertex without the masks in `blocked`.

        Calls alternate with the SAT solver's slices, so neither delays the other by much.
        """
        bound = self._usage_bounds.find_bound()
        return self._find_clique_lemmas(blocked) + ([Lemma([], bound)] if bound else [])

    def _find_clique_lemmas(self, blocked: Mapping[Cell, int]) -> list[Lemma]:
        root, options = self._roots[0], self._options
        self._roots.rotate(-1)
        if not root.is_countable():
            return []
        vertices = [root, *root.edges]
        lists = [_list_allowed_channels(vertex, blocked) for vertex in vertices]
        lemmas: list[Lemma] = []
        work = 0
        for footprints in iterate_conjectures(
            root.channels, list(root.edges.values()), root.can_guess_slots()
        ):
            if sum(map(compute_max_demand, footprints)) < compute_capacity(footprints[0], lists[0]):
                continue
            if footprints[0].slots:
                footprints = _complete_slots(vertices, footprints)
            candidates = list(map(Candidate, footprints, lists))
            adjacency = _build_adjacency(vertices, footprints)
            for clique in iterate_full_cliques(candidates, adjacency, 0, options.max_clique_search_nodes):
                if len(clique.members) >= options.min_clique_size:
                    lemma = _build_lemma(clique, vertices, candidates)
                    if len(lemma.clauses) == 1:
                        return [lemma]
                    lemmas += [lemma] if lemma.clauses else []
                    work += sum([len(vertices[member].channels) for member in clique.members])
                    if work > 2 * MAX_COUNTING_WORK:
                        return lemmas
        return lemmas


def _list_allowed_channels(vertex: Vertex, blocked: Mapping[Cell, int]) -> list[int]:
    """Return the channels of `vertex` that `blocked` leaves it, also through the vertices linked to it."""
    masks = [(cell, each.channels) for each in vertex.linked for cell in each.cells if blocked.get(cell)]
    return [
        channel
        for index, channel in enumerate(vertex.channels)
        if not any(cell.find_value(images[index]) & blocked[cell] for cell, images in masks)
    ]


def _complete_slots(vertices: Sequence[Vertex], footprints: Sequence[Footprint]) -> list[Footprint]:
    """Return `footprints` with further slots for the channels of `vertices` that occupy none."""
    slots = {vertex: each.slots for vertex, each in zip(vertices, footprints, strict=True) if each.slots}
    for vertex in sorted(slots, key=lambda each: -len(slots.keys() & each.edges.keys())):
        footprint = Footprint(slots=slots[vertex])
        if uncovered := [channel for channel in vertex.channels if not compute_units(footprint, channel)]:
            own, *others = guess_further_slots(uncovered, list(vertex.edges.values()))
            added = {vertex: own, **dict(zip(vertex.edges, others, strict=True))}
            for other in slots:
                slots[other] += added[other].slots if other in added else (NO_CHANNELS,) * len(own.slots)
    return [Footprint(slots=slots.get(vertex, ())) for vertex in vertices]


def _build_adjacency(vertices: Sequence[Vertex], footprints: Sequence[Footprint]) -> list[int]:
    adjacency = [0] * len(vertices)
    indices = [index for index, footprint in enumerate(footprints) if footprint != NO_FOOTPRINT]
    for first, second in combinations(indices, 2):
        edge = vertices[first].edges.get(vertices[second])
        if edge is not None and edge.prevents_overlap(footprints[first], footprints[second]):
            adjacency[first] |= 1 << second
            adjacency[second] |= 1 << first
    return adjacency


def _build_lemma(clique: FullClique, vertices: Sequence[Vertex], candidates: Sequence[Candidate]) -> Lemma:
    """Count each member on all channels where it occupies at least as much as on its allowed ones.

    The lemma has no clauses if the clique is exactly full, and they would exceed `MAX_COUNTING_WORK`.
    """
    counted, uncounted = [], 0
    units = [unit for unit, _ in clique.weights]
    totals = [0, *accumulate(weight for _, weight in clique.weights)]
    placements: list[tuple[int, range]] = []  # (bit of a channel, indices of the units that it occupies)
    excess = -sum([weight for _, weight in clique.weights])
    for member in clique.members:
        cell, (footprint, allowed) = vertices[member].cells[0], candidates[member]
        demands = dict.fromkeys(cell.channels, 0)
        for bit, channel in enumerate(cell.channels, cell.offset):
            for interval in list_intervals(compute_units(footprint, channel)):
                start, stop = (bisect_left(units, bound) for bound in interval)
                demands[channel] += totals[stop] - totals[start]
                placements.append((bit, range(start, stop)))
        least = min([demands[channel] for channel in allowed])
        excess += least
        uncounted |= sum([1 << bit for bit, each in enumerate(demands.values(), cell.offset) if each < least])
        channels = tuple([channel for channel, demand in demands.items() if demand >= least])
        counted.append(CountedCell(cell.name, footprint, channels))
    clauses = [uncounted] if excess > 0 else []
    if excess <= 0 and sum([len(indices) for _, indices in placements]) <= MAX_COUNTING_WORK // 4:
        clauses = [uncounted] * len(units)
        for bit, indices in placements:
            for index in indices:
                clauses[index] |= 1 << bit
    return Lemma(clauses, Certificate(tuple(counted), clique.weights))
