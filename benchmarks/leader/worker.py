"""A real following replica whose only host is in its own process, so that it verifies no certificate."""

import asyncio
import contextlib
import gc
import logging
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, cast

import uvloop

from benchmarks.leader.members import ScriptedHost, create_graph
from chanmesh.control_protocol import wire
from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.coordinator.registry.etcd import EtcdRegistry
from chanmesh.coordinator.replica.router import Host
from chanmesh.coordinator.replica.server import Replica, ReplicaOptions
from chanmesh.net.pki import DAY_S, Identity, Role
from chanmesh.versions import get_build

PORTION_COUNT = 500
"""The members that act in one event loop iteration."""


class FollowerRegistry(EtcdRegistry):
    """Its replica never leads, because the scripted members would slow it down."""

    async def elect_leader(self, address: str) -> str:
        while (holder := await self.find_leader()) is None:
            await asyncio.sleep(0.05)
        return holder

    async def preload_rows(self) -> None:
        pass


class LocalConnection:
    """Has what a `Router` uses of a host's connection."""

    is_closed, buffered_bytes, max_frame_bytes, peer_build = False, 0, 1 << 30, get_build()
    host: ScriptedHost

    def send(self, data: bytes) -> bool:
        asyncio.get_running_loop().call_soon(self._handle_frame, data)
        return True

    def flush(self) -> None:
        pass

    def _handle_frame(self, data: bytes) -> None:
        match wire.replica_frame_decoder.decode(data):
            case wire.Deliver(messages):
                for operator, update in messages:
                    self.host.members[operator].receive_update(update)
            case wire.Opened(operators):
                self.host.set_connected(operators, True)
            case wire.LeaderLost():
                self.host.set_connected(list(self.host.members), False)


class Worker:
    """Each public method is a phase, which returns once the leader has answered all its requests."""

    def __init__(self, replica: Replica, graph: dict[str, list[str]]) -> None:
        self._router = router = replica.router
        connection = LocalConnection()
        self._routed = routed = Host(cast(Any, connection), self._create_identity(next(iter(graph))))
        self._host = connection.host = ScriptedHost(
            graph,
            lambda messages: router.relay_messages(routed, messages),
            lambda name: router.expedite_claim(routed, name),
        )
        self._members = list(self._host.members.values())

    @staticmethod
    def _create_identity(name: str) -> Identity:
        return Identity(Role.OPERATOR, name, name.encode().ljust(32), 2, time.time() + 365 * DAY_S)

    async def connect_members(self) -> None:
        self._router.hosts.add(self._routed)
        for index, name in enumerate(self._host.members):
            self._router.add_claim(self._routed, self._create_identity(name), "127.0.0.1:1")
            if not index % PORTION_COUNT:
                await asyncio.sleep(0)
        await self.wait_for_sessions()

    async def wait_for_sessions(self) -> None:
        for member in self._members:
            while not member.is_answered:
                await asyncio.sleep(0.05)

    async def save_all(self) -> None:
        started_at = time.monotonic()
        for index, member in enumerate(self._members):
            member.save_revision(started_at)
            if not index % PORTION_COUNT:
                await asyncio.sleep(0)
        await self._wait_for_answers()

    async def read_all(self) -> None:
        started_at = time.monotonic()
        for index, member in enumerate(self._members):
            member.request_read(started_at)
            if not index % PORTION_COUNT:
                await asyncio.sleep(0)
        await self._wait_for_answers()

    async def apply_stream(self, rate: float, duration_s: float) -> None:
        started_at, random = time.monotonic(), self._host.random
        for index in range(round(rate * duration_s)):
            if (delay_s := (due_at := started_at + index / rate) - time.monotonic()) > 0 or not index % 50:
                await asyncio.sleep(delay_s)
            random.choice(self._members).save_revision(due_at)
        await self._wait_for_answers()

    async def _wait_for_answers(self) -> None:
        for member in self._members:
            while member.is_waiting:
                await asyncio.sleep(0.05)

    async def run_phase(self, name: str, *arguments: float) -> list[tuple[str, float, float]]:
        """Return the latencies of the phase's requests."""
        await getattr(self, name)(*arguments)
        latencies, self._host.latencies = self._host.latencies, []
        return latencies


def run_worker(
    pipe: Connection, path: Path, etcd: tuple[list[str], Path], names: list[str], member_count: int, seed: int
) -> None:
    """Run the phases that arrive on `pipe`. A name outside the graph is a member without neighbours."""

    async def run_phases() -> None:
        directory = CooperativeDirectory(path)
        replica = Replica(directory, FollowerRegistry(*etcd), ReplicaOptions("127.0.0.1:0"))
        await replica.start()
        await replica.router.has_leader.wait()
        worker = Worker(replica, graph)
        pipe.send([])
        with contextlib.suppress(EOFError):
            while True:
                pipe.send(await worker.run_phase(*await asyncio.to_thread(pipe.recv)))

    gc.disable()
    logging.disable(logging.WARNING)
    whole = create_graph(member_count, seed)
    graph = {name: whole.get(name, []) for name in names}
    del whole
    uvloop.run(run_phases())
