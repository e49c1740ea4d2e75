"""Checks that every saved revision gets a verdict after the last repair, or is rightly blocked (P6)."""

import math
from collections.abc import Iterator, Mapping
from functools import cache

from chanmesh.checkers.problem import JsonObject, merge_patch
from chanmesh.testing.history.format import Blocked, Healed, Violation
from chanmesh.testing.history.index import HistoryIndex
from chanmesh.testing.history.protection import get_channels
from chanmesh.testing.history.refutations import RefutationChecker
from chanmesh.testing.history.restrictions import list_restricted_documents, remove_withdrawn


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


def _check_blocked_change(
    history: HistoryIndex, refutations: RefutationChecker, event: Blocked, blocked: Mapping[str, Blocked]
) -> Iterator[Violation]:
    """It names a member whose rules are lost, or a change that does, and needs such a member to move."""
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
    if not (lost.keys() - {event.operator}).intersection(named):
        yield Violation("P6", f"{prefix}, but it waits for no member that has lost its rules")
        return

    @cache
    def list_fixed_documents(operator: str) -> list[JsonObject]:
        channels = get_channels(lost.get(operator))
        documents = list_restricted_documents(history, operator, event.epoch, event.at)
        return [
            merge_patch(
                document,
                {
                    "cells": {
                        cell: {"locked": channels[cell]}
                        for cell in channels.keys() & document["cells"].keys()
                    }
                },
            )
            for document in documents
        ]

    saved = {
        operator: remove_withdrawn(history, history.logs[operator].versions[-1].document, event.at)
        for operator in blocked
    }
    groups = [{event.operator: saved[event.operator]}, saved]
    statuses = {refutations.solve_revisions(group, list_fixed_documents) for group in groups[: len(saved)]}
    is_certain = all(report and history.is_last_before_loss(name, report) for name, report in lost.items())
    if "solved" in statuses and is_certain:
        yield Violation("P6", f"{prefix}, but it fits the channels of {sorted(lost)}, which are fixed")
    else:
        history.counts[f"{'confirmed' if statuses == {'unsatisfiable'} else 'undecided'}_blocked_count"] += 1
