"""`chanmesh relay`: runs a dedicated relay."""

import asyncio
import contextlib
import logging
import os
from pathlib import Path

import click
import uvloop

from chanmesh.agent.process import catch_stop_signals
from chanmesh.agent.store import lock_directory
from chanmesh.cli.settings import (
    ADDRESS,
    add_config_option,
    add_data_directory_option,
    add_logging_options,
    add_setting,
)
from chanmesh.collector import GarbageCollector
from chanmesh.coordinator.relay_service import RelayService
from chanmesh.net.descriptors import raise_open_file_limit
from chanmesh.net.pki import Credentials

logger = logging.getLogger(__name__)

_STATISTICS_INTERVAL_S = 60.0


@click.command("relay")
@add_config_option
@add_data_directory_option
@add_setting("--listen", type=ADDRESS, default="0.0.0.0:7413", help="Where agents connect.")
@add_setting("--advertise", type=ADDRESS, help="The address that agents dial, if it differs from --listen.")
@add_logging_options
def relay_command(data_directory: Path, listen: str, advertise: str | None) -> None:
    """Run a relay for agents that cannot connect to each other.

    Every coordinator has one built in. To take that load off the coordinators, enrol this machine with
    `chanmesh join`, run this command, and publish its name with `chanmesh cooperative relays`.
    """

    async def serve_until_signal() -> None:
        with catch_stop_signals() as is_stopping, GarbageCollector():
            async with RelayService(data_directory, listen, advertise) as service:
                logger.info("relay started", extra={"address": service.listener.address})
                while not is_stopping.is_set():
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(_STATISTICS_INTERVAL_S):
                            await is_stopping.wait()
                    gauges = {"hosts": service.server.host_count, "circuits": service.server.circuit_count}
                    logger.info("relay statistics", extra=gauges | service.counters)

    raise_open_file_limit()
    Credentials.load(data_directory)  # Its error explains a missing enrolment.
    # An agent on the same directory has the same key, so each would end the other's session.
    descriptor = lock_directory(data_directory)
    try:
        uvloop.run(serve_until_signal())
    finally:
        os.close(descriptor)
