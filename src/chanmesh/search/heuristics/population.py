"""One cell's part in the waves of a population: a connected set of cells that run many lanes together.

A wave is Chang's echo algorithm with extinction. Its probes flood the population, build a spanning tree and
resample the lanes. Its echoes sum each lane's conflicts up the tree, and the root starts the next wave. Each
echo covers the time since the cell's previous one, so all of them cover the start of the wave, and a lane
whose sum is 0 had no conflict then. No tree outlives its wave: after a restart or a changed link, any cell
that times out starts the next one.

A wave also measures the delay. If neighbours enter it at times a and b, they receive each other's probes
after b - a + d and a - b + d, so the mean over the population is the one-way delay d, queueing included.
"""

from random import Random

from msgspec.structs import replace

from chanmesh.search.heuristics.messages import MAX_GENERATION, MAX_WAVE_TIMEOUT_S, Echo, Probe, Status
from chanmesh.search.heuristics.neighbours import CellId, Neighbours
from chanmesh.search.heuristics.selection import merge_echoes, select_lanes
from chanmesh.search.options import LocalSearchOptions
from chanmesh.search.problem import Cell


class PopulationMember:
    def __init__(
        self,
        operator: str,
        cell: Cell,
        generation: int,
        neighbours: Neighbours,
        options: LocalSearchOptions,
        random: Random,
        now: float,
        first_wave_delay_s: float,
    ) -> None:
        """`first_wave_delay_s` is the time that the neighbours get to join."""
        self._operator = operator
        self._cell = cell
        self._neighbours = neighbours
        self._options = options
        self._random = random
        self.probe = Probe(cell.name, min(generation, MAX_GENERATION))
        """That of the wave that the cell is in."""
        self.wave_count = 0
        self._parent: CellId | None = None
        self._members: dict[CellId, None] = {}
        """The neighbours in the population."""
        self.operators: dict[str, None] = {}
        """The owners of those neighbours."""
        self._entered_at = now
        self._timeout_at = now + first_wave_delay_s * random.uniform(1, 2)
        self._has_echoed = True
        self._probe_delays: dict[CellId, float] = {}

    @property
    def wake_at(self) -> float:
        return self._timeout_at if self._has_echoed else self._entered_at + self._options.wave_s

    @property
    def is_annealed(self) -> bool:
        """Whether selection has had time to remove the easy conflicts, which grows with the cells."""
        return self.wave_count * self._options.cells_per_wave >= self.probe.cell_count

    def update_members(self, changes: dict[CellId, None]) -> bool:
        """Return whether one of the neighbours in `changes` has joined, and so lacks this cell's state."""
        members, has_joined, has_left = self._members, False, False
        for neighbour in changes:
            if self._neighbours.is_in_population(neighbour):
                has_joined |= neighbour not in members or not self._neighbours.probes[neighbour].wave
                members[neighbour] = None
            elif neighbour in members:
                has_left = True
                del members[neighbour]
        if has_joined or has_left:
            self.operators = dict.fromkeys(operator for operator, _ in members)
        return has_joined and self.probe.wave != 0

    def advance_wave(self, changes: dict[CellId, None], now: float) -> bool:
        """Return whether the cell entered a later wave: one from `changes`, or its own on a timeout."""
        latest, parent = self.probe, None
        for neighbour in changes:
            probe = self._neighbours.probes.get(neighbour)
            if probe is not None and (probe.generation, probe.wave) > (latest.generation, latest.wave):
                latest, parent = (probe, neighbour) if probe.wave else (latest, parent)
        previous = self.probe
        if parent is not None:
            self._enter_wave(latest, parent, now)
        elif now >= self._timeout_at:
            self._start_wave(Status.RUNNING, b"", self.probe, now)
        for neighbour in changes:
            probe = self._neighbours.probes.get(neighbour)
            if probe is not None and probe.wave == self.probe.wave and neighbour[0] != self._operator:
                self._probe_delays.setdefault(neighbour, now - self._entered_at)
        return self.probe is not previous

    def _start_wave(self, status: Status, sources: bytes, measured: Echo | Probe, now: float) -> None:
        timeout_s = max(self.probe.timeout_s // 2, round(3 * (now - self._entered_at)))
        probe = Probe(
            self._cell.name,
            min(self.probe.generation + 1, MAX_GENERATION),
            self._random.randrange(1, 2**63),
            sources,
            status,
            cell_count=measured.cell_count,
            timeout_s=min(timeout_s, MAX_WAVE_TIMEOUT_S),
            delay_s=measured.delay_s,
        )
        self._enter_wave(probe, None, now)

    def _enter_wave(self, probe: Probe, parent: CellId | None, now: float) -> None:
        self.probe, self._parent = replace(probe, cell=self._cell.name, parent=None), parent
        timeout_s = self._options.wave_timeout_s + probe.timeout_s
        self._entered_at, self._timeout_at = now, now + timeout_s * self._random.uniform(1, 1.5)
        self._has_echoed, self._probe_delays = False, {}

    def send_probe(self, operators: dict[str, None]) -> None:
        parent_operator, parent_cell = self._parent or (None, None)
        others = [operator for operator in operators if operator != parent_operator]
        self._neighbours.send_item(self._cell, self.probe, others)
        if parent_operator is not None:
            self._neighbours.send_item(self._cell, replace(self.probe, parent=parent_cell), [parent_operator])

    def collect_echoes(self, now: float) -> list[Echo] | None:
        """Return the echoes of the children if this cell's echo is due, or else None."""
        if self._has_echoed or now < self.wake_at:
            return None
        echoes = []
        for neighbour in self._members:
            probe = self._neighbours.probes[neighbour]
            if probe.wave != self.probe.wave:
                return None
            if probe.parent == self._cell.name:
                echo = self._neighbours.echoes.get(neighbour)
                if echo is None or echo.wave != probe.wave:
                    return None
                echoes.append(echo)
        return echoes

    def send_echo(self, own: Echo, children: list[Echo], now: float) -> bool:
        """Return whether this cell is the root, which enters the next wave instead."""
        self._has_echoed = True
        self.wave_count += 1
        delays = self._probe_delays.values()
        delay_s = min(sum(delays) / max(len(delays), 1), MAX_WAVE_TIMEOUT_S)
        total = merge_echoes(replace(own, probe_count=len(delays), delay_s=delay_s), children)
        if self._parent is None:
            self._start_wave(*select_lanes(total, self._options), total, now)
            return True
        self._neighbours.send_item(self._cell, total, [self._parent[0]])
        return False
