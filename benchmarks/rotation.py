"""A rotation of the certificate authority under a change stream: `python -m benchmarks.rotation`.

Three replicas on etcd and real agents run under the reference WAN. After the rotation, every process is
restarted, so that each connection needs the new authority, and the stream continues. Answers are verified.
"""

import asyncio
import json
import time

import click
import uvloop

from benchmarks.cases import REFERENCE_WAN
from benchmarks.session import CHANGE_RATE, open_local_session, summarize_changes
from chanmesh.coordinator.api.client import CooperativeClient
from chanmesh.errors import ChanmeshError
from chanmesh.testing.launcher.layout import ClusterOptions


async def rotate_authority(client: CooperativeClient) -> dict[str, float]:
    started_at, max_offline_count = time.monotonic(), 0
    await client.rotate_authority("start")
    while "old_authority" in (status := await client.get_status()).conditions:
        max_offline_count = max(max_offline_count, len(status.offline))
        await asyncio.sleep(0.25)
    authority = await client.rotate_authority("finish")
    duration_s = round(time.monotonic() - started_at, 2)
    return {
        "authority_number": authority.number,
        "duration_s": duration_s,
        "max_offline_count": max_offline_count,
    }


async def measure_rotation(
    operator_count: int, process_count: int | None, seed: int, duration_s: float
) -> None:
    options = ClusterOptions(process_count=process_count, coordinator_count=3, conditions=REFERENCE_WAN)
    async with open_local_session("medium", operator_count, seed, options, 1800) as local:
        session, cluster, driver = local.session, local.cluster, local.cluster.driver
        await driver.solve("cold")
        change_count = round(duration_s * CHANGE_RATE)
        outcomes = {
            "before": await session.apply_changes(session.generate_changes(change_count)),
            "during": [],
        }
        rotation = asyncio.create_task(rotate_authority(driver.get_cooperative_client(0)))
        while not rotation.done():
            outcomes["during"] += await session.apply_changes(session.generate_changes(change_count))
        report = rotation.result()
        names = [*cluster.list_names("coordinator"), *cluster.list_names("agent")]
        await asyncio.gather(*map(cluster.restart_process, names))
        await driver.wait_until_ready([*driver.coordinators, *driver.agent_processes])
        await driver.wait_for_connections()
        outcomes["restarted"] = await session.apply_changes(session.generate_changes(change_count))
        if conditions := (await driver.get_cooperative_client(0).get_status()).conditions:
            raise ChanmeshError(f"members have the conditions {sorted(conditions)} after the rotation")
        await session.verify_solution()
        coverage = await session.verify_outcomes([item for stream in outcomes.values() for item in stream])
        latencies = {name: summarize_changes(stream)["latency_s"] for name, stream in outcomes.items()}
        print(json.dumps({**report, "latency_s": latencies, **coverage}))


@click.command()
@click.option("--operators", "operator_count", default=2_000, show_default=True)
@click.option("--processes", "process_count", type=click.IntRange(1))
@click.option("--seed", default=1, show_default=True)
@click.option("--duration", "duration_s", default=15.0, show_default=True, help="Seconds of each stream.")
def main(operator_count: int, process_count: int | None, seed: int, duration_s: float) -> None:
    uvloop.run(measure_rotation(operator_count, process_count, seed, duration_s))


if __name__ == "__main__":
    main()
