"""One seed: a random instance under changes and faults, healing, and probes of P8, P9 and a what-if."""

from collections.abc import Callable, Iterable
from functools import partial
from random import Random

from msgspec import msgpack

from chanmesh.checkers.problem import JsonObject, add_history, merge_patch
from chanmesh.core.options import AgentOptions
from chanmesh.model.what_if import WhatIfBudget
from chanmesh.testing.simulator.checkers.audit import check_audit
from chanmesh.testing.simulator.checkers.availability import check_progress
from chanmesh.testing.simulator.checkers.completeness import check_snapshot
from chanmesh.testing.simulator.clients import Clients
from chanmesh.testing.simulator.cluster import Cluster, Timing
from chanmesh.testing.simulator.counters import collect_counters
from chanmesh.testing.simulator.events import EventPlan, HeldEventPlan, LossEventPlan
from chanmesh.testing.simulator.faults import FaultInjector, LossInjector
from chanmesh.testing.simulator.history import Probe, Snapshot, WhatIf
from chanmesh.testing.simulator.instances import InstanceGenerator
from chanmesh.testing.simulator.network import LossyNetwork
from chanmesh.testing.simulator.oracle import fix_channels, is_satisfiable, restrict_document
from chanmesh.testing.simulator.radios.fleet import Fleet
from chanmesh.testing.simulator.recorder import Recorder, Trace
from chanmesh.testing.simulator.scheduler import Scheduler
from chanmesh.testing.simulator.snapshots import (
    QUIET_PERIOD_S,
    SETTLE_TIMEOUT_S,
    LivelockError,
    SnapshotReader,
)
from chanmesh.testing.simulator.tuning import draw_options


def _is_solved(snapshot: Snapshot) -> bool:
    results = snapshot.results.values()
    return len(results) > 1 and all(result.assignment is not None and not result.held for result in results)


class SeedRun:
    def __init__(
        self,
        seed: int,
        has_faults: bool,
        agent_options: AgentOptions,
        trace: Trace | None = None,
        has_losses: bool = False,
        has_radios: bool = False,
        has_held_saves: bool = False,
        has_all_forms: bool = False,
    ) -> None:
        """`has_losses` selects the loss mix, and `has_held_saves` the held mix. Each draws other events."""
        mix = "losses" if has_losses else has_faults
        # The plan has its own generator, so that a seed keeps its instance when the protocol changes.
        self._plan = plan = Random(f"{seed} {mix}")
        tuning = Random(f"{seed} {mix} tuning")
        self._scheduler = scheduler = Scheduler()
        random = Random(plan.getrandbits(64))
        self._generator = InstanceGenerator(
            Random(plan.getrandbits(64)),
            is_colouring=tuning.random() < 0.1,
            has_locks=tuning.random() < 0.25,
            has_directions=has_losses or has_all_forms,
            has_all_forms=has_all_forms,
        )
        self.network = LossyNetwork(
            scheduler,
            random,
            max_delay_s=plan.choice([0.005, 0.1, 0.1, 0.4]),
            loss_probability=plan.choice([0.0, 0.0, 0.01, 0.05, 0.15]),
            duplicate_probability=plan.choice([0.0, 0.02, 0.2]),
            late_probability=plan.choice([0.0, 0.02, 0.1]),
            max_late_delay_s=plan.choice([1.0, 10.0]),
        )
        timing = Timing(sync_s=plan.choice([0.002, 0.02, 0.1]), registry_s=plan.choice([0.004, 0.05]))
        self.recorder = Recorder(scheduler, trace)
        self.history = self.recorder.history
        self.history.starts_unsatisfiable = not is_satisfiable(self._generator.documents.values())
        options = draw_options(tuning, timing, agent_options)
        self.recorder.log(f"{options}")
        self.cluster = Cluster(scheduler, random, self.network, *options, self.recorder)
        self._clients = Clients(self.cluster, self.recorder)
        self._reader = SnapshotReader(self.cluster, self.recorder, self._clients)
        self._faults = None
        if has_faults:
            fault_random = Random(plan.getrandbits(64))
            self._faults = (LossInjector if has_losses else FaultInjector)(
                self.cluster, self.network, self._clients, self.recorder, fault_random
            )
        plan_type = HeldEventPlan if has_held_saves else LossEventPlan if has_losses else EventPlan
        self._events = plan_type(self.cluster, self._clients, self.recorder, self._generator, plan)
        self._fleet = Fleet(self.cluster, self.history, Random(f"{seed} radios")) if has_radios else None
        if self._fleet is not None:
            self._fleet.follows_corrections = True

    def run(self) -> None:
        self.recorder.on_epoch = self._events.read_after_decision
        self._reader.run_for(self._events.schedule_events(self._faults))
        self.recorder.on_epoch = lambda: None
        self.recorder.log("HEALED")
        for driver in self.cluster.agents.values():
            driver.fails_next_write = False
        self.cluster.leader.fails_next_write = False
        snapshot = self._wait_for_quiescence()
        if snapshot is not None:
            snapshot = self._defer_frozen_neighbours(snapshot)
        if snapshot is not None and self.history.epochs and self.history.epochs[-1].refuted:
            snapshot = self._repeat_audit()
        if snapshot is not None:
            self._probe(
                "nightly", None, snapshot, partial(self._events.request_solve, False), may_retune=False
            )
            snapshot = self._wait_for_quiescence()
        is_lossy = self._is_network_lossy()
        if not (self._faults or is_lossy or self.cluster.removed_operators):
            self.history.unexplained_stall_count = self.cluster.leader.leader.counters["stall_count"]
        if snapshot is not None and _is_solved(snapshot):
            self._probe_offline_operator(snapshot)
            if (snapshot := self._wait_for_quiescence()) is not None:
                self._probe_what_if(snapshot, may_time_out=is_lossy)
        if self._fleet is not None:
            self._fleet.settle_radios()
        for driver in self.cluster.agents.values():
            self.recorder.read_past_epochs(driver)
        if not (self.history.disk_faults or self.history.registry_faults):
            counters = collect_counters(self.cluster, self.history)
            rejoin_count = 0 if counters["fault.revoke_and_enrol_count"] else counters["agent.rejoin_count"]
            self.history.unexplained_recovery_count = rejoin_count + counters["leader.new_history_count"]

    def _is_network_lossy(self) -> bool:
        return bool(self.network.loss_probability or self.network.late_probability)

    def _wait_for_snapshot(
        self, find_violations: Callable[[Snapshot], Iterable[str]]
    ) -> tuple[Snapshot, bool]:
        return self._reader.wait_for_snapshot(find_violations, self._events.perform_manual_steps)

    def _wait_for_quiescence(self) -> Snapshot | None:
        """Wait for the right verdict and then for a quiet period. Return None on a timeout."""
        snapshot, is_settled = self._wait_for_snapshot(self._find_unsettled)
        self.history.settled.append(snapshot)
        if any(check_snapshot(snapshot)) or any(check_audit(snapshot)):
            return None
        if not is_settled:
            raise LivelockError("attempts continue although every saved revision is covered")
        if snapshot.audit_state == "verified":
            agents = [self.cluster.agents[operator].agent for operator in snapshot.results]
            self.history.explanations.append([agent.get_explanation() for agent in agents])
        return snapshot

    def _defer_frozen_neighbours(self, snapshot: Snapshot) -> Snapshot | None:
        """Frozen members can wait for each other's votes. Their operators end that with `--defer-offline`."""
        blocked = [name for name in sorted(snapshot.frozen) if snapshot.results[name].status == "pending"]
        for operator in blocked:
            self._clients.confirm_document(snapshot.saved[operator].document, defers_offline=True)
        return self._wait_for_quiescence() if blocked else snapshot

    def _repeat_audit(self) -> Snapshot | None:
        """Each refutation was audited within its attempt. This round has only the stored rows."""
        self.recorder.log("AUDIT")
        self.cluster.leader.leader.request_audit()
        self.cluster.leader.request_step()
        return self._wait_for_quiescence()

    def _find_unsettled(self, snapshot: Snapshot) -> Iterable[str]:
        yield from check_snapshot(snapshot)
        yield from check_audit(snapshot)
        registry = dict(self.cluster.registry)
        self._reader.run_for(QUIET_PERIOD_S / 4)
        leader = self.cluster.leader

        def list_initiators() -> list[tuple[str, ...]]:
            return [each.initiators for each in leader.leader.get_status(leader.read_clock()).attempts]

        # The rest of a refuted revision is retried too while it is blocked.
        blocked = {
            name for name, each in snapshot.statuses.items() if each.state == "blocked" or each.waiting_for
        }
        if any(map(blocked.intersection, list_initiators())) and not any(check_snapshot(snapshot)):
            # A rightly blocked change retries periodically, and each retry has to end.
            self._reader.run_for(QUIET_PERIOD_S / 4, lambda: not list_initiators())
        if list_initiators() or registry != self.cluster.registry:
            yield "the registry is not quiet"
        if any(result.epoch != leader.leader.epoch for result in snapshot.results.values()):
            yield "an epoch has followed the snapshot"

    def _probe(
        self, action: str, offline: str | None, before: Snapshot, act: Callable[[], None], may_retune: bool
    ) -> Snapshot:
        self.recorder.log(f"PROBE {action}")
        act()
        probe = partial(Probe, action, offline, before, may_retune=may_retune)
        after, _ = self._wait_for_snapshot(lambda snapshot: check_progress(probe(snapshot)))
        self.history.probes.append(probe(after))
        return after

    def _probe_offline_operator(self, snapshot: Snapshot) -> None:
        offline, operator = self._plan.sample(list(snapshot.saved), 2)
        self.recorder.log(f"{offline} stops")
        self.cluster.agents[offline].crash(self.cluster.random)
        if (document := self._create_independent_change(snapshot, operator, offline)) is not None:
            change = partial(self._clients.save_document, document)
            snapshot = self._probe(f"change of {operator}", offline, snapshot, change, may_retune=True)
        document = merge_patch(snapshot.saved[operator].document, {"cells": {"probe": {"channels": [1, 2]}}})
        addition = partial(self._clients.save_document, document)
        snapshot = self._probe(f"new cell of {operator}", offline, snapshot, addition, may_retune=False)
        self._probe(
            "nightly", offline, snapshot, partial(self._events.request_solve, False), may_retune=False
        )
        self.cluster.agents[offline].start()

    def _probe_what_if(self, before: Snapshot, may_time_out: bool) -> None:
        """The save must meet no peer timeout, after which it moves an own cell instead of that peer's."""
        document = self._generator.create_edit(self._plan.choice(list(before.saved))).document
        assert document is not None
        corrected_count = self.cluster.counters["corrected_save_count"]
        results = self._clients.ask_what_if(document, SETTLE_TIMEOUT_S)
        self._reader.run_for(SETTLE_TIMEOUT_S, lambda: bool(results))
        probabilities = self.network.loss_probability, self.network.late_probability
        self.network.loss_probability = self.network.late_probability = 0.0
        self._reader.run_for(QUIET_PERIOD_S / 4)
        after, _ = self._wait_for_snapshot(check_snapshot)
        budgets = {
            name: msgpack.decode(data, type=WhatIfBudget)
            for name, driver in self.cluster.agents.items()
            if (data := driver.store.get(f"what-if/{document['operator']}"))
        }
        self._clients.save_document(document)
        operator, after_save = document["operator"], self._wait_for_quiescence()
        # The agent refuses a file that adds a withdrawn channel, and the client then saves another one.
        is_same_file = corrected_count == self.cluster.counters["corrected_save_count"]
        if after_save is not None and after_save.saved[operator] != before.saved[operator] and is_same_file:
            result = results[0] if results else None
            document = add_history(before.saved[operator].document, document)
            self.history.what_ifs.append(
                WhatIf(document, result, before, after, after_save, may_time_out, budgets)
            )
        self.network.loss_probability, self.network.late_probability = probabilities

    def _create_independent_change(
        self, snapshot: Snapshot, operator: str, offline: str
    ) -> JsonObject | None:
        """Return a document that forces a retuning and is solvable without `offline` moving, if any."""
        documents = {name: saved.document for name, saved in snapshot.saved.items()}
        documents[offline] = fix_channels(documents[offline], snapshot.results[offline].assignment or {})
        for cell, channel in (snapshot.results[operator].assignment or {}).items():
            channels = [other for other in documents[operator]["cells"][cell]["channels"] if other != channel]
            patch = {"channels": channels, "locked": None, "preferred": None}
            document: JsonObject = merge_patch(documents[operator], {"cells": {cell: patch}})
            changed = (documents | {operator: document}).values()
            if channels and is_satisfiable(restrict_document(each, snapshot.withdrawn) for each in changed):
                return document
        return None
