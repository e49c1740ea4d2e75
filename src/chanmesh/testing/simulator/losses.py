"""Replaces a stopped agent's store, or the registry of a stopped leader, as disks and the commands do."""

from collections.abc import Mapping
from copy import deepcopy
from math import inf
from typing import NamedTuple

from chanmesh.core.agent.storage.marks import (
    build_join_rows,
    build_restore_rows,
    create_recovery_key,
    read_recovery_key,
)
from chanmesh.core.leader.term_start import StartKind, mark_restored
from chanmesh.model.plan_schedule import NO_SCHEDULE
from chanmesh.testing.simulator.cluster import Cluster, ReplicaFiles
from chanmesh.testing.simulator.history import DiskFault, RegistryFault
from chanmesh.testing.simulator.recorder import Recorder
from chanmesh.testing.simulator.store import SimulatedStore


class StoreBackup(NamedTuple):
    time: float
    rows: dict[str, bytes]


class RegistryBackup(NamedTuple):
    time: float
    rows: dict[str, bytes]
    replica_files: ReplicaFiles


class Losses:
    def __init__(self, cluster: Cluster, recorder: Recorder) -> None:
        self._cluster = cluster
        self._recorder = recorder

    def take_backup(self, operator: str) -> StoreBackup:
        return StoreBackup(self._cluster.scheduler.now, dict(self._cluster.agents[operator].store.rows))

    def lose_disk(self, operator: str, has_key: bool) -> None:
        """The operator runs `join` on an empty disk, with `has_key` also with `--recovery-key`."""
        key = read_recovery_key(self._cluster.agents[operator].store) if has_key else None
        rows = build_join_rows(key or create_recovery_key(self._cluster.random.randbytes), is_first=False)
        self._replace_store(operator, rows, DiskFault(self._cluster.scheduler.now, "lost", has_key=has_key))

    def restore_backup(self, operator: str, backup: StoreBackup) -> None:
        fault = DiskFault(self._cluster.scheduler.now, "restored", backup.time)
        self._replace_store(operator, backup.rows | build_restore_rows(), fault)

    def roll_back_store(self, operator: str, backup: StoreBackup) -> None:
        self._replace_store(
            operator, backup.rows, DiskFault(self._cluster.scheduler.now, "rolled_back", backup.time)
        )

    def _replace_store(self, operator: str, rows: Mapping[str, bytes], fault: DiskFault) -> None:
        driver = self._cluster.agents[operator]
        assert not driver.is_running, f"the agent of {operator} is running"
        driver.store, driver.band_plan = SimulatedStore(rows), (None, 0, NO_SCHEDULE)
        self._recorder.record_disk_fault(operator, fault)

    def take_registry_backup(self) -> RegistryBackup:
        cluster = self._cluster
        return RegistryBackup(cluster.scheduler.now, dict(cluster.registry), deepcopy(cluster.replica_files))

    def lose_registry(self, keeps_replica_files: bool) -> None:
        self.roll_back_registry(RegistryBackup(-inf, {}, ReplicaFiles()), keeps_replica_files)

    def restore_registry(self, backup: RegistryBackup, keeps_replica_files: bool) -> None:
        restored = RegistryBackup(backup.time, mark_restored(backup.rows), ReplicaFiles())
        self.roll_back_registry(restored, keeps_replica_files)

    def roll_back_registry(self, backup: RegistryBackup, keeps_replica_files: bool) -> None:
        """With `keeps_replica_files`, the next leader can tell from them that epochs are lost."""
        cluster = self._cluster
        assert not cluster.leader.is_running, "the leader is running"
        cluster.registry, cluster.start_kind = dict(backup.rows), StartKind.COLD
        if not keeps_replica_files:
            cluster.replica_files = deepcopy(backup.replica_files)
        self._recorder.record_registry_fault(RegistryFault(cluster.scheduler.now, backup.time), backup.rows)
