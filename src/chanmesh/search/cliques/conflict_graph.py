"""An operator's cells as the vertices of a graph whose edges are its rules over two cells.

Cells that the rules force onto the same channel are one vertex, also through private cells on other
channels. So a clique stays visible when an operator shows each neighbour another copy of a cell.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property, partial
from heapq import nsmallest
from itertools import islice, pairwise

from chanmesh.limits import MAX_CHANNEL
from chanmesh.model.channel_sets import (
    ALL_CHANNELS,
    NO_CHANNELS,
    ChannelSet,
    build_set,
    complement_set,
    has_channel,
    intersect_sets,
    list_intervals,
    unite_sets,
)
from chanmesh.model.rules import Allowed, BaseRule, Forbidden, MaxDistinct, Offset, Separation
from chanmesh.search.arc_consistency import compute_mask
from chanmesh.search.cliques.footprints import compute_overlaps
from chanmesh.search.derivation import Footprint
from chanmesh.search.options import MAX_COUNTING_WORK
from chanmesh.search.problem import Cell, LocalProblem
from chanmesh.wire.fields import Slots

_IMAGE_WORK = 4
"""The cost of mapping one channel through a rule, in the unit of `MAX_COUNTING_WORK`."""
_MAX_SAMPLED_CELL_COUNT = 160
"""The graph has this many cells of a separation that is kept whole: those with the shortest lists."""


def _count_rows(rule: BaseRule) -> int:
    return len(rule.tuples) if isinstance(rule, Allowed | Forbidden) else 0


class Vertex:
    """`cells` have the same channel, one of `channels`, in every solution."""

    def __init__(self, cells: list[Cell], channels: tuple[int, ...]) -> None:
        self.cells = cells
        self.channels = channels
        self.linked: list[Vertex] = []
        """The vertices, this one included, whose `channels` correspond to these index by index."""
        self.rules: list[tuple[BaseRule, int, Vertex]] = []
        """(rule, index of this vertex in it, the other vertex) for each rule over two cells."""

    @property
    def is_private(self) -> bool:
        return not any(cell.arcs for cell in self.cells)

    def is_countable(self, constraints: Sequence[BaseRule] = ()) -> bool:
        """Return whether a count by distances, over the rules and `constraints`, fits into one step.

        For each channel, a table compares its rows, and a rule that is mapped through `linked` all channels.
        """
        channel_count, is_linked = len(self.channels), len(self.linked) > 1
        comparison_counts = list(map(_count_rows, constraints)) + [
            channel_count
            if (is_linked or len(other.linked) > 1) and other.linked is not self.linked
            else _count_rows(rule)
            for vertex in self.linked
            for rule, _, other in vertex.rules
        ]
        work = channel_count * sum([max(min(each, channel_count), 64) for each in comparison_counts]) // 64
        return work <= MAX_COUNTING_WORK

    def can_guess_slots(self, constraint_count: int = 0) -> bool:
        """Return whether one step can compare all pairs of channels under each rule and constraint."""
        relation_count = constraint_count + sum([len(vertex.rules) for vertex in self.linked])
        return relation_count * len(self.channels) * max(len(self.channels), 64) // 64 <= MAX_COUNTING_WORK

    @cached_property
    def edges(self) -> "dict[Vertex, Edge]":
        """The edge to each neighbour: its rules, and those that reach it through linked private vertices."""
        edges: dict[Vertex, Edge] = {}
        for source in (each for each in self.linked if each is self or each.is_private):
            for rule, index, target in source.rules:
                if source is self and target is not self:
                    edges.setdefault(target, Edge(self.channels)).add_rule(rule, index)
                if target.linked is self.linked:
                    continue
                for neighbour in target.linked if target.is_private else (target,):
                    if source is not self or neighbour is not target:
                        relation = partial(_map_conflicts, rule, index, (self, source, target, neighbour))
                        edges.setdefault(neighbour, Edge(self.channels)).add_relation(relation)
        return edges


class Edge:
    """All rules or constraints between a vertex with `channels` and one neighbour."""

    def __init__(self, channels: Sequence[int]) -> None:
        self.table_channels: set[int] = set()
        """The vertex's channels in the tables among the relations, which need not be in `channels`."""
        self.admitted = ALL_CHANNELS
        """The neighbour's channels, as far as the `allowed` tables among the relations list them."""
        self._channels = channels
        self._relations: list[Callable[[int], ChannelSet]] = []
        self._separations: list[int] = []
        self._conflicts: dict[int, ChannelSet] = {}
        self._translations: dict[ChannelSet, ChannelSet] = {}
        self._exclusions: dict[tuple[Footprint, Footprint], bool] = {}

    def add_rule(self, rule: BaseRule, index: int) -> None:
        """Add a relation in which the vertex is cell `index` and the neighbour is the other."""
        self.add_relation(lambda channel: rule.get_conflicts(1 - index, (channel, channel)))
        if isinstance(rule, Separation):
            self._separations.append(rule.distance)
        elif isinstance(rule, Allowed | Forbidden):
            self.table_channels.update(row[index] for row in rule.tuples)
        if isinstance(rule, Allowed):
            self.admitted = intersect_sets(
                [self.admitted, build_set({row[1 - index] for row in rule.tuples})]
            )

    def add_relation(self, get_conflicts: Callable[[int], ChannelSet]) -> None:
        self._relations.append(get_conflicts)

    def get_conflicts(self, channel: int) -> ChannelSet:
        """Return the neighbour's channels that conflict with `channel` on the vertex."""
        if channel not in self._conflicts:
            self._conflicts[channel] = unite_sets([relation(channel) for relation in self._relations])
        return self._conflicts[channel]

    def translate_slots(self, slots: Slots) -> Slots:
        """Return, for each of the vertex's `slots`, the neighbour's channels that conflict with all of it.

        It reads only the ends of each interval, so under a table the result is a guess.
        """
        for slot in slots:
            if slot not in self._translations:
                ends = {bound - index % 2 for index, bound in enumerate(slot)}
                self._translations[slot] = intersect_sets([self.admitted, *map(self.get_conflicts, ends)])
        return tuple(map(self._translations.__getitem__, slots))

    @cached_property
    def distance(self) -> int:
        """The least difference between the two channels that the relations allow."""
        if len(self._separations) == len(self._relations):
            return max(self._separations)
        distance = MAX_CHANNEL
        for channel in self._channels:
            conflicts = self.get_conflicts(channel)
            index = bisect_right(conflicts, channel)
            if index % 2 == 0:
                return 0
            start, stop = conflicts[index - 1 : index + 1]
            distance = min(distance, stop - channel, channel - start + 1 if start else distance)
        return distance

    @cached_property
    def exclusive_channels(self) -> set[int]:
        """The vertex's channels that the neighbour cannot have at the same time."""
        return {channel for channel in self._channels if has_channel(self.get_conflicts(channel), channel)}

    @cached_property
    def capacity(self) -> int:
        """How many cells fit into the vertex's channels, greedily, if the relations hold between all."""
        return self.compute_capacity(self._channels)

    def compute_capacity(self, channels: Sequence[int]) -> int:
        """Return the `capacity` of some of the vertex's `channels`."""
        channels = sorted(channels)
        count, free = 0, (1 << len(channels)) - 1
        while free:
            lowest = free & -free
            free &= ~(lowest | compute_mask(channels, self.get_conflicts(channels[lowest.bit_length() - 1])))
            count += 1
        return count

    def prevents_overlap(self, own: Footprint, other: Footprint) -> bool:
        """Return whether the vertex with `own` and the neighbour with `other` never share a unit."""
        if own.width:
            return own.width + other.width <= 2 * self.distance
        if (own, other) not in self._exclusions:
            overlaps = ((channel, compute_overlaps(own, channel, other)) for channel in self._channels)
            self._exclusions[own, other] = self.forbids_all(overlaps)
        return self._exclusions[own, other]

    def forbids_all(self, pairs: Iterable[tuple[int, ChannelSet]]) -> bool:
        """Return whether each channel of the vertex in `pairs` conflicts with the whole set beside it."""
        for channel, others in pairs:
            conflicts = self.get_conflicts(channel)
            for start in range(0, len(others), 2):
                index = bisect_right(conflicts, others[start])
                if index % 2 == 0 or others[start + 1] > conflicts[index]:
                    return False
        return True


def partition_channels(
    channels: Iterable[int], edges: Sequence[Edge], min_edge_count: int
) -> list[list[int]]:
    """Group `channels`, greedily, so that `min_edge_count` of `edges` forbid each ordered pair in a group."""

    def is_conflict(own: int, other: int) -> bool:
        allowing = (edge for edge in edges if not has_channel(edge.get_conflicts(own), other))
        return not any(islice(allowing, len(edges) - min_edge_count, None))

    groups: list[list[int]] = []
    for channel in sorted(channels):
        for group in groups:
            if all(is_conflict(channel, other) and is_conflict(other, channel) for other in group):
                group.append(channel)
                break
        else:
            groups.append([channel])
    return groups


def build_vertices(problem: LocalProblem) -> dict[Cell, Vertex]:
    """Return the vertex of each cell of `problem`."""
    rules: dict[Cell, list[tuple[BaseRule, int, Cell]]] = {cell: [] for cell in problem.cells.values()}
    for rule in _iterate_binary_rules(problem):
        for index in (0, 1):
            rules[problem.cells[rule.cells[index]]].append(
                (rule, index, problem.cells[rule.cells[1 - index]])
            )
    vertices: dict[Cell, Vertex] = {}
    image_work = 0
    for first in rules:
        if first in vertices:
            continue
        images, queue = {first: tuple(first.channels)}, [first]
        groups: dict[tuple[int, ...], list[Cell]] = {}
        for cell in queue:
            groups.setdefault(images[cell], []).append(cell)
            for rule, index, other in rules[cell]:
                if image_work > MAX_COUNTING_WORK:
                    break
                image = () if other in images else _find_image(rule, index, images[cell], other)
                image_work += _IMAGE_WORK * len(image)
                if image and len(image) == len(images[cell]):
                    images[other] = image
                    queue.append(other)
        linked = [Vertex(cells, channels) for channels, cells in groups.items()]
        for vertex in linked:
            vertex.linked = linked
            vertices.update(dict.fromkeys(vertex.cells, vertex))
    for cell, vertex in vertices.items():
        vertex.rules += [(rule, index, vertices[other]) for rule, index, other in rules[cell]]
    return vertices


def _iterate_binary_rules(problem: LocalProblem) -> Iterator[BaseRule]:
    sampled_count = 0
    for rule in problem.rules:
        if isinstance(rule, MaxDistinct) and rule.count == 1:
            yield from (Offset(pair, 0) for pair in pairwise(rule.cells))
        elif len(rule.cells) == 2:
            yield rule
        elif isinstance(rule, Separation) and sampled_count < _MAX_SAMPLED_CELL_COUNT * 4:
            cells = nsmallest(
                _MAX_SAMPLED_CELL_COUNT, rule.cells, lambda name: len(problem.cells[name].channels)
            )
            sampled_count += len(cells)
            yield from Separation(tuple(cells), rule.distance).split()


def _find_image(rule: BaseRule, index: int, channels: Sequence[int], other: Cell) -> tuple[int, ...]:
    """Return the channel of `other` that `rule` forces for each of `channels`, as far as it is one to one."""
    if isinstance(rule, Separation) and len(other.channels) > max(2 * rule.distance, 1):
        return ()  # It forbids fewer than `2 * distance` channels, so at least two remain.
    image: dict[int, None] = {}
    for channel in channels:
        allowed = complement_set(rule.get_conflicts(1 - index, (channel, channel)))
        bounds = [bisect_left(other.channels, bound) for bound in allowed]  # A mask would take linear time.
        if sum(bounds[1::2]) - sum(bounds[::2]) != 1:
            break
        forced = other.channels[next(start for start, stop in list_intervals(tuple(bounds)) if start < stop)]
        if forced in image:
            break
        image[forced] = None
    return tuple(image)


def _map_conflicts(rule: BaseRule, index: int, path: tuple[Vertex, ...], channel: int) -> ChannelSet:
    """Return the conflicts of `channel` between the ends of `path`, whose middle vertices `rule` relates."""
    source, vertex, neighbour, target = path
    if channel not in source.channels:
        return NO_CHANNELS
    image = vertex.channels[source.channels.index(channel)]
    conflicts = rule.get_conflicts(1 - index, (image, image))
    pairs = zip(neighbour.channels, target.channels, strict=True)
    return complement_set(build_set(mapped for other, mapped in pairs if not has_channel(conflicts, other)))
