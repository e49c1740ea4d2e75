"""P3: a central solver confirms what each epoch refutes.

The leader hears late of a lifted lock or a restored channel, so an epoch may rest on any earlier one. The
completeness checker requires that no such refutation stays.
"""

from collections.abc import Iterator
from itertools import chain, islice, product

from chanmesh.checkers.problem import JsonObject
from chanmesh.testing.simulator.history import Epoch, History, SavedRevision
from chanmesh.testing.simulator.oracle import is_component_satisfiable, is_satisfiable, restrict_document

_MAX_COMBINATION_COUNT = 2_000
"""Beyond this many satisfiable combinations of saves, the checker reports a violation."""


def check_refutations(history: History) -> Iterator[str]:
    for epoch in history.epochs:
        if not is_satisfiable(history.list_documents(epoch).values()):
            yield f"the revisions in force in epoch {epoch.number} are unsatisfiable"
        if epoch.refuted.keys() - history.list_outdated_refutations(epoch):
            yield from _check_epoch(history, epoch)


def has_contradiction_in_force(history: History, epoch: Epoch, operator: str) -> bool:
    return not is_component_satisfiable(_list_in_force(history, epoch), operator)


def _list_withdrawn(history: History, epoch: Epoch) -> set[int]:
    plans = chain(history.band_plans, history.announcements)
    return {channel for time, channels in plans if time <= epoch.time for channel in channels}


def _list_in_force(history: History, epoch: Epoch) -> dict[str, JsonObject]:
    withdrawn = _list_withdrawn(history, epoch)
    return {name: _restrict_in_force(history, epoch, name, withdrawn) for name in epoch.in_force}


def _check_epoch(history: History, epoch: Epoch) -> Iterator[str]:
    withdrawn, in_force = _list_withdrawn(history, epoch), _list_in_force(history, epoch)
    refuted = {name: restrict_document(each.strictest, withdrawn) for name, each in epoch.refuted.items()}
    if is_satisfiable((in_force | refuted).values()):
        yield f"epoch {epoch.number} refutes {sorted(refuted)}, whose revisions are satisfiable"
    elif _are_saves_satisfiable(history, epoch, withdrawn):
        yield f"epoch {epoch.number} refutes {sorted(refuted)}, but the saves are satisfiable"
    for owner in refuted:
        if is_satisfiable((in_force | {owner: refuted[owner]}).values()):
            yield f"epoch {epoch.number} refutes {owner}, whose revision fits those in force"


def _restrict_in_force(history: History, epoch: Epoch, operator: str, withdrawn: set[int]) -> JsonObject:
    """The channels of a lost epoch belong to its revisions, and not to those that `epoch` judges."""
    revision, states = epoch.in_force[operator], history.iterate_states(operator, epoch)
    state = next((each for each in states if each.revision.save_index == revision.save_index), None)
    later = [
        each.revision.document
        for each in history.saves[operator][revision.save_index + (not revision.held) :]
        if each.time <= epoch.time
    ]
    return restrict_document(revision.strictest, withdrawn, state.channels if state else None, later)


def _are_saves_satisfiable(history: History, epoch: Epoch, withdrawn: set[int]) -> bool:
    """Return whether each combination of saves that the leader may take for the latest is satisfiable."""
    covered = {name: each.save_index for name, each in (epoch.in_force | epoch.refuted).items()}
    saves = {name: _list_latest(history, epoch, name) for name in covered}
    options = [_move_to_front(saves[name], covered[name]) for name in covered]
    newest = product(*(each[-1:] for each in saves.values()))
    return all(
        is_satisfiable(restrict_document(each.strictest, withdrawn) for each in revisions)
        for revisions in chain(newest, islice(product(*options), _MAX_COMBINATION_COUNT))
    )


def _move_to_front(revisions: list[SavedRevision], save_index: int) -> list[SavedRevision]:
    return sorted(revisions, key=lambda each: each.save_index != save_index)


def _list_latest(history: History, epoch: Epoch, operator: str) -> list[SavedRevision]:
    """Return the saves of `operator` before `epoch`, from the newest that a read has told the leader of.

    The leader may take any for the latest if a store or the registry has gone back since that read.
    """
    saves = [each for each in history.saves[operator] if each.time < epoch.time]
    read = history.find_last_read(operator, epoch.time)
    if (
        read is None
        or history.was_disk_lost(operator, read.started_at, epoch.time)
        or history.was_registry_lost(read.started_at, epoch.time)
    ):
        return [each.revision for each in saves]
    told = (
        index
        for index, each in enumerate(saves)
        if each.acknowledged_at <= read.started_at and index <= read.save_index
    )
    return [each.revision for each in saves[max(told, default=0) :]]
