"""`chanmesh coordinator`: runs one coordinator replica."""

import asyncio
import signal
import sys
from pathlib import Path

import click
import uvloop

from chanmesh.cli.cooperative.connection import add_directory_option, add_etcd_options
from chanmesh.cli.settings import (
    ADDRESS,
    add_api_options,
    add_config_option,
    add_logging_options,
    add_setting,
)
from chanmesh.collector import GarbageCollector
from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.coordinator.registry.selection import open_registry
from chanmesh.coordinator.replica.server import ReplicaOptions
from chanmesh.coordinator.service import serve_coordinator
from chanmesh.net.descriptors import raise_open_file_limit


@click.command()
@add_config_option
@add_directory_option
@add_setting("--listen", type=ADDRESS, default="0.0.0.0:7410", help="For agents.")
@add_setting("--advertise", type=ADDRESS, help="Where other replicas reach this one.  [default: --listen]")
@add_setting(
    "--replica-port",
    type=click.IntRange(0, 65535),
    help="A separate port for other replicas.  [default: 7412 beside 7410, otherwise a free port]",
)
@add_api_options("127.0.0.1:7411")
@add_etcd_options
@add_setting("--nightly/--no-nightly", default=True, help="Start the scheduled nightly run while leading.")
@add_logging_options
def coordinator_command(
    data_directory: Path,
    listen: str,
    advertise: str | None,
    replica_port: int | None,
    api_listen: str,
    etcd_urls: tuple[str, ...],
    etcd_tls_directory: Path | None,
    nightly: bool,
) -> None:
    """Run a coordinator replica until SIGTERM or SIGINT."""
    directory = CooperativeDirectory(data_directory)
    options = ReplicaOptions(listen, advertise, is_nightly_enabled=nightly, replica_port=replica_port)

    async def serve_until_signal() -> None:
        is_stopping = asyncio.Event()
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, is_stopping.set)
        registry = open_registry(directory, etcd_urls, etcd_tls_directory)
        async with serve_coordinator(directory, registry, options, api_listen) as replica:
            with GarbageCollector(replica.estimate_block_count):
                tasks = [
                    asyncio.create_task(is_stopping.wait()),
                    asyncio.create_task(replica.wait_for_failure()),
                ]
                finished, running = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                for task in running:
                    task.cancel()
                finished.pop().result()

    raise_open_file_limit()
    sys.setswitchinterval(0.001)  # A request to etcd takes the GIL from a busy leader dozens of times.
    uvloop.run(serve_until_signal())
