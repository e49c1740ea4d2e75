"""With working radios, every cell reaches its target, and none goes off unless it is in a deadlock."""

from collections.abc import Iterator, Mapping
from math import inf

from chanmesh.checkers.problem import get_terms, is_shared
from chanmesh.testing.air.log import AirLog, Cell, Confirmation, Order, Tuning
from chanmesh.testing.air.relations import EpochRelations, Timeline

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


def find_stuck_cells(
    possible: Channels, whole_operators: set[str], timeline: Timeline, index: int
) -> set[Cell]:
    """Return the cells that never reach their targets if no cell goes off."""
    targets, relations = timeline.epochs[index].targets, timeline.relations[index]
    stuck = {cell for cell, target in targets.items() if possible.get(cell) != {target}}
    while True:
        old = {cell: possible.get(cell, set()) - {targets[cell]} for cell in stuck}
        for cell in sorted(stuck):
            group = _find_group(cell, old, targets, relations)
            if cell[0] in whole_operators:
                group.update(each for each in stuck if each[0] == cell[0] and old[each])
            if not any(
                relation.is_violated({member: targets[member], other: channel})
                for relation in relations.constraints.values()
                for member, other in (relation.cells, relation.cells[::-1])
                if member in group
                for channel in old.get(other, ())
            ):
                stuck -= group
                break
        else:
            return stuck


def check_stops(log: AirLog, timeline: Timeline) -> Iterator[str]:
    """It needs agents that never restart, because a restart can leave a claim that no radio was told."""
    told: Channels = {}
    confirmed_epochs: dict[Cell, int] = {}
    confirmed: set[Cell] = set()
    modes: dict[str, str] = {}
    manual_epochs: dict[str, int] = {}
    """For each operator with a hook: the epoch in which the hook replaced a person."""
    for event in log.events:
        if isinstance(event, Tuning) and event.channel is not None:
            told.setdefault(event.cell, set()).add(event.channel)
            confirmed.update(() if event.epoch else (event.cell,))
        elif isinstance(event, Confirmation):
            told[event.cell] = set() if event.channel is None else {event.channel}
            confirmed_epochs[event.cell] = event.epoch
            confirmed.update(() if event.channel is None else (event.cell,))
        elif isinstance(event, Order):
            if modes.get(event.operator, "manual") == "manual" and event.mode != "manual":
                manual_epochs[event.operator] = event.epoch
            modes[event.operator] = event.mode
            for name, channel in event.channels.items():
                told.setdefault((event.operator, name), set()).update(() if channel is None else (channel,))
            stopped = [(event.operator, name) for name, channel in event.channels.items() if channel is None]
            if not stopped:
                continue
            possible = {cell: set(channels) for cell, channels in told.items()}
            for index, epoch in enumerate(timeline.epochs):
                for cell, target in epoch.targets.items():  # A person may use any target.
                    is_recent = index >= timeline.get_index(confirmed_epochs.get(cell, 0))
                    if is_recent and epoch.number <= manual_epochs.get(cell[0], epoch.number):
                        possible.setdefault(cell, set()).add(target)
            whole = {operator for operator, mode in modes.items() if mode == "whole"}
            yield from _check_stop(event, stopped, possible, whole, confirmed, timeline)


def _check_stop(
    order: Order,
    stopped: list[Cell],
    possible: Channels,
    whole: set[str],
    confirmed: set[Cell],
    timeline: Timeline,
) -> Iterator[str]:
    """The deadlock may be that of any epoch since the cell's target changed: no later one recalls a stop."""
    last = timeline.get_index_at(order.time)
    for cell in stopped:
        epochs = timeline.epochs[timeline.get_index(order.epoch) : last + 1]
        if not all(cell in epoch.targets for epoch in epochs):
            continue  # It is removed.
        indexes = range(timeline.get_index(order.epoch), last + 1)
        if cell not in confirmed and any(
            cell in timeline.relations[index].unbound_cells for index in indexes
        ):
            continue  # It has never been confirmed on the air, and lacks consent.
        if not any(cell in find_stuck_cells(possible, whole, timeline, index) for index in indexes):
            yield f"off without a cycle: {'/'.join(cell)} at {order.time}"


def _find_held_cells(log: AirLog, timeline: Timeline) -> set[Cell]:
    """Return the cells that lack consent, and that their agents' stores have never seen on the air."""
    relations, loss_times = timeline.relations[-1], {operator: time for time, operator in sorted(log.losses)}
    bound = {key for key, each in relations.constraints.items() if each.removed_at is None}
    held = relations.unbound_cells.union(
        (operator, constraint["cells"][0])
        for operator, document in log.saved_documents.items()
        for name, constraint in document.get("constraints", {}).items()
        if (operator, name, get_terms(constraint)) not in bound
    )
    for event in log.events:
        if not (isinstance(event, Confirmation) or (isinstance(event, Tuning) and not event.epoch)):
            continue
        if event.channel is not None and event.time > loss_times.get(event.cell[0], -inf):
            held.discard(event.cell)
    return held


def _find_excused_cells(late: set[Cell], log: AirLog, timeline: Timeline) -> list[Cell]:
    """Return the `late` cells that cannot move, and those that may wait for one of them."""
    epoch, constraints = timeline.epochs[-1], timeline.relations[-1].constraints.values()
    excused = [
        (operator, name)
        for operator, name in late
        if epoch.targets.get((operator, name)) in log.withdrawn_channels
        or operator in log.frozen_operators
        or any(is_shared(epoch.documents[operator], name, each) for each in log.frozen_operators)
    ]
    for cell in excused:
        related = {other for each in constraints if cell in each.cells for other in each.cells}
        excused += [each for each in late.difference(excused) if each in related or each[0] == cell[0]]
    return excused


def check_targets(log: AirLog, timeline: Timeline) -> Iterator[str]:
    air = {each.cell: each.channel for each in log.events if isinstance(each, Tuning)}
    targets, held = timeline.epochs[-1].targets, _find_held_cells(log, timeline)
    late = {
        cell
        for cell in {*air, *targets}
        if cell[0] in timeline.epochs[-1].documents
        and air.get(cell) != targets.get(cell)
        and not (air.get(cell) is None and cell in held)
    }
    for cell in sorted(late.difference(_find_excused_cells(late, log, timeline))):
        yield f"no progress: {'/'.join(cell)} is on {air.get(cell)}; expected {targets.get(cell)}"
