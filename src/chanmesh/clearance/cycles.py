"""Finds the cycles of cells that wait for each other's channels, and selects the cells that go off.

The cells that retune in one run form a node. A waiting node starts a wave of probes along the cells that it
waits for. The node of each agrees only if it is ready to retune, has no higher token, and all the cells that
it waits for agree. If all have agreed, the initiator's cells that the wave has reached go off. So no cell
goes off outside a cycle, or behind a cell that cannot move. Nothing here is stored: a wave that is refused is
started again, and an unanswered one is repeated for as long as its route takes.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from chanmesh.backoff import Backoff
from chanmesh.clearance.blockers import has_conflict
from chanmesh.clearance.gate import Edge, Gate
from chanmesh.clearance.neighbour_claims import NeighbourClaims
from chanmesh.clearance.own_cells import OwnCells
from chanmesh.clearance.retries import RetryQueue
from chanmesh.clearance.rows import Stage
from chanmesh.core.agent.committed_view import CommittedView
from chanmesh.wire.clearance import ClearanceMessage, CycleAnswer, CycleProbe, CycleWave

MAX_WAVE_DELAY_S = 30.0
WAVE_BACKOFF = Backoff(0.5, MAX_WAVE_DELAY_S)
RETRANSMISSION_BACKOFF = Backoff(1.0, 8.0, 1.2)
"""For the initiator's unanswered probes. A repeated probe makes the next node repeat its own."""
MAX_AGREEMENT_AGE_S = 30.0
"""A slower wave may have waited for an offline node, so it counts only if the last one took half as long."""
MAX_VISIT_COUNT = 4_096
"""The oldest visit is forgotten beyond this, and its wave fails."""
MAX_NARROW_EDGE_COUNT = 4
"""A node with more edges is wide. It limits its waves, which would cost the square of its edge count."""
_DELAY_PER_EDGE_S = 0.01
"""A wide node delays its next wave by this after its edges have changed."""
_RANDOM_BIT_COUNT = 56
"""A token's next bits are the logarithm of its node's edge count, so that a hub goes off for its leaves."""
_UNRELIABLE_TOKEN = 1 << 62
"""Added for a node that a person retunes, or whose last run did not succeed. It goes off itself, so that no
other cell is off while it waits for that node."""


class _Wait(NamedTuple):
    """What a group waits for. An epoch that changes nothing of it affects no wave."""

    edges: frozenset[Edge]
    targets: frozenset[tuple[str, str, int | None]]
    """(operator, cell, target) of the group's cells, and of those that they wait for."""


@dataclass(slots=True, eq=False)
class _Visit:
    id: int
    wave: CycleWave
    node: "_Node"
    parent: tuple[str, int, str] | None
    """(peer, `CycleProbe.visit_id`, `CycleProbe.cell`). None at the initiator."""
    pending: dict[tuple[str, str], str]
    """(peer, its cell) of each unanswered probe, to the own cell that waits for it."""
    started_at: float
    reached_cells: dict[str, set[int] | None] = field(default_factory=dict)
    """The cells of `node` that a later probe of `wave` has named, each with its old channels then."""
    returned_probes: dict[str, tuple[str, CycleProbe]] = field(default_factory=dict)
    """The sender and the probe for each of those."""
    send_count: int = 0
    answer: CycleAnswer | None = None


@dataclass(slots=True, eq=False)
class _Node:
    """The cells on old channels that have one group. A change of `wait` replaces it."""

    name: str
    """The first of its cells."""
    wait: _Wait
    base_token: int
    change_epoch: int
    """No later epoch has changed `wait`."""
    is_unreliable: bool = False
    wave_duration_s: float = 0.0
    """That of the last own wave to which all have agreed."""
    own_visit: _Visit | None = None
    """The visit of this node's own unanswered wave."""
    last_visit: _Visit | None = None
    """The visit of the last wave that this node forwarded."""
    refusal_count: int = 0
    """The probes that it has refused for their token since its last wave."""

    @property
    def edges(self) -> frozenset[Edge]:
        return self.wait.edges

    @property
    def max_wave_duration_s(self) -> float:
        return max(MAX_AGREEMENT_AGE_S, 2 * self.wave_duration_s)

    @property
    def is_wide(self) -> bool:
        return len(self.edges) > MAX_NARROW_EDGE_COUNT

    def predicts_refusal(self, token: int, now: float) -> bool:
        """A node that refuses a token refuses every lower one, so a wide node does not forward those."""
        visit = self.last_visit
        if not self.is_wide or visit is None or (visit.answer is not None and visit.answer.is_agreed):
            return False
        return token < visit.wave.token and now < visit.started_at + 2 * MAX_WAVE_DELAY_S


@dataclass(eq=False)
class CycleBreaker:
    _view: CommittedView
    _cells: OwnCells
    _neighbours: NeighbourClaims
    _gate: Gate
    _random_bytes: Callable[[int], bytes]
    _send: Callable[[str, ClearanceMessage], None]

    def __post_init__(self) -> None:
        self.stops: dict[str, _Visit] = {}
        """The cells that must go off, each with the wave that has shown it."""
        self.timers = RetryQueue(WAVE_BACKOFF)
        self._nodes: dict[str, _Node] = {}
        """By name, those that only other operators' cells delay."""
        self._nodes_by_cell: dict[str, _Node] = {}
        self._stopping: set[str] = set()
        """The cells that are told to go off for a cycle."""
        self._peer_targets: dict[str, tuple[int, dict[str, int]]] = {}
        """Each with the epoch of its link, while a cell waits."""
        self._visits: dict[tuple[CycleWave, str], _Visit] = {}
        self._open_visits: dict[int, _Visit] = {}

    @property
    def has_first_wave(self) -> bool:
        """Whether a node has only just begun to wait, and its wave is not answered."""
        try_counts = ((node, self.timers.get_try_count(name)) for name, node in self._nodes.items())
        return any(
            count == 0 or (count == 1 and node.own_visit and node.own_visit.send_count == 1)
            for node, count in try_counts
        )

    def _draw_number(self) -> int:
        return int.from_bytes(self._random_bytes(_RANDOM_BIT_COUNT // 8))

    def _derive_number(self, context: str) -> int:
        return int.from_bytes(self._view.derive_random_bytes(context)[: _RANDOM_BIT_COUNT // 8])

    def _get_token(self, node: _Node) -> int:
        return node.base_token + node.is_unreliable * _UNRELIABLE_TOKEN

    def _find_change_epoch(self, edges: frozenset[Edge]) -> int:
        epochs = (self._neighbours.get_change_epoch(peer) for peer, _, _ in edges)
        return max(self._cells.state_epoch, *epochs, 0)

    def _find_wait(self, group: frozenset[str]) -> _Wait:
        edges, operator = self._gate.find_edges(group), self._view.operator
        targets = {(operator, cell, self._cells.get_target(cell)) for cell in group}
        targets.update((peer, cell, self._get_peer_targets(peer).get(cell)) for peer, cell, _ in edges)
        return _Wait(edges, frozenset(targets))

    def _get_peer_targets(self, peer: str) -> dict[str, int]:
        epoch, cached = self._neighbours.get_change_epoch(peer), self._peer_targets.get(peer)
        if cached is None or cached[0] != epoch:
            link = self._view.get_link(peer)
            cached = self._peer_targets[peer] = (epoch, link.peer_targets if link else {})
        return cached[1]

    def _is_still_needed(self, cell: str, visit: _Visit) -> bool:
        probe = visit.returned_probes.get(cell)
        is_awaited = probe is None or self._is_blocking(*probe)
        return is_awaited and visit.reached_cells[cell] == self._gate.stale[cell]

    def update_cells(self, is_ready: bool, has_hook: bool, now: float) -> None:
        """Call it after `Gate.update_cells`. Unless `is_ready`, no cell would follow an instruction.

        Without `has_hook`, a person retunes the cells.
        """
        gate, rows = self._gate, self._cells.rows
        members: dict[frozenset[str], list[str]] = {}
        for cell in gate.stale if is_ready else ():
            if not rows[cell].is_converted:  # Its operator's confirmation ends the wait.
                members.setdefault(gate.get_group(cell), []).append(cell)
        if not members:
            self._peer_targets = {}
        waits = {group: self._find_wait(group) for group in members}
        stops, self.stops = self.stops, {}
        for group, cells in members.items():
            visits = {stops[cell] for cell in cells if cell in stops}
            valid_visits = {visit for visit in visits if visit.node.wait == waits[group]}
            self.stops |= {
                cell: stops[cell]
                for cell in cells
                if stops.get(cell) in valid_visits and self._is_still_needed(cell, stops[cell])
            }
        told = (cell for cell in gate.stale if rows[cell].stage is Stage.DELIVERED)
        delivered = {cell for cell in told if rows[cell].last_channel is None}
        self._stopping = delivered.union(self.stops)
        previous, self._nodes, self._nodes_by_cell = self._nodes, {}, {}
        for group, cells in members.items():
            # A person may read a stop hours later, so its node goes on with waves, and a refusal recalls it.
            is_renewing = delivered.isdisjoint(group) and not self.stops.keys().isdisjoint(cells)
            if waits[group].edges and (is_renewing or self._stopping.isdisjoint(group)):
                name = min(cells)
                node = self._nodes[name] = self._update_node(name, waits[group], previous.get(name), now)
                node.is_unreliable = not has_hook or any(rows[each].instructions for each in group)
                self._nodes_by_cell |= dict.fromkeys(cells, node)
        for name in previous.keys() - self._nodes.keys():
            self.timers.cancel_timer(name)

    def _derive_token(self, edges: frozenset[Edge]) -> int:
        """A restart or a pause of the wait must not change which cell of a cycle goes off."""
        cell = min(own_cell for _, _, own_cell in edges)
        number = self._derive_number(f"{cell}/{self._cells.get_target(cell)}/{self._cells.rows[cell].since}")
        return (len(edges).bit_length() << _RANDOM_BIT_COUNT) + number

    def _update_node(self, name: str, wait: _Wait, previous: _Node | None, now: float) -> _Node:
        if previous is not None and previous.wait == wait:
            return previous
        token = self._derive_token(wait.edges) if previous is None else previous.base_token
        node = _Node(name, wait, token, self._find_change_epoch(wait.edges))
        if previous is not None and node.is_wide:
            self.timers.start_timer(name, now + min(len(wait.edges) * _DELAY_PER_EDGE_S, MAX_WAVE_DELAY_S), 1)
        else:
            self.timers.start_timer(name, now)
        return node

    def start_waves(self, now: float) -> None:
        for name in self.timers.take_due_names(now):
            wave_count, node = self.timers.get_try_count(name), self._nodes[name]
            if (visit := node.own_visit) is None:
                if wave_count > 1:
                    self._view.request_catch_up()  # A cell on the way may have changed in a later epoch.
                wave = CycleWave(self._get_token(node), self._draw_number(), self._view.applied_epoch)
                node.own_visit, node.refusal_count = self._forward_wave(wave, node, None, now), 0
                self.timers.start_timer(name, now + RETRANSMISSION_BACKOFF.get_delay_s(1), wave_count)
            elif visit.id in self._open_visits:
                if now > visit.started_at + node.max_wave_duration_s:
                    self._recall_stops(node)
                self._send_probes(visit)
                delay_s = RETRANSMISSION_BACKOFF.get_delay_s(visit.send_count)
                self.timers.start_timer(name, now + delay_s, wave_count - 1)
            else:
                self._end_wave(visit, wave_count - 1, now)

    def _recall_stops(self, node: _Node) -> None:
        self.stops = {cell: visit for cell, visit in self.stops.items() if visit.node is not node}

    def _end_wave(self, visit: _Visit, wave_count: int, now: float) -> None:
        visit.node.own_visit = None
        self._open_visits.pop(visit.id, None)
        self.timers.start_timer(visit.node.name, now + WAVE_BACKOFF.get_delay_s(wave_count), wave_count)

    def _forward_wave(
        self, wave: CycleWave, node: _Node, parent: tuple[str, int, str] | None, now: float
    ) -> _Visit:
        pending = {(peer, peer_cell): own_cell for peer, peer_cell, own_cell in sorted(node.edges)}
        # After a restart, the next node must recognise the repeat of a probe that it has yet to answer.
        visit = _Visit(self._derive_number(f"{wave.number}/{node.name}"), wave, node, parent, pending, now)
        self._visits[wave, node.name] = self._open_visits[visit.id] = visit
        if len(self._visits) > MAX_VISIT_COUNT:
            self._open_visits.pop(self._visits.pop(next(iter(self._visits))).id, None)
        self._send_probes(visit)
        return visit

    def _send_probes(self, visit: _Visit) -> None:
        visit.send_count += 1
        for (peer, peer_cell), own_cell in visit.pending.items():
            if (target := self._cells.get_target(own_cell)) is not None:
                self._send(peer, CycleProbe(visit.wave, visit.id, own_cell, peer_cell, target))

    def _is_blocking(self, sender: str, probe: CycleProbe) -> bool:
        link, claims = self._view.get_link(sender), self._gate.stale.get(probe.cell) or ()
        if link is None or link.peer_targets.get(probe.waiting_cell) != probe.target:
            return False
        return any(
            has_conflict(each, claims, (probe.target,))
            for each in link.constraints
            if (each.own_cell, each.peer_cell) == (probe.cell, probe.waiting_cell)
        )

    def receive_probe(self, sender: str, probe: CycleProbe, now: float) -> None:
        """The epoch of the probe's wave must be applied."""
        wave, parent = probe.wave, (sender, probe.visit_id, probe.cell)
        node = self._nodes_by_cell.get(probe.cell)
        refusal, agreement = (CycleAnswer(probe.visit_id, probe.cell, each) for each in (False, True))
        if not self._is_blocking(sender, probe):
            self._send(sender, refusal)
        elif probe.cell in self._stopping and not (node and node.own_visit and node.own_visit.wave == wave):
            # The persons of one cycle go off together, but no working radio goes off to wait for them.
            self._send(sender, agreement if wave.token >= _UNRELIABLE_TOKEN else refusal)
        elif node is None or node.change_epoch > wave.epoch or not self._gate.expects_start(probe.cell, now):
            self._send(sender, refusal)
        elif self._get_token(node) > wave.token:
            self._send(sender, refusal)
            self._advance_wave(node, now)
        elif (visit := self._visits.get((wave, node.name))) is None:
            if node.predicts_refusal(wave.token, now):
                self._send(sender, refusal)
            else:
                node.last_visit = self._forward_wave(wave, node, parent, now)
        elif visit.node is not node:
            self._send(sender, refusal)
        elif visit.parent != parent:  # The first probe's answer covers the cells behind this node.
            visit.reached_cells.setdefault(probe.cell, self._gate.stale[probe.cell])
            visit.returned_probes.setdefault(probe.cell, (sender, probe))
            self._send(sender, agreement)
        elif visit.answer is None:
            self._send_probes(visit)
        else:
            self._send(sender, visit.answer)

    def _advance_wave(self, node: _Node, now: float) -> None:
        """The initiator that `node` has refused may have refused the last wave of `node`, and be ready now.

        Each refusal causes at most `MAX_NARROW_EDGE_COUNT` probes on average.
        """
        node.refusal_count += 1
        if node.own_visit is None and node.refusal_count * MAX_NARROW_EDGE_COUNT >= len(node.edges):
            self.timers.start_timer(node.name, now, self.timers.get_try_count(node.name))

    def receive_answer(self, sender: str, answer: CycleAnswer, now: float) -> None:
        visit = self._open_visits.get(answer.visit_id)
        if visit is None or visit.pending.pop((sender, answer.cell), None) is None:
            return
        if answer.is_agreed and visit.pending:
            return
        del self._open_visits[visit.id]
        node = visit.node
        is_current = self._nodes.get(node.name) is node
        if visit.parent is not None:
            peer, visit_id, cell = visit.parent
            visit.answer = CycleAnswer(visit_id, cell, answer.is_agreed and is_current)
            self._send(peer, visit.answer)
        elif is_current and node.own_visit is visit:
            self._end_wave(visit, self.timers.get_try_count(node.name), now)
            self._recall_stops(node)
            if answer.is_agreed and self._gate.expects_start(node.name, now):
                max_duration_s = node.max_wave_duration_s
                node.wave_duration_s = now - visit.started_at
                if node.wave_duration_s <= max_duration_s:
                    self.stops |= dict.fromkeys(sorted(visit.reached_cells), visit)
                else:
                    self.timers.start_timer(node.name, now, self.timers.get_try_count(node.name))
