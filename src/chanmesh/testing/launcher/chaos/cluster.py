"""A local cluster whose processes can be partitioned, and whose disks can fill, hang or be replaced."""

import asyncio
import contextlib
import shutil
import subprocess
import sys
from collections.abc import Iterator, Sequence
from functools import cached_property
from pathlib import Path
from typing import Literal, Self

import psutil

from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.errors import ChanmeshError
from chanmesh.testing import decision_log
from chanmesh.testing.decision_log import DECISION_DIRECTORY
from chanmesh.testing.history.format import Decision
from chanmesh.testing.launcher.chaos.relays import RelayProcess, Route
from chanmesh.testing.launcher.local import LocalCluster
from chanmesh.testing.launcher.machine import STUCK_DIRECTORY, list_sqlite_paths


class ChaosCluster(LocalCluster):
    """A relay listens on each advertised port. Only the HTTP APIs, which the clients use, are direct."""

    @cached_property
    def relays(self) -> RelayProcess:
        return RelayProcess()

    @cached_property
    def routes(self) -> list[Route]:
        return [
            Route(name, process.host, port, self._reserve_port(process.host))
            for name, process in self.processes.items()
            for port in ((process.port, process.api_port) if process.role == "etcd" else (process.port,))
        ]

    async def __aenter__(self) -> Self:
        (self.directory / STUCK_DIRECTORY).mkdir()
        (self.directory / DECISION_DIRECTORY).mkdir()
        await self.relays.start(self.routes)
        return await super().__aenter__()

    async def __aexit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        try:
            await super().__aexit__(exception_type, *details)
        finally:
            await self.relays.stop()

    def build_command(self, name: str) -> list[str]:
        ports = {
            str(route.advertised_port): route.listen_port for route in self.routes if route.process == name
        }
        command = []
        for argument in super().build_command(name):
            if argument.startswith("--listen"):
                prefix, _, port = argument.rpartition(":")
                argument = f"{prefix}:{ports[port]}"
            command.append(argument)
        return command

    def read_decisions(self) -> Iterator[Decision]:
        return decision_log.read_decisions(self.directory / DECISION_DIRECTORY)

    @contextlib.contextmanager
    def fill_disk(self, name: str) -> Iterator[None]:
        """Set the file size limit of process `name` to 0, so that every write to a file fails. Linux only."""
        process = self.table.find_process(name)
        assert process is not None
        limits = process.rlimit(psutil.RLIMIT_FSIZE)
        process.rlimit(psutil.RLIMIT_FSIZE, (0, limits[1]))
        yield
        process.rlimit(psutil.RLIMIT_FSIZE, limits)

    @contextlib.contextmanager
    def block_commits(self, operators: Sequence[str]) -> Iterator[None]:
        paths = [self.directory / STUCK_DIRECTORY / operator for operator in operators]
        for path in paths:
            path.touch()
        yield
        for path in paths:
            path.unlink()

    def list_registry_processes(self) -> list[str]:
        return self.list_names("etcd") or self.list_names("coordinator")

    def list_registry_paths(self) -> list[Path]:
        if members := self.list_names("etcd"):
            return [self.directory / name / "data" for name in members]
        directory = CooperativeDirectory(self.directory / self.list_names("coordinator")[0])
        return list_sqlite_paths(directory.registry_path)

    async def run_backup_command(self, name: Literal["backup", "restore"], operators: Sequence[str]) -> None:
        """Run that command of `chanmesh` for each of `operators`. `restore` deletes the backup."""
        for operator in operators:
            path, directory = self.directory / f"{operator}.backup", self.get_operator_directory(operator)
            command = [sys.executable, "-m", "chanmesh", name, str(path), f"--data-dir={directory}"]
            process = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
            if process.returncode:
                raise ChanmeshError(f"`chanmesh {name}` failed for {operator}: {process.stderr}")
            if name == "restore":
                path.unlink()

    def list_exceptions(self) -> list[str]:
        """Return the logs that hold a traceback. No fault excuses one."""
        paths = (self.table.get_log_path(name) for name in self.processes)
        return [str(path) for path in paths if path.exists() and b"Traceback" in path.read_bytes()]


def get_snapshot_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.snapshot")


def take_snapshot(paths: Sequence[Path]) -> None:
    for path in paths:
        if path.is_dir():
            # etcd preallocates its next log file, and creates it again at start-up.
            shutil.copytree(path, get_snapshot_path(path), ignore=shutil.ignore_patterns("*.tmp"))
        elif path.exists():
            shutil.copy(path, get_snapshot_path(path))


def restore_snapshot(paths: Sequence[Path]) -> None:
    """Without a snapshot, this leaves an empty disk."""
    for path in paths:
        if path.is_dir():
            shutil.rmtree(path)
        path.unlink(missing_ok=True)
        if get_snapshot_path(path).exists():
            get_snapshot_path(path).rename(path)
