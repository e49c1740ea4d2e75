"""A fault test: clients record a history while faults strike a local cluster."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import Literal

import msgspec

from chanmesh.client import AgentClient
from chanmesh.coordinator.admin import SolveReceipt
from chanmesh.errors import ChanmeshError
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.document import Document
from chanmesh.net.descriptors import get_open_file_limit
from chanmesh.net.http_client import create_session
from chanmesh.testing.history.format import Decision
from chanmesh.testing.launcher.chaos.clients import ChangeTiming, ClientLoad
from chanmesh.testing.launcher.chaos.cluster import ChaosCluster
from chanmesh.testing.launcher.chaos.faults import FAULT_WEIGHTS, FaultInjector, plan_faults, plan_losses
from chanmesh.testing.launcher.chaos.radios import RadioLoad
from chanmesh.testing.launcher.chaos.recorder import Recorder
from chanmesh.testing.launcher.driver import ClusterDriver
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.polling import RETRY_INTERVAL_S, join_tasks, retry_request
from chanmesh.testing.launcher.progress import ProgressCallback, ignore_progress
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.network import Workload

STATUS_FILE = "statuses.jsonl"
STATUS_TIMEOUT_S = 15.0
MIN_WITHDRAWAL_DURATION_S = 15.0
MAX_FIRST_FAULT_DELAY_S = 1.5
HUB_COUNT = 2
"""The largest hubs get a process each, so that a fault can strike one alone."""


@dataclass(frozen=True, slots=True)
class LoadOptions:
    seed: int = 0
    duration_s: float = 60.0
    read_rate: float = 200.0
    recovery_timeout_s: float = 120.0
    cold_solve_interval_s: float | None = None
    what_ifs: Sequence[tuple[Change, bool]] = ()
    """Changes to try, each with whether it is satisfiable."""
    radio_operators: Sequence[str] = ()


@dataclass(frozen=True, slots=True)
class FaultOptions:
    kinds: tuple[str, ...] = tuple(FAULT_WEIGHTS)
    interval_s: float = 3.0
    """The mean time between the starts of two faults."""
    max_duration_s: float = 10.0
    loss_interval_s: float | None = None
    """The time between two losses of the registry beside an outage and lost disks. None adds none."""


async def record_history(
    driver: ClusterDriver,
    documents: Sequence[Document],
    changes: Sequence[Change],
    options: LoadOptions,
    history_path: Path,
    inject_faults: Callable[[Recorder, ClientLoad], Awaitable[None]] | None = None,
    on_progress: ProgressCallback = ignore_progress,
    earlier_changes: Sequence[Change] = (),
    read_decisions: Callable[[], Iterable[Decision]] = tuple,
) -> list[ChangeTiming]:
    """Run the clients on a cluster that has a verdict on `documents` after `earlier_changes`.

    Faults must be repaired when `inject_faults` and the load end.
    """
    # A user's client detects a silent machine through the socket options of this session.
    is_closing = len(driver.agent_processes) >= get_open_file_limit() // 2
    session = create_session(limit=0, use_dns_cache=False, force_close=is_closing)
    tokens = driver.access.operator_tokens
    clients = {name: AgentClient(url, name, tokens[name], session) for name, url in driver.urls.items()}

    async def run_audit() -> str:
        try:
            async with asyncio.timeout(options.recovery_timeout_s):
                return (await retry_request(driver.get_cooperative_client().audit_refutation)).state
        except (ChanmeshError, TimeoutError) as error:
            return f"{type(error).__name__}: {error}"

    async def request_solve(kind: Literal["nightly", "cold"] = "nightly") -> SolveReceipt:
        return await retry_request(lambda: driver.get_cooperative_client().request_solve(kind))

    async def request_cold_solves() -> None:
        if options.cold_solve_interval_s is None:
            return
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(options.duration_s):
                while True:
                    await request_solve("cold")
                    await asyncio.sleep(options.cold_solve_interval_s)

    async def wait_for_cold_solve() -> None:
        """A pending one would retune cells during the final nightly run. It answers this request too."""
        if options.cold_solve_interval_s is None:
            return
        async with asyncio.timeout(options.recovery_timeout_s):
            receipt = await request_solve("cold")
            while not any(
                receipt.is_answered_by(summary, "cold")
                for summary in (await driver.get_leader_status()).history
            ):
                await asyncio.sleep(RETRY_INTERVAL_S)

    async def report_time() -> None:
        total_s = int(options.duration_s)
        for elapsed_s in range(total_s):
            on_progress("Recording: seconds", elapsed_s, total_s)
            await asyncio.sleep(1)
        on_progress("Recording: seconds", total_s, total_s)

    with Recorder(clients, documents, history_path, earlier_changes) as recorder:
        load = ClientLoad(recorder, documents, options.seed, earlier_changes)
        radios = (
            RadioLoad(recorder, operators, changes, options.seed)
            if (operators := options.radio_operators)
            else None
        )
        operations = [
            load.run_changes(changes, options.read_rate, options.duration_s),
            load.run_what_ifs(options.what_ifs),
            request_cold_solves(),
            report_time(),
        ]
        try:
            faults = [asyncio.ensure_future(inject_faults(recorder, load))] if inject_faults else []
            await join_tasks([*map(asyncio.create_task, operations), *faults])
            on_progress("Reading after the repair", 0, 1)
            if radios is not None:
                radios.repair_radios()
            await load.finish(options.recovery_timeout_s, request_solve, wait_for_cold_solve, run_audit)
            if radios is not None:
                await radios.wait_for_radios(options.recovery_timeout_s)
            on_progress("Reading after the repair", 1, 1)
        finally:
            async with session:
                if radios is not None:
                    await radios.close()
                await load.close()
        recorder.record_decisions(read_decisions())
    return load.timings


async def run_chaos(
    workload: Workload,
    changes: Sequence[Change],
    directory: Path,
    history_path: Path,
    cluster_options: ClusterOptions,
    load_options: LoadOptions,
    fault_options: FaultOptions,
    on_progress: ProgressCallback = ignore_progress,
) -> tuple[list[ChangeTiming], list[str]]:
    """Return the timing of each change, and the logs in which a process reported an exception."""
    hubs = [document.operator for document in workload.rank_operators()[:HUB_COUNT]]
    faults = plan_faults(
        fault_options.kinds,
        load_options.seed,
        load_options.duration_s,
        fault_options.interval_s,
        fault_options.max_duration_s,
        has_etcd=cluster_options.coordinator_count > 1,
    )
    if fault_options.loss_interval_s is not None:
        faults += plan_losses(
            load_options.seed,
            load_options.duration_s,
            fault_options.loss_interval_s,
            fault_options.max_duration_s,
        )

    async def publish_band_plan(plan: BandPlan) -> None:
        await retry_request(
            lambda: cluster.driver.get_cooperative_client().publish_band_plan(plan, is_confirmed=True)
        )

    async def inject_faults(recorder: Recorder, load: ClientLoad) -> None:
        duration_s = load_options.duration_s
        operations = [FaultInjector(cluster, recorder, load, hubs).run_faults(faults, duration_s)]
        if duration_s >= MIN_WITHDRAWAL_DURATION_S:
            operations.append(load.run_withdrawal(duration_s / 3, publish_band_plan))
        await join_tasks(list(map(asyncio.create_task, operations)))

    documents, groups = workload.documents, [[hub] for hub in hubs]
    async with ChaosCluster(
        documents, directory, cluster_options, on_progress, dedicated_groups=groups
    ) as cluster:
        await cluster.supervise(_run_first_night(cluster, fault_options, load_options.seed))
        timings = await cluster.supervise(
            record_history(
                cluster.driver,
                documents,
                changes,
                load_options,
                history_path,
                inject_faults,
                on_progress,
                read_decisions=cluster.read_decisions,
            )
        )
        await _write_statuses(cluster.driver, directory / STATUS_FILE)
        return timings, cluster.list_exceptions()


async def _run_first_night(cluster: ChaosCluster, options: FaultOptions, seed: int) -> None:
    """With all kinds of fault, restart or pause one process while the first revisions are in a batch."""
    random, has_started = Random(f"{seed} first night"), asyncio.Event()

    async def inject_fault() -> None:
        await has_started.wait()
        await asyncio.sleep(random.uniform(0.0, MAX_FIRST_FAULT_DELAY_S))
        is_leader, duration_s = random.random() < 0.5, random.uniform(0.0, options.max_duration_s)
        name = await cluster.driver.find_leader() if is_leader else random.choice(cluster.list_names("agent"))
        if random.random() < 0.5:
            await cluster.restart_process(name, duration_s)
        else:
            cluster.pause_process(name)
            await asyncio.sleep(duration_s)
            cluster.resume_process(name)

    async def wait_for_verdicts() -> None:
        await cluster.driver.run_first_night(has_started.set)

    operations = (
        [wait_for_verdicts, inject_fault] if set(options.kinds) == set(FAULT_WEIGHTS) else [wait_for_verdicts]
    )
    await join_tasks([asyncio.create_task(operation()) for operation in operations])
    await cluster.driver.wait_until_ready()
    await cluster.driver.read_results()


async def _write_statuses(driver: ClusterDriver, path: Path) -> None:
    """Keep the status of the leader and of each agent that is not idle or has an unverified link."""

    async def write_agent_status(operator: str) -> None:
        status = await driver.get_agent_client(operator).get_status()
        if status.state != "idle" or status.unverified:
            file.write(msgspec.json.encode(status) + b"\n")

    with path.open("wb") as file, contextlib.suppress(ChanmeshError, TimeoutError):
        async with asyncio.timeout(STATUS_TIMEOUT_S):
            file.write(msgspec.json.encode(await driver.get_leader_status()) + b"\n")
            await driver.map_concurrently(write_agent_status, list(driver.urls))
