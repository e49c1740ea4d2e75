"""The control plane with one connection per agent: `python -m benchmarks.control_plane`.

Every agent is the production core with its own key, `ControlClient` and TLS connection, as with one process
per agent. To fit one machine, worker processes hold many of them, and an agent has one cell, no neighbour
and a store in memory. The replicas and the three etcd members are real processes. No delay is injected.
"""

import asyncio
import contextlib
import ctypes
import gc
import json
import logging
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import TextIO

import click
import psutil
import uvloop

from chanmesh.control_client.client import ControlClient, ControlListener
from chanmesh.coordinator.admin import CooperativeStatus
from chanmesh.coordinator.api.client import CooperativeClient
from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.core.agent import Agent
from chanmesh.core.agent.storage.marks import build_join_rows, create_recovery_key
from chanmesh.errors import ChanmeshError
from chanmesh.model.parsing import parse_document
from chanmesh.net import pki
from chanmesh.net.descriptors import raise_open_file_limit
from chanmesh.testing.launcher.etcd import LocalEtcdCluster, reserve_loopback_port
from chanmesh.testing.launcher.keys import provision_operator
from chanmesh.testing.launcher.layout import count_cores
from chanmesh.testing.simulator.store import SimulatedStore
from chanmesh.wire.control import LeaderMessage

WATCH_COUNT = 15
"""The reference network's mean number of neighbours."""
IDLE_DURATION_S = 5.0


class SingleAgentHost(ControlListener):
    def __init__(self, credentials: pki.Credentials, watched: list[str], change_log: TextIO) -> None:
        self._change_log = change_log
        self._open_changes: dict[int, float] = {}
        self._operator = credentials.operator
        self._store = SimulatedStore(build_join_rows(create_recovery_key(os.urandom), is_first=True))
        self._agent = Agent(self._operator, self._store)
        self._timer: asyncio.TimerHandle | None = None
        self.client = ControlClient([credentials], self)
        self.client.watch(watched)
        self._save_channels([1, 2])

    @property
    def is_ready(self) -> bool:
        return self._agent.is_ready

    def submit_change(self) -> None:
        """Log the time now, and again with the latency when an epoch covers the change."""
        now = time.monotonic()
        print(now, file=self._change_log, flush=True)
        self._open_changes[self._save_channels([1, 2, 2 + self._agent.saved_revision])] = now

    def on_session_opened(self, operator: str) -> None:
        self._agent.session.set_connected(True)
        self._step_agent()

    def on_session_lost(self, operator: str) -> None:
        self._agent.session.set_connected(False)

    def on_leader_message(self, operator: str, message: LeaderMessage) -> None:
        self._agent.receive_control(message)
        self._step_agent()

    def _save_channels(self, channels: list[int]) -> int:
        document = {"operator": self._operator, "cells": {"north": {"channels": channels}}}
        revision = self._agent.save_document(parse_document(document))
        self._step_agent()
        return revision

    def _step_agent(self) -> None:
        now = time.monotonic()
        output = self._agent.step(now)
        self._store.write(output.deleted_prefixes, output.writes)
        self._store.sync()
        for message in (*output.control_messages, *output.synced_control_messages):
            self.client.send(self._operator, message)
        for revision in list(self._open_changes):
            if revision <= self._agent.get_status().solved_revision:
                print(self._open_changes.pop(revision), now, file=self._change_log, flush=True)
        if self._timer is not None:
            self._timer.cancel()
        if output.wake_at is not None:
            self._timer = asyncio.get_running_loop().call_later(
                output.wake_at - now + 0.001, self._step_agent
            )


def run_worker(
    directory: Path, indexes: range, operator_count: int, change_rate: float, ready_count: ctypes.c_int
) -> None:
    async def count_ready_agents(hosts: list[SingleAgentHost]) -> None:
        while True:
            ready_count.value = sum(host.is_ready for host in hosts)
            await asyncio.sleep(0.1)

    async def run_agents(change_log: TextIO) -> None:
        cooperative = CooperativeDirectory(directory / "replica0")
        authority, addresses = cooperative.load_authority(), cooperative.read_addresses()
        hosts = [
            SingleAgentHost(
                provision_operator(authority, f"op{index}", directory / f"op{index}", addresses),
                [f"op{(index + 7 * step) % operator_count}" for step in range(1, WATCH_COUNT + 1)],
                change_log,
            )
            for index in indexes
        ]
        gc.disable()  # A pause would stop thousands of agents at once.
        for host in hosts:
            host.client.start("127.0.0.1:1")
            await asyncio.sleep(0)
        counting = asyncio.create_task(count_ready_agents(hosts))
        generator = Random(indexes.start)
        while change_rate:
            await asyncio.sleep(generator.expovariate(change_rate))
            generator.choice(hosts).submit_change()
        await counting

    logging.disable(logging.WARNING)
    raise_open_file_limit()
    with (directory / f"changes-{indexes.start}.log").open("w") as change_log:
        uvloop.run(run_agents(change_log))


class ControlPlane:
    def __init__(self, directory: Path, replica_count: int, stack: contextlib.ExitStack) -> None:
        self._directory, self._stack = directory, stack
        self._ready_counts: list[ctypes.c_int] = []
        self.etcd = LocalEtcdCluster(directory)
        stack.callback(self.etcd.stop)
        self.etcd.start()
        addresses = [f"127.0.0.1:{reserve_loopback_port(stack)}" for _ in range(replica_count)]
        first = CooperativeDirectory(directory / "replica0")
        first.create(addresses)
        copies = [first.copy_to(directory / f"replica{index}") for index in range(1, replica_count)]
        self.directories = dict(zip(addresses, [first, *copies], strict=True))
        self.replicas: dict[str, subprocess.Popen[bytes]] = {}
        for address in addresses:
            self.start_replica(address)

    def start_replica(self, address: str) -> None:
        command = [sys.executable, "-m", "chanmesh", "coordinator", "--no-nightly"]
        command += [f"--data-dir={self.directories[address].path}", f"--listen={address}"]
        command += [
            "--api-listen=127.0.0.1:0",
            f"--etcd-tls-dir={self.etcd.tls_directory}",
            "--log-level=error",
        ]
        process = subprocess.Popen([*command, *(f"--etcd={url}" for url in self.etcd.urls)])
        self._stack.callback(process.wait)
        self._stack.callback(process.kill)
        self.replicas[address] = process

    def start_agents(self, operator_count: int, worker_count: int, change_rate: float = 0) -> None:
        ready = self.wait_for_status(lambda status: len(status.replicas) == len(self.replicas))
        uvloop.run(asyncio.wait_for(ready, 60))
        for index in range(worker_count):
            indexes = range(index, operator_count, worker_count)
            self._ready_counts.append(ready_count := multiprocessing.RawValue(ctypes.c_int))
            arguments = (self._directory, indexes, operator_count, change_rate / worker_count, ready_count)
            worker = multiprocessing.get_context("spawn").Process(target=run_worker, args=arguments)
            worker.start()
            self._stack.callback(worker.join)
            self._stack.callback(worker.kill)

    def count_ready_agents(self) -> int:
        """Return how many agents the leader has answered. Unlike a status, this costs the leader nothing."""
        return sum(ready_count.value for ready_count in self._ready_counts)

    def read_changes(self) -> dict[float, float | None]:
        """Return the time at which an epoch covered each change, by the time of its submission."""
        changes: dict[float, float | None] = {}
        for path in self._directory.glob("changes-*.log"):
            for line in path.read_text().split("\n")[:-1]:
                submitted_at, _, covered_at = line.partition(" ")
                changes[float(submitted_at)] = float(covered_at) if covered_at else None
        return changes

    def create_client(self) -> CooperativeClient:
        directory = self.directories[next(iter(self.replicas))]
        return CooperativeClient(f"http://{directory.read_api_address()}", directory.read_token())

    async def wait_for_status(self, condition: Callable[[CooperativeStatus], object]) -> CooperativeStatus:
        while True:
            with contextlib.suppress(ChanmeshError):
                async with self.create_client() as client:
                    if condition(status := await client.get_status(lists_changes=False)):
                        return status
            await asyncio.sleep(0.2)

    async def run_solve(self, is_cold: bool) -> dict[str, float]:
        started_at = time.monotonic()
        kind = "cold" if is_cold else "nightly"
        async with self.create_client() as client:
            receipt = await client.request_solve(kind)
        status = await self.wait_for_status(
            lambda status: any(receipt.is_answered_by(each, kind) for each in status.history)
        )
        summary = status.find_last_run()
        return {"solve_s": time.monotonic() - started_at, "voter_count": summary.voter_count}

    def read_cpu_times(self) -> dict[str, float]:
        return {
            address: sum(psutil.Process(process.pid).cpu_times()[:2])
            for address, process in self.replicas.items()
        }


def print_measurement(name: str, **values: float) -> None:
    print(json.dumps({"measure": name} | {key: round(value, 3) for key, value in values.items()}), flush=True)


async def measure_control_plane(plane: ControlPlane, operator_count: int) -> None:
    status = await plane.wait_for_status(lambda status: status.online_count)
    started_at = time.monotonic()
    status = await plane.wait_for_status(lambda status: status.online_count == operator_count)
    print_measurement("connect", duration_s=time.monotonic() - started_at)
    for is_cold in (True, False):
        await asyncio.sleep(2)
        before = plane.read_cpu_times()[status.leader]
        outcome = await plane.run_solve(is_cold)
        cpu_s = plane.read_cpu_times()[status.leader] - before
        print_measurement("cold" if is_cold else "nightly", **outcome, leader_cpu_s=cpu_s)
    await asyncio.sleep(2)
    cpu_times = plane.read_cpu_times()
    await asyncio.sleep(IDLE_DURATION_S)
    cpu_s = max(cpu_s - cpu_times[address] for address, cpu_s in plane.read_cpu_times().items())
    rss_mib = psutil.Process(plane.replicas[status.leader].pid).memory_info().rss / 2**20
    print_measurement(
        "idle", busiest_replica_cpu_percent=100 * cpu_s / IDLE_DURATION_S, leader_rss_mib=rss_mib
    )
    for signal_number in (signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM):
        leader = status.leader
        plane.replicas.pop(leader).send_signal(signal_number)
        started_at = time.monotonic()
        await plane.wait_for_status(lambda status: status.leader != leader)  # noqa: B023
        elected_s = time.monotonic() - started_at
        while plane.count_ready_agents() < operator_count:
            await asyncio.sleep(0.1)
        answering_s = time.monotonic() - started_at
        outcome = await plane.run_solve(is_cold=False)
        nightly_s = time.monotonic() - started_at
        status = await plane.wait_for_status(lambda status: status.online_count == operator_count)
        print_measurement(
            signal_number.name,
            elected_s=elected_s,
            answering_s=answering_s,
            nightly_decided_s=nightly_s,
            voter_count=outcome["voter_count"],
        )
        await asyncio.sleep(2)


@click.command()
@click.option("--operators", "operator_count", default=20_000, show_default=True)
@click.option("--replicas", "replica_count", type=click.IntRange(4), default=20, show_default=True)
@click.option("--workers", "worker_count", default=count_cores(), show_default=True)
def main(operator_count: int, replica_count: int, worker_count: int) -> None:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="chanmesh-benchmark-")))
        plane = ControlPlane(directory, replica_count, stack)
        plane.start_agents(operator_count, worker_count)
        uvloop.run(asyncio.wait_for(measure_control_plane(plane, operator_count), 150))


if __name__ == "__main__":
    main()
