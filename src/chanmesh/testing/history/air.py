"""Checks the radios of a history (P13), with the epochs that the leaders' decisions and the reads show."""

import math
from collections.abc import Collection, Iterator

from chanmesh.checkers.neighbours import remove_neighbours
from chanmesh.checkers.problem import JsonObject
from chanmesh.checkers.refuted import get_in_force
from chanmesh.testing.air import log as air
from chanmesh.testing.air.check import check_air
from chanmesh.testing.history.format import Decision, Fault, RadiosSettled, Targets, Violation
from chanmesh.testing.history.index import HistoryIndex


def _find_document(history: HistoryIndex, operator: str, epoch: int) -> JsonObject | None:
    """Return the document in force, with its entries towards the deferred members."""
    if (decided := history.decisions.find_in_force(operator, epoch)) is None:
        return None
    version = history.find_decided_version(operator, decided)
    if decided.variant:
        version = history.find_variant(operator, decided)
    return version and version.document


def _list_epochs(history: HistoryIndex, operators: Collection[str]) -> Iterator[air.AirEpoch]:
    """An operator's targets are the last that a client was given, which includes those of each run.

    The documents are those of `operators`, without their entries towards the others, which have no radios.
    """
    others = history.logs.keys() - operators
    restricted: dict[tuple[str, object], JsonObject] = {}

    def find_document(name: str, epoch: int) -> JsonObject | None:
        if not others:
            return _find_document(history, name, epoch)
        key = name, history.decisions.find_in_force(name, epoch)
        if key not in restricted and (found := _find_document(history, name, epoch)):
            restricted[key] = remove_neighbours(found, others)
        return restricted.get(key)

    seen: dict[int, dict[str, dict[str, int]]] = {}
    for read, result in history.reads:
        if in_force := get_in_force(result):
            seen.setdefault(result["epoch"], {})[read.operator] = in_force["assignment"]
    for event in history.events:
        if isinstance(event, Targets):
            seen.setdefault(event.epoch, {})[event.operator] = event.channels
    channels: dict[str, dict[str, int]] = {}
    times = {event.epoch: event.at for event in history.events if isinstance(event, Decision)}
    for number in sorted(times):
        channels |= {name: each for name, each in seen.get(number, {}).items() if name not in others}
        documents = {name: found for name in operators if (found := find_document(name, number))}
        targets = {(name, cell): each[cell] for name, each in channels.items() for cell in each}
        decided = ((name, history.decisions.find_in_force(name, number)) for name in operators)
        peers = {name: each.deferred for name, each in decided if each and each.deferred}
        deferred = frozenset((name, peer) for name in peers for peer in peers[name])
        completed = {name: documents[name] for name in peers.keys() & documents.keys()}
        documents |= {name: remove_neighbours(each, peers[name]) for name, each in completed.items()}
        yield air.AirEpoch(number, times[number], documents, targets, deferred, completed)


def check_radios(history: HistoryIndex) -> Iterator[Violation]:
    events = [event for event in history.events if isinstance(event, air.Event)]
    if not events:
        return
    tunings = [each for each in events if isinstance(each, air.Tuning) and each.is_cleared]
    history.counts["radio_start_count"] = sum(each.channel is not None for each in tunings)
    history.counts["radio_stop_count"] = sum(each.channel is None for each in tunings)
    faults = [event for event in history.events if isinstance(event, Fault)]
    has_lost_registry = history.has_lost_registry(-math.inf, math.inf)
    named = [each.operators for each in history.events if isinstance(each, RadiosSettled) and each.operators]
    if not (epochs := list(_list_epochs(history, named[0] if named else history.logs))):
        history.counts["undecided_radio_event_count"] = len(events)  # The leaders' decisions are missing.
    log = air.AirLog(
        epochs,
        events,
        losses=[(fault.at, name) for fault in faults for name in fault.lost_disks],
        saves={
            name: [(version.invoked_at, version.document) for version in each.versions]
            for name, each in history.logs.items()
        },
        frozen_operators={
            name
            for name, epochs in history.epochs_without_channels.items()
            if max(epochs, default=0) >= history.final_epoch
        },
        withdrawn_channels=frozenset(each.channel for each in history.withdrawals),
        excluded_from={
            name: fault.at
            for fault in reversed(faults)
            for name in fault.lost_disks
            if fault.is_silent and has_lost_registry
        },
        is_settled=any(isinstance(event, RadiosSettled) for event in history.events),
    )
    yield from (Violation("P13", message) for message in check_air(log))
