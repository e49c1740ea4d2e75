"""A local chanmesh cluster of separate processes, driven only through the documented commands and HTTP APIs.

CHANMESH names the executable. CHANMESH_TEST_PORTS=FIRST-LAST optionally restricts the loopback ports.
"""

import asyncio
import contextlib
import ctypes
import itertools
import json
import os
import random
import resource
import signal
import socket
import subprocess
import threading
import time
from collections import namedtuple
from pathlib import Path

HOST = "127.0.0.1"
PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None)
Response = namedtuple("Response", "status body etag")
NO_RESPONSE = Response(0, None, None)


class HarnessError(Exception):
    """A precondition of a test failed, so the test has no result."""


async def read_http_response(reader):
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").lower().split("\r\n")
    headers = dict(line.split(": ", 1) for line in lines if line)
    return (
        int(status_line.split()[1]),
        headers,
        await reader.readexactly(int(headers.get("content-length", 0))),
    )


async def wait_until(get_value, description, timeout_s=60, interval_s=0.1):
    """Return the first true result of the coroutine function `get_value`."""
    deadline = time.monotonic() + timeout_s
    while not (value := await get_value()):
        if time.monotonic() > deadline:
            raise HarnessError(f"timeout of {timeout_s} s while waiting for: {description}")
        await asyncio.sleep(interval_s)
    return value


class Process:
    """A child process with a pool of keep-alive connections to its HTTP API."""

    def __init__(self, name, directory, port, api_port):
        self.name, self.directory, self.port, self.api_port = name, directory, port, api_port
        self.log_path = directory.with_suffix(".log")
        self.command, self.child, self.connections, self.operators = [], None, [], []
        self.fault_lock = asyncio.Lock()

    def start(self):
        """The log goes through a pipe, so that RLIMIT_FSIZE does not apply to it."""
        self.child = subprocess.Popen(
            list(map(str, self.command)),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            start_new_session=True,
            preexec_fn=lambda: LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL),
        )
        threading.Thread(target=self._copy_log, args=(self.child.stdout,), daemon=True).start()

    def _copy_log(self, pipe):
        with contextlib.suppress(OSError), pipe, self.log_path.open("ab", buffering=0) as log_file:
            for line in pipe:
                log_file.write(line)

    def kill(self):
        child, self.child = self.child, None
        if child:
            child.kill()
            child.wait()
        while self.connections:
            self.connections.pop()[1].close()

    async def terminate(self, timeout_s=30):
        """Send SIGTERM. Return the exit status, or None if the process outlived `timeout_s`."""
        child, self.child = self.child, None
        child.terminate()
        deadline = time.monotonic() + timeout_s
        try:
            while child.poll() is None and time.monotonic() < deadline:
                await asyncio.sleep(0.05)
            return child.poll()
        finally:
            self.child = child
            self.kill()

    def send_signal(self, signal_number):
        if self.child:
            self.child.send_signal(signal_number)

    def set_disk_full(self, is_full):
        """Make every file write of this process fail, with RLIMIT_FSIZE."""
        if self.child:
            limit = 1 if is_full else resource.RLIM_INFINITY
            resource.prlimit(self.child.pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))

    def encode_request(self, method, path, token, body=b"", headers=None):
        head = (
            f"{method} {path} HTTP/1.1\r\nHost: {HOST}:{self.api_port}\r\nAuthorization: Bearer {token}\r\n"
        )
        head += "".join(f"{name}: {value}\r\n" for name, value in (headers or {}).items())
        return f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body

    async def send_request(self, method, path, token, body=None, headers=None, timeout_s=20):
        """Return the response, or NO_RESPONSE after a connection error or `timeout_s`."""
        body, writer = b"" if body is None else json.dumps(body).encode(), None
        try:
            async with asyncio.timeout(timeout_s):
                while self.connections and self.connections[-1][0].at_eof():
                    self.connections.pop()[1].close()
                reader, writer = (
                    self.connections.pop()
                    if self.connections
                    else await asyncio.open_connection(HOST, self.api_port)
                )
                writer.write(self.encode_request(method, path, token, body, headers))
                status, reply_headers, content = await read_http_response(reader)
            if reply_headers.get("connection") != "close" and status in (200, 404):
                self.connections.append((reader, writer))
                writer = None
        except (OSError, asyncio.IncompleteReadError):
            return NO_RESPONSE
        finally:
            if writer:
                writer.transport.abort()
        is_json = "json" in reply_headers.get("content-type", "")
        etag = reply_headers.get("etag")
        return Response(
            status,
            json.loads(content) if is_json else content.decode("latin-1"),
            etag and int(etag.strip('"')),
        )


class Proxies:
    """TCP proxies in front of the processes. A partition holds bytes, as TCP does under packet loss."""

    def __init__(self, processes):
        self.processes, self.servers, self.sources = processes, [], {}
        self.partitions = []
        """Each is a set of blocked (sender, receiver) process names."""
        self.delays_s = {}
        """The one-way delay for (sender, receiver)."""
        self.changed = asyncio.Event()

    def add_partition(self, pairs):
        self.partitions.append(pairs)
        return pairs

    def remove_partition(self, pairs):
        self.partitions.remove(pairs)
        changed, self.changed = self.changed, asyncio.Event()
        changed.set()

    def find_source(self, ports):
        """Return the name of the process that owns the connection `ports`: (source port, proxy port)."""
        if ports not in self.sources:
            owners = {}
            for process in self.processes.values():
                with contextlib.suppress(OSError):
                    for descriptor in (
                        list(os.scandir(f"/proc/{process.child.pid}/fd")) if process.child else ()
                    ):
                        with contextlib.suppress(OSError):
                            owners[os.readlink(descriptor)] = process.name
            for row in map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:]):
                if name := owners.get(f"socket:[{row[9]}]"):
                    self.sources[int(row[1][-4:], 16), int(row[2][-4:], 16)] = name
        return self.sources.setdefault(ports, None)

    async def start_proxy(self, process, proxy_port, target_port):
        async def forward_connection(reader, writer):
            ports = (writer.get_extra_info("peername")[1], proxy_port)
            self.sources.pop(ports, None)

            async def copy_bytes(source, destination, direction):
                def get_pair():
                    return (self.find_source(ports), process.name)[::direction]

                with contextlib.suppress(OSError), contextlib.closing(destination):
                    while True:
                        data = await source.read(1 << 16)
                        if self.delays_s and (delay_s := self.delays_s.get(get_pair())):
                            await asyncio.sleep(delay_s)
                        while any(get_pair() in pairs for pairs in self.partitions):
                            await self.changed.wait()
                        if not data:
                            return
                        destination.write(data)
                        await destination.drain()

            with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
                upstream_reader, upstream_writer = await asyncio.open_connection(HOST, target_port)
                await asyncio.gather(
                    copy_bytes(reader, upstream_writer, 1), copy_bytes(upstream_reader, writer, -1)
                )

        self.servers.append(await asyncio.start_server(forward_connection, HOST, proxy_port, backlog=1024))


class Cluster:
    def __init__(self, directory, executable=None):
        self.directory, self.executable = Path(directory), executable or os.environ["CHANMESH"]
        self.processes, self.operator_processes, self.tokens = {}, {}, {}
        self.coordinators, self.etcd_members, self.agents, self.reservations = [], [], [], []
        self.proxies = Proxies(self.processes)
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

    async def enrol_operators(self, process, operators, is_replacement=False):
        body = {"operators": operators, "is_replacement": is_replacement}

        async def create_invitations():
            response = await self.call_coordinator("POST", "/v1/invitations", body)
            return response.status == 200 and response.body

        invitations = await wait_until(create_invitations, f"invitations for {operators}")
        await asyncio.gather(
            *(
                self.run_command(
                    "join", each["token"], "--data-dir", process.directory / each["operator"], "--timeout", 90
                )
                for each in invitations
            )
        )

    async def start_agent(self, *operators, options=()):
        """Enrol `operators`, and start one agent process that hosts them."""
        process = self.add_process(f"agent-{operators[0]}")
        process.directory.mkdir(mode=0o700)
        process.operators, offset = list(operators), len(self.agents) % len(self.addresses)
        self.agents.append(process)
        process.command = [
            *self.build_command("agent", process),
            f"--advertise={await self.add_proxy(process, process.port)}",
            *options,
        ]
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
        for each in (*self.proxies.servers, *self.reservations):
            each.close()
