"""Gives every member of a simulated cooperative a station, and logs what they put on the air."""

from collections.abc import Callable
from functools import partial
from random import Random

from chanmesh.checkers.problem import JsonObject
from chanmesh.testing.air.log import AirEpoch, AirLog, Cell, Confirmation
from chanmesh.testing.air.progress import check_targets
from chanmesh.testing.air.relations import Timeline
from chanmesh.testing.simulator.attempt_recorder import convert_document
from chanmesh.testing.simulator.cluster import Cluster
from chanmesh.testing.simulator.fault_model import is_undetectable
from chanmesh.testing.simulator.history import Epoch, History, Save
from chanmesh.testing.simulator.radios.station import Behaviour, Client, Station

SETTLE_TIMEOUT_S = 900.0
_HOOKS: tuple[Client, ...] = ("per_cell", "per_cell", "serial")


def draw_behaviour(random: Random, has_faults: bool, operator: str) -> Behaviour:
    clients: tuple[Client, ...] = (*_HOOKS, *_HOOKS, "person", "careless", "absent")
    failure, crash = (random.choice([0.0, 0.1, 0.3]) * has_faults for _ in range(2))
    client, delay_s = random.choice(clients), random.choice([0.0, 0.3, 3.0, 20.0])
    return Behaviour(client, delay_s, failure, crash / 2, has_state_file=delay_s in (0.0, 3.0))


class Fleet:
    def __init__(
        self,
        cluster: Cluster,
        history: History,
        random: Random,
        has_faults: bool = True,
        get_behaviour: Callable[[str], Behaviour] | None = None,
    ) -> None:
        """Without `get_behaviour`, each station is drawn, and with `has_faults` its radios can fail."""
        self.log = history.air = AirLog(is_fault_free=not has_faults)
        self.stations: dict[str, Station] = {}
        self.follows_corrections = False
        """An operator that edits the `current` of an observed or silent cell has tuned its radio by hand."""
        self._cluster = cluster
        self._history = history
        self._random = random
        self._get_behaviour = get_behaviour or partial(draw_behaviour, random, has_faults)
        self._epoch_count = 0
        self._save_counts: dict[str, int] = {}
        self._cells: set[Cell] = set()
        """The cells in force."""
        self._corrections: dict[Cell, int] = {}
        """The edited `current` of each saved cell that has yet to come into force."""
        self._repeat_update()

    def _repeat_update(self) -> None:
        self._cluster.scheduler.call_later(1.0, self._repeat_update)
        self.add_stations()
        self.add_radios()

    def add_stations(self) -> None:
        for operator in self._cluster.agents:
            self._get_station(operator)

    def _get_station(self, operator: str) -> Station:
        if operator not in self.stations:
            arguments = (self._get_behaviour(operator), self.log, self._random, self.add_radios)
            self.stations[operator] = Station(self._cluster, operator, *arguments)
            self.stations[operator].start_polling()
        return self.stations[operator]

    def add_radios(self) -> None:
        """A cell with `current` is on the air from the first epoch that has it."""
        while self._epoch_count < len(self._history.epochs):
            in_force, previous = self._history.epochs[self._epoch_count].in_force, self._cells
            self._epoch_count += 1
            self._cells = set()
            for operator, revision in in_force.items():
                for name, entry in revision.document["cells"].items():
                    self._cells.add(cell := (operator, name))
                    if cell not in previous:
                        current = self._corrections.pop(cell, entry.get("current"))
                        self._get_station(operator).add_radio(name, current)
        for operator, saves in self._history.saves.items() if self.follows_corrections else ():
            for save in saves[self._save_counts.get(operator, 0) :]:
                if save.request is not None and not save.request.is_confirmation and save.parent_index >= 0:
                    self._follow_save(operator, saves[save.parent_index].revision.document, save)
            self._save_counts[operator] = len(saves)

    def _follow_save(self, operator: str, parent: JsonObject, save: Save) -> None:
        """Any other edit of `current` stands for an old file, which states a channel that is not true."""
        station = self._get_station(operator)
        for name in parent["cells"].keys() - save.revision.document["cells"].keys():
            self._corrections.pop((operator, name), None)
        for name, entry in save.revision.document["cells"].items():
            if (current := entry.get("current")) in (None, parent["cells"].get(name, {}).get("current")):
                continue
            if name not in station.air or name not in parent["cells"]:
                self._corrections[operator, name] = current
            elif current == entry.get("observed") or station.air.get(name) is None:
                station.retune_by_hand(name, current, self._history.epochs[-1].number + 1)
            else:
                epoch = self._history.epochs[-1].number
                self.log.statements.append(Confirmation(save.time, (operator, name), current, epoch))

    def replace_client(self, operator: str) -> None:
        self._get_station(operator).behaviour = self._get_behaviour(operator)

    def repair_stations(self) -> None:
        """From now on every radio works, and every operator follows its agent."""
        for station in self.stations.values():
            client = station.behaviour.client
            if client in ("careless", "absent"):
                client = self._random.choice((*_HOOKS, "person"))
            station.behaviour = Behaviour(client, min(station.behaviour.max_delay_s, 3.0))

    def settle_radios(self) -> None:
        """Repair the stations, and wait until every cell is on its target, or for `SETTLE_TIMEOUT_S`."""
        careless = [each for each in self.stations.values() if each.behaviour.client == "careless"]
        self.repair_stations()
        scheduler = self._cluster.scheduler
        deadline = scheduler.now + SETTLE_TIMEOUT_S
        while (careless := [each for each in careless if not each.is_idle]) and scheduler.now < deadline:
            scheduler.run_until(scheduler.now + 1.0)  # The new client starts when this person's work ends.
        while True:
            scheduler.run_until(scheduler.now + 10.0)
            self.complete_log()
            is_moving = self.log.epochs and any(check_targets(self.log, Timeline(self.log.epochs)))
            if not is_moving or scheduler.now > deadline:
                break
        self.log.is_settled = True

    def complete_log(self) -> None:
        """Add the epochs and the faults so far."""
        history, log = self._history, self.log
        self.add_radios()
        log.epochs = [self._convert_epoch(epoch) for epoch in history.epochs]
        faults = [(operator, fault) for operator, each in history.disk_faults.items() for fault in each]
        log.losses = [(fault.time, operator) for operator, fault in faults]
        log.losses += [(time, operator) for operator, times in history.revocations.items() for time in times]
        drivers, log.has_save_times = self._cluster.agents.items(), True
        for name, driver in drivers:  # After a loss, the present document may be an earlier one.
            saves = [(each.time, each.revision.document) for each in history.saves.get(name, ())]
            # A crash takes back the saves that were not synced.
            starts = [(each.time, each.document) for each in history.restarts if each.operator == name]
            saves = sorted([*starts, *saves], key=lambda each: each[0])
            log.saves[name] = [*saves, (self._cluster.scheduler.now, convert_document(driver.agent.document))]
        log.frozen_operators = {
            name
            for name, _ in faults
            for epoch in history.epochs[-1:]
            if all(each.channels is None for each in history.results.get((name, epoch.number), ()))
        }
        log.withdrawn_channels = history.band_plans[-1][1]
        log.band_plans, log.expirations = history.band_plans, history.expirations
        excluded = (each for each in reversed(faults) if is_undetectable(history, *each))
        log.excluded_from = {operator: fault.time for operator, fault in excluded}

    def _convert_epoch(self, epoch: Epoch) -> AirEpoch:
        targets: dict[Cell, int] = {}
        for operator in epoch.in_force:
            if (state := next(self._history.iterate_states(operator, epoch), None)) is not None:
                targets |= {(operator, name): channel for name, channel in state.channels.items()}
        documents = {operator: revision.document for operator, revision in epoch.in_force.items()}
        deferred = frozenset((name, peer) for name, each in epoch.in_force.items() for peer in each.deferred)
        completed = {
            name: self._history.get_completed_document(name, each)
            for name, each in epoch.in_force.items()
            if each.deferred
        }
        return AirEpoch(epoch.number, epoch.time, documents, targets, deferred, completed)
