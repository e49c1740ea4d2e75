"""Assembles a coordinator process: the registry, the replica and the HTTP API."""

import logging
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager

from aiohttp import web

from chanmesh.coordinator.api.application import CooperativeApi
from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.coordinator.registry.interface import Registry
from chanmesh.coordinator.replica.server import Replica, ReplicaOptions
from chanmesh.files import write_private_file
from chanmesh.net.http_server import start_http_server

logger = logging.getLogger(__name__)


@asynccontextmanager
async def serve_coordinator(
    directory: CooperativeDirectory, registry: Registry, options: ReplicaOptions, api_address: str
) -> AsyncIterator[Replica]:
    """Run a replica and its API for the duration of the block, then close `registry`."""
    async with AsyncExitStack() as stack:
        stack.push_async_callback(registry.close)
        replica = Replica(directory, registry, options)
        application = CooperativeApi(replica).create_application()
        runner = web.AppRunner(application, access_log=None, auto_decompress=False, shutdown_timeout=0.5)
        api_address = await start_http_server(runner, api_address, stack)
        stack.push_async_callback(replica.close)
        await replica.start()
        write_private_file(directory.api_address_path, api_address.encode() + b"\n", is_durable=False)
        logger.info("coordinator started", extra={"address": replica.address, "api_address": api_address})
        yield replica
    logger.info("coordinator stopped")
