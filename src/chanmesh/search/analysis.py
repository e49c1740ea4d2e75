"""Turns an unsatisfiable core into a nogood over other agents' shared cells."""

from collections.abc import Iterable
from operator import attrgetter, itemgetter

from chanmesh.model.channel_sets import ChannelSet, has_channel, intersect_sets, unite_sets
from chanmesh.search.interface import AttemptContext
from chanmesh.search.keyring import Keyring
from chanmesh.search.messages import SealedLiteral, SealedTerm
from chanmesh.search.options import SearchOptions
from chanmesh.search.priority import TOP_RANK
from chanmesh.search.problem import Arc, Cell, Peer, iterate_bits
from chanmesh.search.restrictions import Exclusion, Reason, Restrictions
from chanmesh.search.solver import Core
from chanmesh.search.store import StoredNogood

_get_rank = attrgetter("rank")


class DeadEnd:
    """The reasons that together leave this agent no values."""

    __slots__ = ("_channels", "_literals", "arcs", "premises", "relaxed", "target")

    def __init__(self, core: Core, restrictions: Restrictions) -> None:
        self.arcs: dict[Arc, int] = {}
        """The channels that each arc must exclude."""
        self.premises = dict.fromkeys(joint.reason for joint in core.clauses)
        for cell, mask in core.masks.items():
            for _, covered, reason in _cover_mask(mask, restrictions.get_cell(cell).exclusions):
                if isinstance(reason, Arc):
                    self.arcs[reason] = covered
                else:
                    self.premises[reason] = None
        ranks = [arc.peer.rank for arc in self.arcs] + [stored.rank for stored in self.premises]
        rank = min(ranks, default=TOP_RANK)
        self.relaxed: list[Reason] = [arc for arc in self.arcs if arc.peer.rank == rank]
        """The reasons that depend on the lowest agent, which is the one that has to move."""
        self.relaxed += [stored for stored in self.premises if stored.rank == rank]
        self.target: Peer | None = None
        """The agent that was sent the nogood."""
        self._channels = [arc.peer_channel for arc in self.arcs]
        self._literals = [
            literal
            for stored in self.premises
            for term in stored.terms
            for literal in term.literals
            if literal.is_true and literal.owner is term.witness and term.rank > restrictions.own_rank
        ]

    def is_valid(self, own_rank: int) -> bool:
        """Whether the reasons are hard because of the same values, so that the nogood is still violated."""
        for arc, channel in zip(self.arcs, self._channels, strict=True):
            if arc.peer_channel != channel or arc.peer.rank < own_rank:
                return False
        return all(literal.is_true and literal.owner.rank > own_rank for literal in self._literals)


def _cover_mask(mask: int, exclusions: list[Exclusion]) -> list[Exclusion]:
    """Choose exclusions that cover `mask`, the highest ranks first, each with the share that it covers."""
    chosen, remaining = [], mask
    for exclusion in sorted(exclusions, key=itemgetter(0), reverse=True):
        if exclusion.mask & remaining:
            chosen.append(exclusion)
            remaining &= ~exclusion.mask
    for index in range(len(chosen) - 2, -1, -1):
        others = 0
        for other in chosen[:index] + chosen[index + 1 :]:
            others |= other.mask
        if not mask & ~others:
            del chosen[index]
    shares = []
    for rank, excluded, reason in chosen:
        shares.append(Exclusion(rank, excluded & mask, reason))
        mask &= ~excluded
    return shares


class Resolvent:
    """The nogood of a dead end, with what this agent knows about its literals."""

    def __init__(
        self,
        dead_end: DeadEnd,
        restrictions: Restrictions,
        keyring: Keyring,
        context: AttemptContext,
        options: SearchOptions,
        term_width: int,
    ) -> None:
        self._witnesses: dict[SealedTerm, Peer] = {}
        """For each term, the highest agent that makes it true."""
        self.false_literals: set[SealedLiteral] = set()
        self.owners: dict[Peer, None] = {}
        self.linked_peers: dict[Peer, None] = {}
        """The neighbours whose constraints it uses."""
        self.offline: set[str] = set()
        self.provisional: set[str] = set()
        self._restrictions = restrictions
        self._keyring = keyring
        self._context = context
        self._options = options
        self._term_width = term_width
        for stored in dead_end.premises:
            self._add_premise(stored)
        arcs = {}
        for arc, mask in dead_end.arcs.items():
            if arc.peer.rank == TOP_RANK:
                self.offline.add(arc.peer.name)
            else:
                arcs[arc] = mask
        if term_width > 1:
            self._add_wide_terms(arcs)
        else:
            self._add_single_terms(arcs)
        self.terms = _remove_implied_terms(self._witnesses)
        self.target = min(map(self._witnesses.__getitem__, self.terms), key=_get_rank, default=None)
        """The lowest agent that the nogood needs, or None if it is empty."""

    def _add_term(self, term: SealedTerm, witness: Peer) -> None:
        self._witnesses[term] = max(witness, self._witnesses.get(term, witness), key=_get_rank)

    def _add_premise(self, stored: StoredNogood) -> None:
        """Copy the terms that higher agents satisfy. The rest were resolved on this agent's own cells."""
        self.offline.update(stored.nogood.offline)
        self.provisional.update(stored.nogood.provisional)
        own_rank = self._restrictions.own_rank
        for term in stored.terms:
            if term.witness is None or term.rank < own_rank:
                continue
            if term.rank == TOP_RANK:
                self.offline.add(term.witness.name)
                continue
            literals = [literal for literal in term.literals if own_rank < literal.owner.rank < TOP_RANK]
            self._add_term(tuple([literal.sealed for literal in literals]), term.witness)
            for literal in literals:
                self.owners[literal.owner] = None
                if not literal.is_true:
                    self.false_literals.add(literal.sealed)

    def _seal_literal(self, peer: Peer, cell: str, channels: ChannelSet) -> SealedLiteral:
        assert peer.view is not None
        channel = peer.view[cell]
        literal = self._keyring.seal_literal(peer, cell, channels, channel)
        self.owners[peer] = self.linked_peers[peer] = None
        if not has_channel(channels, channel):
            self.false_literals.add(literal)
        return literal

    def _add_single_terms(self, arcs: dict[Arc, int]) -> None:
        """One literal for each foreign cell: the channels that exclude everything that its channel must."""
        sets: dict[tuple[Peer, str], list[ChannelSet]] = {}
        for arc, mask in arcs.items():
            assert arc.peer_channel is not None
            conflicts = sets.setdefault((arc.peer, arc.peer_cell), [])
            if self._options.has_value_sets:
                conflicts += [
                    arc.get_peer_conflicts(arc.cell.channels[index]) for index in iterate_bits(mask)
                ]
            else:
                conflicts.append((arc.peer_channel, arc.peer_channel + 1))
        for (peer, cell), conflicts in sets.items():
            self._add_term((self._seal_literal(peer, cell, intersect_sets(conflicts)),), peer)

    def _add_wide_terms(self, arcs: dict[Arc, int]) -> None:
        """One term for each excluded channel: any higher neighbour may be the one that excludes it."""
        alternatives: dict[Cell, list[Arc]] = {}
        for chosen, mask in arcs.items():
            cell = chosen.cell
            if cell not in alternatives:
                alternatives[cell] = self._list_alternative_arcs(cell)
            for index in iterate_bits(mask):
                channel = cell.channels[index]
                sets: dict[tuple[Peer, str], list[ChannelSet]] = {}
                for arc in (chosen, *alternatives[cell]):
                    key = (arc.peer, arc.peer_cell)
                    if (key in sets or len(sets) < self._term_width) and (
                        conflicts := arc.get_peer_conflicts(channel)
                    ):
                        known = sets.setdefault(key, [])
                        if conflicts not in known:
                            known.append(conflicts)
                literals = [
                    self._seal_literal(*key, unite_sets(conflicts)) for key, conflicts in sets.items()
                ]
                self._add_term(tuple(sorted(literals)), chosen.peer)

    def _list_alternative_arcs(self, cell: Cell) -> list[Arc]:
        own_rank, relaxed = self._restrictions.own_rank, self._restrictions.relaxed
        arcs = [
            arc
            for arc in cell.arcs
            if own_rank < arc.peer.rank < TOP_RANK and arc.peer_channel is not None and arc not in relaxed
        ]
        arcs.sort(key=lambda arc: arc.peer.rank)
        return [arc for arc in arcs[: self._term_width] if self._context.is_current(arc.peer.name)]


def _remove_implied_terms(terms: Iterable[SealedTerm]) -> list[SealedTerm]:
    """Sort `terms`, without those that have all the literals of another."""
    unique = sorted(terms, key=lambda term: (len(term), term))
    if not unique or len(unique[-1]) == 1:
        return unique
    kept: list[SealedTerm] = []
    by_first_literal: dict[SealedLiteral, list[SealedTerm]] = {}
    for term in unique:
        literals = set(term)
        if not any(
            literals.issuperset(other) for literal in term for other in by_first_literal.get(literal, ())
        ):
            kept.append(term)
            by_first_literal.setdefault(term[0], []).append(term)
    return kept
