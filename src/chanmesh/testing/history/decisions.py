"""Indexes the leaders' decisions, which say what an epoch has in force where no client could read it."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable

from chanmesh.testing.history.format import Decision, InForce


class DecisionIndex:
    def __init__(self, decisions: Iterable[Decision]) -> None:
        self._terms: dict[int, dict[str, list[tuple[int, InForce | None]]]] = {}
        """For each epoch, the changes of each member under the leader that decided it."""
        self.cold_starts: dict[int, int] = {}
        """For each epoch, the first epoch of the last leader without continuity up to it, or 0."""
        self.revision_times: dict[str, float] = {}
        """For each revision identifier, when it first came into force."""
        self.vote_decisions: dict[str, Decision] = {}
        """For each vote, the decision that committed it."""
        term: dict[str, list[tuple[int, InForce | None]]] = defaultdict(list)
        cold_start = 0
        for decision in decisions:
            cold_start = self.cold_starts[decision.epoch] = decision.epoch if decision.is_cold else cold_start
            term = self._terms[decision.epoch] = defaultdict(list) if decision.is_first else term
            for operator, in_force in decision.members.items():
                term[operator].append((decision.epoch, in_force))
                if in_force:
                    self.revision_times.setdefault(in_force.identifier, decision.at)
                    self.vote_decisions.setdefault(in_force.vote, decision)

    def has_epoch(self, epoch: int) -> bool:
        return epoch in self._terms

    def find_in_force(self, operator: str, epoch: int) -> InForce | None:
        changes = self._terms.get(epoch, {}).get(operator, ())
        index = bisect_right(changes, epoch, key=lambda change: change[0])
        return changes[index - 1][1] if index else None
