"""Finds the changes that wait for each other, and may be satisfiable only together."""

from collections.abc import Collection, Iterator, Mapping

from chanmesh.core.options import MAX_RETRY_COUNT

FIRST_RETRY_DELAY_S = 4.0


def find_cycles(dependencies: Mapping[str, Collection[str]]) -> list[tuple[str, ...]]:
    """Return, for each operator on a cycle, the sorted waiting operators that it reaches. Smallest first."""
    cycles = set()
    for start in dependencies:
        stack, reached = [start], set()
        while stack:
            for operator in dependencies[stack.pop()]:
                if operator in dependencies and operator not in reached:
                    reached.add(operator)
                    stack.append(operator)
        if start in reached and len(reached) > 1:
            cycles.add(tuple(sorted(reached)))
    return sorted(cycles, key=lambda cycle: (len(cycle), cycle))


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
