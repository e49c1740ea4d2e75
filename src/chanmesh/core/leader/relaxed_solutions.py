"""The solutions of relaxed attempts that do not fit a fixed member. None of it is durable.

While one holds, another relaxed search cannot refute its revisions, and would only disclose further values.
"""

from collections.abc import Callable
from typing import NamedTuple

from chanmesh.wire.control import Revision


class RelaxedSolution(NamedTuple):
    revisions: dict[str, Revision]
    """The revision of each initiator."""
    is_current: Callable[[], bool]


class RelaxedSolutionTable:
    def __init__(self) -> None:
        self._solutions: dict[str, list[RelaxedSolution]] = {}
        """The solutions, keyed by the least name of their initiators."""

    def add_solution(self, solution: RelaxedSolution) -> None:
        first = min(solution.revisions, default="")
        others = [each for each in self._prune_solutions(first) if each.revisions != solution.revisions]
        self._solutions[first] = [*others, solution]

    def list_solved_revisions(self, operator: str) -> tuple[Revision, ...]:
        """Return the revisions for which `operator` needs no relaxed attempt of its own."""
        solutions = self._prune_solutions(operator)
        return tuple(each.revisions[operator] for each in solutions if len(each.revisions) == 1)

    def has_solution(self, revision_numbers: dict[str, int]) -> bool:
        return any(
            {name: revision.number for name, revision in each.revisions.items()} == revision_numbers
            for each in self._prune_solutions(min(revision_numbers))
        )

    def _prune_solutions(self, operator: str) -> list[RelaxedSolution]:
        """Delete the outdated solutions under `operator`, and return the others."""
        if solutions := [each for each in self._solutions.pop(operator, ()) if each.is_current()]:
            self._solutions[operator] = solutions
        return solutions
