"""P11: withdrawn consent moves no cell, and a loss neither changes consent unasked nor what it covers."""

from collections.abc import Hashable, Iterator

from msgspec import to_builtins

from chanmesh.checkers.problem import JsonObject, build_problem, get_domain, get_neighbour, get_terms
from chanmesh.testing.simulator.fault_model import has_certain_record, is_heard, list_binding_saves
from chanmesh.testing.simulator.history import Epoch, History, Save, Snapshot


def check_consent(history: History) -> Iterator[str]:
    for index, epoch in enumerate(history.epochs[1:]):
        for operator in epoch.committed:
            yield from _check_withdrawals(history, history.epochs[index], epoch, operator)
    for operator, saves in history.saves.items():
        for save in saves:
            if save.request and save.request.omits_consent:
                yield from _check_kept_acceptances(history, operator, save)
            if save.request and save.request.is_confirmation and not save.request.is_forced:
                yield from _check_unasked_confirmation(history, operator, save)
    for snapshot in history.settled:
        yield from _check_earlier_terms(snapshot)


def _list_incoming(document: JsonObject, others: list[JsonObject]) -> set[tuple[str, str]]:
    """Return (own cell, "declarer/name") for each constraint of `others` that binds a cell of `document`."""
    operator, problem = document["operator"], build_problem([document, *others])
    return {
        (problem.cells[each.cells[1]][1], f"{each.operator}/{each.entry.removeprefix('constraints.')}")
        for each in problem.relations
        if each.entry.startswith("constraints.") and problem.cells[each.cells[1]][0] == operator
    }


def _check_withdrawals(history: History, previous: Epoch, epoch: Epoch, operator: str) -> Iterator[str]:
    """From its reply on, a withdrawal pins its cell until its revision is in force.

    The reply waits for a read that withdraws the earlier votes. So does any later read, and a later vote
    obeys the withdrawal even if the reply is an error.
    """
    read, revision = history.find_last_read(operator, epoch.time), epoch.in_force[operator]
    replied_by = max(epoch.vote_times[operator], read.started_at if read else 0.0)
    candidates = (
        list_binding_saves(history, operator, epoch.time, replied_by),
        list_binding_saves(history, operator, epoch.time, is_confirmed=True),
    )
    saves = min(filter(None, candidates), key=len, default=[])
    if not saves or saves[0].revision.save_index + bool(revision.held) <= revision.save_index:
        return
    states = history.list_current_states(operator, previous)
    outside = set[int]().union(*(each for time, each in history.band_plans if time <= epoch.time))
    moved = {
        cell
        for cell, channel in epoch.committed[operator].items()
        if states
        and all(state.channels.get(cell, channel) != channel for state in states)
        and all(state.channels[cell] in get_domain(revision.document["cells"][cell]) for state in states)
        and not any(state.channels[cell] in outside for state in states)
        and all(cell in save.revision.document["cells"] for save in saves)
    }
    others = [each.document for name, each in epoch.in_force.items() if name != operator] if moved else []
    withdrawn = _list_incoming(revision.document, others).difference(
        *(_list_incoming(save.revision.document, others) for save in saves)
    )
    for cell, name in sorted(withdrawn):
        if cell in moved:
            yield f"epoch {epoch.number} moves {operator}/{cell}, after its consent to {name} was withdrawn"


def _collect_consent(document: JsonObject) -> set[Hashable]:
    standing = {
        (name, peer) for name, cell in document["cells"].items() for peer in cell.get("shared_with", ())
    }
    return standing | _collect_acceptances(document)


def _collect_acceptances(document: JsonObject) -> set[Hashable]:
    return {(key, get_terms(entry)) for key, entry in document.get("accepted", {}).items()}


def _is_superseded_by_freeze(history: History, operator: str, save: Save) -> bool:
    """Return whether a silently old store took `save`, and was frozen again before any epoch covered it."""
    faults = history.list_disk_faults(operator, 0.0, save.time)
    frozen_at = min((time for time in history.freezes.get(operator, ()) if time > save.time), default=None)
    return (
        frozen_at is not None
        and bool(faults and faults[-1].kind == "rolled_back")
        and not history.was_disk_lost(operator, save.time, frozen_at)
        and not is_heard(history, operator, save, frozen_at)
    )


def _check_unasked_confirmation(history: History, operator: str, save: Save) -> Iterator[str]:
    """A frozen member's first document passes without a prompt only with the consent that it last saved."""
    parent = history.saves[operator][save.parent_index] if save.parent_index >= 0 else None
    if parent and not any(parent.time <= time <= save.time for time in history.freezes.get(operator, ())):
        return  # It edits an earlier confirmation, and the ordinary guards apply.
    if _is_superseded_by_freeze(history, operator, save):
        return
    earlier = [
        each
        for each in list_binding_saves(history, operator, save.time)
        if each.revision.save_index < save.revision.save_index
    ]
    consent = _collect_consent(save.revision.document)
    if earlier and all(_collect_consent(each.revision.document) != consent for each in earlier):
        yield f"revision {save.revision.number} of the frozen {operator} changed its consent without a prompt"


def _check_kept_acceptances(history: History, operator: str, save: Save) -> Iterator[str]:
    """A file without `accepted` keeps the saved entries, or after a loss those of the revision in force."""
    saves, document = history.saves[operator], save.revision.document
    kept, prefix = _collect_acceptances(document), f"revision {save.revision.number} of {operator}"
    earlier = (each.revision.document for each in saves[: save.revision.save_index])
    if kept.difference(*map(_collect_acceptances, earlier)):
        yield f"{prefix} accepts terms that its operator never accepted"
    parent = saves[save.parent_index] if save.parent_index >= 0 else None
    # A later backup can replace a frozen store, and is then edited like any other.
    freezes = history.freezes.get(operator, ()) if save.request and save.request.is_confirmation else ()
    base = parent.revision if parent else None
    if any((parent.time if parent else 0.0) <= time <= save.time for time in freezes):
        epoch = history.find_last_epoch(save.time)
        base = (
            epoch.in_force.get(operator)
            if epoch and has_certain_record(history, operator, save.time)
            else None
        )
    if base is not None and not _is_superseded_by_freeze(history, operator, save):
        accepted = history.get_completed_document(operator, base).get("accepted", {})
        entries = {key: entry for key, entry in accepted.items() if entry["cells"][0] in document["cells"]}
        if kept != _collect_acceptances({"accepted": entries}):
            yield f"{prefix} has other acceptances than revision {base.number}, although its file states none"


def _find_earlier_terms(operator: str, documents: list[JsonObject]) -> set[tuple[str, str, Hashable]]:
    """Return (neighbour, name, terms) for each constraint of `operator` that binds on earlier terms."""
    problem = build_problem(documents)
    return {
        (get_neighbour(each.definition), name, get_terms(each.definition))
        for each in problem.relations
        for name in problem.unbound.get(operator, ())
        if (each.operator, each.entry) == (operator, f"constraints.{name}")
    }


def _check_earlier_terms(snapshot: Snapshot) -> Iterator[str]:
    """Accepted terms bind until their constraint is removed, and no longer, whatever disks are lost."""
    revisions = [state.revision for state in snapshot.states.values()]
    for operator, status in snapshot.statuses.items():
        if operator in snapshot.frozen or operator not in snapshot.states:
            continue
        required = _find_earlier_terms(operator, [each.document for each in revisions])
        possible = _find_earlier_terms(operator, [each.strictest for each in revisions])
        terms = to_builtins(status.earlier_terms)
        listed = {(get_neighbour(each), name, get_terms(each)) for name, each in terms.items()}
        for peer, name, _ in required - listed:
            if peer not in status.unverified:
                yield f"{operator} has forgotten the terms of {name!r} that {peer} accepted"
        for peer, name, _ in listed - possible:
            if peer not in status.unverified:
                yield f"{operator} has revived removed terms of {name!r}, which bind {peer}"
