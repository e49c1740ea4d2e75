"""P12: channels that an operator was told to use stay its own, and protected, whatever is lost.

A lock holds from its acknowledgement on, and no cell moves onto a channel that the band plan lacks.
"""

from collections.abc import Iterator
from itertools import islice, pairwise, product, takewhile
from math import inf

from chanmesh.checkers.problem import build_problem
from chanmesh.checkers.verify import check_relations
from chanmesh.model.result import Result
from chanmesh.testing.simulator.history import (
    MAX_TRANSACTION_S,
    Epoch,
    History,
    OperatorState,
    Read,
    SavedRevision,
)


def check_protection(history: History) -> Iterator[str]:
    yield from _check_told_channels(history)
    yield from _check_told_states(history)
    yield from _check_lost_consent(history)
    yield from _check_unverified_moves(history)
    yield from _check_locks(history)
    yield from _check_band_plans(history)


def _check_unverified_moves(history: History) -> Iterator[str]:
    """`unverified` excuses no new conflict between two intact disks, which both hold their link."""
    for previous, epoch in pairwise(history.epochs):
        intact = [name for name in history.saves if not history.was_disk_lost(name, 0.0, epoch.time)]
        for neighbour in epoch.committed.keys() & intact:
            for result in history.results.get((neighbour, epoch.number), ())[:1]:
                old = [
                    (each.revision, answer)
                    for each in history.iterate_states(neighbour, previous)
                    for answer in history.results.get((neighbour, each.epoch.number), ())
                    if answer.channels
                ][:1]
                for operator in set(result.unverified).intersection(intact):
                    told = [
                        each
                        for each in history.iterate_states(operator, epoch)
                        if (operator, each.epoch.number) in history.results
                        and (operator, each.epoch.number) not in history.unsynced_results
                    ][:1]
                    if (
                        old
                        and told
                        and not history.was_revoked(operator, 0.0, epoch.time)
                        and (conflict := _find_conflict(told[0], epoch.in_force[neighbour], result))
                        and not _find_conflict(told[0], *old[0])
                    ):
                        yield f"{result} moved into a conflict with the intact {operator}: {conflict}"


def _check_locks(history: History) -> Iterator[str]:
    for time, operator, revision, cell, channel in history.locks:
        commits = [each for each in history.epochs if operator in each.committed and each.time < time]
        if any(
            each.committed[operator].get(cell) != channel and history.was_disk_lost(operator, each.time, time)
            for each in commits[-1:]
        ):
            continue  # The locked channel is that of an old disk, and is not in force.
        lifted_at = min(
            (
                saved_at
                for saved_at, each in history.saves[operator]
                if each.number > revision and each.document["cells"].get(cell, {}).get("locked") != channel
            ),
            default=inf,
        )
        for epoch in history.epochs:
            if not time < epoch.time < lifted_at or operator not in epoch.committed:
                continue
            is_lost = history.was_disk_lost(operator, time, epoch.time)
            if epoch.committed[operator].get(cell) != channel and not is_lost:
                yield f"epoch {epoch.number} moves {operator}/{cell}, locked on {channel} at {time} s"


def _check_band_plans(history: History) -> Iterator[str]:
    for (start, withdrawn), (end, _) in pairwise([*history.band_plans, (inf, frozenset[int]())]):
        for epoch in history.epochs:
            if withdrawn and start + MAX_TRANSACTION_S < epoch.time < end:
                yield from (
                    f"epoch {epoch.number} moves {cell} onto the withdrawn channel {channel}"
                    for cell, channel in _iterate_moves(history, epoch)
                    if channel in withdrawn
                )


def _iterate_moves(history: History, epoch: Epoch) -> Iterator[tuple[str, int]]:
    for operator, channels in epoch.committed.items():
        states = (each for each in history.iterate_states(operator, epoch) if each.epoch != epoch)
        # If its disk and the registry both went back, an earlier state is the last that anybody knows.
        is_unknown = history.has_lost_state(operator, history.epochs[history.epochs.index(epoch) - 1])
        earlier = list(
            islice(states, None if is_unknown and history.was_registry_lost(0.0, epoch.time) else 1)
        )
        for cell, channel in channels.items():
            if all(state.channels.get(cell) != channel for state in earlier):
                yield f"{operator}/{cell}", channel


def _check_told_channels(history: History) -> Iterator[str]:
    epochs = {epoch.number: epoch for epoch in history.epochs}
    told: dict[str, list[Read]] = {}
    for read in history.reads:
        operator = read.result.operator
        if read.result.channels is not None:
            told.setdefault(operator, []).append(read)
        elif operator in told and not _may_have_lost_channels(history, told[operator][-1], read, epochs):
            yield f"{read.result} has no channels, but its disk holds those of {told[operator][-1].result}"


def _check_told_states(history: History) -> Iterator[str]:
    told: dict[str, set[int]] = {}
    for read in history.reads:
        if read.result.channels is not None:
            told.setdefault(read.result.operator, set()).add(read.result.epoch)
    for epoch in history.epochs:
        for operator, told_epochs in told.items():
            numbers = [number for number in told_epochs if number <= epoch.number]
            states = _list_uncovered_states(history, operator, max(numbers), epoch) if numbers else []
            if states:
                yield from _check_neighbours(history, epoch, operator, states)


def _check_lost_consent(history: History) -> Iterator[str]:
    """An older revision that an old disk brings back withdraws no consent from an intact neighbour.

    A silent rollback and an unrecorded neighbour are known issues.
    """
    for operator, (*_, restored_at) in history.lost_disks.items():
        before = [each for each in history.epochs if each.time < restored_at]
        for neighbour in history.saves.keys() - history.lost_disks.keys() if not history.rollbacks else ():
            read_epochs = {each.result.epoch for each in history.reads if each.result.operator == neighbour}
            told = [each for each in before if each.number in read_epochs and operator in each.in_force][-1:]
            for old, epoch in product(told, history.epochs[len(before) :]):
                if conflict := _find_lost_constraint(history, operator, neighbour, old, epoch):
                    yield f"epoch {epoch.number} drops the consent of {operator} to {neighbour}: {conflict}"


def _find_lost_constraint(
    history: History, operator: str, neighbour: str, old: Epoch, epoch: Epoch
) -> str | None:
    lost, revision = old.in_force[operator], epoch.in_force.get(operator)
    if (
        revision is None
        or neighbour not in old.in_force.keys() & epoch.in_force.keys()
        or history.get_save_time(operator, revision) >= history.get_save_time(operator, lost)
        or any(history.was_revoked(name, old.time, epoch.time) for name in (operator, neighbour))
        or any(operator in each.unverified for each in history.results.get((neighbour, old.number), ()))
    ):
        return None
    # Any of the lost revisions may have withdrawn the consent.
    revisions = [
        each.in_force[operator]
        for each in history.epochs
        if old.time <= each.time < history.lost_disks[operator][-1] and operator in each.in_force
    ]
    for result in history.results.get((operator, epoch.number), ())[:1]:
        for state in islice(history.iterate_states(neighbour, epoch), 1):
            conflicts = [_find_conflict(state, each, result, checks_rules=False) for each in revisions]
            if result.channels and neighbour not in result.unverified and all(conflicts):
                return conflicts[0]
    return None


def _may_have_lost_channels(history: History, earlier: Read, read: Read, epochs: dict[int, Epoch]) -> bool:
    operator, epoch = read.result.operator, epochs.get(earlier.result.epoch)
    return history.was_disk_lost(operator, earlier.ended_at, read.ended_at) or history.was_revoked(
        operator, epoch.time if epoch else 0.0, read.ended_at
    )


def _list_uncovered_states(
    history: History, operator: str, told_epoch: int, epoch: Epoch
) -> list[OperatorState]:
    """Return the state that `operator` was told and the later ones, unless P1 covers it in `epoch`.

    A later state was decided, but its agent may not have heard of it before the registry was lost.
    """
    states = list(
        takewhile(lambda each: each.epoch.number >= told_epoch, history.iterate_states(operator, epoch))
    )
    if not states or history.was_revoked(operator, states[0].epoch.time, epoch.time):
        return []
    is_covered = states[0].epoch.history_id == epoch.history_id and operator in epoch.in_force
    return [] if is_covered else states


def _check_neighbours(
    history: History, epoch: Epoch, operator: str, states: list[OperatorState]
) -> Iterator[str]:
    for neighbour, revision in epoch.in_force.items():
        for result in history.results.get((neighbour, epoch.number), ())[:1]:
            if neighbour != operator and result.channels and operator not in result.unverified:
                conflicts = [_find_conflict(state, revision, result) for state in states]
                if all(conflicts):
                    yield f"{result} does not protect the channels that {operator} was told: {conflicts[-1]}"


def _find_conflict(
    state: OperatorState, revision: SavedRevision, result: Result, checks_rules: bool = True
) -> str | None:
    """A constraint that `result` lists as unbound or excluded is not claimed to hold."""
    problem = build_problem([state.revision.document, revision.document])
    channels = [
        (result.channels or {} if operator == result.operator else state.channels).get(cell)
        for operator, cell in problem.cells
    ]
    listed = {
        (name.split("/")[0] if "/" in name else result.operator, f"constraints.{name.split('/')[-1]}")
        for name in (*result.unbound, *result.excluded)
    }
    problem.relations[:] = [each for each in problem.relations if (each.operator, each.entry) not in listed]
    if not checks_rules:
        problem.relations[:] = [each for each in problem.relations if not each.entry.startswith("rules.")]
    return next(check_relations(problem, channels), None)
