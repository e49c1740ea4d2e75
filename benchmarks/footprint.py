"""Memory and idle CPU time of an ordinary agent, alone and co-hosted: `python -m benchmarks.footprint`.

It solves a medium workload in which one operator with four neighbours, and each of these, has its own
process. All other operators share one process. At the end that operator saves a contradiction, whose search
and audit load the SAT solver. It prints one JSON object. Linux only.
"""

import asyncio
import json
import tempfile
from collections import defaultdict
from pathlib import Path

import click
import uvloop

from chanmesh.errors import ChanmeshError
from chanmesh.model.document import Document, split_reference
from chanmesh.testing.launcher.layout import ClusterOptions
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.report import Report
from chanmesh.testing.workloads.generate import generate_scenario

NEIGHBOUR_COUNT = 4
SETTLING_S = 10.0
"""Time for the last epoch's delayed commits."""
CONTRADICTION = {
    "cells": {f"x{index}": {"channels": [1, 2]} for index in range(5)},
    "rules": {
        f"x{index}": {"type": "separation", "cells": [f"x{index}", f"x{(index + 1) % 5}"], "distance": 1}
        for index in range(5)
    },
}
"""An odd cycle on two channels."""


def find_ordinary_operator(documents: list[Document]) -> tuple[str, set[str]]:
    neighbours = defaultdict(set)
    for document in documents:
        for constraint in document.constraints.values():
            peer, _ = split_reference(constraint.cells[1])
            neighbours[document.operator].add(peer)
            neighbours[peer].add(document.operator)
    return next(item for item in neighbours.items() if len(item[1]) == NEIGHBOUR_COUNT)


def read_cpu_s(pid: int) -> float:
    """The scheduler counts nanoseconds. The usual process times count ticks of 10 ms."""
    return (
        sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9
    )


async def load_solver(cluster: LocalCluster, operator: str, pid: int) -> None:
    client = cluster.driver.get_agent_client(operator)
    await client.wait_for_assignment(revision=await client.patch_document(CONTRADICTION), timeout_s=60)
    await client.get_explanation()
    await asyncio.sleep(SETTLING_S)
    if "pysolvers" not in Path(f"/proc/{pid}/maps").read_text():
        raise ChanmeshError(f"the agent of {operator!r} did not load the SAT solver")


async def run_benchmark(operator_count: int, idle_s: float) -> Report:
    documents = generate_scenario("medium", operator_count, 1)
    operator, neighbours = find_ordinary_operator(documents)
    groups = [[name] for name in (operator, *sorted(neighbours))]
    with tempfile.TemporaryDirectory(prefix="chanmesh-footprint-") as directory:
        cluster = LocalCluster(documents, Path(directory), ClusterOptions(1), dedicated_groups=groups)
        async with cluster:
            await cluster.supervise(cluster.driver.solve("cold"))
            await cluster.driver.close()
            await asyncio.sleep(SETTLING_S)
            shared = max(cluster.processes.values(), key=lambda process: len(process.operators))
            names = (cluster.get_operator_process(operator).name, shared.name)
            processes = [cluster.table.find_process(name) for name in names]
            before = [read_cpu_s(process.pid) for process in processes]
            await asyncio.sleep(idle_s)
            cpu_s = [
                read_cpu_s(process.pid) - start for process, start in zip(processes, before, strict=True)
            ]
            alone_mib, shared_mib = (process.memory_info().rss / 2**20 for process in processes)
            await cluster.supervise(load_solver(cluster, operator, processes[0].pid))
            solver_memory = processes[0].memory_info()
    return {
        "alone_rss_mib": round(alone_mib, 1),
        "alone_rss_with_solver_mib": round(solver_memory.rss / 2**20, 1),
        "alone_anonymous_with_solver_mib": round((solver_memory.rss - solver_memory.shared) / 2**20, 1),
        "alone_idle_cpu_percent": round(100 * cpu_s[0] / idle_s, 4),
        "cohosted_agent_count": len(shared.operators),
        "cohosted_rss_mib_per_agent": round((shared_mib - alone_mib) / (len(shared.operators) - 1), 3),
        "cohosted_idle_cpu_percent": round(100 * cpu_s[1] / idle_s, 4),
    }


@click.command(help=__doc__)
@click.option("--operators", default=700, show_default=True)
@click.option("--idle", "idle_s", default=60.0, show_default=True, help="Seconds of idling to measure.")
def main(operators: int, idle_s: float) -> None:
    click.echo(json.dumps(uvloop.run(run_benchmark(operators, idle_s))))


if __name__ == "__main__":
    main()
