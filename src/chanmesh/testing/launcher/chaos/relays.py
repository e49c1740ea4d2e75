"""TCP relays in front of every process's ports, which partition a local cluster without privileges.

A partition holds bytes back until it ends, as TCP does while its packets are lost. The relays run in a
process of their own, so that the clients' load does not delay them. It reads its routes, and then each new
list of partitions, as JSON lines from standard input, and exits when that closes.
"""

import asyncio
import contextlib
import sys
from collections.abc import Sequence
from functools import partial

import msgspec
import psutil
import uvloop
from msgspec import Struct

from chanmesh.net.descriptors import raise_open_file_limit

CHUNK_BYTES = 1 << 16
BACKLOG = 4096


class Route(Struct, frozen=True):
    process: str
    host: str
    advertised_port: int
    listen_port: int


class Partition(Struct, frozen=True):
    """Cuts the connections that `process` makes to `destinations`, and optionally all that it accepts."""

    process: str
    pid: int
    destinations: tuple[str, ...]
    cuts_inbound: bool
    holds_sent: bool = True
    holds_received: bool = True


class _Relays:
    def __init__(self) -> None:
        self._partitions: Sequence[Partition] = ()
        self._changed = asyncio.Event()
        self._source_ports: dict[int, set[int]] = {}
        """By pid: the local ports of a partitioned process, which identify the connections that it makes."""
        self._scan_count = 0
        self._scan_lock = asyncio.Lock()

    async def set_partitions(self, partitions: Sequence[Partition]) -> None:
        self._partitions = partitions
        await self._scan_ports()
        changed, self._changed = self._changed, asyncio.Event()
        changed.set()

    async def relay_connection(
        self, route: Route, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            source_port = (writer.get_extra_info("peername") or ("", 0))[1]
            if any(route.process in partition.destinations for partition in self._partitions):
                await self._scan_ports()
            await self._wait_for_path(route, source_port, is_forward=True)
            upstream_reader, upstream_writer = await asyncio.open_connection(route.host, route.listen_port)
            await asyncio.gather(
                self._copy_bytes(reader, upstream_writer, route, source_port, is_forward=True),
                self._copy_bytes(upstream_reader, writer, route, source_port, is_forward=False),
            )

    async def _copy_bytes(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        route: Route,
        source_port: int,
        is_forward: bool,
    ) -> None:
        with contextlib.closing(writer):
            with contextlib.suppress(OSError):
                while data := await reader.read(CHUNK_BYTES):
                    await self._wait_for_path(route, source_port, is_forward)
                    if writer.is_closing():
                        break
                    writer.write(data)
                    await writer.drain()
            await self._wait_for_path(route, source_port, is_forward)

    async def _wait_for_path(self, route: Route, source_port: int, is_forward: bool) -> None:
        while any(self._is_held(partition, route, source_port, is_forward) for partition in self._partitions):
            await self._changed.wait()

    def _is_held(self, partition: Partition, route: Route, source_port: int, is_forward: bool) -> bool:
        if route.process == partition.process:
            return partition.cuts_inbound and (
                partition.holds_received if is_forward else partition.holds_sent
            )
        return (
            route.process in partition.destinations
            and source_port in self._source_ports.get(partition.pid, ())
            and (partition.holds_sent if is_forward else partition.holds_received)
        )

    async def _scan_ports(self) -> None:
        """Return after a scan that began after this call. Concurrent calls share it."""
        scan_count = self._scan_count
        async with self._scan_lock:
            if self._scan_count == scan_count:
                self._scan_count += 1
                pids = [partition.pid for partition in self._partitions]
                scanned = await asyncio.to_thread(lambda: {pid: _list_local_ports(pid) for pid in pids})
                # A connection that the process has closed stays cut, so that its last bytes are held too.
                self._source_ports = {pid: scanned[pid] | self._source_ports.get(pid, set()) for pid in pids}


def _list_local_ports(pid: int) -> set[int]:
    with contextlib.suppress(psutil.NoSuchProcess):
        return {connection.laddr.port for connection in psutil.Process(pid).net_connections("tcp4")}
    return set()


async def _serve_routes() -> None:
    relays = _Relays()
    for route in msgspec.json.decode(sys.stdin.buffer.readline(), type=list[Route]):
        handler = partial(relays.relay_connection, route)
        await asyncio.start_server(handler, route.host, route.advertised_port, backlog=BACKLOG)
    print(flush=True)
    while line := await asyncio.to_thread(sys.stdin.buffer.readline):
        await relays.set_partitions(msgspec.json.decode(line, type=list[Partition]))
        print(flush=True)


class RelayProcess:
    def __init__(self) -> None:
        self._process: asyncio.subprocess.Process | None = None
        self._partitions: list[Partition] = []
        self._lock = asyncio.Lock()

    async def start(self, routes: Sequence[Route]) -> None:
        self._process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "chanmesh.testing.launcher.chaos.relays"),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            start_new_session=True,
        )
        await self._send_line(routes)

    async def add_partition(self, partition: Partition) -> None:
        self._partitions.append(partition)
        await self._send_line(self._partitions)

    async def remove_partition(self, partition: Partition) -> None:
        self._partitions.remove(partition)
        await self._send_line(self._partitions)

    async def stop(self) -> None:
        if self._process is not None:
            with contextlib.suppress(ProcessLookupError):
                self._process.kill()
            await self._process.wait()

    async def _send_line(self, value: object) -> None:
        """Return once the relays have applied `value`."""
        assert self._process is not None and self._process.stdin and self._process.stdout
        async with self._lock:
            self._process.stdin.write(msgspec.json.encode(value) + b"\n")
            await self._process.stdout.readexactly(1)


if __name__ == "__main__":
    raise_open_file_limit()
    uvloop.run(_serve_routes())
