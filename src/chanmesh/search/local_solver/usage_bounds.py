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
"""In the bound of an `intermodulation`, for which the audit's clauses are cubic in the channels."""

_UsageRule = MaxDistinct | Intermodulation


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
        ]

    def find_bound(self) -> Certificate | None:
        """Search one clique of the next rule, and return that rule's largest useful one so far."""
        if not self._roots:
            return None
        rule, index = self._roots.popleft()
        self._roots.append((rule, (index + 1) % len(rule.cells)))
        names, distance = self._find_clique(rule.cells[index:] + rule.cells[:index])
        min_size = len(self._largest[rule].cells) + 1 if rule in self._largest else self._min_clique_size
        domains = [self._problem.cells[name].channels for name in names]
        if len(names) >= min_size and _is_useful(rule, domains):
            cells = tuple([CountedCell(name, Footprint(distance), ()) for name in names])
            self._largest[rule] = Certificate(cells, (), rule)
        return self._largest.get(rule)

    def _find_clique(self, names: Sequence[str]) -> tuple[list[str], int]:
        """Return, greedily, some of `names` that all differ, with the first, and their least distance."""
        root = self._vertices[names[0]]
        if not root.is_countable():
            return [], 0
        neighbours = (name for name in names if _compute_distance(root, self._vertices[name]))
        candidates = [names[0], *islice(neighbours, _MAX_CANDIDATE_COUNT)]
        distances: dict[str, dict[str, int]] = {}
        work = 0
        for name in candidates:
            vertex = self._vertices[name]
            work += len(vertex.channels) * len(distances) + sum([len(each.rules) for each in vertex.linked])
            if work > MAX_COUNTING_WORK:
                break
            if vertex.is_countable():
                row = {other: _compute_distance(vertex, self._vertices[other]) for other in distances}
                distances[name] = {other: distance for other, distance in row.items() if distance}
                for other, distance in distances[name].items():
                    distances[other][name] = distance
        clique, remaining = [], dict.fromkeys(distances)
        while remaining:
            clique.append(max(remaining, key=lambda name: len(distances[name].keys() & remaining.keys())))
            remaining = {name: None for name in remaining if name in distances[clique[-1]]}
        return clique, min([distances[first][second] for first, second in combinations(clique, 2)], default=0)


def _compute_distance(first: Vertex, second: Vertex) -> int:
    """Return a lower bound of the difference between the channels of `first` and `second`."""
    edge = first.edges.get(second)
    if edge is not None and edge.distance:
        return edge.distance
    common_channels = set(first.channels).intersection(second.channels)
    return int(first is not second and common_channels <= (edge.exclusive_channels if edge else set()))


def _is_useful(rule: _UsageRule, domains: Sequence[Sequence[int]]) -> bool:
    """Return whether a clique with `domains` contradicts `rule`, or has a bound that one step can encode."""
    if isinstance(rule, MaxDistinct):
        return len(domains) > rule.count
    return (
        len(domains) <= len(set().union(*domains)) <= _MAX_CHANNEL_COUNT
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
