"""Lists the parts of a group of blocked neighbours, of which one may commit without the rest.

No proof shows which blocked changes need each other. The parts can be too many to try at once, so they take
turns: first those whose changes were saved one after the other, as a planned rotation's are, and then the
smallest.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import chain, filterfalse, islice, takewhile

Group = tuple[str, ...]

MAX_GROUP_SIZE = 8
BATCH_SIZE = 8
BATCH_INTERVAL_S = 4.0
MAX_SKIP_AGE_S = 600.0
"""A component that has changed skips the subgroups whose turn was this recent."""


def _iterate_connected(
    edges: Mapping[str, Collection[str]], group: Group, candidates: list[str], seen: set[str], size: int
) -> Iterator[Group]:
    """Yield once each connected set of `size` that extends `group`, by `candidates` and unseen names."""
    if len(group) == size:
        yield tuple(sorted(group))
        return
    for index, name in enumerate(candidates):
        added = sorted(set(edges[name]) - seen)
        rest = [*candidates[index + 1 :], *added]
        yield from _iterate_connected(edges, (*group, name), rest, seen.union(added), size)


def iterate_subgroups(component: Group, edges: Mapping[str, Collection[str]]) -> Iterator[Group]:
    """Yield the connected proper subsets of `component` with 3 to `MAX_GROUP_SIZE` members."""
    members = set(component)
    edges = {name: members.intersection(edges[name]) for name in component}
    for size in range(3, min(len(component), MAX_GROUP_SIZE + 1)):
        for index, name in enumerate(component):
            yield from _iterate_connected(edges, (), [name], set(component[: index + 1]), size)


def iterate_consecutive(ordered: Group, edges: Mapping[str, Collection[str]]) -> Iterator[Group]:
    """Yield the connected proper subsets that are consecutive in `ordered`, the last ones first."""
    for stop in range(len(ordered), 2, -1):
        for size in range(3, min(stop, len(ordered) - 1, MAX_GROUP_SIZE) + 1):
            names = ordered[stop - size : stop]
            inner = {name: set(names).intersection(edges[name]) for name in names}
            yield from islice(_iterate_connected(inner, (), [names[0]], {names[0]}, size), 1)


@dataclass(slots=True)
class _Turns:
    remaining: Iterator[Group]
    due_at: float
    batch: list[Group] = field(default_factory=list)


class SubgroupScheduler:
    def __init__(self) -> None:
        self._turns: dict[Group, _Turns] = {}
        self._tried_at: dict[Group, float] = {}
        """The time at which each group was last tried, oldest first."""

    @property
    def has_components(self) -> bool:
        return bool(self._turns)

    def list_due(
        self,
        components: Iterable[Group],
        edges: Mapping[str, Collection[str]],
        may_help: Callable[[Group], bool],
        now: float,
        get_save_time: Callable[[str], float] | None = None,
    ) -> list[Group]:
        """Return the subgroups whose turn it is. Each is returned until it is removed, or cannot help."""
        previous, self._turns = self._turns, {}
        for group in list(
            takewhile(lambda each: self._tried_at[each] < now - MAX_SKIP_AGE_S, self._tried_at)
        ):
            del self._tried_at[group]
        for component in (each for each in components if len(each) > 3):
            if (turns := previous.get(component)) is None:
                names = set(component)
                due_times = (each.due_at for key, each in previous.items() if not names.isdisjoint(key))
                ordered = tuple(sorted(component, key=get_save_time)) if get_save_time else ()
                groups = chain(iterate_consecutive(ordered, edges), iterate_subgroups(component, edges))
                untried = filterfalse(self._tried_at.__contains__, groups)
                turns = _Turns(untried, min(due_times, default=now + BATCH_INTERVAL_S))
            self._turns[component] = turns
            if not turns.batch and now >= turns.due_at:
                if not (batch := list(dict.fromkeys(islice(turns.remaining, BATCH_SIZE)))):
                    turns.remaining = self._restart_turns(component, edges)
                    batch = list(islice(turns.remaining, BATCH_SIZE))
                turns.batch, turns.due_at = batch, now + BATCH_INTERVAL_S
            for group in [each for each in turns.batch if not may_help(each)]:
                self.remove_group(group, now)
        return [group for turns in self._turns.values() for group in turns.batch]

    def _restart_turns(self, component: Group, edges: Mapping[str, Collection[str]]) -> Iterator[Group]:
        for group in list(filter(set(component).issuperset, self._tried_at)):
            del self._tried_at[group]
        return iterate_subgroups(component, edges)

    def remove_group(self, group: Group, now: float) -> bool:
        """End the turn of `group`, and return whether it had one."""
        batch = next((turns.batch for turns in self._turns.values() if group in turns.batch), None)
        if batch is not None:
            batch.remove(group)
            self._tried_at.pop(group, None)
            self._tried_at[group] = now
        return batch is not None
