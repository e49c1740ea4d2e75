"""Held saves: every answer names what is not in force, and a refuted save holds back nothing else."""

from collections import Counter
from collections.abc import Iterator, Mapping
from itertools import chain

from chanmesh.checkers.held import are_acceptances, has_all_cells, list_changed_entries, rebuild_document
from chanmesh.checkers.neighbours import remove_neighbours
from chanmesh.checkers.problem import JsonObject, build_problem, get_domain
from chanmesh.model.result import Result
from chanmesh.testing.simulator.checkers.held_rules import may_break_rule
from chanmesh.testing.simulator.history import Epoch, History, Snapshot
from chanmesh.testing.simulator.oracle import is_component_satisfiable, restrict_document


def check_held_entries(history: History, epoch: Epoch, result: Result) -> Iterator[str]:
    """A client can rebuild the document in force from its own documents and `result`."""
    operator, in_force = result.operator, epoch.in_force[result.operator]
    last_index = max(
        [each.save_index for each in (in_force, epoch.refuted.get(operator)) if each]
        + [*in_force.held.values()]
    )
    ancestors = chain(
        *(history.iterate_ancestors(operator, each) for each in (last_index, in_force.save_index))
    )
    documents = {each.revision.number: each.revision.document for each in ancestors}
    documents[0] = {}
    number = result.in_force.revision if result.in_force else result.revision
    if not documents.keys() >= {number, *result.held.values()}:
        yield f"{result} names a revision that its operator has not saved"
        return
    rebuilt = rebuild_document(documents[number], result.held, documents.__getitem__)
    if entries := list_changed_entries(rebuilt, history.get_completed_document(operator, in_force)):
        yield f"{result} does not give the versions in force of {sorted(entries)}"


def _list_independent_saves(snapshot: Snapshot, operator: str) -> Iterator[set[str]]:
    """Yield the entries of each save that shares none with another, and each of its acceptances alone."""
    saves, saved = snapshot.pending_saves[operator], snapshot.saved[operator].document
    # The acceptance and the refusal of one constraint count as one entry.
    merged = [{key.replace("declined.", "accepted.", 1) for key in keys} for keys in saves]
    counts = Counter(chain(*merged))
    for keys, entries in zip(saves, merged, strict=True):
        if any(counts[each] > 1 for each in entries):
            continue
        if are_acceptances(keys, saved):
            names = sorted({key.partition(".")[2] for key in keys})
            yield from (keys & {f"accepted.{name}", f"declined.{name}"} for name in names)
        else:
            yield keys


def _removes_protection(
    in_force: Mapping[str, JsonObject], old: JsonObject, new: JsonObject, saved: JsonObject
) -> bool:
    """Return whether `new` unbinds a constraint of `old` on two cells that `saved` still constrains."""

    def collect_bound(document: JsonObject) -> set[tuple[frozenset[tuple[str, str]], str, str]]:
        problem = build_problem({**in_force, document["operator"]: document}.values())
        return {
            (frozenset(map(problem.cells.__getitem__, each.cells)), each.operator, each.entry)
            for each in problem.relations
            if each.entry.startswith("constraints.")
        }

    lost = collect_bound(old) - collect_bound(new) if has_all_cells(new) else set()
    return not {cells for cells, _, _ in lost}.isdisjoint(cells for cells, _, _ in collect_bound(saved))


def _overtakes_list(old: JsonObject, new: JsonObject, saved: JsonObject) -> bool:
    """Return whether `new` replaces a constraint of `old` on a cell with a channel that `saved` lacks."""
    cells = {
        each["cells"][0]
        for name, each in old.get("constraints", {}).items()
        if new.get("constraints", {}).get(name) != each
    }
    return any(
        set(get_domain(new["cells"][cell])).difference(
            get_domain(saved["cells"][cell]) if cell in saved["cells"] else ()
        )
        for cell in cells & new["cells"].keys()
    )


def _may_remove_deferred_entry(key: str, saved: JsonObject) -> bool:
    """Return whether `key` is a constraint that `saved` lacks, or a cell, which can stop being shared."""
    section, _, name = key.partition(".")
    return section == "cells" or (section == "constraints" and name not in saved.get("constraints", {}))


def check_held_saves(snapshot: Snapshot, operator: str, in_force: Mapping[str, JsonObject]) -> Iterator[str]:
    """Each independent save and each move into the band plan is in force, unless it has no solution there.

    `in_force` has the documents of all members, restricted by the band plan and the locks.
    """
    result, saved = snapshot.results[operator], snapshot.saved[operator].strictest
    _, revision, channels = snapshot.states[operator]
    entries = list_changed_entries(revision.document, remove_neighbours(saved, revision.deferred))
    if not revision.deferred and not entries <= result.held.keys():
        yield f"{operator} does not name the held entries {sorted(entries - result.held.keys())}"
    if (
        result.status == "unsatisfiable"
        and are_acceptances(entries, saved)
        and not (revision.deferred or result.outside_band_plan)
    ):
        yield f"{operator} is unsatisfiable, although it holds only the acceptances {sorted(entries)}"

    # `revision.document` lacks the entries for deferred members. `check_held_entries` verifies `result.held`.
    deferred_entries = list_changed_entries(saved, remove_neighbours(saved, revision.deferred))
    held = entries | (deferred_entries & result.held.keys())
    # The removal of a deferred entry, which has never bound, comes into force without the rest of its save.
    for keys in _list_independent_saves(snapshot, operator):
        atomic = {key for key in keys if not key.startswith(("accepted.", "declined."))}
        if operator in snapshot.past_deferrers:
            atomic -= {key for key in atomic - held if _may_remove_deferred_entry(key, saved)}
        if atomic & held and atomic - held:
            yield f"{operator} holds {sorted(atomic & held)}, but not the whole save with {sorted(atomic)}"

    def is_satisfiable(document: JsonObject, kept: Mapping[str, int]) -> bool:
        cells = document["cells"]
        kept = {cell: each for cell, each in kept.items() if each in cells.get(cell, {}).get("channels", ())}
        restricted = restrict_document(document, snapshot.withdrawn, kept, [saved])
        return has_all_cells(document) and is_component_satisfiable(
            {**in_force, operator: restricted}, operator
        )

    for keys in _list_independent_saves(snapshot, operator):
        document = rebuild_document(revision.strictest, dict.fromkeys(keys, 0), lambda _: saved)
        document = remove_neighbours(document, revision.deferred) if revision.deferred else document
        is_pending = keys & entries and not _removes_protection(in_force, revision.strictest, document, saved)
        kept = {cell: each for cell, each in channels.items() if f"cells.{cell}" not in keys}
        revisions = snapshot.pending_revisions[operator]
        if (
            is_pending
            and is_satisfiable(document, kept)
            and not may_break_rule(document, revision.document, revisions, channels)
            and not _overtakes_list(revision.document, document, saved)
        ):
            yield f"{operator} holds {sorted(keys)}, which fit the revisions in force"
    for cell in result.outside_band_plan:
        if saved["cells"].get(cell, {}).get("locked") == channels[cell]:
            continue  # A saved lock on the channel in force holds at once.
        if is_satisfiable(
            revision.strictest, {name: each for name, each in channels.items() if name != cell}
        ):
            yield f"{operator} keeps {cell} on a withdrawn channel, although it can move"
