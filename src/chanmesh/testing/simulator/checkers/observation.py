"""The observation mode retunes nothing, the cooperative counts its conflicts, and the cut-over ends it.

`validity` checks the conflicts that each operator lists.
"""

from collections.abc import Iterator
from itertools import groupby, pairwise
from math import inf

from chanmesh.checkers.problem import CONFLICT, build_problem
from chanmesh.testing.air.log import Confirmation, Order, Tuning
from chanmesh.testing.simulator.fault_model import has_undetectable_fault
from chanmesh.testing.simulator.history import MAX_TRANSACTION_S, Epoch, History, SavedRevision


def check_observation(history: History) -> Iterator[str]:
    if not history.modes:
        return
    for (start, is_observing), (end, _) in pairwise([*history.modes, (inf, False)]):
        for previous, epoch in pairwise(history.epochs) if is_observing else ():
            if start + MAX_TRANSACTION_S < epoch.time < end:
                yield from _check_moves(history, previous, epoch)
    for epoch in history.epochs:
        yield from _check_count(history, epoch)
    yield from _check_starts(history)
    for snapshot in history.settled[-1:] if not history.modes[-1][1] else ():
        for operator in snapshot.saved.keys() - snapshot.frozen:
            if any("observed" in cell for cell in snapshot.saved[operator].document["cells"].values()):
                yield f"{operator} has not saved its cut-over"


def _find_decision_time(history: History, previous: Epoch, operator: str, cell: str) -> float:
    """Return when a save or a vote gave `cell` the channel that it has in `previous`."""
    for _, states in groupby(
        history.iterate_states(operator, previous), lambda each: each.channels.get(cell)
    ):
        *_, (epoch, revision, channels) = states
        if cell in channels and "observed" not in revision.document["cells"][cell]:
            return epoch.vote_times.get(operator, epoch.time)
        return history.get_save(operator, revision).time if cell in channels else 0.0
    return 0.0


def _follows_confirmation(history: History, previous: Epoch, epoch: Epoch, operator: str, cell: str) -> bool:
    """Return whether `epoch` observes `cell` on the channel that was confirmed last before its save.

    A later decision of the channel outdates a confirmation, and so does a later order from before the mode.
    """
    revision, channel = epoch.in_force[operator], epoch.committed[operator][cell]
    if history.air is None or revision.document["cells"][cell].get("observed") != channel:
        return False
    started_at = max(time for time, _ in history.modes if time <= epoch.time)
    orders = (each for each in history.air.events if isinstance(each, Order) and each.time < started_at)
    moves = (each for each in orders if each.operator == operator and each.channels.get(cell) is not None)
    since = max([_find_decision_time(history, previous, operator, cell), *(each.time for each in moves)])
    saved_at = history.get_save(operator, revision).time
    replies = [each for each in history.air.events if isinstance(each, Confirmation)]
    stated = (
        [each.channel for each in log if each.cell == (operator, cell) and since <= each.time <= saved_at]
        for log in (history.air.statements, replies)
    )
    return any([each for each in channels if each is not None][-1:] == [channel] for channels in stated)


def _follows_radio(history: History, epoch: Epoch, operator: str, cell: str) -> bool:
    """Return whether `epoch` observes `cell` where its radio was at the save, after a conflict of the cell.

    A move without clearance counts from its confirmation on, because no agent can know of it before.
    """
    revision, channel = epoch.in_force[operator], epoch.committed[operator][cell]
    if history.air is None or revision.document["cells"][cell].get("observed") != channel:
        return False
    saved_at = history.get_save(operator, revision).time
    tunings = (each for each in history.air.events if isinstance(each, Tuning))
    known: list[Tuning | Confirmation] = [each for each in tunings if each.is_cleared or not each.epoch]
    events = sorted(known + history.air.statements, key=lambda each: each.time)
    channels = [each.channel for each in events if each.cell == (operator, cell) and each.time <= saved_at]
    earlier = (each for each in reversed(history.epochs) if each.time <= saved_at)
    return channels[-1:] == [channel] and any(_has_conflict(each, operator, cell) for each in earlier)


def _has_conflict(epoch: Epoch, operator: str, cell: str) -> bool:
    problem = build_problem(each.document for each in epoch.in_force.values())
    conflicts = (each for each in problem.relations if CONFLICT in each.definition)
    return any(problem.cells[index] == (operator, cell) for each in conflicts for index in each.cells)


def _find_correction(
    history: History, operator: str, cell: str, old_revision: SavedRevision, revision: SavedRevision
) -> int | None:
    """Return the last new `current` of `cell` among the saves after `old_revision`, up to `revision`."""
    for save, parent in pairwise(history.iterate_ancestors(operator, revision.save_index)):
        if save.revision.save_index <= old_revision.save_index:
            break
        new, old = (each.revision.document["cells"].get(cell, {}).get("current") for each in (save, parent))
        if new not in (None, old):
            return int(new)
    return None


def _find_earlier_statement(
    history: History, previous: Epoch, epoch: Epoch, operator: str, cell: str
) -> int | None:
    """Return the last new `current` that was saved before the mode, and after `cell` got its channel."""
    started_at = max(time for time, _ in history.modes if time <= epoch.time)
    heard_at = min(
        (time for time, _ in history.heard_modes.get(operator, ()) if time >= started_at), default=started_at
    )
    since, saves = _find_decision_time(history, previous, operator, cell), history.saves[operator]
    pairs = (
        [
            each.revision.document["cells"].get(cell, {}).get("current")
            for each in (save, saves[save.parent_index])
        ]
        for save in saves
        if save.parent_index >= 0 and since <= save.time <= heard_at
    )
    stated: list[int] = [new for new, old in pairs if new not in (None, old)]
    return stated[-1] if stated else None


def _check_moves(history: History, previous: Epoch, epoch: Epoch) -> Iterator[str]:
    """A cell may follow its `current` or a confirmation. One that has neither is off, and may move."""
    for operator, channels in epoch.committed.items():
        states = history.list_current_states(operator, previous)
        since = states[-1].epoch.time if states else 0.0
        voted_at = states[-1].epoch.vote_times.get(operator, since) if states else 0.0
        if has_undetectable_fault(history, operator, since, epoch.time) or history.was_revoked(
            operator, since, epoch.time
        ):
            continue
        for name, cell in epoch.in_force[operator].document["cells"].items():
            earlier = {each.channels.get(name) for each in states} or {None}
            entries = [each.revision.document["cells"].get(name) for each in states]
            is_stated = None in earlier or any(
                each and each.get("current") != cell.get("current") for each in entries
            )
            if channels[name] in earlier or (is_stated and channels[name] == cell.get("current")):
                continue
            if states and channels[name] == _find_correction(
                history, operator, name, states[-1].revision, epoch.in_force[operator]
            ):
                continue
            if _follows_confirmation(history, previous, epoch, operator, name):
                continue
            if _follows_radio(history, epoch, operator, name):
                continue
            if channels[name] == _find_earlier_statement(history, previous, epoch, operator, name):
                continue
            if history.was_disk_lost(operator, voted_at, epoch.time) and (
                cell.get("current") is None
                or channels[name] == cell["current"]
                or (channels[name] == cell.get("locked") and not _has_copy(previous, operator, name))
                or history.has_cold_start(0.0, epoch.time)
            ):
                continue  # Only the operator's file knows the channel.
            was_observed = bool(entries) and all(each and "observed" in each for each in entries)
            if cell.get("current") is not None or not (
                _was_added_in_observation(history, operator, name, epoch)
                or (not was_observed and _may_be_unstarted(history, operator, name, epoch))
            ):
                yield f"epoch {epoch.number} retunes {operator}/{name} in the observation mode"


def _has_copy(epoch: Epoch, operator: str, cell: str) -> bool:
    """Return whether a constraint binds `cell` in `epoch`, so that its channel outlasts its disk."""
    problem = build_problem(each.document for each in epoch.in_force.values())
    constraints = (each for each in problem.relations if each.entry.startswith("constraints."))
    return any(problem.cells[index] == (operator, cell) for each in constraints for index in each.cells)


def _has_waited_for_consent(history: History, operator: str, cell: str, last: Epoch) -> bool:
    """Return whether a saved constraint of `cell` did not bind in an epoch up to `last` that has the cell."""
    for epoch, following in pairwise(each for each in history.epochs if each.time <= last.time):
        if (revision := epoch.in_force.get(operator)) is None or cell not in revision.document["cells"]:
            continue
        unbound = build_problem(history.list_documents(epoch).values()).unbound.get(operator, ())
        in_force = revision.document.get("constraints", {})
        saves = (
            each for each in history.saves[operator][revision.save_index :] if each.time <= following.time
        )
        if any(
            entry["cells"][0] == cell and (name in unbound or in_force.get(name) != entry)
            for save in saves
            for name, entry in save.revision.document.get("constraints", {}).items()
        ):
            return True
    return False


def _may_be_unstarted(history: History, operator: str, cell: str, epoch: Epoch) -> bool:
    """Without radios, only a lack of consent keeps a cell from starting."""
    if history.air is None:
        return _has_waited_for_consent(history, operator, cell, epoch)
    events = [each for each in history.air.events if isinstance(each, Tuning | Confirmation)]
    events = [each for each in events if each.cell == (operator, cell) and each.time < epoch.time]
    is_confirmed = any(isinstance(each, Confirmation) and each.channel is not None for each in events)
    is_cleared = [
        isinstance(each, Tuning) and each.is_cleared and each.channel is not None for each in events
    ]
    return not (is_confirmed or any(is_cleared[-1:]))


def _was_added_in_observation(history: History, operator: str, cell: str, epoch: Epoch) -> bool:
    """Return whether an epoch has lacked `cell` since the present observation began for its agent."""
    started_at = max(time for time, _ in history.modes if time <= epoch.time)
    if heard := [time for time, _ in history.heard_modes.get(operator, ()) if time <= epoch.time]:
        applied = [number for time, number in history.applied_epochs[operator] if time <= heard[-1]]
        known = (each.time for each in history.epochs if applied and each.number <= applied[-1])
        started_at = min(started_at, max(known, default=0.0))
    earlier = [each for each in history.epochs if each.time < epoch.time]
    first_index = max(sum(each.time <= started_at for each in earlier) - 1, 0)
    return (
        not earlier
        or earlier[0].time > started_at
        or any(
            operator not in each.in_force or cell not in each.in_force[operator].document["cells"]
            for each in earlier[first_index:]
        )
    )


def _check_count(history: History, epoch: Epoch) -> Iterator[str]:
    """After a loss, the revisions in force and the links that the members hold may differ for a while."""
    if epoch.history_id or any(history.was_disk_lost(name, 0.0, epoch.time) for name in epoch.in_force):
        return
    relations = build_problem(each.document for each in epoch.in_force.values()).relations
    count = sum(CONFLICT in each.definition and each.entry.startswith("constraints.") for each in relations)
    has_variant = any(each.held or each.holds_moves for each in epoch.in_force.values())
    expected = ("partial" if count or epoch.refuted or has_variant else "solved", count)
    if history.verdicts[epoch.number] != expected:
        yield f"epoch {epoch.number} reads {history.verdicts[epoch.number]}; expected {expected}"


def _list_earlier_targets(history: History, order: Order, cell: str) -> list[int | None]:
    """Return the targets that `cell` may have had when the observation at the time of `order` began."""
    started_at = max(time for time, _ in history.modes if time <= order.time)
    epoch = history.find_last_epoch(started_at + MAX_TRANSACTION_S)
    states = history.list_current_states(order.operator, epoch) if epoch else ()
    return [each.channels.get(cell) for each in states]


def _check_starts(history: History) -> Iterator[str]:
    """Once an agent has heard of the mode, it only ends earlier retunings, and restarts stopped radios."""
    air: dict[tuple[str, str], int | None] = {}
    for event in history.air.events if history.air else ():
        if isinstance(event, Tuning):
            air[event.cell] = event.channel
        elif isinstance(event, Order):
            heard = [each for time, each in history.heard_modes.get(event.operator, ()) if time < event.time]
            published = [each for time, each in history.modes if time <= event.time]
            for name, channel in event.channels.items() if heard and heard[-1] and published[-1] else ():
                if channel is None or air.get((event.operator, name), -1) in (None, channel):
                    continue
                is_on_air = (event.operator, name) in air
                if not is_on_air or channel not in _list_earlier_targets(history, event, name):
                    yield f"{event.operator}/{name} is told {channel} at {event.time} in the observation mode"
