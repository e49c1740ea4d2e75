"""Finds what keeps a cell from leaving a withdrawn channel in time, as far as the own document shows it."""

from collections.abc import Mapping

from chanmesh.model.band_plan import BandPlan
from chanmesh.model.channel_sets import has_channel
from chanmesh.model.document import Cell, Document
from chanmesh.model.plan_schedule import Obstacle
from chanmesh.model.rules import Rule
from chanmesh.model.window import parse_window


class ObstacleFinder:
    """A rule passes an obstacle on: a cell is fixed if the fixed cells leave it no other channel."""

    def __init__(
        self,
        document: Document,
        channels: Mapping[str, int],
        plan: BandPlan,
        start_at: float,
        deadline_at: float | None,
    ) -> None:
        """`channels` has the cells on the air, and `plan` is in force from `start_at`."""
        self._document = document
        self._channels = channels
        self._plan = plan
        self._period = (start_at, deadline_at)
        self._fixed: dict[str, Obstacle] = {}
        for name, cell in document.cells.items():
            if name in channels and (obstacle := self._find_own_obstacle(cell, channels[name])):
                self._fixed[name] = obstacle
        self._spread_obstacles()

    def get_obstacle(self, name: str, target: int | None) -> Obstacle | None:
        if (cell := self._document.cells.get(name)) is None:
            return None
        plan = self._plan
        if (
            target is not None
            and not plan.has_channel(target)
            and not any(map(plan.has_channel, cell.domain))
        ):
            return "no_channel" if cell.locked is None else "locked"
        return "window" if self._is_closed(cell) else self._fixed.get(name)

    def _is_closed(self, cell: Cell) -> bool:
        start_at, deadline_at = self._period
        if cell.window is None or deadline_at is None:
            return False
        window = parse_window(cell.window)
        return not window.is_open(start_at) and window.get_next_opening(start_at) >= deadline_at

    def _find_own_obstacle(self, cell: Cell, channel: int) -> Obstacle | None:
        if not any(each != channel and self._plan.has_channel(each) for each in cell.domain):
            return "no_channel" if cell.locked is None else "locked"
        return "window" if self._is_closed(cell) else None

    def _spread_obstacles(self) -> None:
        rules: dict[str, list[Rule]] = {}
        for rule in self._document.rules.values() if self._fixed else ():
            for name in rule.cells:
                rules.setdefault(name, []).append(rule)
        queue = [name for name in self._fixed if name in rules]
        for fixed in queue:
            for name in dict.fromkeys(each for rule in rules[fixed] for each in rule.cells):
                if (
                    name in self._channels
                    and name not in self._fixed
                    and not self._can_move(name, rules[name])
                ):
                    self._fixed[name] = self._fixed[fixed]
                    queue.append(name)

    def _can_move(self, name: str, rules: list[Rule]) -> bool:
        conflicts = [
            rule.get_conflicts(
                rule.cells.index(name),
                [self._channels[each] if each in self._fixed else None for each in rule.cells],
            )
            for rule in rules
        ]
        return any(
            channel != self._channels[name]
            and self._plan.has_channel(channel)
            and not any(has_channel(each, channel) for each in conflicts)
            for channel in self._document.cells[name].domain
        )
