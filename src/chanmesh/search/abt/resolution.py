"""Resolves the reasons of a dead end on this agent's cells, into a nogood over other agents' shared cells."""

from chanmesh.model.channel_sets import NO_CHANNELS, ChannelSet, build_interval, intersect_sets
from chanmesh.search.abt.analysis import DeadEnd
from chanmesh.search.abt.nogood_builder import NogoodBuilder
from chanmesh.search.abt.store import Literal, StoredNogood, Term
from chanmesh.search.priority import TOP_RANK
from chanmesh.search.problem import Arc, Peer, iterate_bits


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

    def __init__(self, draft: NogoodBuilder, own_rank: int) -> None:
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

    def resolve_dead_end(self, dead_end: DeadEnd, has_value_sets: bool) -> None:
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
