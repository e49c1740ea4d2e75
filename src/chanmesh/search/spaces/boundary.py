"""The frozen cells around the members. The spaces avoid their values, but derive nothing from them."""

from collections.abc import Mapping

from chanmesh.search.problem import Arc, Cell
from chanmesh.search.scope import AttemptScope
from chanmesh.search.spaces.directory import Directory
from chanmesh.search.spaces.member import Member
from chanmesh.search.spaces.messages import SpaceInvitation
from chanmesh.search.spaces.reasons import Reason


class Boundary:
    def __init__(self, scope: AttemptScope, directory: Directory) -> None:
        self._scope = scope
        self._directory = directory
        self._invited: set[Arc] = set()

    def _list_frozen_arcs(self, cell: Cell) -> list[Arc]:
        return [arc for arc in cell.arcs if (arc.peer.name, arc.peer_cell) not in self._directory.neighbours]

    def update_costs(self, members: Mapping[Cell, Member]) -> None:
        """Give each member the channels that conflict with frozen cells, and allow new invitations."""
        self._invited.clear()
        for cell, member in members.items():
            member.costly_mask = 0
            for arc in self._list_frozen_arcs(cell):
                member.costly_mask |= arc.mask
            for rule_index, (_, index, cells) in enumerate(cell.rules):
                other = cells[index - 1]
                if len(cells) == 2 and other not in members and other.arcs and other.channel is not None:
                    member.costly_mask |= cell.get_rule_mask(rule_index, other.channel)

    def invite_conflicts(self, member: Member, value: int) -> bool:
        """Return whether neighbours' frozen cells conflict with `value` of `member`, and invite them.

        An offline operator cannot join, so its value becomes a reason.
        """
        arcs = [arc for arc in self._list_frozen_arcs(member.cell) if arc.mask & value]
        for arc in arcs:
            if arc in self._invited:
                continue
            self._invited.add(arc)
            if arc.peer.is_offline:
                member.reasons.append(Reason(arc.mask, (), offline=(arc.peer.name,)))
                member.is_outdated = True
            else:
                self._scope.outbox.send_item(
                    arc.peer, ("space-invitation", arc.peer_cell), SpaceInvitation(arc.peer_cell)
                )
        return bool(arcs)
