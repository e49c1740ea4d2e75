"""Widens a dead end's literals from the values that the peer sent earlier.

A literal becomes the set of those values that fail for the same reasons, with the intervals between them in
which every channel does. It does not tell a value that has no support in the author's list from one whose
supports are excluded. A link widens only after its peer knows that some value has a support, so probing with
values that have none earns nothing. An interval that is withheld shows that one of the author's channels has
a support inside it, and is charged to the disclosure budget as that channel.
"""

from bisect import bisect_right
from collections.abc import Iterable
from itertools import pairwise

from chanmesh.model.channel_sets import ChannelSet, build_union, list_intervals
from chanmesh.model.rules import Separation
from chanmesh.search.abt.analysis import DeadEnd
from chanmesh.search.abt.store import StoredNogood
from chanmesh.search.local_solver.restrictions import SelectedRestrictions
from chanmesh.search.local_solver.sat import Core
from chanmesh.search.options import MAX_CACHE_SIZE, MAX_CHAIN_CULPRIT_COUNT
from chanmesh.search.problem import Arc, iterate_bits
from chanmesh.search.scope import AttemptScope


class LiteralWidener:
    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self._supported_arcs: set[Arc] = set()
        """The arcs whose peer knows that one of its failed values has a support."""
        self._conflicts: dict[tuple[Arc, int], ChannelSet] = {}

    def widen_dead_end(self, dead_end: DeadEnd, nogoods: Iterable[StoredNogood]) -> DeadEnd:
        """Return `dead_end`, or one with no other culprits that has `channel_sets`. It may use `nogoods`."""
        scope, culprits = self._scope, dead_end.list_culprits()
        if len(culprits) > MAX_CHAIN_CULPRIT_COUNT or dead_end.certificates:
            return dead_end
        arcs = [arc for arc in dead_end.arcs if self._record_failure(arc, len(culprits))]
        if not arcs:
            return dead_end
        premises = [each for each in nogoods if all(literal.owner in culprits for literal in each.literals)]
        premises.reverse()  # The newest are the widest.
        masks, channel_sets = {arc: arc.mask for arc in dead_end.arcs}, {}
        for arc in sorted(arcs, key=lambda arc: scope.ranks[arc.peer]):
            others = SelectedRestrictions(scope.assignment, premises, masks | {arc: 0})
            channels = self._build_literal(arc, scope.get_solver().find_feasible(arc.cell, arc.mask, others))
            if channels[-1] - channels[0] > 1:
                channel_sets[arc] = channels
                for start, stop in list_intervals(channels):
                    masks[arc] &= ~self._find_supports(arc, masks[arc], start, stop)
        if not channel_sets:
            return dead_end
        restrictions = SelectedRestrictions(scope.assignment, premises, masks)
        core = scope.get_solver().solve(restrictions, scope.assignment.values)
        return DeadEnd(core, restrictions, channel_sets) if isinstance(core, Core) else dead_end

    def _record_failure(self, arc: Arc, culprit_count: int) -> bool:
        """Return whether the literal of `arc` could have more than the peer's current value."""
        if isinstance(arc.constraint, Separation) or arc.peer in self._scope.offline_peers:
            return False
        failed_channels = self._scope.disclosure.record_peer_value(arc)
        if culprit_count > 1 or self._scope.assignment.values[arc.cell] & ~arc.mask:
            self._supported_arcs.add(arc)
        return arc in self._supported_arcs and len(failed_channels) > 1

    def _build_literal(self, arc: Arc, feasible: int) -> ChannelSet:
        """Return the peer's failed values, and the intervals between them, with no support in `feasible`."""
        assert arc.peer_channel is not None
        disclosure = self._scope.disclosure
        channels = sorted(disclosure.record_peer_value(arc))
        excluded = {each for each in channels if not self._find_supports(arc, feasible, each, each + 1)}
        intervals = [(channel, channel + 1) for channel in excluded | {arc.peer_channel}]
        for start, last in pairwise(channels):
            if start in excluded and last in excluded and disclosure.get_allowance(arc.peer, arc.cell) >= 0:
                supports = self._find_supports(arc, feasible, start, last)
                if not supports:
                    intervals.append((start, last))
                elif not supports & (self._scope.assignment.values[arc.cell] | arc.cell.initial_value):
                    channel = arc.cell.channels[supports.bit_length() - 1]
                    disclosure.charge_channels(arc.peer, arc.cell, [channel])
        return build_union(intervals)

    def _find_supports(self, arc: Arc, mask: int, start: int, stop: int) -> int:
        """Return the channels in `mask` that satisfy `arc` with a channel in [`start`, `stop`)."""
        if len(self._conflicts) >= MAX_CACHE_SIZE:
            self._conflicts.clear()
        supports = 0
        for index in iterate_bits(mask):
            key = arc, arc.cell.channels[index]
            conflicts = self._conflicts.get(key)
            if conflicts is None:
                conflicts = self._conflicts[key] = arc.get_peer_conflicts(key[1])
            position = bisect_right(conflicts, start)
            supports |= (position & 1 == 0 or stop > conflicts[position]) << index
        return supports
