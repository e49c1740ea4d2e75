"""One seed of the radio mix: frequent retunings beside slow, failing and absent radios."""

from random import Random

from chanmesh.checkers.problem import merge_patch
from chanmesh.core.options import AgentOptions, LeaderOptions
from chanmesh.testing.simulator.attempt_recorder import convert_document
from chanmesh.testing.simulator.clients import Clients
from chanmesh.testing.simulator.cluster import Cluster, Timing
from chanmesh.testing.simulator.network import LossyNetwork
from chanmesh.testing.simulator.radios.fleet import Fleet
from chanmesh.testing.simulator.radios.workload import RetuningWorkload
from chanmesh.testing.simulator.recorder import Recorder, Trace
from chanmesh.testing.simulator.scheduler import Scheduler

QUIET_PERIOD_S = 60.0


class RadioRun:
    def __init__(
        self, seed: int, has_faults: bool, agent_options: AgentOptions, trace: Trace | None = None
    ) -> None:
        """With `has_faults`, radios fail, hooks crash or are replaced, and agents restart."""
        self._plan = plan = Random(f"{seed} radios {has_faults}")
        self._has_faults = has_faults
        self._scheduler = scheduler = Scheduler()
        random = Random(plan.getrandbits(64))
        self._workload = RetuningWorkload(Random(plan.getrandbits(64)))
        network = LossyNetwork(
            scheduler,
            random,
            max_delay_s=plan.choice([0.005, 0.1, 0.4]),
            loss_probability=plan.choice([0.0, 0.02, 0.15]),
            duplicate_probability=plan.choice([0.0, 0.1]),
            late_probability=plan.choice([0.0, 0.1]),
            max_late_delay_s=10.0,
        )
        self.recorder = Recorder(scheduler, trace)
        self.history = self.recorder.history
        timing = Timing(sync_s=plan.choice([0.002, 0.1]))
        options = (timing, agent_options, LeaderOptions())
        self.cluster = Cluster(scheduler, random, network, *options, self.recorder)
        self._clients = Clients(self.cluster, self.recorder)
        self._fleet = Fleet(self.cluster, self.history, Random(plan.getrandbits(64)), has_faults)

    def run(self) -> None:
        plan, scheduler, time = self._plan, self._scheduler, 5.0
        for operator, document in self._workload.documents.items():
            self.cluster.add_agent(operator)
            self._clients.save_document(document)
        self._fleet.add_stations()
        for _ in range(plan.randint(4, 16)):
            time += plan.choice([0.3, 2.0, 10.0, 40.0]) * plan.random()
            for document in self._workload.create_edit():
                scheduler.call_at(
                    time := time + 0.01 + 0.3 * plan.random(), self._clients.save_document, document
                )
            if self._has_faults and plan.random() < 0.4:
                operator = plan.choice(list(self.cluster.agents))
                scheduler.call_at(
                    time + 3.0 * plan.random(), self._crash_agent, operator, plan.choice([0.1, 15.0])
                )
            if self._has_faults and plan.random() < 0.2:
                operator = plan.choice(list(self.cluster.agents))
                scheduler.call_at(time + 3.0 * plan.random(), self._fleet.replace_client, operator)
        scheduler.run_until(time + 20.0)
        self.recorder.log("HEALED")
        self._fleet.repair_stations()
        scheduler.run_until(scheduler.now + QUIET_PERIOD_S)
        for document in self._workload.remove_windows():
            self._clients.save_document(document)
        scheduler.run_until(scheduler.now + QUIET_PERIOD_S)
        for operator in list(self.history.refused_files):  # The file names a withdrawn channel.
            served = convert_document(self.cluster.agents[operator].agent.document)
            patch = {"cells": {name: {"window": None} for name in served["cells"]}}
            self._clients.save_document(merge_patch(served, patch))
            scheduler.run_until(scheduler.now + QUIET_PERIOD_S)
        self._fleet.settle_radios()
        for event in self._fleet.log.events:
            self.recorder.log(f"AIR {event}")

    def _crash_agent(self, operator: str, downtime_s: float) -> None:
        if (driver := self.cluster.agents[operator]).is_running:
            self.recorder.log(f"CRASH {operator}")
            driver.crash(self.cluster.random)
            self._scheduler.call_later(downtime_s, driver.start)
