"""A scripted cooperative whose members have radios."""

from random import Random

from chanmesh.testing.air.check import check_air
from chanmesh.testing.simulator.radios.fleet import Fleet
from chanmesh.testing.simulator.radios.station import Behaviour
from tests.support.cooperative import Cooperative, create_document

CLOSED_WINDOW = "00:10-00:20 UTC"
"""It opens after 600 simulated seconds."""


class RadioCooperative(Cooperative):
    """Each operator has a working hook of the mode `per_cell`, unless `clients` names another client."""

    def __init__(self, *documents, is_solved=True, **clients):
        super().__init__(*documents, is_solved=is_solved)
        self.fleet = Fleet(
            self.cluster,
            self.history,
            Random(0),
            False,
            lambda name: Behaviour(clients.get(name, "per_cell")),
        )
        self.run_for(5)

    def set_client(self, operator, client, **behaviour):
        self.fleet.stations[operator].behaviour = Behaviour(client, **behaviour)
        if behaviour:
            self.fleet.log.is_fault_free = False

    def move_cell(self, operator, *channels, cell="x"):
        self.patch_document(operator, {"cells": {cell: {"channels": list(channels)}}})
        self.run_for(5)

    def sync_store(self, operator):
        self.agents[operator].call_when_durable(lambda: None)
        self.run_for(1)

    def get_clearance(self, operator):
        return self.agents[operator].clearance

    def get_cell(self, operator, cell="x"):
        return self.get_clearance(operator).get_status().cells[cell]

    def take_run(self, operator):
        """Poll for a run as a client does. The agent may first have to check that its links are current."""
        clearance = self.get_clearance(operator)
        for _ in range(5):
            if (run := clearance.issue_run(())) is not None:
                return run
            self.run_for(0.1)
        return None

    def get_air(self, cell="x"):
        return {name: station.air.get(cell) for name, station in self.fleet.stations.items()}

    def count_stops(self):
        return self.cluster.counters["radio.stop_count"]

    def list_violations(self):
        """The checker of the air skips a log without epochs."""
        self.fleet.complete_log()
        return super().list_violations()

    def list_air_violations(self):
        """Repair all radios, and wait until they are on their targets."""
        self.fleet.settle_radios()
        return list(check_air(self.fleet.log))


def create_cell_document(operator, channels, shared_with=(), differs_from=(), **fields):
    """The cell `x` is on the first of `channels`, unless `fields` has another `current`."""
    document = create_document(operator, channels, shared_with, differs_from)
    document["cells"]["x"] |= {"current": channels[0], **fields}
    return document


def create_radio_pair(b_channels=(2, 3), **clients):
    """a/x = 1 differs from b/x, which is on the first of `b_channels`."""
    documents = (
        create_cell_document("a", [1], differs_from="b"),
        create_cell_document("b", list(b_channels), "a"),
    )
    return RadioCooperative(*documents, **clients)
