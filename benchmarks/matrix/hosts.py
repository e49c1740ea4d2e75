"""One cluster for each run, on one host or on several that were started with the same arguments.

The first host provisions and drives every run. The others fetch their bundle from it, run its processes until
the run has ended, and report that they have stopped. Bundles hold keys, so use a private network.
"""

import asyncio
import contextlib
import errno
import itertools
import math
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import NamedTuple

import aiohttp
from aiohttp import web

from chanmesh.errors import ChanmeshError
from chanmesh.model.document import Document
from chanmesh.net.connection import format_address, translate_bind_errors
from chanmesh.net.descriptors import get_open_file_limit
from chanmesh.testing.launcher.driver import ClusterDriver
from chanmesh.testing.launcher.etcd import reserve_loopback_port, reserve_port
from chanmesh.testing.launcher.layout import ClusterOptions, choose_process_count, count_cores, plan_processes
from chanmesh.testing.launcher.local import LOOPBACK_HOST
from chanmesh.testing.launcher.machine import STOP_GRACE_S, Machine, get_listen_host
from chanmesh.testing.launcher.polling import RETRY_INTERVAL_S
from chanmesh.testing.launcher.progress import ProgressCallback, ignore_progress
from chanmesh.testing.launcher.provisioning import provision_cluster

PEER_TIMEOUT_S = 120.0
PORT_TIMEOUT_S = 70.0
"""Longer than the 60 s for which a closed outgoing connection keeps its port."""


async def wait_for_port(stack: contextlib.ExitStack, host: str, port: int) -> None:
    """Reserve `port`, which an earlier run's process or any program's outgoing connection may still hold."""
    deadline, listen_host = time.monotonic() + PORT_TIMEOUT_S, get_listen_host(host)
    with translate_bind_errors(format_address(listen_host, port)):
        while True:
            try:
                reserve_port(stack, listen_host, port)
                return
            except OSError as error:
                if error.errno != errno.EADDRINUSE or time.monotonic() >= deadline:
                    raise
            await asyncio.sleep(1)


class HostGroup(NamedTuple):
    hosts: Sequence[str]
    port: int
    """The first host serves the bundles on this port. The processes of every host use the following ones."""
    plan_id: str
    """A digest of the list of runs, so that hosts with different arguments do not cooperate."""


class SourceMachine(Machine):
    """Runs the agents and coordinators from the package directory `source`, if there is one."""

    def __init__(self, directory: Path, source: str | None) -> None:
        super().__init__(directory)
        self._prefix = ["env", f"PYTHONPATH={source}"] if source else []
        self._reservations = contextlib.ExitStack()

    async def start(
        self, on_progress: ProgressCallback = ignore_progress, saves_documents: bool = True
    ) -> None:
        """Reserve every port first, so that no process's connection takes that of a later process."""
        for process in self.processes.values():
            for port in filter(None, (process.port, process.api_port, self.get_replica_port(process))):
                await wait_for_port(self._reservations, process.host, port)
        await super().start(on_progress, saves_documents)

    async def stop(self, grace_s: float = STOP_GRACE_S) -> None:
        with self._reservations:
            await super().stop(grace_s)

    def build_command(self, name: str) -> list[str]:
        return [*self._prefix, *super().build_command(name)]


class RunState:
    def __init__(self) -> None:
        self.bundle_directories: dict[int, Path] = {}
        self.is_provisioned, self.has_ended = asyncio.Event(), asyncio.Event()
        self.stopped_hosts: asyncio.Queue[str] = asyncio.Queue()
        """For each host that has stopped, its error message or an empty string."""


class FirstHost:
    def __init__(self, group: HostGroup, options: ClusterOptions) -> None:
        self._group = group
        self._options = options
        self._runs: dict[int, RunState] = defaultdict(RunState)

    @contextlib.asynccontextmanager
    async def serve_bundles(self) -> AsyncIterator[None]:
        application, path = web.Application(), f"/{self._group.plan_id}/{{run}}/{{host}}"
        application.router.add_get(f"{path}/bundle", self._send_bundle)
        application.router.add_get(f"{path}/end", self._wait_for_end)
        application.router.add_put(f"{path}/stopped", self._record_stop)
        runner = web.AppRunner(application, shutdown_timeout=1)
        await runner.setup()
        try:
            if len(self._group.hosts) > 1:
                host, port = self._group.hosts[0], self._group.port
                with contextlib.ExitStack() as reservation:
                    await wait_for_port(reservation, host, port)
                    await web.TCPSite(runner, get_listen_host(host), port).start()
            yield
        finally:
            await runner.cleanup()

    @contextlib.asynccontextmanager
    async def open_cluster(
        self, run_index: int, documents: Sequence[Document], source: str | None, isolated: Sequence[str] = ()
    ) -> AsyncIterator[ClusterDriver]:
        """Yield the driver of a connected cluster. If a process exits, raise `ChanmeshError`.

        Each operator in `isolated` gets a process of its own in `self.machine`.
        """
        run, hosts = self._runs[run_index], self._group.hosts
        ports = {host: itertools.count(self._group.port + 1) for host in hosts}
        with contextlib.ExitStack() as stack:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="chanmesh-matrix-")))
            # The coordinator and the driver need two cores in all, not on each host.
            process_count = choose_process_count(
                math.ceil(len(documents) / len(hosts)),
                self._options.process_count,
                count_cores() + (len(hosts) > 1),
                get_open_file_limit(),
            )
            processes = plan_processes(
                documents,
                hosts,
                process_count,
                1,
                lambda host: (
                    reserve_loopback_port(stack) if list(hosts) == [LOOPBACK_HOST] else next(ports[host])
                ),
                [[operator] for operator in isolated],
                hosts[0],
            )
            access = provision_cluster(
                documents, processes, self._options, directory, directory.joinpath, writes_documents=False
            )
            run.bundle_directories = {hosts.index(each.host): directory / each.host for each in processes}
            run.is_provisioned.set()
            self.machine = machine = SourceMachine(directory / hosts[0], source)
            errors: list[str] = []

            async def watch_hosts() -> None:
                for _ in hosts[1:]:
                    if error := await run.stopped_hosts.get():
                        errors.append(error)

            async def raise_first_error() -> None:
                while not errors:
                    machine.table.check_processes()
                    await asyncio.sleep(RETRY_INTERVAL_S)
                raise ChanmeshError(errors[0])

            watching = asyncio.create_task(watch_hosts())
            try:
                async with ClusterDriver(access, documents=documents) as driver, asyncio.TaskGroup() as tasks:
                    supervision = tasks.create_task(raise_first_error())
                    await machine.start(saves_documents=False)
                    await driver.wait_until_ready()
                    yield driver
                    supervision.cancel()
            except* ChanmeshError as group:
                raise group.exceptions[0] from None
            finally:
                run.has_ended.set()
                await machine.stop(grace_s=0)
                await asyncio.wait([watching], timeout=PEER_TIMEOUT_S)

    async def _send_bundle(self, request: web.Request) -> web.Response:
        run = self._runs[int(request.match_info["run"])]
        await run.is_provisioned.wait()
        if (directory := run.bundle_directories.get(int(request.match_info["host"]))) is None:
            return web.Response()
        # The tarfile module needs 20 s for the 80,000 files of 20,000 operators.
        command = ["tar", "-C", str(directory), "-cf", "-", "."]
        return web.Response(body=await asyncio.to_thread(subprocess.check_output, command))

    async def _wait_for_end(self, request: web.Request) -> web.Response:
        await self._runs[int(request.match_info["run"])].has_ended.wait()
        return web.Response()

    async def _record_stop(self, request: web.Request) -> web.Response:
        self._runs[int(request.match_info["run"])].stopped_hosts.put_nowait(await request.text())
        return web.Response()


async def host_runs(group: HostGroup, host_index: int, sources: Sequence[str | None]) -> None:
    """On a host other than the first: run this host's processes of each run, whose source is in `sources`."""
    base_url = f"http://{format_address(group.hosts[0], group.port)}/{group.plan_id}"

    async def send_request(method: str, url: str, body: str | None = None) -> bytes:
        async with aiohttp.request(method, url, data=body, timeout=aiohttp.ClientTimeout()) as response:
            if response.status != 200:
                raise ChanmeshError(f"{url}: status {response.status}; give every host the same arguments")
            return await response.read()

    async def fetch_bundle(url: str) -> bytes:
        for _ in range(round(PEER_TIMEOUT_S / RETRY_INTERVAL_S)):
            with contextlib.suppress(aiohttp.ClientConnectorError):
                return await send_request("GET", url)
            await asyncio.sleep(RETRY_INTERVAL_S)
        raise ChanmeshError(f"{url}: no connection within {PEER_TIMEOUT_S:g} s")

    async def run_bundle(archive: bytes, source: str | None, end: asyncio.Task[bytes]) -> None:
        with tempfile.TemporaryDirectory(prefix="chanmesh-matrix-") as directory:
            subprocess.run(["tar", "-C", directory, "-xf", "-"], input=archive, check=True)
            machine = SourceMachine(Path(directory), source)
            starting = asyncio.create_task(machine.start(saves_documents=False))
            try:
                await machine.supervise(asyncio.shield(end))
            finally:
                starting.cancel()
                await asyncio.gather(starting, return_exceptions=True)
                await machine.stop(grace_s=0)

    for run_index, source in enumerate(sources):
        url, message = f"{base_url}/{run_index}/{host_index}", ""
        archive = await fetch_bundle(f"{url}/bundle")
        end = asyncio.create_task(send_request("GET", f"{url}/end"))
        try:
            await (run_bundle(archive, source, end) if archive else end)
        except ChanmeshError as error:
            message = f"{group.hosts[host_index]}: {error}"
        finally:
            end.cancel()
        await send_request("PUT", f"{url}/stopped", message)
