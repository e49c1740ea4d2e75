"""The local answer to a what-if. It reads only the committed state, so it sends nothing."""

from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from chanmesh.core.agent import Agent, Link
from chanmesh.core.agent.link.guard import iterate_conflicts
from chanmesh.core.agent.link.state import build_end
from chanmesh.core.consent.binding import bind_constraints, is_enforced
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.channel_sets import ChannelSet, has_channel, unite_sets
from chanmesh.model.consent import MAX_DESCRIBED_CHANGE_COUNT
from chanmesh.model.document import Document
from chanmesh.model.explanation import Explanation
from chanmesh.model.feasibility import Contradiction, find_start_values, solve_document
from chanmesh.model.what_if import NeighbourRequest, WhatIfResult
from chanmesh.wire.declaration import Declaration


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


def _list_conflicts(
    index: DeclarationIndex, links: Mapping[str, Link], values: Mapping[str, int]
) -> tuple[str, ...]:
    names = (
        each.name if each.is_own else f"{peer}/{each.name}"
        for peer, own in index.declarations.items()
        if own.observed and peer in links
        for each in iterate_conflicts(build_end(own, values), links[peer].peer)
    )
    return tuple(sorted(names))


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


def _describe_disclosures(saved: DeclarationIndex, document: Document) -> Iterator[str]:
    index = saved.derive_index(document)
    for peer in sorted(index.find_changed_peers(saved)):
        old, new = saved.get_declaration(peer), index.get_declaration(peer)
        for cell in new.cells:
            if cell not in old.cells:
                yield f"{peer} channels of {cell!r}, which is not shared with it"
            elif cell in old.restricted and cell not in new.restricted:
                yield f"{peer} more channels of {cell!r}, under standing consent"
        for noun, before, after in (
            ("your constraint", old.constraints, new.constraints),
            ("that you would accept its constraint", old.accepted, new.accepted),
            ("that you would decline its constraint", old.declined, new.declined),
        ):
            known = dict(before)
            yield from (f"{peer} {noun} {name!r}" for name, entry in after if known.get(name) != entry)


def list_disclosures(saved: DeclarationIndex, document: Document) -> tuple[str, ...]:
    """Return what a search with `document` would show the neighbours, and `saved` does not."""
    clauses = list(_describe_disclosures(saved, document))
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


def answer_locally(
    document: Document,
    links: Mapping[str, Link],
    values: Mapping[str, int],
    epoch: int,
    revision: int,
    doubt: str = "",
    is_first: bool = False,
    saved: DeclarationIndex | None = None,
) -> WhatIfResult:
    """Return whether `document` fits the neighbours' values in `links`, or contradicts itself.

    `values` are the own committed channels. `epoch` and `revision` only label an explanation.
    A `doubt` is the reason why `links` or `values` may be out of date. No document fits then.
    With `is_first`, no revision is in force, so the answer is about the document alone.
    `saved` is the index of the saved revision, whose terms may keep binding after an edit.
    """
    index = DeclarationIndex(document, b"") if saved is None else saved.derive_index(document)
    start = find_start_values(document, values)
    domains, unbound, declarers = _apply_links(index, links, start)
    result = WhatIfResult(
        "undecided",
        unbound=tuple(sorted(unbound)),
        is_local=True,
        declarers={cell: tuple(sorted(peers)) for cell, peers in sorted(declarers.items())},
        requests=_list_requests(index, links),
    )
    outcome = solve_document(document, start, domains)
    if outcome is None:
        return replace(result, reason="the rules are too hard for the local check")
    if not isinstance(outcome, Contradiction):
        if doubt:
            return replace(result, declarers={}, reason=doubt)
        if is_first and index.declarations:
            result = replace(result, status="fits_alone")
        else:
            result = replace(result, status="fits")
        result = replace(result, assignment=outcome, conflicts=_list_conflicts(index, links, outcome))
        return add_retunings(result, document, values)
    if domains:
        outcome = solve_document(document, start)
    if not isinstance(outcome, Contradiction):
        return replace(result, reason="the change does not fit the neighbours' present channels")
    cells = {name: document.cells[name] for name in outcome.cells}
    rules = {name: document.rules[name] for name in outcome.rules}
    explanation = Explanation(document.operator, epoch, revision, True, cells, rules)
    return replace(result, status="unsatisfiable", explanation=explanation, declarers={})
