"""Bounds from below the number of channels that the cells of one rule use.

`max_distinct` and `intermodulation` restrict the set of used channels. Without the bound "n mutually
separated cells use n channels", the SAT solver refutes a pigeonhole formula for each smaller set.
"""

from collections import deque
from collections.abc import Mapping, Sequence
from itertools import combinations, islice

from chanmesh.model.rules import Formula, Intermodulation, MaxDistinct
from chanmesh.search.cliques.conflict_graph import Vertex
from chanmesh.search.derivation import Certificate, CountedCell, Footprint
from chanmesh.search.options import MAX_COUNTING_WORK
from chanmesh.search.problem import Cell, LocalProblem

_MAX_CANDIDATE_COUNT = 128
_MAX_CHANNEL_COUNT = 128
"""If three transmitters may be closer than their rule's distance. The audit's clauses are then cubic."""

_UsageRule = MaxDistinct | Intermodulation
_Distances = dict[str, dict[str, int]]
"""For each cell, the least distance to each cell that must differ from it."""
_Pairs = tuple[tuple[int, int], ...]


class UsageBounds:
    def __init__(self, problem: LocalProblem, min_clique_size: int) -> None:
        self._problem = problem
        self._min_clique_size = min_clique_size
        self._vertices: dict[str, Vertex] = {}
        self._roots = deque[tuple[_UsageRule, int]]()
        """Each rule, with the index of the cell whose clique is searched next."""
        self._largest: dict[_UsageRule, Certificate] = {}

    def update_cells(self, names: set[str], vertices: Mapping[Cell, Vertex]) -> None:
        """Replace the cells `names`, which no rule connects to another cell, by those in `vertices`."""
        self._vertices = {name: each for name, each in self._vertices.items() if name not in names}
        self._vertices |= {cell.name: each for cell, each in vertices.items()}
        self._largest = {rule: each for rule, each in self._largest.items() if rule.cells[0] not in names}
        self._roots = deque(root for root in self._roots if root[0].cells[0] not in names)
        self._roots += [
            (rule, 0)
            for rule in self._problem.rules
            if isinstance(rule, _UsageRule) and rule.cells[0] in names
            if not (isinstance(rule, Intermodulation) and rule.receivers)  # It depends on who uses a channel.
        ]

    def find_bound(self) -> Certificate | None:
        """Search one clique of the next rule, and return that rule's largest useful one so far."""
        if not self._roots:
            return None
        rule, index = self._roots.popleft()
        self._roots.append((rule, (index + 1) % len(rule.cells)))
        distances = self._compute_distances(rule.cells[index:] + rule.cells[:index])
        clique = _find_clique(distances)
        min_size = len(self._largest[rule].cells) + 1 if rule in self._largest else self._min_clique_size
        if isinstance(rule, Intermodulation):
            distance = min([distances[first][second] for first, second in combinations(clique, 2)], default=0)
            domains = [self._problem.cells[name].channels for name in clique]
            if len(clique) >= min_size and _is_encodable(rule, domains, distance):
                self._largest[rule] = _build_certificate(rule, clique, distance, ())
        elif rule not in self._largest:
            names, pairs = _extend_clique(clique, distances, rule.count + 1)
            if len(names) >= min_size:
                self._largest[rule] = _build_certificate(rule, names, 1, pairs)
        return self._largest.get(rule)

    def _compute_distances(self, names: Sequence[str]) -> _Distances:
        """Return the distances among the first of `names` and those within two separations of it."""
        root = self._vertices[names[0]]
        if not root.is_countable():
            return {}
        neighbours = (name for name in names if _compute_distance(root, self._vertices[name]))
        candidates = dict.fromkeys([names[0], *islice(neighbours, _MAX_CANDIDATE_COUNT)])
        near = {
            other for name in candidates for *_, other in self._vertices[name].rules[:_MAX_CANDIDATE_COUNT]
        }
        candidates |= {name: None for name in names if self._vertices[name] in near}
        distances: _Distances = {}
        work = 0
        for name in islice(candidates, _MAX_CANDIDATE_COUNT + 1):
            vertex = self._vertices[name]
            work += len(vertex.channels) * len(distances) + sum([len(each.rules) for each in vertex.linked])
            if work > MAX_COUNTING_WORK:
                break
            if vertex.is_countable():
                row = {other: _compute_distance(vertex, self._vertices[other]) for other in distances}
                distances[name] = {other: distance for other, distance in row.items() if distance}
                for other, distance in distances[name].items():
                    distances[other][name] = distance
        return distances


def _build_certificate(rule: _UsageRule, names: Sequence[str], distance: int, pairs: _Pairs) -> Certificate:
    return Certificate(tuple([CountedCell(name, Footprint(distance), ()) for name in names]), pairs, rule)


def _find_clique(distances: _Distances) -> list[str]:
    """Return, greedily, cells that all differ, with the first cell of `distances`."""
    clique = list(islice(distances, 1))
    remaining = {name: None for first in clique for name in distances[first]}
    while remaining:
        clique.append(max(remaining, key=lambda name: len(distances[name].keys() & remaining.keys())))
        remaining = {name: None for name in remaining if name in distances[clique[-1]]}
    return clique


def _extend_clique(
    clique: Sequence[str], distances: _Distances, channel_count: int
) -> tuple[list[str], _Pairs]:
    """Return cells that need `channel_count` channels, and the pairs of them that may share one, or none.

    No three of the cells may share a channel. So a group that those pairs connect needs half as many channels
    as it has cells, rounded up, and shares none with another group. An odd cycle then exceeds its clique.
    """
    others = sorted(distances.keys() - set(clique), key=lambda name: (-len(distances[name]), name))
    names: list[str] = []
    pairs: list[tuple[int, int]] = []
    groups: list[set[int]] = []
    for name in (*clique, *others):
        partners = [index for index, other in enumerate(names) if other not in distances[name]]
        if any(names[second] not in distances[names[first]] for first, second in combinations(partners, 2)):
            continue
        joined = {len(names)}.union(*(group for group in groups if not group.isdisjoint(partners)))
        groups = [*(group for group in groups if group.isdisjoint(partners)), joined]
        pairs += [(partner, len(names)) for partner in partners]
        names.append(name)
        if len(names) >= len(clique) and sum([(len(group) + 1) // 2 for group in groups]) >= channel_count:
            return names, tuple(pairs)
    return [], ()


def _compute_distance(first: Vertex, second: Vertex) -> int:
    """Return a lower bound of the difference between the channels of `first` and `second`."""
    edge = first.edges.get(second)
    if edge is not None and edge.distance:
        return edge.distance
    common_channels = set(first.channels).intersection(second.channels)
    return int(first is not second and common_channels <= (edge.exclusive_channels if edge else set()))


def _is_encodable(rule: Intermodulation, domains: Sequence[Sequence[int]], separation: int) -> bool:
    """Return whether one step can encode the bound of a clique with `domains`, and the audit too."""
    channel_count = len(set().union(*domains))
    is_cubic = rule.transmitters == 3 and separation < rule.distance
    return (
        len(domains) <= channel_count
        and not (is_cubic and channel_count > _MAX_CHANNEL_COUNT)
        and rule.estimate_encoding_cost(domains) <= 2 * MAX_COUNTING_WORK
    )


def encode_usage_bound(formula: Formula, certificate: Certificate, selector: int) -> None:
    """Add the clauses of a `certificate` with a rule. They restrict the cells only if `selector` is true."""
    if not isinstance(certificate.rule, Intermodulation):
        formula.add_clause((-selector,))
        return
    columns = [formula.get_variables(cell.name) for cell in certificate.cells]
    usage = {channel: formula.add_variable() for channel in sorted(set().union(*columns))}
    uncounted = []
    for channel, is_used in usage.items():
        uncounted.append(formula.add_variable())
        variables = [column[channel] for column in columns if channel in column]
        formula.add_clause((-selector, uncounted[-1], is_used))
        formula.add_clause((-selector, -is_used, *variables))
        for variable in variables:
            formula.add_clause((-selector, -variable, is_used))
    formula.add_at_most(uncounted, len(usage) - len(columns))
    for low, high in combinations(usage, 2):
        if high - low < certificate.cells[0].footprint.width:
            formula.add_clause((-usage[low], -usage[high]))
    certificate.rule.encode_distinct_channels(formula, usage)
