"""Divides the *parts* of a remainder, such as saves or deferred links, into groups that are tried separately.

Parts that have not failed are tried together. If such an attempt fails, and no proof says which part is the
cause, the parts in a conflict are separated from the others, or else the group is halved. One part that
cannot commit therefore delays n others by about 2 log n attempts at most.
"""

from collections.abc import Collection, Iterator, Set
from dataclasses import dataclass, field
from math import inf
from typing import Any, Protocol

from chanmesh.core.agent.retry import RetryState
from chanmesh.wire.control import Revision

Part = Any
"""A source has parts of one type, which is hashable and ordered."""
Conflicts = Collection[tuple[str, str]]
"""The (peer, own cell) of each constraint that the channels at the start of an attempt have violated."""


class GoalSource(Protocol):
    def build_goal(self, parts: frozenset[Part]) -> Revision | None:
        """Return the revision that puts `parts` into force, or None if it is refuted or changes nothing."""

    def find_suspects(self, parts: frozenset[Part], conflicts: Conflicts) -> frozenset[Part]:
        """Return those of `parts` that take part in `conflicts`."""


@dataclass(eq=False, slots=True)
class Group:
    parts: frozenset[Part] = frozenset()
    retry: RetryState = field(default_factory=RetryState)
    yield_count: int = 0
    attempt_count: int = 0
    """The attempts at `tried_parts`."""
    tried_parts: frozenset[Part] | None = None
    waiting_since: float = inf
    """Since when it is due, and waits for other attempts."""

    @property
    def due_at(self) -> float:
        """Other parts than those of the last attempt wait for no backoff."""
        return self.retry.retry_at if self.tried_parts == self.parts else -inf

    @property
    def is_blocked(self) -> bool:
        return self.retry.is_blocked and self.tried_parts == self.parts

    def reset_retries(self) -> None:
        self.retry, self.yield_count, self.attempt_count, self.tried_parts = RetryState(), 0, 0, None


class GroupTable:
    def __init__(self, source: GoalSource) -> None:
        self.source = source
        self.fresh = Group()
        """The parts that are in no other group."""
        self.separated: list[Group] = []
        """In the order of their turns."""
        self.union = Group()
        """All parts, since those of different groups may have a solution only together."""
        self.singles: dict[Part, Group] = {}
        """The parts that a proof may use. Each is tried alone, and none is in `union`."""

    def update_parts(self, parts: frozenset[Part], single_parts: Collection[Part] = ()) -> None:
        if self.singles or single_parts:
            self.singles = {each: self.singles.get(each) or Group(frozenset([each])) for each in single_parts}
        if parts == self.union.parts:
            return
        self.union.parts = self.union.tried_parts = parts
        for group in self.separated:
            group.parts &= parts
        self._remove_groups([each for each in self.separated if not each.parts])

    def _remove_groups(self, groups: Collection[Group]) -> None:
        removed = set(groups)
        self.separated = [each for each in self.separated if each not in removed]
        self.fresh.parts = self.union.parts.difference(*(each.parts for each in self.separated))
        if not self.separated:
            self.union.retry = RetryState()

    def merge_blocked(self, peer: str) -> bool:
        """Make the parts that `peer` has blocked fresh again. Return whether there were any."""
        if groups := [each for each in self.separated if peer in each.retry.waiting_for]:
            self._remove_groups(groups)
            self.fresh.reset_retries()
        return bool(groups)

    def separate_parts(self, group: Group, parts: Set[Part]) -> Group:
        """Move those of `parts` that `group` still has to a new group, and return that."""
        added = Group(group.parts & parts, RetryState(retry_count=group.retry.retry_count))
        if added.parts:
            group.parts -= added.parts
            self.separated = [each for each in (*self.separated, added) if each.parts]
        return added

    def split_group(self, group: Group, parts: frozenset[Part], conflicts: Conflicts) -> None:
        """An attempt at `parts` of `group` has failed without a proof. They are at least two."""
        suspects = self.source.find_suspects(parts, conflicts)
        if not suspects or suspects == parts:
            suspects = frozenset(sorted(parts)[len(parts) // 2 :])
        self.separate_parts(group, parts - suspects)
        self.separate_parts(group, suspects)

    def end_turn(self, group: Group) -> None:
        if group in self.separated:
            self.separated = [*(each for each in self.separated if each is not group), group]

    def iterate_groups(self) -> Iterator[Group]:
        """Yield the groups that have parts, without `union`."""
        if self.fresh.parts:
            yield self.fresh
        yield from self.separated
        yield from self.singles.values()

    @property
    def is_divided(self) -> bool:
        return len(self.separated) + bool(self.fresh.parts) > 1
