"""Finds the cycles of cells that wait for each other's channels, and selects one cell of each to go off.

A waiting cell starts a wave of probes along the cells that it waits for. Each of them agrees only if it is
ready to retune, has no higher token, and all the cells that it waits for agree. The initiator goes off if all
have agreed and one of them waits for it. So no cell goes off outside a cycle, or behind a cell that cannot
move. Nothing here is stored: a wave that fails is started again.
"""

from collections.abc import Callable
from dataclasses import dataclass

from chanmesh.backoff import Backoff
from chanmesh.clearance.blockers import has_conflict
from chanmesh.clearance.gate import Edge, Gate
from chanmesh.clearance.neighbour_claims import NeighbourClaims
from chanmesh.clearance.own_cells import OwnCells
from chanmesh.clearance.retries import RetryQueue
from chanmesh.clearance.rows import Stage
from chanmesh.core.agent.committed_view import CommittedView
from chanmesh.wire.clearance import ClearanceMessage, CycleAnswer, CycleProbe, CycleWave

WAVE_BACKOFF = Backoff(0.5, 30.0)
RETRANSMISSION_INTERVAL_S = 1.0
MAX_SEND_COUNT = 8
"""How often the initiator sends an unanswered probe. A repeated probe makes the next cell repeat its own."""
MAX_VISIT_COUNT = 4_096
"""The oldest visit is forgotten beyond this, and its wave fails."""
_UNRELIABLE_TOKEN = 1 << 56
"""Added for a group that a person retunes, or whose last run did not succeed. It goes off itself, so that no
other cell is off while it waits for that group."""


@dataclass(slots=True, eq=False)
class _Visit:
    id: int
    wave: CycleWave
    cell: str
    parent: tuple[str, int] | None
    """(peer, `CycleProbe.visit_id`). None at the initiator."""
    edges: frozenset[Edge]
    pending: dict[tuple[str, str], str]
    """(peer, its cell) of each unanswered probe, to the own cell that waits for it."""
    has_cycle: bool = False
    send_count: int = 0
    answer: CycleAnswer | None = None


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
        self._edges: dict[str, frozenset[Edge]] = {}
        """For each cell that is on an old channel, and that only other operators' cells delay."""
        self._tokens: dict[str, int] = {}
        self._visits: dict[tuple[CycleWave, str], _Visit] = {}
        self._open_visits: dict[int, _Visit] = {}
        self._own_waves: dict[str, _Visit] = {}

    @property
    def has_first_wave(self) -> bool:
        """Whether a cell has only just begun to wait, and its wave is not answered."""
        try_counts = ((cell, self.timers.get_try_count(cell)) for cell in self._edges)
        return any(count == 0 or (count == 1 and cell in self._own_waves) for cell, count in try_counts)

    def _draw_number(self) -> int:
        return int.from_bytes(self._random_bytes(7))

    def _get_token(self, cell: str) -> int:
        if cell not in self._tokens:
            self._tokens[cell] = self._draw_number()
        rows, is_manual = self._cells.rows, self._cells.header.mode == "manual"
        is_unreliable = is_manual or any(rows[each].instructions for each in self._gate.get_group(cell))
        return self._tokens[cell] + is_unreliable * _UNRELIABLE_TOKEN

    def _is_unchanged(self, epoch: int, edges: frozenset[Edge]) -> bool:
        """Return whether the own targets and the links of `edges` are those of `epoch`."""
        epochs = (self._neighbours.get_change_epoch(peer) for peer, _, _ in edges)
        return max(self._cells.state_epoch, *epochs, 0) <= epoch

    def update_cells(self, is_ready: bool, now: float) -> None:
        """Call it after `Gate.update_cells`. Unless `is_ready`, no cell would follow an instruction."""
        gate, rows = self._gate, self._cells.rows
        groups = {cell: gate.get_group(cell) for cell in gate.stale} if is_ready else {}
        edges = {group: gate.find_edges(group) for group in set(groups.values())}
        self.stops = {
            cell: visit
            for cell, visit in self.stops.items()
            if cell in groups
            and edges[groups[cell]] == visit.edges
            and self._is_unchanged(visit.wave.epoch, visit.edges)
        }
        told = (cell for cell in groups if rows[cell].stage is Stage.DELIVERED)
        stopping = {cell for cell in told if rows[cell].last_channel is None}.union(self.stops)
        previous = self._edges
        self._edges = {
            cell: edges[each] for cell, each in groups.items() if edges[each] and not stopping & each
        }
        for cell in previous.keys() - self._edges.keys():
            self.timers.cancel_timer(cell)
            self._tokens.pop(cell, None)
            self._own_waves.pop(cell, None)
        for cell, found in self._edges.items():
            if found != previous.get(cell):
                self.timers.start_timer(cell, now)
                self._own_waves.pop(cell, None)

    def start_waves(self, now: float) -> None:
        for cell in self.timers.take_due_names(now):
            wave_count, visit = self.timers.get_try_count(cell), self._own_waves.get(cell)
            if visit is None:
                if wave_count > 1:
                    self._view.request_catch_up()  # A cell on the way may have changed in a later epoch.
                wave = CycleWave(self._get_token(cell), self._draw_number(), self._view.applied_epoch)
                self._own_waves[cell] = self._forward_wave(wave, cell, None)
                self.timers.start_timer(cell, now + RETRANSMISSION_INTERVAL_S, wave_count)
            elif visit.send_count < MAX_SEND_COUNT:
                self._send_probes(visit)
                self.timers.start_timer(cell, now + RETRANSMISSION_INTERVAL_S, wave_count - 1)
            else:
                self._end_wave(visit, wave_count - 1, now)

    def _end_wave(self, visit: _Visit, wave_count: int, now: float) -> None:
        del self._own_waves[visit.cell]
        self._open_visits.pop(visit.id, None)
        self.timers.start_timer(visit.cell, now + WAVE_BACKOFF.get_delay_s(wave_count), wave_count)

    def _forward_wave(self, wave: CycleWave, cell: str, parent: tuple[str, int] | None) -> _Visit:
        edges = self._edges[cell]
        pending = {(peer, peer_cell): own_cell for peer, peer_cell, own_cell in sorted(edges)}
        visit = _Visit(self._draw_number(), wave, cell, parent, edges, pending)
        self._visits[wave, cell] = self._open_visits[visit.id] = visit
        if len(self._visits) > MAX_VISIT_COUNT:
            self._open_visits.pop(self._visits.pop(next(iter(self._visits))).id, None)
        self._send_probes(visit)
        return visit

    def _send_probes(self, visit: _Visit) -> None:
        visit.send_count += 1
        for (peer, peer_cell), own_cell in visit.pending.items():
            self._send(peer, CycleProbe(visit.wave, visit.id, own_cell, peer_cell))

    def _is_blocking(self, sender: str, probe: CycleProbe) -> bool:
        link, claims = self._view.get_link(sender), self._gate.stale.get(probe.cell) or ()
        return link is not None and any(
            has_conflict(each, claims, (link.peer_targets[each.peer_cell],))
            for each in link.constraints
            if (each.own_cell, each.peer_cell) == (probe.cell, probe.waiting_cell)
        )

    def receive_probe(self, sender: str, probe: CycleProbe, now: float) -> None:
        """The epoch of the probe's wave must be applied."""
        wave, cell, parent = probe.wave, probe.cell, (sender, probe.visit_id)
        visit, edges = self._visits.get((wave, cell)), self._edges.get(cell)
        is_current = edges is not None and self._is_unchanged(wave.epoch, edges | {(sender, "", "")})
        if not (is_current and self._is_blocking(sender, probe)):
            self._send(sender, CycleAnswer(probe.visit_id, cell, False))
        elif self._get_token(cell) > wave.token:
            self._send(sender, CycleAnswer(probe.visit_id, cell, False))
            if cell not in self._own_waves:  # The sender may have refused the last wave, and be ready now.
                self.timers.start_timer(cell, now, self.timers.get_try_count(cell))
        elif visit is None:
            self._forward_wave(wave, cell, parent)
        elif visit.parent != parent:  # The first probe's answer covers the cells behind this one.
            self._send(sender, CycleAnswer(probe.visit_id, cell, True, visit.parent is None))
        elif visit.answer is None:
            self._send_probes(visit)
        else:
            self._send(sender, visit.answer)

    def receive_answer(self, sender: str, answer: CycleAnswer, now: float) -> None:
        visit = self._open_visits.get(answer.visit_id)
        if visit is None or visit.pending.pop((sender, answer.cell), None) is None:
            return
        visit.has_cycle |= answer.has_cycle
        if answer.is_agreed and visit.pending:
            return
        del self._open_visits[visit.id]
        is_agreed = answer.is_agreed and self._edges.get(visit.cell) == visit.edges
        if visit.parent is not None:
            peer, visit_id = visit.parent
            visit.answer = CycleAnswer(visit_id, visit.cell, is_agreed, is_agreed and visit.has_cycle)
            self._send(peer, visit.answer)
        elif self._own_waves.get(visit.cell) is visit:
            self._end_wave(visit, self.timers.get_try_count(visit.cell), now)
            if is_agreed and visit.has_cycle:
                self.stops[visit.cell] = visit
