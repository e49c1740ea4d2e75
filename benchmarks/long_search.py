"""Samples memory and API latency in a long search on real processes: `python -m benchmarks.long_search`."""

import asyncio
import json
import tempfile
import time
from pathlib import Path

import click

from benchmarks.instances import INSTANCES
from chanmesh.model.document import Document
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.report import summarize_distribution
from chanmesh.testing.simulator.network import REFERENCE_WAN

SAMPLED_OPERATOR_COUNT = 3
REQUEST_INTERVAL_S = 0.1
REPORT_INTERVAL_S = 60.0


async def _sample_operator(cluster: LocalCluster, operator: str) -> None:
    client = cluster.driver.get_agent_client(operator)
    process = cluster.table.find_process(cluster.get_operator_process(operator).name)
    assert process is not None
    started_at = time.monotonic()
    while True:
        latencies_s, report_at = [], time.monotonic() + REPORT_INTERVAL_S
        while (sent_at := time.monotonic()) < report_at:
            await client.get_status()
            latencies_s.append(time.monotonic() - sent_at)
            await asyncio.sleep(REQUEST_INTERVAL_S)
        disk_bytes = sum(path.stat().st_size for path in cluster.get_operator_directory(operator).iterdir())
        report = {
            "operator": operator,
            "elapsed_s": round(time.monotonic() - started_at),
            "rss_mib": process.memory_info().rss // 2**20,
            "disk_mib": disk_bytes // 2**20,
            "cpu_s": round(sum(process.cpu_times()[:2])),
            "api_latency_s": summarize_distribution(latencies_s),
        }
        click.echo(json.dumps(report))


async def _run_search(documents: list[Document], directory: Path, duration_s: float) -> None:
    largest = sorted(documents, key=lambda document: -len(document.constraints))[:SAMPLED_OPERATOR_COUNT]
    operators = [document.operator for document in largest]
    options = ClusterOptions(process_count=2, conditions=REFERENCE_WAN)
    groups = [[operator] for operator in operators]
    async with LocalCluster(documents, directory, options, dedicated_groups=groups) as cluster:
        solve = asyncio.ensure_future(cluster.supervise(cluster.driver.solve("cold")))
        tasks = [solve, *(asyncio.ensure_future(_sample_operator(cluster, name)) for name in operators)]
        started_at = time.monotonic()
        done, pending = await asyncio.wait(tasks, timeout=duration_s, return_when=asyncio.FIRST_COMPLETED)
        for task in pending:
            task.cancel()
        for task in done:
            task.result()
        verdict = (await cluster.driver.get_leader_status()).verdict or "undecided"
        click.echo(json.dumps({"verdict": verdict, "elapsed_s": round(time.monotonic() - started_at)}))


@click.command(context_settings={"show_default": True})
@click.argument("name", default="dimacs-myciel5-k5")
@click.option("--duration", "duration_s", default=605.0, help="In seconds.")
def main(name: str, duration_s: float) -> None:
    """Solve the public instance NAME. Its largest operators get a process each, and a JSON line a minute."""
    instance = next((instance for instance in INSTANCES if instance.name == name), None)
    if instance is None:
        raise click.UsageError(f"NAME is {name!r}; `python -m benchmarks.instances` lists the names")
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(_run_search(instance.load_documents(), Path(directory), duration_s))


if __name__ == "__main__":
    main()
