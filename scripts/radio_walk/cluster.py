"""Starts a coordinator, agents and watchers as separate processes, and drives their public interfaces."""

import contextlib
import ctypes
import http.client
import json
import os
import shlex
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

HOST = "127.0.0.1"
PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None)
HOOK_PATH = Path(__file__).with_name("hook.py")


def wait_until(get_value, timeout_s=20, interval_s=0.05):
    """Return the first true result of `get_value`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return value or None


def require(value, description):
    if not value:
        raise RuntimeError(f"precondition failed: {description}")
    return value


class Process:
    def __init__(self, command):
        self.command, self.child, self.lines = [str(each) for each in command], None, []

    def start(self):
        self.child = subprocess.Popen(
            self.command,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            start_new_session=True,
            preexec_fn=lambda: LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL),
        )
        threading.Thread(target=self._collect_output, args=(self.child.stdout,), daemon=True).start()

    def _collect_output(self, stream):
        for line in stream:
            self.lines.append(line.rstrip("\n"))

    def kill(self, signal_number=signal.SIGKILL):
        """Send `signal_number` to the process group, and wait for its leader."""
        child, self.child = self.child, None
        if child and child.poll() is None:
            os.killpg(child.pid, signal_number)
        return child and child.wait()

    def send_signal(self, signal_number):
        if self.child:
            self.child.send_signal(signal_number)


class Proxy:
    """A TCP proxy to `target_port`. It forwards nothing while `is_open` is cleared."""

    def __init__(self, port, target_port):
        self.port, self.target_port, self.is_open = port, target_port, threading.Event()
        self.is_open.set()
        self.listener = socket.create_server((HOST, port))
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection((HOST, self.target_port))
            except OSError:
                client.close()
                continue
            for pair in ((client, server), (server, client)):
                threading.Thread(target=self._copy_bytes, args=pair, daemon=True).start()

    def _copy_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.is_open.wait()
                destination.sendall(data)
        self.is_open.wait()
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


class Cooperative:
    def __init__(self, product, directory):
        self.product, self.directory = product, directory
        self.processes, self.reservations = {}, []

    def start_coordinator(self):
        coordinator = self.add_process("coordinator", "coordinator", "--no-nightly")
        self.require_command("coordinator", "cooperative", "init", "--address", f"{HOST}:{coordinator.port}")
        self.start_processes("coordinator")

    def reserve_port(self):
        reservation = socket.socket()
        reservation.bind((HOST, 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.reservations.append(reservation)
        return reservation.getsockname()[1]

    def add_process(self, name, role, *options):
        port, api_port = self.reserve_port(), self.reserve_port()
        process = self.processes[name] = Process(
            [
                self.product,
                role,
                f"--data-dir={self.directory / name}",
                f"--listen={HOST}:{port}",
                f"--api-listen={HOST}:{api_port}",
                *options,
            ]
        )
        process.port, process.api_port = port, api_port
        return process

    def run_command(self, name, *arguments, timeout_s=120):
        """Run a command on the data directory of `name`, without a terminal."""
        command = [self.product, *map(str, arguments), "--data-dir", str(self.directory / name)]
        return subprocess.run(command, capture_output=True, text=True, input="", timeout=timeout_s)

    def require_command(self, name, *arguments, exit_codes=(0,)):
        result = self.run_command(name, *arguments)
        require(
            result.returncode in exit_codes, f"{arguments} exited with {result.returncode}: {result.stderr}"
        )
        return result.stdout

    def add_operators(self, *operators, options=()):
        invitations = self.require_command("coordinator", "cooperative", "invite", *operators)
        tokens = [line.split()[-1] for line in invitations.splitlines() if line.startswith("chanmesh join")]
        for operator, token in zip(operators, tokens, strict=True):
            self.add_process(operator, "agent", *options)
            self.require_command(operator, "join", token)
        self.start_processes(*operators)

    def add_proxied_operator(self, operator):
        """Start `operator` with a proxy between it and the coordinator, and return the proxy."""
        proxy = Proxy(self.reserve_port(), self.processes["coordinator"].port)
        self.add_operators(operator, options=[f"--coordinator={HOST}:{proxy.port}"])
        return proxy

    def start_processes(self, *names):
        for name in names:
            self.processes[name].start()
        for name in names:
            require(
                wait_until(lambda name=name: self.send_request(name, "GET", "/healthz")[0] == 200, 40),
                f"{name} is healthy: {self.processes[name].lines[-3:]}",
            )

    def start_watch(self, name, operator, hook_mode, options):
        """`hook_mode` is as in hook.py."""
        command = shlex.join([sys.executable, "-IS", str(HOOK_PATH), str(self.directory), hook_mode])
        watch = self.processes[name] = Process(
            [
                self.product,
                "watch",
                "--data-dir",
                self.directory / operator,
                f"--exec=exec {command}",
                *options,
            ]
        )
        watch.start()
        return watch

    def write_band_plan(self, channels, unit_hz=12_500):
        path = self.directory / f"plan-{'-'.join(map(str, channels))}.json"
        path.write_text(
            json.dumps({"unit_hz": unit_hz, "bands": [{"first": each, "last": each} for each in channels]})
        )
        return path

    def close(self):
        for process in self.processes.values():
            process.kill()
        for reservation in self.reservations:
            reservation.close()

    def send_request(self, name, method, path, body=None, timeout_s=45):
        """Return (status, decoded body), or (0, None) without a response."""
        prefix = f"/v1/operators/{name}" if name != "coordinator" else "" if path == "/healthz" else "/v1"
        try:
            headers = {"Authorization": f"Bearer {(self.directory / name / 'api-token').read_text().strip()}"}
            with contextlib.closing(
                http.client.HTTPConnection(HOST, self.processes[name].api_port, timeout=timeout_s)
            ) as connection:
                connection.request(method, prefix + path, None if body is None else json.dumps(body), headers)
                response = connection.getresponse()
                content = response.read()
                return response.status, json.loads(content) if "json" in response.getheader(
                    "Content-Type", ""
                ) else content
        except (OSError, http.client.HTTPException):
            return 0, None

    def read_result(self, operator):
        status, result = self.send_request(operator, "GET", "/assignment")
        return result if status == 200 else {"status": status, "error": result}

    def require_status(self, operator, *statuses, timeout_s=20):
        wait_until(lambda: self.read_result(operator)["status"] in statuses, timeout_s)
        result = self.read_result(operator)
        return require(
            result["status"] in statuses and result, f"{operator} reaches {statuses}, got {result}"
        )

    def read_cells(self, operator):
        status, body = self.send_request(operator, "GET", "/cells")
        return body["cells"] if status == 200 else {}
