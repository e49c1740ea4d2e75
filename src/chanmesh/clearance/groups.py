"""Which own cells must retune in one run, so that no completed run violates an own rule."""

from collections.abc import Collection, Iterable, Iterator, Mapping

from chanmesh.clearance.rows import Coupling
from chanmesh.model.rules import Rule, Separation


def list_couplings(rules: Mapping[str, Rule]) -> Iterator[Coupling]:
    for rule in rules.values():
        yield Coupling(rule.cells, rule.distance if isinstance(rule, Separation) else None)


def _is_in_way(stale: set[int] | None, target: int, distance: int | None) -> bool:
    return stale is None or distance is None or any(abs(each - target) < distance for each in stale)


class Groups:
    """A cell *needs* another if it cannot take its target while that one is on an old channel."""

    def __init__(
        self,
        targets: Mapping[str, int],
        stale: Mapping[str, set[int] | None],
        couplings: Iterable[Coupling],
    ) -> None:
        """`targets` has the cells that have yet to start, and `stale` the old channels, or None for any."""
        self._needs: dict[str, set[str]] = {}
        for coupling in couplings if stale else ():
            others = [cell for cell in coupling.cells if cell in stale]
            for cell in filter(targets.__contains__, coupling.cells) if others else ():
                self._needs.setdefault(cell, set()).update(
                    each for each in others if _is_in_way(stale[each], targets[cell], coupling.distance)
                )
        self._groups: dict[str, frozenset[str]] = {}

    def get_group(self, cell: str) -> frozenset[str]:
        """Return `cell` with all cells that it needs, directly or not."""
        if cell not in self._groups:
            self._groups[cell] = frozenset(_find_reachable(cell, self._needs))
        return self._groups[cell]

    def split_run(self, cells: Collection[str]) -> tuple[tuple[str, ...], ...]:
        """Partition `cells` into sets of which none needs a cell of another."""
        edges: dict[str, set[str]] = {cell: set() for cell in cells}
        for cell in cells:
            for other in self._needs.get(cell, set()).intersection(edges):
                edges[cell].add(other)
                edges[other].add(cell)
        parts: list[tuple[str, ...]] = []
        assigned: set[str] = set()
        for cell in sorted(cells):
            if cell not in assigned:
                parts.append(tuple(sorted(_find_reachable(cell, edges))))
                assigned.update(parts[-1])
        return tuple(parts)


def _find_reachable(start: str, edges: Mapping[str, set[str]]) -> set[str]:
    reached, stack = {start}, [start]
    while stack:
        added = edges.get(stack.pop(), set()) - reached
        reached |= added
        stack += added
    return reached
