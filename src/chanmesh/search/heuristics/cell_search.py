"""One cell in the local search. It is in the single lane, which spans the network, or in a population.

A cell joins a population when its conflicts persist, or when enough of its neighbours have joined. A
population solves the constraints among its own cells, and treats the others as costs, so that it stays as
small as the hard region. Its winning lane returns to the single lane, where the cells around it must yield.
If they cannot, their conflicts persist, and a larger population starts from that solution.
"""

from math import exp, inf
from random import Random
from typing import NamedTuple

import numpy as np

from chanmesh.search.heuristics.lanes import FREE_ROW, Costs, Lanes, MoveRules, Partner
from chanmesh.search.heuristics.messages import Echo, LaneValues, Status
from chanmesh.search.heuristics.neighbours import CellId, Neighbours, list_edges
from chanmesh.search.heuristics.pairs import find_pair
from chanmesh.search.heuristics.population import PopulationMember
from chanmesh.search.heuristics.row_cache import RowCache
from chanmesh.search.heuristics.selection import decode_integers, encode_integers
from chanmesh.search.heuristics.shown_channels import ShownChannels
from chanmesh.search.problem import Cell, iterate_bits
from chanmesh.search.scope import AttemptScope


class SharedState(NamedTuple):
    """What the searches of one agent's cells share."""

    scope: AttemptScope
    neighbours: Neighbours
    random: Random
    array_random: np.random.Generator


class CellSearch:
    def __init__(self, agent: SharedState, cell: Cell, value: int, now: float) -> None:
        """Start from the initial channel of `cell`, or without one from its candidate value `value`."""
        scope = agent.scope
        self._agent = agent
        self._options = options = scope.options.local_search
        self.cell = cell
        self._edges = list_edges(scope.operator, cell)
        self._inputs = (cell.channels, cell.initial_value)
        self._edge_indices: dict[CellId, list[int]] = {}
        for index, edge in enumerate(self._edges):
            for neighbour in edge.neighbours:
                self._edge_indices.setdefault(neighbour, []).append(index)
        self.operators = dict.fromkeys(operator for operator, _ in self._edge_indices)
        self.lane_work = len(self._edges) * (len(cell.channels) + options.edge_work)
        """The array elements that a step handles for each lane, at most."""
        self.lane_work += options.joint_rule_work * sum(len(edge.neighbours) > 1 for edge in self._edges)
        self._initial = cell.initial_value.bit_length() - 1 if cell.initial_value else None
        first_index = (cell.initial_value or value).bit_length() - 1
        self.lanes = Lanes(len(cell.channels), len(self._edges), first_index, options, agent.array_random)
        self._shown = ShownChannels(scope, cell, first_index)
        self._rows = RowCache(cell, self._edges, self.lanes, options.max_table_size)
        self._candidate_channels: dict[CellId, int | None] = {}
        """The values of the neighbours outside the local search, as they were last read."""
        self._boundary_masks: dict[int, int] = {}
        """By index of an edge between the single lane and a population: the channels that may violate it."""
        self._rules: MoveRules | None = None
        self.pair = find_pair(cell)
        self._partner: tuple[CellSearch, Partner] | None = None
        self.membership: PopulationMember | None = None
        self._population_neighbours: set[CellId] = set()
        """In the single lane: the neighbours in a population that this cell has not left."""
        self._ended_generation = 0
        self._first_wave_delay_s = options.wave_s
        self._has_won = False
        """Whether its value comes from a population's winning lane."""
        self._conflict_ticks = 0.0
        self._had_conflict = False
        self.conflict_at = now
        """When the cell last had a conflict in a lane."""
        self._counted_round = -1
        self._count_conflict()
        self._refresh_edges(dict.fromkeys(self._edge_indices))
        self.send_state()

    @property
    def value(self) -> int:
        """The mask of its channel in the first lane."""
        return 1 << int(self.lanes.values[0])

    @property
    def is_settled(self) -> bool:
        """Whether it is in the single lane with all its neighbours, and has no conflict there."""
        return self.membership is None and not (self.lanes.has_work or self._population_neighbours)

    def is_outdated(self) -> bool:
        """Return whether the cell's domain, initial channel, rules or constraints changed."""
        scope, cell = self._agent.scope, self.cell
        return (
            scope.problem.cells.get(cell.name) is not cell
            or self._inputs != (cell.channels, cell.initial_value)
            or self._edges != list_edges(scope.operator, cell)
        )

    def send_state(self) -> None:
        if self.membership is not None:
            self.membership.send_probe(self.operators)
        self._send_values(self.operators)

    def close(self) -> None:
        self._agent.neighbours.send_item(self.cell, LaneValues(self.cell.name, ()), self.operators)

    def _send_values(self, operators: dict[str, None]) -> None:
        wave = self._get_wave() or 0
        self._agent.neighbours.send_item(
            self.cell,
            self._shown.build_item(self.lanes.values, wave, self._agent.neighbours.census.sketch),
            operators,
        )

    def list_moved_candidates(self) -> list[CellId]:
        """Return the neighbours outside the local search whose value changed since it was last read."""
        get_channel = self._agent.neighbours.get_channel
        return [each for each, channel in self._candidate_channels.items() if get_channel(each) != channel]

    def step(
        self, changes: dict[CellId, None], is_tick: bool, is_contested: bool, max_lane_count: int, now: float
    ) -> float:
        """Read the neighbours in `changes`, and move if it `is_tick`. Return when to step again regardless.

        `is_contested` says that backtracking is working on the cell.
        """
        if self.membership is None and self._should_join(changes, now):
            self._join_population(now)
            changes = dict.fromkeys(self._edge_indices)
        must_send = False
        if (membership := self.membership) is not None:
            must_send = membership.update_members(changes)
            has_advanced = membership.advance_wave(changes, now)
            if not has_advanced and (echoes := membership.collect_echoes(now)) is not None:
                echo = self._take_echo(membership.probe.wave, is_contested, max_lane_count)
                has_advanced = membership.send_echo(echo, echoes, now)
            if has_advanced and membership.probe.sources:
                self.lanes.resample(decode_integers(membership.probe.sources)[:max_lane_count])
            elif has_advanced and len(self.lanes) == 1:
                self.lanes.resample(np.zeros(min(max_lane_count, self._options.first_lane_count), np.intp))
            if has_advanced:
                must_send, self._rules = True, None
            if membership.probe.status is not Status.RUNNING:
                self._leave_population(membership, now)
                changes = dict.fromkeys(self._edge_indices)
            elif must_send:
                membership.send_probe(membership.operators)
        self._refresh_edges(dict.fromkeys(self._edge_indices) if self._rows.evict_rows() else changes)
        if (is_tick and self.lanes.has_work and self._move_lanes(now)) or must_send:
            self._send_values((self.membership or self).operators)
        if self.lanes.has_work:
            return now
        return inf if self.membership is None else self.membership.wake_at

    def set_partner(self, search: "CellSearch | None") -> None:
        """`search` is that of the partner in `pair`, or None once that has left the local search."""
        self._partner = None
        if search is not None and self.pair is not None:
            indices = [[edge.rule for edge in each._edges].index(self.pair.rule) for each in (self, search)]
            supports = np.array(self.pair.supports)
            self._partner = search, Partner(search.lanes, search._get_rules(), supports, *indices)

    def _get_wave(self) -> int | None:
        return None if self.membership is None else self.membership.probe.wave

    def _move_lanes(self, now: float) -> bool:
        """Return whether a value changed."""
        previous = self.lanes.values.tobytes()
        search, partner = self._partner or (self, None)
        if partner is None or (search._get_wave(), len(search.lanes)) != (self._get_wave(), len(self.lanes)):
            self.lanes.step(self._get_rules(), None)
        else:
            search._refresh_edges(self._agent.neighbours.changes.get(search.cell, {}))
            partner_previous = search.lanes.values.tobytes()
            self.lanes.step(self._get_rules(), partner._replace(rules=search._get_rules()))
            if search.lanes.values.tobytes() != partner_previous:
                search._send_values((search.membership or search).operators)
        if self.lanes.has_work:
            self._conflict_ticks, self.conflict_at = self._get_conflict_ticks(now) + 1, now
            self._count_conflict()
        self._had_conflict = self.lanes.has_work
        return self.lanes.values.tobytes() != previous

    def _count_conflict(self) -> None:
        census = self._agent.neighbours.census
        if self.membership is None and self._counted_round != census.sketch.round:
            self._counted_round = census.sketch.round
            census.count_cell(self._agent.random)

    def _get_rules(self) -> MoveRules:
        if self._rules is None:
            is_blocked = any(mask & self.cell.initial_value for mask in self._boundary_masks.values())
            self._rules = MoveRules(
                self._compute_channel_costs(),
                None if is_blocked else self._initial,
                self._has_won and self.membership is None,
                self._shown.allow_values,
                self.membership is not None and self.membership.is_annealed,
            )
        return self._rules

    def _compute_channel_costs(self) -> Costs:
        cell, options = self.cell, self._options
        costs = [0.0] * len(cell.channels)
        for value, rank in cell.preferred_indices.items():
            costs[value.bit_length() - 1] = -options.retuning_cost / (1 + rank)
        if self._initial is not None:
            costs[self._initial] = -options.retuning_cost * (2 - 1 / max(cell.retune_cost, 1))
        if self.membership is not None:
            for mask in self._boundary_masks.values():
                for index in iterate_bits(mask):
                    costs[index] += options.boundary_decay**self.membership.wave_count
        return np.array(costs, np.float32)

    def _get_conflict_ticks(self, now: float) -> float:
        """Return the recent ticks in conflict. They do not decay during a conflict, for slow ticks."""
        if self._had_conflict:
            return self._conflict_ticks
        return self._conflict_ticks * exp((self.conflict_at - now) / self._options.conflict_memory_s)

    def _should_join(self, changes: dict[CellId, None], now: float) -> bool:
        neighbours, members, options = self._agent.neighbours, self._population_neighbours, self._options
        for each in changes:
            if (
                neighbours.is_in_population(each)
                and neighbours.probes[each].generation > self._ended_generation
            ):
                members.add(each)
            else:
                members.discard(each)
        is_bound = self._has_won or (self._partner is not None and self._partner[0].membership is not None)
        score = len(members) / (1 if is_bound else options.population_neighbour_count)
        return (
            not neighbours.census.is_widespread
            and score + self._get_conflict_ticks(now) / options.population_ticks >= 1
        )

    def _join_population(self, now: float) -> None:
        scope, neighbours, random, _ = self._agent
        probes = [neighbours.probes[each] for each in self._edge_indices if each in neighbours.probes]
        ended = [probe.generation for probe in probes if probe.status is not Status.RUNNING]
        generation = max([self._ended_generation, *ended]) + 1
        self.membership = PopulationMember(
            scope.operator,
            self.cell,
            generation,
            neighbours,
            self._options,
            random,
            now,
            self._first_wave_delay_s,
        )
        # Over slow links, a population can end before its neighbours hear of it.
        self._first_wave_delay_s = min(2 * self._first_wave_delay_s, self._options.wave_timeout_s)
        self._rules = None
        self.lanes.costs += 1  # No lane wins before an echo that covers the start of its wave.
        scope.counters["population_join_count"] += 1
        self.send_state()

    def _leave_population(self, membership: PopulationMember, now: float) -> None:
        status = membership.probe.status
        membership.send_probe(self.operators)
        self.membership, self._ended_generation = None, membership.probe.generation
        self._population_neighbours.clear()
        self._conflict_ticks, self._has_won = 0.0, status is Status.SOLVED
        self.lanes.keep_first_lane()
        if status is Status.OBSOLETE and self.cell.value:
            self.lanes.values[0] = index = self.cell.value.bit_length() - 1
            self._shown = ShownChannels(self._agent.scope, self.cell, index)

    def _take_echo(self, wave: int, is_contested: bool, max_lane_count: int) -> Echo:
        lanes = self.lanes
        costs = encode_integers(lanes.costs.astype(np.intp))
        lanes.costs[:] = 0
        is_retuned = lanes.values != (lanes.values if self._initial is None else self._initial)
        retunings = encode_integers(is_retuned.astype(np.intp))
        return Echo(self.cell.name, wave, costs, retunings, max_lane_count, is_contested)

    def _refresh_edges(self, changes: dict[CellId, None]) -> None:
        neighbours, edge_indices = self._agent.neighbours, self._edge_indices
        indices: dict[int, None] = {}
        for neighbour in changes:
            if neighbour in neighbours.values:
                self._candidate_channels.pop(neighbour, None)
            elif neighbour in edge_indices:
                self._candidate_channels[neighbour] = neighbours.get_channel(neighbour)
            probe = neighbours.probes.get(neighbour)
            for index in edge_indices.get(neighbour, ()):
                indices[index] = None
                if probe is not None and probe.status is Status.SOLVED and not self._has_won:
                    self.lanes.raise_weight(index, self._options.winner_weight)
        for index in indices:
            self._refresh_edge(index)

    def _refresh_edge(self, index: int) -> None:
        """An edge between the single lane and a population is a cost in the latter, and no conflict."""
        neighbours, edge, membership = self._agent.neighbours, self._edges[index], self.membership
        member_count = sum(map(neighbours.is_in_population, edge.neighbours))
        boundary_mask = 0
        if membership is not None and member_count == len(edge.neighbours):
            items = [neighbours.values[neighbour] for neighbour in edge.neighbours]
            if all(item.wave == membership.probe.wave for item in items if item.indices):
                self.lanes.set_rows(index, self._rows.get_lane_rows(index, items))
        else:
            channels = tuple(map(neighbours.get_channel, edge.neighbours))
            if membership is not None and not edge.is_offline:
                boundary_mask = edge.compute_mask(self.cell, channels)
            elif member_count:
                boundary_mask = self.cell.full_mask
            is_free = boundary_mask or member_count
            self.lanes.set_rows(index, FREE_ROW if is_free else self._rows.get_row(index, channels))
        if boundary_mask != self._boundary_masks.get(index, 0):
            self._boundary_masks[index], self._rules = boundary_mask, None
