"""Half of the operators without an inbound port: `python -m benchmarks.nat`.

Real processes under the reference WAN, where a relayed message pays two one-way delays. Every second agent
process advertises a port that drops SYNs. Each layout runs a cold solve, additions, changes that contact a
new neighbour, and a refutation with its audit, and every result is verified.

- `direct`: every process accepts connections.
- `embedded`: the coordinator's own relay.
- `dedicated`: two relay processes, one killed during a change stream and the other during a cold solve.
"""

import asyncio
import json
import os
import signal
import tempfile
import time
from collections import Counter
from pathlib import Path

import click
import uvloop

from benchmarks.first_contact import generate_shares
from benchmarks.session import Session
from chanmesh.errors import ChanmeshError
from chanmesh.net.conditions import NetworkConditions
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.nat import NatCluster
from chanmesh.testing.launcher.polling import RETRY_INTERVAL_S
from chanmesh.testing.workloads.contradictions import generate_contradiction_changes
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.generate import generate_workload

LAYOUTS = ("direct", "embedded", "dedicated")
CONTRADICTION_SPAN = 10
KILL_DELAY_S = 0.3
"""From the start of a cold solve until its first values are on their way."""


async def count_relayed_links(cluster: NatCluster) -> Counter[str]:
    """Return how many link ends each relay address carries, according to the agents' status."""
    driver = cluster.driver
    statuses = await driver.map_concurrently(
        lambda name: driver.get_agent_client(name).get_status(), list(driver.urls)
    )
    return Counter(address for status in statuses for address in status.connectivity.relayed.values())


async def measure_audited_refutation(session: Session) -> dict[str, object]:
    *preparation, trigger, retraction = generate_contradiction_changes(
        session.workload, "odd-cycle", session.seed, CONTRADICTION_SPAN
    )
    await session.apply_changes(preparation)
    (refuted,) = await session.apply_changes([Change(0, trigger.operator, trigger.patch)])
    started_at = time.monotonic()
    audit = await session.driver.get_cooperative_client().audit_refutation()
    audit_s = time.monotonic() - started_at
    if (refuted.result.status, audit.state) != ("unsatisfiable", "verified"):
        raise ChanmeshError(
            f"the contradiction is {refuted.result.status!r} and its audit is {audit.state!r}"
        )
    await session.apply_changes([Change(0, retraction.operator, retraction.patch)])
    await session.verify_solution()
    return {"refutation_s": round(refuted.latency_s, 2), "audit_s": round(audit_s, 2)}


async def measure_relay_failure(
    cluster: NatCluster, session: Session, change_count: int
) -> dict[str, object]:
    """Kill the busier relay. Once the other carries all links, restart the first and kill the other."""
    link_counts = await count_relayed_links(cluster)
    members = await cluster.driver.get_cooperative_client().list_members()
    relay = max(members, key=lambda member: link_counts[member.address])
    changes = session.generate_changes(change_count, is_mixed=True)
    stream = asyncio.create_task(session.measure_changes(changes))
    await asyncio.sleep(changes[-1].at_s / 3)
    await cluster.kill_process(relay.operator)
    latency_s = (await stream)["latency_s"]
    while (later_counts := await count_relayed_links(cluster)).total() < link_counts.total():
        await asyncio.sleep(RETRY_INTERVAL_S)
    (other_name,) = set(cluster.relay_names) - {relay.operator}
    cluster.start_process(relay.operator)
    await cluster.wait_for_relays()

    def schedule_kill() -> None:
        asyncio.get_running_loop().call_later(
            KILL_DELAY_S, cluster.table.send_signal, other_name, signal.SIGKILL
        )

    solve = await cluster.driver.solve("cold", on_start=schedule_kill)
    await session.verify_solution(solve.results)
    return {
        "killed_relay": relay.address,
        "changes_with_killed_relay_s": latency_s,
        "relayed_links_afterwards": later_counts,
        "cold_solve_with_killed_relay_s": round(solve.duration_s, 3),
    }


async def measure_layout(
    layout: str, directory: Path, operator_count: int, change_count: int, seed: int, options: ClusterOptions
) -> dict[str, object]:
    workload = generate_workload("medium", operator_count, seed)
    cluster = NatCluster(workload.documents, directory, options)
    cluster.nat_names = () if layout == "direct" else cluster.list_names("agent")[::2]
    cluster.relay_names = ("relay-0", "relay-1") if layout == "dedicated" else ()
    launched_at = time.monotonic()
    async with cluster:
        session = Session(cluster.driver, workload, seed)
        report = {
            "layout": layout,
            "seed": seed,
            "startup_s": round(time.monotonic() - launched_at, 1),
            "nat_operator_count": sum(len(cluster.processes[name].operators) for name in cluster.nat_names),
            "cold_solve_s": (await session.measure_solve("cold"))["solve_s"],
            "relayed_links": await count_relayed_links(cluster),
            "additions_s": (await session.measure_changes(session.generate_changes(change_count)))[
                "latency_s"
            ],
        }
        if cluster.relay_names:
            report |= await measure_relay_failure(cluster, session, change_count // 2)
        shares = generate_shares(session, change_count // 10)
        report["new_neighbours_s"] = (await session.measure_changes(shares))["latency_s"]
        return report | await measure_audited_refutation(session) | {"load_average": os.getloadavg()[0]}


@click.command()
@click.argument("layouts", nargs=-1, type=click.Choice(LAYOUTS))
@click.option("--operators", "operator_count", default=2_000, show_default=True)
@click.option("--processes", "process_count", default=100, show_default=True)
@click.option("--changes", "change_count", default=500, show_default=True)
@click.option("--seed", default=1, show_default=True)
def main(
    layouts: tuple[str, ...], operator_count: int, process_count: int, change_count: int, seed: int
) -> None:
    options = ClusterOptions(process_count, conditions=NetworkConditions(100, 20, 1, 1))
    for layout in layouts or LAYOUTS:
        with tempfile.TemporaryDirectory(prefix="chanmesh-benchmark-") as directory:
            measurement = measure_layout(layout, Path(directory), operator_count, change_count, seed, options)
            print(json.dumps(uvloop.run(asyncio.wait_for(measurement, 900))), flush=True)


if __name__ == "__main__":
    main()
