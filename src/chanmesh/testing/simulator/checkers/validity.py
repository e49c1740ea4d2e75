"""P1: the channels in force satisfy the revisions in force, and each status says what is left out."""

from collections.abc import Hashable, Iterator
from itertools import islice, product
from math import inf
from typing import NamedTuple

from chanmesh.checkers.neighbours import list_named_neighbours
from chanmesh.checkers.problem import (
    CONFLICT,
    Problem,
    build_problem,
    get_neighbour,
    get_terms,
    is_satisfied,
    list_conflicts,
)
from chanmesh.checkers.verify import check_relations
from chanmesh.model.result import Result
from chanmesh.testing.simulator.checkers.held import check_held_entries
from chanmesh.testing.simulator.checkers.held_rules import check_overtaken_rules
from chanmesh.testing.simulator.fault_model import has_undetectable_fault, may_reveal_old_store
from chanmesh.testing.simulator.history import Epoch, History, SavedRevision

_MAX_VIEW_COUNT = 64
"""Further combinations of lost commits are not tried, so an answer that needs one is reported."""


def check_validity(history: History) -> Iterator[str]:
    for epoch in history.epochs:
        for violation in _check_epoch(epoch, history):
            yield f"epoch {epoch.number}: {violation}"
    for snapshot in history.settled:
        for operator, result in snapshot.results.items():
            peers = [name.removesuffix("/*") for name in result.excluded if name.endswith("/*")]
            if not snapshot.frozen.issuperset(peers):
                yield f"{operator} reports excluded {result.excluded}, although all members are online"


def _find_channels(history: History, operator: str, epoch: Epoch) -> dict[str, int] | None:
    """Return None unless the registry's present history has committed them, or their agent gave them."""
    state = next(history.iterate_states(operator, epoch), None)
    is_known = state and (state.epoch.history_id, state.revision.save_index) == (
        epoch.history_id,
        epoch.in_force[operator].save_index,
    )
    return state.channels if state and is_known else None


class _View(NamedTuple):
    """The problem of an epoch's revisions in force, and that with the refuted ones in their place."""

    in_force: Problem
    whole: Problem


def _remove_duplicates(revisions: list[SavedRevision | None]) -> list[SavedRevision | None]:
    return [each for index, each in enumerate(revisions) if each not in revisions[:index]]


def _list_views(history: History, epoch: Epoch) -> list[_View]:
    """Return each problem that the answers for `epoch` may be about.

    After a registry fault, a member that has yet to report has the state that it stored, and not that of
    its record. After a lost disk, some earlier terms may bind or not.
    """
    outdated = {
        name: states
        for name in (history.saves if epoch.history_id else ())
        if (states := history.list_current_states(name, epoch))
        and states[0].epoch.history_id < epoch.history_id
    }
    is_record_possible = {
        name: not history.is_final(name, states[-1], epoch)
        or history.was_revoked(name, states[-1].epoch.time, epoch.time)
        or has_undetectable_fault(history, name, states[-1].epoch.time, inf)
        for name, states in outdated.items()
    }
    options: list[list[SavedRevision | None]] = [
        _remove_duplicates(
            [*(state.revision for state in states), *[epoch.in_force.get(name)] * is_record_possible[name]]
        )
        for name, states in outdated.items()
    ]
    stale = history.list_outdated_refutations(epoch)
    refutations = [epoch.refuted]
    if stale:
        refutations.append({name: each for name, each in epoch.refuted.items() if name not in stale})
    views = []
    for choice, refuted in product(islice(product(*options), _MAX_VIEW_COUNT), refutations):
        chosen = epoch.in_force | dict(zip(outdated, choice, strict=True))
        in_force = {name: each for name, each in chosen.items() if each is not None}
        sections = (in_force.values(), (in_force | refuted).values())
        views.append(_View(*(build_problem(each.document for each in revisions) for revisions in sections)))
        if any(each.document != each.strictest for revisions in sections for each in revisions):
            views.append(
                _View(*(build_problem(each.strictest for each in revisions) for revisions in sections))
            )
    return views


def _check_epoch(epoch: Epoch, history: History) -> Iterator[str]:
    problem = build_problem(revision.document for revision in epoch.in_force.values())
    views = _list_views(history, epoch)
    assignments = {operator: _find_channels(history, operator, epoch) for operator in epoch.in_force}
    for operator, revision in epoch.in_force.items():
        yield from check_overtaken_rules(history, epoch, operator)
        if (assignment := assignments[operator]) is not None and (
            assignment.keys() != revision.document["cells"].keys()
        ):
            yield f"{operator} has {assignment}, which are not the cells of its revision in force"
        for result in history.results.get((operator, epoch.number), ())[:1]:
            yield from _check_channels(history, epoch, result, assignment)
            for peer in result.unverified:
                if not _may_list(history, epoch, operator, peer):
                    yield f"{operator} has an unverified link to {peer}, but no state was lost"
            if result.channels is not None:
                yield from check_held_entries(history, epoch, result)
            if operator not in epoch.refuted or result.assignment is not None:
                yield from min((list(_check_status(history, epoch, result, each)) for each in views), key=len)
    channels = [(assignments[operator] or {}).get(cell) for operator, cell in problem.cells]
    for (operator, cell), domain, channel in zip(problem.cells, problem.domains, channels, strict=True):
        if channel is not None and channel not in domain:
            yield f"{operator}/{cell} has channel {channel}, which is not in its domain"
    yield from check_relations(build_problem(history.list_documents(epoch).values()), channels)


def _check_channels(
    history: History, epoch: Epoch, result: Result, assignment: dict[str, int] | None
) -> Iterator[str]:
    """A frozen member has no channels to give, also if its replacement is refuted."""
    operator = result.operator
    if result.channels is None:
        saved_at = history.get_save(operator, epoch.in_force[operator]).time
        is_frozen = any(time >= saved_at for time in history.freezes.get(operator, ()))
        if operator not in epoch.refuted or not (is_frozen or history.was_disk_lost(operator, saved_at, inf)):
            yield f"{operator} reports no channels for its revision in force"
        return
    earlier = next((each for each in history.iterate_states(operator, epoch) if each.epoch != epoch), None)
    if operator not in epoch.committed and earlier and earlier.epoch.history_id == epoch.history_id:
        since = earlier.epoch.time  # E2: a later backup can replace the store that was silently old.
        if not (
            may_reveal_old_store(history, operator, since)
            and history.was_disk_lost(operator, since, epoch.time)
        ):
            assignment = earlier.channels
    if result.channels != assignment:
        yield f"{operator} reports {result.channels}, but the epochs have committed {assignment}"


def _find_verification_time(history: History, epoch: Epoch, operator: str, peer: str) -> float:
    """Return a time before `epoch` after which clients read at both ends that their link was verified."""
    times: dict[str, float] = {}
    for started_at, ended_at, result, _ in history.reads:
        other = {operator: peer, peer: operator}.get(result.operator)
        if other and result.epoch < epoch.number and ended_at < epoch.time and result.channels:
            if other in result.unverified:
                times.clear()
            else:
                times[result.operator] = started_at
    return min(times.get(name, 0.0) for name in (operator, peer))


def _may_list(history: History, epoch: Epoch, operator: str, peer: str) -> bool:
    """A listing needs a deferral, or a fault since the link was last verified at both ends.

    A neighbour that has lost its disk is no cause while its certain record binds it.
    """
    revision, other = epoch.in_force[operator], epoch.in_force.get(peer)
    is_named = peer in list_named_neighbours(revision.document)
    if peer in revision.deferred or (is_named and other is not None and operator in other.deferred):
        return True
    since = _find_verification_time(history, epoch, operator, peer)
    commit_times = [
        each.time for each in history.epochs if peer in each.committed and each.time <= epoch.time
    ]
    return (
        history.has_cold_start(since, epoch.time)
        or history.was_disk_lost(operator, since, epoch.time)
        or history.was_disk_lost(peer, since, max(commit_times, default=0.0))
        or any(
            history.was_revoked(name, since, epoch.time)
            or may_reveal_old_store(history, name, since)
            or has_undetectable_fault(history, name, since, epoch.time)
            for name in (operator, peer)
        )
    )


def _check_status(history: History, epoch: Epoch, result: Result, view: _View) -> Iterator[str]:
    operator = result.operator
    revision = epoch.in_force[operator]
    declared = history.get_completed_document(operator, revision).get("constraints", {})
    deferred = {name for name, each in declared.items() if get_neighbour(each) in revision.deferred}
    if not (deferred.issubset(result.unbound) and set(revision.deferred).issubset(result.unverified)):
        yield f"{result} does not list the deferred {revision.deferred} and their constraints"
    reported, expected = (
        sorted(name for name in names if get_neighbour(declared[name]) not in result.unverified)
        for names in (result.unbound, view.in_force.unbound.get(operator, ()))
    )
    if reported != expected:
        yield f"{operator} reports unbound {reported}, expected {expected}"
    unnamed = {name.removesuffix("/*") for name in result.excluded if name.endswith("/*")}
    inexact = unnamed | set(result.unverified)
    reported = sorted(
        name
        for name in result.excluded
        if (name.split("/")[0] if "/" in name else get_neighbour(declared[name])) not in inexact
    )
    left_out = _list_constraints(view.whole, operator) - _list_constraints(view.in_force, operator)
    left_out |= _list_hidden_conflicts(history, view, epoch, result)
    expected = sorted(name for peer, name, _ in left_out if peer not in inexact)
    # An acceptor may not know that the declarer's refuted revision removes the constraint. Until the two
    # have a link, it does not learn that of any revision.
    named = list_named_neighbours(revision.document)
    unknown = {
        name
        for name in reported
        if (number := result.held.get(f"accepted.{name}")) is not None
        if _is_refuted(epoch, name) or not (number or name.partition("/")[0] in named)
    }
    reported = [each for each in reported if each in expected or each not in unknown]
    if reported != expected or not all(_may_leave_out(epoch, operator, peer) for peer in unnamed):
        yield f"{operator} reports excluded {result.excluded}, expected {expected}"
    reported, expected = (
        [
            name
            for name in names
            if (name.split("/")[0] if "/" in name else name in declared and get_neighbour(declared[name]))
            not in result.unverified
        ]
        for names in (result.conflicts, list_conflicts(view.in_force, revision.document))
    )
    if reported != expected:
        yield f"{operator} reports the conflicts {result.conflicts}, expected {expected}"
    is_incomplete = result.unbound or result.excluded or result.unverified or result.outside_band_plan
    if result.status != ("incomplete" if is_incomplete or result.held or result.conflicts else "solved"):
        yield f"the status of {result} contradicts its lists"


def _list_hidden_conflicts(
    history: History, view: _View, epoch: Epoch, result: Result
) -> set[tuple[str, str, Hashable]]:
    """Return the constraints on the cells of `result` that only a refuted `observed` channel violates."""
    observed, corrected = (
        {
            (owner, name): cell["observed"]
            for owner in epoch.refuted.keys() & epoch.in_force.keys() - {result.operator}
            for name, cell in revisions[owner].document["cells"].items()
            if "observed" in cell
        }
        for revisions in (epoch.in_force, epoch.refuted)
    )
    for owner, name in corrected.keys() - observed.keys():  # Its first mark is refuted too.
        if (channel := (_find_channels(history, owner, epoch) or {}).get(name)) is not None:
            observed[owner, name] = channel
    own, problem = (
        {(result.operator, name): each for name, each in (result.channels or {}).items()},
        view.in_force,
    )
    before, after = own | observed, own | observed | corrected
    hidden = [
        relation
        for relation in (problem.relations if observed else ())
        for cells in [[problem.cells[index] for index in relation.cells]]
        for terms in [{key: each for key, each in relation.definition.items() if key != CONFLICT}]
        if all(cell in before for cell in cells)
        and is_satisfied(terms, [before[cell] for cell in cells])
        and not is_satisfied(terms, [after[cell] for cell in cells])
    ]
    constraints = _list_constraints(problem._replace(relations=hidden), result.operator)
    return constraints & _list_constraints(view.whole, result.operator)


def _is_refuted(epoch: Epoch, reference: str) -> bool:
    return reference.partition("/")[0] in epoch.refuted


def _may_leave_out(epoch: Epoch, operator: str, owner: str) -> bool:
    """Return whether `operator` needs the terms of the refuted `owner` to tell what is left out."""
    return owner in epoch.refuted and any(
        get_neighbour(constraint) == other
        for revision, other in ((epoch.in_force[operator], owner), (epoch.refuted[owner], operator))
        for constraint in revision.document.get("constraints", {}).values()
    )


def _list_constraints(problem: Problem, operator: str) -> set[tuple[str, str, Hashable]]:
    """Return (neighbour, name as `operator` reports it, terms) for the constraints that bind its cells."""
    constraints: set[tuple[str, str, Hashable]] = set()
    for relation in problem.relations:
        section, _, name = relation.entry.partition(".")
        if section == "constraints" and any(problem.cells[index][0] == operator for index in relation.cells):
            neighbour, terms = get_neighbour(relation.definition), get_terms(relation.definition)
            if relation.operator == operator:
                constraints.add((neighbour, name, terms))
            elif neighbour == operator:
                constraints.add((relation.operator, f"{relation.operator}/{name}", terms))
    return constraints
