"""P4: an acknowledged change survives crashes and failed writes, and vanishes with no disk unnoticed."""

from collections.abc import Iterator

from chanmesh.checkers.problem import JsonObject, remove_history
from chanmesh.testing.simulator.fault_model import may_vanish
from chanmesh.testing.simulator.history import History, Save

_CONSENT_SECTIONS = ("accepted", "declined")


def check_durability(history: History) -> Iterator[str]:
    if history.unexplained_recovery_count:
        # Recovery restores a valid solution, so it would hide a vote that was sent before it was durable.
        yield f"{history.unexplained_recovery_count} stores were found to be behind without a lost disk"
    yield from _check_saved_documents(history)
    yield from _check_restarts(history)
    yield from _check_reads(history)


def _get_file(save: Save) -> JsonObject:
    return remove_history(save.revision.document)


def _remove_consent(document: JsonObject) -> JsonObject:
    return {key: section for key, section in document.items() if key not in _CONSENT_SECTIONS}


def _remove_observed(document: JsonObject) -> JsonObject:
    """The agent sets this field. `checkers/observation.py` checks its effects."""
    cells = {
        name: {key: each for key, each in cell.items() if key != "observed"}
        for name, cell in document["cells"].items()
    }
    return document | {"cells": cells}


def _find_origin(saves: list[Save], index: int) -> int:
    """Return the index of the client's save that the save `index` is or repeats."""
    while index >= 0 and saves[index].request is None:
        index = saves[index].parent_index
    return index


def _check_saved_documents(history: History) -> Iterator[str]:
    """An agent saves a client's file, or repeats its saved document to leave a withdrawn channel or mode."""
    for operator, saves in history.saves.items():
        for save in saves:
            saved, request = _get_file(save), save.request
            if history.modes:
                saved = _remove_observed(saved)
                request = request and request._replace(file=_remove_observed(request.file))
            if request is None:
                is_submitted = save.parent_index >= 0 and saved == _remove_observed(
                    _get_file(saves[save.parent_index])
                )
            elif request.omits_consent:
                is_submitted = _remove_consent(saved) == _remove_consent(request.file)
            else:
                is_submitted = saved == request.file
            if not is_submitted:
                yield f"{operator} never submitted the document of its revision {save.revision.number}"


def _check_restarts(history: History) -> Iterator[str]:
    for operator, time, index, document in history.restarts:
        saves = history.saves.get(operator, [])
        if index >= 0 and document != _get_file(saves[index]):
            yield f"{operator} restarted at {time} s with a document that is not that of its revision"
        for save in [each for each in saves if each.acknowledged_at <= time][-1:]:
            is_missing = _find_origin(saves, index) < save.revision.save_index
            if is_missing and not history.was_disk_lost(operator, save.time, time):
                yield f"{operator} restarted at {time} s without revision {save.revision.number}"


def _check_reads(history: History) -> Iterator[str]:
    """A store that lacks an acknowledged save must give no result, outside the exclusions E1 and E2."""
    for started_at, ended_at, result, index in history.reads:
        saves = history.saves.get(result.operator, [])
        if (result.saved_revision or result.revision) != (saves[index].revision.number if index >= 0 else 0):
            yield f"{result} is not about the revision that its agent serves"
        included, replaced_count = _list_included(saves, index)
        for save in saves[replaced_count:]:
            is_missing = save.revision.save_index not in included and save.acknowledged_at < started_at
            if is_missing and not may_vanish(history, result.operator, save, ended_at):
                yield f"the acknowledged revision {save.revision.number} has vanished unnoticed: {result}"


def _list_included(saves: list[Save], index: int) -> tuple[set[int], int]:
    """Return the saves that the save `index` builds on, and how many earlier ones a whole file replaced."""
    included = set()
    while index >= 0:
        included.add(index)
        if (request := saves[index].request) is not None and not request.is_patch:
            break
        index = saves[index].parent_index
    return included, max(index, 0)
