"""The local answer to a what-if. It reads only the committed state, so it sends nothing."""

import time
from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from chanmesh.core.agent import Agent, Link
from chanmesh.core.agent.held.preview import Preview
from chanmesh.core.agent.link.guard import iterate_conflicts
from chanmesh.core.agent.link.state import build_end
from chanmesh.core.consent.binding import bind_constraints, is_enforced
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.channel_sets import ChannelSet, has_channel, unite_sets
from chanmesh.model.consent import MAX_DESCRIBED_CHANGE_COUNT
from chanmesh.model.derived_dict import derive_dict
from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation
from chanmesh.model.feasibility import Contradiction, find_start_values, solve_document
from chanmesh.model.observation import find_own_conflicts
from chanmesh.model.what_if import NeighbourRequest, WhatIfResult
from chanmesh.wire.declaration import Declaration

_DISCLOSURE_CLAUSES = {
    "constraints": ("your constraint", "that you would remove your constraint"),
    "accepted": ("that you would accept its constraint", "that you would no longer accept its constraint"),
    "declined": ("that you would decline its constraint", "that you would no longer decline its constraint"),
}
"""By section of a declaration: the clauses for an added entry, and for a removed one."""


def _apply_links(
    index: DeclarationIndex, links: Mapping[str, Link], start: Mapping[str, int]
) -> tuple[dict[str, list[int]], set[str], dict[str, set[str]]]:
    """Return each constrained cell's channels that fit the neighbours' values, and the unbound own names.

    The third value has, for each cell, the neighbours whose constraints its channel in `start` violates.
    """
    declarers: dict[str, set[str]] = {}
    conflicts: dict[str, set[ChannelSet]] = {}
    declared = index.document.constraints
    unbound = set(declared)
    for peer, own in index.declarations.items():
        if (link := links.get(peer)) is None:
            continue
        for bound in bind_constraints(own, link.peer.declaration):
            own_cell, peer_cell, terms, name, is_own = bound
            if is_own and terms == declared[name]:
                unbound.remove(name)
            if not is_enforced(bound, own, link.peer.declaration):
                continue
            value = link.peer.values[link.peer.declaration.cells.index(peer_cell)]
            excluded = terms.get_conflicts(0 if is_own else 1, (value, value))
            conflicts.setdefault(own_cell, set()).add(excluded)
            if not is_own and own_cell in start and has_channel(excluded, start[own_cell]):
                declarers.setdefault(own_cell, set()).add(peer)
    domains = {}
    for cell, sets in conflicts.items():
        excluded = unite_sets(list(sets))
        domain = index.document.cells[cell].domain
        domains[cell] = [channel for channel in domain if not has_channel(excluded, channel)]
    return domains, unbound, declarers


def complete_solution(result: WhatIfResult, preview: Preview, links: Mapping[str, Link]) -> WhatIfResult:
    """Return `result` with the conflicts of its assignment, or undecided if that moves a pinned cell."""
    if (values := result.assignment) is None:
        return result
    if moved := [cell for cell, channel in preview.pins if values[cell] != channel]:
        reason = f"it moves {moved[0]!r}, which stays until your held withdrawal of consent is in force"
        return replace(result, status="undecided", assignment=None, retuned={}, declarers={}, reason=reason)
    names = (
        each.name if each.is_own else f"{peer}/{each.name}"
        for peer, own in preview.declarations.declarations.items()
        if own.observed and peer in links
        for each in iterate_conflicts(build_end(own, values), links[peer].peer)
    )
    return replace(result, conflicts=tuple(sorted((*find_own_conflicts(preview.document), *names))))


def _list_requests(index: DeclarationIndex, links: Mapping[str, Link]) -> dict[str, NeighbourRequest]:
    """Leave out a neighbour that only gets acceptances, which it has asked for."""
    requests = {}
    for peer, new in sorted(index.declarations.items()):
        old = links[peer].own.declaration if peer in links else Declaration(b"", (), ())
        declared = dict(old.constraints)
        names = tuple(name for name, entry in new.constraints if declared.get(name) != entry)
        cells = tuple(cell for cell in new.cells if cell not in old.cells)
        if names or any(cell not in new.restricted for cell in cells):
            requests[peer] = NeighbourRequest(names, cells)
    return requests


def _describe_disclosures(
    saved: DeclarationIndex, in_force: DeclarationIndex, index: DeclarationIndex
) -> Iterator[str]:
    for peer in sorted(index.find_changed_peers(saved)):
        old, committed, new = (each.get_declaration(peer) for each in (saved, in_force, index))
        for cell in new.cells:
            if cell not in old.cells:
                yield f"{peer} channels of {cell!r}, which is not shared with it"
            elif cell in old.restricted and cell not in new.restricted:
                yield f"{peer} more channels of {cell!r}, under standing consent"
        for cell in sorted(_get_standing(old) & _get_standing(committed) - _get_standing(new)):
            yield f"{peer} that you would end its standing consent on {cell!r}"
        for section, (added, removed) in _DISCLOSURE_CLAUSES.items():
            before, known, after = (dict(getattr(each, section)) for each in (old, committed, new))
            for name, entry in after.items():
                if entry not in (before.get(name), known.get(name)):
                    yield f"{peer} {added} {name!r}"
            yield from (
                f"{peer} {removed} {name!r}" for name in before if name in known and name not in after
            )


def _get_standing(declaration: Declaration) -> set[str]:
    return set(declaration.cells).difference(declaration.restricted)


def list_disclosures(
    saved: DeclarationIndex, in_force: DeclarationIndex, index: DeclarationIndex
) -> tuple[str, ...]:
    """Return what a search with `index` would show the neighbours beyond `saved`, and the terms in force."""
    clauses = list(_describe_disclosures(saved, in_force, index))
    if (hidden_count := len(clauses) - MAX_DESCRIBED_CHANGE_COUNT) > 0:
        clauses[MAX_DESCRIBED_CHANGE_COUNT:] = [f"{hidden_count} more such entries"]
    return tuple(clauses)


def find_unlinked_peers(core: Agent, document: Document, links: Mapping[str, Link]) -> set[str]:
    """Return the operators that `document` names, and that `links` lacks.

    A deferred member with an unchanged declaration is left out, because a save defers it too.
    """
    saved, deferred = core.declarations, set(core.attempts.select_saved().deferred)
    return {
        peer
        for peer, declaration in saved.derive_index(document).declarations.items()
        if peer not in links and (declaration != saved.get_declaration(peer) or peer not in deferred)
    }


def add_retunings(result: WhatIfResult, document: Document, values: Mapping[str, int]) -> WhatIfResult:
    """Return `result` with the moves from the committed `values`, or from `current`, to its assignment."""
    start = find_start_values(document, values)
    moves = sorted((result.assignment or {}).items())
    return replace(
        result, retuned={cell: (start[cell], new) for cell, new in moves if start.get(cell, new) != new}
    )


def _apply_windows(document: Document, wall_time: float) -> Document:
    cells = {
        name: replace(cell, retune_cost=cell.compute_retune_cost(wall_time))
        for name, cell in document.cells.items()
        if cell.window is not None
    }
    return replace(document, cells=derive_dict(document.cells, cells)) if cells else document


def answer_locally(
    document: Document,
    links: Mapping[str, Link],
    values: Mapping[str, int],
    epoch: int,
    revision: int,
    doubt: str = "",
    is_first: bool = False,
    preview: Preview | None = None,
) -> WhatIfResult:
    """Return whether `document` fits the neighbours' values in `links`, or contradicts itself.

    `values` are the own committed channels. `epoch` and `revision` only label an explanation.
    A `doubt` is the reason why `links` or `values` may be out of date. They then decide nothing.
    With `is_first`, no revision is in force, so the answer is about the document alone.
    `preview` is that of `document`, whose earlier terms may keep binding after an edit.
    """
    index = DeclarationIndex(document, b"") if preview is None else preview.declarations
    start = find_start_values(document, values)
    domains, unbound, declarers = _apply_links(index, links, start)
    result = WhatIfResult(
        "undecided",
        unbound=tuple(sorted(unbound)),
        is_local=True,
        declarers={cell: tuple(sorted(peers)) for cell, peers in sorted(declarers.items())},
        requests=_list_requests(index, links),
    )
    for cell, channel in preview.pins if preview else ():
        domains[cell] = [channel] if channel in domains.get(cell, (channel,)) else []
    if doubt:
        domains, result = {}, replace(result, declarers={})
    outcome = solve_document(_apply_windows(document, time.time()), start, domains)
    if outcome is None:
        return replace(result, reason="the rules are too hard for the local check")
    if not isinstance(outcome, Contradiction):
        if doubt:
            return replace(result, reason=doubt)
        if is_first and index.declarations:
            result = replace(result, status="fits_alone")
        else:
            result = replace(result, status="fits")
        return add_retunings(replace(result, assignment=outcome), document, values)
    if domains:
        outcome = solve_document(document, start)
    if not isinstance(outcome, Contradiction):
        cause = " and the cells that your held withdrawal keeps in place" if preview and preview.pins else ""
        return replace(result, reason=f"the change does not fit the neighbours' present channels{cause}")
    cells = {name: document.cells[name] for name in outcome.cells}
    rules = {name: document.rules[name] for name in outcome.rules}
    explanation = Explanation(document.operator, epoch, revision, True, cells, rules)
    return replace(result, status="unsatisfiable", explanation=explanation, declarers={})
