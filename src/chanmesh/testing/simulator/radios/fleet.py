"""Gives every member of a simulated cooperative a station, and checks what they put on the air."""

from collections.abc import Callable
from random import Random

from chanmesh.testing.air.log import AirEpoch, AirLog, Cell
from chanmesh.testing.air.progress import check_stops, check_targets
from chanmesh.testing.air.relations import Timeline
from chanmesh.testing.air.safety import check_safety
from chanmesh.testing.simulator.cluster import Cluster
from chanmesh.testing.simulator.history import History
from chanmesh.testing.simulator.radios.station import Behaviour, Client, Station

SETTLE_TIMEOUT_S = 900.0
_HOOKS: tuple[Client, ...] = ("per_cell", "per_cell", "whole")


def draw_behaviour(random: Random, has_faults: bool) -> Behaviour:
    clients: tuple[Client, ...] = (*_HOOKS, *_HOOKS, "person", "careless", "absent")
    failure, crash = (random.choice([0.0, 0.1, 0.3]) * has_faults for _ in range(2))
    return Behaviour(random.choice(clients), random.choice([0.0, 0.3, 3.0, 20.0]), failure, crash / 2)


class Fleet:
    def __init__(
        self, cluster: Cluster, history: History, random: Random, get_behaviour: Callable[[str], Behaviour]
    ) -> None:
        self.log = AirLog()
        self.stations: dict[str, Station] = {}
        self._cluster = cluster
        self._history = history
        self._random = random
        self._get_behaviour = get_behaviour
        self._repeat_update()

    def _repeat_update(self) -> None:
        self._cluster.scheduler.call_later(1.0, self._repeat_update)
        self.add_stations()
        self.update_epochs()

    def add_stations(self) -> None:
        for operator in self._cluster.agents:
            self._get_station(operator)

    def _get_station(self, operator: str) -> Station:
        if operator not in self.stations:
            arguments = (self._get_behaviour(operator), self.log, self._random, self.update_epochs)
            self.stations[operator] = Station(self._cluster, operator, *arguments)
            self.stations[operator].start_polling()
        return self.stations[operator]

    def update_epochs(self) -> None:
        """Copy the new epochs. A cell with `current` is on the air from the epoch that adds it."""
        epochs = self.log.epochs
        while len(epochs) < len(self._history.epochs):
            epoch, previous = self._history.epochs[len(epochs)], epochs[-1].targets if epochs else {}
            documents = {name: each.document for name, each in epoch.in_force.items()}
            targets = {cell: channel for cell, channel in previous.items() if cell[0] not in epoch.committed}
            targets |= {(name, cell): each[cell] for name, each in epoch.committed.items() for cell in each}
            targets = {cell: channel for cell, channel in targets.items() if cell[0] in documents}
            epochs.append(AirEpoch(epoch.number, epoch.time, documents, targets))
            for cell in sorted(targets.keys() - previous.keys()):
                self._add_radio(cell, documents[cell[0]]["cells"][cell[1]].get("current"))

    def _add_radio(self, cell: Cell, current: int | None) -> None:
        station = self._get_station(cell[0])
        if cell[1] in station.air:
            station.misstated_cells.add(cell[1])
        else:
            station.tune_radio(cell[1], current, 0, is_cleared=False)

    def repair_stations(self) -> None:
        """From now on every radio works, and every operator follows its agent."""
        for station in self.stations.values():
            client = station.behaviour.client
            if client in ("careless", "absent"):
                client = self._random.choice((*_HOOKS, "person"))
            station.behaviour = Behaviour(client, min(station.behaviour.max_delay_s, 3.0))

    def wait_for_targets(self) -> list[str]:
        """Return the cells that are not on their targets after `SETTLE_TIMEOUT_S`."""
        scheduler = self._cluster.scheduler
        deadline = scheduler.now + SETTLE_TIMEOUT_S
        while True:
            scheduler.run_until(scheduler.now + 10.0)
            self.update_epochs()
            violations = list(check_targets(self.log, Timeline(self.log.epochs))) if self.log.epochs else []
            if not violations or scheduler.now > deadline:
                return violations

    def list_violations(self, checks_stops: bool) -> list[str]:
        """`checks_stops` needs a run in which no agent has restarted."""
        self.update_epochs()
        timeline = Timeline(self.log.epochs)
        if not self.log.epochs:
            return []
        return [*check_safety(self.log, timeline), *(check_stops(self.log, timeline) if checks_stops else ())]
