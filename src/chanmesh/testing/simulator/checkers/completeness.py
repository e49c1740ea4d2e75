"""P6: with every agent up and connected, all report one epoch with the right verdict on their documents.

Two kinds of member have channels that no search may move: a frozen one, and one whose withdrawal of consent
is not in force. A change stays blocked only if it needs such a member to move, or to verify their link.
"""

from collections.abc import Iterator
from itertools import combinations

from chanmesh.checkers.neighbours import (
    is_removal,
    list_named_neighbours,
    list_shared_cells,
    list_withdrawn_cells,
    pin_cells,
)
from chanmesh.checkers.problem import JsonObject
from chanmesh.testing.simulator.checkers.band_plan import check_withdrawn_channels, find_kept_channels
from chanmesh.testing.simulator.checkers.held import check_held_saves
from chanmesh.testing.simulator.history import History, Snapshot
from chanmesh.testing.simulator.oracle import is_component_satisfiable, is_satisfiable, restrict_document


def check_completeness(history: History) -> Iterator[str]:
    if history.unexplained_stall_count:
        # A retry usually succeeds, so it would hide a deadlock of the search.
        yield f"{history.unexplained_stall_count} attempts stalled without any fault"
    for snapshot in history.settled:
        yield from list(check_snapshot(snapshot)) or _check_documents(snapshot, history)


def _check_documents(snapshot: Snapshot, history: History) -> Iterator[str]:
    """Equal revision numbers do not suffice, because a restored store can reuse one."""
    covered = {epoch.number: epoch.in_force | epoch.refuted for epoch in history.epochs}
    for operator, result in snapshot.results.items():
        revision = covered.get(result.epoch, {}).get(operator)
        if result.status != "pending" and (
            revision is None or revision.save_index != snapshot.saved[operator].save_index
        ):
            yield f"epoch {result.epoch} does not cover the saved document of {operator}"


def check_coverage(snapshot: Snapshot) -> Iterator[str]:
    """Every agent answered, with the same epoch, which covers its newest revision unless that is blocked."""
    for operator, saved in snapshot.saved.items():
        result = snapshot.results.get(operator)
        if result is None:
            yield f"{operator} does not answer"
        elif result.status == "pending" and names_fixed_member(snapshot, operator):
            yield from _check_blocked(snapshot, operator)
        elif result.status == "pending" or result.revision != saved.number:
            yield f"no epoch covers revision {saved.number} of {operator}"
    if len(epochs := {result.epoch for result in snapshot.results.values()}) > 1:
        yield f"the agents report epochs {sorted(epochs)}"


def _check_blocked(snapshot: Snapshot, operator: str) -> Iterator[str]:
    if owners := _find_committable_set(snapshot, operator):
        yield f"{operator} is blocked, but the revisions of {owners} fit the fixed channels"
    elif not (
        _is_satisfiable_without_fixed_channels(snapshot, operator) or _has_blocked_move(snapshot, operator)
    ):
        yield f"{operator} is blocked, but has no solution even if the fixed members move"


def _list_withdrawn_cells(snapshot: Snapshot, operator: str) -> set[str]:
    """Return the cells in force on which the saved document drops an entry that can give consent."""
    if operator not in snapshot.states or operator not in snapshot.saved:
        return set()
    return list_withdrawn_cells(
        snapshot.states[operator].revision.document, snapshot.saved[operator].document
    )


def names_fixed_member(snapshot: Snapshot, operator: str) -> bool:
    """Return whether `operator` waits for a member with fixed channels, or for a change that does."""
    named = [operator]
    for name in named:
        if (status := snapshot.statuses.get(name)) and status.state in ("blocked", "refuted"):
            # Its own withdrawal can pin a cell only in the rest of a refuted revision.
            others = set(status.waiting_for) - ({name} if status.state == "blocked" else set())
            if any(each in snapshot.frozen or _list_withdrawn_cells(snapshot, each) for each in others):
                return True
            named += sorted(others.difference(named))
    return False


def _restrict_saved(snapshot: Snapshot, operator: str, is_strictest: bool = True) -> JsonObject:
    saved = snapshot.saved[operator]
    document = saved.strictest if is_strictest else saved.document
    return restrict_document(
        document, snapshot.withdrawn, find_kept_channels(snapshot, operator, is_strictest)
    )


def _list_documents_in_force(snapshot: Snapshot, is_strictest: bool = True) -> dict[str, JsonObject]:
    return {
        name: restrict_document(
            state.revision.strictest if is_strictest else state.revision.document,
            snapshot.withdrawn,
            state.channels,
            [snapshot.saved[name].document] if name in snapshot.saved else [],
        )
        for name, state in snapshot.states.items()
    }


def _list_frozen_peers(snapshot: Snapshot, operator: str) -> set[str]:
    """Return the frozen members whose links to `operator` are not verified."""
    if operator in snapshot.frozen & snapshot.deferring:
        return set()
    if operator in snapshot.frozen:
        return list_named_neighbours(snapshot.saved[operator].document) & snapshot.frozen
    status = snapshot.statuses.get(operator)
    return set(snapshot.frozen.intersection(status.unverified if status else ()))


def _pin_unverified_links(snapshot: Snapshot, document: JsonObject) -> JsonObject:
    operator = document["operator"]
    if operator not in snapshot.states:
        return document
    _, revision, channels = snapshot.states[operator]
    return pin_cells(
        document, channels, list_shared_cells(revision.document, _list_frozen_peers(snapshot, operator))
    )


def _list_fixed_documents(snapshot: Snapshot) -> dict[str, JsonObject]:
    documents = _list_documents_in_force(snapshot)
    for name, document in documents.items():
        cells = set(document["cells"]) if name in snapshot.frozen else _list_withdrawn_cells(snapshot, name)
        documents[name] = _pin_unverified_links(
            snapshot, pin_cells(document, snapshot.states[name].channels, cells)
        )
    return documents


def _needs_frozen_vote(snapshot: Snapshot, operator: str, owners: set[str]) -> bool:
    """Only removals commit on an unverified link, unless the frozen end's replacement commits with them."""
    peers, saved = _list_frozen_peers(snapshot, operator) - owners, snapshot.saved[operator].document
    if operator in snapshot.frozen or operator not in snapshot.states:
        return bool(peers)
    old = snapshot.states[operator].revision.document
    return any(not is_removal(old, saved, peer) for peer in peers)


def _iterate_pending_sets(snapshot: Snapshot, operator: str) -> Iterator[tuple[str, ...]]:
    """Yield `operator` with each subset of the other owners of pending revisions, the smallest first."""
    others = [
        name for name, each in snapshot.results.items() if each.status == "pending" and name != operator
    ]
    for size in range(len(others) + 1):
        for subset in combinations(others, size):
            yield (operator, *subset)


def _find_committable_set(snapshot: Snapshot, operator: str) -> tuple[str, ...]:
    """Return the owners of pending revisions that can commit together with that of `operator`."""
    for owners in _iterate_pending_sets(snapshot, operator):
        if not any(_needs_frozen_vote(snapshot, name, set(owners)) for name in owners):
            thawed = snapshot._replace(frozen=snapshot.frozen.difference(owners))
            saved = {name: _pin_unverified_links(thawed, _restrict_saved(snapshot, name)) for name in owners}
            documents = _list_fixed_documents(thawed) | saved
            if all(is_component_satisfiable(documents, name) for name in owners):
                return owners
    return ()


def _remove_frozen_members(snapshot: Snapshot) -> dict[str, JsonObject]:
    """Return the documents in force, without those of frozen members.

    Their next documents can have any channels, rules and consent, so no constraint with them counts.
    """
    documents = _list_documents_in_force(snapshot, is_strictest=False)
    return {name: document for name, document in documents.items() if name not in snapshot.frozen}


def _is_satisfiable_without_fixed_channels(snapshot: Snapshot, operator: str) -> bool:
    documents = _remove_frozen_members(snapshot)
    return any(
        is_component_satisfiable(
            documents | {name: _restrict_saved(snapshot, name, is_strictest=False) for name in owners},
            operator,
        )
        for owners in _iterate_pending_sets(snapshot, operator)
    )


def _has_blocked_move(snapshot: Snapshot, operator: str) -> bool:
    """Return whether only fixed channels keep a cell of a refuted member on a withdrawn channel."""
    if operator not in snapshot.states or snapshot.statuses[operator].state != "refuted":
        return False
    _, revision, channels = snapshot.states[operator]
    saved = [snapshot.saved[operator].document]
    for cell in (name for name, channel in channels.items() if channel in snapshot.withdrawn):
        kept = {name: channel for name, channel in channels.items() if name != cell}
        moved = restrict_document(revision.document, snapshot.withdrawn, kept, saved)
        fixed = _list_fixed_documents(snapshot) | {operator: _pin_unverified_links(snapshot, moved)}
        free = _remove_frozen_members(snapshot) | {operator: moved}
        if is_component_satisfiable(free, operator) and not is_component_satisfiable(fixed, operator):
            return True
    return False


def _may_stay_deferred(snapshot: Snapshot, operator: str, peer: str) -> bool:
    """The deferred links of a revision in force can be refuted or blocked like any change."""
    if (state := snapshot.states.get(operator)) is None or peer not in state.revision.deferred:
        return False
    return snapshot.results[operator].assignment is None or (
        names_fixed_member(snapshot, operator) and not any(_check_blocked(snapshot, operator))
    )


def _is_repair_blocked(snapshot: Snapshot, operator: str) -> bool:
    """Return whether the revisions in force around `operator` have a solution only if a fixed cell moves."""
    return is_component_satisfiable(
        _remove_frozen_members(snapshot), operator
    ) and not is_component_satisfiable(_list_fixed_documents(snapshot), operator)


def check_snapshot(snapshot: Snapshot) -> Iterator[str]:
    if violations := list(check_coverage(snapshot)):
        yield from violations
        return
    left_out = [name for name, result in snapshot.results.items() if result.assignment is None or result.held]
    if is_satisfiable(_restrict_saved(snapshot, name, bool(left_out)) for name in snapshot.saved) == bool(
        left_out
    ):
        yield f"{left_out} are refuted or blocked, but a central solver disagrees about the saved revisions"
    in_force = _list_documents_in_force(snapshot)
    for operator, result in snapshot.results.items():
        is_refuted = result.status == "unsatisfiable" or (result.status == "incomplete" and result.held)
        # The rest of a refuted revision is one change, which fixed channels can block.
        if is_refuted and result.channels and not names_fixed_member(snapshot, operator):
            yield from check_held_saves(snapshot, operator, in_force)
        if is_refuted and is_satisfiable(
            (in_force | {operator: _restrict_saved(snapshot, operator)}).values()
        ):
            yield f"{operator} stays refuted, although its revision fits those in force"
        yield from check_withdrawn_channels(snapshot, operator)
        if operator not in snapshot.frozen:
            yield from _check_listing(snapshot, operator)


def _check_listing(snapshot: Snapshot, operator: str) -> Iterator[str]:
    """Recovery ends: a link stays unverified only towards a frozen member, or behind a left-out change."""
    listed = set(snapshot.results[operator].unverified) - snapshot.frozen
    if absent := sorted(listed - snapshot.saved.keys()):
        yield f"{operator} still waits for {absent}, which are not members"
    online = [
        name
        for name in sorted(listed & snapshot.saved.keys())
        if not (_may_stay_deferred(snapshot, operator, name) or _may_stay_deferred(snapshot, name, operator))
    ]
    if online and not _is_repair_blocked(snapshot, operator):
        yield f"{operator} has not verified its links to {online}, which are online"
