"""A host process: the agents of one or many operators, with their mesh, coordinator session and HTTP API."""

import asyncio
import contextlib
import logging
import os
from collections import Counter
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from aiohttp import web

from chanmesh.agent.api import create_application
from chanmesh.agent.commit_pool import CommitPool
from chanmesh.agent.directory import (
    Endpoints,
    OperatorDirectory,
    find_operator_directories,
    list_repairable_directories,
)
from chanmesh.agent.mirror.disk import MirrorDisk
from chanmesh.agent.mirror.restoring import MirroredDirectory
from chanmesh.agent.mirror.sync import Mirror
from chanmesh.agent.runner import AgentRunner, Runtime
from chanmesh.agent.scheduler import Scheduler
from chanmesh.agent.service import AgentService
from chanmesh.agent.store import Store
from chanmesh.agent.store_setup import open_store
from chanmesh.control_client.client import ControlClient
from chanmesh.control_protocol.band_plan_file import read_versioned_plan
from chanmesh.control_protocol.policy import Policy
from chanmesh.control_protocol.wire import DirectoryEntry
from chanmesh.core.options import AgentOptions
from chanmesh.errors import ChanmeshError
from chanmesh.model.connectivity import Connectivity
from chanmesh.net import pki
from chanmesh.net.connection import translate_bind_errors
from chanmesh.net.http_server import start_http_server
from chanmesh.net.mesh import Mesh
from chanmesh.net.mesh_options import MeshOptions
from chanmesh.net.relay.client import Relay
from chanmesh.wire.control import AgentMessage, LeaderMessage, Presence

logger = logging.getLogger(__name__)

_ENDPOINTS_RETRY_S = 2.0


@dataclass(frozen=True, slots=True)
class HostSettings:
    data_directory: Path
    """One operator's directory, or the parent of many."""
    listen: str = "127.0.0.1:0"
    advertise: str | None = None
    api_listen: str = "127.0.0.1:0"
    coordinators: tuple[str, ...] = ()
    """The coordinators' addresses, in order of preference. If empty, those in the data directory apply."""
    agent: AgentOptions = field(default_factory=AgentOptions)
    mesh: MeshOptions = field(default_factory=MeshOptions)
    mirror_directory: Path | None = None


class Host:
    """Connects the runners to the mesh and to the coordinator. Use it as an asynchronous context manager."""

    def __init__(self, settings: HostSettings) -> None:
        self.runners: dict[str, AgentRunner] = {}
        self.services: dict[str, AgentService] = {}
        self._settings = settings
        self._resources = contextlib.AsyncExitStack()
        self._endpoints_retry: asyncio.TimerHandle | None = None
        self._readmissions: dict[str, asyncio.Task[None]] = {}

    async def __aenter__(self) -> "Host":
        try:
            await self._start()
        except BaseException:
            await self._resources.aclose()
            raise
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self._resources.aclose()

    @property
    def policy(self) -> Policy | None:
        """The cooperative's latest, once a coordinator has sent it."""
        return self._control.policy

    def get_connectivity(self, operator: str) -> Connectivity:
        """Return the coordinator's state for `operator`, without the costly paths to its neighbours."""
        return Connectivity(*self._control.get_state(operator))

    def get_metrics(self) -> dict[str, float]:
        """Return totals over the process. Names that end in `_count` or `_seconds` are counters."""
        totals: Counter[str] = self._mesh.get_metrics()
        totals.update(self._runtime.metrics)
        for runner in self.runners.values():
            totals.update(runner.counters)
        totals["agents"] = len(self.runners)
        totals["ready_agents"] = sum(service.is_ready for service in self.services.values())
        totals["refused_agents"] = len(self._control.rejections)
        totals["inbox_messages"] = sum(len(runner.inbox) for runner in self.runners.values())
        totals["run_queue_jobs"] = self._runtime.scheduler.queue_length
        return {
            name.replace("_microseconds", "_seconds"): total / 1e6
            if name.endswith("_microseconds")
            else total
            for name, total in totals.items()
        }

    # runner.Transport

    def send_peer(self, sender: str, receiver: str, payload: bytes) -> None:
        self._mesh.send(sender, receiver, payload)

    def send_datagram(self, sender: str, receivers: Sequence[str], payload: bytes) -> None:
        self._mesh.send_datagram(sender, receivers, payload)

    def send_control(self, operator: str, message: AgentMessage) -> None:
        self._control.send(operator, message)

    def announce_long_step(self) -> None:
        self._control.announce_long_step()

    def expedite_session(self, operator: str) -> None:
        self._control.expedite_session(operator)

    def watch_peers(self, operator: str, peers: Iterable[str]) -> None:
        self._mesh.watch(operator, peers)

    # mesh.MeshListener

    def on_peer_message(self, sender: str, receiver: str, payload: bytes) -> None:
        runner = self.runners.get(receiver)
        if runner is None:
            self._runtime.metrics["misrouted_message_count"] += 1
        else:
            runner.receive_peer(sender, payload)

    def on_presence_changed(self, operator: str, peer: str, presence: Presence) -> None:
        self.runners[operator].set_presence(peer, presence)

    def on_peer_reconnected(self, operator: str, peer: str) -> None:
        self.runners[operator].on_peer_reconnected(peer)

    def on_peer_transfer(self, operator: str, peer: str) -> None:
        self.runners[operator].on_peer_transfer(peer)

    def watch_directory(self, names: list[str]) -> None:
        self._control.watch(names)

    def request_connection(self, peer: str) -> None:
        self._control.request_connection(peer)

    def list_relays(self) -> list[Relay]:
        return self._control.list_relays()

    # client.ControlListener

    def get_applied_epoch(self, operator: str) -> int:
        return self.runners[operator].last_applied_epoch

    def on_reconnected(self) -> None:
        self._mesh.retry_unreachable_hosts()

    def on_session_opened(self, operator: str) -> None:
        self.runners[operator].on_control_connected()
        self.services[operator].refresh_mirror()  # A session also opens after a renewal, and after a `join`.
        if operator not in self._readmissions and (service := self.services[operator]).was_removed:
            self._readmissions[operator] = asyncio.create_task(service.clear_removal())

    def on_session_lost(self, operator: str) -> None:
        self.runners[operator].on_control_lost()
        if (task := self._readmissions.pop(operator, None)) is not None:
            task.cancel()

    def on_key_replaced(self, operator: str) -> None:
        self.runners[operator].on_key_replaced()

    def on_leader_message(self, operator: str, message: LeaderMessage) -> None:
        self.runners[operator].receive_control(message)

    def on_directory_changed(self, changes: dict[str, DirectoryEntry]) -> None:
        for peer, entry in changes.items():
            self._mesh.update_entry(peer, entry.address, entry.host_id, entry.presence)

    def on_connection_requested(self, peer: str) -> None:
        self._mesh.handle_connection_request(peer)

    def on_policy_changed(self, policy: Policy) -> None:
        for runner in self.runners.values():
            runner.set_band_plan(policy.band_plan)

    def on_revocations_changed(self) -> None:
        self._mesh.disconnect_revoked_hosts()

    def on_identity_changed(self) -> None:
        self._mesh.reconnect_all()

    async def _start(self) -> None:
        settings, resources = self._settings, self._resources
        mirrored = await self._repair_directories()
        directories = find_operator_directories(settings.data_directory)
        credentials = [pki.Credentials.load(directory.path) for directory in directories]
        self._control = control = ControlClient(credentials, self, settings.coordinators)
        scheduler, metrics = Scheduler(), Counter[str]()
        commit_pool = resources.enter_context(contextlib.closing(CommitPool(scheduler, metrics)))
        self._runtime = Runtime(self, scheduler, commit_pool, settings.agent, metrics)
        self._mesh = Mesh(control.identity, control.revocations, self, settings.mesh)
        resources.callback(self._mesh.close)
        resources.push_async_callback(self._close_runners)
        await self._start_runners(credentials, mirrored)
        with translate_bind_errors(settings.listen):
            peer_address = await self._mesh.listen(settings.listen)
        api_address = await self._start_api()
        self.endpoints = Endpoints(api_address, settings.advertise or peer_address, os.getpid())
        self._write_endpoints({OperatorDirectory(settings.data_directory), *directories})
        resources.callback(self._cancel_endpoints_retry)
        control.start(self.endpoints.peer_address)
        resources.push_async_callback(control.close)
        # Closing the runners first ends long polls, which the API's shutdown would wait for.
        resources.push_async_callback(self._close_runners)

    def _write_endpoints(self, directories: set[OperatorDirectory]) -> None:
        """Commands cannot find this process without the file, so a failed write is repeated."""
        for directory in list(directories):
            try:
                directory.write_endpoints(self.endpoints)
            except OSError as error:
                if self._endpoints_retry is None:
                    logger.error("cannot write the endpoints file", extra={"error": str(error)})
            else:
                directories.remove(directory)
        if directories:
            loop = asyncio.get_running_loop()
            self._endpoints_retry = loop.call_later(_ENDPOINTS_RETRY_S, self._write_endpoints, directories)

    def _cancel_endpoints_retry(self) -> None:
        if self._endpoints_retry is not None:
            self._endpoints_retry.cancel()

    async def _repair_directories(self) -> dict[Path, MirroredDirectory]:
        """Return each data directory that has a mirror, once nothing in it is worse than the mirror's."""
        settings = self._settings
        if settings.mirror_directory is None:
            return {}
        disk = MirrorDisk(settings.mirror_directory, settings.data_directory)
        self._resources.callback(disk.close)
        directories = list_repairable_directories(settings.data_directory)
        mirrored = {directory.path: MirroredDirectory(directory, disk) for directory in directories}
        for directory in mirrored.values():
            await asyncio.to_thread(directory.repair_files)
        return mirrored

    async def _start_runners(
        self, credentials: list[pki.Credentials], mirrored: dict[Path, MirroredDirectory]
    ) -> None:
        """Every store that opened gets a runner, which closes it if another one failed."""
        loop = asyncio.get_running_loop()
        # Several threads would contend for the GIL at each system call, and take four times the CPU time.
        with ThreadPoolExecutor(1) as executor:
            openings = [
                loop.run_in_executor(executor, _open_files, entry, mirrored.get(entry.directory))
                for entry in credentials
            ]
            results = await asyncio.gather(*openings, return_exceptions=True)
        errors = [result for result in results if isinstance(result, BaseException)]
        for entry, result in zip(credentials, results, strict=True):
            if not isinstance(result, BaseException):
                store, token, mirror = result
                runner = AgentRunner(entry.operator, store, self._runtime, mirror)
                self.runners[entry.operator] = runner
                with contextlib.suppress(ChanmeshError):  # The coordinator replaces a damaged copy.
                    runner.set_band_plan(read_versioned_plan(entry.directory))
                self.services[entry.operator] = AgentService(
                    runner,
                    token,
                    entry.directory,
                    partial(self.get_connectivity, entry.operator),
                    partial(self._mesh.describe_paths, entry.operator),
                )
        if errors:
            raise errors[0]

    async def _close_runners(self) -> None:
        await asyncio.gather(*(runner.close() for runner in self.runners.values()))

    async def _start_api(self) -> str:
        application = create_application(self.services, self.get_metrics)
        runner = web.AppRunner(
            application, access_log=None, auto_decompress=False, handler_cancellation=True, shutdown_timeout=2
        )
        return await start_http_server(runner, self._settings.api_listen, self._resources)


def _open_files(
    credentials: pki.Credentials, mirrored: MirroredDirectory | None
) -> tuple[Store, str, Mirror | None]:
    directory = OperatorDirectory(credentials.directory)
    try:
        directory.path.chmod(0o700)
        token = directory.create_token()
    except OSError as error:
        raise ChanmeshError(f"{directory.path}: {error}") from error
    if mirrored is None:
        return open_store(directory, credentials.operator)[0], token, None
    store, mirror = mirrored.open_store(credentials.operator)
    return store, token, mirror
