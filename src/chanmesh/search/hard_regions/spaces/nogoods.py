"""Logs the nogoods of the spaces, and keeps each at the member that is its lowest cell."""

from collections.abc import Collection, Iterable, Sequence

from chanmesh.errors import PeerProtocolError
from chanmesh.search.hard_regions.spaces.reasons import Reason
from chanmesh.search.hard_regions.spaces.region_cell import RegionCell
from chanmesh.search.hard_regions.spaces.variable import Literal
from chanmesh.search.hard_regions.spaces.variable_table import VariableTable
from chanmesh.search.options import MAX_CACHE_SIZE
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.fields import Nogood
from chanmesh.wire.search.spaces import SpaceNogoods

_MAX_MOVED_LITERAL_COUNT = 8
"""A longer nogood is dropped when a new order moves it to another cell. Keeping it saves no ticks."""


class NogoodRouter:
    def __init__(self, scope: AttemptScope, table: VariableTable) -> None:
        self._scope = scope
        self._table = table
        self._pending: list[tuple[Nogood, Sequence[Literal]]] = []
        self._known_ids: set[bytes] = set()
        """The ids of the nogoods that the members hold."""

    def receive_nogoods(self, nogoods: Iterable[Nogood]) -> None:
        for nogood in nogoods:
            literals = self._table.resolve_terms(nogood.terms)
            if not literals or len({literal.variable for literal in literals}) < len(literals):
                raise PeerProtocolError(f"nogood {nogood.id.hex()} has no literal, or two about one cell")
            if len(self._pending) < MAX_CACHE_SIZE:
                self._pending.append((nogood, literals))

    def add_resolvent(self, member: RegionCell, literals: list[Literal], reasons: list[Reason]) -> None:
        """Log the nogood over `literals` that `reasons` give by resolution on `member`."""
        relations = [reason.relation for reason in reasons if reason.relation is not None]
        readable = [member.variable, *[relation.variable for relation in relations]]
        readable += [
            literal.variable for literal in literals if literal.variable.owner == member.variable.owner
        ]
        nogood = self._scope.log_nogood(
            tuple([literal.term for literal in literals]),
            [reason.nogood for reason in reasons if reason.nogood is not None],
            {relation.peer: None for relation in relations if relation.peer is not None},
            {name for reason in reasons for name in reason.offline},
            codebooks=tuple([variable.codebook for variable in dict.fromkeys(readable) if variable.codebook]),
        )
        self._scope.counters["space_nogood_count"] += 1
        self._scope.disclosure.record_cell_nogoods(member.cell, 1)
        weight = self._scope.options.spaces.activity_base ** len(literals)
        member.variable.activity += 2 * weight
        for literal in literals:
            literal.variable.activity += weight
            literal.variable.nogood_count += 1
        self._pending.append((nogood, literals))

    def route_nogoods(self, members: Collection[RegionCell], clock: int) -> bool:
        """Store or send the new nogoods, and those that a new order moves. Return whether any was stored."""
        scope, table = self._scope, self._table
        outgoing: dict[str, list[Nogood]] = {}
        if table.has_new_ranks:
            table.has_new_ranks = False
            for variable in table.removed:
                variable.rank = 1
            for member in members:
                self._release_reasons(member, outgoing)
        holders = {member.variable: member for member in members}
        has_stored, known_ids = False, self._known_ids
        for nogood, literals in self._pending:
            if nogood.id in known_ids:
                continue
            # A cell of unknown rank counts as high, until its owner answers the subscription.
            ranks = [literal.variable.rank or 2**64 for literal in literals]
            index = ranks.index(min(ranks))
            lowest = literals[index]
            if table.removed and any(literal.variable in table.removed for literal in literals):
                continue
            if (holder := holders.get(lowest.variable)) is None:
                outgoing.setdefault(lowest.variable.owner, []).append(nogood)
                continue
            others = [*literals[:index], *literals[index + 1 :]]
            reason = Reason(holder.convert_codes(lowest.codes), others, nogood, None, nogood.offline)
            reason.last_used, has_stored = clock, True
            holder.reasons.append(reason)
            known_ids.add(nogood.id)
            rank = holder.variable.rank
            for literal in others:
                if rank < literal.follower_rank:
                    table.follow_literal(literal, rank)
        self._pending = []
        for owner, nogoods in outgoing.items():
            if (peer := scope.learn_priority(owner, ())) not in scope.offline_peers:
                # A retransmitted frame repeats its items, and forwarding each copy would multiply them.
                unique = list({nogood.id: nogood for nogood in nogoods}.values())
                scope.outbox.send_item(peer, unique[0].id, SpaceNogoods(table.region, unique))
        return has_stored

    def index_nogoods(self, members: Iterable[RegionCell]) -> None:
        """`members` have evicted reasons."""
        self._known_ids = {each.nogood.id for member in members for each in member.reasons if each.nogood}

    def _release_reasons(self, member: RegionCell, outgoing: dict[str, list[Nogood]]) -> None:
        """Remove the reasons of which `member` is no longer the lowest cell, and route their nogoods anew."""
        table, kept, own_rank = self._table, [], member.variable.rank
        for reason in member.reasons:
            reason.update_rank()
            if not 0 < reason.rank < own_rank:
                kept.append(reason)
            elif (nogood := reason.nogood) is not None:
                self._known_ids.discard(nogood.id)
                if len(reason.literals) > _MAX_MOVED_LITERAL_COUNT:
                    continue
                lowest = next(each.variable for each in reason.literals if each.variable.rank == reason.rank)
                if lowest.owner == member.variable.owner or lowest in table.removed:
                    self._pending.append((nogood, table.resolve_terms(nogood.terms)))
                else:
                    outgoing.setdefault(lowest.owner, []).append(nogood)
        member.reasons = kept
