"""P13: no cleared cell starts into a conflict, before its constraints bind, or outside its window."""

from collections.abc import Iterator
from math import inf

from chanmesh.checkers.problem import is_shared
from chanmesh.testing.air.deadlines import is_past_deadline
from chanmesh.testing.air.log import AirLog, Cell, Completion, Confirmation, Order, Tuning
from chanmesh.testing.air.relations import Relation, Timeline, find_saved_cells

MAX_ORDER_DELAY_S = 8.0
"""An agent may give an order this long after the answer that showed its links to be current."""


def _format_cell(cell: Cell) -> str:
    return "/".join(cell)


def check_safety(log: AirLog, timeline: Timeline) -> Iterator[str]:
    tunings: dict[Cell, Tuning] = {}
    aired: set[Cell] = set()
    ordered_at: dict[tuple[Cell, int], float] = {}
    # A radio on its `current` was there before any other event of the same instant.
    for event in sorted(log.events, key=lambda each: (each.time, each.epoch > 0)):
        if isinstance(event, Tuning):
            if event.is_cleared and event.channel is not None:
                order_time = ordered_at.get((event.cell, event.epoch), -inf)
                yield from _check_start(event, order_time, tunings, timeline, log)
                unbound = timeline.relations[timeline.get_index(event.epoch)].unbound_cells
                if event.cell in unbound and event.cell not in aired:
                    yield f"unbound: {_format_cell(event.cell)} first starts at {event.time} without consent"
            tunings[event.cell] = event
            aired.update(() if event.channel is None else (event.cell,))
        elif isinstance(event, Order):
            for name in event.channels:
                ordered_at.setdefault(((event.operator, name), event.epoch), event.time)
            yield from _check_order(event, tunings, timeline, log)
            yield from _check_saved_entries(event, aired, timeline, log)
        elif isinstance(event, Completion):
            yield from _check_rules(event, tunings, timeline)


def _is_unshared(start: Tuning, relation: Relation, since: float, log: AirLog) -> bool:
    """Return whether a document that was saved at some time from `since` to `start` lacks the link."""
    (operator, name), peer = start.cell, relation.cells[relation.cells[0] == start.cell][0]
    saves = [each for each in log.saves.get(operator, ()) if each[0] <= start.time]
    superseded_count = max(sum(time < since for time, _ in saves) - 1, 0) if log.has_save_times else 0
    return any(not is_shared(saved, name, peer) for _, saved in saves[superseded_count:])


def _check_start(
    start: Tuning, ordered_at: float, tunings: dict[Cell, Tuning], timeline: Timeline, log: AirLog
) -> Iterator[str]:
    """A constraint counts if it has bound or been deferred since the order, even unknown to its agent."""
    first = max(timeline.get_index(start.epoch), timeline.get_index_at(ordered_at - MAX_ORDER_DELAY_S))
    later = timeline.relations[first : timeline.get_index_at(start.time) + 1]
    relations = timeline.relations[first]
    for key, relation in (relations.constraints | relations.deferred).items():
        if start.cell not in relation.cells:
            continue
        if not all(key in each.constraints or key in each.deferred for each in later):
            continue
        if key in relations.deferred and _is_unshared(start, relation, timeline.epochs[first].time, log):
            continue
        operators, removed_at = [operator for operator, _ in relation.cells], relation.removed_at or inf
        owner = operators[relation.cells[0] == start.cell]
        if any(name == owner and removed_at <= time <= start.time for time, name in log.losses):
            continue  # Only that store had the removed cell.
        if any(log.excluded_from.get(name, inf) <= start.time for name in operators):
            continue
        other = tunings.get(relation.cells[relation.cells[0] == start.cell])
        if other is None or (not other.is_cleared and other.epoch > start.epoch):
            continue  # That operator has followed a later epoch without waiting, so the conflict is its own.
        if relation.is_violated({start.cell: start.channel, other.cell: other.channel}):
            yield (
                f"conflict: {_format_cell(start.cell)} starts on {start.channel} at {start.time} for epoch "
                f"{start.epoch}, against {relation.name}: {_format_cell(other.cell)} is on {other.channel}"
            )


def _collect_unconfirmed_channels(cell: Cell, order: Order, timeline: Timeline, log: AirLog) -> set[int]:
    """Return the channels that `cell` may be on at `order`, given the last confirmation in its store."""
    events = [
        each
        for each in log.events
        if isinstance(each, Tuning | Confirmation) and each.cell == cell and each.time <= order.time
    ]
    has_loss = any(name == order.operator and time <= order.time for time, name in log.losses)
    confirmations = [each for each in events if isinstance(each, Confirmation) and not has_loss]
    since, epoch = (confirmations[-1].time, confirmations[-1].epoch) if confirmations else (-inf, 0)
    channels = {each.channel for each in events if each.time >= since}
    epochs = timeline.epochs[max(timeline.get_index(epoch), 0) : timeline.get_index(order.epoch) + 1]
    channels.update(each.targets.get(cell) for each in epochs)
    return {channel for channel in channels if channel is not None}


def _check_order(order: Order, tunings: dict[Cell, Tuning], timeline: Timeline, log: AirLog) -> Iterator[str]:
    targets = timeline.epochs[timeline.get_index(order.epoch)].targets
    for name, channel in order.channels.items():
        if channel is not None and channel != targets.get((order.operator, name)):
            yield f"mixed epochs: {order.operator}/{name} is told {channel}, which epoch {order.epoch} lacks"
    for name in order.closed_cells.intersection(order.channels):
        last, cell = tunings.get((order.operator, name)), (order.operator, name)
        if order.channels[name] is None and is_past_deadline(
            log, _collect_unconfirmed_channels(cell, order, timeline, log), order.time
        ):
            continue  # A deadline does not wait for the window.
        is_moved = last is not None and last.channel not in (None, order.channels[name])
        if is_moved and (order.operator, name) in timeline.epochs[timeline.get_index_at(order.time)].targets:
            yield f"window: {order.operator}/{name} is told {order.channels[name]} at {order.time}"


def _check_saved_entries(order: Order, aired: set[Cell], timeline: Timeline, log: AirLog) -> Iterator[str]:
    """A first start waits for the saved entries that name the cell, in any save that the agent may hold."""
    in_force = timeline.epochs[timeline.get_index(order.epoch)].documents.get(order.operator, {"cells": {}})
    started = {
        (order.operator, name)
        for name, channel in order.channels.items()
        if channel is not None and in_force["cells"].get(name, {}).get("current") is None
    }
    if not (log.has_save_times and (cells := started - aired)):
        return
    saves = [each for each in log.saves.get(order.operator, ()) if each[0] <= order.time]
    # A save at the time of the order may follow it, and a lost store may hold any earlier one.
    known_count = sum(time < order.time for time, _ in saves)
    since = saves[known_count - 1][0] if known_count else -inf
    if not known_count or any(
        name == order.operator and since <= at <= order.time for at, name in log.losses
    ):
        return
    for _, saved in saves[known_count - 1 :]:
        cells &= find_saved_cells(order.operator, saved, timeline, timeline.get_index(order.epoch))
    for cell in sorted(cells):
        yield f"saved entry: {_format_cell(cell)} first starts at {order.time}, before its save binds"


def _check_rules(run: Completion, tunings: dict[Cell, Tuning], timeline: Timeline) -> Iterator[str]:
    """A rule counts if the run has started one of its cells, and no later order has moved another."""
    for rule in timeline.relations[timeline.get_index(run.epoch)].rules:
        on_air = [
            tunings[cell] for cell in rule.cells if cell in tunings and tunings[cell].channel is not None
        ]
        is_started = any(each.cell[0] == run.operator and each.cell[1] in run.cells for each in on_air)
        is_current = all(each.epoch <= run.epoch for each in on_air)
        if is_started and is_current and rule.is_violated({each.cell: each.channel for each in on_air}):
            yield f"own rule: the run of {run.cells} that ends at {run.time} violates {rule.name}"
