"""What connection set-up adds to a change: `python -m benchmarks.first_contact`.

Under the reference WAN it applies the usual stream of cell additions, and then a stream in which each change
shares a cell with a new neighbour. It prints one JSON object, with the dials that each stream caused.
"""

import json
from random import Random

import click
import uvloop

from benchmarks.cases import REFERENCE_WAN
from benchmarks.session import Session, open_local_session
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.report import Report
from chanmesh.testing.workloads.files import Change

SEED = 1
SHARE_INTERVAL_S = 0.5


def generate_shares(session: Session, change_count: int) -> list[Change]:
    """Pair the operators with the fewest neighbours, which are rarely each other's."""
    documents = session.workload.rank_operators()[-2 * change_count :]
    Random(SEED).shuffle(documents)
    changes = []
    for index, (owner, neighbour) in enumerate(zip(documents[::2], documents[1::2], strict=True)):
        patch = {"cells": {"shared": {"channels": [1], "shared_with": [neighbour.operator]}}}
        changes.append(Change(index * SHARE_INTERVAL_S, owner.operator, patch))
    return changes


async def measure_stream(session: Session, changes: list[Change]) -> Report:
    async def count_dials() -> float:
        metrics = await session.driver.read_metrics()
        return sum(samples.get("chanmesh_host_peer_dial_total", 0) for samples in metrics.values())

    previous_count = await count_dials()
    report = await session.measure_changes(changes)
    dial_count = await count_dials() - previous_count
    return {"change_count": len(changes), "dial_count": dial_count, "latency_s": report["latency_s"]}


async def run_benchmark(operator_count: int, process_count: int) -> Report:
    options = ClusterOptions(process_count, conditions=REFERENCE_WAN)
    async with open_local_session("medium", operator_count, SEED, options, 600) as local:
        session = local.session
        await session.measure_solve("cold")
        return {
            "additions": await measure_stream(session, session.generate_changes(200)),
            "new_neighbours": await measure_stream(session, generate_shares(session, operator_count // 3)),
        }


@click.command(help=__doc__)
@click.option("--operators", default=120, show_default=True)
@click.option("--processes", type=int, help="Default: one for each operator.")
def main(operators: int, processes: int | None) -> None:
    click.echo(json.dumps(uvloop.run(run_benchmark(operators, processes or operators))))


if __name__ == "__main__":
    main()
