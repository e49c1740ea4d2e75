"""The frozen cells around the members. Their values only steer choices, and justify no nogood."""

from collections.abc import Mapping

from chanmesh.search.problem import Arc, Cell, iterate_bits
from chanmesh.search.scope import AttemptScope
from chanmesh.search.spaces.member import Member
from chanmesh.search.spaces.messages import SpaceInvitation
from chanmesh.search.spaces.reasons import Reason
from chanmesh.search.spaces.variable_table import VariableTable


class Boundary:
    def __init__(self, scope: AttemptScope, table: VariableTable) -> None:
        self._scope = scope
        self._table = table
        self._invited: set[Arc] = set()

    def _list_frozen_arcs(self, cell: Cell) -> list[Arc]:
        return [arc for arc in cell.arcs if (arc.peer.name, arc.peer_cell) not in self._table.neighbours]

    def update_costs(self, members: Mapping[Cell, Member]) -> None:
        """Order each member's channels by the retunings that they cause, and allow new invitations."""
        self._invited.clear()
        initial_masks = self._scope.problem.initial_masks or {}
        for cell, member in members.items():
            masks = [initial_masks.get(arc, arc.mask) for arc in cell.arcs]
            masks += [arc.mask for arc in self._list_frozen_arcs(cell)]  # They count twice.
            for rule_index, (_, index, cells) in enumerate(cell.rules):
                other = cells[index - 1]
                if (
                    len(cells) == 2
                    and (channel := other.get_channel(other.initial_value or other.value)) is not None
                ):
                    masks.append(cell.get_rule_mask(rule_index, channel))
            member.costs = [0] * len(cell.channels)
            for mask in masks:
                for index in iterate_bits(mask):
                    member.costs[index] += 1

    def invite_conflicts(self, member: Member, value: int) -> bool:
        """Return whether neighbours' frozen cells conflict with `value` of `member`, and invite one.

        An offline operator cannot join, so its value becomes a reason.
        """
        arcs = [arc for arc in self._list_frozen_arcs(member.cell) if arc.mask & value]
        if (arc := next((arc for arc in arcs if arc not in self._invited), None)) is not None:
            self._invited.add(arc)
            if arc.peer.is_offline:
                member.reasons.append(Reason(arc.mask, (), offline=(arc.peer.name,)))
                member.is_outdated = True
            else:
                self._scope.outbox.send_item(
                    arc.peer, ("space-invitation", arc.peer_cell), SpaceInvitation(arc.peer_cell)
                )
        return bool(arcs)
