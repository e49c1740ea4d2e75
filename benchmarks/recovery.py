"""Recovery with one control connection per agent: `python -m benchmarks.recovery`.

The set-up is that of `benchmarks.control_plane`, and random agents save `--rate` changes a second. A power
loss stops the processes without closing their connections, and kills them once the agents have timed out.

- `power-loss`: every replica and etcd member. All restart together.
- `staggered`: the same, but two replicas restart 5 s before the others.
- `kill-leader`, `leader-power-loss`: the leader alone.

Times count from the first restart, or from the leader's failure. `first_epoch_s` is the first new change that
an epoch covers, and `backlog_s` the last of all submitted until every agent had a session again.
"""

import asyncio
import contextlib
import os
import signal
import tempfile
import time
from pathlib import Path

import click
import uvloop

from benchmarks.control_plane import ControlPlane, print_measurement
from chanmesh.testing.launcher.layout import count_cores

FAULTS = ("power-loss", "staggered", "kill-leader", "leader-power-loss")
OUTAGE_S = 10.0
EARLY_REPLICA_COUNT = 2
STAGGER_S = 5.0
SETTLING_S = 3.0


def kill_replica(plane: ControlPlane, address: str) -> None:
    process = plane.replicas.pop(address)
    process.kill()
    process.wait()


def find_first_epoch(plane: ControlPlane, started_at: float) -> float | None:
    """Return when an epoch first covered a change that was submitted after `started_at`."""
    return min(
        (end for start, end in plane.read_changes().items() if end and start > started_at), default=None
    )


async def cut_all_power(plane: ControlPlane) -> None:
    for process in (*plane.replicas.values(), *plane.etcd.processes.values()):
        process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(OUTAGE_S)
    for address in list(plane.replicas):
        kill_replica(plane, address)
    for index in list(plane.etcd.processes):
        plane.etcd.kill_member(index)


async def measure_fault(plane: ControlPlane, fault: str, operator_count: int) -> None:
    leader = (await plane.wait_for_status(lambda status: len(status.replicas) == len(plane.replicas))).leader
    if "leader" in fault:
        failed = plane.replicas.pop(leader)
        failed.send_signal(signal.SIGKILL if fault == "kill-leader" else signal.SIGSTOP)
        started_at = time.monotonic()
    else:
        await cut_all_power(plane)
        started_at = time.monotonic()
        plane.etcd.start()
        for index, address in enumerate(plane.directories):
            if fault == "staggered" and index == EARLY_REPLICA_COUNT:
                await asyncio.sleep(STAGGER_S)
            plane.start_replica(address)
    while find_first_epoch(plane, started_at) is None or plane.count_ready_agents() < operator_count:
        await asyncio.sleep(0.1)
    online_at = time.monotonic()
    while True:
        changes = {start: end for start, end in plane.read_changes().items() if start < online_at}
        if None not in changes.values():
            break
        await asyncio.sleep(0.2)
    affected = {start: end for start, end in changes.items() if end > started_at}
    status = await plane.wait_for_status(lambda status: status.online_count == operator_count)
    print_measurement(
        fault,
        first_epoch_s=find_first_epoch(plane, started_at) - started_at,
        all_sessions_s=online_at - started_at,
        backlog_s=max(affected.values()) - started_at,
        worst_change_s=max(end - max(start, started_at) for start, end in affected.items()),
        max_replica_agent_count=max(replica.operator_count for replica in status.replicas),
        load_average=os.getloadavg()[0],
    )
    if "leader" in fault:
        failed.kill()
        failed.wait()
        plane.start_replica(leader)


async def measure_recovery(plane: ControlPlane, faults: tuple[str, ...], operator_count: int) -> None:
    await plane.wait_for_status(lambda status: status.online_count == operator_count)
    await plane.run_solve(is_cold=True)
    for fault in faults:
        await asyncio.sleep(SETTLING_S)
        await asyncio.wait_for(measure_fault(plane, fault, operator_count), 300)


@click.command()
@click.argument("faults", nargs=-1, type=click.Choice(FAULTS))
@click.option("--operators", "operator_count", default=20_000, show_default=True)
@click.option("--replicas", "replica_count", type=click.IntRange(3), default=10, show_default=True)
@click.option("--workers", "worker_count", default=max(count_cores() // 2, 1), show_default=True)
@click.option("--rate", "change_rate", default=20.0, show_default=True, help="Changes a second.")
def main(
    faults: tuple[str, ...], operator_count: int, replica_count: int, worker_count: int, change_rate: float
) -> None:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="chanmesh-benchmark-")))
        plane = ControlPlane(directory, replica_count, stack)
        plane.start_agents(operator_count, worker_count, change_rate)
        uvloop.run(measure_recovery(plane, faults or FAULTS, operator_count))


if __name__ == "__main__":
    main()
