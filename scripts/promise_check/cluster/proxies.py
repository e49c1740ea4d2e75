"""Partitions and delays the connections between processes."""

import asyncio
import contextlib
import os
from pathlib import Path

from scripts.promise_check.cluster.processes import HOST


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
