"""Finds the sets of saved revisions that no proof holds against, and that may therefore commit together.

A proof holds against a set that has all its owners and none of its pending relaxations.
"""

from collections.abc import Callable, Iterable, Iterator

from chanmesh.core.leader import verdicts
from chanmesh.core.leader.rows import ProofRecord

MAX_VISITED_COUNT = 256
"""The sets that one search examines. Their number can be exponential in that of the proofs."""


class CombinationFinder:
    def __init__(self, proofs: Iterable[ProofRecord]) -> None:
        self._owned: dict[str, list[tuple[frozenset[str], dict[str, None]]]] = {}
        """For each owner: the owners and the pending relaxations of its proofs."""
        for proof in proofs:
            owners = verdicts.list_owners(proof)
            clause = (frozenset(owners), dict.fromkeys(sorted(verdicts.list_relaxations(proof))))
            for owner in owners:
                self._owned.setdefault(owner, []).append(clause)

    def _find_relaxations(self, members: tuple[str, ...]) -> dict[str, None] | None:
        """Return the fewest relaxations of a proof that holds against `members`, or None if none holds."""
        names = set(members)
        holding = (
            relaxations
            for name in members
            for owners, relaxations in self._owned.get(name, ())
            if owners <= names and relaxations.keys().isdisjoint(names)
        )
        return min(holding, key=len, default=None)

    def find_combination(self, owner: str, is_eligible: Callable[[str], bool]) -> tuple[str, ...]:
        """Return a sorted set of `owner` and eligible operators that no proof holds against, or ()."""
        stack: list[Iterator[tuple[str, ...]]] = [iter([(owner,)])]
        visited: set[tuple[str, ...]] = set()
        while stack and len(visited) < MAX_VISITED_COUNT:
            if (members := next(stack[-1], None)) is None:
                stack.pop()
            elif members not in visited:
                visited.add(members)
                if (relaxations := self._find_relaxations(members)) is None:
                    return members
                stack.append(_iterate_extensions(members, filter(is_eligible, relaxations)))
        return ()

    def remove_combinable(self, owners: Iterable[str]) -> set[str]:
        """Return `owners` without those that belong to a set which no proof holds against."""
        remaining: set[str] = set()
        combinable: set[str] = set()
        for owner in owners:
            if owner not in combinable:
                combinable.update(self.find_combination(owner, lambda name: name not in remaining))
            if owner not in combinable:
                remaining.add(owner)
        return remaining


def _iterate_extensions(members: tuple[str, ...], names: Iterable[str]) -> Iterator[tuple[str, ...]]:
    return (tuple(sorted((*members, name))) for name in names)
