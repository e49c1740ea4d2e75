"""Decides when a detached agent takes part in the search of a batch again."""

from collections import Counter

from chanmesh.backoff import Backoff

_RETURN_BACKOFF = Backoff(1.0, 120.0, 4.0)
"""An agent that reaches the leader but not its peers restarts its neighbours' searches at each return."""


class ReturnSchedule:
    def __init__(self) -> None:
        self.return_counts: Counter[str] = Counter()
        """The agents that have been attached again. They are told of the search, as the members are."""
        self._due_at: dict[str, float] = {}

    def add_operator(self, operator: str, now: float) -> None:
        """`operator` is detached and available, and has left the search."""
        self._due_at.setdefault(operator, now + _RETURN_BACKOFF.get_delay_s(self.return_counts[operator] + 1))

    def remove_operator(self, operator: str) -> None:
        self._due_at.pop(operator, None)

    def take_due(self, now: float) -> list[str]:
        due = [name for name, due_at in self._due_at.items() if now >= due_at]
        for name in due:
            del self._due_at[name]
        self.return_counts.update(due)
        return due
