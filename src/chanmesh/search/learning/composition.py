"""Composes the two relations of a dead end, for all values of both other agents at once (path consistency).

A *side* is one relation between this agent and a higher one: the arcs to one foreign cell, or the binary
nogoods whose tokens one neighbour of that agent sealed. A *case* is one literal of a side, with the own
channels that it excludes. Every pair of cases that leaves this agent no values is a binary nogood, which
the receiver composes in turn. A cycle then costs round trips for its length, and not for its channels too.
"""

from collections.abc import Callable, Iterator
from functools import partial
from itertools import pairwise
from typing import NamedTuple

from chanmesh.model.channel_sets import ChannelSet, unite_sets
from chanmesh.search.abt.analysis import DeadEnd
from chanmesh.search.abt.nogood_builder import NogoodBuilder
from chanmesh.search.abt.store import Literal, NogoodStore, StoredNogood
from chanmesh.search.keyring import Keyring
from chanmesh.search.local_solver.sat import LocalSolver
from chanmesh.search.priority import TOP_RANK
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.sealing import PSEUDONYM_BYTES

_MAX_CASE_COUNT = 40
"""For each side. It is below `limits.MAX_TERM_LITERAL_COUNT`, because one term may list them all."""
_MAX_SOLVER_CALL_COUNT = 400


class _Side(NamedTuple):
    owner: Peer
    key: str | bytes
    """The owner's cell for arcs, or the sealer's pseudonym for binary nogoods."""


class _Case(NamedTuple):
    excluded: int
    """A wide mask."""
    condition: ChannelSet | Literal
    premises: tuple[StoredNogood, ...] = ()


def compose_relations(
    dead_end: DeadEnd, store: NogoodStore, keyring: Keyring, get_solver: Callable[[], LocalSolver]
) -> Iterator[NogoodBuilder]:
    """Yield the composition, or nothing unless `dead_end` has two small sides and unary nogoods only."""
    unary = [stored for stored in dead_end.premises if stored.binary is None]
    if any(len(stored.terms) != 1 or stored.terms[0].literals for stored in unary):
        return
    sides = _find_sides(dead_end)
    if len(sides) != 2 or sides[0].owner.rank == TOP_RANK:
        return
    yield from _compose_sides(sides, dead_end.cell, unary, store, partial(NogoodBuilder, keyring), get_solver)


def compose_bridge(
    cell: Cell, store: NogoodStore, keyring: Keyring, get_solver: Callable[[], LocalSolver]
) -> Iterator[NogoodBuilder]:
    """Yield the clique steps of a *bridge*: a cell with two arcs, to peers of any rank with current links."""
    sides = [_Side(arc.peer, arc.peer_cell) for arc in cell.arcs]
    if sides[0] != sides[1]:
        yield from _compose_sides(sides, cell, [], store, partial(NogoodBuilder, keyring, True), get_solver)


def _compose_sides(
    sides: list[_Side],
    cell: Cell | None,
    unary: list[StoredNogood],
    store: NogoodStore,
    create_draft: Callable[[], NogoodBuilder],
    get_solver: Callable[[], LocalSolver],
) -> Iterator[NogoodBuilder]:
    """A dead end is the whole domain of `cell` excluded, or without `cell` a proof by the solver."""
    cases = [
        _list_arc_cases(owner, key) if isinstance(key, str) else _list_token_cases(owner, key, store)
        for owner, key in sides
    ]
    if max(map(len, cases)) > _MAX_CASE_COUNT or (
        cell is None and len(cases[0]) * len(cases[1]) > _MAX_SOLVER_CALL_COUNT
    ):
        return
    always_excluded = 0
    for stored in unary:
        always_excluded |= stored.terms[0].own_mask or 0

    def is_dead_end(excluded: int) -> bool:
        if cell is None:
            return get_solver().is_infeasible(excluded | always_excluded)
        return not cell.full_mask & ~((excluded | always_excluded) >> cell.offset)

    for higher_cases, lower_cases in _find_dead_ends(cases[0], cases[1], is_dead_end):
        draft = create_draft()
        draft.premises.update(dict.fromkeys(unary))
        _add_term(draft, sides[0], higher_cases)
        _add_term(draft, sides[1], lower_cases)
        yield draft


def _find_sides(dead_end: DeadEnd) -> list[_Side]:
    """Return the sides of the arcs and binary premises, the highest first."""
    sides = {_Side(arc.peer, arc.peer_cell): None for arc in dead_end.arcs}
    for stored in dead_end.premises:
        if stored.binary is not None:
            term = stored.binary.term
            literal = next(each for each in term.literals if each.is_true and each.owner is term.witness)
            sides[_Side(literal.owner, literal.sealed[1][:PSEUDONYM_BYTES])] = None
    return sorted(sides, key=lambda side: side.owner.rank, reverse=True)


def _list_arc_cases(peer: Peer, peer_cell: str) -> list[_Case]:
    """Partition the channels of `peer_cell` by the own channels that they exclude."""
    arcs = [arc for arc in peer.arcs if arc.peer_cell == peer_cell]
    toggles: dict[int, list[tuple[int, int]]] = {}
    for arc_index, arc in enumerate(arcs):
        for bit, channel in enumerate(arc.cell.channels, arc.cell.offset):
            for boundary in arc.get_peer_conflicts(channel):
                toggles.setdefault(boundary, []).append((arc_index, bit))
    masks = [0] * len(arcs)
    intervals: dict[int, list[ChannelSet]] = {}
    for start, stop in pairwise(sorted(toggles)):
        for arc_index, bit in toggles[start]:
            masks[arc_index] ^= 1 << bit
        excluded = 0
        for mask in masks:
            excluded |= mask
        if excluded:
            intervals.setdefault(excluded, []).append((start, stop))
    return [_Case(excluded, unite_sets(parts)) for excluded, parts in intervals.items()]


def _list_token_cases(owner: Peer, pseudonym: bytes, store: NogoodStore) -> list[_Case]:
    cases: dict[Literal, _Case] = {}
    for stored, (own_mask, term) in store.binaries.items():
        for literal in term.literals:
            if literal.owner is owner and literal.sealed[1].startswith(pseudonym):
                case = cases.get(literal) or _Case(0, literal)
                if own_mask & ~case.excluded:
                    cases[literal] = _Case(case.excluded | own_mask, literal, (*case.premises, stored))
    return list(cases.values())


def _find_dead_ends(
    higher: list[_Case], lower: list[_Case], is_dead_end: Callable[[int], bool]
) -> Iterator[tuple[list[_Case], list[_Case]]]:
    """Yield lists of cases whose every pair is a dead end. Beside an empty list, every single case is."""
    fatal_higher = [case for case in higher if is_dead_end(case.excluded)]
    fatal_lower = [case for case in lower if is_dead_end(case.excluded)]
    if fatal_higher:
        yield fatal_higher, []
    if fatal_lower:
        yield [], fatal_lower
    lower = [case for case in lower if case not in fatal_lower]
    rows: dict[tuple[_Case, ...], list[_Case]] = {}
    for case in higher:
        if case not in fatal_higher and (
            row := tuple([other for other in lower if is_dead_end(case.excluded | other.excluded)])
        ):
            rows.setdefault(row, []).append(case)
    for row, higher_cases in rows.items():
        yield higher_cases, list(row)


def _add_term(draft: NogoodBuilder, side: _Side, cases: list[_Case]) -> None:
    literals = []
    for _, condition, premises in cases:
        draft.premises.update(dict.fromkeys(premises))
        if isinstance(condition, Literal):
            literals.append(condition)
        else:
            assert isinstance(side.key, str)
            literals.append(draft.seal_literal(side.owner, side.key, condition))
    if literals:
        draft.add_term(literals)
