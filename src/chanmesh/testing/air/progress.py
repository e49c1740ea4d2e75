"""With working radios, every cell reaches its target, and none goes off without a cycle."""

from collections.abc import Iterator, Mapping
from itertools import pairwise
from math import inf

from chanmesh.checkers.problem import CONFLICT, is_shared
from chanmesh.testing.air.deadlines import is_past_deadline
from chanmesh.testing.air.log import AirLog, Cell, Confirmation, Order, Tuning
from chanmesh.testing.air.relations import EpochRelations, Timeline, find_unbound_cells
from chanmesh.testing.air.safety import MAX_ORDER_DELAY_S

Channels = dict[Cell, set[int]]


def _find_group(
    cell: Cell, old: Channels, targets: Mapping[Cell, int], relations: EpochRelations
) -> set[Cell]:
    """Return the cells that the own rules make retune with `cell`. `old` has their other channels."""
    group = [cell]
    for member in group:
        for rule in (each for each in relations.rules if member in each.cells):
            is_pairwise = rule.definition["type"] == "separation"
            group += [
                other
                for other in rule.cells
                if other not in group
                and any(
                    not is_pairwise or rule.is_violated({member: targets[member], other: channel})
                    for channel in old.get(other, ())
                )
            ]
    return set(group)


def _is_on_cycle(start: Cell, possible: Channels, timeline: Timeline, index: int) -> bool:
    """Return whether `start` waits for a cell that waits for it, directly or not."""
    targets, relations = timeline.epochs[index].targets, timeline.relations[index]
    old = {cell: possible.get(cell, set()) - {target} for cell, target in targets.items()}
    reached = [start]
    for cell in reached:
        group = _find_group(cell, old, targets, relations)
        blockers = {
            other
            for relation in relations.constraints.values()
            for member, other in (relation.cells, relation.cells[::-1])
            if member in group
            and any(
                relation.is_violated({member: targets[member], other: each}) for each in old.get(other, ())
            )
        }
        if start in blockers:
            return True
        reached += blockers.difference(reached)
    return False


def _find_renamed_cells(timeline: Timeline) -> set[Cell]:
    """Return the cells that an epoch adds with the `current` of one that it removes. They count as new."""
    renamed: set[Cell] = set()
    for earlier, later in pairwise(timeline.epochs):
        for operator in earlier.documents.keys() & later.documents.keys():
            old, new = earlier.documents[operator]["cells"], later.documents[operator]["cells"]
            currents = {old[name].get("current") for name in old.keys() - new.keys()}
            added = new.keys() - old.keys()
            renamed.update((operator, name) for name in added if new[name].get("current") in currents)
    return renamed


def _is_removal_confirmed(event: Confirmation, timeline: Timeline) -> bool:
    return (
        event.channel is None and event.cell not in timeline.epochs[timeline.get_index(event.epoch)].targets
    )


class StopChecker:
    """Checks the cells that went off.

    It needs agents that never restart, because a restart can leave a claim that no radio was told.
    """

    def __init__(self, log: AirLog, timeline: Timeline) -> None:
        self._log = log
        self._timeline = timeline
        self._told: Channels = {}
        """The channels that each cell was on or was told, since it was last confirmed or told to go off."""
        self._reset_epochs: dict[Cell, int] = {}
        """The epoch of that confirmation or order."""
        self._confirmed: set[Cell] = set()
        self._stopping: Channels = {}
        """For each cell whose last order is an unconfirmed stop: its possible channels before that stop."""
        self._hook_epochs: dict[str, int] = {}
        """For each operator with a hook: the epoch in which the hook first asked for a run."""

    def check_log(self) -> Iterator[str]:
        renamed = _find_renamed_cells(self._timeline)
        for event in self._log.events:
            if isinstance(event, Order):
                yield from self._check_order(event)
            elif isinstance(event, Confirmation):
                self._reset_cell(event.cell, event.channel, event.epoch)
                self._stopping.pop(event.cell, None)
                if _is_removal_confirmed(event, self._timeline):
                    self._confirmed.discard(event.cell)
            elif isinstance(event, Tuning) and not event.epoch:
                self._reset_cell(event.cell, event.channel, 0)
                self._confirmed -= renamed & {event.cell}

    def _reset_cell(self, cell: Cell, channel: int | None, epoch: int) -> None:
        self._told[cell], self._reset_epochs[cell] = set() if channel is None else {channel}, epoch
        self._confirmed.update(() if channel is None else (cell,))

    def _check_order(self, order: Order) -> Iterator[str]:
        if order.mode != "manual":
            self._hook_epochs.setdefault(order.operator, order.epoch)
        cells = {(order.operator, name): channel for name, channel in order.channels.items()}
        for cell in (cell for cell, channel in cells.items() if channel is None):
            possible = self._collect_possible_channels()
            first = self._timeline.get_index(order.epoch)
            if cell in self._stopping:  # An old epoch excuses no late repetition.
                first = max(first, self._timeline.get_index_at(order.time - MAX_ORDER_DELAY_S))
            possible.setdefault(cell, set()).update(self._stopping.get(cell, ()))
            self._stopping[cell] = possible[cell]
            if not self._is_stop_needed(cell, order, possible, first):
                yield f"off without a cycle: {'/'.join(cell)} at {order.time}"
        for cell, channel in cells.items():
            if channel is None:
                self._reset_cell(
                    cell, None, self._timeline.epochs[self._timeline.get_index_at(order.time)].number
                )
            else:
                self._stopping.pop(cell, None)
                self._told.setdefault(cell, set()).add(channel)

    def _collect_possible_channels(self) -> Channels:
        """Until its operator has a hook, a cell may be on any of its targets."""
        possible = {cell: set(channels) for cell, channels in self._told.items()}
        for index, epoch in enumerate(self._timeline.epochs):
            for cell, target in epoch.targets.items():
                is_recent = index >= self._timeline.get_index(self._reset_epochs.get(cell, 0))
                if is_recent and epoch.number <= self._hook_epochs.get(cell[0], epoch.number):
                    possible.setdefault(cell, set()).add(target)
        return possible

    def _is_stop_needed(self, cell: Cell, order: Order, possible: Channels, first: int) -> bool:
        """The reason may be that of any epoch from the index `first` on, because no later one recalls it."""
        timeline = self._timeline
        withdrawn = {channel for time, each in self._log.band_plans if time <= order.time for channel in each}
        return is_past_deadline(self._log, possible.get(cell, set()), order.time) or any(
            cell not in timeline.epochs[index].targets
            or (
                cell not in self._confirmed
                and cell in find_unbound_cells(self._log, timeline, index, order.time)
            )
            or (cell not in self._confirmed and timeline.epochs[index].targets[cell] in withdrawn)
            or _is_on_cycle(cell, possible, timeline, index)
            for index in range(first, timeline.get_index_at(order.time) + 1)
        )


def _find_held_cells(log: AirLog, timeline: Timeline) -> set[Cell]:
    """Return the cells that lack consent, and that their agents' stores have never seen on the air.

    A removed cell that is confirmed off is new when it is added again.
    """
    loss_times = {operator: time for time, operator in sorted(log.losses)}
    renamed, seen = _find_renamed_cells(timeline), set()
    for event in log.events:
        is_initial = isinstance(event, Tuning) and not event.epoch and event.cell not in renamed
        if not isinstance(event, Confirmation | Tuning) or (isinstance(event, Tuning) and not is_initial):
            continue
        if event.channel is not None and event.time > loss_times.get(event.cell[0], -inf):
            seen.add(event.cell)
        elif isinstance(event, Confirmation) and _is_removal_confirmed(event, timeline):
            seen.discard(event.cell)
    return find_unbound_cells(log, timeline, -1, inf) - seen


def _find_unconfirmed_cells(log: AirLog) -> set[Cell]:
    """Return the cells with no confirmation after their last order. They still claim their old channels."""
    cells: set[Cell] = set()
    for event in log.events:
        if isinstance(event, Order):
            cells.update((event.operator, name) for name in event.channels)
        elif isinstance(event, Confirmation):
            cells.discard(event.cell)
    return cells


def _find_excused_cells(late: set[Cell], log: AirLog, timeline: Timeline) -> list[Cell]:
    """Return the `late` or unconfirmed cells that cannot move, and those that may wait for one of them."""
    unsettled = late | _find_unconfirmed_cells(log)
    epoch, constraints = timeline.epochs[-1], timeline.relations[-1].constraints.values()
    excused = [
        (operator, name)
        for operator, name in late
        if operator in log.frozen_operators
        or any(is_shared(epoch.documents[operator], name, each) for each in log.frozen_operators)
    ]
    # The cut-over leaves the cells of a conflict without a solution observed.
    relations = (*constraints, *timeline.relations[-1].rules)
    conflicting = {cell for each in relations if CONFLICT in each.definition for cell in each.cells}
    excused += [
        (operator, name)
        for operator, name in late & conflicting
        if "observed" in epoch.documents[operator]["cells"].get(name, {})
    ]
    completed = epoch.documents | epoch.completed
    excused += [cell for cell in unsettled if epoch.targets.get(cell) in log.withdrawn_channels]
    excused += [
        (operator, name)
        for link in epoch.deferred
        for operator, peer in (link, link[::-1])
        for _, saved in log.saves.get(operator, [])[-1:]
        for name in saved["cells"]
        if (operator, name) in unsettled and is_shared(saved, name, peer)
        if operator in completed and is_shared(completed[operator], name, peer)
    ]
    for cell in excused:
        related = {other for each in constraints if cell in each.cells for other in each.cells}
        related.update(
            other for each in timeline.relations[-1].rules if cell in each.cells for other in each.cells
        )
        excused += sorted(related & unsettled.difference(excused))
    return excused


def check_targets(log: AirLog, timeline: Timeline) -> Iterator[str]:
    air = {each.cell: each.channel for each in log.events if isinstance(each, Tuning)}
    targets, held = timeline.epochs[-1].targets, _find_held_cells(log, timeline)
    # A held cell that no agent has told anything stays on its `current`.
    ordered = {
        (each.operator, name) for each in log.events if isinstance(each, Order) for name in each.channels
    }
    currents = {
        (operator, name): cell.get("current")
        for operator, saves in log.saves.items()
        for _, saved in saves[-1:]
        for name, cell in saved["cells"].items()
    }
    targets = {cell: currents[cell] for cell in (currents.keys() & air.keys()) - ordered} | targets
    late = {
        cell
        for cell in {*air, *targets}
        if cell[0] in timeline.epochs[-1].documents
        and air.get(cell) != targets.get(cell)
        and not (air.get(cell) is None and cell in held)
    }
    for cell in sorted(late.difference(_find_excused_cells(late, log, timeline))):
        yield f"no progress: {'/'.join(cell)} is on {air.get(cell)}; expected {targets.get(cell)}"
