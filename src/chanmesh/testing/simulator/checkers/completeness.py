"""P6: with every agent up and connected, all report one epoch with the right verdict on their documents."""

from collections.abc import Iterator
from itertools import combinations

from chanmesh.checkers.neighbours import find_withdrawn_cells, has_outdated_end
from chanmesh.checkers.problem import JsonObject
from chanmesh.model.result import Result
from chanmesh.testing.simulator.checkers.band_plan import check_withdrawn_channels, restrict_saved
from chanmesh.testing.simulator.history import History, Snapshot
from chanmesh.testing.simulator.oracle import (
    fix_channels,
    is_component_satisfiable,
    is_satisfiable,
    restrict_document,
)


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
        if result.status == "pending":
            continue
        revision = covered.get(result.epoch, {}).get(operator)
        may_list_absent = snapshot.has_leader_changed and not _has_run_since_solved(history, result)
        if revision is None or (revision.whole or revision) != snapshot.saved[operator]:
            yield f"epoch {result.epoch} does not cover the saved document of {operator}"
        elif absent := sorted(
            name
            for name in {*revision.deferred, *result.unverified} - snapshot.saved.keys()
            if name in snapshot.removed
            or not (snapshot.is_registry_lost or (may_list_absent and name not in revision.deferred))
        ):
            yield f"{operator} still waits for {absent}, which the registry knows not to be members"


def _has_run_since_solved(history: History, result: Result) -> bool:
    """Return whether the agent has run without a restart since it reported that revision as `solved`."""
    operator = result.operator
    starts = [each.time for each in history.restarts if each.operator == operator]
    started_at = max([0.0, *starts, *history.lost_disks.get(operator, ())])
    return any(
        (each.result.operator, each.result.revision, each.result.status)
        == (operator, result.revision, "solved")
        and each.result.epoch < result.epoch
        and each.started_at > started_at
        for each in history.reads
    )


def check_coverage(snapshot: Snapshot) -> Iterator[str]:
    """Every agent answered, with the same epoch, which covers its newest revision unless that is blocked."""
    for operator, saved in snapshot.saved.items():
        result = snapshot.results.get(operator)
        if result is None:
            yield f"{operator} does not answer"
        elif result.status == "pending" and _names_lost_member(snapshot, operator):
            if owners := _find_committable_set(snapshot, operator):
                yield f"{operator} is blocked, but the revisions of {owners} fit the fixed channels"
            elif not _is_satisfiable_without_lost_members(snapshot, operator):
                yield f"{operator} is blocked, but has no solution even if the lost members move"
        elif result.status == "pending" or result.revision != saved.number:
            yield f"no epoch covers revision {saved.number} of {operator}"
    if len(epochs := {result.epoch for result in snapshot.results.values()}) > 1:
        yield f"the agents report epochs {sorted(epochs)}"


def _names_lost_member(snapshot: Snapshot, operator: str) -> bool:
    """Return whether `operator` waits for lost rules or a pinned cell, or for a change that does."""
    named = [operator]
    for name in named:
        if (status := snapshot.statuses.get(name)) and status.state == "blocked":
            is_pinned = any(_find_pins(snapshot, other) for other in status.waiting_for)
            if is_pinned or snapshot.lost_documents.intersection(status.waiting_for) - {name}:
                return True
            named += [other for other in status.waiting_for if other not in named]
    return False


def _find_pins(snapshot: Snapshot, operator: str) -> dict[str, int]:
    """Return the channels in force of the cells on which the saved revision withdraws consent."""
    if (state := snapshot.states.get(operator)) is None or operator not in snapshot.saved:
        return {}
    others = (each.revision.document for name, each in snapshot.states.items() if name != operator)
    cells = find_withdrawn_cells(state.revision.document, snapshot.saved[operator].document, others)
    return {cell: state.channels[cell] for cell in sorted(cells)}


def _list_documents_in_force(snapshot: Snapshot) -> dict[str, JsonObject]:
    return {
        name: restrict_document(
            state.revision.document,
            snapshot.withdrawn,
            state.channels,
            [snapshot.saved[name].document] if name in snapshot.saved else [],
        )
        for name, state in snapshot.states.items()
    }


def _fix_lost_members(snapshot: Snapshot) -> dict[str, JsonObject]:
    documents = _list_documents_in_force(snapshot)
    for name in documents:
        documents[name] = fix_channels(documents[name], _find_pins(snapshot, name))
    for name in snapshot.lost_documents:
        documents[name] = fix_channels(documents[name], snapshot.states[name].channels)
    return documents


def _remove_lost_members(snapshot: Snapshot) -> dict[str, JsonObject]:
    """Their next documents can have any channels, rules and consent, so no constraint with them counts."""
    documents = _list_documents_in_force(snapshot)
    return {name: document for name, document in documents.items() if name not in snapshot.lost_documents}


def _iterate_views(snapshot: Snapshot) -> Iterator[Snapshot]:
    """Yield `snapshot` with each state that a neighbour may hold of a lost member, the true one first."""
    yield snapshot
    for operator, state in snapshot.earlier_states:
        yield snapshot._replace(states=snapshot.states | {operator: state})


def _find_committable_set(snapshot: Snapshot, operator: str) -> tuple[str, ...]:
    sets = [_solve_pending_sets(view, operator) for view in _iterate_views(snapshot)]
    return sets[0] if all(sets) else ()


def _is_satisfiable_without_lost_members(snapshot: Snapshot, operator: str) -> bool:
    documents = _remove_lost_members(snapshot)
    return any(
        is_component_satisfiable(documents | saved, operator)
        for saved in _iterate_pending_sets(snapshot, operator)
    )


def _iterate_pending_sets(snapshot: Snapshot, operator: str) -> Iterator[dict[str, JsonObject]]:
    """Yield the saved document of `operator` with each subset of the other pending ones, smallest first."""
    others = [
        name for name, each in snapshot.results.items() if each.status == "pending" and name != operator
    ]
    for size in range(len(others) + 1):
        for subset in combinations(others, size):
            yield {name: restrict_saved(snapshot, name) for name in (operator, *subset)}


def _solve_pending_sets(snapshot: Snapshot, operator: str) -> tuple[str, ...]:
    """Return the owners of pending revisions that have a solution together with that of `operator`."""
    documents, sets = _fix_lost_members(snapshot), _iterate_pending_sets(snapshot, operator)
    return next((tuple(saved) for saved in sets if is_satisfiable((documents | saved).values())), ())


def _may_stay_deferred(snapshot: Snapshot, operator: str, peer: str) -> bool:
    """The deferred links of a revision in force can be refuted or blocked like any change."""
    if (state := snapshot.states.get(operator)) is None or peer not in state.revision.deferred:
        return False
    return snapshot.results[operator].assignment is None or (
        _names_lost_member(snapshot, operator)
        and not _find_committable_set(snapshot, operator)
        and _is_satisfiable_without_lost_members(snapshot, operator)
    )


def _awaits_replacement(snapshot: Snapshot, operator: str, peer: str) -> bool:
    """After a lost registry, P12 needs the listing while a lost entry waits for a revision not in force."""
    state = snapshot.states.get(operator)
    if not snapshot.is_registry_lost or state is None or snapshot.results[operator].assignment is not None:
        return False
    lost = (document for name, document in snapshot.lost_revisions if name == operator)
    return has_outdated_end(state.revision.document, snapshot.saved[operator].document, lost, peer)


def _is_repair_blocked(snapshot: Snapshot, operator: str) -> bool:
    """Return whether the revisions in force around `operator` have a solution only if a lost member moves."""
    return is_component_satisfiable(_remove_lost_members(snapshot), operator) and not all(
        is_component_satisfiable(_fix_lost_members(view), operator) for view in _iterate_views(snapshot)
    )


def check_snapshot(snapshot: Snapshot) -> Iterator[str]:
    if violations := list(check_coverage(snapshot)):
        yield from violations
        return
    left_out = [name for name, result in snapshot.results.items() if result.assignment is None]
    if is_satisfiable(restrict_saved(snapshot, name) for name in snapshot.saved) == bool(left_out):
        yield f"{left_out} are refuted or blocked, but a central solver disagrees about the saved revisions"
    in_force = _list_documents_in_force(snapshot)
    for operator, result in snapshot.results.items():
        if result.status == "unsatisfiable" and is_satisfiable(
            (in_force | {operator: restrict_saved(snapshot, operator)}).values()
        ):
            yield f"{operator} stays refuted, although its revision fits those in force"
        yield from check_withdrawn_channels(snapshot, operator)
        online = [
            name
            for name in result.unverified
            if name in snapshot.saved
            and not snapshot.has_lost_end(operator, name)
            and not (snapshot.has_leader_changed and not snapshot.results[name].channels)
            and not (
                _may_stay_deferred(snapshot, operator, name) or _may_stay_deferred(snapshot, name, operator)
            )
            and not (
                _awaits_replacement(snapshot, operator, name) or _awaits_replacement(snapshot, name, operator)
            )
        ]
        if online and not _is_repair_blocked(snapshot, operator):
            yield f"{operator} has not verified its links to {online}, which are online"
