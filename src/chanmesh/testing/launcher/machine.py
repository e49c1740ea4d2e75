"""Runs the processes of one bundle, with the same commands that operators and the cooperative use."""

import asyncio
import dataclasses
import os
import signal
import sys
from collections.abc import Awaitable, Iterable
from ipaddress import ip_address
from pathlib import Path
from typing import TypeVar

from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.recovery_key import KEY_FILE
from chanmesh.errors import InputError
from chanmesh.net.connection import format_address, is_loopback_host
from chanmesh.testing import decision_log
from chanmesh.testing.launcher.driver import ClusterDriver
from chanmesh.testing.launcher.etcd import build_etcd_command
from chanmesh.testing.launcher.layout import ProcessRole, ProcessSpec
from chanmesh.testing.launcher.manifests import (
    BUNDLE_FILE,
    DOCUMENTS_FILE,
    ETCD_TLS_DIRECTORY,
    Access,
    Bundle,
    read_manifest,
)
from chanmesh.testing.launcher.processes import ProcessTable, ResourceUsage
from chanmesh.testing.launcher.progress import ProgressCallback, ignore_progress
from chanmesh.testing.launcher.provisioning import convert_to_etcd_member
from chanmesh.testing.stored_results import StoredResults, read_stored_results
from chanmesh.testing.workloads.files import read_scenario

T = TypeVar("T")

SUPERVISION_INTERVAL_S = 0.2
STOP_GRACE_S = 15.0
STUCK_DIRECTORY = "stuck"
"""If a bundle has this directory when its agents start, they run under `testing.stuck_disk`."""


def get_listen_host(host: str) -> str:
    """A machine often resolves its own name to loopback, so a name listens on all interfaces."""
    try:
        return str(ip_address(host))
    except ValueError:
        return "0.0.0.0"


def list_sqlite_paths(path: Path) -> list[Path]:
    return [path, Path(f"{path}-wal"), Path(f"{path}-shm")]


class Machine:
    """Process names are `agent-N`, `coordinator-N` and `etcd-N`."""

    def __init__(self, directory: Path, is_detached: bool = False) -> None:
        self.directory = directory.absolute()
        self.bundle = read_manifest(directory / BUNDLE_FILE, Bundle)
        self.processes = {process.name: process for process in self.bundle.processes}
        self.table = ProcessTable(self.directory, is_detached)
        self._processes_by_operator = {
            operator: process for process in self.bundle.processes for operator in process.operators
        }

    def list_names(self, role: ProcessRole) -> list[str]:
        return [name for name, process in self.processes.items() if process.role == role]

    def get_operator_process(self, operator: str) -> ProcessSpec:
        if operator not in self._processes_by_operator:
            raise InputError(f"operator {operator!r} is not in the cluster at {self.directory}")
        return self._processes_by_operator[operator]

    def get_operator_directory(self, operator: str) -> Path:
        return self.directory / self.get_operator_process(operator).name / operator

    def list_store_paths(self, operator: str) -> list[Path]:
        return list_sqlite_paths(OperatorDirectory(self.get_operator_directory(operator)).store_path)

    def get_recovery_key_path(self, operator: str) -> Path:
        return self.get_operator_directory(operator) / KEY_FILE

    def read_stored_results(self, operator: str, epochs: Iterable[int]) -> StoredResults:
        return read_stored_results(self.list_store_paths(operator)[0], operator, epochs)

    def is_running(self, name: str) -> bool:
        return self.table.find_process(name) is not None

    def get_replica_port(self, process: ProcessSpec) -> int | None:
        """Return None unless a free port would be outside the range that the hosts open to each other."""
        if process.role != "coordinator" or is_loopback_host(get_listen_host(process.host)):
            return None
        last_port = max(other.api_port for other in self.processes.values())
        return last_port + 1 + self.list_names("coordinator").index(process.name)

    def build_command(self, name: str) -> list[str]:
        process, options = self.processes[name], self.bundle.options
        directory = self.directory / name
        members = [convert_to_etcd_member(member) for member in self.bundle.etcd_members]
        if process.role == "etcd":
            member = convert_to_etcd_member(process)
            return build_etcd_command(member, members, directory / "data", directory / ETCD_TLS_DIRECTORY)
        can_hang = process.role == "agent" and (self.directory / STUCK_DIRECTORY).is_dir()
        module = "chanmesh.testing.stuck_disk" if can_hang else "chanmesh"
        if process.role == "coordinator" and (self.directory / decision_log.DECISION_DIRECTORY).is_dir():
            module = decision_log.__name__
        command = [sys.executable, "-m", module, process.role, f"--data-dir={directory}"]
        listen_host = get_listen_host(process.host)
        command += [f"--listen={format_address(listen_host, process.port)}", f"--advertise={process.address}"]
        command += [f"--api-listen={format_address(listen_host, process.api_port)}"]
        command += [] if is_loopback_host(listen_host) else ["--insecure-api"]
        if process.role == "coordinator":
            if replica_port := self.get_replica_port(process):
                command += [f"--replica-port={replica_port}"]
            command += ["--no-nightly", *(f"--etcd={member.client_url}" for member in members)]
            return command + ([f"--etcd-tls-dir={directory / ETCD_TLS_DIRECTORY}"] if members else [])
        conditions = dataclasses.asdict(options.conditions)
        command += [f"--{field.replace('_', '-')}={value}" for field, value in conditions.items() if value]
        return command + ([] if options.search == "default" else [f"--search={options.search}"])

    def start_process(self, name: str) -> None:
        """Start a process that is not running, on its data directory and ports."""
        # The caller's settings for its own operator or coordinator must not configure the cluster.
        environment = {
            variable: value
            for variable, value in os.environ.items()
            if not variable.startswith(("CHANMESH_", "ETCD_")) or variable.startswith("CHANMESH_LOG_")
        }
        self.table.start_process(name, self.build_command(name), environment)

    async def kill_process(self, name: str) -> None:
        """Send SIGKILL and wait for the exit."""
        await self.table.stop_processes([name], grace_s=0)

    async def stop_process(self, name: str) -> None:
        """Send SIGTERM and wait for the exit."""
        await self.table.stop_processes([name], STOP_GRACE_S)

    async def restart_process(self, name: str, downtime_s: float = 0) -> None:
        """Send SIGKILL, and start the process again after `downtime_s`."""
        await self.kill_process(name)
        await asyncio.sleep(downtime_s)
        self.start_process(name)

    def pause_process(self, name: str) -> None:
        self.table.send_signal(name, signal.SIGSTOP)

    def resume_process(self, name: str) -> None:
        self.table.send_signal(name, signal.SIGCONT)

    def measure_usage(self) -> dict[str, ResourceUsage]:
        return self.table.measure_usage(self.processes)

    async def start(
        self, on_progress: ProgressCallback = ignore_progress, saves_documents: bool = True
    ) -> None:
        """Start what is not running, and wait until every agent is connected and has saved its document."""
        for role in ("etcd", "coordinator", "agent"):
            for name in self.list_names(role):
                if not self.is_running(name):
                    self.start_process(name)
        await self.supervise(self._wait_for_agents(on_progress, saves_documents))

    async def stop(self, grace_s: float = STOP_GRACE_S) -> None:
        try:
            for role in ("agent", "coordinator", "etcd"):
                # The last etcd member would wait in vain for a successor, and etcd is crash-safe.
                await self.table.stop_processes(self.list_names(role), 0 if role == "etcd" else grace_s)
        finally:
            self.table.close()

    async def supervise(self, operation: Awaitable[T]) -> T:
        """Run `operation`, but raise `ChanmeshError` with the log as soon as a process exits by itself."""
        task = asyncio.ensure_future(operation)
        try:
            while not task.done():
                self.table.check_processes()
                await asyncio.wait([task], timeout=SUPERVISION_INTERVAL_S)
            return task.result()
        finally:
            if task.cancel():
                await asyncio.gather(task, return_exceptions=True)

    async def _wait_for_agents(self, on_progress: ProgressCallback, saves_documents: bool) -> None:
        path = self.directory / DOCUMENTS_FILE
        async with ClusterDriver(self.read_access(), on_progress) as driver:
            documents = read_scenario(path) if saves_documents and path.exists() else []
            await driver.wait_until_ready()
            await driver.load_documents(documents)
        if saves_documents:
            path.unlink(missing_ok=True)

    def read_access(self) -> Access:
        """Return the access to this machine's agents."""
        directories = {name: self.get_operator_directory(name) for name in self._processes_by_operator}
        tokens = {name: OperatorDirectory(path).read_token() for name, path in directories.items()}
        return Access(self.bundle.processes, tokens, "")
