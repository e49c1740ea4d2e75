"""Certificates and command lines for an etcd cluster with mutual TLS, and a local cluster for tests."""

import asyncio
import shutil
import socket
import subprocess
import sys
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from chanmesh.coordinator.registry.etcd_certificates import create_etcd_certificates
from chanmesh.coordinator.registry.etcd_gateway import EtcdGateway
from chanmesh.errors import ChanmeshError
from chanmesh.net.connection import format_address
from chanmesh.net.pki import AUTHORITY_FILE


@dataclass(frozen=True, slots=True)
class EtcdMember:
    name: str
    host: str
    """An IP address, or a DNS name. With a name, the member listens on all interfaces."""
    client_port: int
    peer_port: int

    @property
    def client_url(self) -> str:
        return f"https://{format_address(self.host, self.client_port)}"

    @property
    def peer_url(self) -> str:
        return f"https://{format_address(self.host, self.peer_port)}"


def write_etcd_certificates(tls_directory: Path, members: Sequence[EtcdMember]) -> None:
    """Write the files for all members, and for the coordinators' `--etcd-tls-dir`."""
    create_etcd_certificates(tls_directory, {member.name: [member.host] for member in members})


def build_etcd_command(
    member: EtcdMember, members: Sequence[EtcdMember], data_directory: Path, tls_directory: Path
) -> list[str]:
    """Return the command that starts `member`, or restarts it on its data directory."""
    executable = shutil.which("etcd")
    if executable is None:
        raise ChanmeshError("etcd is not on PATH; install Debian's etcd-server or conda-forge's etcd")
    # etcd binds only to IP addresses.
    is_ip_address = ":" in member.host or member.host.replace(".", "").isdigit()
    listen_host = member.host if is_ip_address else "0.0.0.0"
    identity_path, ca_path = tls_directory / f"{member.name}.pem", tls_directory / AUTHORITY_FILE
    options = {
        "name": member.name,
        "data-dir": data_directory,
        "listen-client-urls": f"https://{format_address(listen_host, member.client_port)}",
        "advertise-client-urls": member.client_url,
        "listen-peer-urls": f"https://{format_address(listen_host, member.peer_port)}",
        "initial-advertise-peer-urls": member.peer_url,
        "initial-cluster": ",".join(f"{peer.name}={peer.peer_url}" for peer in members),
        "pre-vote": "true",
        "logger": "zap",
        # At "warn", etcd 3.4 logs a line for every gateway request.
        "log-level": "error",
    }
    for prefix in ("", "peer-"):
        options |= {
            f"{prefix}cert-file": identity_path,
            f"{prefix}key-file": identity_path,
            f"{prefix}trusted-ca-file": ca_path,
            f"{prefix}client-cert-auth": "true",
        }
    return [executable, *(f"--{name}={value}" for name, value in options.items())]


def reserve_port(stack: ExitStack, host: str, port: int) -> int:
    """Keep a port until `stack` closes. On Linux, a server with SO_REUSEADDR can still listen on it."""
    reservation = stack.enter_context(socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind((host, port))
    bound_port: int = reservation.getsockname()[1]
    if sys.platform != "linux":
        reservation.close()
    return bound_port


def reserve_loopback_port(stack: ExitStack) -> int:
    return reserve_port(stack, "127.0.0.1", 0)


class LocalEtcdCluster:
    """etcd members on loopback ports. Call `start`, `await wait_until_ready()` and finally `stop`."""

    def __init__(self, directory: Path, member_count: int = 3) -> None:
        self._reservations = ExitStack()
        ports = [reserve_loopback_port(self._reservations) for _ in range(2 * member_count)]
        self.members = [
            EtcdMember(f"etcd{index}", "127.0.0.1", ports[2 * index], ports[2 * index + 1])
            for index in range(member_count)
        ]
        self.urls = [member.client_url for member in self.members]
        self.tls_directory = directory / "tls"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self._directory = directory
        write_etcd_certificates(self.tls_directory, self.members)

    def start(self) -> None:
        for index in range(len(self.members)):
            self.start_member(index)

    def start_member(self, index: int) -> None:
        member = self.members[index]
        command = build_etcd_command(member, self.members, self._directory / member.name, self.tls_directory)
        with (self._directory / f"{member.name}.log").open("ab") as log_file:
            self.processes[index] = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def kill_member(self, index: int) -> None:
        process = self.processes.pop(index)
        process.kill()
        process.wait()

    async def wait_until_ready(self, timeout_s: float = 60.0) -> None:
        gateway = EtcdGateway(self.urls, self.tls_directory)
        try:
            deadline = asyncio.get_running_loop().time() + timeout_s
            await gateway.call_until(deadline, "kv/range", {"key": "AA=="})
        finally:
            await gateway.close()

    def stop(self) -> None:
        for index in list(self.processes):
            self.kill_member(index)
        self._reservations.close()
