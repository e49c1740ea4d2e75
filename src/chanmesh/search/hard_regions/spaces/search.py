"""One agent's part in the spaces of one region: what happens at each tick and round.

The spaces ignore the frozen cells except when they choose among free channels. So they search a relaxation,
whose refutation is one of the whole problem. The lanes fit a solved space to the frozen cells.
"""

from collections.abc import Callable, Container, Iterable, Mapping
from random import Random

from chanmesh.search.hard_regions.spaces.nogoods import NogoodRouter
from chanmesh.search.hard_regions.spaces.own_rules import OwnRules
from chanmesh.search.hard_regions.spaces.region_cell import RegionCell
from chanmesh.search.hard_regions.spaces.variable_table import VariableTable
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.fields import HANDLE_BYTES
from chanmesh.wire.search.spaces import SpaceItem, SpaceNogoods, SpaceValues


class SpaceSearch:
    def __init__(
        self, scope: AttemptScope, region: int, random: Random, get_lane_weight: Callable[[Cell], float]
    ) -> None:
        """`get_lane_weight` says how much the lanes' conflicts have raised the weights around a member."""
        self.has_work = False
        self._scope = scope
        self._random = random
        self._get_lane_weight = get_lane_weight
        self._is_paused = True
        self._cells: Mapping[Cell, Iterable[Peer]] = {}
        self._neighbours: Container[tuple[str, str]] = ()
        self._members: dict[Cell, RegionCell] = {}
        """The shared cells among `_cells`, the highest first."""
        self._table = VariableTable(scope, region)
        self._router = NogoodRouter(scope, self._table)
        self._rules = OwnRules(scope, {})
        self._has_input = False
        """Whether values or reasons have changed since the last tick."""
        self._round_number = 0
        self._space_count = scope.options.spaces.count

    def set_members(
        self, cells: Mapping[Cell, Iterable[Peer]], neighbours: Container[tuple[str, str]]
    ) -> None:
        """`cells` has the linked agents of each own member, and `neighbours` those agents' members."""
        self._cells, self._neighbours = cells, neighbours
        self._table.has_new_neighbours = self.has_work = True

    def remove_cell(self, cell: Cell) -> None:
        if cell in self._members:
            self._table.remove_member(self._members.pop(cell))
            self._router.index_nogoods(self._members.values())

    def announce_members(self, peer: Peer) -> None:
        self._table.announce_members(peer)

    def receive_item(self, sender: Peer, item: SpaceItem) -> None:
        self.has_work = True
        if isinstance(item, SpaceValues):
            self._has_input = True
            self._table.receive_values(sender, item)
        elif isinstance(item, SpaceNogoods):
            self._has_input = True
            self._router.receive_nogoods(item.nogoods)
        else:
            self._table.receive_subscription(sender, item)

    def receive_datagram(self, sender: str, item: SpaceValues) -> None:
        self.has_work = self._has_input = True
        self._table.receive_datagram(sender, item)

    def get_solution(self, space: int) -> Mapping[Cell, int]:
        """Return the members' values in the space at index `space`, with those of the other own cells."""
        values = {cell: member.get_value(1 << space) for cell, member in self._members.items()}
        self._scope.counters["space_import_count"] += 1
        return self._rules.complete_values({cell: value for cell, value in values.items() if value})

    def is_due(self, round_number: int) -> bool:
        self._is_paused |= not round_number
        is_due = round_number > 0 and (self.has_work or round_number > self._round_number)
        return is_due and not self._scope.log_budget.compute_pause_s(is_space=True)

    def run_tick(self, round_number: int) -> None:
        table, members = self._table, self._members.values()
        if table.has_new_neighbours:
            self._link_members()
        if round_number > self._round_number:
            self._router.route_nogoods(members, self._round_number)  # A round drops the unheld literals.
            self._begin_round(round_number)
            members = self._members.values()
        table.apply_values()
        self._router.route_nogoods(members, self._round_number)
        changed_members = self._update_members()
        if self._scope.is_refuted:
            return
        self._has_input = self._router.route_nogoods(members, self._round_number)
        self._has_input |= self._rules.check_spaces(self._round_number)
        table.send_items(changed_members)
        self.has_work = bool(self._has_input or self._rules.unchecked or table.has_unsent_values) or any(
            member.is_outdated for member in members
        )

    def find_stable_spaces(self) -> int:
        """Return the spaces in which the last tick kept a value of each member."""
        stable = (1 << self._space_count) - 1 & ~self._rules.unchecked if self._round_number else 0
        for member in self._members.values():
            stable &= member.stable
        return stable

    def _begin_round(self, round_number: int) -> None:
        """Reorder the members, as every agent of the region now does, and renew all soft state."""
        options = self._scope.options.spaces
        self._round_number, self._has_input = round_number, True
        exponent = min(max(0, round_number - options.narrow_round_count) / 2, 32)
        self._space_count = max(options.count, min(int(options.count * 2**exponent), options.max_count))
        for cell, member in self._members.items():
            member.set_space_count(self._space_count)
            member.shown_mask = self._scope.disclosure.find_shown_mask(cell, self._cells.get(cell, ()))
            member.shown_mask |= self._scope.assignment.held_masks.get(cell, 0)
            if self._is_paused:
                member.variable.activity += options.lane_weight_activity * self._get_lane_weight(cell)
            member.begin_round(round_number)
        self._is_paused = False
        self._router.index_nogoods(self._members.values())
        self._members = dict(sorted(self._members.items(), key=lambda entry: -entry[1].variable.rank))
        self._table.announce_ranks()
        self._table.renew_subscriptions()

    def _link_members(self) -> None:
        scope, table = self._scope, self._table
        for cell, peers in self._cells.items():
            if cell.arcs and cell not in self._members:
                variable = table.get_or_create_variable(scope.operator, self._random.randbytes(HANDLE_BYTES))
                member = self._members[cell] = RegionCell(cell, variable, scope, self._random)
                member.set_space_count(self._space_count)
                table.add_member(member, peers)
        table.has_new_neighbours, self._has_input = False, True
        neighbours = {key: each for key, each in table.neighbours.items() if key in self._neighbours}
        for member in self._members.values():
            member.link_variables(neighbours, self._members)
            for variable in member.relations:
                table.follow_variable(variable, member.variable.rank)
        self._rules = OwnRules(scope, self._members)

    def _update_members(self) -> list[RegionCell]:
        """Update the members that are due and derive their nogoods. Return those that changed."""
        scope = self._scope
        changed_members: list[RegionCell] = []
        for cell, member in self._members.items():
            member.is_outdated |= self._has_input or bool(changed_members)
            if member.is_outdated:
                scope.disclosure.record_cell_nogoods(cell, member.variable.nogood_count)
                member.variable.nogood_count = 0
                code_limit = scope.disclosure.get_value_limit(cell, member.round_count)
                if changed := member.update_values(code_limit, self._round_number):
                    changed_members.append(member)
                    self._rules.record_change(member, changed)
                for literals, reasons in member.derive_nogoods():
                    self._router.add_resolvent(member, literals, reasons)
                    if scope.is_refuted:
                        return []
        return changed_members
