"""Eliminates this agent's cells from a clique for all sets of channels at once, without waiting for values.

A *channel-set nogood* says that the channels of a set L are not all in use in a group of cells: each term is
one channel, on an own cell or on one of the others. If the own cells cannot avoid completing such a set
once the others use S, then "the others use all of S" is a channel-set nogood over a smaller group. So a
clique with too few channels is refuted in one message delay for each member.

The channel of a foreign literal is sealed, and is guessed from the own literal in the same term. The guess
only selects which resolvents to try, so a wrong one gives a sound nogood that is never violated. A curious
holder can make the same guess, so these *clique steps* carry no truths, are never followed, and have tokens
of their own.
"""

from collections import Counter
from collections.abc import Callable, Iterator
from itertools import combinations, islice
from math import comb
from operator import attrgetter
from typing import NamedTuple

from chanmesh import limits
from chanmesh.search.abt.analysis import DeadEnd
from chanmesh.search.abt.nogood_builder import NogoodBuilder
from chanmesh.search.abt.store import Binary, Literal, StoredNogood, Term, list_binaries
from chanmesh.search.keyring import Keyring
from chanmesh.search.local_solver.restrictions import Layout
from chanmesh.search.local_solver.sat import LocalSolver
from chanmesh.search.priority import TOP_RANK
from chanmesh.search.problem import Cell, Peer, iterate_bits

_MAX_GROUP_COUNT = 32
_MAX_SUBSET_COUNT = 1_000
"""For each group. It admits a clique of 13 cells."""
_MAX_SUBSET_PREMISE_COUNT = 128
_MAX_BRIDGE_NOGOOD_COUNT = 1_000
_MAX_SPARE_ARC_COUNT = 2
_STEP_SUBSET_COUNT = 16

Channels = tuple[int, ...]
_get_rank = attrgetter("rank")


class _Group(NamedTuple):
    """What the premises of one elimination have in common."""

    cells: tuple[Cell, ...]
    owners: frozenset[Peer]
    channel_count: int


class _Premise(NamedTuple):
    stored: StoredNogood
    terms: dict[int, list[Term]]
    """By channel."""


class _Usage(NamedTuple):
    """The term "another member of the group has a channel that excludes this one from an own cell"."""

    literals: list[Literal]
    support: NogoodBuilder
    """Holds the links and the binary nogoods that justify it."""


class _Elimination:
    def __init__(self) -> None:
        self.premises: dict[Channels, dict[Channels, _Premise]] = {}
        """For each subset S, the premises whose set L contains it, by L."""
        self.pending: dict[Channels, None] = {}
        """The subsets that gained a premise since they were last tried."""
        self.owners: set[Peer] = set()
        """The adjacent owners with which they were tried."""
        self.receiver: Peer | None = None
        """It needs all the resolvents, so it stays the same when priorities change."""


def _classify_nogood(stored: StoredNogood, layout: Layout) -> tuple[_Group, _Premise] | None:
    """Return None unless each term names one own channel, and another agent occurs in every term."""
    terms: dict[int, list[Term]] = {}
    cell_sets, owner_sets = [], []
    for term in stored.terms:
        bits = [(layout.find_cell(bit), bit) for bit in iterate_bits(term.own_mask or 0)]
        channels = {cell.channels[bit - cell.offset] for cell, bit in bits}
        if len(channels) != 1 or not term.literals:
            return None
        terms.setdefault(channels.pop(), []).append(term)
        cell_sets.append({cell for cell, _ in bits})
        owner_sets.append({literal.owner for literal in term.literals if literal.owner.rank != TOP_RANK})
    cells = sorted(set.intersection(*cell_sets), key=lambda cell: cell.offset)
    owners = frozenset(set.intersection(*owner_sets))
    if not owners or not 0 < len(cells) < len(terms) or stored.nogood.offline:
        return None
    return _Group(tuple(cells), owners, len(terms)), _Premise(stored, terms)


def _has_capacity(subset: Channels, usages: dict[int, list[_Usage]]) -> bool:
    """Whether enough cells remain in the group to use all of `subset`, and few enough for one term."""
    widths = [len(usage.literals) for channel in subset for usage in usages[channel]]
    return len(subset) <= min(widths) and max(widths) <= limits.MAX_TERM_LITERAL_COUNT


class CliqueEliminator:
    def __init__(
        self,
        keyring: Keyring,
        layout: Layout,
        is_current: Callable[[str], bool],
        get_solver: Callable[[], LocalSolver],
        request_bridges: Callable[[Cell], None],
    ) -> None:
        self._keyring = keyring
        self._layout = layout
        self._is_current = is_current
        self._get_solver = get_solver
        self._request_bridges = request_bridges
        self._bridges: dict[StoredNogood, Binary] = {}
        """The binary nogoods that bridges sent, which stand in for arcs."""
        self._has_new_bridges = False
        self._starts: dict[Cell, int] = {}
        """The cells that started an elimination, each with the rank above which its neighbours take part."""
        self._eliminations: dict[_Group, _Elimination] = {}
        """The least recently used first."""

    @property
    def has_pending_work(self) -> bool:
        return any(elimination.pending for elimination in self._eliminations.values())

    def derive_first_draft(self, dead_end: DeadEnd, own_rank: int) -> NogoodBuilder | None:
        """Return "the neighbours use all channels of the cell", if they may be a clique with it."""
        cell = dead_end.cell
        if cell is None:
            return None
        size = len(cell.channels)
        # In a clique an arc excludes one channel, or all but one if it leads to a bridge.
        if any(1 < arc.mask.bit_count() < size - 1 for arc in dead_end.arcs):
            return None
        if not 3 <= size <= len(cell.arcs) or comb(size, size // 2) > _MAX_SUBSET_COUNT:
            return None
        self._request_bridges(cell)
        # Among many neighbours, one clique member is enough to start, and the lowest has the dead ends.
        self._starts[cell] = own_rank if len(cell.arcs) > size + _MAX_SPARE_ARC_COUNT else 0
        return self._build_first_draft(cell)

    def _build_first_draft(self, cell: Cell) -> NogoodBuilder | None:
        arc_counts = Counter(arc.peer for arc in cell.arcs)
        bridges = list_binaries(self._bridges, cell)
        authors = {stored.nogood.author for stored, _, _ in bridges}
        neighbours = {peer for peer, count in arc_counts.items() if count > 1 or peer.name not in authors}
        neighbours.update(literal.owner for _, _, term in bridges for literal in term.literals)
        ranked = sorted(
            (peer for peer in neighbours if self._starts[cell] < peer.rank < TOP_RANK), key=_get_rank
        )
        owners = set(ranked[: 2 * len(cell.channels)])
        usages = {channel: [self._build_usage(cell, channel, owners)] for channel in cell.channels}
        channels = tuple(cell.channels)
        return self._build_draft(channels, [], owners, usages) if _has_capacity(channels, usages) else None

    def add_premise(self, stored: StoredNogood) -> None:
        if stored.binary is not None:
            is_new = all(stored.nogood.id != known.nogood.id for known in self._bridges)
            if is_new and len(self._bridges) < _MAX_BRIDGE_NOGOOD_COUNT:
                self._bridges[stored], self._has_new_bridges = stored.binary, True
            return
        classified = _classify_nogood(stored, self._layout)
        if classified is None:
            return
        group, premise = classified
        size = group.channel_count - len(group.cells)
        if comb(len(group.cells[0].channels), size) > _MAX_SUBSET_COUNT:
            return
        elimination = self._eliminations[group] = self._eliminations.pop(group, _Elimination())
        if len(self._eliminations) > _MAX_GROUP_COUNT:
            del self._eliminations[next(iter(self._eliminations))]
        for cell in group.cells:
            self._request_bridges(cell)
        channels = tuple(sorted(premise.terms))
        for subset in islice(combinations(channels, size), _MAX_SUBSET_COUNT):
            premises = elimination.premises.setdefault(subset, {})
            if len(premises) < _MAX_SUBSET_PREMISE_COUNT:
                premises[channels] = premise
                elimination.pending[subset] = None

    def derive_drafts(self) -> Iterator[NogoodBuilder]:
        """Try a bounded number of the pending subsets of the latest group that has any."""
        if self._has_new_bridges:
            self._has_new_bridges = False
            yield from filter(None, map(self._build_first_draft, self._starts))
            for group, elimination in self._eliminations.items():
                if self._find_adjacent_owners(group) - elimination.owners:
                    elimination.pending = dict.fromkeys(elimination.premises)
        groups = [group for group, elimination in self._eliminations.items() if elimination.pending]
        if not groups:
            return
        group, elimination = groups[-1], self._eliminations[groups[-1]]
        owners = elimination.owners = self._find_adjacent_owners(group)
        if elimination.receiver not in owners:
            elimination.receiver = min(owners, key=_get_rank, default=None)
        usages: dict[int, list[_Usage]] = {}
        for subset in list(islice(elimination.pending, _STEP_SUBSET_COUNT)):
            del elimination.pending[subset]
            for channel in subset:
                if channel not in usages:
                    usages[channel] = [self._build_usage(cell, channel, owners) for cell in group.cells]
            if not _has_capacity(subset, usages):
                elimination.pending.clear()
                yield from self._remove_own_literals(group, elimination)
                return
            premises = list(elimination.premises[subset].values())
            if self._is_dead_end(group.cells, subset, premises):
                draft = self._build_draft(subset, premises, owners, usages)
                draft.receiver = elimination.receiver
                yield draft

    def _remove_own_literals(self, group: _Group, elimination: _Elimination) -> Iterator[NogoodBuilder]:
        """This agent is outside the clique. Pass the premises on if the other owners may still be one."""
        premises = {each.stored: each for by_set in elimination.premises.values() for each in by_set.values()}
        for stored, premise in premises.items() if len(premises) <= _STEP_SUBSET_COUNT else ():
            terms = [[each for each in term.literals if each.owner in group.owners] for term in stored.terms]
            if min(map(len, terms)) >= len(premise.terms):
                draft = NogoodBuilder(self._keyring, is_clique_step=True)
                draft.premises[stored] = None
                for literals in terms:
                    draft.add_term(literals)
                yield draft

    def _find_adjacent_owners(self, group: _Group) -> set[Peer]:
        owners = set(group.owners)
        for cell in group.cells:
            adjacent = {
                owner
                for owner in sorted(owners, key=_get_rank)
                if any(arc.cell is cell for arc in owner.arcs) and self._is_current(owner.name)
            }
            for _, _, term in list_binaries(self._bridges, cell):
                adjacent.update(literal.owner for literal in term.literals)
            owners &= adjacent
        return owners

    def _build_usage(self, cell: Cell, channel: int, owners: set[Peer]) -> _Usage:
        support, value = NogoodBuilder(self._keyring, is_clique_step=True), cell.find_value(channel)
        literals = [
            support.seal_literal(owner, arc.peer_cell, conflicts)
            for owner in sorted(owners, key=_get_rank)
            for arc in owner.arcs
            if arc.cell is cell and arc.peer_channel is not None and self._is_current(owner.name)
            if (conflicts := arc.get_peer_conflicts(channel))
        ]
        for stored, mask, term in list_binaries(self._bridges, cell):
            if mask & value and (found := [each for each in term.literals if each.owner in owners]):
                support.premises[stored] = None
                literals += found
        return _Usage(literals, support)

    def _is_dead_end(self, cells: tuple[Cell, ...], subset: Channels, premises: list[_Premise]) -> bool:
        """Whether `cells` violate one of `premises` with all values outside `subset`."""
        clauses = [
            tuple(
                term.own_mask or 0
                for channel, terms in premise.terms.items()
                if channel not in subset
                for term in terms
            )
            for premise in premises
        ]
        excluded = sum([cell.find_value(channel) << cell.offset for cell in cells for channel in subset])
        return self._get_solver().is_infeasible(excluded, clauses)

    def _build_draft(
        self, subset: Channels, premises: list[_Premise], owners: set[Peer], usages: dict[int, list[_Usage]]
    ) -> NogoodBuilder:
        draft = NogoodBuilder(self._keyring, is_clique_step=True)
        draft.premises.update((premise.stored, None) for premise in premises)
        for channel in subset:
            for term in {term: None for premise in premises for term in premise.terms[channel]}:
                draft.add_term([literal for literal in term.literals if literal.owner in owners])
            for literals, support in usages[channel]:
                draft.add_term(literals)
                draft.premises.update(support.premises)
                draft.linked_peers.update(support.linked_peers)
        return draft
