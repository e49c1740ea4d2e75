"""A rolling upgrade under a change stream: `python -m benchmarks.upgrade`.

Three replicas and all agent processes but one restart in turn as `chanmesh.testing.next_release`. The feature
level is then raised, which leaves the last process's operator behind until it is upgraded too. Clients record
a history throughout, which is checked against the promises.
"""

import asyncio
import json
import os
import tempfile
from itertools import pairwise
from pathlib import Path

import click
import uvloop

from benchmarks.session import CHANGE_RATE, Session
from chanmesh.errors import ChanmeshError, ConflictError
from chanmesh.net.conditions import NetworkConditions
from chanmesh.testing import next_release
from chanmesh.testing.history.check import check_history
from chanmesh.testing.history.format import read_history
from chanmesh.testing.launcher.chaos.run import LoadOptions, record_history
from chanmesh.testing.launcher.driver import RETRY_INTERVAL_S, retry_request
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.report import summarize_distribution
from chanmesh.testing.workloads.generate import generate_workload


class UpgradeCluster(LocalCluster):
    upgraded_names: frozenset[str] = frozenset()

    def build_command(self, name: str) -> list[str]:
        command = super().build_command(name)
        if name in self.upgraded_names:
            command[command.index("chanmesh")] = next_release.__name__
        return command

    async def upgrade_process(self, name: str) -> None:
        await self.stop_process(name)
        self.upgraded_names |= {name}
        self.start_process(name)
        await self.driver.wait_until_ready([self.processes[name]])

    async def count_next_level_messages(self) -> float:
        metrics = await self.driver.read_metrics()
        return sum(
            value for samples in metrics.values() for name, value in samples.items() if "next_level" in name
        )


async def raise_level(cluster: UpgradeCluster, outdated: str) -> dict[str, object]:
    """Return what the cooperative and the operator `outdated` are told."""
    client, agent = cluster.driver.get_cooperative_client(), cluster.driver.get_agent_client(outdated)
    try:
        await retry_request(lambda: client.raise_feature_level(next_release.NEXT_LEVEL))
    except ConflictError as error:
        refusal = str(error)
    else:
        raise ChanmeshError(f"the level was raised without force, although {outdated!r} does not support it")
    await client.raise_feature_level(next_release.NEXT_LEVEL, is_forced=True)
    while True:
        connectivity = (await agent.get_status()).connectivity
        named = (await client.get_status()).conditions.get("outdated")
        if connectivity.coordinator == "outdated" and named:
            return {"unforced_refusal": refusal, "named_as_outdated": named, "reason": connectivity.reason}
        await asyncio.sleep(RETRY_INTERVAL_S)


async def measure_upgrade(
    directory: Path, operator_count: int, phase_s: float, seed: int, options: ClusterOptions
) -> dict[str, object]:
    """The stream lasts five times `phase_s`, of which the restarts are spread over two."""
    workload = generate_workload("medium", operator_count, seed)
    ranked = workload.rank_operators()
    outdated = ranked[len(ranked) // 10].operator
    report: dict[str, object] = {"outdated": outdated}
    phase_starts: dict[str, float] = {}

    async def run_upgrade(recorder, _load) -> None:
        phase_starts["before"] = recorder.get_time()
        await asyncio.sleep(phase_s)
        phase_starts["restarts"] = recorder.get_time()
        last_name = cluster.get_operator_process(outdated).name
        names = [
            name
            for role in ("coordinator", "agent")
            for name in cluster.list_names(role)
            if name != last_name
        ]
        for name in names:
            await asyncio.gather(cluster.upgrade_process(name), asyncio.sleep(2 * phase_s / len(names)))
        report["next_level_messages_before_raise"] = await cluster.count_next_level_messages()
        phase_starts["one_left_behind"] = recorder.get_time()
        report.update(await raise_level(cluster, outdated))
        await asyncio.sleep(phase_s)
        phase_starts["after"] = recorder.get_time()
        await cluster.upgrade_process(last_name)

    async with UpgradeCluster(
        workload.documents, directory / "cluster", options, dedicated_groups=[[outdated]]
    ) as cluster:
        await cluster.supervise(cluster.driver.solve("cold"))
        changes = Session(cluster.driver, workload, seed).generate_changes(round(5 * phase_s * CHANGE_RATE))
        load, history_path = LoadOptions(seed, changes[-1].at_s, read_rate=50), directory / "history.jsonl"
        timings = await cluster.supervise(
            record_history(cluster.driver, workload.documents, changes, load, history_path, run_upgrade)
        )
        await cluster.supervise(cluster.driver.solve("cold"))
        report["next_level_messages"] = await cluster.count_next_level_messages()
        report["versions"] = (await cluster.driver.get_cooperative_client().get_status()).versions
    for (phase, started_at), (_, ended_at) in pairwise([*phase_starts.items(), ("", float("inf"))]):
        report[f"latency_{phase}_s"] = summarize_distribution(
            timing.covered_at - timing.due_at
            for timing in timings
            if started_at <= timing.due_at < ended_at and timing.operator != outdated
        )
    history = check_history(read_history(history_path))
    violations = [str(violation) for violation in history.violations]
    return report | history.counts | {"violations": violations, "load_average": os.getloadavg()[0]}


@click.command()
@click.option("--operators", "operator_count", default=2_000, show_default=True)
@click.option("--processes", "process_count", default=16, show_default=True)
@click.option("--phase-seconds", "phase_s", default=30.0, show_default=True)
@click.option("--seed", default=1, show_default=True)
def main(operator_count: int, process_count: int, phase_s: float, seed: int) -> None:
    options = ClusterOptions(process_count, coordinator_count=3, conditions=NetworkConditions(100, 20, 1, 1))
    with tempfile.TemporaryDirectory(prefix="chanmesh-benchmark-") as directory:
        measurement = measure_upgrade(Path(directory), operator_count, phase_s, seed, options)
        report = uvloop.run(asyncio.wait_for(measurement, 900))
    print(json.dumps(report))
    if report["violations"]:
        raise SystemExit(1)


if __name__ == "__main__":
    main()
