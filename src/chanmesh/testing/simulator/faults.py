"""Fault injection. Each seed enables a random subset of the faults, so that rare combinations get dense."""

from collections.abc import Callable
from functools import partial
from random import Random

from chanmesh.checkers.problem import JsonObject
from chanmesh.testing.simulator.agent_driver import AgentDriver
from chanmesh.testing.simulator.clients import Clients, remove_consent_sections
from chanmesh.testing.simulator.cluster import Cluster
from chanmesh.testing.simulator.losses import Losses, RegistryBackup, StoreBackup
from chanmesh.testing.simulator.network import COORDINATOR, LossyNetwork
from chanmesh.testing.simulator.recorder import Recorder
from chanmesh.wire.control import Presence

MAX_FAULT_DURATION_S = 40.0
"""Every fault has healed this long after it began."""
MAX_OUTAGE_S = 150.0
"""Replaces `MAX_FAULT_DURATION_S` for the loss mix's outages, which outlast every timeout of recovery."""


class FaultInjector:
    max_duration_s = MAX_FAULT_DURATION_S
    _max_registry_loss_count = 1

    def __init__(
        self, cluster: Cluster, network: LossyNetwork, clients: Clients, recorder: Recorder, random: Random
    ) -> None:
        self._cluster = cluster
        self._network = network
        self._clients = clients
        self._recorder = recorder
        self._random = random
        self._call_later = cluster.scheduler.call_later
        self._losses = Losses(cluster, recorder)
        self._agent_backups: dict[str, list[StoreBackup]] = {}
        self._registry_backups: list[RegistryBackup] = []
        probabilities: dict[Callable[[AgentDriver], None], float] = {
            self.crash_agent: 0.6,
            self.crash_agent_in_write: 0.5,
            self.fail_agent_write: 0.3,
            self.take_agent_offline: 0.6,
            self.pause_agent: 0.4,
            self.partition_network: 0.5,
            self.break_session: 0.4,
            self.misreport_presence: 0.4,
            self.skew_clock: 0.3,
            self.restore_old_disk: 0.3,
            self.erase_disk: 0.2,
            self.crash_leader: 0.4,
            self.depose_leader: 0.4,
            self.fail_registry_write: 0.3,
            self.lose_registry: 0.15,
            self.revoke_and_enrol: 0.2,
            self.fill_disk: 0.3,
            self.restore_backup: 0.2,
        }
        self._enabled = [fault for fault, chance in probabilities.items() if random.random() < chance]
        self._enabled = self._enabled or [self.crash_agent]

    def inject_fault(self) -> None:
        """Apply one enabled fault. A fault that needs an agent gets a random running one."""
        running = [driver for driver in self._cluster.agents.values() if driver.is_running]
        if running:
            self.apply_fault(self._random.choice(self._enabled), self._random.choice(running))

    def apply_fault(self, fault: Callable[[AgentDriver], None], driver: AgentDriver) -> None:
        self._recorder.log(f"FAULT {fault.__name__} {driver.operator}")
        self._cluster.counters[f"{fault.__name__}_count"] += 1
        fault(driver)

    def take_backups(self) -> None:
        for operator in self._cluster.agents:
            self._agent_backups.setdefault(operator, []).append(self._losses.take_backup(operator))
        if self._cluster.registry:
            self._registry_backups.append(self._losses.take_registry_backup())

    def _draw_duration(self) -> float:
        return self._random.choice([0.05, 0.5, 3.0, 15.0]) * self._random.random()

    # Agents

    def crash_agent(self, driver: AgentDriver) -> None:
        self._stop_agent(driver, self._draw_duration())

    def take_agent_offline(self, driver: AgentDriver) -> None:
        self._stop_agent(driver, self._random.uniform(3.0, MAX_FAULT_DURATION_S - 5))

    def crash_agent_in_write(self, driver: AgentDriver) -> None:
        """Crash during the agent's next write, or just after it."""
        rows, deadline = dict(driver.store.rows), self._cluster.scheduler.now + 5.0

        def crash_if_running(generation: int) -> None:
            if driver.generation == generation:
                self.crash_agent(driver)

        def watch_for_write() -> bool:
            if self._cluster.scheduler.now > deadline:
                return True
            if driver.store.rows == rows:
                return False
            delay_s = 2 * self._cluster.timing.sync_s * self._random.random()
            self._call_later(delay_s, crash_if_running, driver.generation)
            return True

        driver.call_after_steps(watch_for_write)

    def fail_agent_write(self, driver: AgentDriver) -> None:
        driver.fails_next_write = True

    def fill_disk(self, driver: AgentDriver) -> None:
        driver.disk_full_until = self._cluster.scheduler.now + 2 * self._draw_duration()

    def pause_agent(self, driver: AgentDriver) -> None:
        duration_s = self._draw_duration()
        driver.pause()
        self._call_later(duration_s, driver.resume)
        if duration_s > 3.0:
            self._call_later(3.0, self.break_session, driver)

    def skew_clock(self, driver: AgentDriver) -> None:
        process = self._random.choice([driver, self._cluster.leader])
        process.skew_clock(self._random.choice([0.25, 0.9, 1.1, 4.0]), self._random.choice([0.0, 5.0, 1e5]))
        self._call_later(self._random.uniform(1.0, MAX_FAULT_DURATION_S), process.skew_clock, 1.0, 0.0)

    def restore_old_disk(self, driver: AgentDriver) -> None:
        self._return_to_backup(driver, self._losses.roll_back_store)

    def restore_backup(self, driver: AgentDriver) -> None:
        self._return_to_backup(driver, self._losses.restore_backup)

    def erase_disk(self, driver: AgentDriver) -> None:
        self._erase_disk(driver, self._draw_duration())

    def revoke_and_enrol(self, driver: AgentDriver) -> None:
        """A member is revoked, and joins again under its name with its old store or an empty one."""
        cluster, operator = self._cluster, driver.operator
        downtime_s = self._draw_duration()
        self._call_later(downtime_s, self._enrol_member, operator)
        if self._random.random() < 0.5:
            self._erase_disk(driver, downtime_s)
        else:
            self._stop_agent(driver, downtime_s)
        cluster.revoke_member(operator)

    def _enrol_member(self, operator: str) -> None:
        """Only a leader enrols a member, so it has heard of the revocation before."""
        if self._cluster.leader.is_serving:
            self._cluster.enrol_member(operator)
        else:
            self._call_later(0.0009, self._enrol_member, operator)

    def _return_to_backup(self, driver: AgentDriver, replace: Callable[[str, StoreBackup], None]) -> None:
        if not (backups := self._agent_backups.get(driver.operator)):
            self.erase_disk(driver)
            return
        backup = self._random.choice(backups[-8:])
        self._replace_disk(driver, self._draw_duration(), partial(replace, driver.operator, backup))

    def _erase_disk(self, driver: AgentDriver, downtime_s: float) -> None:
        has_key = self._random.random() < 0.6
        self._replace_disk(driver, downtime_s, partial(self._losses.lose_disk, driver.operator, has_key))

    def _replace_disk(self, driver: AgentDriver, downtime_s: float, replace: Callable[[], None]) -> None:
        self._stop_agent(driver, downtime_s)
        replace()
        for _ in range(2):
            self._call_later(downtime_s + self._draw_duration(), self._supply_document, driver.operator)

    def _supply_document(self, operator: str) -> None:
        """The operator may have only an old file, or one without its consent, and may not wait."""
        if not self._clients.needs_document(operator):
            return
        random, files = self._random, self._clients.files[operator]
        file: JsonObject = random.choice(files) if random.random() < 0.3 else files[-1]
        if random.random() < 0.3:
            file = remove_consent_sections(file)
        self._clients.supply_lost_document(operator, file, defers_offline=random.random() < 0.2)

    def _stop_agent(self, driver: AgentDriver, downtime_s: float) -> None:
        self._recorder.log(f"{driver.operator} stops")
        self._cluster.counters["lost_transaction_count"] += driver.crash(self._random)
        self._call_later(downtime_s, self._restart_agent, driver)

    def _restart_agent(self, driver: AgentDriver) -> None:
        if driver.operator not in self._cluster.agents:
            return
        driver.start()
        if self._random.random() < 0.8:
            for other in self._cluster.agents.values():
                if other is not driver:
                    self._call_later(self._random.random(), other.notify_reconnected, driver.operator)

    # The network and the directory

    def partition_network(self, driver: AgentDriver) -> None:
        random, cluster = self._random, self._cluster
        endpoints = [COORDINATOR, *cluster.agents]
        side = [name for name in endpoints if name == driver.operator or random.random() < 0.25]
        pairs = [(first, second) for first in side for second in endpoints if second not in side]
        if random.random() < 0.3:
            pairs = random.sample(pairs, min(len(pairs), 1))
        outward, inward = set(pairs), {(second, first) for first, second in pairs}
        partition = random.choice([outward, inward, outward | inward])
        self._recorder.log(f"partition {sorted(partition)}")
        self._network.partitions.append(partition)
        duration_s, timeout_s = 2 * self._draw_duration(), random.uniform(0.5, 5.0)
        self._call_later(duration_s, self._network.partitions.remove, partition)
        if duration_s < timeout_s:
            return
        for pair in pairs:
            for name, peer in (pair, pair[::-1]):
                if name == COORDINATOR:
                    continue
                if peer == COORDINATOR:
                    self._call_later(timeout_s, self.break_session, cluster.agents[name])
                    continue
                override = partial(self._override_presence, cluster.agents[name], peer)
                self._call_later(timeout_s, override, Presence.OFFLINE)
                self._call_later(duration_s, override, None)
                self._call_later(duration_s, cluster.agents[name].notify_reconnected, peer)

    def break_session(self, driver: AgentDriver) -> None:
        if driver.session is not None:
            driver.break_session(self._random.choice([0.01, 1.0]) * self._random.random())

    def misreport_presence(self, driver: AgentDriver) -> None:
        """Tell `driver`, or every agent, something arbitrary about one operator."""
        random, agents = self._random, self._cluster.agents
        peer, presence = random.choice(list(agents)), random.choice([*Presence, Presence.OFFLINE])
        for receiver in random.choice([[driver], list(agents.values())]):
            self._override_presence(receiver, peer, presence)
            self._call_later(2 * self._draw_duration(), self._override_presence, receiver, peer, None)

    def _override_presence(self, driver: AgentDriver, peer: str, presence: Presence | None) -> None:
        self._recorder.log(f"{driver.operator} sees {peer} as {presence or 'the directory says'}")
        if presence is None:
            driver.presence_overrides.pop(peer, None)
        else:
            driver.presence_overrides[peer] = presence
        driver.refresh_presence([peer])

    # The leader and the registry

    def crash_leader(self, _: AgentDriver) -> None:
        if self._cluster.leader.is_running:
            self._cluster.leader.crash()
            self._call_later(
                self._draw_duration() / 3, self._cluster.elect_leader, self._random.random() < 0.5
            )

    def depose_leader(self, _: AgentDriver) -> None:
        """The lease moves while its holder runs on. Each agent moves to the new leader at its own time."""
        cluster, deposed = self._cluster, self._cluster.leader
        if not deposed.is_running:
            return
        if self._random.random() < 0.7:
            deposed.pause()
            self._call_later(self._draw_duration(), deposed.resume)
        cluster.elect_leader()
        for driver in deposed.sessions.values():
            self._call_later(self._draw_duration() / 2, driver.lose_session, deposed)
        self._call_later(MAX_FAULT_DURATION_S / 2, deposed.crash)

    def fail_registry_write(self, _: AgentDriver) -> None:
        self._cluster.leader.fails_next_write = True

    def lose_registry(self, driver: AgentDriver) -> None:
        """The registry comes back empty, silently old, or restored from a backup."""
        cluster = self._cluster
        has_quota = len(self._recorder.history.registry_faults) < self._max_registry_loss_count
        if not (has_quota and cluster.leader.is_running and self._registry_backups):
            return
        self.crash_leader(driver)
        kind = self._random.choice(["empty", "old", "restored"])
        cluster.counters[f"{kind}_registry_count"] += 1
        keeps_replica_files = self._random.random() < 0.3
        if kind == "empty":
            self._losses.lose_registry(keeps_replica_files)
        else:
            replace = self._losses.roll_back_registry if kind == "old" else self._losses.restore_registry
            replace(self._random.choice(self._registry_backups), keeps_replica_files)


class LossInjector(FaultInjector):
    """The loss mix: most faults lose a disk or the registry, also while members stay offline for long."""

    max_duration_s = MAX_OUTAGE_S + MAX_FAULT_DURATION_S
    _max_registry_loss_count = 3

    def inject_fault(self) -> None:
        random = self._random
        running = [driver for driver in self._cluster.agents.values() if driver.is_running]
        if not running or random.random() < 0.3:
            super().inject_fault()
            return
        disk_faults = [self.erase_disk, self.restore_old_disk, self.restore_backup]
        faults = [random.choice(disk_faults), self.start_outage, self.lose_registry]
        for fault in random.sample(faults, random.choice([1, 1, 2, 3])):
            self._call_later(random.choice([0.0, 0.3, 3.0]) * random.random(), self._apply_to_any, fault)

    def _apply_to_any(self, fault: Callable[[AgentDriver], None]) -> None:
        if running := [driver for driver in self._cluster.agents.values() if driver.is_running]:
            self.apply_fault(fault, self._random.choice(running))

    def start_outage(self, driver: AgentDriver) -> None:
        self._stop_agent(driver, self._random.choice([10.0, 30.0, MAX_OUTAGE_S]) * self._random.random())
