"""Decides which running hooks are killed, so that a radio that hangs delays no other cell's stop."""

from collections import Counter
from collections.abc import Collection, Container
from dataclasses import dataclass

from chanmesh.hooks.events import Event
from chanmesh.model.instructions import HookQueue

MIN_STOP_DELAY_S = 5.0
"""A hook that delays a stop is killed after this, or after twice the longest hook that has succeeded."""
_MAX_DOUBLING_COUNT = 64


@dataclass(eq=False, slots=True)
class Hook:
    event: Event
    group_count: int
    started_at: float
    is_killed: bool = False


class HookTimeouts:
    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._counts: Counter[str] = Counter()
        """The consecutive timeouts of each cell. The key "" is for events without a cell."""
        self._min_stop_delay_s = MIN_STOP_DELAY_S
        """It doubles with each hook that is killed for a stop, because the radios may just be slow."""

    def get_timeout_s(self, hook: Hook) -> float:
        count = max(self._counts[name] for name in hook.event.changes or ("",))
        return self._timeout_s * (1 << min(count, _MAX_DOUBLING_COUNT))

    def record_success(self, hook: Hook) -> None:
        self._min_stop_delay_s = MIN_STOP_DELAY_S
        for name in hook.event.changes or ("",):
            del self._counts[name]

    def retain_cells(self, cells: Container[str]) -> None:
        self._counts = Counter(
            {name: count for name, count in self._counts.items() if not name or name in cells}
        )

    def select_overdue_hooks(
        self, hooks: Collection[Hook], queue: HookQueue, is_full: bool, longest_hook_s: float, now: float
    ) -> list[Hook]:
        """`hooks` are in the order of their starts. With `is_full`, no other one can start."""
        stop_delay_s = min(max(self._min_stop_delay_s, 2 * longest_hook_s), self._timeout_s)
        running = [hook for hook in hooks if not hook.is_killed]
        overdue = []
        for hook in running:
            duration_s, changes = now - hook.started_at, hook.event.changes
            # A killed hook is about to free a slot, unless it has a process that cannot be killed.
            takes_slot = (
                is_full and hook is running[0] and (len(running) == len(hooks) or hook.event.run is None)
            )
            delays_stop = (takes_slot and bool(queue.waiting_stops)) or not changes.keys().isdisjoint(
                queue.waiting_stops
            )
            if duration_s >= self.get_timeout_s(hook):
                self._counts.update(list(changes) or [""])
                overdue.append(hook)
            elif takes_slot and queue.has_waiting_run and duration_s >= self._timeout_s:
                overdue.append(hook)
            elif delays_stop and duration_s >= stop_delay_s:
                self._min_stop_delay_s = 2 * stop_delay_s
                overdue.append(hook)
        return overdue
