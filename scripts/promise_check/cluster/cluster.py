"""A local cluster, driven only through the documented commands and HTTP APIs.

CHANMESH names the executable. CHANMESH_TEST_PORTS=FIRST-LAST optionally restricts the loopback ports.
"""

import asyncio
import contextlib
import itertools
import json
import os
import random
import socket
import subprocess
import time
from pathlib import Path

from scripts.promise_check.cluster.processes import HOST, HarnessError, Process, wait_until
from scripts.promise_check.cluster.proxies import Proxies

REPEAT_SCRIPT = Path(__file__).with_name("repeat_command.py")


class Cluster:
    def __init__(self, directory, executable=None):
        self.directory, self.executable = Path(directory), executable or os.environ["CHANMESH"]
        self.processes, self.operator_processes, self.tokens = {}, {}, {}
        self.coordinators, self.etcd_members, self.agents, self.reservations = [], [], [], []
        self.proxies = Proxies(self.processes)
        self.servers = self.proxies.servers
        self.start_time = time.monotonic()
        self.command_slots = asyncio.Semaphore(4)
        self.ports = itertools.repeat(0)
        if port_range := os.environ.get("CHANMESH_TEST_PORTS"):
            first, last = map(int, port_range.split("-"))
            self.ports = iter(random.sample(range(first, last + 1), last + 1 - first))

    def get_time(self):
        return round(time.monotonic() - self.start_time, 6)

    def reserve_port(self):
        """Bind a port without listening, so that it stays reserved while its process is down."""
        for port in self.ports:
            reservation = socket.socket()
            try:
                reservation.bind((HOST, port))
            except OSError:
                reservation.close()
                continue
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            self.reservations.append(reservation)
            return reservation.getsockname()[1]
        raise HarnessError("no free port in CHANMESH_TEST_PORTS")

    async def add_proxy(self, process, target_port):
        await self.proxies.start_proxy(process, proxy_port := self.reserve_port(), target_port)
        return f"{HOST}:{proxy_port}"

    def add_process(self, name):
        self.processes[name] = Process(name, self.directory / name, self.reserve_port(), self.reserve_port())
        return self.processes[name]

    async def run_command(self, *arguments, check=True, executable=None):
        async with self.command_slots:
            command = [executable or self.executable, *map(str, arguments)]
            result = await asyncio.to_thread(
                subprocess.run, command, capture_output=True, text=True, stdin=subprocess.DEVNULL
            )
        if check and result.returncode:
            raise HarnessError(f"{arguments} exited with status {result.returncode}: {result.stderr[-500:]}")
        return result

    async def run_operator_command(self, operator, *arguments):
        """Run a command of the release that the agent of `operator` runs."""
        executable = self.operator_processes[operator].command[0]
        return await self.run_command(
            *arguments, "--data-dir", self.get_directory(operator), check=False, executable=executable
        )

    def get_directory(self, operator):
        return self.operator_processes[operator].directory / operator

    async def start_coordinators(self, replica_count=1):
        """One replica uses SQLite. More use three etcd members."""
        self.coordinators = [self.add_process(f"coordinator-{index}") for index in range(replica_count)]
        self.addresses = [await self.add_proxy(process, process.port) for process in self.coordinators]
        first = self.coordinators[0].directory
        await self.run_command(
            "cooperative", "init", "--data-dir", first, *(f"--address={each}" for each in self.addresses)
        )
        for process in self.coordinators[1:]:
            await self.run_command("cooperative", "add-replica", process.directory, "--data-dir", first)
        self.coordinator_token, self.etcd_options = (first / "api-token").read_text().strip(), []
        if replica_count > 1:
            members = self.etcd_members = [self.add_process(f"etcd-{index}") for index in range(3)]
            tls = self.directory / "etcd-tls"
            await self.run_command(
                "cooperative", "etcd-certificates", tls, *(f"{each.name}={HOST}" for each in members)
            )
            self.etcd_options = [f"--etcd-tls-dir={tls}"]
            for member in members:
                client_url, peer_url = f"https://{HOST}:{member.api_port}", f"https://{HOST}:{member.port}"
                member.command = [
                    "etcd",
                    f"--name={member.name}",
                    f"--data-dir={member.directory}",
                    "--pre-vote=true",
                    "--logger=zap",
                    "--log-level=error",
                    f"--listen-client-urls={client_url}",
                    f"--advertise-client-urls={client_url}",
                    f"--listen-peer-urls={peer_url}",
                    f"--initial-advertise-peer-urls={peer_url}",
                    "--initial-cluster="
                    + ",".join(f"{peer.name}=https://{HOST}:{peer.port}" for peer in members),
                ]
                for prefix in ("--", "--peer-"):
                    member.command += [
                        f"{prefix}cert-file={tls / member.name}.pem",
                        f"{prefix}key-file={tls / member.name}.pem",
                    ]
                    member.command += [
                        f"{prefix}trusted-ca-file={tls / 'ca.pem'}",
                        f"{prefix}client-cert-auth=true",
                    ]
                member.start()
                self.etcd_options.append(f"--etcd=https://{await self.add_proxy(member, member.api_port)}")
        for process, address in zip(self.coordinators, self.addresses, strict=False):
            process.command = [
                *self.build_command("coordinator", process),
                f"--advertise={address}",
                "--no-nightly",
                f"--replica-port={self.reserve_port()}",
                *self.etcd_options,
            ]
            process.start()
        await wait_until(self.get_status, "a leader")

    def build_command(self, role, process):
        return [
            self.executable,
            role,
            f"--data-dir={process.directory}",
            f"--listen={HOST}:{process.port}",
            f"--api-listen={HOST}:{process.api_port}",
        ]

    async def enrol_operators(self, process, operators, is_replacement=False, join_options=()):
        body = {"operators": operators, "is_replacement": is_replacement}

        async def create_invitations():
            response = await self.call_coordinator("POST", "/v1/invitations", body)
            return response.status == 200 and response.body

        invitations = await wait_until(create_invitations, f"invitations for {operators}")
        commands = [
            [
                "join",
                each["token"],
                f"--data-dir={process.directory / each['operator']}",
                "--timeout=90",
                *join_options,
            ]
            for each in invitations
        ]
        async with self.command_slots:
            result = await asyncio.to_thread(
                subprocess.run,
                [Path(self.executable).with_name("python"), "-P", REPEAT_SCRIPT, self.executable],
                input="\n".join(map(json.dumps, commands)),
                capture_output=True,
                text=True,
            )
        if result.returncode:
            raise HarnessError(f"join exited with status {result.returncode}: {result.stderr[-500:]}")

    async def start_agent(self, *operators, options=(), has_mirror=False, has_inbound_port=True):
        """Enrol `operators`, and start one agent process that hosts them."""
        process = self.add_process(f"agent-{operators[0]}")
        process.directory.mkdir(mode=0o700)
        process.operators, offset = list(operators), len(self.agents) % len(self.addresses)
        self.agents.append(process)
        # A reserved port refuses every connection.
        address = (
            await self.add_proxy(process, process.port)
            if has_inbound_port
            else f"{HOST}:{self.reserve_port()}"
        )
        process.command = [*self.build_command("agent", process), f"--advertise={address}", *options]
        if has_mirror:
            process.mirror_directory = self.directory / f"mirror-{operators[0]}"
            process.command.append(f"--mirror-dir={process.mirror_directory}")
        process.command += [
            f"--coordinator={each}" for each in self.addresses[offset:] + self.addresses[:offset]
        ]
        await self.enrol_operators(process, list(operators))
        process.start()
        for operator in operators:
            self.operator_processes[operator] = process
            await self.wait_for_session(operator)
        return process

    async def wait_for_session(self, operator, timeout_s=60):
        async def has_session():
            with contextlib.suppress(FileNotFoundError):
                self.tokens[operator] = (self.get_directory(operator) / "api-token").read_text().strip()
                return (await self.call_agent(operator, "GET", "/healthz")).status == 200

        await wait_until(has_session, f"a session of {operator}", timeout_s)

    async def call_agent(self, operator, method, path, body=None, headers=None, timeout_s=20):
        process, path = self.operator_processes[operator], f"/v1/operators/{operator}{path}"
        return await process.send_request(method, path, self.tokens[operator], body, headers, timeout_s)

    async def call_coordinator(self, method, path, body=None, timeout_s=3):
        """Return the first response of a replica that reaches a leader."""
        for process in self.coordinators:
            response = await process.send_request(
                method, path, self.coordinator_token, body, timeout_s=timeout_s
            )
            if response.status not in (0, 503):
                break
        return response

    async def get_status(self):
        response = await self.call_coordinator("GET", "/v1/status", timeout_s=1)
        return response.body if response.status == 200 else {}

    async def find_leader(self):
        for process in self.coordinators:
            response = await process.send_request("GET", "/healthz", "", timeout_s=0.5)
            if response.status == 200 and response.body["is_leader"]:
                return process
        return None

    async def get_json(self, operator, path="/assignment"):
        return (await self.call_agent(operator, "GET", path)).body

    def stop(self):
        for process in self.processes.values():
            process.kill()
        for each in (*self.servers, *self.reservations):
            each.close()
