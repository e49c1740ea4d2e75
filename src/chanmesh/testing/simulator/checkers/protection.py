"""P12: channels that an operator was told to use stay its own, and protected, whatever is lost.

A lock holds from its acknowledgement on, and no cell moves onto a channel that the band plan lacks.
"""

from collections.abc import Iterator
from itertools import pairwise
from math import inf

from chanmesh.checkers.problem import SUPERSEDED, JsonObject, build_problem, is_satisfied
from chanmesh.testing.simulator.fault_model import has_undetectable_fault, list_binding_saves
from chanmesh.testing.simulator.history import MAX_TRANSACTION_S, Epoch, History, OperatorState, Read

Constraints = dict[tuple[str, str], tuple[str, bool]]
"""(declarer, name) of each constraint that binds on a link, to one end's cell and whether it holds."""


def check_protection(history: History) -> Iterator[str]:
    yield from _check_told_channels(history)
    for epoch in history.epochs:
        if epoch.history_id:  # Until a registry fault, P1 covers every member's state.
            yield from _check_results(history, epoch)
    for previous, epoch in pairwise(history.epochs):
        for operator in epoch.committed:
            states = history.list_current_states(operator, previous)
            yield from _check_moves(history, epoch, operator, states)
            yield from _check_locks(history, epoch, operator, states)
            yield from _check_band_plan(history, epoch, operator, states)


def _evaluate_link(document: JsonObject, channels: dict[str, int], other: OperatorState) -> Constraints:
    operator, problem = document["operator"], build_problem([document, other.revision.document])
    values = [(channels if name == operator else other.channels).get(cell) for name, cell in problem.cells]
    constraints: Constraints = {}
    for declarer, entry, cells, definition in problem.relations:
        if entry.startswith("constraints."):
            pair = [value for index in cells if (value := values[index]) is not None]
            cell = problem.cells[cells[declarer != operator]][1]
            constraints[declarer, entry.removeprefix("constraints.")] = (
                cell,
                len(pair) < 2 or is_satisfied(definition, pair),
            )
    return constraints


def _list_told_states(history: History, operator: str, epoch: Epoch) -> list[OperatorState]:
    """Return the states that `operator` may have in `epoch`, unless it may have none."""
    states = history.list_current_states(operator, epoch)
    if not states or history.was_revoked(operator, states[-1].epoch.time, epoch.time):
        return []
    return states if history.is_final(operator, states[-1], epoch) else []


def _check_told_channels(history: History) -> Iterator[str]:
    """Only a lost disk or a revocation takes the channels out of a member's results."""
    told: dict[str, Read] = {}
    for read in history.reads:
        operator = read.result.operator
        if read.result.channels is not None:
            told[operator] = read
        elif operator in told:
            decided = history.find_last_epoch(told[operator].started_at)
            since = decided.time if decided else 0.0
            is_frozen = any(since <= time <= read.ended_at for time in history.freezes.get(operator, ()))
            if not (
                is_frozen
                or history.was_revoked(operator, since, read.ended_at)
                or history.was_disk_lost(operator, told[operator].ended_at, read.ended_at)
            ):
                yield f"{read.result} has no channels, after {told[operator].result}"


def _check_results(history: History, epoch: Epoch) -> Iterator[str]:
    """A result lists each neighbour whose state from before a registry fault conflicts with it."""
    for operator in history.saves:
        states = _list_told_states(history, operator, epoch)
        if not states or (states[0].epoch.history_id == epoch.history_id and operator in epoch.in_force):
            continue
        if has_undetectable_fault(history, operator, states[-1].epoch.time, epoch.time):
            continue
        for neighbour, revision in epoch.in_force.items():
            for result in history.results.get((neighbour, epoch.number), ())[:1]:
                if neighbour == operator or not result.channels or operator in result.unverified:
                    continue
                listed = {
                    tuple(name.split("/")) if "/" in name else (neighbour, name) for name in result.excluded
                }
                links = [_evaluate_link(revision.document, result.channels, state) for state in states]
                conflicts = [
                    [key for key, (_, holds) in each.items() if not holds and key not in listed]
                    for each in links
                ]
                if all(conflicts):
                    yield f"{result} does not protect the channels that {operator} was told: {conflicts[-1]}"


def _check_moves(history: History, epoch: Epoch, operator: str, states: list[OperatorState]) -> Iterator[str]:
    """No listing excuses a move into a conflict, under a constraint that bound before and is still saved."""
    revision, channels = epoch.in_force[operator], epoch.committed[operator]
    if not states or not history.is_final(operator, states[-1], epoch):
        return
    if history.was_revoked(operator, states[-1].epoch.time, epoch.time):
        return
    saves = history.saves[operator][states[-1].revision.save_index : revision.save_index + 1]
    may_defer = any(save.request and save.request.defers_offline for save in saves)
    document = revision.document if may_defer else history.get_completed_document(operator, revision)
    document = document | {SUPERSEDED: revision.document[SUPERSEDED]}
    for peer in sorted(history.saves.keys() - epoch.committed.keys()):
        peer_states = _list_told_states(history, peer, epoch)
        conflicts = [
            [
                key
                for key, (cell, holds) in _evaluate_link(document, channels, other).items()
                if not holds
                and cell in before
                and state.channels.get(cell) != channels[cell]
                and key in before[cell]
            ]
            for other in peer_states
            for state in states
            for before in [_index_by_cell(_evaluate_link(state.revision.document, state.channels, other))]
        ]
        if conflicts and all(conflicts):
            since = min(states[-1].epoch.time, peer_states[-1].epoch.time)
            if not any(has_undetectable_fault(history, name, since, epoch.time) for name in (operator, peer)):
                yield f"epoch {epoch.number} moves {operator} onto the channels of {peer}: {conflicts[-1]}"


def _index_by_cell(constraints: Constraints) -> dict[str, set[tuple[str, str]]]:
    """Return the constraints that hold, by the first member's cell."""
    keys: dict[str, set[tuple[str, str]]] = {}
    for key, (cell, holds) in constraints.items():
        if holds:
            keys.setdefault(cell, set()).add(key)
    return keys


def _check_locks(history: History, epoch: Epoch, operator: str, states: list[OperatorState]) -> Iterator[str]:
    saves = list_binding_saves(history, operator, epoch.time, is_confirmed=True)
    if not (saves and states) or history.was_revoked(operator, states[-1].epoch.time, epoch.time):
        return
    for cell, channel in states[0].channels.items():
        if (
            epoch.committed[operator].get(cell, channel) != channel
            and all(state.channels.get(cell) == channel for state in states)
            and all(save.revision.document["cells"].get(cell, {}).get("locked") == channel for save in saves)
            and not has_undetectable_fault(history, operator, states[-1].epoch.time, epoch.time)
        ):
            yield f"epoch {epoch.number} moves {operator}/{cell}, which is locked on {channel}"


def _check_band_plan(
    history: History, epoch: Epoch, operator: str, states: list[OperatorState]
) -> Iterator[str]:
    for (start, withdrawn), (end, _) in pairwise([*history.band_plans, (inf, frozenset[int]())]):
        if not start + MAX_TRANSACTION_S < epoch.time < end:
            continue
        for cell, channel in epoch.committed[operator].items():
            if channel in withdrawn and all(state.channels.get(cell) != channel for state in states):
                since = states[-1].epoch.time if states else 0.0
                if not has_undetectable_fault(history, operator, since, epoch.time):
                    yield f"epoch {epoch.number} moves {operator}/{cell} onto the withdrawn channel {channel}"
