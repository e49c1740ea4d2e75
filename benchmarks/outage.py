"""One cluster before and during an outage of 1% of its operators: `python -m benchmarks.outage`.

Both phases apply cell additions that name no offline operator, under the reference WAN. A change that is
still uncovered when the operators return needed one of them, and is counted as blocked.
"""

import asyncio
import json
import time

import click
import uvloop

from benchmarks.cases import _remove_constraints
from benchmarks.session import open_local_session
from chanmesh.net.conditions import NetworkConditions
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.report import summarize_distribution

TAIL_S = 5.0


async def measure_outage(operator_count: int, seed: int, change_count: int) -> None:
    options = ClusterOptions(conditions=NetworkConditions(100, 20, 1, 1))
    async with open_local_session("medium", operator_count, seed, options, 1800) as local:
        session, cluster = local.session, local.cluster
        offline = set(cluster.processes[local.offline_process].operators)
        online = [operator for operator in session.documents if operator not in offline]
        await cluster.driver.solve("cold", online[:1])
        for is_outage in (False, True):
            report: dict[str, object] = {"offline_count": len(offline) * is_outage}
            if is_outage:
                await cluster.kill_process(local.offline_process)
                report["nightly_s"] = round((await cluster.driver.solve("nightly", online)).duration_s, 2)
            changes = [
                _remove_constraints(change, offline)
                for change in session.generate_changes(change_count)
                if change.operator not in offline
            ]
            started_at = time.monotonic()
            stream = asyncio.create_task(session.apply_changes(changes))
            await asyncio.wait([stream], timeout=changes[-1].at_s + TAIL_S)
            returned_at_s = time.monotonic() - started_at
            if is_outage:
                cluster.start_process(local.offline_process)
            outcomes = await stream
            covered = [
                each.latency_s for each in outcomes if each.change.at_s + each.latency_s < returned_at_s
            ]
            report |= {"change_count": len(outcomes), "blocked_count": len(outcomes) - len(covered)}
            print(json.dumps(report | {"latency_s": summarize_distribution(covered)}), flush=True)
        await session.verify_solution()
        print(json.dumps({"is_verified": True}))


@click.command()
@click.option("--operators", "operator_count", default=20_000, show_default=True)
@click.option("--changes", "change_count", default=300, show_default=True, help="In each phase.")
@click.option("--seed", default=1, show_default=True)
def main(operator_count: int, seed: int, change_count: int) -> None:
    uvloop.run(measure_outage(operator_count, seed, change_count))


if __name__ == "__main__":
    main()
