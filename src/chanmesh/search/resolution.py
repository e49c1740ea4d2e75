"""Resolves the reasons of a dead end on this agent's cells, into a nogood over other agents' shared cells.

A *narrow* resolvent names the culprits of this dead end. A *wide* one also names their alternatives: each
term lists every higher agent that could exclude one channel, so one nogood covers all permutations of the
culprits, and more of the receiver's values. It is several times larger, so only long searches use it,
and only if `SearchOptions.term_width` is raised.
"""

from collections.abc import Callable
from typing import NamedTuple

from chanmesh.model.channel_sets import NO_CHANNELS, ChannelSet, build_interval, intersect_sets, unite_sets
from chanmesh.search.analysis import DeadEnd
from chanmesh.search.draft import Draft
from chanmesh.search.priority import TOP_RANK
from chanmesh.search.problem import Arc, Cell, Peer, iterate_bits
from chanmesh.search.restrictions import Reason
from chanmesh.search.store import Literal, NogoodStore, StoredNogood, Term, list_binaries

_MAX_CHANNEL_TERM_COUNT = 16
"""Above this many excluded channels, a wide resolvent has one term for each culprit, not for each channel."""


class _Alternatives(NamedTuple):
    """The reasons, true or false now, by which one higher agent can exclude channels of one cell."""

    arcs: list[Arc]
    binaries: list[tuple[StoredNogood, int, list[Literal]]]
    """(nogood, the mask that it excludes, its literals of higher agents)."""


def _intersect_conflicts(arc: Arc, mask: int) -> ChannelSet:
    """Return the peer's channels that exclude all of `mask`, which is not empty."""
    sets = []
    for index in iterate_bits(mask):
        sets.append(arc.get_peer_conflicts(arc.cell.channels[index]))
        if not sets[-1]:
            return NO_CHANNELS
    if all(len(channels) == 2 for channels in sets):
        return build_interval(max([start for start, _ in sets]), min([stop for _, stop in sets]))
    return intersect_sets(sets)


class Resolver:
    """Fills `draft` with one resolvent."""

    def __init__(self, draft: Draft, own_rank: int) -> None:
        self._draft = draft
        self._own_rank = own_rank

    def _list_higher_literals(self, term: Term) -> list[Literal]:
        return [literal for literal in term.literals if self._own_rank < literal.owner.rank < TOP_RANK]

    def _copy_premise(self, stored: StoredNogood) -> None:
        """Copy the terms that higher agents satisfy. The rest were resolved on this agent's own cells."""
        self._draft.premises[stored] = None
        for term in stored.terms:
            if term.rank == TOP_RANK and term.witness is not None:
                self._draft.offline.add(term.witness.name)
            elif term.rank > self._own_rank:
                self._draft.add_term(self._list_higher_literals(term))

    def resolve_narrow(self, dead_end: DeadEnd, has_value_sets: bool) -> None:
        """One literal for each foreign cell: the channels that exclude everything that its channel must."""
        draft = self._draft
        for stored in dead_end.premises:
            self._copy_premise(stored)
        sets: dict[tuple[Peer, str], list[ChannelSet]] = {}
        for arc, mask in dead_end.arcs.items():
            assert arc.peer_channel is not None
            if arc.peer.rank == TOP_RANK:
                draft.offline.add(arc.peer.name)
            else:
                single = (arc.peer_channel, arc.peer_channel + 1)
                conflicts = _intersect_conflicts(arc, mask) if has_value_sets else single
                sets.setdefault((arc.peer, arc.peer_cell), []).append(conflicts)
        for (peer, cell), conflict_sets in sets.items():
            draft.add_term([draft.seal_literal(peer, cell, intersect_sets(conflict_sets))])

    def resolve_wide(
        self, dead_end: DeadEnd, store: NogoodStore, is_current: Callable[[str], bool], width: int
    ) -> None:
        """A term of up to `width` literals for each channel that an arc or a binary nogood excludes."""
        for stored in dead_end.joint_premises:
            self._copy_premise(stored)
        shares = dead_end.exclusions.items()
        channel_count = sum([mask.bit_count() for _, each in shares for _, mask, _ in each])
        is_small = channel_count <= _MAX_CHANNEL_TERM_COUNT
        for cell, exclusions in shares:
            alternatives = None
            for rank, mask, reason in exclusions:
                if isinstance(reason, StoredNogood) and (reason.binary is None or rank == TOP_RANK):
                    self._copy_premise(reason)
                elif isinstance(reason, Arc) and rank == TOP_RANK:
                    self._draft.offline.add(reason.peer.name)
                else:
                    alternatives = alternatives or self._list_alternatives(cell, store, is_current, width)
                    for channels in [1 << index for index in iterate_bits(mask)] if is_small else [mask]:
                        self._add_wide_term(reason, channels, alternatives, width)

    def _list_alternatives(
        self, cell: Cell, store: NogoodStore, is_current: Callable[[str], bool], width: int
    ) -> _Alternatives:
        arcs = [
            arc
            for arc in cell.arcs
            if self._own_rank < arc.peer.rank < TOP_RANK and arc.peer_channel is not None
        ]
        arcs.sort(key=lambda arc: arc.peer.rank)
        return _Alternatives(
            [arc for arc in arcs[:width] if is_current(arc.peer.name)],
            [
                (stored, mask, literals)
                for stored, mask, term in list_binaries(store.binaries, cell)
                if (literals := self._list_higher_literals(term))
            ],
        )

    def _add_wide_term(self, culprit: Reason, mask: int, alternatives: _Alternatives, width: int) -> None:
        """Add "`culprit` or one of `alternatives` excludes all of `mask`"."""
        draft, arcs = self._draft, alternatives.arcs
        literals: list[Literal] = []
        if isinstance(culprit, Arc):
            arcs = [culprit, *(arc for arc in arcs if arc is not culprit)]
        else:
            assert culprit.binary is not None
            draft.premises[culprit] = None
            literals += self._list_higher_literals(culprit.binary.term)
        sets: dict[tuple[Peer, str], list[ChannelSet]] = {}
        for arc in arcs:
            key = (arc.peer, arc.peer_cell)
            has_room = key in sets or len(sets) + len(literals) < width
            if has_room and (conflicts := _intersect_conflicts(arc, mask)):
                sets.setdefault(key, []).append(conflicts)
        literals += [draft.seal_literal(*key, unite_sets(conflicts)) for key, conflicts in sets.items()]
        for stored, excluded, others in alternatives.binaries:
            if not mask & ~excluded and stored is not culprit and len(literals) + len(others) <= width:
                draft.premises[stored] = None
                literals += others
        draft.add_term(literals)
