"""One agent's part in the spaces: which cells are members, and what happens at each tick and round.

A cell becomes a member when its dead ends persist, or when it is in the way of a member with little choice.
Every other cell is frozen (see `boundary`), so the spaces search a relaxation, whose refutation is one of the
whole problem. If no other search solves the region first, it adopts a solved space that fits those cells.
"""

from collections.abc import Iterable, Mapping
from math import inf
from random import Random

from chanmesh.search.problem import Cell, Peer, iterate_bits
from chanmesh.search.scope import AttemptScope
from chanmesh.search.spaces.boundary import Boundary
from chanmesh.search.spaces.member import Member
from chanmesh.search.spaces.messages import (
    SpaceInvitation,
    SpaceItem,
    SpaceNogoods,
    SpaceProgress,
    SpaceSubscription,
    SpaceValues,
)
from chanmesh.search.spaces.nogoods import NogoodRouter
from chanmesh.search.spaces.own_rules import OwnRules
from chanmesh.search.spaces.selection import Selection
from chanmesh.search.spaces.variable_table import VariableTable
from chanmesh.search.wire_types import HANDLE_BYTES


class Region:
    def __init__(self, scope: AttemptScope) -> None:
        self._scope = scope
        self._options = scope.options.spaces
        self._random = Random(f"{scope.seed}/{scope.operator}/{scope.counters['space_member_count']}")
        self._members: dict[Cell, Member] = {}
        """The highest first."""
        self._table = VariableTable(scope)
        self._router = NogoodRouter(scope, self._table)
        self._boundary = Boundary(scope, self._table)
        self._selection = Selection(scope)
        self._rules = OwnRules(scope, {})
        self._dead_ends: dict[Cell, tuple[float, int]] = {}
        """The time of each cell's first dead end in the candidate's search, and their count."""
        self._joining: dict[Cell, None] = {}
        self._has_work = False
        self._has_input = False
        """Whether values or reasons have changed since the last tick."""
        self._tick = self._round_number = self._growth_round_number = self._adoption_count = 0
        self._tick_at = self._adoption_at = 0.0
        self._requested_at = inf
        self._fallback_at = inf
        """Until then, nothing that a non-neighbour is sent depends on a channel that is or will be in use."""

    @property
    def is_oversized(self) -> bool:
        return self._selection.is_oversized

    @property
    def neighbours(self) -> Iterable[Peer]:
        return self._selection.neighbours

    def record_dead_end(self, cells: Iterable[Cell], now: float) -> bool:
        """The candidate's search found no values for `cells`. Return whether it should pause."""
        cells = [cell for cell in cells if cell.arcs]
        for cell in cells:
            self._scope.disclosure.record_cell_nogoods(cell, 1)
            first_at, count = self._dead_ends.get(cell, (now, 0))
            self._dead_ends[cell] = (first_at, count + 1)
            is_persistent = (
                count + 1 >= self._options.min_dead_end_count and now >= first_at + self._options.delay_s
            )
            if is_persistent and cell not in self._members:
                self._joining[cell] = None
                self._scope.outbox.request_step(now)
        has_lasted = self._round_number >= self._options.ramp_round_count
        return has_lasted and all(cell in self._members for cell in cells)

    def update_link(self, peer: Peer) -> None:
        """The arcs to `peer` were replaced or removed, or `peer` restarted."""
        if self._table.announce_members(peer) or peer in self._selection.neighbours:
            self._table.has_new_neighbours = self._has_work = True

    def update_cells(self) -> None:
        """The cells, domains or rules changed. A member keeps its nogoods unless its own domain did."""
        for cell, member in list(self._members.items()):
            if self._scope.problem.cells.get(cell.name) is not cell or cell.channels is not member.channels:
                self._table.remove_member(self._members.pop(cell))
                self._joining[cell] = None
        self._table.has_new_neighbours = self._has_work = True

    def receive_item(self, sender: Peer, item: SpaceItem) -> None:
        self._has_work = True
        if isinstance(item, SpaceValues):
            self._has_input = True
            self._table.receive_values(sender, item)
        elif isinstance(item, SpaceNogoods):
            self._has_input = True
            self._router.receive_nogoods(item.nogoods)
        elif isinstance(item, SpaceSubscription):
            self._table.receive_subscription(sender, item)
        elif isinstance(item, SpaceProgress):
            self._selection.receive_item(sender, item)
        elif isinstance(item, SpaceInvitation):
            self._table.announce_members(sender)
            self._joining.update({arc.cell: None for arc in sender.arcs if arc.cell.name == item.cell})

    def step(self, now: float) -> Mapping[Cell, int]:
        """Run a tick if one is due. Return a solved space's values, at most `max_adoption_count` times."""
        if self._joining:
            for cell in self._joining:
                self._add_member(cell, now)
            self._joining = {}
        if not self._members:
            return {}
        has_conflict = any(arc.cell in self._members for arc in self._scope.problem.violated_arcs)
        values: Mapping[Cell, int] = {}
        if not self._selection.advance_clock(has_conflict, now):
            self._requested_at = inf
            return values
        if self._round_number < self._selection.round_number:
            self._begin_round(now)
        if self._has_work and now >= self._tick_at:
            # A late tick means that the CPU is short, so the spaces take less of it.
            lateness_s = max(0.0, now - self._requested_at)
            options = self._options
            interval_s = min(options.tick_s * self._selection.compute_slowdown(), options.round_s)
            self._tick_at = now + interval_s + min(lateness_s, options.round_s) * options.lateness_factor
            values = self._run_tick(now)
        self._requested_at = self._tick_at if self._has_work or self._joining else inf
        if self._requested_at < inf:
            self._scope.outbox.request_step(self._requested_at)
        return values

    def _add_member(self, cell: Cell, now: float) -> None:
        scope = self._scope
        if cell not in self._members and scope.problem.cells.get(cell.name) is cell:
            variable = self._table.get_variable(scope.operator, self._random.randbytes(HANDLE_BYTES))
            self._members[cell] = Member(cell, variable, self._options, self._random)
            scope.counters["space_member_count"] += 1
            self._fallback_at = min(self._fallback_at, now + self._options.fallback_delay_s)
            self._table.add_member(self._members[cell])
            self._selection.add_member(variable.handle, now)
            self._has_work = True

    def _begin_round(self, now: float) -> None:
        """Reorder the members, as every agent of the region now does, and renew all soft state."""
        self._round_number, self._has_work, self._has_input = self._selection.round_number, True, True
        if self._table.has_new_neighbours:
            self._link_members()  # Ranks are computed from the relations, which index the cells' rules.
        for member in self._members.values():
            member.begin_round(self._round_number, self._selection.promising_space)
            if now >= self._fallback_at:
                member.conservative_spaces = (
                    1 << int(self._options.count * self._options.conservative_fraction)
                ) - 1
        self._members = dict(sorted(self._members.items(), key=lambda entry: -entry[1].variable.rank))
        self._boundary.update_costs(self._members)
        self._table.announce_ranks()
        self._table.renew_subscriptions()

    def _link_members(self) -> None:
        table = self._table
        table.has_new_neighbours, self._has_input = False, True
        for member in self._members.values():
            member.link_variables(table.neighbours, self._members)
            for variable in member.relations:
                table.follow_variable(variable, member.variable.rank)
        self._boundary.update_costs(self._members)
        self._rules = OwnRules(self._scope, self._members)
        relations = [relation for member in self._members.values() for relation in member.relations.values()]
        self._selection.set_neighbours(relation.peer for relation in relations if relation.peer)

    def _run_tick(self, now: float) -> Mapping[Cell, int]:
        table, members = self._table, self._members.values()
        self._tick += 1
        if table.has_new_neighbours:
            self._link_members()
        table.apply_values()
        self._router.route_nogoods(members, self._round_number)
        changed_members = self._update_members()
        if self._scope.is_refuted:
            return {}
        self._has_input = self._router.route_nogoods(members, self._round_number)
        self._has_input |= self._rules.check_spaces(self._round_number)
        has_unsent_values = table.send_items(changed_members, self._tick)
        stable = ~self._rules.unchecked
        for member in members:
            stable &= member.stable
        self._grow_region(stable)
        values = self._select_space(stable, now)
        self._has_work = bool(
            self._has_input or has_unsent_values or self._selection.has_unsent_item or self._rules.unchecked
        ) or any(member.is_outdated for member in members)
        return values

    def _update_members(self) -> list[Member]:
        """Update the members that are due and derive their nogoods. Return those that changed."""
        scope = self._scope
        changed_members: list[Member] = []
        for cell, member in self._members.items():
            member.is_outdated |= self._has_input or bool(changed_members)
            if member.is_outdated and self._tick >= member.next_tick:
                member.next_tick = self._tick + member.period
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

    def _grow_region(self, stable: int) -> None:
        """Once for each round, invite the cells that are in the way of tight members or culprits."""
        if (
            stable
            and self._growth_round_number <= self._round_number
            and self._selection.compute_slowdown() == 1
        ):
            self._growth_round_number = self._round_number + 1
            has_dead_ends = self._scope.disclosure.has_dead_ends
            if cells := [
                cell for cell, member in self._members.items() if member.is_tight or has_dead_ends(cell)
            ]:
                indices = list(iterate_bits(stable))
                for index in self._random.sample(
                    indices, min(len(indices), self._options.max_solver_call_count)
                ):
                    self._extend_space(1 << index, cells)

    def _select_space(self, stable: int, now: float) -> Mapping[Cell, int]:
        """Return the values to adopt, if the region agrees on a solved space."""
        space = self._selection.find_solved_space(stable if now >= self._fallback_at else 0)
        values = self._extend_space(space, self._members) if space else {}
        is_agreed = self._selection.propose_space(space if values else 0, now)
        if (
            not is_agreed
            or now < self._adoption_at
            or self._adoption_count == self._options.max_adoption_count
        ):
            return {}
        self._adoption_count += 1
        self._adoption_at = now + 2 * self._adoption_count * self._options.pause_s
        self._scope.counters["space_adoption_count"] += 1
        return values

    def _extend_space(self, space: int, cells: Iterable[Cell]) -> Mapping[Cell, int]:
        """Return own values that extend those of `cells` in `space`, or invite the cells in the way."""
        values = {cell: self._members[cell].get_value(space) for cell in cells}
        conflicts = [self._boundary.invite_conflicts(self._members[cell], values[cell]) for cell in values]
        values, blockers = self._rules.complete_values(values)
        self._joining.update({cell: None for cell in blockers if cell not in self._members})
        return {} if any(conflicts) else values
