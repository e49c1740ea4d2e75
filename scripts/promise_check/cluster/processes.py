"""A child process, and the client of its HTTP API."""

import asyncio
import contextlib
import ctypes
import json
import resource
import signal
import subprocess
import threading
import time
from collections import namedtuple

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
        self.fault_lock, self.mirror_directory = asyncio.Lock(), None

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
