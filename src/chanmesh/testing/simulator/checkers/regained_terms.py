"""P11: a declarer's lost disk neither revives removed terms nor releases a neighbour from accepted ones.

After a lost disk the recorder takes a constraint's earlier terms from the agent, because several histories
can be right. This module checks that claim against the saved documents and the epochs.
"""

from collections.abc import Hashable, Iterator
from itertools import pairwise, product
from math import inf

from chanmesh.checkers.problem import (
    SUPERSEDED,
    JsonObject,
    build_problem,
    get_neighbour,
    get_terms,
    reverse_constraint,
)
from chanmesh.testing.simulator.history import Epoch, History, SavedRevision


def check_regained_terms(history: History) -> Iterator[str]:
    for operator, neighbour in product(history.lost_disks, history.saves):
        epochs = [
            each
            for each in history.epochs
            if _covers_link(each, operator, neighbour)
            and not _is_link_lost(history, each, operator, neighbour)
        ]
        for previous, epoch in pairwise(epochs):
            yield from _check_successor(history, operator, neighbour, previous, epoch)


def _covers_link(epoch: Epoch, operator: str, neighbour: str) -> bool:
    return operator != neighbour and all(
        name in epoch.in_force and peer not in epoch.in_force[name].deferred
        for name, peer in ((operator, neighbour), (neighbour, operator))
    )


def _is_link_verified(history: History, epoch: Epoch, operator: str, peer: str) -> bool:
    """Return whether `operator` answered for `epoch` with channels, and did not list `peer` as unverified."""
    return any(
        result.channels is not None and peer not in result.unverified
        for result in history.results.get((operator, epoch.number), ())
    )


def _is_link_lost(history: History, epoch: Epoch, operator: str, neighbour: str) -> bool:
    """Return whether both ends lost their disks since both held the link, and neither claims it (P12)."""
    held_times = [
        each.time
        for each in history.epochs
        if each.time < epoch.time
        and _covers_link(each, operator, neighbour)
        and _is_link_verified(history, each, operator, neighbour)
        and _is_link_verified(history, each, neighbour, operator)
    ]
    held_at = max(held_times, default=0.0)
    return (
        all(history.was_disk_lost(name, held_at, epoch.time) for name in (operator, neighbour))
        and any(neighbour in each.unverified for each in history.results.get((operator, epoch.number), ()))
        and not _is_link_verified(history, epoch, neighbour, operator)
    )


def _collect_terms(document: JsonObject, neighbour: str, has_history: bool) -> set[tuple[str, Hashable]]:
    """Return (name, terms) of the constraints on `neighbour`, with `has_history` also their earlier terms."""
    return {
        (name, get_terms(each))
        for name, constraint in document.get("constraints", {}).items()
        for each in (constraint, *(document[SUPERSEDED].get(name, ()) if has_history else ()))
        if get_neighbour(each) == neighbour
    }


def _iterate_undone_terms(
    history: History, old: SavedRevision, neighbour: str
) -> Iterator[tuple[str, Hashable]]:
    """Yield the terms before `old` of each constraint that was declared again before `old` was applied."""
    for *ancestors, saved in history.ancestries.values():
        if any(each is (old.whole or old) for each in ancestors):
            names = dict(_collect_terms(saved.document, neighbour, has_history=False))
            for ancestor in ancestors:
                if ancestor.number < old.number:
                    terms = _collect_terms(ancestor.document, neighbour, has_history=True)
                    yield from (each for each in terms if each[0] in names)


def _collect_unremoved_terms(
    history: History, operator: str, neighbour: str, until: float
) -> set[tuple[str, Hashable]]:
    """Return the saved terms of each constraint that every later save up to `until` still declares."""
    terms: set[tuple[str, Hashable]] = set()
    for time, saved in history.saves[operator]:
        if time <= until:
            declared = _collect_terms(saved.document, neighbour, has_history=False)
            names = {name for name, _ in declared}
            terms = declared.union(each for each in terms if each[0] in names)
    return terms


def _collect_terms_at(
    history: History, revision: SavedRevision, neighbour: str, time: float
) -> set[tuple[str, Hashable]]:
    """Return the terms and earlier terms of `revision` on `neighbour`, as of the disk loss at `time`."""
    whole = revision.whole or revision
    terms = next(terms for at, each, terms in history.terms_at_losses if each is whole and at == time)
    return _collect_terms(revision.document | {SUPERSEDED: terms}, neighbour, has_history=True)


def _get_first_epoch_time(history: History, operator: str, epoch: Epoch) -> float:
    """Return when the revision of `operator` in `epoch` first came into force."""
    revision = epoch.in_force[operator]
    return next(each.time for each in history.epochs if each.in_force.get(operator) is revision)


def _iterate_backdated_terms(
    history: History, operator: str, neighbour: str, epoch: Epoch
) -> Iterator[tuple[str, Hashable]]:
    """Yield the terms in force at a later disk loss that the revision in `epoch` lacked until then.

    If the registry is lost too, that revision can come into force again, and regains them from `neighbour`.
    """
    for lost_at in history.lost_disks[operator]:
        later = [
            each for each in history.epochs if epoch.time < each.time < lost_at and operator in each.in_force
        ]
        if later and history.was_registry_lost(epoch.time, inf):
            # A rolled-back registry names an earlier revision, which replaces no neighbour's copy.
            last = max(later, key=lambda each: _get_first_epoch_time(history, operator, each))
            old, new = (
                _collect_terms_at(history, each.in_force[operator], neighbour, lost_at)
                for each in (epoch, last)
            )
            yield from new - old


def _is_regained_in_time(
    history: History, operator: str, name: str, terms: JsonObject, previous: Epoch, epoch: Epoch
) -> bool:
    """Return whether `operator` has `terms` again when it verifies the link, before either cell moves.

    A revision that is replaced before an offline neighbour returns its copy never gets the earlier terms.
    """
    neighbour = get_neighbour(terms)
    cells = ((operator, terms["cells"][0]), (neighbour, terms["cells"][1].partition("/")[2]))

    def list_channels(last: Epoch) -> list[int | None]:
        states = ((next(history.iterate_states(owner, last), None), cell) for owner, cell in cells)
        return [state.channels.get(cell) if state else None for state, cell in states]

    channels, saved_at = list_channels(previous), history.get_save_time(operator, previous.in_force[operator])
    if None in channels or not history.was_disk_lost(operator, saved_at, epoch.time):
        return False
    for each in (each for each in history.epochs if each.number >= epoch.number):
        if operator in each.in_force and _is_link_verified(history, each, operator, neighbour):
            claimed = _collect_terms(each.in_force[operator].document, neighbour, has_history=True)
            return (name, get_terms(terms)) in claimed
        if list_channels(each) != channels:
            break
    return False


def _check_successor(
    history: History, operator: str, neighbour: str, previous: Epoch, epoch: Epoch
) -> Iterator[str]:
    old, new = previous.in_force[operator], epoch.in_force[operator]
    # A replaced disk can save an equal revision again, so only identity finds the save.
    since, until = (
        next(time for time, each in history.saves[operator] if each is (revision.whole or revision))
        for revision in (old, new)
    )
    verified_times = [
        each.time
        for each in history.epochs
        if each.time <= previous.time
        and each.in_force.get(operator) is old
        and _is_link_verified(history, each, operator, neighbour)
        and _is_link_verified(history, each, neighbour, operator)
    ]
    # After a lost registry, the neighbour can hold another revision than `old` until both verify the link.
    if old == new or history.was_registry_lost(max(verified_times, default=since), epoch.time):
        return
    saved = [
        _collect_terms(each.document, neighbour, has_history=False)
        for time, each in history.saves[operator]
        if since <= time <= until
    ]
    claimed = _collect_terms(new.document, neighbour, has_history=True)
    prefix = f"revision {new.number} of {operator} in epoch {epoch.number}"
    added = claimed.difference(_collect_terms(old.document, neighbour, has_history=True), *saved)
    if added and not verified_times:  # The neighbour's copy may return after `old` came into force.
        added -= _collect_unremoved_terms(history, operator, neighbour, until)
    if added:
        added.difference_update(_iterate_backdated_terms(history, operator, neighbour, epoch))
    if revived := added and added.difference(_iterate_undone_terms(history, old, neighbour)):
        yield f"{prefix} revives removed terms of {sorted({name for name, _ in revived})}"
    if any(history.was_revoked(name, previous.time, epoch.time) for name in (operator, neighbour)):
        return
    # Once the neighbour's disk is lost too, only its document can hold the terms.
    saved_at = history.get_save_time(neighbour, previous.in_force[neighbour])
    is_unverified = any(
        operator in each.unverified for each in history.results.get((neighbour, previous.number), ())
    )
    had_copy = _is_link_verified(history, previous, neighbour, operator)
    copied_at = previous.time if had_copy else 0.0 if is_unverified else saved_at
    has_copy = not history.was_disk_lost(neighbour, copied_at, epoch.time)
    accepted = {
        (key, get_terms(reverse_constraint(neighbour, terms)))
        for key, terms in epoch.in_force[neighbour].document.get("accepted", {}).items()
    }
    for relation in build_problem([old.document, previous.in_force[neighbour].document]).relations:
        name = relation.entry.removeprefix("constraints.")
        if (
            relation.operator == operator
            and name != relation.entry
            and all(name in dict(terms) for terms in saved)
            and (name, get_terms(relation.definition)) not in claimed
            and (has_copy or (f"{operator}/{name}", get_terms(relation.definition)) in accepted)
            and not _is_regained_in_time(history, operator, name, relation.definition, previous, epoch)
        ):
            yield f"{prefix} forgets the terms of {name!r} that bound {neighbour}"
