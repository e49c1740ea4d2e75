"""Finds the changes that wait for each other, and may be satisfiable only together."""

from collections.abc import Collection, Iterator, Mapping

from chanmesh.core.options import MAX_RETRY_COUNT

FIRST_RETRY_DELAY_S = 4.0


def find_cycles(dependencies: Mapping[str, Collection[str]]) -> list[tuple[str, ...]]:
    """Return the strongly connected components of several operators, each sorted (Kosaraju's algorithm)."""
    dependents: dict[str, list[str]] = {operator: [] for operator in dependencies}
    for operator, needed in dependencies.items():
        for other in dependents.keys() & set(needed):
            dependents[other].append(operator)
    unvisited, unassigned = set(dependencies), set(dependencies)
    order = [each for start in dependencies for each in _iterate_postorder(dependencies, start, unvisited)]
    components = (sorted(_iterate_postorder(dependents, start, unassigned)) for start in reversed(order))
    return [tuple(component) for component in components if len(component) > 1]


def _iterate_postorder(
    edges: Mapping[str, Collection[str]], start: str, unvisited: set[str]
) -> Iterator[str]:
    """Yield the operators in `unvisited` that `start` reaches, and remove them from it."""
    stack = [(start, iter(edges[start]))] if start in unvisited else []
    unvisited.discard(start)
    while stack:
        if (successor := next(filter(unvisited.__contains__, stack[-1][1]), None)) is None:
            yield stack.pop()[0]
        else:
            unvisited.remove(successor)
            stack.append((successor, iter(edges[successor])))


class JointSchedule:
    """Backs off from a set of changes whose joint attempts keep ending without a verdict."""

    def __init__(self) -> None:
        self._retries: dict[tuple[str, ...], tuple[int, float]] = {}

    def iterate_due(
        self, cycles: list[tuple[str, ...]], busy: set[str], now: float
    ) -> Iterator[tuple[tuple[str, ...], int]]:
        """Yield (initiators, retry count) for disjoint `cycles` that have no operator in `busy`."""
        longest_s = FIRST_RETRY_DELAY_S * (1 << MAX_RETRY_COUNT)
        self._retries = {key: retry for key, retry in self._retries.items() if now < retry[1] + 4 * longest_s}
        for cycle in cycles:
            retry_count, due_at = self._retries.get(cycle, (0, now))
            if now >= due_at and busy.isdisjoint(cycle):
                busy.update(cycle)
                due_at = now + FIRST_RETRY_DELAY_S * (1 << retry_count)
                self._retries[cycle] = (min(retry_count + 1, MAX_RETRY_COUNT), due_at)
                yield cycle, retry_count

    def reset_backoff(self, initiators: tuple[str, ...]) -> None:
        self._retries.pop(initiators, None)
