"""Checks that every saved revision gets a verdict after the last repair, or is rightly blocked (P6)."""

import math
from collections.abc import Collection, Iterator, Mapping
from functools import cache, partial
from itertools import chain, combinations, islice, product
from typing import NamedTuple

from chanmesh.checkers.neighbours import (
    is_removal,
    list_named_neighbours,
    list_shared_cells,
    list_withdrawn_cells,
    pin_cells,
    remove_neighbours,
)
from chanmesh.checkers.problem import JsonObject, merge_patch
from chanmesh.testing.history.documents import Version
from chanmesh.testing.history.epochs import Report
from chanmesh.testing.history.format import Blocked, Deferral, Healed, StoredVote, Violation
from chanmesh.testing.history.index import HistoryIndex
from chanmesh.testing.history.protection import get_channels, list_lost_votes
from chanmesh.testing.history.refutations import RefutationChecker
from chanmesh.testing.history.restrictions import list_restricted_documents, remove_withdrawn

MAX_GROUP_COUNT = 128
"""A blocked change is solved with all others, and with this many proper subsets. More leave it undecided."""


def check_liveness(history: HistoryIndex, refutations: RefutationChecker) -> Iterator[Violation]:
    healed = next((event for event in reversed(history.events) if isinstance(event, Healed)), None)
    if healed is None:
        yield Violation("P6", "the history ends before its faults were repaired")
        return
    converged_at: dict[str, float] = {}
    for read, result in history.reads:
        if read.epoch is None and read.invoked_at >= healed.at and result["status"] != "pending":
            log = history.logs[read.operator]
            if result["revision"] >= log.get_acknowledged_revision(math.inf, math.inf):
                converged_at.setdefault(read.operator, read.completed_at)
    deadline = healed.at + healed.timeout_s
    late = [operator for operator in history.logs if converged_at.get(operator, math.inf) > deadline]
    blocked = {
        event.operator: event
        for event in history.events
        if isinstance(event, Blocked) and event.operator in late
    }
    for event in blocked.values():
        yield from _check_blocked_change(history, refutations, event, blocked)
    if late := [operator for operator in late if operator not in blocked]:
        yield Violation(
            "P6",
            f"{len(late)} agents reported no epoch that covers their changes within "
            f"{healed.timeout_s:g} s of the last repair: {', '.join(late[:10])}",
        )
    else:
        history.convergence_s = max(converged_at.values(), default=healed.at) - healed.at


def check_deferral(
    history: HistoryIndex, refutations: RefutationChecker, event: Deferral
) -> Iterator[Violation]:
    """`history` ends at `event`. The replacement was rightly blocked, so the deferral hides no deadlock."""
    blocked = {each.operator: each for each in event.blocked}
    yield from _check_blocked_change(history, refutations, event.blocked[0], blocked)


class _Pins(NamedTuple):
    """The cells in force of a member that is not frozen, which no search may move."""

    channels: JsonObject
    frozen_peers: set[str]
    """The frozen members that it lists as unverified."""
    unverified: set[str]
    """The cells that it shares with `frozen_peers`."""
    withdrawn: set[str]
    """The cells on which its saved revision withdraws consent."""


def _find_pins(history: HistoryIndex, operator: str, frozen: Collection[str]) -> _Pins:
    report = None if operator in frozen else history.find_last_solved(operator, math.inf, math.inf)
    if report is None or report.in_force is None:
        return _Pins({}, set(), set(), set())
    document, saved = report.in_force.document, history.logs[operator].versions[-1].document
    peers = set(report.result.get("unverified", ())).intersection(frozen)
    return _Pins(
        get_channels(report), peers, list_shared_cells(document, peers), list_withdrawn_cells(document, saved)
    )


def _needs_frozen_vote(history: HistoryIndex, operator: str, frozen: Collection[str], pins: _Pins) -> bool:
    """Only removals commit on an unverified link, and a frozen member's links may all be unverified."""
    saved = history.logs[operator].versions[-1].document
    if operator in frozen:
        return not list_named_neighbours(saved).isdisjoint(frozen)
    report = history.find_last_solved(operator, math.inf, math.inf)
    old = (report.document if report else None) or {"cells": {}}
    return any(not is_removal(old, saved, peer) for peer in pins.frozen_peers)


def _check_blocked_change(
    history: HistoryIndex, refutations: RefutationChecker, event: Blocked, blocked: Mapping[str, Blocked]
) -> Iterator[Violation]:
    """Check that the blocked change names a member with fixed channels, or a change that does, and needs such
    a member to move."""
    prefix = f"{event.operator}: revision {event.revision} is blocked by {list(event.waiting_for)}"
    lost = {
        operator: history.find_last_solved(operator, event.epoch, event.at)
        for operator, epochs in history.epochs_without_channels.items()
        if max(epochs, default=0) >= event.epoch and history.is_recovering(operator, event.epoch, event.at)
    }
    named = list(event.waiting_for)
    for name in named:
        named += [
            each for each in (blocked[name].waiting_for if name in blocked else ()) if each not in named
        ]
    get_pins = cache(partial(_find_pins, history, frozen=lost))
    if not any(
        name in lost or get_pins(name).withdrawn
        for name in named
        if name != event.operator and name in history.logs
    ):
        yield Violation("P6", f"{prefix}, but it waits for no member that is frozen or has withdrawn consent")
        return

    list_in_force = cache(partial(list_restricted_documents, history, epoch=event.epoch, decided_by=event.at))
    saved = {
        operator: remove_withdrawn(history, history.logs[operator].versions[-1].document, event.at)
        for operator in blocked
    }
    others = [operator for operator in blocked if operator != event.operator]
    subsets = chain.from_iterable(combinations(others, size) for size in range(len(others)))
    groups = [
        {name: saved[name] for name in (event.operator, *each)} for each in islice(subsets, MAX_GROUP_COUNT)
    ] + [saved]

    def solve_group(
        group: Mapping[str, JsonObject], fixed: Mapping[str, list[JsonObject]], has_pins: bool
    ) -> str:
        def list_documents(name: str) -> list[JsonObject]:
            if name in fixed or not has_pins:
                return fixed[name] if name in fixed else list_in_force(name)
            pins = get_pins(name)
            return [
                pin_cells(each, pins.channels, pins.unverified | pins.withdrawn)
                for each in list_in_force(name)
            ]

        if has_pins:
            if any(
                _needs_frozen_vote(
                    history, name, lost.keys() - group.keys() | lost.keys() & {name}, get_pins(name)
                )
                for name in group
            ):
                return "unsatisfiable"
            group = {
                name: pin_cells(each, get_pins(name).channels, get_pins(name).unverified)
                for name, each in group.items()
            }
        return refutations.solve_revisions(group, list_documents)

    def solve_beside(fixed: Mapping[str, list[JsonObject]], has_pins: bool = True) -> str:
        statuses = {solve_group(group, fixed, has_pins) for group in groups}
        if len(groups) < 2 ** len(others):
            statuses.add("undecided")
        return next(status for status in ("solved", "undecided", "unsatisfiable") if status in statuses)

    votes = {name: list_lost_votes(history, name, report) for name, report in lost.items()}
    states = {
        name: _list_lost_states(history, name, report, votes[name], event.epoch)
        for name, report in lost.items()
    }
    statuses = {solve_beside(dict(zip(states, each, strict=True))) for each in product(*states.values())}
    is_exhaustive = all(
        report and (votes[name] or history.is_last_before_loss(name, report)) for name, report in lost.items()
    )
    # Their next documents can have any channels, rules and consent, so no constraint with them counts.
    status_without_lost = solve_beside({name: [] for name in lost}, has_pins=False)
    if statuses == {"solved"} and is_exhaustive:
        yield Violation("P6", f"{prefix}, but it fits the channels of {sorted(lost)}, which are fixed")
    elif status_without_lost == "unsatisfiable":
        yield Violation("P6", f"{prefix}, but it has no solution even if {sorted(lost)} move")
    else:
        is_confirmed = statuses == {"unsatisfiable"} and status_without_lost == "solved"
        history.counts[f"{'confirmed' if is_confirmed else 'undecided'}_blocked_count"] += 1


def _list_lost_states(
    history: HistoryIndex,
    operator: str,
    report: Report | None,
    votes: list[tuple[StoredVote, Version]],
    epoch: int,
) -> list[list[JsonObject]]:
    """Return the state of `report`, which is the last with channels, and those of the later `votes`.

    Each state is the list of its possible documents, with every cell locked on its channel. If the decisions
    are recorded, only the last committed vote counts, with the earlier states if a registry has lost it.
    """
    decisions, reported_epoch = history.decisions, report.result["epoch"] if report else 0
    documents = [report.document or {}, report.in_force.document] if report and report.in_force else []
    if report and report.in_force and (decided := decisions.find_in_force(operator, reported_epoch)):
        documents = [remove_neighbours(report.in_force.document, decided.deferred)]
    states = [(documents if report and report.deferred else documents[:1], get_channels(report))]
    if decisions.has_epoch(epoch):
        commits = {
            decision.epoch: (decision.at, vote, version)
            for vote, version in votes
            if (decision := decisions.vote_decisions.get(vote.identifier)) and decision.epoch > reported_epoch
        }
        for _, (at, vote, version) in sorted(commits.items()):
            states = states if history.has_lost_registry(at, math.inf) else []
            states.append(([remove_neighbours(version.document, vote.deferred)], vote.channels))
    else:
        states += [([remove_neighbours(each.document, vote.deferred)], vote.channels) for vote, each in votes]
    return [[_lock_cells(document, channels) for document in each] for each, channels in states]


def _lock_cells(document: JsonObject, channels: Mapping[str, int]) -> JsonObject:
    locks = {cell: {"locked": channels[cell]} for cell in channels.keys() & document["cells"].keys()}
    locked: JsonObject = merge_patch(document, {"cells": locks})
    return locked
