"""Draws a schedule of overlapping faults from a seed, and injects them into a `ChaosCluster`."""

import asyncio
import contextlib
import math
import sys
from collections import Counter
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from random import Random
from typing import NamedTuple

from chanmesh.testing.launcher.chaos.clients import ClientLoad
from chanmesh.testing.launcher.chaos.cluster import ChaosCluster, restore_snapshot, take_snapshot
from chanmesh.testing.launcher.chaos.recorder import RETRY_INTERVAL_S, Recorder
from chanmesh.testing.launcher.chaos.relays import Partition
from chanmesh.testing.launcher.polling import join_tasks

FAULT_WEIGHTS = {
    "kill": 6,
    "stop": 1,
    "pause": 4,
    "partition": 6,
    "old-disk": 2,
    "empty-disk": 1,
    "keyless-disk": 1,
    "restored-disk": 2,
    "kill-all": 0.5,
    "old-registry": 0.5,
    "empty-registry": 0.5,
    "stuck-disk": 2,
    **({"full-disk": 2} if sys.platform == "linux" else {}),
}
_TARGET_WEIGHTS = {"agent": 4, "hub": 2, "leader": 2, "coordinator": 1, "etcd": 2}
_DURATION_FRACTIONS = (0.0, 0.1, 0.3, 0.6, 1.0)
_LEADER_LOOKUP_TIMEOUT_S = 1.0
_MAX_LOST_DISK_COUNT = 3


class PlannedFault(NamedTuple):
    at_s: float
    kind: str
    target: str
    duration_s: float
    seed: int


def plan_faults(
    kinds: Sequence[str], seed: int, duration_s: float, interval_s: float, max_fault_s: float, has_etcd: bool
) -> list[PlannedFault]:
    random = Random(f"faults/{seed}")
    faults = []
    at_s = random.uniform(0, interval_s)
    while kinds and at_s < duration_s:
        (kind,) = random.choices(kinds, [FAULT_WEIGHTS[kind] for kind in kinds])
        targets = [target for target in _TARGET_WEIGHTS if has_etcd or target != "etcd"]
        if kind.endswith("-disk"):
            targets = ["agent", "hub", "leader"] if kind == "full-disk" else ["agent", "hub"]
        (target,) = random.choices(targets, [_TARGET_WEIGHTS[target] for target in targets])
        fault_s = max_fault_s * random.choice(_DURATION_FRACTIONS) * random.uniform(0.7, 1)
        faults.append(PlannedFault(at_s, kind, target, fault_s, random.getrandbits(32)))
        at_s += random.expovariate(1 / interval_s)
    return faults


def plan_losses(seed: int, duration_s: float, interval_s: float, max_fault_s: float) -> list[PlannedFault]:
    """Each loses the registry while an agent process is down, and up to three stores with it."""
    random = Random(f"losses/{seed}")
    faults = []
    for index in range(math.ceil(duration_s / interval_s)):
        kind = random.choice(["old-registry", "empty-registry"])
        at_s, outage_s = (
            interval_s * (index + random.uniform(0.1, 0.6)),
            max_fault_s * random.uniform(0.3, 1.5),
        )
        faults.append(PlannedFault(at_s, kind, "offline", outage_s, random.getrandbits(32)))
    return faults


class FaultInjector:
    """Faults overlap on different processes. A fault whose process already has one waits for its repair."""

    def __init__(
        self, cluster: ChaosCluster, recorder: Recorder, load: ClientLoad, hubs: Sequence[str]
    ) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._load = load
        self._hubs = hubs
        self._locks = {name: asyncio.Lock() for name in cluster.processes}
        self._ends_at = 0.0

    async def run_faults(self, faults: Sequence[PlannedFault], duration_s: float) -> None:
        """Return once all faults are repaired. One that is still waiting after `duration_s` is skipped."""
        self._ends_at = self._recorder.get_time() + duration_s
        await join_tasks([asyncio.create_task(self._run_fault(fault)) for fault in faults])

    async def _run_fault(self, fault: PlannedFault) -> None:
        await asyncio.sleep(fault.at_s)
        cluster, random = self._cluster, Random(fault.seed)
        is_global = fault.kind == "kill-all" or fault.kind.endswith("-registry")
        names = list(cluster.processes) if is_global else [await self._choose_process(fault.target, random)]
        async with self._lock_processes(names):
            if self._recorder.get_time() > self._ends_at:
                return
            if fault.kind.endswith("-registry"):
                await (
                    self._lose_together(fault, random)
                    if fault.target == "offline"
                    else self._replace_registry(fault)
                )
                return
            hosted = cluster.processes[names[0]].operators
            self._recorder.record_fault(fault.kind, names, hosted if fault.kind == "full-disk" else ())
            if fault.kind == "full-disk":
                await self._wait_for_listener(names[0])
                with cluster.fill_disk(names[0]):
                    await asyncio.sleep(fault.duration_s)
            elif fault.kind == "stuck-disk":
                with cluster.block_commits(self._choose_operators(names[0], random)):
                    await asyncio.sleep(fault.duration_s)
            elif fault.kind.endswith("-disk"):
                await self._replace_stores(fault, names[0], random)
            elif fault.kind == "pause":
                cluster.pause_process(names[0])
                await asyncio.sleep(fault.duration_s)
                cluster.resume_process(names[0])
            elif fault.kind == "partition":
                partition = self._draw_partition(names[0], random)
                await cluster.relays.add_partition(partition)
                await asyncio.sleep(fault.duration_s)
                await cluster.relays.remove_partition(partition)
            else:
                async with self._stop_processes(names, is_graceful=fault.kind == "stop"):
                    await asyncio.sleep(fault.duration_s)
            self._recorder.record_fault("repair", names)

    async def _choose_process(self, target: str, random: Random) -> str:
        cluster = self._cluster
        if target == "hub":
            return cluster.get_operator_process(random.choice(self._hubs)).name
        if target == "leader":
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_LEADER_LOOKUP_TIMEOUT_S):
                    return await cluster.driver.find_leader()
        role = "coordinator" if target == "leader" else target
        return random.choice([name for name, process in cluster.processes.items() if process.role == role])

    @contextlib.asynccontextmanager
    async def _lock_processes(self, names: Sequence[str]) -> AsyncIterator[None]:
        async with contextlib.AsyncExitStack() as stack:
            for name in names:
                await stack.enter_async_context(self._locks[name])
            yield

    @contextlib.asynccontextmanager
    async def _stop_processes(self, names: Sequence[str], is_graceful: bool = False) -> AsyncIterator[None]:
        stop_process = self._cluster.stop_process if is_graceful else self._cluster.kill_process
        await asyncio.gather(*map(stop_process, names))
        yield
        for name in names:
            self._cluster.start_process(name)

    def _draw_partition(self, name: str, random: Random) -> Partition:
        """Cut a process off from all others, in one direction or both, or only from those of one role."""
        cluster = self._cluster
        process = cluster.table.find_process(name)
        pid, role, everyone = (
            process.pid if process else 0,
            cluster.processes[name].role,
            tuple(cluster.processes),
        )
        partitions = [
            Partition(name, pid, everyone, True),
            Partition(name, pid, everyone, True, holds_sent=False),
            Partition(name, pid, everyone, True, holds_received=False),
            Partition(name, pid, tuple(cluster.list_names(role)), True),
        ]
        if role == "agent":
            partitions.append(Partition(name, pid, tuple(cluster.list_names("coordinator")), False))
        elif role == "coordinator" and cluster.list_names("etcd"):
            partitions.append(Partition(name, pid, tuple(cluster.list_names("etcd")), False))
        return random.choice(partitions)

    async def _age_snapshot(self, fault: PlannedFault, names: Sequence[str], paths: Sequence[Path]) -> None:
        """For an old disk: copy `paths`, and let the processes run on, so that the copy falls behind."""
        if fault.kind.startswith("old-"):
            async with self._stop_processes(names):
                await asyncio.to_thread(take_snapshot, paths)
            await asyncio.sleep(3 + fault.duration_s)

    async def _wait_for_listener(self, name: str) -> None:
        """A process that starts on a full disk exits with an error, which would end the run."""
        process = self._cluster.processes[name]
        while True:
            with contextlib.suppress(OSError):
                (await asyncio.open_connection(process.host, process.api_port))[1].close()
                break
            await asyncio.sleep(RETRY_INTERVAL_S)
        await asyncio.sleep(RETRY_INTERVAL_S)

    def _choose_operators(self, name: str, random: Random) -> list[str]:
        """Choose operators by their number of changes so far, because their stores fall behind soonest."""
        hosted = self._cluster.processes[name].operators
        change_counts = Counter(timing.operator for timing in self._load.timings)
        weights = [change_counts[operator] + 1 / len(hosted) for operator in hosted]
        return sorted(set(random.choices(hosted, weights, k=random.randint(1, _MAX_LOST_DISK_COUNT))))

    async def _replace_stores(self, fault: PlannedFault, name: str, random: Random) -> None:
        operators = self._choose_operators(name, random)
        cluster, is_restored = self._cluster, fault.kind == "restored-disk"
        paths = [path for operator in operators for path in cluster.list_store_paths(operator)]
        if fault.kind == "keyless-disk":
            paths += map(cluster.get_recovery_key_path, operators)
        if is_restored:
            await self._wait_for_listener(name)
            await cluster.run_backup_command("backup", operators)
            await asyncio.sleep(fault.duration_s)
        await self._age_snapshot(fault, [name], paths)
        async with self._stop_processes([name]):
            await self._load.handle_disk_loss(
                operators, cluster.read_stored_results, fault.kind == "old-disk"
            )
            restore_snapshot(paths)
            if is_restored:
                await cluster.run_backup_command("restore", operators)
            await asyncio.sleep(fault.duration_s / 2)

    async def _replace_registry(self, fault: PlannedFault) -> None:
        """Only members can tell that the registry is behind, so this fault waits until all are connected."""
        names, paths = self._cluster.list_registry_processes(), self._cluster.list_registry_paths()
        self._recorder.record_fault(fault.kind, names)
        await self._age_snapshot(fault, names, paths)
        await self._cluster.driver.wait_until_ready()
        async with self._stop_processes(names):
            self._load.handle_registry_loss()
            restore_snapshot(paths)
        self._recorder.record_fault("repair", names)
        await asyncio.sleep(1)
        await self._cluster.driver.wait_until_ready()

    async def _lose_together(self, fault: PlannedFault, random: Random) -> None:
        """One agent process stays down. Another, or the same, may come back without some of its stores."""
        cluster = self._cluster
        names, paths = cluster.list_registry_processes(), cluster.list_registry_paths()
        offline, damaged = [
            await self._choose_process(random.choice(["agent", "hub"]), random) for _ in range(2)
        ]
        operators = self._choose_operators(damaged, random) if random.random() < 0.7 else []
        store_paths = [path for operator in operators for path in cluster.list_store_paths(operator)]
        self._recorder.record_fault(f"{fault.kind}-offline", [*names, offline])
        aging = fault._replace(duration_s=0.0)
        if is_silent := random.random() < 0.5:
            await self._age_snapshot(aging._replace(kind="old-disk"), [damaged], store_paths)
        await self._age_snapshot(aging, names, paths)
        async with self._stop_processes([offline]):
            if damaged == offline:
                await self._load.handle_disk_loss(operators, cluster.read_stored_results, is_silent)
            await asyncio.sleep(random.uniform(0, 3))
            async with self._stop_processes(
                [*names, *([damaged] if operators and damaged != offline else [])]
            ):
                if damaged != offline:
                    await self._load.handle_disk_loss(operators, cluster.read_stored_results, is_silent)
                self._load.handle_registry_loss()
                restore_snapshot([*paths, *store_paths])
            await asyncio.sleep(fault.duration_s)
        self._recorder.record_fault("repair", [*names, offline])
