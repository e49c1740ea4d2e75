"""What the operators and the cooperative do in one seed: saves, reads, what-ifs, solves and cancellations."""

from collections.abc import Callable
from random import Random

from chanmesh.checkers.neighbours import list_named_neighbours
from chanmesh.limits import MAX_CHANNEL
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.testing.simulator.clients import Clients
from chanmesh.testing.simulator.cluster import Cluster
from chanmesh.testing.simulator.faults import FaultInjector
from chanmesh.testing.simulator.instances import Edit, InstanceGenerator
from chanmesh.testing.simulator.recorder import Recorder

_MAX_OFFSET_S = 3.0
"""Reads, what-ifs and cancellations end within this time of the change that they accompany."""


class EventPlan:
    def __init__(
        self,
        cluster: Cluster,
        clients: Clients,
        recorder: Recorder,
        generator: InstanceGenerator,
        plan: Random,
    ) -> None:
        self._cluster = cluster
        self._clients = clients
        self._recorder = recorder
        self._generator = generator
        self._plan = plan
        self._call_at = cluster.scheduler.call_at
        self._times: list[float] = []
        self._time = 0.0
        self._cancelled: set[str] = set()
        self._retried: set[str] = set()
        self._has_ended_names = False
        self.publish_plan: Callable[[frozenset[int]], None] | None = None
        """Replaces the direct publication of the plan that lacks these channels."""

    def schedule_events(self, faults: FaultInjector | None) -> float:
        """Return when the last event and its faults are over."""
        plan, generator = self._plan, self._generator
        self._schedule_changes()
        if plan.random() < 0.15:
            operator = plan.choice(list(generator.documents))
            for _ in range(plan.randint(3, 8)):
                self._call_at(self._advance_time(0.6), self._apply_edit, generator.create_edit(operator))
        for edits in generator.create_rotation() if plan.random() < 0.2 else ():
            self._advance_time(15.0)
            for edit in edits:
                self._call_at(self._advance_time(plan.choice([0.02, 2.0])), self._apply_edit, edit)
        for action in (self._ask_what_if, self._cancel_any_attempt):
            for time in self._times if plan.random() < 0.2 else ():
                self._call_at(time + plan.choice([0.1, 1.0]) * plan.random(), action)
        if faults is None:
            return self._time + _MAX_OFFSET_S
        for time in self._times:
            self._call_at(time + plan.choice([-0.01, 0.3, 2.0]) * plan.random(), faults.take_backups)
        for _ in range(plan.choice([1, 3, 6, 12, 20])):
            offset_s = plan.choice([-4.0, 0.1, 0.5, 0.5, 3.0]) * plan.random()
            self._call_at(plan.choice(self._times) + offset_s, faults.inject_fault)
        return self._time + 4.0 + faults.max_duration_s

    def _schedule_changes(self) -> None:
        plan = self._plan
        spread_s = plan.choice([0.0, 0.3, 3.0])
        for operator, document in self._generator.documents.items():
            self._call_at(spread_s * plan.random(), self._apply_edit, Edit("add_member", operator, document))
        self._times.append(spread_s * plan.random())
        self._time = spread_s + 0.001
        if self._cluster.leader_options.min_batch_count == 1:  # A cold solve then races with a batch.
            self._call_at(self._advance_time(2.0), self.request_solve, True)
        for _ in range(plan.randint(2, 10)):
            time = self._advance_time(plan.choice([0.02, 0.3, 2.0, 6.0, 15.0]))
            if plan.random() < 0.15:
                self._call_at(time, self.request_solve, plan.random() < 0.5)
            else:
                self._call_at(time, self._apply_edit, self._generator.create_edit())
            for _ in range(2):
                self._call_at(time + _MAX_OFFSET_S * plan.random(), self._read_any_agent)

    def _advance_time(self, max_interval_s: float) -> float:
        self._time += 0.001 + max_interval_s * self._plan.random()
        self._times.append(self._time)
        return self._time

    def request_solve(self, is_cold: bool) -> None:
        self._recorder.log(f"SOLVE {'cold' if is_cold else 'nightly'}")
        if self._cluster.leader.is_running:
            self._cluster.leader.request_solve(is_cold)

    def read_after_decision(self) -> None:
        """A read that starts just after a decision is the most likely to miss it."""
        if self._cluster.random.random() < 0.5:
            self._cluster.scheduler.call_later(0.0, self._read_any_agent)

    def perform_manual_steps(self) -> None:
        """Supply lost documents, and retry cancelled changes."""
        for operator, driver in self._cluster.agents.items():
            self._clients.supply_lost_document(operator)
            if operator in self._cancelled:
                status = driver.agent.get_status()
                if driver.is_running and status.state == "cancelled":
                    self.request_solve(is_cold=False)
                elif driver.is_running and status.state == "refuted" and operator not in self._retried:
                    self._retried.add(operator)  # The cancelled attempt may have been at a variant.
                    self.request_solve(is_cold=False)
        self._end_unknown_names()

    def _end_unknown_names(self) -> None:
        """After a cold start, a name that never joined counts as offline until the cooperative acts."""
        cluster, history = self._cluster, self._recorder.history
        if not history.cold_starts or self._has_ended_names or not cluster.leader.is_serving:
            return
        self._has_ended_names = True
        if not history.registry_faults and cluster.random.random() < 0.5:
            self._recorder.log("CONFIRM the registry")
            cluster.counters["confirm_registry_count"] += 1
            cluster.leader.confirm_registry()
            return
        files = (each for files in self._clients.files.values() for each in files)
        names = {self._generator.future_operator}.union(*map(list_named_neighbours, files))
        for name in sorted(names.difference(cluster.agents, cluster.removed_operators)):
            self._recorder.log(f"REMOVE {name}")
            cluster.revoke_member(name)

    def _apply_edit(self, edit: Edit) -> None:
        self._recorder.log(f"EDIT {edit.kind} {edit.operator}")
        if edit.document is None:
            self._cluster.remove_agent(edit.operator)
            return
        if edit.operator not in self._cluster.agents:
            self._cluster.add_agent(edit.operator)
        self._clients.save_document(edit.document)

    def _ask_what_if(self) -> None:
        document = self._generator.draw_edit(self._plan.choice(list(self._generator.documents))).document
        assert document is not None
        self._clients.ask_what_if(document, timeout_s=self._plan.choice([0.1, 1.9]))

    def _cancel_any_attempt(self) -> None:
        leader = self._cluster.leader
        if leader.is_running and (attempts := leader.leader.get_status(leader.read_clock()).attempts):
            attempt = self._cluster.random.choice(attempts)
            self._recorder.log(f"CANCEL {attempt}")
            self._cluster.counters["cancelled_attempt_count"] += 1
            self._cancelled.update(attempt.initiators)
            leader.leader.cancel_attempt(attempt.id)
            leader.request_step()

    def _read_any_agent(self) -> None:
        random = self._cluster.random
        driver = random.choice(list(self._cluster.agents.values()))
        self._clients.read_latest(driver.operator)
        if driver.is_running and random.random() < 0.1:
            driver.agent.session.set_following(random.random() < 0.5)
            driver.request_step()


class LossEventPlan(EventPlan):
    """The loss mix adds standing contradictions, locks and band plans, and each operator watches its feed."""

    def schedule_events(self, faults: FaultInjector | None) -> float:
        self._recorder.on_new_channels = self._read_soon
        return super().schedule_events(faults)

    def _schedule_changes(self) -> None:
        super()._schedule_changes()
        plan, generator = self._plan, self._generator
        for _ in range(plan.randint(1, 4)):
            edits = generator.create_contradiction() if plan.random() < 0.4 else [generator.create_edit()]
            self._advance_time(plan.choice([0.3, 6.0, 30.0]))
            for edit in edits:
                self._call_at(self._advance_time(plan.choice([0.02, 2.0])), self._apply_edit, edit)
        for time in self._times if plan.random() < 0.4 else ():
            if plan.random() < 0.4:
                self._call_at(time + plan.choice([0.1, 1.0, 5.0]) * plan.random(), self._lock_any_cell)
        for _ in range(plan.choice([0, 0, 0, 1, 1, 3])):
            time = plan.choice(self._times) + plan.choice([0.1, 3.0]) * plan.random()
            self._call_at(time, self._withdraw_channel, plan.choice(generator.channels))

    def _lock_any_cell(self) -> None:
        if operators := list(self._cluster.agents):
            self._clients.lock_any_cell(self._cluster.random.choice(operators))

    def _withdraw_channel(self, channel: int) -> None:
        """Publish a plan that has every other channel, and so restores the last one's."""
        if self.publish_plan is not None:
            self.publish_plan(frozenset([channel]))
            return
        self._recorder.log(f"BAND PLAN without {channel}")
        self._recorder.history.band_plans.append((self._cluster.scheduler.now, frozenset([channel])))
        bands = (Band(0, channel - 1), Band(channel + 1, MAX_CHANNEL))
        self._cluster.publish_band_plan(
            BandPlan(1, bands if channel else bands[1:]), self._cluster.band_plan_schedule
        )

    def _read_soon(self, operator: str) -> None:
        self._cluster.scheduler.call_later(0.0, self._clients.read_latest, operator)


class HeldEventPlan(LossEventPlan):
    """The held mix goes on editing the documents that have a contradiction, and adds bulk acceptances."""

    def _schedule_changes(self) -> None:
        super()._schedule_changes()
        plan, generator = self._plan, self._generator
        for _ in range(plan.randint(1, 2)):
            edits = generator.create_requests() if plan.random() < 0.4 else generator.create_contradiction()
            owners = [edit.operator for edit in edits]
            edits += [generator.create_any_edit(plan.choice(owners)) for _ in range(plan.randint(2, 8))]
            for edit in edits:
                self._call_at(self._advance_time(plan.choice([0.02, 2.0, 6.0])), self._apply_edit, edit)
        if plan.random() < 0.3:
            self._call_at(self._advance_time(6.0), self._withdraw_channel, plan.choice(generator.channels))
