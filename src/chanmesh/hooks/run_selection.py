"""Selects the groups of the next run, so that one broken radio keeps no other cell waiting."""

from collections.abc import Collection, Container, Iterable, Mapping
from math import inf
from typing import NamedTuple

from chanmesh.backoff import Backoff
from chanmesh.model.clearance import Run, RunOutcome
from chanmesh.model.instructions import HookQueue, HookStatus

FAILURE_BACKOFF = Backoff(1.0, 60.0)

Group = tuple[str, ...]


class _Failure(NamedTuple):
    channel: int | None
    failure_count: int
    """The consecutive failures in hooks that had no other group."""
    retry_at: float


class Dispatch(NamedTuple):
    run: Run | None
    queue: HookQueue


class Selection(NamedTuple):
    groups: tuple[Group, ...]
    waiting: list[str]
    """The cells of the other groups that have not failed."""


def collect_busy_channels(hooks: HookStatus | None) -> dict[str, int | None]:
    running = hooks.running if hooks else ()
    return {cell: channel for hook in running for cell, channel in hook.channels.items()}


class RunSelector:
    def __init__(self) -> None:
        self._failures: dict[str, _Failure] = {}

    def record_outcome(self, cell: str, channel: int | None, outcome: RunOutcome, now: float) -> None:
        failure = self._failures.pop(cell, None)
        count = failure.failure_count if failure else 0
        if outcome == "failed":
            self._failures[cell] = _Failure(channel, count + 1, now + FAILURE_BACKOFF.get_delay_s(count + 1))
        elif outcome == "split":
            self._failures[cell] = _Failure(channel, 0, now)

    def retain_cells(self, cells: Container[str]) -> None:
        self._failures = {cell: each for cell, each in self._failures.items() if cell in cells}

    def get_retry_time(self, now: float) -> float:
        return min((each.retry_at for each in self._failures.values() if each.retry_at > now), default=inf)

    def is_delayed(self, cell: str, now: float) -> bool:
        return cell in self._failures and now < self._failures[cell].retry_at

    def _has_failed(self, group: Iterable[str], channels: Mapping[str, int | None]) -> bool:
        failures = ((self._failures.get(cell), channels[cell]) for cell in group)
        return any(each and each.failure_count and each.channel == channel for each, channel in failures)

    def select_groups(
        self, groups: Collection[Group], channels: Mapping[str, int | None], hooks: HookStatus | None
    ) -> Selection:
        """Stops go first, and retries last.

        A group that has failed shares no hook with another, and a stop shares none with a start.
        """
        if hooks is None:
            return Selection(tuple(groups), [])

        def has_start(group: Group) -> bool:
            return any(channels[cell] is not None for cell in group)

        def compute_priority(group: Group) -> tuple[bool, bool, float]:
            times = (self._failures[cell].retry_at for cell in group if cell in self._failures)
            return self._has_failed(group, channels), has_start(group), min(times, default=inf)

        ordered = sorted(groups, key=compute_priority)
        selected = ordered[: hooks.free_slot_count if hooks.is_per_cell else min(hooks.free_slot_count, 1)]
        if selected and not hooks.is_per_cell and self._failures.keys().isdisjoint(selected[0]):
            similar = (each for each in ordered if has_start(each) == has_start(ordered[0]))
            selected = [each for each in similar if self._failures.keys().isdisjoint(each)]
        others = (each for each in set(ordered).difference(selected) if not self._has_failed(each, channels))
        return Selection(tuple(sorted(selected)), sorted(cell for each in others for cell in each))
